package io.leasefs.client.playback;

import io.leasefs.media.splice.Transition;
import io.leasefs.media.time.CaptureTimer;

/** The part of a run that a clip or playlist uses. It is not empty. */
record Piece(Run run, Cut start, Cut end, Transition transition) {
    boolean isContinuation() {
        return transition == Transition.CONTINUATION;
    }

    /** A file of MPEG-TS can end with the tables of the next key frame, which have that frame's mark. */
    static boolean hasOnlyTables(Cut start, Cut end) {
        return end.timeMillis() <= start.timeMillis()
                && end.offset() - start.offset() <= CaptureTimer.PROGRAM_TABLE_BYTES;
    }

    Run toRun() {
        return new Run(
                run.file(),
                start.offset(),
                end.offset(),
                start.timeMillis(),
                Math.max(start.timeMillis(), end.timeMillis()),
                run.isDiscontinuity(),
                run.isEstimated(),
                run.isLive() && end.offset() == run.endOffset(),
                run.clockStepCount());
    }
}
