package io.leasefs.chunkserver.replica;

import io.leasefs.chunkserver.store.SealedReplica;
import io.leasefs.protocol.Packets;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.wire.Progress;
import io.netty.buffer.ByteBuf;
import java.io.IOException;

/** Finds the last flush point of a sealed replica, which only its packets record. */
final class SealedProgress {
    private SealedProgress() {}

    /**
     * Returns the sealed extent and its last flush point up to {@code maxFlushPoint}, for which 0 means no limit. Blocks, and
     * reads from the end backwards.
     */
    static Progress readProgress(SealedReplica replica, long maxFlushPoint) throws IOException {
        Progress extent = replica.readExtent();
        long limitOffset = maxFlushPoint == 0 ? extent.getEndOffset() : Math.min(maxFlushPoint, extent.getEndOffset());
        long flushPoint = 0;
        for (long endOffset = extent.getEndOffset(); flushPoint == 0 && endOffset > extent.getStartOffset(); ) {
            long startOffset = Math.max(extent.getStartOffset(), endOffset - Protocols.MAX_READ_BYTES);
            flushPoint = findLastFlushPoint(replica, startOffset, endOffset, limitOffset);
            endOffset = startOffset;
        }
        return extent.toBuilder().setFlushPoint(flushPoint).build();
    }

    private static long findLastFlushPoint(SealedReplica replica, long startOffset, long endOffset, long maxFlushPoint)
            throws IOException {
        long flushPoint = 0;
        for (long offset = startOffset; offset < endOffset; ) {
            ByteBuf packets = replica.readPackets(offset, (int) (endOffset - offset));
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
        return flushPoint;
    }
}
