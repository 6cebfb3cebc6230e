package io.leasefs.protocol;

import com.google.common.math.LongMath;
import io.leasefs.protocol.wire.CaptureRun;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Builds the {@link CaptureRun}s of a file from its marks, in offset order. Not thread-safe. */
public final class CaptureRuns {
    /** The most runs that the metadata servers keep for one file. */
    public static final int MAX_LOGGED_RUN_COUNT = 16;

    /** How far a recorder's clock is taken to be from the leader's, or to have stepped, in bytes whose marks are unread. */
    private static final long CLOCK_MARGIN_MILLIS = Duration.ofDays(1).toMillis();

    private final List<CaptureRun> endedRuns = new ArrayList<>();
    private final int maxRunCount;
    private CaptureRun.@Nullable Builder lastRun;
    private long startOffset;

    /** The first run starts at {@code startOffset}, also if its first mark is later. */
    public CaptureRuns(long startOffset, int maxRunCount) {
        this.startOffset = startOffset;
        this.maxRunCount = maxRunCount;
    }

    /** Returns a run for bytes that no writer has summarized, and that were written before {@code timeMillis}. */
    public static CaptureRun createUnreadRun(
            List<CaptureRun> earlierRuns, long startOffset, long endOffset, long timeMillis) {
        long lastMillis = earlierRuns.isEmpty()
                ? 0
                : earlierRuns.get(earlierRuns.size() - 1).getEndMillis();
        boolean isLastKnown = !earlierRuns.isEmpty()
                && !earlierRuns.get(earlierRuns.size() - 1).getNeedsMarks();
        return CaptureRun.newBuilder()
                .setStartOffset(startOffset)
                .setEndOffset(endOffset)
                .setStartMillis(isLastKnown ? Math.max(0, lastMillis - CLOCK_MARGIN_MILLIS) : 0)
                .setEndMillis(LongMath.saturatedAdd(Math.max(timeMillis, lastMillis), CLOCK_MARGIN_MILLIS))
                .setNeedsMarks(true)
                .build();
    }

    /** Merges the neighbors with the fewest bytes until {@code maxRunCount} remain, so that a reader has few marks to read. */
    public static void limitRunCount(List<CaptureRun> runs, int maxRunCount) {
        while (runs.size() > maxRunCount) {
            int index = IntStream.range(1, runs.size())
                    .boxed()
                    .min(Comparator.comparingLong(second -> runs.get(second).getEndOffset()
                            - runs.get(second - 1).getStartOffset()))
                    .orElseThrow();
            CaptureRun second = runs.remove(index);
            CaptureRun first = runs.get(index - 1);
            runs.set(
                    index - 1,
                    first.toBuilder()
                            .setEndOffset(second.getEndOffset())
                            .setStartMillis(Math.min(first.getStartMillis(), second.getStartMillis()))
                            .setEndMillis(Math.max(first.getEndMillis(), second.getEndMillis()))
                            .setIsClockStep(first.getIsClockStep() || second.getIsClockStep())
                            .setNeedsMarks(true)
                            .build());
        }
    }

    public static boolean overlapsRange(CaptureRun run, long fromMillis, long toMillis) {
        return run.getStartMillis() <= toMillis && run.getEndMillis() >= fromMillis;
    }

    /** Precedes the first mark, which then extends {@code run} unless it starts another. */
    public void continueRun(CaptureRun run) {
        lastRun = run.toBuilder();
    }

    public void addMark(CaptureMark mark) {
        CaptureTime time = mark.time();
        boolean isClockStep = time.isClockStep() || (lastRun != null && mark.getEpochMillis() < lastRun.getEndMillis());
        if (lastRun != null && (time.isDiscontinuity() || isClockStep)) {
            endedRuns.add(lastRun.setEndOffset(mark.offset()).build());
            limitRunCount(endedRuns, maxRunCount - 1);
            startOffset = mark.offset();
            lastRun = null;
        }
        if (lastRun == null) {
            lastRun = CaptureRun.newBuilder()
                    .setStartOffset(startOffset)
                    .setStartMillis(mark.getEpochMillis())
                    .setIsDiscontinuity(time.isDiscontinuity() || isClockStep)
                    .setIsClockStep(isClockStep);
        }
        lastRun.setEndMillis(mark.getEpochMillis());
    }

    /** {@code endOffset} must exceed the offsets of all marks. */
    public List<CaptureRun> listRuns(long endOffset) {
        var runs = new ArrayList<>(endedRuns);
        if (lastRun != null) {
            runs.add(lastRun.setEndOffset(endOffset).build());
        }
        return runs;
    }
}
