package io.leasefs.metadata.restore;

import static io.leasefs.metadata.namespace.IdAllocator.getIdGeneration;
import static java.util.Objects.requireNonNull;

import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.namespace.LogFormat;
import io.leasefs.metadata.namespace.Namespace;
import io.leasefs.metadata.report.ChunkReplicas;
import io.leasefs.metadata.report.LeaderScope;
import io.leasefs.metadata.wire.Edit;
import io.leasefs.metadata.wire.InodeIds;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.wire.ListMultipartUploads;
import io.leasefs.protocol.wire.MultipartUploadPage;
import it.unimi.dsi.fastutil.longs.LongIterator;
import java.util.stream.IntStream;

/**
 * Removes the parts of multipart uploads that a lost log has completed or aborted. Their bytes are deleted, and no path reaches them,
 * so an operator could not end their alert. Each leader visits the uploads once.
 */
final class LostParts {
    private static final int MAX_UPLOADS_PER_STEP = 4;

    private final LeaderScope scope;
    private final ListMultipartUploads.Builder request =
            ListMultipartUploads.newBuilder().setMaxUploadCount(MAX_UPLOADS_PER_STEP);
    private boolean isFinished;
    private boolean isEditInFlight;

    LostParts(LeaderScope scope) {
        this.scope = scope;
        isFinished = scope.term().getGeneration() == 0;
    }

    boolean hasUnvisitedUploads() {
        return !isFinished && scope.state().getLogFormatVersion() >= LogFormat.VERSION_9;
    }

    /** Every server and disk must have reported, and no salvage may be pending. */
    void visitUploads() {
        if (isEditInFlight) {
            return;
        }
        Namespace namespace = scope.state().getNamespace();
        MultipartUploadPage page = namespace.getMultipartUploads().listUploads(request.build(), null);
        InodeIds.Builder partIds = InodeIds.newBuilder();
        for (var upload : page.getUploadsList()) {
            LongIterator childIds = requireNonNull(
                            namespace.getMultipartUploads().findUpload(upload.getUploadId()))
                    .iterateChildIdsAfter("");
            while (childIds.hasNext()) {
                FileInode part = requireNonNull(namespace.findFile(childIds.nextLong()));
                if (isLost(part)) {
                    partIds.addIds(part.id());
                }
            }
            if (partIds.getIdsCount() > 0) {
                // The next step visits this upload again, whether or not the edit has committed.
                isEditInFlight = true;
                scope.proposeEdit(Edit.newBuilder().setRemoveLostParts(partIds), _ -> isEditInFlight = false);
                return;
            }
            request.setStartAfterPath(upload.getPath()).setStartAfterUploadId(upload.getUploadId());
        }
        isFinished = !page.getHasMore();
    }

    private boolean isLost(FileInode part) {
        return getIdGeneration(part.id()) < scope.term().getGeneration()
                && IntStream.range(0, part.extents().getCount())
                        .filter(chunkIndex -> !part.extents().isEmpty(chunkIndex))
                        .anyMatch(chunkIndex -> {
                            ChunkReplicas replicas = scope.replicas().getReplicas(new ChunkId(part.id(), chunkIndex));
                            return replicas.sealedHolders().isEmpty()
                                    && replicas.trackedReplicas().isEmpty();
                        });
    }
}
