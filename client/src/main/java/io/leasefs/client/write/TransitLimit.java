package io.leasefs.client.write;

import io.leasefs.protocol.Packets;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.pipeline.HeartbeatMonitor;
import java.time.Duration;

/**
 * Limits the bytes of one chunk that have not reached its head to about what the link delivers in a second and a round trip. Sent bytes
 * cannot be recalled, so on a slow link a full window would delay every probe, creation and stream behind it for minutes.
 * The samples are answers to probes, which involve no disk. It performs no I/O and reads no clock.
 */
final class TransitLimit {
    static final int MAX_PACKET_BYTES = Packets.HEADER_BYTES + Packets.MAX_PAYLOAD_BYTES;
    static final long MIN_BYTES = 2 * MAX_PACKET_BYTES;

    private static final long NEVER = Long.MAX_VALUE;
    private static final long TARGET_NANOS = Duration.ofSeconds(1).toNanos();
    private static final int MAX_GROWTH_FACTOR = 8;

    private static final long MAX_ROUND_TRIP_NANOS = HeartbeatMonitor.PIPELINE_SILENCE_TIMEOUT.toNanos();

    /** Exceeds the time in which a queue of earlier bytes drains. */
    private static final long SAMPLE_PERIOD_NANOS = Duration.ofSeconds(10).toNanos();

    /** The longest pause is 16 s. */
    private static final int MAX_LOSS_COUNT = 4;

    private long limitBytes = MIN_BYTES;
    private int lossCount;
    private long lossNanos;

    /** The shortest delay of any answer. Bytes that are on the wire for that long wait in no queue. */
    private long roundTripNanos = MAX_ROUND_TRIP_NANOS;

    /** The time since which the limit is at its lowest, and no answer has come within the target. */
    private long periodStartNanos = NEVER;

    /** The shortest delay of an answer in that period. */
    private long periodRoundTripNanos = MAX_ROUND_TRIP_NANOS;

    long getBytes() {
        return limitBytes;
    }

    /**
     * The round trip may also rise. Only delays at the lowest limit can show that: at a higher one they include a queue that
     * would grow with each new estimate.
     */
    void recordRoundTrip(long nanos, long nowNanos) {
        roundTripNanos = Math.min(roundTripNanos, nanos);
        periodRoundTripNanos = Math.min(periodRoundTripNanos, nanos);
        if (limitBytes > MIN_BYTES || periodRoundTripNanos < TARGET_NANOS) {
            periodStartNanos = NEVER;
        } else if (periodStartNanos == NEVER) {
            periodStartNanos = nowNanos;
        } else if (nowNanos - periodStartNanos >= SAMPLE_PERIOD_NANOS) {
            roundTripNanos = periodRoundTripNanos;
            periodStartNanos = NEVER;
        }
        if (periodStartNanos == NEVER) {
            periodRoundTripNanos = MAX_ROUND_TRIP_NANOS;
        }
    }

    /** Records that {@code byteCount} bytes took at most {@code nanos} to arrive, which may raise the limit. */
    void recordDelivery(long byteCount, long nanos) {
        limitBytes = raiseLimit(limitBytes, byteCount, nanos);
        clearLosses();
    }

    void clearLosses() {
        lossCount = 0;
    }

    /**
     * Records that bytes were given up while they waited for the link. They still occupy it, so resending them at once would keep
     * it full of bytes that arrive too late. From the second loss without a delivery, sending pauses for longer each time.
     */
    void recordLoss(long nowNanos) {
        if (lossCount == 0 || nowNanos - lossNanos >= TARGET_NANOS) {
            lossCount = Math.min(lossCount + 1, MAX_LOSS_COUNT);
            lossNanos = nowNanos;
        }
        reset();
    }

    boolean isBackingOff(long nowNanos) {
        return lossCount > 1 && nowNanos - lossNanos < TARGET_NANOS << lossCount;
    }

    boolean isQueueDelayLong(long nanos) {
        return nanos > 2 * (TARGET_NANOS + roundTripNanos);
    }

    /** Returns what {@link #recordDelivery} makes of a limit of {@code previousBytes}. */
    long raiseLimit(long previousBytes, long byteCount, long nanos) {
        long maxBytes = Math.min(MAX_GROWTH_FACTOR * previousBytes, Protocols.STREAM_WINDOW_BYTES);
        long targetBytes = scaleToTarget(byteCount, nanos);
        if (targetBytes > byteCount) {
            // Only whole packets are sent, so after a smaller increase the next sample would be the same.
            targetBytes = Math.max(targetBytes, byteCount + MAX_PACKET_BYTES);
        }
        return Math.max(previousBytes, Math.min(targetBytes, maxBytes));
    }

    /** Records that a probe waited for {@code nanos} behind at most {@code byteCount} bytes, which may lower the limit. */
    void recordQueueDelay(long byteCount, long nanos) {
        if (isQueueDelayLong(nanos)) {
            limitBytes = Math.min(limitBytes, Math.max(scaleToTarget(byteCount, nanos), MIN_BYTES));
        }
    }

    void reset() {
        limitBytes = MIN_BYTES;
    }

    private long scaleToTarget(long byteCount, long nanos) {
        return byteCount * (TARGET_NANOS + roundTripNanos) / Math.max(1, nanos);
    }
}
