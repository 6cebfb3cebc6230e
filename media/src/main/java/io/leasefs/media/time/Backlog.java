package io.leasefs.media.time;

/** Watches whether frames arrive faster than they play, as those do that have waited for their receiver. */
final class Backlog {
    /** A backlog has ended once this much footage has arrived at about its own rate. */
    private static final long MIN_PACED_MILLIS = 200;

    private long pacedMillis;
    private long pacedArrivalMillis;

    void addFrame(long durationMillis, long arrivalIntervalMillis) {
        pacedMillis += durationMillis;
        pacedArrivalMillis += arrivalIntervalMillis;
        if (pacedArrivalMillis < pacedMillis * 3 / 4) {
            pacedMillis = 0;
            pacedArrivalMillis = 0;
        }
    }

    boolean hasEnded() {
        return pacedMillis >= MIN_PACED_MILLIS;
    }
}
