package io.leasefs.media.time;

/**
 * Watches the delay of frames that have waited: their arrival time minus the time that their timestamps give them. It falls while their
 * sender catches up, and rises in one step if the sender is interrupted. Only a constant delay shows that no more frames wait.
 */
final class Backlog {
    /** A smaller delay, or a smaller decrease of it, is jitter. */
    static final long MAX_JITTER_MILLIS = 150;

    private static final long MAX_RISE_MILLIS = 500;

    /** A single interruption yields two arrival times. */
    private static final int MIN_ARRIVAL_COUNT = 3;

    private final long windowMillis;
    private long firstOffset = -1;
    private long firstDelayMillis;
    private long minDelayMillis;
    private long mediaMillis;
    private long lastArrivalMillis;
    private int arrivalCount;

    /** The backlog ends once {@code windowMillis} of footage have had a constant delay. */
    Backlog(long windowMillis) {
        this.windowMillis = windowMillis;
    }

    void addFrame(long offset, long durationMillis, long arrivalMillis, long delayMillis) {
        if (firstOffset < 0
                || delayMillis < firstDelayMillis - MAX_JITTER_MILLIS
                || delayMillis > firstDelayMillis + MAX_RISE_MILLIS) {
            firstOffset = offset;
            firstDelayMillis = delayMillis;
            minDelayMillis = delayMillis;
            mediaMillis = 0;
            arrivalCount = 1;
        } else {
            minDelayMillis = Math.min(minDelayMillis, delayMillis);
            mediaMillis += durationMillis;
            arrivalCount += arrivalMillis == lastArrivalMillis ? 0 : 1;
        }
        lastArrivalMillis = arrivalMillis;
    }

    boolean hasEnded() {
        return mediaMillis >= windowMillis && arrivalCount >= MIN_ARRIVAL_COUNT;
    }

    /** Returns the offset of the first frame with the constant delay. */
    long getFirstOffset() {
        return firstOffset;
    }

    long getDelayMillis() {
        return minDelayMillis;
    }
}
