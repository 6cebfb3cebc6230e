package io.leasefs.client.playback;

import io.leasefs.media.time.CaptureTimer;

/**
 * A range of one file that was captured without a pause.
 *
 * @param isDiscontinuity its frames do not continue those of the previous run or file
 * @param clockStepCount how often the feed's clock had gone back by then. Only runs with equal counts can hold the same footage.
 */
record Run(
        Recording file,
        long startOffset,
        long endOffset,
        long startMillis,
        long endMillis,
        boolean isDiscontinuity,
        boolean isEstimated,
        boolean isLive,
        int clockStepCount) {
    /** Two runs are one span if no more than this lies between the last frame of one and the first of the other. */
    static final long JOIN_TOLERANCE_MILLIS = 100;

    long getJoinTolerance() {
        return isEstimated ? CaptureTimer.MAX_PAUSE_MILLIS : JOIN_TOLERANCE_MILLIS;
    }

    Cut getStart() {
        return new Cut(startOffset, startMillis);
    }

    Cut getEnd() {
        return new Cut(endOffset, endMillis);
    }
}
