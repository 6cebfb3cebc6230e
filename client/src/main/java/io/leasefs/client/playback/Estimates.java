package io.leasefs.client.playback;

import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.TreeRangeMap;
import io.leasefs.protocol.MediaNames;
import io.leasefs.protocol.wire.CaptureRun;
import io.leasefs.protocol.wire.FootageFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Times for bytes without capture times. They end where the next marks of their file start, or else at its modification time, and last as
 * long as their timestamps say.
 */
final class Estimates {
    private static final int FIRST_PROBE_BYTES = 64 << 10;
    private static final int MAX_PROBE_BYTES = 16 << 20;
    private static final int MAX_SEARCH_STEP_COUNT = 8;

    /** A cut lies up to this far outside the requested time, which leaves room for a key frame. */
    private static final long MARGIN_MILLIS = 2000;

    /** Bytes without marks, which were written between two times. */
    record UnmarkedRange(
            Recording file, long startOffset, long endOffset, long minMillis, long endMillis, boolean isLive) {}

    private Estimates() {}

    /** @param runs all runs of {@code file}, whose first {@code length} bytes are known to be visible */
    static List<UnmarkedRange> listUnmarkedRanges(Recording file, List<CaptureRun> runs, long length) {
        var ranges = new ArrayList<UnmarkedRange>();
        if (!MediaNames.hasMediaExtension(file.getPath())) {
            return ranges;
        }
        FootageFile entry = file.getEntry();
        long startOffset = 0;
        long minMillis = 0;
        for (CaptureRun run : runs) {
            long endOffset = run.getStartOffset();
            if (endOffset > startOffset && !run.getNeedsMarks()) {
                ranges.add(new UnmarkedRange(file, startOffset, endOffset, minMillis, run.getStartMillis(), false));
            }
            startOffset = run.getEndOffset();
            minMillis = run.getNeedsMarks() ? minMillis : run.getEndMillis();
        }
        if (length > startOffset) {
            ranges.add(new UnmarkedRange(
                    file, startOffset, length, minMillis, entry.getModificationTimeMillis(), entry.getIsOpen()));
        }
        return ranges;
    }

    static List<Run> estimateRuns(List<UnmarkedRange> allRanges, List<Run> markedRuns, long fromMillis, long toMillis)
            throws IOException {
        var ranges = new ArrayList<UnmarkedRange>();
        for (UnmarkedRange range : allRanges.stream()
                .filter(range -> range.endMillis >= fromMillis && range.minMillis <= toMillis)
                .sorted(Comparator.comparingLong(UnmarkedRange::endMillis))
                .toList()) {
            ranges.add(range);
            // A feed's later files start after this one.
            if (range.endMillis > toMillis) {
                break;
            }
        }
        // There can be too many files to keep their readers open.
        List<Double> millisPerByte = Futures.mapInParallel(
                ranges,
                range -> probeMillisPerByte(range).whenComplete((result, error) -> {
                    if (range.file.getEntry().getRunsCount() == 0
                            && !range.file.getEntry().getIsOpen()) {
                        range.file.closeReader();
                    }
                }));
        RangeMap<Long, Run> runsByTime = TreeRangeMap.create();
        markedRuns.stream()
                .sorted(Comparator.comparingLong((Run run) -> run.file().getFileId())
                        .reversed())
                .forEach(run -> runsByTime.put(Range.closedOpen(run.startMillis(), run.endMillis()), run));
        var runs = new ArrayList<Run>();
        for (int index = 0; index < ranges.size(); index++) {
            UnmarkedRange range = ranges.get(index);
            long durationMillis = Math.round(millisPerByte.get(index) * (range.endOffset - range.startOffset));
            long endMillis = durationMillis > 0 ? findEndBeforeMarks(range, durationMillis, runsByTime) : 0;
            if (endMillis > range.minMillis) {
                runs.add(new Run(
                        range.file,
                        range.startOffset,
                        range.endOffset,
                        Math.max(range.minMillis, endMillis - durationMillis),
                        endMillis,
                        true,
                        true,
                        range.isLive,
                        0,
                        0,
                        null));
            }
        }
        return runs;
    }

    /**
     * An estimate never shares a time with marks. A file that is older than the marked ones has been closed late, and ends where they start.
     * A newer one is an upload of other footage, for which this returns 0.
     */
    private static long findEndBeforeMarks(UnmarkedRange range, long durationMillis, RangeMap<Long, Run> runsByTime) {
        long endMillis = range.endMillis;
        // The start of the estimate is inexact.
        long startMillis =
                Math.max(range.minMillis, endMillis - durationMillis + Math.min(MARGIN_MILLIS, durationMillis / 2));
        for (Run run : runsByTime
                .subRangeMap(Range.closedOpen(Math.min(startMillis, endMillis), endMillis))
                .asMapOfRanges()
                .values()) {
            endMillis = run.file().getFileId() < range.file.getFileId() ? 0 : Math.min(endMillis, run.startMillis());
        }
        return endMillis;
    }

    /** Returns a frame, fragment or cluster shortly before {@code timeMillis}. */
    static CompletableFuture<Cut> findStart(Run run, long timeMillis) {
        return search(run, timeMillis - MARGIN_MILLIS, true);
    }

    /** Returns a frame, fragment or cluster shortly after {@code timeMillis}. */
    static CompletableFuture<Cut> findEnd(Run run, long timeMillis) {
        return search(run, timeMillis, false);
    }

    private static CompletableFuture<Cut> search(Run run, long timeMillis, boolean isBefore) {
        if (timeMillis <= run.startMillis() || timeMillis >= run.endMillis()) {
            return CompletableFuture.completedFuture(timeMillis <= run.startMillis() ? run.getStart() : run.getEnd());
        }
        return probeTimestamps(run.file(), run.startOffset(), run.endOffset(), true, FIRST_PROBE_BYTES)
                .thenCompose(first -> new Search(
                                run, first.isEmpty() ? 0 : first.get(0).timeMillis(), timeMillis, isBefore)
                        .narrowRange(run.getStart(), run.getEnd(), 0));
    }

    private record Search(Run run, long firstTimestamp, long timeMillis, boolean isBefore) {
        CompletableFuture<Cut> narrowRange(Cut low, Cut high, int stepCount) {
            Cut result = isBefore ? low : high;
            if (stepCount == MAX_SEARCH_STEP_COUNT || Math.abs(result.timeMillis() - timeMillis) <= MARGIN_MILLIS) {
                return CompletableFuture.completedFuture(result);
            }
            // A probe finds the next timestamp after its offset, so each failed step aims earlier.
            long targetMillis =
                    Math.max(low.timeMillis(), timeMillis - (isBefore ? (stepCount + 1) * MARGIN_MILLIS / 2 : 0));
            return probeTimestamps(
                            run.file(),
                            MarkSearch.interpolateOffset(low, high, targetMillis),
                            run.endOffset(),
                            true,
                            FIRST_PROBE_BYTES)
                    .thenCombine(
                            run.getContainer(),
                            (timestamps, container) -> timestamps.stream()
                                    .map(cut -> new Cut(
                                            cut.offset(),
                                            run.startMillis()
                                                    + container
                                                            .orElseThrow()
                                                            .subtractTimestamps(cut.timeMillis(), firstTimestamp)))
                                    .filter(cut -> cut.offset() > low.offset()
                                            && cut.offset() < high.offset()
                                            && cut.timeMillis() >= low.timeMillis()
                                            && cut.timeMillis() <= high.timeMillis())
                                    .toList())
                    .thenCompose(cuts -> narrowRange(
                            cuts.stream()
                                    .filter(cut -> cut.timeMillis() <= timeMillis)
                                    .reduce(low, (earlier, later) -> later),
                            cuts.stream()
                                    .filter(cut -> cut.timeMillis() > timeMillis)
                                    .findFirst()
                                    .orElse(high),
                            stepCount + 1));
        }
    }

    /** Returns 0 for a range without a supported container, or without two timestamps. */
    private static CompletableFuture<Double> probeMillisPerByte(UnmarkedRange range) {
        Recording file = range.file;
        return file.getContainer(0)
                .thenCompose(container -> probeTimestamps(
                                file, range.startOffset, range.endOffset, true, FIRST_PROBE_BYTES)
                        .thenCombine(
                                probeTimestamps(file, range.startOffset, range.endOffset, false, FIRST_PROBE_BYTES),
                                (head, tail) -> {
                                    if (head.isEmpty()
                                            || tail.isEmpty()
                                            || tail.get(tail.size() - 1).offset()
                                                    <= head.get(0).offset()) {
                                        return 0.0;
                                    }
                                    Cut last = tail.get(tail.size() - 1);
                                    return (double) container
                                                    .orElseThrow()
                                                    .subtractTimestamps(
                                                            last.timeMillis(),
                                                            head.get(0).timeMillis())
                                            / (last.offset() - head.get(0).offset());
                                }));
    }

    /** Returns the first or the last timestamps of a range, as cuts with the container's times. */
    private static CompletableFuture<List<Cut>> probeTimestamps(
            Recording file, long startOffset, long endOffset, boolean isHead, int maxBytes) {
        int byteCount = (int) Math.min(maxBytes, endOffset - startOffset);
        long offset = isHead ? startOffset : endOffset - byteCount;
        return file.getContainer(0)
                .thenCompose(container -> container.isEmpty()
                        ? CompletableFuture.completedFuture(List.<Cut>of())
                        : file.readBytes(offset, byteCount).thenCompose(bytes -> {
                            List<Cut> cuts = container.get().listTimestamps(bytes).stream()
                                    .map(timestamp -> new Cut(offset + timestamp.index(), timestamp.timeMillis()))
                                    .toList();
                            return !cuts.isEmpty() || byteCount < maxBytes || maxBytes >= MAX_PROBE_BYTES
                                    ? CompletableFuture.completedFuture(cuts)
                                    : probeTimestamps(file, startOffset, endOffset, isHead, 4 * maxBytes);
                        }));
    }
}
