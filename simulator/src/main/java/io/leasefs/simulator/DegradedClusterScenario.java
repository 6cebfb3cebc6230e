package io.leasefs.simulator;

import static io.leasefs.testkit.InvariantViolation.checkInvariant;

import io.leasefs.chunkserver.store.journal.Journal;
import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.metadata.config.MetadataSettings;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.CopyReplica;
import io.leasefs.protocol.wire.ReplicaState;
import io.leasefs.protocol.wire.ReportCommand;
import io.leasefs.testkit.Envelope;
import io.leasefs.testkit.Scheduler;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.servers.ClusterOptions;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * A cluster loses a server for good, while it is nearly full or while two others restart in turn. Feeds write as fast as old
 * files are deleted. No feed may fail, and repair must finish once there is space, although the servers go on flapping.
 * Random faults end before the checks of liveness, so this has its own cluster.
 */
final class DegradedClusterScenario {
    private static final int CHUNK_BYTES = 64 << 10;
    private static final int FEED_COUNT = 4;
    private static final int FLUSH_BYTES = CHUNK_BYTES / FEED_COUNT / 2;
    private static final int FILES_PER_SERVER = 14;
    private static final int RECORDING_SECONDS = 40;
    private static final Duration DEAD_SERVER_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration REPAIR_TIMEOUT = Duration.ofMinutes(2);

    private final SimulatedCluster cluster;
    private final SplittableRandom random;
    private final SimulatedClient client;
    private final Queue<String> archivePaths = new ArrayDeque<>();
    private final Map<SimulatedChunkServer, Map<ChunkId, ReplicaState>> reportsByServer = new HashMap<>();

    private DegradedClusterScenario(SimulatedCluster cluster) {
        this.cluster = cluster;
        random = cluster.getScheduler().getRandom();
        client = cluster.createClient();
    }

    static void runScenario(Scheduler scheduler) throws LeaseFsException {
        var settings =
                new MetadataSettings(CHUNK_BYTES, Duration.ofSeconds(10), DEAD_SERVER_TIMEOUT, Duration.ofMinutes(10));
        var cluster = new SimulatedCluster(
                scheduler,
                ClusterOptions.DEFAULT
                        .withServerCounts(3, scheduler.getRandom().nextInt(7, 9))
                        .withSettings(
                                settings,
                                ClusterOptions.DEFAULT.chunkServerSettings().withJournalBytes(Journal.MIN_SIZE_BYTES)));
        new HeadroomChecker(cluster).startChecking();
        cluster.startServers();
        new DegradedClusterScenario(cluster).loseServer();
    }

    private void loseServer() throws LeaseFsException {
        List<SimulatedChunkServer> servers = cluster.getChunkServers();
        boolean isFull = random.nextBoolean();
        for (int index = 0; index < (isFull ? FILES_PER_SERVER : 4) * servers.size(); index++) {
            int chunkCount = isFull && index >= RECORDING_SECONDS / 2 ? 2 : 1;
            archivePaths.add("/archive/" + index);
            client.writeFile("/archive/" + index, cluster.generateBytes(chunkCount * CHUNK_BYTES));
        }
        cluster.waitUntil(() -> archivePaths.stream().allMatch(cluster::isFullyReplicated));
        if (isFull) {
            servers.forEach(
                    server -> server.getDisks().getFirst().limitFreeBytes(random.nextLong(12, 16) * CHUNK_BYTES));
            servers.forEach(SimulatedNode::restartProcess);
            cluster.runFor(Duration.ofSeconds(3));
            cluster.getNetwork().observeSends(DegradedClusterScenario::checkNoUrgentCopy);
        } else {
            startFlapping(servers.get(1), servers.get(2));
        }
        List<SimulatedClient.BlockingWriter> writers = new ArrayList<>();
        for (int index = 0; index < FEED_COUNT; index++) {
            writers.add(client.createFile("/live/" + index));
        }
        servers.getFirst().destroyHost();
        if (!isFull || random.nextBoolean()) {
            cluster.crashLeader().startProcess();
        }
        for (int second = 0; second < RECORDING_SECONDS; second++) {
            for (SimulatedClient.BlockingWriter writer : writers) {
                writer.writeAndFlush(cluster.generateBytes(FLUSH_BYTES));
            }
            if (second % 2 == 1) {
                deleteOldestFile();
            }
            cluster.runFor(Duration.ofSeconds(1));
        }
        for (int count = isFull ? archivePaths.size() / 2 : 0; count > 0; count--) {
            deleteOldestFile();
        }
        for (int second = 0; !isArchiveRepaired(); second++) {
            checkInvariant(
                    second < REPAIR_TIMEOUT.toSeconds(),
                    "liveness",
                    "repair has not replaced the replicas of a destroyed server, isFull = %s",
                    isFull);
            cluster.runFor(Duration.ofSeconds(1));
        }
    }

    /** With one server lost, no chunk is down to its last replica. */
    private static void checkNoUrgentCopy(Envelope envelope) {
        checkInvariant(
                !(envelope.message() instanceof ReportCommand command)
                        || command.getCopiesList().stream().noneMatch(CopyReplica::getIsUrgent),
                "repair-headroom",
                "the copy of a chunk with two replicas may take the headroom in %s",
                envelope);
    }

    private void deleteOldestFile() throws LeaseFsException {
        cluster.waitForResult(client.getAsyncClient().deletePathPermanently(archivePaths.remove(), false));
    }

    /** The two servers never run at the same time. */
    private void startFlapping(SimulatedNode stoppedServer, SimulatedNode runningServer) {
        stoppedServer.crashProcess();
        cluster.getScheduler().schedule(500_000_000, runningServer::startProcess);
        cluster.getScheduler()
                .schedule(
                        random.nextLong(2_500_000_000L, 4_000_000_000L),
                        () -> startFlapping(runningServer, stoppedServer));
    }

    /** Uses each server's last report, because a flapping server's replicas remain while it is down. */
    private boolean isArchiveRepaired() {
        cluster.getChunkServers().stream()
                .filter(server -> !server.getReportedReplicas().isEmpty())
                .forEach(server -> reportsByServer.put(server, server.getReportedReplicas()));
        return archivePaths.stream()
                .map(cluster::getFile)
                .allMatch(file -> IntStream.range(0, file.extents().getCount())
                        .filter(index -> !file.extents().isEmpty(index))
                        .allMatch(index -> countHolders(new ChunkId(file.id(), index)) >= Protocols.REPLICA_COUNT));
    }

    private long countHolders(ChunkId chunkId) {
        return reportsByServer.values().stream()
                .filter(report -> report.get(chunkId) == ReplicaState.SEALED)
                .count();
    }
}
