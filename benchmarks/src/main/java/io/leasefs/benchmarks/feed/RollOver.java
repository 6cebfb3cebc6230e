package io.leasefs.benchmarks.feed;

import java.time.Duration;

/**
 * A time at which all feeds move to their next file.
 *
 * @param openAheadTime the mean time by which the feeds open that file earlier; zero closes and creates inline
 */
public record RollOver(Duration time, Duration openAheadTime) {
    boolean isInline() {
        return openAheadTime.isZero();
    }

    /** Returns when a feed opens its next file. Like recorders, the feeds spread over 0.5 to 1.5 times the mean. */
    long getOpenNanos(int feedIndex) {
        return time.toNanos() - (long) ((0.5 + feedIndex * Math.sqrt(3) % 1) * openAheadTime.toNanos());
    }
}
