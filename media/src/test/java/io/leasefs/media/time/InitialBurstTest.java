package io.leasefs.media.time;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class InitialBurstTest {
    private static final int FRAME_BYTES = 10_000;

    /** A mark that precedes the previous one starts a run, whose frames before the next key frame no clip would have. */
    @Test
    void endMarkFollowsKeyFrameAtWhichBurstEnds() {
        var timer = new CaptureTimer();
        timer.trustTimestamps();
        for (int index = 0; index <= 20; index++) {
            long offset = (long) index * FRAME_BYTES;
            timer.addArrival(offset, index < 20 ? 100_000 : 100_200);
            timer.startFrame(
                    new PrimaryFrame(offset, 0, 100, false, index == 0 ? Continuity.JUMP : Continuity.CONTINUOUS));
        }
        // The times of the burst are corrected after the start of the last frame, and before its type is known.
        var _ = timer.findFrameTime(20 * FRAME_BYTES);
        timer.markKeyFrame(0);

        TimeMark endMark = requireNonNull(timer.findEndMark(21 * FRAME_BYTES));

        assertThat(timer.listMarks(0, 21 * FRAME_BYTES)).allMatch(mark -> mark.timeMillis() <= endMark.timeMillis());
    }
}
