package io.leasefs.client.playback;

import io.leasefs.client.FootageClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Times for files without capture times: a file ends at its modification time, and lasts as long as its timestamps say. */
final class Estimates {
    /** Of more files, a sample is read, and the others get the bit rate of their predecessor in it. */
    private static final int MAX_PROBED_FILE_COUNT = 32;

    private static final int FIRST_PROBE_BYTES = 64 << 10;
    private static final int MAX_PROBE_BYTES = 16 << 20;
    private static final int MAX_SEARCH_STEP_COUNT = 8;

    /** A cut lies up to this far outside the requested time, which leaves room for a key frame. */
    private static final long MARGIN_MILLIS = 2000;

    private Estimates() {}

    static List<Run> estimateRuns(List<Recording> untimedFiles, long fromMillis, long toMillis) throws IOException {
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
        int stride = (files.size() + MAX_PROBED_FILE_COUNT - 1) / MAX_PROBED_FILE_COUNT;
        List<Recording> probedFiles = IntStream.range(0, files.size())
                .filter(index -> index % stride == 0)
                .mapToObj(files::get)
                .toList();
        List<Double> millisPerByte = Futures.mapInParallel(probedFiles, Estimates::probeMillisPerByte);
        var runs = new ArrayList<Run>();
        for (int index = 0; index < files.size(); index++) {
            Recording file = files.get(index);
            long length = readLength(file);
            long durationMillis = Math.round(millisPerByte.get(index / stride) * length);
            if (durationMillis > 0) {
                long endMillis = getEndMillis(file);
                runs.add(new Run(
                        file,
                        0,
                        length,
                        Math.max(0, endMillis - durationMillis),
                        endMillis,
                        true,
                        true,
                        file.getEntry().getIsOpen(),
                        0));
            }
        }
        return runs;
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
                            run.file().getContainer(),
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
                .thenCompose(reader -> file.getContainer()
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
        return file.getContainer()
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
