package io.leasefs.client.playback;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import io.leasefs.client.FootageClient;
import io.leasefs.protocol.CaptureMark;
import io.leasefs.protocol.CaptureRuns;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.error.NotFoundException;
import io.leasefs.protocol.wire.CaptureRun;
import io.leasefs.protocol.wire.FootageFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/**
 * The runs of a feed that overlap a range of time, and its earlier live runs. The leader's summaries suffice, except for the bytes that no writer
 * has summarized: the end of an open or recovered file, and a file with many pauses.
 */
final class RunCatalog implements AutoCloseable {
    private static final int MAX_ATTEMPT_COUNT = 5;

    /** Reduces the runs that the marks show to those that a request may use. */
    interface RunFilter {
        List<Run> filterRuns(List<Run> runs) throws IOException;
    }

    /** Returns at least the files that can have footage between the two times. */
    interface FileLister {
        FootageClient.Listing listFiles(long fromMillis, long toMillis) throws IOException;
    }

    /** The first run after a backward step of the feed's clock. */
    private record ClockStep(long fileId, long offset, long timeMillis) {}

    private final List<Recording> files = new ArrayList<>();
    private final List<ClockStep> clockSteps = new ArrayList<>();
    private final TimeRange range;
    private final long fromMillis;
    private final long toMillis;
    private List<Run> runs = List.of();

    private RunCatalog(TimeRange range, long fromMillis, long toMillis) {
        this.range = range;
        this.fromMillis = fromMillis;
        this.toMillis = toMillis;
    }

    static RunCatalog loadRuns(
            FootageClient client,
            FilePath path,
            FileLister lister,
            TimeRange range,
            boolean includesEstimates,
            RunFilter filter)
            throws IOException {
        // The margin finds the run that joins one at the edge.
        long fromMillis = Math.max(0, range.start().toEpochMilli() - Run.JOIN_TOLERANCE_MILLIS);
        long toMillis = range.end().toEpochMilli() + Run.JOIN_TOLERANCE_MILLIS;
        for (int attempt = 1; ; attempt++) {
            var catalog = new RunCatalog(range, fromMillis, toMillis);
            FootageClient.Listing listing = lister.listFiles(fromMillis, toMillis);
            listing.files().stream()
                    .sorted(Comparator.comparingLong(FootageFile::getFileId))
                    .forEach(entry -> catalog.files.add(new Recording(client, path, entry)));
            try {
                List<Run> runs = StreamHeaders.assignHeaders(catalog.listRuns(includesEstimates));
                SingleFeedCheck.checkRuns(path, runs, listing.feedCount());
                catalog.runs = filter.filterRuns(runs);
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

    TimeRange getRange() {
        return range;
    }

    /** Returns the listed files in the order of their ids, also those without a run in the range. */
    List<Recording> getFiles() {
        return files;
    }

    /** Returns the earliest time to which the feed's clock has gone back after {@code offset} of a file, also outside the range. */
    OptionalLong findClockStepAfter(long fileId, long offset) {
        return clockSteps.stream()
                .filter(step -> step.fileId > fileId || (step.fileId == fileId && step.offset > offset))
                .mapToLong(ClockStep::timeMillis)
                .min();
    }

    @Override
    public void close() {
        files.forEach(Recording::closeReader);
    }

    private List<Run> listRuns(boolean includesEstimates) throws IOException {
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
        var allRuns = new ArrayList<Run>();
        var unmarkedRanges = new ArrayList<Estimates.UnmarkedRange>();
        int clockStepCount = 0;
        CaptureRun previous = CaptureRun.getDefaultInstance();
        for (int index = 0; index < files.size(); index++) {
            Recording file = files.get(index);
            List<CaptureRun> summary = summaries.get(index);
            List<CaptureRun> fileRuns = expandRuns(summary, marks);
            long length = Math.max(
                    file.getEntry().getLength(),
                    summary.isEmpty() ? 0 : summary.get(summary.size() - 1).getEndOffset());
            unmarkedRanges.addAll(Estimates.listUnmarkedRanges(file, fileRuns, length));
            for (int runIndex = 0; runIndex < fileRuns.size(); runIndex++) {
                CaptureRun run = fileRuns.get(runIndex);
                clockStepCount += run.getIsClockStep() && !repeatsClockStep(previous, run) ? 1 : 0;
                previous = run;
                if (run.getIsClockStep()) {
                    clockSteps.add(new ClockStep(file.getFileId(), run.getStartOffset(), run.getStartMillis()));
                }
                if (!run.getNeedsMarks()) {
                    allRuns.add(new Run(
                            file,
                            run.getStartOffset(),
                            run.getEndOffset(),
                            run.getStartMillis(),
                            run.getEndMillis(),
                            run.getIsDiscontinuity(),
                            false,
                            file.getEntry().getIsOpen() && runIndex == fileRuns.size() - 1,
                            clockStepCount,
                            0,
                            null));
                }
            }
        }
        List<Run> markedRuns = RecordingOrder.moveLateFiles(RecordingOrder.moveFilesOpenedAhead(allRuns)).stream()
                .filter(run -> run.startMillis() <= toMillis && (run.isLive() || run.endMillis() >= fromMillis))
                .toList();
        return includesEstimates
                ? ImmutableList.copyOf(Iterables.concat(
                        Estimates.estimateRuns(unmarkedRanges, markedRuns, fromMillis, toMillis), markedRuns))
                : markedRuns;
    }

    /** The first key frame after a step repeats its flag, also in each of two files that overlap there. */
    private static boolean repeatsClockStep(CaptureRun previous, CaptureRun run) {
        return previous.getIsClockStep()
                && (run.getStartMillis() >= previous.getEndMillis()
                        || run.getStartMillis() == previous.getStartMillis());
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
            List<CaptureMark> rangeMarks = marks.next();
            if (rangeMarks.isEmpty()) {
                continue;
            }
            CaptureRun previous = Iterables.getLast(fileRuns, null);
            var builder = new CaptureRuns(run.getStartOffset(), Integer.MAX_VALUE);
            // Another writer can start with an earlier time, which is no step of a clock.
            if (previous != null
                    && !previous.getNeedsMarks()
                    && previous.getEndOffset() == run.getStartOffset()
                    && !rangeMarks.get(0).time().isDiscontinuity()) {
                builder.continueRun(fileRuns.remove(fileRuns.size() - 1));
            }
            rangeMarks.forEach(builder::addMark);
            // The last byte of each flush has a mark, so the bytes after such a mark have no time.
            CaptureMark last = rangeMarks.get(rangeMarks.size() - 1);
            boolean startsFrame = last.time().isKeyFrame() || last.time().isDiscontinuity();
            fileRuns.addAll(builder.listRuns(startsFrame ? run.getEndOffset() : last.offset() + 1));
        }
        return fileRuns;
    }
}
