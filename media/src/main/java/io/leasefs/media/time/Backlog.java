package io.leasefs.media.time;

/**
 * Watches the delay of frames that have waited: their arrival time minus the time that their timestamps give them. It falls while their
 * sender catches up, and rises in one step if the sender is interrupted. Only a delay that does not fall shows that no more frames wait.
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
    private long lastDelayMillis;
    private long firstArrivalMillis;
    private int arrivalCount;
    private boolean mayBeInterrupted;

    /** The backlog ends once {@code windowMillis} of footage have not lowered the delay. */
    Backlog(long windowMillis) {
        this.windowMillis = windowMillis;
    }

    void addFrame(long offset, long durationMillis, long arrivalMillis, long delayMillis) {
        boolean hasFallen = delayMillis < firstDelayMillis - MAX_JITTER_MILLIS;
        // Two rises without a fall between them come from a source that is slower than its timestamps.
        boolean isInterruption = mayBeInterrupted && delayMillis > lastDelayMillis + MAX_RISE_MILLIS;
        if (firstOffset < 0 || hasFallen || isInterruption) {
            mayBeInterrupted = !isInterruption;
            firstOffset = offset;
            firstArrivalMillis = arrivalMillis;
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
        lastDelayMillis = delayMillis;
    }

    boolean hasEnded() {
        return arrivalCount >= MIN_ARRIVAL_COUNT
                && (mediaMillis >= windowMillis || lastArrivalMillis - firstArrivalMillis >= 2 * windowMillis);
    }

    /** Returns the offset of the first frame since which the delay has not fallen. */
    long getFirstOffset() {
        return firstOffset;
    }

    long getDelayMillis() {
        return minDelayMillis;
    }
}
