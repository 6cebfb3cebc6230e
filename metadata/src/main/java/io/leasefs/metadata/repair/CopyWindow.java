package io.leasefs.metadata.repair;

import java.util.Arrays;

/**
 * A congestion window for the copies of the whole cluster. After the loss of a failure domain every server has work,
 * and their own limits add up to more than a shared network carries beside the recordings.
 *
 * <p>The window starts small, grows while it limits copies, and halves while the servers' commit latency is well above
 * its baseline. The baseline follows the latency only at the minimum window, so a lasting load of another origin
 * becomes the new baseline and does not throttle repair permanently.
 */
final class CopyWindow {
    static final long UPDATE_INTERVAL_NANOS = 1_000_000_000;

    private static final int MIN_SIZE = 12;
    private static final int SERVERS_PER_INITIAL_COPY = 64;
    private static final long LATENCY_MARGIN_NANOS = 20_000_000;
    private static final int BASELINE_UPDATE_COUNT = 16;

    private int size = MIN_SIZE;
    private long baselineNanos;
    private boolean hasLimitedCopies;
    private boolean hadLimitedCopies;

    /** Returns whether another copy may start beside {@code activeCount} others. */
    boolean tryAdmitCopy(int activeCount) {
        hasLimitedCopies |= activeCount >= size;
        return activeCount < size;
    }

    /**
     * Adapts the window to the latency.
     *
     * @param commitNanos a recent commit latency of each responsive server, or 0 if it has none
     * @return whether that latency was too high
     */
    boolean updateSize(long[] commitNanos) {
        int minSize = Math.max(MIN_SIZE, commitNanos.length / SERVERS_PER_INITIAL_COPY);
        long[] samples =
                Arrays.stream(commitNanos).filter(nanos -> nanos > 0).sorted().toArray();
        long p90Nanos = samples.length == 0 ? 0 : samples[samples.length * 9 / 10];
        if (size <= minSize) {
            baselineNanos += (p90Nanos - baselineNanos) / (baselineNanos == 0 ? 1 : BASELINE_UPDATE_COUNT);
        }
        boolean isCongested = p90Nanos > 2 * baselineNanos + LATENCY_MARGIN_NANOS;
        if (isCongested) {
            size /= 2;
        } else if (!hasLimitedCopies) {
            size -= size / 8;
        } else if (hadLimitedCopies || samples.length == 0) {
            // The window does not grow at the first update: the effect of the first copies takes a flush and a
            // heartbeat to arrive.
            size += size / 2;
        }
        size = Math.max(minSize, size);
        hadLimitedCopies = hasLimitedCopies;
        hasLimitedCopies = false;
        return isCongested;
    }
}
