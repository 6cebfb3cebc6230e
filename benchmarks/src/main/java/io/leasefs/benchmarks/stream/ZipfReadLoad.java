package io.leasefs.benchmarks.stream;

import static com.google.common.base.Preconditions.checkArgument;

import io.leasefs.benchmarks.measurement.Measurement;
import io.leasefs.benchmarks.store.FeedStore;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/**
 * Readers that run beside the feeds.
 *
 * @param readsPerSecond the total rate, or 0 for a closed loop
 */
public record ZipfReadLoad(int readerCount, int readsPerSecond, long readSizeBytes, long dataSizeBytes) {
    private static final int FILE_COUNT = 64;

    public static final ZipfReadLoad NONE = new ZipfReadLoad(0, 0, 1, FILE_COUNT);

    public ZipfReadLoad {
        checkArgument(readerCount >= 0, "--readers must not be negative, got %s", readerCount);
        RandomReads.checkOptions(readsPerSecond, readSizeBytes, dataSizeBytes / FILE_COUNT);
    }

    /** Writes the files that the readers need. Without readers there are none. */
    public DataSet createDataSet(FeedStore store, String directory) throws IOException, InterruptedException {
        return new DataSet(store, directory, readerCount == 0 ? 0 : FILE_COUNT, dataSizeBytes / FILE_COUNT);
    }

    public Measurement measureReads(DataSet dataSet, Duration warmUpTime, Duration duration)
            throws IOException, InterruptedException {
        var driver = new LoadDriver(warmUpTime, duration, List.of(), List::of);
        return RandomReads.measureReads(driver, dataSet, readerCount, (int) readSizeBytes, readsPerSecond);
    }
}
