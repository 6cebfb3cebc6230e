package io.leasefs.benchmarks.scale;

import com.google.common.base.Stopwatch;
import io.leasefs.benchmarks.emulation.ClusterSize;
import io.leasefs.benchmarks.emulation.EmulatedIngestServers;
import io.leasefs.benchmarks.emulation.SyntheticNamespace;
import io.leasefs.cli.cluster.LocalCluster;
import io.leasefs.cli.cluster.LocalNode;
import io.leasefs.protocol.wire.ChunkServerStatus;
import io.leasefs.protocol.wire.StorageStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Takes a {@link ScaleCluster} through five changes of leader: a first start with late chunk servers, a killed leader,
 * a paused leader, a restart of all metadata servers, and a killed leader with late and dead chunk servers. Each new
 * leader finds {@link SeededAnomalies}, which it must leave alone until its view is complete and then repair.
 */
public final class FailoverBenchmark {
    private static final int EXPECTED_TERM_COUNT = 5;

    /** The leases that {@link ServiceProbe} needs: one that allocates, and one to recover in each hot failover. */
    private static final int PROBE_LEASE_COUNT = 3;

    /** How long a leader with an incomplete view is watched for commands. */
    private static final Duration OBSERVATION_TIME = Duration.ofSeconds(2);

    private final ScaleCluster cluster;
    private final int editsPerSecond;
    private final SeededAnomalies anomalies;
    private final LocationChecker locations;
    private final int serverCount;
    private final int lateServerCount;
    private int recoveredLeaseCount;

    private FailoverBenchmark(ScaleCluster cluster, int editsPerSecond) {
        this.cluster = cluster;
        this.editsPerSecond = editsPerSecond;
        anomalies = new SeededAnomalies(cluster);
        locations = new LocationChecker(cluster);
        serverCount = cluster.getServerCount();
        lateServerCount = Math.ceilDiv(serverCount, 100);
    }

    /**
     * The optional steps.
     *
     * @param sessionCount 0 gives each lease a session of its own and no further chunks. Otherwise the leases belong to recording feeds
     * @param pauseTime for how long all metadata servers are paused after the hot failovers, or zero
     * @param fillsLog whether the log is full at the restart
     */
    public record Options(int sessionCount, Duration pauseTime, boolean fillsLog) {}

    /** Runs all steps, with edits during the two hot failovers. */
    public static FailoverReport runBenchmark(ClusterSize size, Options options, ScaleSettings settings)
            throws IOException, InterruptedException {
        int sessionCount = options.sessionCount();
        int feedCount = sessionCount == 0 ? 0 : size.leaseCount();
        int leaseCount = size.leaseCount() - feedCount + PROBE_LEASE_COUNT;
        var namespace = new SyntheticNamespace(
                new ClusterSize(size.chunkCount(), size.chunkServerCount(), leaseCount), sessionCount > 0);
        try (var cluster = new ScaleCluster(namespace, settings, feedCount)) {
            cluster.printProgress("Measuring the memory of a metadata server without chunks");
            MemoryUsage emptyMemory =
                    measureEmptyCluster(new ClusterSize(0, size.chunkServerCount(), leaseCount), settings);
            return new FailoverBenchmark(cluster, settings.editsPerSecond()).runSteps(size, options, emptyMemory);
        }
    }

    private static MemoryUsage measureEmptyCluster(ClusterSize size, ScaleSettings settings) throws IOException {
        try (var cluster = new ScaleCluster(new SyntheticNamespace(size), settings, 0)) {
            cluster.startWriters();
            cluster.startServers();
            return cluster.measureMemory();
        }
    }

    private FailoverReport runSteps(ClusterSize size, Options options, MemoryUsage emptyMemory)
            throws IOException, InterruptedException {
        cluster.startWriters();
        startWithLateServers();
        cluster.printProgress("Measuring memory");
        MemoryUsage memory = cluster.measureMemory();
        EmulatedIngestServers feeds = options.sessionCount() == 0 ? null : cluster.startFeeds(options.sessionCount());
        ServiceTimes leaderKilled;
        ServiceTimes leaderPaused;
        try (var load = new BackgroundEdits(cluster, editsPerSecond)) {
            leaderKilled = measureHotFailover(false);
            leaderPaused = measureHotFailover(true);
            load.stopAndVerify();
        }

        int expectedTermCount =
                EXPECTED_TERM_COUNT + (options.pauseTime().isZero() ? 0 : pauseAllServers(options.pauseTime()));

        ColdStart coldStart = restartAllServers(options.fillsLog());
        verifyRepair();

        failOverWithAbsentServers();
        if (feeds != null) {
            cluster.waitForFeeds(feeds);
        }
        long lostLeaseCount = cluster.countLostLeases(recoveredLeaseCount);
        List<String> errors = new ArrayList<>(locations.getErrors());
        errors.addAll(cluster.listViolations(lostLeaseCount));

        double namespaceBytes = (double) (memory.getLiveBytes() - emptyMemory.getLiveBytes());
        long fileCount = cluster.namespace.getClosedFileCount();
        return new FailoverReport(
                size.chunkCount(),
                fileCount,
                serverCount,
                size.leaseCount(),
                Math.max(leaderKilled.computeMaxSeconds(), leaderPaused.computeMaxSeconds()),
                leaderKilled,
                leaderPaused,
                coldStart.leaderSeconds(),
                coldStart.viewSeconds(),
                namespaceBytes / size.chunkCount(),
                namespaceBytes / fileCount,
                memory,
                emptyMemory,
                cluster.getHeapLimitBytes(),
                cluster.auditor.getPrematureCount(),
                anomalies.getRepairedCount(),
                locations.getCheckedChunkCount(),
                locations.getMismatchCount(),
                cluster.auditor.getTermCount() - expectedTermCount,
                lostLeaseCount,
                errors);
    }

    private record ColdStart(double leaderSeconds, double viewSeconds) {}

    private ColdStart restartAllServers(boolean fillsLog) throws IOException, InterruptedException {
        try (LogFill fill = fillsLog ? new LogFill(cluster) : null) {
            cluster.printProgress("Restarting all metadata servers"
                    + (fill == null ? "" : ", with %d MB of log".formatted(fill.getLogBytes() / 1_000_000)));
            LocalCluster.killNodes(cluster.processes.getMetadataServers());
            anomalies.seedAnomalies();
            var timeSinceStart = Stopwatch.createStarted();
            cluster.startMetadataServers();
            cluster.getLeaderStatus();
            double leaderSeconds = ScaleCluster.getSeconds(timeSinceStart);
            cluster.waitForCompleteView();
            var coldStart = new ColdStart(leaderSeconds, ScaleCluster.getSeconds(timeSinceStart));
            cluster.printProgress("The view is complete");
            if (fill != null) {
                fill.verifyAndUndoEdits();
            }
            return coldStart;
        }
    }

    /** Returns the number of elections that followed. */
    private int pauseAllServers(Duration pauseTime) throws IOException, InterruptedException {
        cluster.printProgress("Pausing all metadata servers");
        int termCount = cluster.auditor.getTermCount();
        for (LocalNode node : cluster.processes.getMetadataServers()) {
            node.pause();
        }
        Thread.sleep(pauseTime);
        for (LocalNode node : cluster.processes.getMetadataServers()) {
            node.resume();
        }
        anomalies.seedAnomalies();
        verifyRepair();
        return cluster.auditor.getTermCount() - termCount;
    }

    private void startWithLateServers() throws IOException, InterruptedException {
        cluster.printProgress("Starting with %d late chunk servers".formatted(lateServerCount));
        anomalies.seedAnomalies();
        cluster.chunkServers.startServers(lateServerCount, serverCount);
        cluster.startMetadataServers();
        observeIncompleteView(serverCount - lateServerCount);
        cluster.chunkServers.startServers(0, lateServerCount);
        verifyRepair();
    }

    private ServiceTimes measureHotFailover(boolean isPause) throws IOException, InterruptedException {
        cluster.waitForHotFollowers();
        Thread.sleep(OBSERVATION_TIME);
        LocalNode leader = cluster.processes.waitForLeader();
        cluster.printProgress((isPause ? "Pausing " : "Killing ") + leader);
        ServiceProbe probe = ServiceProbe.failLeader(cluster, locations, leader, isPause, ++recoveredLeaseCount);
        anomalies.seedAnomalies();
        ServiceTimes times = probe.waitForService();
        cluster.restoreNode(leader, isPause);
        verifyRepair();
        return times;
    }

    private void failOverWithAbsentServers() throws IOException, InterruptedException {
        cluster.printProgress(
                "Killing the leader, with %d late chunk servers and a dead one".formatted(lateServerCount));
        int deadServerIndex = serverCount - 1;
        cluster.chunkServers.stopServers(0, lateServerCount);
        cluster.chunkServers.stopServers(deadServerIndex, serverCount);
        anomalies.excludeServer(deadServerIndex);
        cluster.processes.waitForLeader().kill();
        anomalies.seedAnomalies();
        observeIncompleteView(deadServerIndex - lateServerCount);
        cluster.chunkServers.startServers(0, lateServerCount);
        observeIncompleteView(deadServerIndex);
        cluster.declareServersDead(deadServerIndex, serverCount);
        anomalies.waitForRepair();
    }

    private void observeIncompleteView(int runningServerCount) throws IOException, InterruptedException {
        cluster.waitUntil(
                () -> cluster.countServers(ChunkServerStatus.State.LIVE) == runningServerCount,
                "running chunk servers are not live");
        Thread.sleep(OBSERVATION_TIME);
    }

    private void verifyRepair() throws IOException {
        anomalies.waitForRepair();
        cluster.waitUntil(
                () -> {
                    StorageStatus storage = cluster.getLeaderStatus().getStorage();
                    return storage.getUnderReplicatedChunkCount() + storage.getPendingDeleteCount() == 0;
                },
                "the leader has unfinished repairs");
        cluster.printProgress("The seeded chunks are repaired");
        cluster.waitForHotFollowers();
        locations.checkSample();
    }
}
