package io.leasefs.metadata.namespace;

import io.leasefs.protocol.wire.AddChunk;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.UnfencedChunk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Adds to the response of a client's edit the open chunks of the files that it removes. The response is recorded, so any
 * later leader knows which chunks to fence before it answers a retry.
 */
final class UnfencedChunkCollector implements StateListener {
    private final Namespace namespace;
    private final OpenFileIndex openFiles;

    /** Null outside a client's edit. */
    private @Nullable List<UnfencedChunk> chunks;

    UnfencedChunkCollector(Namespace namespace, OpenFileIndex openFiles) {
        this.namespace = namespace;
        this.openFiles = openFiles;
    }

    MetadataResponse collectChunks(Supplier<MetadataResponse> edit) {
        var editChunks = new ArrayList<UnfencedChunk>();
        chunks = editChunks;
        MetadataResponse response = edit.get();
        chunks = null;
        if (editChunks.isEmpty() || response.hasFailure()) {
            return response;
        }
        return response.toBuilder()
                .setEditResult(response.getEditResult().toBuilder().addAllUnfencedChunks(editChunks))
                .build();
    }

    @Override
    public void onTreeRemoved(Inode root) {
        if (chunks == null || openFiles.getOpenFileCount() == 0) {
            return;
        }
        for (long fileId : listOpenFileIds(root)) {
            for (AddChunk chunk : ((FileInode) namespace.getInode(fileId)).getOpenChunks()) {
                chunks.add(UnfencedChunk.newBuilder()
                        .setFileId(fileId)
                        .setChunk(chunk)
                        .build());
            }
        }
    }

    private long[] listOpenFileIds(Inode root) {
        // The trash has no file with a writer.
        boolean isInTrash = root.parentId() == Inode.TRASH_PARENT_ID;
        if (isInTrash && !openFiles.hasFileInRecovery()) {
            return new long[0];
        }
        var measurement = new TreeMeasurement(namespace, root);
        measurement.measureInodes(TrashEditor.INLINE_STEP_COUNT);
        if (measurement.isFinished()) {
            return measurement.getOpenFileIds();
        }
        return Arrays.stream(isInTrash ? openFiles.listFileIds(Lease.NO_SESSION_ID) : openFiles.listAllFileIds())
                .filter(fileId -> isDescendant(namespace.getInode(fileId), root))
                .toArray();
    }

    private boolean isDescendant(Inode inode, Inode root) {
        Inode ancestor = inode;
        while (ancestor.id() != root.id() && ancestor.parentId() > 0) {
            ancestor = namespace.getInode(ancestor.parentId());
        }
        return ancestor.id() == root.id();
    }
}
