package io.leasefs.client.write;

import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.runtime.EventLoop;
import java.util.ArrayDeque;

/**
 * Tracks which bytes of one chunk have reached its head, and reports the delays to the {@link TransitLimit}. The head answers
 * each probe once, after it has received the bytes before it. Positions are those of {@link SendWindow}.
 */
final class TransitWindow {
    /** Consecutive bytes that were sent in one step of the writer. */
    private record Burst(long startPosition, long endPosition, long sendNanos) {}

    private record Probe(Burst lastBurst, long transitBytes, long sendNanos) {}

    private final TransitLimit limit;
    private final EventLoop loop;
    private final long startNanos;
    private final ArrayDeque<Probe> pendingProbes = new ArrayDeque<>(1);
    private Burst lastBurst = new Burst(0, 0, 0);
    private long deliveredPosition;

    /** Applies in addition to the shared limit. */
    private long chunkLimitBytes = Protocols.STREAM_WINDOW_BYTES;

    TransitWindow(TransitLimit limit, EventLoop loop) {
        this.limit = limit;
        this.loop = loop;
        this.startNanos = loop.getNanoTime();
    }

    /** The creation's answer is the only one that never waits behind the chunk's own bytes. */
    void recordCreation() {
        limit.recordRoundTrip(loop.getNanoTime() - startNanos, loop.getNanoTime());
    }

    /** Records that the bytes before {@code position} are not in transit. */
    void advanceTo(long position) {
        deliveredPosition = Math.max(deliveredPosition, position);
    }

    long getLimitPosition() {
        boolean isPaused = isStalled() || limit.isBackingOff(loop.getNanoTime());
        return deliveredPosition + (isPaused ? 0 : Math.min(limit.getBytes(), chunkLimitBytes));
    }

    /** Returns whether a probe has waited behind this chunk's bytes for so long that its answer will lower the limit. */
    boolean isStalled() {
        Probe probe = pendingProbes.peek();
        return probe != null && probe.transitBytes > 0 && limit.isQueueDelayLong(loop.getNanoTime() - probe.sendNanos);
    }

    void recordAcknowledgement() {
        limit.clearLosses();
    }

    /** Follows the end of the stream by a head that was not silent. It closes a connection whose bytes wait behind those of others. */
    void recordFailure() {
        if (isStalled()) {
            limit.recordLoss(loop.getNanoTime());
        }
    }

    /** Starts at the lowest limit, which only this chunk's own deliveries raise. */
    void resetChunkLimit() {
        chunkLimitBytes = TransitLimit.MIN_BYTES;
    }

    boolean hasPendingProbe() {
        return !pendingProbes.isEmpty();
    }

    void recordBurst(long startPosition, long endPosition) {
        if (startPosition < endPosition) {
            lastBurst = new Burst(startPosition, endPosition, loop.getNanoTime());
        }
    }

    /** Records a probe that follows the bytes before {@code position}. */
    void recordProbe(long position) {
        long endPosition = Math.min(position, lastBurst.endPosition);
        var burst = new Burst(Math.min(lastBurst.startPosition, endPosition), endPosition, lastBurst.sendNanos);
        pendingProbes.add(new Probe(burst, endPosition - deliveredPosition, loop.getNanoTime()));
    }

    void recordAnswer() {
        Probe probe = pendingProbes.poll();
        if (probe == null) {
            return;
        }
        limit.recordRoundTrip(loop.getNanoTime() - probe.sendNanos, loop.getNanoTime());
        if (probe.transitBytes > 0) {
            Burst burst = probe.lastBurst;
            long burstBytes = burst.endPosition - burst.startPosition;
            long burstNanos = loop.getNanoTime() - burst.sendNanos;
            limit.recordDelivery(burstBytes, burstNanos);
            chunkLimitBytes = limit.raiseLimit(chunkLimitBytes, burstBytes, burstNanos);
            limit.recordQueueDelay(probe.transitBytes, loop.getNanoTime() - probe.sendNanos);
            advanceTo(burst.endPosition);
        }
    }
}
