package io.leasefs.benchmarks.namespace;

import io.leasefs.benchmarks.measurement.WaitSummary;
import io.leasefs.benchmarks.stream.LoadDriver;
import java.io.IOException;
import java.io.Writer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** One run of {@code bench edits}. */
public final class EditBenchmark {
    private final EditLoad load;
    private final LogObserver observer;
    private final Writer timeSeries;
    private final EditRecorder allEdits = new EditRecorder();
    private final EditRecorder editsDuringImages = new EditRecorder();
    private final EditRecorder editsOfSecond = new EditRecorder();

    public EditBenchmark(EditLoad load, LogObserver observer, Writer timeSeries) {
        this.load = load;
        this.observer = observer;
        this.timeSeries = timeSeries;
    }

    public EditReport runBenchmark(int editsPerSecond, LoadDriver driver) throws InterruptedException {
        long startNanos = driver.startTime().waitForStart();
        load.startLoad(editsPerSecond, this::recordEdit);
        TimeUnit.NANOSECONDS.sleep(startNanos + driver.warmUpTime().toNanos() - System.nanoTime());
        Stream.of(allEdits, editsDuringImages, editsOfSecond).forEach(EditRecorder::takeSummary);
        long firstTerm = observer.getTerm();
        List<String> errors = new ArrayList<>();
        List<LogObserver.ServerSummary> servers = List.of();
        int verifiedFileCount = 0;
        try {
            driver.runBesideFaults(() -> writeTimeSeries(driver.duration()));
            servers = observer.summarizeServers();
            load.stopLoad();
            verifiedFileCount = load.verifyAndDeleteFiles();
        } catch (IOException e) {
            errors.add(String.valueOf(e.getMessage()));
        }
        return new EditReport(
                errors.isEmpty(),
                allEdits.takeSummary(),
                editsDuringImages.takeSummary(),
                observer.getTerm() - firstTerm,
                servers,
                verifiedFileCount,
                errors);
    }

    private void recordEdit(long dueNanos, long completeNanos) {
        allEdits.onEditComplete(dueNanos, completeNanos);
        editsOfSecond.onEditComplete(dueNanos, completeNanos);
        if (observer.isImageInProgress()) {
            editsDuringImages.onEditComplete(dueNanos, completeNanos);
        }
    }

    /** Writes a row per second until {@code duration} has passed, and returns the row count. */
    private long writeTimeSeries(Duration duration) throws IOException, InterruptedException {
        long originNanos = System.nanoTime();
        timeSeries.write(
                "seconds,edit_count,p50_millis,p99_millis,max_millis,gap_millis," + observer.formatCsvHeader() + "\n");
        for (long second = 1; second <= duration.toSeconds(); second++) {
            TimeUnit.NANOSECONDS.sleep(originNanos + TimeUnit.SECONDS.toNanos(second) - System.nanoTime());
            EditRecorder.Summary summary = editsOfSecond.takeSummary();
            WaitSummary latency = summary.latency();
            timeSeries.write(String.format(
                    Locale.ROOT,
                    "%d,%d,%.1f,%.1f,%.1f,%.1f,%s\n",
                    second,
                    latency.count(),
                    latency.p50Millis(),
                    latency.p99Millis(),
                    latency.maxMillis(),
                    summary.longestGapMillis(),
                    observer.formatCsvColumns()));
            timeSeries.flush();
        }
        return duration.toSeconds();
    }
}
