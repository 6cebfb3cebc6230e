package io.leasefs.benchmarks.scale;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import com.google.common.base.Stopwatch;
import io.leasefs.benchmarks.emulation.ClusterSize;
import io.leasefs.benchmarks.emulation.EmulatedIngestServers;
import io.leasefs.benchmarks.emulation.SyntheticNamespace;
import io.leasefs.cli.cluster.LocalNode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Measures the events that make many feeds of a {@link ScaleCluster} call the leader at once. */
public final class BurstBenchmark {
    public enum Event {
        /** Only the feeds' steady load. */
        IDLE,
        ROLL_OVER,
        INGEST_CRASH,
        /** A third of the chunk servers stops. */
        BUILDING_LOSS,
        BUILDING_RETURN
    }

    public enum LeaderFault {
        KILL_LEADER,
        PAUSE_LEADER
    }

    /** An event, and a fault of the leader that follows it after a short delay. */
    public record Scenario(
            String name, Event event, @Nullable LeaderFault leaderFault) {
        /** Parses a text such as {@code roll-over+kill-leader}. */
        public static Scenario parse(String text) {
            List<String> parts = Splitter.on('+').limit(2).splitToList(text);
            return new Scenario(
                    text,
                    parseLabel(Event.values(), parts.getFirst()),
                    parts.size() == 1 ? null : parseLabel(LeaderFault.values(), parts.getLast()));
        }

        private static <E extends Enum<E>> E parseLabel(E[] constants, String label) {
            List<String> labels = Stream.of(constants)
                    .map(constant -> constant.name().toLowerCase(Locale.ROOT).replace('_', '-'))
                    .toList();
            checkArgument(labels.contains(label), "expected one of %s, got '%s'", labels, label);
            return constants[labels.indexOf(label)];
        }
    }

    /** A recovery ends sooner than a burst of all feeds, so its fault follows at once. */
    private static final Duration FAULT_DELAY = Duration.ofSeconds(2);

    private final ScaleCluster cluster;
    private final EmulatedIngestServers feeds;
    private final BackgroundEdits edits;
    private final LocationChecker locations;
    private final Duration idleTime;
    private int recoveredLeaseCount;
    private int crashCount;
    private boolean isBuildingStopped;

    /** A leader that was elected without a building deletes nothing until its return. */
    private boolean isViewIncomplete;

    private BurstBenchmark(
            ScaleCluster cluster, EmulatedIngestServers feeds, BackgroundEdits edits, Duration idleTime) {
        this.cluster = cluster;
        this.feeds = feeds;
        this.edits = edits;
        this.idleTime = idleTime;
        locations = new LocationChecker(cluster);
    }

    /** Runs the scenarios in order. {@link Event#IDLE} lasts for {@code idleTime}. */
    public static BurstReport runBenchmark(
            ClusterSize size, int sessionCount, ScaleSettings settings, List<Scenario> scenarios, Duration idleTime)
            throws IOException, InterruptedException {
        var namespace = new SyntheticNamespace(
                new ClusterSize(size.chunkCount(), size.chunkServerCount(), scenarios.size() + 1), true);
        try (var cluster = new ScaleCluster(namespace, settings, size.leaseCount())) {
            cluster.startWriters();
            cluster.startServers();
            EmulatedIngestServers feeds = cluster.startFeeds(sessionCount);
            long openReplicaCount = cluster.chunkServers.countOpenReplicas();
            try (var edits = new BackgroundEdits(cluster, settings.editsPerSecond())) {
                var benchmark = new BurstBenchmark(cluster, feeds, edits, idleTime);
                List<BurstReport.Event> events = new ArrayList<>();
                for (Scenario scenario : scenarios) {
                    events.add(benchmark.runScenario(scenario));
                    cluster.printProgress(events.getLast().formatText());
                }
                edits.stopAndVerify();
                return new BurstReport(
                        size.leaseCount(), sessionCount, openReplicaCount, events, benchmark.listErrors());
            }
        }
    }

    private BurstReport.Event runScenario(Scenario scenario) throws IOException, InterruptedException {
        LeaderFault fault = scenario.leaderFault();
        String name = scenario.name();
        Thread.sleep(idleTime.dividedBy(4));
        LocalNode leader = cluster.processes.waitForLeader();
        cluster.printProgress("Starting " + name + " on " + leader);
        int termCount = cluster.auditor.getTermCount();
        var loopTimes = new LoopTimes(cluster.processes.getMetadataServers());
        edits.takeSummary();
        var duration = Stopwatch.createStarted();
        startEvent(scenario.event(), fault != null);
        ServiceTimes failover = null;
        if (fault != null) {
            Thread.sleep(scenario.event() == Event.INGEST_CRASH ? Duration.ZERO : FAULT_DELAY);
            failover = ServiceProbe.failLeader(
                            cluster, locations, leader, fault == LeaderFault.PAUSE_LEADER, ++recoveredLeaseCount)
                    .waitForService();
        }
        isViewIncomplete = isBuildingStopped && (isViewIncomplete || fault != null);
        cluster.waitForFeeds(feeds, !isViewIncomplete);
        var result = new BurstReport.Event(
                name,
                ScaleCluster.getSeconds(duration),
                scenario.event() == Event.IDLE || scenario.event() == Event.BUILDING_RETURN
                        ? Map.of()
                        : feeds.getProgress().summarizeSteps(),
                loopTimes.measureMaxSeconds(),
                edits.takeSummary(),
                failover,
                cluster.auditor.getTermCount() - termCount);
        if (fault != null) {
            cluster.restoreNode(leader, fault == LeaderFault.PAUSE_LEADER);
            if (!isBuildingStopped) {
                cluster.waitForHotFollowers();
            }
        }
        return result;
    }

    private void startEvent(Event event, boolean hasFault) throws IOException, InterruptedException {
        int buildingSize = cluster.namespace.getFirstZoneSize();
        switch (event) {
            case IDLE -> Thread.sleep(hasFault ? Duration.ZERO : idleTime);
            case ROLL_OVER -> feeds.rollOverFeeds();
            case INGEST_CRASH -> feeds.crashServer(crashCount++);
            case BUILDING_LOSS -> {
                cluster.chunkServers.stopServers(0, buildingSize);
                isBuildingStopped = true;
                feeds.checkPipelines();
            }
            case BUILDING_RETURN -> {
                cluster.chunkServers.startServers(0, buildingSize);
                isBuildingStopped = false;
            }
        }
    }

    private List<String> listErrors() throws IOException {
        List<String> errors = new ArrayList<>(locations.getErrors());
        errors.addAll(cluster.listViolations(cluster.countLostLeases(recoveredLeaseCount)));
        return errors;
    }
}
