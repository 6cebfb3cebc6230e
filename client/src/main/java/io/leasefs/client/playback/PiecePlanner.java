package io.leasefs.client.playback;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Selects the bytes for a range of time, so that each moment occurs once. Where two runs overlap, as after a takeover, the later one
 * starts at its last key frame before the end of the earlier one, and that ends at the same key frame. The footage after a backward step
 * of the clock follows that before the step, although their times overlap.
 */
final class PiecePlanner {
    /** The leader rounds times down by up to this much. */
    private static final long ROUNDING_MILLIS = 10;

    /** Two receivers are taken to get one key frame within this time. */
    private static final long SKEW_MILLIS = 100;

    /** A run, and the time from which it is needed. */
    private record Selection(Run run, long fromMillis, boolean overlapsPrevious, boolean isContinuation) {}

    private PiecePlanner() {}

    /**
     * No piece has a frame outside {@code limit}, which encloses {@code range}.
     *
     * @param isFollowing the earlier of two runs has been written to its end, so the later one repeats as little as possible
     */
    static List<Piece> planPieces(List<Run> runs, TimeRange range, TimeRange limit, boolean isFollowing)
            throws IOException {
        long toMillis = range.end().toEpochMilli();
        List<Selection> selections = selectRuns(runs, range.start().toEpochMilli(), toMillis, isFollowing);
        if (selections.isEmpty()) {
            return List.of();
        }
        long minMillis = limit.start().toEpochMilli();
        long maxMillis = limit.end().toEpochMilli();
        // The header, the end and the starts are read at once.
        selections.get(0).run.file().getContainer();
        CompletableFuture<Cut> lastEnd =
                MarkSearch.findEnd(selections.get(selections.size() - 1).run, toMillis, maxMillis);
        List<Cut> starts = Futures.mapInParallel(
                selections,
                selection -> selection.isContinuation
                        ? CompletableFuture.completedFuture(selection.run.getStart())
                        : findStart(selection, minMillis));
        List<Cut> ends = Futures.mapInParallel(
                IntStream.range(0, selections.size()).boxed().toList(), index -> {
                    if (index == selections.size() - 1) {
                        return lastEnd;
                    }
                    Selection next = selections.get(index + 1);
                    Cut nextStart = starts.get(index + 1);
                    boolean isReplaced = next.overlapsPrevious && nextStart.offset() < next.run.endOffset();
                    return MarkSearch.findEnd(
                            selections.get(index).run,
                            isReplaced ? Math.min(toMillis, nextStart.timeMillis() - SKEW_MILLIS) : toMillis,
                            maxMillis);
                });
        var pieces = new ArrayList<Piece>();
        for (int index = 0; index < selections.size(); index++) {
            Selection selection = selections.get(index);
            if (starts.get(index).offset() < ends.get(index).offset()
                    && starts.get(index).timeMillis() < toMillis) {
                boolean isContinuation = selection.isContinuation
                        && !pieces.isEmpty()
                        && pieces.get(pieces.size() - 1).run().equals(selections.get(index - 1).run);
                if (selection.isContinuation
                        || starts.get(index).offset() == selection.run.startOffset()
                        || !Piece.hasOnlyTables(starts.get(index), ends.get(index))) {
                    pieces.add(new Piece(selection.run, starts.get(index), ends.get(index), isContinuation));
                }
            }
        }
        return pieces;
    }

    private static CompletableFuture<Cut> findStart(Selection selection, long minMillis) {
        Run run = selection.run;
        // A remuxer skips to the first key frame, so the start of a file needs no index.
        return run.startOffset() == 0 && selection.fromMillis < run.startMillis()
                ? CompletableFuture.completedFuture(run.getStart())
                : MarkSearch.findStart(run, selection.fromMillis, minMillis);
    }

    private static List<Selection> selectRuns(List<Run> runs, long fromMillis, long toMillis, boolean isFollowing) {
        var selections = new ArrayList<Selection>();
        Run previous = null;
        // The sort is stable, so runs with equal times stay in the order of their recording.
        for (Run run : runs.stream()
                .filter(run -> run.startMillis() < toMillis && run.endMillis() >= fromMillis)
                .sorted(Comparator.comparingInt(Run::clockStepCount)
                        .thenComparingLong(run -> run.startMillis() / ROUNDING_MILLIS))
                .toList()) {
            if (previous == null || previous.clockStepCount() != run.clockStepCount()) {
                selections.add(new Selection(run, fromMillis, false, false));
            } else if (run.isEstimated()
                    || previous.isEstimated()
                    || run.startMillis() >= previous.endMillis() - ROUNDING_MILLIS) {
                // An estimate is no evidence of an overlap.
                boolean isContinuation = run.startMillis() >= fromMillis
                        && (run.file().equals(previous.file())
                                ? run.startOffset() == previous.endOffset()
                                : !run.isDiscontinuity()
                                        && run.startMillis() <= previous.endMillis() + Run.JOIN_TOLERANCE_MILLIS);
                selections.add(new Selection(run, fromMillis, false, isContinuation));
            } else if (run.endMillis() > previous.endMillis() + 2 * ROUNDING_MILLIS
                    && previous.endMillis() < toMillis) {
                selections.add(new Selection(
                        run,
                        isFollowing
                                ? previous.endMillis() + SKEW_MILLIS
                                : Math.max(fromMillis, previous.endMillis() - SKEW_MILLIS),
                        true,
                        false));
            } else {
                continue;
            }
            previous = run;
        }
        return selections;
    }
}
