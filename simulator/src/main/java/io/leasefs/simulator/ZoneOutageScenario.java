package io.leasefs.simulator;

import static io.leasefs.testkit.InvariantViolation.checkInvariant;

import io.leasefs.chunkserver.store.journal.Journal;
import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.AddChunk;
import io.leasefs.protocol.wire.AdminRequest;
import io.leasefs.protocol.wire.ChunkServerStatus;
import io.leasefs.protocol.wire.Empty;
import io.leasefs.testkit.Scheduler;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.servers.ClusterOptions;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.time.Duration;
import java.util.List;

/**
 * One of two zones is lost, in a cluster that may be nearly full, and returns or is replaced by a new one. A feed starts
 * meanwhile. Last replicas must be copied without taking the feed's space, and the feed must come to span both zones.
 */
final class ZoneOutageScenario {
    private static final int CHUNK_BYTES =
            (int) ClusterOptions.DEFAULT.metadataSettings().chunkSizeBytes();
    private static final String ARCHIVE_PATH = "/archive";
    private static final String FEED_PATH = "/feed";

    private final SimulatedCluster cluster;
    private final SimulatedClient client;

    private ZoneOutageScenario(SimulatedCluster cluster) {
        this.cluster = cluster;
        client = cluster.createClient();
    }

    static void runScenario(Scheduler scheduler) throws LeaseFsException {
        ClusterOptions options = ClusterOptions.DEFAULT
                .withServerCounts(3, scheduler.getRandom().nextInt(6, 9))
                .withZoneCount(2);
        var cluster = new SimulatedCluster(
                scheduler,
                options.withSettings(
                        options.metadataSettings(),
                        options.chunkServerSettings().withJournalBytes(Journal.MIN_SIZE_BYTES)));
        cluster.startServers();
        new ZoneOutageScenario(cluster).loseZone(scheduler.drawChance(0.4), scheduler.drawChance(0.5));
    }

    private void loseZone(boolean isFull, boolean isReplaced) throws LeaseFsException {
        cluster.runFor(Duration.ofSeconds(3));
        client.writeFile(ARCHIVE_PATH, cluster.generateBytes((isFull ? 100 : 10) * CHUNK_BYTES));
        cluster.waitUntil(() -> cluster.isFullyReplicated(ARCHIVE_PATH));
        if (isFull) {
            cluster.getChunkServers()
                    .forEach(server -> server.getDisks().getFirst().limitFreeBytes(14L * CHUNK_BYTES));
            cluster.runFor(Duration.ofSeconds(10));
        }
        List<SimulatedChunkServer> lostServers = cluster.getChunkServers().stream()
                .filter(server -> server.getZone().equals("zone-2"))
                .toList();
        lostServers.forEach(SimulatedNode::crashProcess);
        cluster.runFor(Duration.ofSeconds(15));
        if (isFull) {
            checkFreeChunks(7);
        } else {
            checkLastReplicasCopied(lostServers);
        }
        runAdminCommand(AdminRequest.newBuilder().setDeclareSilentServersDead(Empty.getDefaultInstance()));
        if (isFull) {
            cluster.runFor(Duration.ofSeconds(10));
            checkFreeChunks(3);
        }
        if (isReplaced) {
            for (SimulatedChunkServer server : lostServers) {
                runAdminCommand(AdminRequest.newBuilder()
                        .setRemoveServerName(server.getHost().getName()));
            }
        }
        SimulatedClient.BlockingWriter writer = client.createFile(FEED_PATH);
        flushEverySecond(writer, 5);
        cluster.getChunkServers().forEach(server -> server.getDisks().getFirst().resetCapacity());
        for (SimulatedChunkServer server : lostServers) {
            (isReplaced ? cluster.addChunkServer("new-" + server.getFailureDomain()) : server).startProcess();
        }
        flushEverySecond(writer, isReplaced ? 35 : 9);
        for (AddChunk chunk : cluster.getFile(FEED_PATH).getOpenChunks()) {
            checkInvariant(
                    cluster.getMembers(chunk).stream()
                            .anyMatch(server -> !server.getZone().equals("zone-1")),
                    ZoneChecker.SPREAD_CHECK,
                    "open chunk %s stays in one zone, isReplaced = %s",
                    chunk.getChunkIndex(),
                    isReplaced);
        }
    }

    /** The headroom is 8 chunks per server. A copy that was in flight at the last heartbeat may take one more than its priority allows. */
    private void checkFreeChunks(long minChunkCount) throws LeaseFsException {
        for (ChunkServerStatus server : cluster.waitForResult(
                        client.getAsyncClient().getClusterStatus())
                .getStorage()
                .getServersList()) {
            checkInvariant(
                    server.getState() != ChunkServerStatus.State.LIVE
                            || server.getAvailableBytes() >= minChunkCount * CHUNK_BYTES,
                    "repair-headroom",
                    "copies of last replicas have left %s only %s bytes",
                    server.getName(),
                    server.getAvailableBytes());
        }
    }

    private void checkLastReplicasCopied(List<SimulatedChunkServer> lostServers) {
        FileInode file = cluster.getFile(ARCHIVE_PATH);
        for (int index = 0; index < file.extents().getCount(); index++) {
            long holderCount = cluster.listSealedReplicaHolders(new ChunkId(file.id(), index)).stream()
                    .filter(server -> !lostServers.contains(server))
                    .count();
            checkInvariant(
                    file.extents().isEmpty(index) || holderCount >= 2,
                    "replication",
                    "chunk %s has %s reachable replicas",
                    index,
                    holderCount);
        }
    }

    private void flushEverySecond(SimulatedClient.BlockingWriter writer, int flushCount) throws LeaseFsException {
        for (int count = 0; count < flushCount; count++) {
            writer.writeAndFlush(cluster.generateBytes(100));
            cluster.runFor(Duration.ofSeconds(1));
        }
    }

    private void runAdminCommand(AdminRequest.Builder command) throws LeaseFsException {
        cluster.waitForResult(client.getAsyncClient().runAdminCommand(command.build()));
    }
}
