package io.leasefs.chunkserver.store;

import io.leasefs.protocol.Packets;
import io.leasefs.protocol.wire.Progress;
import io.netty.buffer.ByteBuf;

/** Tracks the {@link Progress} of a gapless sequence of packets. */
public final class PacketSequence {
    private boolean isEmpty = true;
    private long startOffset;
    private long endOffset;
    private long flushPoint;

    /** Returns a sequence that continues packets with {@code progress}. */
    public static PacketSequence fromProgress(Progress progress) {
        var sequence = new PacketSequence();
        sequence.isEmpty = false;
        sequence.startOffset = progress.getStartOffset();
        sequence.endOffset = progress.getEndOffset();
        sequence.flushPoint = progress.getFlushPoint();
        return sequence;
    }

    /** Adds the verified packet at {@code index}, and returns false, without a change, if it leaves a gap or overlaps. */
    public boolean addPacket(ByteBuf buffer, int index) {
        long packetOffset = Packets.getStartOffset(buffer, index);
        if (isEmpty) {
            isEmpty = false;
            startOffset = packetOffset;
        } else if (packetOffset != endOffset) {
            return false;
        }
        endOffset = Packets.getEndOffset(buffer, index);
        if (Packets.isFlushPoint(buffer, index)) {
            flushPoint = endOffset;
        }
        return true;
    }

    public Progress getProgress() {
        return Progress.newBuilder()
                .setStartOffset(startOffset)
                .setEndOffset(endOffset)
                .setFlushPoint(flushPoint)
                .build();
    }

    /** Returns whether {@code progress} includes every packet of {@code other}, a prefix of the same sequence. */
    public static boolean includesProgress(Progress progress, Progress other) {
        return progress.getEndOffset() >= other.getEndOffset() && progress.getFlushPoint() >= other.getFlushPoint();
    }
}
