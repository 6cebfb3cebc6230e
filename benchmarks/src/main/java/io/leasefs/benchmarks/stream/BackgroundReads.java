package io.leasefs.benchmarks.stream;

import static com.google.common.base.Preconditions.checkArgument;

import io.leasefs.benchmarks.measurement.Measurement;
import io.leasefs.benchmarks.measurement.StartTime;
import io.leasefs.benchmarks.measurement.WaitLog;
import io.leasefs.benchmarks.store.FeedStore;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;

/**
 * Readers that run beside the feeds: positional reads of Zipf-distributed files, and exports, each of which reads its
 * own file sequentially and as fast as it can.
 *
 * @param readsPerSecond the total rate of the positional reads, or 0 for a closed loop
 * @param dataSizeBytes the size of the positional readers' files together, and of the exports' files together
 */
public record BackgroundReads(
        int readerCount, int readsPerSecond, long readSizeBytes, long dataSizeBytes, int exportCount) {
    private static final int FILE_COUNT = 64;

    public static final BackgroundReads NONE = new BackgroundReads(0, 0, 1, FILE_COUNT, 0);

    public BackgroundReads {
        checkArgument(readerCount >= 0, "--readers must not be negative, got %s", readerCount);
        checkArgument(exportCount >= 0, "--exports must not be negative, got %s", exportCount);
        RandomReads.checkOptions(readsPerSecond, readSizeBytes, dataSizeBytes / FILE_COUNT);
    }

    /** Writes the files of the positional readers, and returns the task that reads them. */
    public Callable<Measurement> prepareReads(
            FeedStore store, String directory, StartTime startTime, Duration warmUpTime, Duration duration, WaitLog log)
            throws IOException, InterruptedException {
        var dataSet = new DataSet(store, directory, readerCount == 0 ? 0 : FILE_COUNT, dataSizeBytes / FILE_COUNT);
        var driver = new LoadDriver(startTime, warmUpTime, duration, List.of(), List::of, log);
        return () -> RandomReads.measureReads(driver, dataSet, readerCount, (int) readSizeBytes, readsPerSecond);
    }

    /** Writes the files of the exports, and returns the task that reads them. */
    public Callable<Measurement> prepareExports(
            FeedStore store, String directory, StartTime startTime, Duration warmUpTime, Duration duration)
            throws IOException, InterruptedException {
        store.createDirectory(directory);
        var dataSet = new DataSet(store, directory, exportCount, dataSizeBytes / Math.max(1, exportCount));
        var driver = new LoadDriver(startTime, warmUpTime, duration, List.of(), List::of);
        List<Export> readers = new ArrayList<>();
        for (DataFile file : dataSet.files) {
            readers.add(new Export(file));
        }
        return () -> driver.measureWorkers("export", readers, 0);
    }
}
