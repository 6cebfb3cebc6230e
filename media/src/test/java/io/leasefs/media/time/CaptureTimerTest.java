package io.leasefs.media.time;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Frames have 100 bytes and last 40 ms. Each 25th is a key frame, and frame 0 is captured at {@link #START_MILLIS}. */
class CaptureTimerTest {
    private static final long START_MILLIS = 1_000_000;

    private final CaptureTimer timer = new CaptureTimer();

    @Test
    void datesBurstAfterProbeByItsTimestamps() {
        addFrames(0, 150, index -> Math.max(3000, 40 * index));

        assertThat(listKeyFrameTimes()).containsExactly(0L, 1000L, 2000L, 3000L, 4000L, 5000L);
    }

    @Test
    void keepsArrivalTimesOfCopiedFile() {
        addFrames(0, 400, index -> index / 25);

        assertThat(listKeyFrameTimes()).hasSize(16).allMatch(time -> time >= 0);
    }

    @Test
    void keepsMarksThatWriterHasTaken() {
        addFrames(0, 30, index -> 3000);
        timer.listMarks(0, 2500);
        addFrames(30, 101, index -> Math.max(3000, 40 * index));

        assertThat(listKeyFrameTimes()).containsExactly(3000L, 3000L, 3000L, 3000L, 4000L);
    }

    @Test
    void datesFramesThatWaitedForReceiverByTheirTimestamps() {
        addFrames(0, 30, index -> 40 * index);
        timer.addReceiverStall(3000);
        addFrames(30, 200, index -> Math.max(6000, 40 * index));

        assertThat(listKeyFrameTimes()).containsExactly(0L, 1000L, 2000L, 3000L, 4000L, 5000L, 6000L, 7000L);
        assertThat(countDiscontinuities()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 300, 600, 1900})
    void datesBacklogWithDelayInsideItByItsTimestamps(int delayMillis) {
        addFrames(0, 30, index -> 40 * index);
        timer.addReceiverStall(3000);
        addFrames(30, 200, index -> Math.max(index < 35 ? 6000 : 6000 + delayMillis, 40 * index));

        assertThat(listKeyFrameTimes()).containsExactly(0L, 1000L, 2000L, 3000L, 4000L, 5000L, 6000L, 7000L);
        assertThat(countDiscontinuities()).isEqualTo(1);
    }

    @Test
    void datesBacklogOfSenderThatCatchesUpSlowlyByItsTimestamps() {
        addFrames(0, 30, index -> 40 * index);
        timer.addReceiverStall(3000);
        addFrames(30, 200, index -> 6000 + 33 * (index - 30) / 100 * 100);

        assertThat(listKeyFrameTimes()).containsExactly(0L, 1000L, 2000L, 3000L, 4000L, 5000L, 6000L, 7000L);
    }

    @Test
    void datesCameraFramesThatWaitedInNetworkByTheirTimestamps() {
        timer.trustTimestamps();
        addFrames(0, 200, index -> index < 30 ? 40 * index : Math.max(6000, 40 * index));

        assertThat(listKeyFrameTimes()).containsExactly(0L, 1000L, 2000L, 3000L, 4000L, 5000L, 6000L, 7000L);
        assertThat(countDiscontinuities()).isEqualTo(1);
    }

    @Test
    void showsPauseOfCameraThatDoesNotCatchUp() {
        timer.trustTimestamps();
        addFrames(0, 76, index -> 40 * index + (index < 30 ? 0 : 60_000));

        assertThat(listKeyFrameTimes()).containsExactly(0L, 1000L, 62_000L, 63_000L);
        assertThat(countDiscontinuities()).isEqualTo(2);
    }

    @Test
    void showsNoGapBetweenSegmentsOfCamera() {
        timer.trustTimestamps();
        addFrames(0, 1500, index -> 6000 * (index / 150 + 1));

        timer.findStartMark(0);

        assertThat(countDiscontinuities()).isEqualTo(1);
        assertThat(listKeyFrameTimes()).hasSize(60);
        for (int second = 0; second < 60; second++) {
            assertThat(listKeyFrameTimes().get(second) - 1000L * second).isBetween(0L, 100L);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {45, 80, 1000})
    void returnsToArrivalTimesIfSourceIsSlowerThanItsTimestamps(int intervalMillis) {
        addFrames(0, 30, index -> intervalMillis * index);
        timer.addReceiverStall(3000);
        addFrames(30, 101, index -> intervalMillis * index);

        assertThat(listKeyFrameTimes().subList(3, 5)).containsExactly(75L * intervalMillis, 100L * intervalMillis);
    }

    @Test
    void startsFileBetweenMarksAtEndOfPreviousFile() {
        for (int index = 0; index < 30; index++) {
            addFrames(index, index + 1, frameIndex -> 40 * frameIndex);
            timer.markKeyFrame(0);
        }

        TimeMark end = requireNonNull(timer.findEndMark(1500));

        assertThat(timer.findStartMark(1500)).extracting(TimeMark::timeMillis).isEqualTo(end.timeMillis());
    }

    @Test
    void continuesBacklogInLaterScan() {
        timer.resumeAtTime(START_MILLIS + 2000);
        addFrames(50, 200, index -> Math.max(6000, 40 * index));

        assertThat(listKeyFrameTimes()).containsExactly(2000L, 3000L, 4000L, 5000L, 6000L, 7000L);
        assertThat(timer.findFrameTime(7500)).isEqualTo(START_MILLIS + 3000);
    }

    @Test
    void continuesAtEndOfPreviousClusterInLaterScan() {
        IntUnaryOperator arrivalMillis = index -> 40 * (index + 1) + (index < 50 ? 0 : 200);
        addClusters(timer, 0, 60, arrivalMillis);
        long endMillis = requireNonNull(timer.findEndMark(5000)).timeMillis();

        var laterTimer = new CaptureTimer();
        laterTimer.resumeAtTime(timer.findFrameTime(5000));
        addClusters(laterTimer, 50, 150, arrivalMillis);

        assertThat(requireNonNull(laterTimer.findStartMark(5000)).timeMillis()).isBetween(endMillis, endMillis + 100);
    }

    @Test
    void endsFlushInsideCorrectedBurstBeforeNextMark() {
        addFrames(0, 150, index -> Math.max(3000, 40 * index));

        assertThat(timer.findEndMark(1000)).extracting(TimeMark::timeMillis).isEqualTo(START_MILLIS + 360);
    }

    @Test
    void keepsArrivalTimesOfCopyWithOneDelay() {
        addFrames(0, 200, index -> index < 180 ? 0 : 450);

        assertThat(listKeyFrameTimes()).containsOnly(0L);
    }

    @Test
    void showsPauseOfSourceDuringStallOfReceiver() {
        addFrames(0, 30, index -> 40 * index);
        timer.addReceiverStall(3000);
        addFrames(30, 76, index -> 60_000 + 40 * index);

        assertThat(listKeyFrameTimes()).containsExactly(0L, 1000L, 62_000L, 63_000L);
        assertThat(countDiscontinuities()).isEqualTo(2);
    }

    private void addFrames(int firstIndex, int endIndex, IntUnaryOperator arrivalMillis) {
        for (int index = firstIndex; index < endIndex; index++) {
            timer.addArrival(100L * index, START_MILLIS + arrivalMillis.applyAsInt(index));
            timer.startFrame(new PrimaryFrame(100L * index, 0, 40, false, Continuity.CONTINUOUS));
            if (index % 25 == 0) {
                timer.markKeyFrame(0);
            }
        }
    }

    /** Adds clusters of one key frame each, as an ingest server receives MJPEG. */
    private static void addClusters(CaptureTimer target, int firstIndex, int endIndex, IntUnaryOperator arrivalMillis) {
        target.trustTimestamps();
        for (int index = firstIndex; index < endIndex; index++) {
            target.addArrival(100L * index, START_MILLIS + arrivalMillis.applyAsInt(index));
            target.startFrame(new PrimaryFrame(100L * index, 0, 40, true, Continuity.CONTINUOUS));
            target.markKeyFrame(0);
        }
    }

    private List<Long> listKeyFrameTimes() {
        return timer.listMarks(0, Long.MAX_VALUE).stream()
                .filter(TimeMark::isKeyFrame)
                .map(mark -> mark.timeMillis() - START_MILLIS)
                .toList();
    }

    private long countDiscontinuities() {
        return timer.listMarks(0, Long.MAX_VALUE).stream()
                .filter(TimeMark::isDiscontinuity)
                .count();
    }
}
