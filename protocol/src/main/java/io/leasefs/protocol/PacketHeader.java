package io.leasefs.protocol;

import org.jspecify.annotations.Nullable;

/**
 * The values that {@link Packets#setHeader} encodes.
 *
 * @param epoch the writer's lease epoch. {@link Packets#NO_EPOCH} selects version 1, which omits the last two values.
 * @param acknowledgedFlushPoint the writer's last acknowledged flush point, at most {@code offset}, or 0 if it is unknown
 */
public record PacketHeader(
        long fileId,
        long epoch,
        long offset,
        int payloadLength,
        boolean isFlushPoint,
        long acknowledgedFlushPoint,
        @Nullable CaptureTime captureTime) {

    /** Creates a header without an acknowledged flush point or a capture time. */
    public PacketHeader(long fileId, long epoch, long offset, int payloadLength, boolean isFlushPoint) {
        this(fileId, epoch, offset, payloadLength, isFlushPoint, 0, null);
    }
}
