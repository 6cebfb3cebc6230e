package io.leasefs.benchmarks.stream;

import static com.google.common.base.Preconditions.checkArgument;

import io.leasefs.benchmarks.measurement.Measurement;
import io.leasefs.benchmarks.store.FeedStore;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** The measurements of {@code bench files}: threads create, write and close files, and then read each one back. */
public record SmallFileScenario(int threadCount, long fileSizeBytes) implements Scenario {
    /** HDFS limits a directory to about a million entries. */
    private static final int DIRECTORY_COUNT = 64;

    public SmallFileScenario {
        checkArgument(threadCount > 0, "--threads must be positive, got %s", threadCount);
    }

    @Override
    public void runMeasurements(FeedStore store, String directory, LoadDriver driver, Consumer<Measurement> results)
            throws IOException, InterruptedException {
        for (int index = 0; index < DIRECTORY_COUNT; index++) {
            store.createDirectory(directory + "/" + index);
        }
        var fileCount = new AtomicLong();
        Queue<DataFile> unverifiedFiles = new ConcurrentLinkedQueue<>();
        Worker writer = () -> {
            long index = fileCount.getAndIncrement();
            var file = new DataFile(store, directory + "/" + index % DIRECTORY_COUNT + "/" + index, fileSizeBytes);
            file.writeFile();
            unverifiedFiles.add(file);
            return fileSizeBytes;
        };
        System.err.println("Creating files of %d bytes on %d threads".formatted(fileSizeBytes, threadCount));
        results.accept(driver.measureWorkers("create", Collections.nCopies(threadCount, writer), 0));

        Worker reader = () -> {
            DataFile file = unverifiedFiles.poll();
            if (file == null) {
                return Worker.FINISHED;
            }
            file.verifyFile();
            return fileSizeBytes;
        };
        System.err.println("Reading %d files back".formatted(fileCount.get()));
        var readDriver =
                new LoadDriver(Duration.ZERO, Duration.ofNanos(Long.MAX_VALUE), List.of(), driver.serverProcesses());
        results.accept(readDriver.measureWorkers("read", Collections.nCopies(threadCount, reader), 0));
    }
}
