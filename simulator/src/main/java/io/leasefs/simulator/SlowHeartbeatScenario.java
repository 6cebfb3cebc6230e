package io.leasefs.simulator;

import static io.leasefs.testkit.InvariantViolation.checkInvariant;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ChunkServerStatus;
import io.leasefs.protocol.wire.ReplicaState;
import io.leasefs.protocol.wire.ReportCommand;
import io.leasefs.protocol.wire.ReportMessage;
import io.leasefs.protocol.wire.SealReplica;
import io.leasefs.protocol.wire.StorageStatus;
import io.leasefs.testkit.Envelope;
import io.leasefs.testkit.Scheduler;
import io.leasefs.testkit.SimulatedHost;
import io.leasefs.testkit.servers.ClusterOptions;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * Files are written, closed and read without a fault, at the heartbeat intervals of large clusters. The report streams
 * must carry one exchange per interval, and neither a reader nor repair may take a late report for a missing replica.
 */
final class SlowHeartbeatScenario {
    private static final String TRAFFIC_CHECK = "report-traffic";
    private static final String DELAY_CHECK = "report-delay";
    private static final Duration MAX_READ_DURATION = Duration.ofMillis(200);

    private final SimulatedCluster cluster;
    private final SplittableRandom random;
    private final Duration interval;
    private final SimulatedClient client;
    private final Multiset<List<SimulatedHost>> messageCounts = HashMultiset.create();
    private final Set<List<Object>> sentSeals = new HashSet<>();

    private SlowHeartbeatScenario(SimulatedCluster cluster, Duration interval) {
        this.cluster = cluster;
        this.interval = interval;
        random = cluster.getScheduler().getRandom();
        client = cluster.createClient();
    }

    static void runScenario(Scheduler scheduler) throws LeaseFsException {
        int serverCount = scheduler.getRandom().nextInt(4, 7);
        ClusterOptions options = ClusterOptions.DEFAULT.withServerCounts(3, serverCount);
        var cluster = new SimulatedCluster(
                scheduler,
                options.withSettings(
                        options.metadataSettings().withServersPerHeartbeatStep(1), options.chunkServerSettings()));
        cluster.startServers();
        new SlowHeartbeatScenario(cluster, Protocols.REPORT_HEARTBEAT_INTERVAL.multipliedBy(serverCount)).writeFiles();
    }

    private void writeFiles() throws LeaseFsException {
        cluster.runFor(Duration.ofSeconds(5));
        long startNanos = cluster.getScheduler().getNanoTime();
        cluster.getNetwork().observeSends(this::recordSend);
        for (int count = random.nextInt(3, 12); count > 0; count--) {
            String path = "/file-" + count;
            SimulatedClient.BlockingWriter writer = client.createFile(path);
            byte[] bytes = cluster.generateBytes(random.nextInt(1, 150_000));
            writer.writeAndFlush(bytes);
            runAndCheckStatus(random.nextBoolean() ? 0 : random.nextInt(20));
            writer.closeFile();
            checkRead(path, bytes);
            runAndCheckStatus(random.nextInt(10));
        }
        // An unused reserve takes the longest: a heartbeat each for its first report, its seal, its deletion and the
        // last report.
        runAndCheckStatus(60);
        long maxCount = (cluster.getScheduler().getNanoTime() - startNanos) / interval.toNanos() + 1;
        for (Multiset.Entry<List<SimulatedHost>> entry : messageCounts.entrySet()) {
            checkInvariant(
                    entry.getCount() <= maxCount,
                    TRAFFIC_CHECK,
                    "%s messages between %s, in %s heartbeat intervals",
                    entry.getCount(),
                    entry.getElement(),
                    maxCount);
        }
        for (SimulatedChunkServer server : cluster.getChunkServers()) {
            checkInvariant(
                    server.getReportedReplicas().values().stream().allMatch(ReplicaState.SEALED::equals),
                    "replication",
                    "the replicas %s remain",
                    server.getReportedReplicas());
        }
    }

    private void recordSend(Envelope envelope) {
        if (envelope.message() instanceof ReportMessage
                || (envelope.message() instanceof ReportCommand command && command.hasTerm())) {
            messageCounts.add(List.of(envelope.source(), envelope.destination()));
        }
        if (envelope.message() instanceof ReportCommand command) {
            checkInvariant(command.getCopiesCount() == 0, DELAY_CHECK, "a copy without a fault: %s", envelope);
            for (SealReplica seal : command.getSealsList()) {
                checkInvariant(
                        sentSeals.add(List.of(envelope.destination(), seal.getFileId(), seal.getChunkIndex())),
                        TRAFFIC_CHECK,
                        "a seal is repeated: %s",
                        envelope);
            }
        }
    }

    private void checkRead(String path, byte[] expectedBytes) throws LeaseFsException {
        long startNanos = cluster.getScheduler().getNanoTime();
        checkInvariant(Arrays.equals(client.readFile(path), expectedBytes), "P1-durability", "%s differs", path);
        long readNanos = cluster.getScheduler().getNanoTime() - startNanos;
        checkInvariant(
                readNanos <= MAX_READ_DURATION.toNanos(),
                DELAY_CHECK,
                "the read of %s after its close took %s ns",
                path,
                readNanos);
    }

    /** Runs for {@code stepCount} quarters of a second. */
    private void runAndCheckStatus(int stepCount) throws LeaseFsException {
        for (int step = 0; step < stepCount; step++) {
            cluster.runFor(Duration.ofMillis(250));
            StorageStatus storage = cluster.waitForResult(
                            client.getAsyncClient().getClusterStatus())
                    .getStorage();
            checkInvariant(
                    storage.getMissingChunkCount() + storage.getUnderReplicatedChunkCount() == 0
                            && storage.getServersList().stream()
                                    .allMatch(server -> server.getState() == ChunkServerStatus.State.LIVE),
                    DELAY_CHECK,
                    "the status shows a fault: %s",
                    storage);
        }
    }
}
