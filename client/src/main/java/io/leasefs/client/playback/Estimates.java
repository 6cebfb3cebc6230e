package io.leasefs.client.playback;

import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.TreeRangeMap;
import io.leasefs.client.FootageClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Times for files without capture times: a file ends at its modification time, and lasts as long as its timestamps say. */
final class Estimates {
    private static final int FIRST_PROBE_BYTES = 64 << 10;
    private static final int MAX_PROBE_BYTES = 16 << 20;
    private static final int MAX_SEARCH_STEP_COUNT = 8;

    /** A cut lies up to this far outside the requested time, which leaves room for a key frame. */
    private static final long MARGIN_MILLIS = 2000;

    private Estimates() {}

    static List<Run> estimateRuns(List<Recording> untimedFiles, List<Run> markedRuns, long fromMillis, long toMillis)
            throws IOException {
        var files = new ArrayList<Recording>();
        for (Recording file : untimedFiles.stream()
                .sorted(Comparator.comparingLong(Estimates::getEndMillis))
                .toList()) {
            if (getEndMillis(file) >= fromMillis && (!file.getEntry().getIsOpen() || readLength(file) > 0)) {
                files.add(file);
                // A feed's later files start after this one.
                if (getEndMillis(file) > toMillis) {
                    break;
                }
            }
        }
        List<Double> millisPerByte = Futures.mapInParallel(
                files, file -> probeMillisPerByte(file).whenComplete((result, error) -> file.closeReader()));
        RangeMap<Long, Run> runsByTime = TreeRangeMap.create();
        markedRuns.stream()
                .sorted(Comparator.comparingLong((Run run) -> run.file().getFileId())
                        .reversed())
                .forEach(run -> runsByTime.put(Range.closedOpen(run.startMillis(), run.endMillis()), run));
        var runs = new ArrayList<Run>();
        for (int index = 0; index < files.size(); index++) {
            Recording file = files.get(index);
            long length = readLength(file);
            long durationMillis = Math.round(millisPerByte.get(index) * length);
            long endMillis = durationMillis > 0 ? findEndBeforeMarks(file, durationMillis, runsByTime) : 0;
            if (endMillis > 0) {
                runs.add(new Run(
                        file,
                        0,
                        length,
                        Math.max(0, endMillis - durationMillis),
                        endMillis,
                        true,
                        true,
                        file.getEntry().getIsOpen(),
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
    private static long findEndBeforeMarks(Recording file, long durationMillis, RangeMap<Long, Run> runsByTime) {
        long endMillis = getEndMillis(file);
        // The start of the estimate is inexact.
        long startMillis = endMillis - durationMillis + Math.min(MARGIN_MILLIS, durationMillis / 2);
        for (Run run : runsByTime
                .subRangeMap(Range.closedOpen(startMillis, endMillis))
                .asMapOfRanges()
                .values()) {
            endMillis = run.file().getFileId() < file.getFileId() ? 0 : Math.min(endMillis, run.startMillis());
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
        return probeTimestamps(run.file(), 0, FIRST_PROBE_BYTES)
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
            return probeTimestamps(run.file(), MarkSearch.interpolateOffset(low, high, targetMillis), FIRST_PROBE_BYTES)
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

    /** Returns 0 for a file without a supported container, or without two timestamps. */
    private static CompletableFuture<Double> probeMillisPerByte(Recording file) {
        return file.getReader()
                .thenCompose(reader -> file.getContainer(0)
                        .thenCompose(container -> probeTimestamps(file, 0, FIRST_PROBE_BYTES)
                                .thenCombine(probeTimestamps(file, -1, FIRST_PROBE_BYTES), (head, tail) -> {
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
                                })));
    }

    /** Returns the first timestamps from {@code offset} on, or the last ones of the file for -1, as cuts with the container's times. */
    private static CompletableFuture<List<Cut>> probeTimestamps(Recording file, long offset, int byteCount) {
        return file.getContainer(0)
                .thenCompose(container -> container.isEmpty()
                        ? CompletableFuture.completedFuture(List.<Cut>of())
                        : file.getReader().thenCompose(reader -> {
                            long startOffset = offset < 0 ? Math.max(0, reader.getLength() - byteCount) : offset;
                            return file.readBytes(startOffset, byteCount).thenCompose(bytes -> {
                                List<Cut> cuts = container.get().listTimestamps(bytes).stream()
                                        .map(timestamp ->
                                                new Cut(startOffset + timestamp.index(), timestamp.timeMillis()))
                                        .toList();
                                return !cuts.isEmpty() || bytes.limit() < byteCount || byteCount >= MAX_PROBE_BYTES
                                        ? CompletableFuture.completedFuture(cuts)
                                        : probeTimestamps(file, offset, 4 * byteCount);
                            });
                        }));
    }

    private static long readLength(Recording file) throws IOException {
        return file.getEntry().getIsOpen()
                ? FootageClient.waitForResult(file.getReader()).getLength()
                : file.getEntry().getLength();
    }

    private static long getEndMillis(Recording file) {
        return file.getEntry().getModificationTimeMillis();
    }
}
