package io.leasefs.chunkserver.transfer;

import io.leasefs.protocol.read.ReadListener;
import io.leasefs.protocol.read.VerifiedPackets;
import io.leasefs.protocol.wire.CopyReplica;
import io.leasefs.protocol.wire.CopySource;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.Progress;
import io.leasefs.protocol.wire.ReadRequest;
import java.util.Iterator;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the extent that a copy must take: the command's, widened by that of the first undamaged source with {@code
 * extends_copy}. The leader matches sealed replicas by version alone, so a shorter copy would license the deletion of its source.
 */
final class CopyExtentQuery implements ReadListener {
    private final ReplicaCopier copier;
    private final CopyReplica command;
    private final Iterator<CopySource> sources;
    private final Consumer<Progress> extentHandler;
    private final Consumer<Failure> failureHandler;
    private @Nullable Failure lastFailure;

    CopyExtentQuery(
            ReplicaCopier copier,
            CopyReplica command,
            Consumer<Progress> extentHandler,
            Consumer<Failure> failureHandler) {
        this.copier = copier;
        this.command = command;
        this.sources = command.getSourcesList().stream()
                .filter(CopySource::getExtendsCopy)
                .iterator();
        this.extentHandler = extentHandler;
        this.failureHandler = failureHandler;
    }

    void queryNextSource() {
        if (sources.hasNext()) {
            CopySource source = sources.next();
            ReadRequest.Builder request = ReadRequest.newBuilder()
                    .setFileId(command.getFileId())
                    .setChunkIndex(command.getChunkIndex())
                    .setVersion(source.getVersion())
                    .setGrant(copier.grants.signCopyGrant(command.getFileId()))
                    .setIsExtentQuery(true)
                    .setOffset(command.getExtent().getStartOffset())
                    .setLength(1);
            copier.readPool.readPackets(source.getEndpoint().getAddress(), request, this);
        } else if (lastFailure == null) {
            extentHandler.accept(command.getExtent());
        } else {
            failureHandler.accept(lastFailure);
        }
    }

    @Override
    public void onExtent(Progress sourceExtent) {
        Progress extent = command.getExtent();
        if (sourceExtent.getStartOffset() > extent.getStartOffset()
                || sourceExtent.getEndOffset() < extent.getEndOffset()) {
            queryNextSource();
        } else {
            extentHandler.accept(sourceExtent);
        }
    }

    /** The source is of release 0.2.0. */
    @Override
    public void onPackets(VerifiedPackets packets) {
        queryNextSource();
    }

    @Override
    public void onFailure(Failure failure) {
        lastFailure = failure;
        queryNextSource();
    }
}
