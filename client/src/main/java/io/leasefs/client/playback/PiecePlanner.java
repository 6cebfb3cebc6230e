package io.leasefs.client.playback;

import static io.leasefs.media.splice.Transition.CONTINUATION;
import static io.leasefs.media.splice.Transition.HANDOVER;
import static io.leasefs.media.splice.Transition.RESTART;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import io.leasefs.client.FootageClient;
import io.leasefs.client.playback.JunctionSearch.Junction;
import io.leasefs.media.scan.ContainerFormat;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Selects the bytes for a range of time, so that each frame occurs once. Where two runs overlap, as after a takeover, the earlier one ends
 * before the first key frame that both have, because it is that of the recorder that failed. If they have none in common, the later one
 * starts at its last key frame before the end of the earlier one, and that ends at the same time. The footage after a backward step of the
 * clock follows that before the step, although their times overlap.
 */
final class PiecePlanner {
    /** The leader rounds times down by up to this much. */
    private static final long ROUNDING_MILLIS = 10;

    /** Two encoders of one camera are taken to deliver a key frame within this time. */
    static final long SKEW_MILLIS = 100;

    /** Two runs with a longer gap between them are taken to have no frame in common. */
    private static final long MAX_SEARCHED_GAP_MILLIS = 1000;

    /** Bounds the runs in which one search looks, on each side of the previous run. */
    private static final int MAX_SEARCHED_RUN_COUNT = 3;

    /**
     * A run, and the time from which it is needed if times decide.
     *
     * @param successors the runs with which the recorder of the previous selection continues
     */
    private record Selection(
            Run run, long fromMillis, boolean overlapsPrevious, boolean isContinuation, List<Run> successors) {}

    private final long fromMillis;
    private final long toMillis;
    private final boolean isFollowing;
    private final List<Selection> selections = new ArrayList<>();
    private final List<Piece> pieces = new ArrayList<>();

    /** The runs with marks. One that ends with a selected run can be its copy, such as the drained spool of its recorder. */
    private final NavigableMap<Long, List<Run>> runsByEnd = new TreeMap<>();

    private PiecePlanner(TimeRange range, boolean isFollowing) {
        fromMillis = range.start().toEpochMilli();
        toMillis = range.end().toEpochMilli();
        this.isFollowing = isFollowing;
    }

    /**
     * Each piece lies in one of {@code runs} or in its reference.
     *
     * @param isFollowing the earlier of two runs has been written to its end, so the later one repeats as little as possible
     */
    static List<Piece> planPieces(List<Run> runs, TimeRange range, boolean isFollowing) throws IOException {
        var planner = new PiecePlanner(range, isFollowing);
        planner.selectRuns(runs);
        if (!planner.selections.isEmpty()) {
            planner.cutSelections();
        }
        return planner.pieces;
    }

    private void selectRuns(List<Run> allRuns) {
        // The sort is stable, so runs with equal times stay in the order of their recording.
        List<Run> runs = allRuns.stream()
                .filter(run -> run.startMillis() < toMillis && run.endMillis() >= fromMillis)
                .sorted(Comparator.comparingInt(Run::clockStepCount)
                        .thenComparingLong(run -> run.startMillis() / ROUNDING_MILLIS))
                .toList();
        runs.stream()
                .filter(run -> !run.isEstimated() && !isFollowing)
                .forEach(run -> runsByEnd
                        .computeIfAbsent(run.endMillis(), time -> new ArrayList<>())
                        .add(run));
        Run previous = null;
        for (int index = 0; index < runs.size(); index++) {
            Run run = runs.get(index);
            if (previous == null || previous.clockStepCount() != run.clockStepCount()) {
                boolean isContinuation = previous != null
                        && previous.endMillis() <= toMillis
                        && run.startMillis() >= fromMillis
                        && run.file().equals(previous.file())
                        && continuesRun(previous, run);
                selections.add(new Selection(run, fromMillis, false, isContinuation, List.of()));
            } else if (run.isEstimated()
                    || previous.isEstimated()
                    || run.startMillis() >= previous.endMillis() - ROUNDING_MILLIS) {
                // An estimate is no evidence of an overlap.
                boolean isContinuation = run.startMillis() >= fromMillis && continuesRun(previous, run);
                selections.add(
                        new Selection(run, fromMillis, false, isContinuation, listSuccessors(previous, runs, index)));
            } else if (run.endMillis() > previous.endMillis() + 2 * ROUNDING_MILLIS
                    && previous.endMillis() < toMillis) {
                addOverlappingRun(selectOverlappingRun(previous, runs, index), previous, runs.subList(0, index));
            } else {
                continue;
            }
            previous = run;
        }
    }

    /** If the successor has rolled over before the end of {@code previous}, only the run before that roll-over may have a common frame. */
    private void addOverlappingRun(Selection selection, Run previous, List<Run> earlierRuns) {
        if (!isFollowing && selection.overlapsPrevious && selection.successors.isEmpty()) {
            for (int index = earlierRuns.size() - 1; !earlierRuns.get(index).equals(previous); index--) {
                Run skipped = earlierRuns.get(index);
                if (selection.run.startMillis() >= fromMillis && continuesRun(skipped, selection.run)) {
                    selections.add(new Selection(
                            skipped, Math.max(fromMillis, skipped.endMillis() - SKEW_MILLIS), true, false, List.of()));
                    selections.add(new Selection(selection.run, fromMillis, false, true, List.of()));
                    return;
                }
            }
        }
        selections.add(selection);
    }

    private Selection selectOverlappingRun(Run previous, List<Run> runs, int index) {
        Run run = runs.get(index);
        if (isFollowing) {
            return new Selection(run, previous.endMillis() + SKEW_MILLIS, true, false, List.of());
        }
        if (tryResumeSelection(run)) {
            return new Selection(run, fromMillis, false, true, List.of());
        }
        // Without a common frame, a short overlap is more likely an error of the times.
        boolean isOverlap = previous.endMillis() - run.startMillis() > MAX_SEARCHED_GAP_MILLIS;
        return new Selection(
                run,
                isOverlap ? Math.max(fromMillis, previous.endMillis() - SKEW_MILLIS) : fromMillis,
                isOverlap,
                false,
                listSuccessors(previous, runs, index));
    }

    /** If {@code run} continues a recent selection without a pause, removes the later ones, whose time those two cover. */
    private boolean tryResumeSelection(Run run) {
        for (int index = selections.size() - 2;
                index >= Math.max(0, selections.size() - 1 - MAX_SEARCHED_RUN_COUNT);
                index--) {
            Run earlier = selections.get(index).run;
            if (!run.isDiscontinuity()
                    && run.startMillis() >= fromMillis
                    && canShareFrames(earlier, run)
                    && Math.abs(run.startMillis() - earlier.endMillis()) <= ROUNDING_MILLIS) {
                selections.subList(index + 1, selections.size()).clear();
                return true;
            }
        }
        return false;
    }

    private static boolean continuesRun(Run previous, Run run) {
        return run.file().equals(previous.file())
                ? run.startOffset() == previous.endOffset() && run.headerOffset() == previous.headerOffset()
                : !run.isDiscontinuity()
                        && run.startMillis() >= previous.endMillis() - ROUNDING_MILLIS
                        && run.startMillis() <= previous.endMillis() + Run.JOIN_TOLERANCE_MILLIS;
    }

    /** Returns the runs that continue {@code previous}, and start during the run at {@code index}. */
    private static List<Run> listSuccessors(Run previous, List<Run> runs, int index) {
        var successors = new ArrayList<Run>();
        for (Run run : runs.subList(index + 1, runs.size())) {
            if (run.startMillis() > runs.get(index).endMillis()
                    || run.clockStepCount() != previous.clockStepCount()
                    || successors.size() == MAX_SEARCHED_RUN_COUNT) {
                break;
            }
            if (!run.isEstimated()
                    && continuesRun(successors.isEmpty() ? previous : successors.get(successors.size() - 1), run)) {
                successors.add(run);
            }
        }
        return successors;
    }

    private void cutSelections() throws IOException {
        List<Integer> indexes = IntStream.range(0, selections.size()).boxed().toList();
        // The header, the end and the starts are read at once.
        selections.get(0).run.getContainer();
        CompletableFuture<Cut> lastEnd = MarkSearch.findEnd(selections.get(selections.size() - 1).run, toMillis);
        List<Cut> starts = Futures.mapInParallel(selections, this::findStart);
        List<Optional<Junction>> junctions = Futures.mapInParallel(indexes, this::findJunction);
        List<Cut> ends = Futures.mapInParallel(indexes, index -> {
            if (index == selections.size() - 1) {
                return lastEnd;
            }
            Selection next = selections.get(index + 1);
            Cut nextStart = starts.get(index + 1);
            boolean isReplaced = next.overlapsPrevious
                    && junctions.get(index + 1).isEmpty()
                    && nextStart.offset() < next.run.endOffset();
            Run run = selections.get(index).run;
            return isReplaced && nextStart.timeMillis() < toMillis
                    ? findEndBefore(run, nextStart.timeMillis())
                    : MarkSearch.findEnd(run, toMillis);
        });
        for (int index : indexes) {
            Selection selection = selections.get(index);
            Junction junction = junctions.get(index).orElse(null);
            if (junction == null && !selection.isContinuation && !selection.overlapsPrevious) {
                extendLastPiece();
            }
            Cut start = junction == null ? starts.get(index) : junction.start();
            Run reference =
                    junction == null && start.equals(selection.run.getStart()) ? selection.run.reference() : null;
            if (reference != null && !endsWith(reference) && (selection.overlapsPrevious || !canAppend(reference))) {
                start = FootageClient.waitForResult(MarkSearch.findKeyFrame(selection.run, start.offset()));
                reference = null;
            }
            Cut end = ends.get(index);
            if (start.offset() >= Math.max(end.offset(), end.sampleOffset()) || start.timeMillis() >= toMillis) {
                continue;
            }
            if (junction != null) {
                endPiecesAt(junction, selection.successors);
                // Both fragments start with the same frame, which precedes their key frame.
                boolean isContinuation = start.hasLeadingFrames()
                        && !pieces.isEmpty()
                        && selection.run.requireContainer().getFormat() == ContainerFormat.FRAGMENTED_MP4;
                pieces.add(new Piece(selection.run, start, end, isContinuation ? CONTINUATION : HANDOVER));
            } else if (reference != null) {
                if (!endsWith(reference)) {
                    pieces.add(new Piece(reference, reference.getStart(), reference.getEnd(), RESTART));
                }
                pieces.add(new Piece(selection.run, start, end, CONTINUATION));
            } else if (selection.isContinuation
                    || start.offset() == selection.run.startOffset()
                    || !FootageClient.waitForResult(Piece.hasOnlyTables(selection.run, start, end))) {
                boolean isContinuation = selection.isContinuation
                        && !pieces.isEmpty()
                        && pieces.get(pieces.size() - 1).run().equals(selections.get(index - 1).run);
                pieces.add(new Piece(selection.run, start, end, isContinuation ? CONTINUATION : RESTART));
            }
        }
        extendLastPiece();
    }

    /** Another encoder takes over at {@code timeMillis}. Its key frames need not coincide with those of {@code run}. */
    private CompletableFuture<Cut> findEndBefore(Run run, long timeMillis) {
        return MarkSearch.findEnd(run, timeMillis - SKEW_MILLIS)
                .thenCompose(end -> isFollowing || end.timeMillis() <= timeMillis + SKEW_MILLIS
                        ? completedFuture(end)
                        : FrameReader.findFrameCut(run, timeMillis, end));
    }

    private boolean endsWith(Run reference) {
        Piece last = Iterables.getLast(pieces, null);
        return last != null
                && last.run().file().equals(reference.file())
                && last.end().offset() == reference.endOffset();
    }

    /** Returns whether the pieces end before the frames of {@code reference}. */
    private boolean canAppend(Run reference) {
        Piece last = Iterables.getLast(pieces, null);
        return last == null
                || (last.run().file().equals(reference.file())
                        ? last.end().offset() <= reference.startOffset()
                        : last.end().timeMillis() <= reference.startMillis() + ROUNDING_MILLIS);
    }

    /** Before a gap, ends with the copy of the last run that has the most frames. Its times say nothing about that, because latencies differ. */
    private void extendLastPiece() throws IOException {
        Piece piece = Iterables.getLast(pieces, null);
        if (piece == null || piece.end().offset() < piece.run().endOffset()) {
            return;
        }
        long endMillis = piece.run().endMillis();
        for (Run copy : Iterables.limit(
                Iterables.filter(
                        Iterables.concat(runsByEnd
                                .subMap(
                                        endMillis - JunctionSearch.MAX_LATENESS_MILLIS,
                                        true,
                                        endMillis + 2 * ROUNDING_MILLIS,
                                        true)
                                .descendingMap()
                                .values()),
                        run -> (!run.file().equals(piece.run().file())
                                        || run.startOffset() >= piece.run().endOffset())
                                && canShareFrames(run, piece.run())
                                && run.endMillis() < toMillis),
                MAX_SEARCHED_RUN_COUNT)) {
            extendWithCopy(pieces.get(pieces.size() - 1), copy);
        }
    }

    private void extendWithCopy(Piece piece, Run copy) throws IOException {
        // The last group of the copy can be one that the piece lacks.
        long searchMillis = Math.max(
                piece.start().timeMillis() + SKEW_MILLIS, copy.endMillis() - 2 * JunctionSearch.MAX_LATENESS_MILLIS);
        Junction junction = FootageClient.waitForResult(MarkSearch.findStart(copy, searchMillis)
                        .thenCompose(start -> JunctionSearch.findJunction(copy, start, List.of(piece.toRun()))))
                .orElse(null);
        if (junction != null
                && !junction.start().hasLeadingFrames()
                && FootageClient.waitForResult(
                                FrameReader.countFrames(copy, junction.start().offset()))
                        > FootageClient.waitForResult(FrameReader.countFrames(
                                piece.run(), junction.end().offset()))) {
            pieces.remove(pieces.size() - 1);
            boolean isReplaced =
                    Math.max(junction.end().offset(), junction.end().sampleOffset())
                            <= piece.start().offset();
            if (!isReplaced) {
                pieces.add(new Piece(piece.run(), piece.start(), junction.end(), piece.transition()));
            }
            pieces.add(new Piece(
                    copy,
                    junction.start(),
                    copy.getEnd(),
                    isReplaced && piece.transition() == RESTART ? RESTART : HANDOVER));
        }
    }

    private CompletableFuture<Cut> findStart(Selection selection) {
        Run run = selection.run;
        if (selection.isContinuation || selection.fromMillis < run.startMillis()) {
            return completedFuture(run.getStart());
        }
        return MarkSearch.findStart(run, selection.fromMillis)
                .thenApply(start -> start.timeMillis() > selection.fromMillis || start.offset() == run.endOffset()
                        ? run.getStart()
                        : start);
    }

    private CompletableFuture<Optional<Junction>> findJunction(int index) {
        Selection selection = selections.get(index);
        Run run = selection.run;
        Run previous = selections.get(Math.max(0, index - 1)).run;
        // A recorder that takes over can append to the same file.
        boolean isSameRecorder = selection.isContinuation
                && (run.reference() != null
                        || (!run.isDiscontinuity() && run.startMillis() <= previous.endMillis() + ROUNDING_MILLIS));
        if (isFollowing || index == 0 || isSameRecorder || !canShareFrames(previous, run)) {
            return completedFuture(Optional.empty());
        }
        var earlierRuns = new ArrayList<>(List.of(previous));
        earlierRuns.addAll(selection.successors);
        for (int earlierIndex = index - 2;
                earlierIndex >= Math.max(0, index - 1 - MAX_SEARCHED_RUN_COUNT);
                earlierIndex--) {
            Run earlier = selections.get(earlierIndex).run;
            if (canShareFrames(earlier, run)) {
                earlierRuns.add(earlier);
            }
        }
        boolean isNear =
                !selection.successors.isEmpty() || run.startMillis() <= previous.endMillis() + MAX_SEARCHED_GAP_MILLIS;
        return (isNear ? findNearJunction(run, earlierRuns) : completedFuture(Optional.<Junction>empty()))
                .thenCompose(junction -> junction.isPresent() || !selection.successors.isEmpty()
                        ? completedFuture(junction)
                        : JunctionSearch.findLateJunction(run, computeStreamEnd(index), earlierRuns));
    }

    /** Returns the end of the selections that continue the one at {@code index}, or the highest time if they may go on after the range. */
    private long computeStreamEnd(int index) {
        int lastIndex = index;
        while (lastIndex + 1 < selections.size()
                && selections.get(lastIndex + 1).run.startMillis()
                        <= selections.get(lastIndex).run.endMillis() + Run.JOIN_TOLERANCE_MILLIS
                && lastIndex < index + MAX_SEARCHED_RUN_COUNT) {
            lastIndex++;
        }
        Run last = selections.get(lastIndex).run;
        return last.endMillis() >= toMillis || last.isLive() ? Long.MAX_VALUE : last.endMillis();
    }

    private CompletableFuture<Optional<Junction>> findNearJunction(Run run, List<Run> earlierRuns) {
        Function<Cut, CompletableFuture<Optional<Junction>>> search =
                start -> JunctionSearch.findJunction(run, start, earlierRuns);
        // If both runs cover the start of the range, the earlier one selects the first key frame as far as possible.
        return MarkSearch.findStart(run, fromMillis)
                .thenCompose(start -> start.timeMillis() >= fromMillis
                        ? search.apply(start)
                        : MarkSearch.findKeyFrame(run, start.offset() + 1)
                                .thenCompose(search)
                                .thenCompose(
                                        found -> found.isPresent() ? completedFuture(found) : search.apply(start)));
    }

    private static boolean canShareFrames(Run first, Run second) {
        return first.clockStepCount() == second.clockStepCount() && !first.isEstimated() && !second.isEstimated();
    }

    /** Makes the pieces end before the frame of {@code junction}. */
    private void endPiecesAt(Junction junction, List<Run> successors) throws IOException {
        Run run = junction.earlierRun();
        for (Run successor : successors.subList(0, successors.indexOf(run) + 1)) {
            Cut end = FootageClient.waitForResult(MarkSearch.findEnd(successor, toMillis));
            if (end.offset() > successor.startOffset()) {
                boolean isContinuation = !pieces.isEmpty()
                        && continuesRun(pieces.get(pieces.size() - 1).run(), successor);
                pieces.add(new Piece(successor, successor.getStart(), end, isContinuation ? CONTINUATION : RESTART));
            }
        }
        for (int index = pieces.size() - 1;
                index >= Math.max(0, pieces.size() - 1 - 2 * MAX_SEARCHED_RUN_COUNT);
                index--) {
            Piece piece = pieces.get(index);
            if (piece.run().equals(run)) {
                pieces.subList(index, pieces.size()).clear();
                Cut end = junction.end().offset() < piece.end().offset() ? junction.end() : piece.end();
                if (end.offset() > piece.start().offset()
                        || end.sampleOffset() > piece.start().offset()) {
                    pieces.add(new Piece(run, piece.start(), end, piece.transition()));
                }
                return;
            }
        }
    }
}
