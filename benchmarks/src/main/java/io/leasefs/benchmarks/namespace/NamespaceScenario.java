package io.leasefs.benchmarks.namespace;

import static com.google.common.base.Preconditions.checkArgument;

import io.leasefs.benchmarks.measurement.Measurement;
import io.leasefs.benchmarks.measurement.ProcessMonitor;
import io.leasefs.benchmarks.measurement.ServerProcesses;
import io.leasefs.benchmarks.store.FeedStore;
import io.leasefs.benchmarks.stream.LoadDriver;
import io.leasefs.benchmarks.stream.Scenario;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.HdrHistogram.Histogram;

/**
 * The measurements of {@code bench namespace}: the peak rates of creating, inspecting, renaming and deleting empty
 * files. Each stat must return the id that the create returned, and the directories must end up empty.
 */
public record NamespaceScenario(int clientCount, int concurrency, int maxFileCount) implements Scenario {
    private static final int DIRECTORY_COUNT = 64;

    public NamespaceScenario {
        checkArgument(clientCount > 0, "--clients must be positive, got %s", clientCount);
        checkArgument(concurrency >= clientCount, "--concurrency must be at least --clients, got %s", concurrency);
        checkArgument(maxFileCount > 0, "--files must be positive, got %s", maxFileCount);
    }

    @Override
    public void runMeasurements(FeedStore store, String directory, LoadDriver driver, Consumer<Measurement> results)
            throws IOException, InterruptedException {
        try (var pool = new ClientPool(store, clientCount)) {
            if (driver.warmUpTime().isPositive()) {
                new Round(this, pool, directory, driver.serverProcesses(), _ -> {})
                        .runRound(store, driver.warmUpTime());
            }
            new Round(this, pool, directory, driver.serverProcesses(), results).runRound(store, driver.duration());
        }
    }

    private record Round(
            NamespaceScenario scenario,
            ClientPool pool,
            String directory,
            ServerProcesses serverProcesses,
            Consumer<Measurement> results) {
        void runRound(FeedStore store, Duration duration) throws IOException, InterruptedException {
            for (int index = 0; index < DIRECTORY_COUNT; index++) {
                store.createDirectory(getDirectory(index));
            }
            long[] fileIds = new long[scenario.maxFileCount()];
            int fileCount = measureOperation(
                    "create",
                    fileIds.length,
                    duration,
                    (client, index) -> client.createFile(getCreatedPath(index)).thenCompose(file -> {
                        fileIds[index] = file.fileId();
                        return file.closer().get();
                    }));
            measureOperation("stat", fileCount == 0 ? 0 : 1 << 30, duration, (client, _) -> {
                int index = SkewedChoice.pickIndex(ThreadLocalRandom.current(), fileCount);
                return ClientPool.checkFileId(client, getCreatedPath(index), fileIds[index]);
            });
            measureOperation(
                    "rename",
                    fileCount,
                    ClientPool.NO_TIME_LIMIT,
                    (client, index) -> client.renamePath(getCreatedPath(index), getRenamedPath(index)));
            pool.runClosedLoop(
                    scenario.concurrency(),
                    fileCount,
                    ClientPool.NO_TIME_LIMIT,
                    (client, index) -> ClientPool.checkFileId(client, getRenamedPath(index), fileIds[index]));
            measureOperation(
                    "delete",
                    fileCount,
                    ClientPool.NO_TIME_LIMIT,
                    (client, index) -> client.deletePath(getRenamedPath(index)));
            pool.runClosedLoop(
                    scenario.concurrency(),
                    DIRECTORY_COUNT,
                    ClientPool.NO_TIME_LIMIT,
                    (client, index) -> client.deletePath(getDirectory(index)));
        }

        /** Returns the number of operations. */
        private int measureOperation(String name, int maxCount, Duration maxDuration, ClientPool.Operation operation)
                throws IOException, InterruptedException {
            System.err.println("Running " + name);
            var servers = new ProcessMonitor(serverProcesses.listPids());
            var client = ProcessMonitor.startForCurrentProcess();
            long startNanos = System.nanoTime();
            Histogram latencies = pool.runClosedLoop(scenario.concurrency(), maxCount, maxDuration, operation);
            results.accept(Measurement.finishMeasurement(
                    name, scenario.concurrency(), startNanos, 0, latencies, servers, client));
            return (int) latencies.getTotalCount();
        }

        private String getDirectory(int index) {
            return directory + "/camera-" + index % DIRECTORY_COUNT;
        }

        private String getCreatedPath(int index) {
            return getDirectory(index) + "/" + index + ".part";
        }

        private String getRenamedPath(int index) {
            return getDirectory(index + 1) + "/" + index + ".ts";
        }
    }
}
