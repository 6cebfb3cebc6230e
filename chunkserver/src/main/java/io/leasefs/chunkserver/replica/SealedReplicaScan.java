package io.leasefs.chunkserver.replica;

import io.leasefs.chunkserver.store.DamagedReplicaException;
import io.leasefs.chunkserver.store.SealedBounds;
import io.leasefs.chunkserver.store.SealedReplica;
import io.leasefs.protocol.Packets;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Progress;
import io.leasefs.protocol.wire.ReplicaDamage;
import io.leasefs.protocol.wire.ScanReplicas;
import io.leasefs.protocol.wire.ScannedReplica;
import io.netty.buffer.ByteBuf;
import java.io.IOException;

/** Reads a sealed replica as a copy would, and lists the extents that it delivers. Methods block. */
final class SealedReplicaScan {
    private final SealedReplica replica;
    private final Progress extent;
    private final long maxFlushPoint;
    private final ScannedReplica.Builder result = ScannedReplica.newBuilder().setIsSealed(true);

    private SealedReplicaScan(SealedReplica replica, SealedBounds bounds, ScanReplicas command) {
        this.replica = replica;
        extent = bounds.extent().toBuilder().clearFlushPoint().build();
        maxFlushPoint = Math.min(
                extent.getEndOffset(), command.hasMaxFlushPoint() ? command.getMaxFlushPoint() : Long.MAX_VALUE);
        result.setTail(bounds.isEndKnown() ? ReplicaDamage.Tail.INTACT : ReplicaDamage.Tail.DAMAGED)
                .setHasReadError(bounds.needsRescan());
        if (bounds.isStartKnown() && bounds.isEndKnown()) {
            result.setStoredExtent(extent);
        }
    }

    /** @throws DamagedReplicaException if the index is damaged, and the replica is not marked corrupt */
    static ScannedReplica.Builder scanReplica(SealedReplica replica, ScanReplicas command) throws IOException {
        var scan = new SealedReplicaScan(replica, replica.readBounds(), command);
        return command.getIsIndexOnly() && !replica.isCorrupt()
                ? scan.result.addIntactExtents(scan.extent)
                : scan.readExtents();
    }

    private ScannedReplica.Builder readExtents() throws IOException {
        long offset = readExtent(extent.getStartOffset());
        if (offset < extent.getEndOffset()) {
            for (Progress intactExtent : replica.listIntactExtents()) {
                if (intactExtent.getEndOffset() > offset) {
                    offset = readExtent(Math.max(offset, intactExtent.getStartOffset()));
                }
            }
        }
        return result;
    }

    /** Adds the intact packets from {@code startOffset} to the result, and returns their end. */
    private long readExtent(long startOffset) throws IOException {
        long offset = startOffset;
        long flushPoint = 0;
        try {
            while (offset < extent.getEndOffset()) {
                ByteBuf packets = replica.readPackets(
                        offset, (int) Math.min(extent.getEndOffset() - offset, Protocols.MAX_READ_BYTES));
                for (int index = packets.readerIndex();
                        index < packets.writerIndex();
                        index += Packets.getPacketLength(packets, index)) {
                    offset = Packets.getEndOffset(packets, index);
                    if (Packets.isFlushPoint(packets, index) && offset <= maxFlushPoint) {
                        flushPoint = offset;
                    }
                }
                packets.release();
            }
        } catch (DamagedReplicaException error) {
            result.setHasReadError(result.getHasReadError() || error.getCause() != null);
        } catch (LeaseFsException error) {
            // The bounds of a rebuilt index can exceed the extent of the cached index that serves the reads.
            if (!replica.isCorrupt() || error.getCode() != ErrorCode.REPLICA_UNAVAILABLE) {
                throw error;
            }
        }
        if (offset > startOffset) {
            result.addIntactExtents(Progress.newBuilder()
                    .setStartOffset(startOffset)
                    .setEndOffset(Math.min(offset, extent.getEndOffset()))
                    .setFlushPoint(flushPoint));
        }
        return offset;
    }
}
