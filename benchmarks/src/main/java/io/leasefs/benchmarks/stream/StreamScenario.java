package io.leasefs.benchmarks.stream;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterators;
import io.leasefs.benchmarks.measurement.Measurement;
import io.leasefs.benchmarks.store.FeedStore;
import io.leasefs.cli.common.ShellCommand;
import java.io.IOException;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * The measurements of {@code bench streams}: each mode with each stream count.
 *
 * @param dataSizeBytes the size of the data set that is read, and of the files that all writers together have open
 * @param dropCacheCommand the shell command that empties the servers' page cache before a cold read
 */
public record StreamScenario(
        List<Mode> modes,
        List<Integer> streamCounts,
        long dataSizeBytes,
        long readSizeBytes,
        int readsPerSecond,
        boolean verifiesAllWrites,
        String dropCacheCommand)
        implements Scenario {

    /** What the streams do. */
    public enum Mode {
        WRITE,
        READ,
        RANDOM,
        COLD;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public StreamScenario {
        checkArgument(
                !streamCounts.isEmpty() && Collections.min(streamCounts) > 0,
                "--streams must be positive, got %s",
                streamCounts);
        RandomReads.checkOptions(readsPerSecond, readSizeBytes, dataSizeBytes / Collections.max(streamCounts));
        checkArgument(
                !modes.contains(Mode.COLD) || !dropCacheCommand.isBlank(), "the mode cold needs --drop-cache-command");
    }

    @Override
    public void runMeasurements(FeedStore store, String directory, LoadDriver driver, Consumer<Measurement> results)
            throws IOException, InterruptedException {
        int fileCount = Collections.max(streamCounts);
        boolean hasReaders = modes.stream().anyMatch(mode -> mode != Mode.WRITE);
        var dataSet = new DataSet(store, directory, hasReaders ? fileCount : 0, dataSizeBytes / fileCount);
        for (Mode mode : modes) {
            for (int streamCount : streamCounts) {
                System.err.println("Measuring %s with %d streams".formatted(mode, streamCount));
                results.accept(
                        switch (mode) {
                            case WRITE -> measureWrites(store, directory, driver, streamCount);
                            case READ ->
                                driver.measureWorkers("read", createReaders(dataSet, streamCount, Iterators::cycle), 0);
                            case RANDOM ->
                                RandomReads.measureReads(
                                        driver, dataSet, streamCount, (int) readSizeBytes, readsPerSecond);
                            case COLD -> measureColdReads(driver, dataSet, streamCount);
                        });
            }
        }
    }

    private Measurement measureWrites(FeedStore store, String directory, LoadDriver driver, int streamCount)
            throws IOException, InterruptedException {
        List<SequentialWriter> writers = IntStream.range(0, streamCount)
                .mapToObj(index -> new SequentialWriter(
                        store,
                        "%s/write-%d-%d-".formatted(directory, streamCount, index),
                        dataSizeBytes / streamCount,
                        verifiesAllWrites))
                .toList();
        Measurement measurement = driver.measureWorkers("write", writers, 0);
        List<DataFile> files = writers.stream()
                .flatMap(writer -> writer.getClosedFiles().stream())
                .toList();
        Parallel.processItems(files.size() + 1, files, file -> {
            file.verifyFile();
            store.deletePath(file.path());
        });
        return measurement;
    }

    private Measurement measureColdReads(LoadDriver driver, DataSet dataSet, int streamCount)
            throws IOException, InterruptedException {
        System.err.print(ShellCommand.runCommand(dropCacheCommand));
        return driver.withoutWarmUp().measureWorkers("cold", createReaders(dataSet, streamCount, List::iterator), 0);
    }

    /** Returns readers that share no file. */
    private static List<SequentialReader> createReaders(
            DataSet dataSet, int streamCount, Function<List<DataFile>, Iterator<DataFile>> fileOrder) {
        int fileCount = dataSet.files.size();
        return IntStream.range(0, streamCount)
                .mapToObj(index ->
                        dataSet.files.subList(index * fileCount / streamCount, (index + 1) * fileCount / streamCount))
                .map(files -> new SequentialReader(fileOrder.apply(files)))
                .toList();
    }
}
