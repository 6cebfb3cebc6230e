package io.leasefs.benchmarks.scale;

import static io.leasefs.benchmarks.emulation.SyntheticNamespace.CHUNKS_PER_FILE;
import static io.leasefs.protocol.Protocols.REPLICA_COUNT;

import com.google.common.base.Stopwatch;
import io.leasefs.benchmarks.emulation.ClusterSize;
import io.leasefs.benchmarks.emulation.SyntheticNamespace;
import io.leasefs.cli.common.Deadline;
import io.leasefs.protocol.wire.Delete;
import io.leasefs.protocol.wire.EditRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Measures the waits of an open loop of edits while the leader of a {@link ScaleCluster} does each kind of bulk work. */
public final class BackgroundBenchmark {
    private static final Duration MAX_IDLE_TIME = Duration.ofSeconds(15);

    private final ScaleCluster cluster;
    private final BackgroundEdits edits;
    private final Duration timeLimit;
    private final List<BackgroundReport.Task> tasks = new ArrayList<>();
    private final List<String> errors = new ArrayList<>();
    private final Stopwatch taskTime = Stopwatch.createUnstarted();
    private String taskName = "";

    private BackgroundBenchmark(ScaleCluster cluster, BackgroundEdits edits, Duration timeLimit) {
        this.cluster = cluster;
        this.edits = edits;
        this.timeLimit = timeLimit;
    }

    /** Runs all tasks. A deletion or a repair is watched for at most {@code timeLimit}. */
    public static BackgroundReport runBenchmark(ClusterSize size, ScaleSettings settings, Duration timeLimit)
            throws IOException, InterruptedException {
        try (var cluster = new ScaleCluster(new SyntheticNamespace(size), settings, 0)) {
            cluster.startServers();
            cluster.startWriters();
            int termCount = cluster.auditor.getTermCount();
            try (var edits = new BackgroundEdits(cluster, settings.editsPerSecond())) {
                var benchmark = new BackgroundBenchmark(cluster, edits, timeLimit);
                benchmark.runTasks();
                edits.stopAndVerify();
                return new BackgroundReport(
                        size,
                        settings.editsPerSecond(),
                        benchmark.tasks,
                        cluster.auditor.getTermCount() - termCount,
                        benchmark.errors);
            }
        }
    }

    private void runTasks() throws IOException, InterruptedException {
        Duration idleTime = Collections.min(List.of(timeLimit, MAX_IDLE_TIME));
        Thread.sleep(idleTime);
        startTask("idle");
        Thread.sleep(idleTime);
        finishTask(0, 0, "tasks");
        listArchive();
        checkFileSystem();
        deleteDay();
        int serverCount = cluster.getServerCount();
        int rackSize = cluster.namespace.getPlacement().getRackSize();
        loseServers("lose-server", serverCount - 1, serverCount);
        loseServers("lose-rack", 0, rackSize);
    }

    private void listArchive() throws IOException, InterruptedException {
        startTask("list");
        long lineCount =
                runClientCommand("ls", SyntheticNamespace.ARCHIVE_PATH).lines().count();
        finishCompleteTask(lineCount, cluster.namespace.getArchiveFileCount(), "files");
    }

    private void checkFileSystem() throws IOException, InterruptedException {
        startTask("fsck");
        Matcher summary = Pattern.compile("files, (\\d+) chunks").matcher(runClientCommand("fsck", "/"));
        ClusterSize size = cluster.namespace.getSize();
        finishCompleteTask(
                summary.find() ? Long.parseLong(summary.group(1)) : 0,
                size.chunkCount() + (long) SyntheticNamespace.OPEN_CHUNKS_PER_FILE * size.leaseCount(),
                "chunks");
    }

    private void deleteDay() throws IOException {
        startTask("delete-day");
        long initialCount = cluster.auditor.getDeleteCount();
        ScaleCluster.waitForResult(cluster.client.applyEdit(EditRequest.newBuilder()
                .setDelete(Delete.newBuilder()
                        .setPath(SyntheticNamespace.FIRST_DAY_PATH)
                        .setRecursive(true)
                        .setPermanent(true))));
        watchCommands(
                () -> cluster.auditor.getDeleteCount() - initialCount,
                cluster.namespace.getFilesPerDay() * CHUNKS_PER_FILE * REPLICA_COUNT,
                "replica deletes");
    }

    private void loseServers(String name, int startIndex, int endIndex) throws IOException {
        startTask(name);
        long initialCount = cluster.auditor.getCopyCount();
        cluster.chunkServers.stopServers(startIndex, endIndex);
        cluster.declareServersDead(startIndex, endIndex);
        watchCommands(
                () -> cluster.auditor.getCopyCount() - initialCount,
                cluster.chunkServers.countSealedReplicas(startIndex, endIndex),
                "copies");
    }

    /** Waits for the first command, and then for the others until the time limit. */
    private void watchCommands(LongSupplier commandCount, long totalCount, String unit) throws IOException {
        var deadline = new Deadline(timeLimit);
        cluster.waitUntil(() -> commandCount.getAsLong() > 0, taskName + " has led to no " + unit);
        while (commandCount.getAsLong() < totalCount && !deadline.hasExpired()) {
            Deadline.sleepPollInterval();
        }
        finishTask(commandCount.getAsLong(), totalCount, unit);
    }

    private String runClientCommand(String... arguments) throws IOException, InterruptedException {
        Process process = cluster.createCommand(arguments).start();
        try (var reader = process.inputReader()) {
            String output = reader.readAllAsString();
            if (process.waitFor() != 0) {
                errors.add(
                        "leasefs %s exited with status %d".formatted(String.join(" ", arguments), process.exitValue()));
            }
            return output;
        }
    }

    private void startTask(String name) {
        cluster.printProgress("Measuring edits during: " + name);
        taskName = name;
        edits.takeSummary();
        taskTime.reset().start();
    }

    private void finishCompleteTask(long actualCount, long expectedCount, String unit) {
        finishTask(actualCount, expectedCount, unit);
        if (actualCount != expectedCount) {
            errors.add("%s found %d %s, expected %d".formatted(taskName, actualCount, unit, expectedCount));
        }
    }

    private void finishTask(long completedCount, long totalCount, String unit) {
        tasks.add(new BackgroundReport.Task(
                taskName, ScaleCluster.getSeconds(taskTime), completedCount, totalCount, unit, edits.takeSummary()));
    }
}
