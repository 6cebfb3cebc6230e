package io.leasefs.client.playback;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import io.leasefs.client.playback.Recording.ChunkMarks;
import io.leasefs.protocol.CaptureMark;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a time in a run. Times rise with offsets, so it interpolates between the known marks, and extrapolates from them. Each round reads the indexes of up to four
 * chunks at once, which are on different disks, and costs about one seek.
 */
final class MarkSearch {
    /** The two outer probes of the first round are this fraction of the run from the interpolated one. */
    private static final int BRACKET_DIVISOR = 8;

    /** From this round on, a probe in the middle bounds the count of rounds. */
    private static final int MIN_BISECTION_ROUND_COUNT = 3;

    /** An end of the remaining range, and the bit rate of the chunk there, or 0. */
    private record Bound(Cut cut, double bytesPerMilli) {
        long extrapolateOffset(long timeMillis) {
            return bytesPerMilli == 0 ? -1 : (long) (cut.offset() + (timeMillis - cut.timeMillis()) * bytesPerMilli);
        }
    }

    private MarkSearch() {}

    /** Returns the last key frame at or before {@code timeMillis}, or else the next one. */
    static CompletableFuture<Cut> findStart(Run run, long timeMillis) {
        if (run.isEstimated()) {
            return Estimates.findStart(run, timeMillis);
        }
        return findFirstOffsetAfter(run, timeMillis)
                .thenCompose(offset -> findCut(run, offset, false, MarkSearch::selectKeyFrame)
                        .thenCompose(before -> before.isPresent()
                                ? CompletableFuture.completedFuture(before.get())
                                : findKeyFrame(run, offset)));
    }

    /** Returns the first key frame from {@code offset} on, or else the end of the run. */
    static CompletableFuture<Cut> findKeyFrame(Run run, long offset) {
        return findCut(run, offset, true, MarkSearch::selectKeyFrame).thenApply(cut -> cut.orElse(run.getEnd()));
    }

    /** Returns the last key frame below {@code offset}. */
    static CompletableFuture<Optional<Cut>> findKeyFrameBefore(Run run, long offset) {
        return findCut(run, offset, false, MarkSearch::selectKeyFrame);
    }

    /** Returns the marks of {@code run} from its last key frame on, or none if it has no key frame. */
    static CompletableFuture<List<CaptureMark>> listMarksFromKeyFrame(Run run) {
        return findKeyFrameBefore(run, run.endOffset())
                .thenCompose(keyFrame -> addMarks(
                        new ArrayList<>(), run, keyFrame.orElse(run.getEnd()).offset()));
    }

    private static CompletableFuture<List<CaptureMark>> addMarks(List<CaptureMark> marks, Run run, long offset) {
        return offset >= run.endOffset()
                ? CompletableFuture.completedFuture(marks)
                : run.file().readChunkMarks(offset, offset, run.endOffset()).thenCompose(chunk -> {
                    marks.addAll(chunk.marks());
                    return addMarks(marks, run, chunk.endOffset());
                });
    }

    /** Returns the first key frame at or after {@code timeMillis}, or else the end of the run. */
    static CompletableFuture<Cut> findStartFrom(Run run, long timeMillis) {
        return findFirstOffsetAfter(run, timeMillis - 1).thenCompose(offset -> findKeyFrame(run, offset));
    }

    /** Returns the last cut at or before {@code timeMillis}, or else the start of the run. */
    static CompletableFuture<Cut> findEndUpTo(Run run, long timeMillis) {
        return findFirstOffsetAfter(run, timeMillis)
                .thenCompose(offset -> findCut(run, offset, false, Cut::fromMark))
                .thenApply(cut -> cut.orElse(run.getStart()));
    }

    /** Returns the first cut at or after {@code timeMillis}. */
    static CompletableFuture<Cut> findEnd(Run run, long timeMillis) {
        if (timeMillis > run.endMillis()) {
            return CompletableFuture.completedFuture(run.getEnd());
        }
        if (run.isEstimated()) {
            return Estimates.findEnd(run, timeMillis);
        }
        return findFirstOffsetAfter(run, timeMillis - 1)
                .thenCompose(offset -> findCut(run, offset, true, Cut::fromMark)
                        .thenApply(after -> after.orElse(run.getEnd()))
                        .thenCompose(after -> after.hasLeadingFrames()
                                ? findCut(run, after.offset() + 1, true, Cut::fromMark)
                                        .thenApply(next -> next.orElse(run.getEnd()))
                                : CompletableFuture.completedFuture(after)));
    }

    /** Returns an offset in {@code [low.offset, high.offset)}. */
    static long interpolateOffset(Cut low, Cut high, long timeMillis) {
        double fraction = (double) (timeMillis - low.timeMillis()) / Math.max(1, high.timeMillis() - low.timeMillis());
        return Longs.constrainToRange(
                low.offset() + (long) (fraction * (high.offset() - low.offset())), low.offset(), high.offset() - 1);
    }

    /** Returns an offset that divides the marks up to {@code timeMillis} from the later ones. */
    private static CompletableFuture<Long> findFirstOffsetAfter(Run run, long timeMillis) {
        return timeMillis < run.startMillis() || timeMillis >= run.endMillis()
                ? CompletableFuture.completedFuture(
                        timeMillis < run.startMillis() ? run.startOffset() : run.endOffset())
                : narrowRange(run, timeMillis, new Bound(run.getStart(), 0), new Bound(run.getEnd(), 0), 0);
    }

    /** The marks below {@code low} are not after {@code timeMillis}, and those from {@code high} on are. */
    private static CompletableFuture<Long> narrowRange(
            Run run, long timeMillis, Bound low, Bound high, int roundCount) {
        long startOffset = low.cut.offset();
        long endOffset = high.cut.offset();
        if (startOffset >= endOffset) {
            return CompletableFuture.completedFuture(startOffset);
        }
        long offset = interpolateOffset(low.cut, high.cut, timeMillis);
        long rangeBytes = endOffset - startOffset;
        LongStream offsets = roundCount == 0
                ? LongStream.of(offset, offset - rangeBytes / BRACKET_DIVISOR, offset + rangeBytes / BRACKET_DIVISOR)
                : LongStream.of(
                        offset,
                        low.extrapolateOffset(timeMillis),
                        high.extrapolateOffset(timeMillis),
                        roundCount < MIN_BISECTION_ROUND_COUNT ? -1 : startOffset + rangeBytes / 2);
        List<CompletableFuture<ChunkMarks>> probes = offsets.filter(probe -> probe >= startOffset && probe < endOffset)
                .mapToObj(probe -> readNextMarks(run, probe, probe, endOffset))
                .toList();
        return applyProbes(run, timeMillis, low, high, probes, roundCount);
    }

    /** Waits for a probe only while the earlier ones have not found the time. */
    private static CompletableFuture<Long> applyProbes(
            Run run,
            long timeMillis,
            Bound low,
            Bound high,
            List<CompletableFuture<ChunkMarks>> probes,
            int roundCount) {
        if (probes.isEmpty() || low.cut.offset() >= high.cut.offset()) {
            return narrowRange(run, timeMillis, low, high, roundCount + 1);
        }
        return probes.get(0).thenCompose(chunk -> {
            Bound nextLow = low;
            Bound nextHigh = high;
            List<CaptureMark> marks = chunk.marks();
            int laterIndex = (int) marks.stream()
                    .takeWhile(mark -> mark.getEpochMillis() <= timeMillis)
                    .count();
            long divisionOffset = laterIndex == 0
                    ? chunk.startOffset()
                    : laterIndex == marks.size()
                            ? chunk.endOffset()
                            : marks.get(laterIndex).offset();
            if (laterIndex > 0 && divisionOffset > low.cut.offset()) {
                nextLow = new Bound(
                        new Cut(divisionOffset, marks.get(laterIndex - 1).getEpochMillis()),
                        computeBytesPerMilli(marks));
            }
            if ((marks.isEmpty() || laterIndex < marks.size()) && divisionOffset < high.cut.offset()) {
                long laterMillis = marks.isEmpty()
                        ? high.cut.timeMillis()
                        : marks.get(laterIndex).getEpochMillis();
                nextHigh = new Bound(new Cut(divisionOffset, laterMillis), computeBytesPerMilli(marks));
            }
            return applyProbes(run, timeMillis, nextLow, nextHigh, probes.subList(1, probes.size()), roundCount);
        });
    }

    private static @Nullable Cut selectKeyFrame(CaptureMark mark) {
        return mark.time().isKeyFrame() ? Cut.fromMark(mark) : null;
    }

    /** Returns 0 if the marks span no time. */
    private static double computeBytesPerMilli(List<CaptureMark> marks) {
        long millis = marks.isEmpty()
                ? 0
                : marks.get(marks.size() - 1).getEpochMillis() - marks.get(0).getEpochMillis();
        return millis <= 0
                ? 0
                : (double) (marks.get(marks.size() - 1).offset() - marks.get(0).offset()) / millis;
    }

    /** Returns the marks of the first chunk from {@code offset} on that has any, and none if there is none below {@code endOffset}. */
    private static CompletableFuture<ChunkMarks> readNextMarks(Run run, long offset, long startOffset, long endOffset) {
        return run.file()
                .readChunkMarks(offset, run.startOffset(), run.endOffset())
                .thenCompose(chunk -> {
                    long firstOffset = Math.min(startOffset, chunk.startOffset());
                    return chunk.marks().isEmpty() && chunk.endOffset() < endOffset
                            ? readNextMarks(run, chunk.endOffset(), firstOffset, endOffset)
                            : CompletableFuture.completedFuture(
                                    new ChunkMarks(firstOffset, chunk.endOffset(), chunk.marks()));
                });
    }

    /** Returns the cut of the first mark from {@code offset} on, or of the last one below it, that {@code selector} accepts. */
    private static CompletableFuture<Optional<Cut>> findCut(
            Run run, long offset, boolean isForward, Function<CaptureMark, @Nullable Cut> selector) {
        if (isForward ? offset >= run.endOffset() : offset <= run.startOffset()) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        return (isForward
                        ? run.file().readChunkMarks(offset, offset, run.endOffset())
                        : run.file().readChunkMarks(offset - 1, run.startOffset(), offset))
                .thenCompose(chunk -> {
                    for (CaptureMark mark : isForward ? chunk.marks() : Lists.reverse(chunk.marks())) {
                        Cut cut = selector.apply(mark);
                        if (cut != null) {
                            return CompletableFuture.completedFuture(Optional.of(cut));
                        }
                    }
                    return findCut(run, isForward ? chunk.endOffset() : chunk.startOffset(), isForward, selector);
                });
    }
}
