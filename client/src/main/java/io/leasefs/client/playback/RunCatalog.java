package io.leasefs.client.playback;

import com.google.common.collect.Iterables;
import io.leasefs.client.FootageClient;
import io.leasefs.protocol.CaptureMark;
import io.leasefs.protocol.CaptureRuns;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.MediaNames;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.error.NotFoundException;
import io.leasefs.protocol.wire.CaptureRun;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.FootageFile;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The runs of a feed that overlap a range of time, and its live runs. The leader's summaries suffice, except for the bytes that no writer
 * has summarized: the end of an open or recovered file, and a file with many pauses.
 */
final class RunCatalog implements AutoCloseable {
    private static final int MAX_ATTEMPT_COUNT = 5;

    /** The files of one feed overlap by less at the change of a dated directory, except after a takeover. */
    private static final long MIN_COMPARED_OVERLAP_MILLIS = 5000;

    private static final int MAX_COMPARISON_COUNT = 4;

    private final List<Recording> files = new ArrayList<>();
    private final List<Run> runs = new ArrayList<>();
    private final long fromMillis;
    private final long toMillis;

    private RunCatalog(long fromMillis, long toMillis) {
        this.fromMillis = fromMillis;
        this.toMillis = toMillis;
    }

    static RunCatalog loadRuns(FootageClient client, FilePath path, TimeRange range, boolean includesEstimates)
            throws IOException {
        // The margin finds the run that joins one at the edge.
        long fromMillis = Math.max(0, range.start().toEpochMilli() - Run.JOIN_TOLERANCE_MILLIS);
        long toMillis = range.end().toEpochMilli() + Run.JOIN_TOLERANCE_MILLIS;
        for (int attempt = 1; ; attempt++) {
            var catalog = new RunCatalog(fromMillis, toMillis);
            client.listFiles(path, fromMillis, toMillis).stream()
                    .sorted(Comparator.comparingLong(FootageFile::getFileId))
                    .forEach(entry -> catalog.files.add(new Recording(client, path, entry)));
            try {
                catalog.resolveRuns(includesEstimates);
                catalog.checkSingleFeed(path);
                return catalog;
            } catch (NotFoundException error) {
                // Retention has deleted a file since the listing, or a recorder an empty one.
                catalog.close();
                if (attempt == MAX_ATTEMPT_COUNT) {
                    throw error;
                }
            } catch (IOException | RuntimeException error) {
                catalog.close();
                throw error;
            }
        }
    }

    /** Returns the runs in the order of their recording, with the estimated ones first. */
    List<Run> getRuns() {
        return runs;
    }

    @Override
    public void close() {
        files.forEach(Recording::closeReader);
    }

    private void resolveRuns(boolean includesEstimates) throws IOException {
        List<List<CaptureRun>> summaries = Futures.mapInParallel(files, this::summarizeFile);
        var unreadRanges = new ArrayList<MarkReader.FileRange>();
        for (int index = 0; index < files.size(); index++) {
            for (CaptureRun run : summaries.get(index)) {
                if (mustReadMarks(run)) {
                    unreadRanges.add(
                            new MarkReader.FileRange(files.get(index), run.getStartOffset(), run.getEndOffset()));
                }
            }
        }
        Iterator<List<CaptureMark>> marks = MarkReader.readMarks(unreadRanges).iterator();
        var untimedFiles = new ArrayList<Recording>();
        int clockStepCount = 0;
        CaptureRun previous = CaptureRun.getDefaultInstance();
        for (int index = 0; index < files.size(); index++) {
            Recording file = files.get(index);
            List<CaptureRun> fileRuns = expandRuns(summaries.get(index), marks);
            if (fileRuns.isEmpty() && MediaNames.hasMediaExtension(file.getPath())) {
                untimedFiles.add(file);
            }
            for (int runIndex = 0; runIndex < fileRuns.size(); runIndex++) {
                CaptureRun run = fileRuns.get(runIndex);
                clockStepCount += run.getIsClockStep() && !repeatsClockStep(previous, run) ? 1 : 0;
                previous = run;
                boolean isLive = file.getEntry().getIsOpen() && runIndex == fileRuns.size() - 1;
                if (!run.getNeedsMarks() && (isLive || CaptureRuns.overlapsRange(run, fromMillis, toMillis))) {
                    runs.add(new Run(
                            file,
                            run.getStartOffset(),
                            run.getEndOffset(),
                            run.getStartMillis(),
                            run.getEndMillis(),
                            run.getIsDiscontinuity(),
                            false,
                            isLive,
                            clockStepCount));
                }
            }
        }
        if (includesEstimates) {
            runs.addAll(0, Estimates.estimateRuns(untimedFiles, fromMillis, toMillis));
        }
    }

    /** The first key frame after a step repeats its flag, also in each of two files that overlap there. */
    private static boolean repeatsClockStep(CaptureRun previous, CaptureRun run) {
        return previous.getIsClockStep()
                && (run.getStartMillis() >= previous.getEndMillis()
                        || run.getStartMillis() == previous.getStartMillis());
    }

    /** The leader does not know the feeds of all files. Two directories with other frames for the same time have one each. */
    private void checkSingleFeed(FilePath path) throws IOException {
        Run previous = null;
        int comparisonCount = 0;
        for (Run run : runs.stream()
                .filter(run -> !run.isEstimated())
                .sorted(Comparator.comparingLong(Run::startMillis))
                .toList()) {
            if (previous != null
                    && Math.min(previous.endMillis(), run.endMillis()) - run.startMillis() > MIN_COMPARED_OVERLAP_MILLIS
                    && previous.clockStepCount() == run.clockStepCount()
                    && !previous.file().getDirectory().equals(run.file().getDirectory())
                    && comparisonCount++ < MAX_COMPARISON_COUNT) {
                Cut start = FootageClient.waitForResult(MarkSearch.findKeyFrame(run, run.startOffset()));
                if (FootageClient.waitForResult(JunctionSearch.findJunction(run, start, List.of(previous)))
                        .isEmpty()) {
                    throw LeaseFsException.create(
                            ErrorCode.INVALID_ARGUMENT,
                            "%s holds several feeds: %s and %s have different footage of %s; name one feed's directory",
                            path,
                            previous.file().getPath(),
                            run.file().getPath(),
                            TimeRange.formatTime(Instant.ofEpochMilli(run.startMillis())));
                }
            }
            previous = previous == null || run.endMillis() > previous.endMillis() ? run : previous;
        }
    }

    /** Adds the visible bytes of an open file that follow its logged flush point. */
    private CompletableFuture<List<CaptureRun>> summarizeFile(Recording file) {
        FootageFile entry = file.getEntry();
        CaptureRun tail = CaptureRuns.createUnreadRun(entry.getRunsList(), entry.getLength(), 0, Long.MAX_VALUE);
        if (!entry.getIsOpen() || !mustReadMarks(tail)) {
            return CompletableFuture.completedFuture(entry.getRunsList());
        }
        return file.getReader().thenApply(reader -> {
            var summary = new ArrayList<>(entry.getRunsList());
            if (reader.getLength() > entry.getLength()) {
                summary.add(tail.toBuilder().setEndOffset(reader.getLength()).build());
            }
            return summary;
        });
    }

    private boolean mustReadMarks(CaptureRun run) {
        return run.getNeedsMarks() && CaptureRuns.overlapsRange(run, fromMillis, toMillis);
    }

    private List<CaptureRun> expandRuns(List<CaptureRun> summary, Iterator<List<CaptureMark>> marks) {
        var fileRuns = new ArrayList<CaptureRun>();
        for (CaptureRun run : summary) {
            if (!mustReadMarks(run)) {
                fileRuns.add(run);
                continue;
            }
            CaptureRun previous = Iterables.getLast(fileRuns, null);
            var builder = new CaptureRuns(run.getStartOffset(), Integer.MAX_VALUE);
            if (previous != null && !previous.getNeedsMarks() && previous.getEndOffset() == run.getStartOffset()) {
                builder.continueRun(fileRuns.remove(fileRuns.size() - 1));
            }
            marks.next().forEach(builder::addMark);
            fileRuns.addAll(builder.listRuns(run.getEndOffset()));
        }
        return fileRuns;
    }
}
