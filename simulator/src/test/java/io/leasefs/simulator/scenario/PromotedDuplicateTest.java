package io.leasefs.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.metadata.image.ImageWriter;
import io.leasefs.protocol.wire.ReportCommand;
import io.leasefs.testkit.MessageRewriter;
import io.leasefs.testkit.SimulatedDisk;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.servers.ClusterOptions;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After two restores, a short replica is the duplicate of a lost lease's replica on another disk of its server. */
class PromotedDuplicateTest {
    private static final String PATH = "/recording";

    private final SimulatedCluster cluster = SimulatedCluster.startCluster(
            1, ClusterOptions.DEFAULT.withServerCounts(1, 3).withLayout(2, 3));

    private boolean areSealsLost;
    private final Map<SimulatedDisk, SimulatedDisk.Snapshot> lostSnapshots = new LinkedHashMap<>();
    private final Map<SimulatedDisk, SimulatedDisk.Snapshot> emptySnapshots = new LinkedHashMap<>();

    /** The delays are before the promotion, before the short replica's replacement, and after it. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1000, 9000})
    void replacesShortDuplicateIfDiskOfPrimaryIsLost(int crashDelayMillis) throws IOException {
        cluster.getNetwork()
                .rewriteMessages(delivery -> List.of(
                        areSealsLost && delivery.message() instanceof ReportCommand command
                                ? new MessageRewriter.Delivery(
                                        command.toBuilder().clearSeals().build(), delivery.payload())
                                : delivery));
        List<SimulatedChunkServer> servers = cluster.getChunkServers();
        SimulatedClient.BlockingWriter writer = reissueFileIdWithoutLastDisks();
        writer.writeAndFlush(cluster.generateBytes(1000));
        ByteString olderBackup = cluster.takeBackup();
        SimulatedChunkServer server = cluster.getPipeline(PATH).getLast();
        SimulatedDisk disk = server.getDisks().getFirst();
        SimulatedDisk.Snapshot snapshot = disk.takeSnapshot();
        byte[] lastBytes = cluster.generateBytes(500);
        areSealsLost = true;
        writer.writeBytes(lastBytes);
        writer.writeBytes(cluster.generateBytes(40 * ScenarioFixture.CHUNK_BYTES));
        writer.closeFile();
        cluster.runFor(Duration.ofSeconds(2));
        ByteString newerBackup = cluster.takeBackup();
        cluster.getClients().forEach(SimulatedNode::crashProcess);
        cluster.getMetadataServers().forEach(SimulatedNode::crashProcess);
        servers.forEach(SimulatedNode::crashProcess);
        disk.restoreSnapshot(snapshot);
        emptySnapshots.forEach((lastDisk, emptySnapshot) -> {
            lastDisk.setFailed(false);
            lastDisk.restoreSnapshot(emptySnapshot);
        });
        // The copy that displaces the short replica must go to the other disk, whichever has its turn.
        disk.consumeFreeSpace();
        servers.forEach(SimulatedNode::startProcess);
        areSealsLost = false;
        cluster.restoreBackup(olderBackup);
        cluster.runFor(Duration.ofSeconds(90));
        assertThat(cluster.isFileClosed(PATH)).isTrue();
        assertThat(containsBytes(disk, lastBytes)).isFalse();
        assertThat(containsBytes(server.getDisks().getLast(), lastBytes)).isTrue();

        server.crashProcess();
        disk.resetCapacity();
        SimulatedDisk lastDisk = server.getDisks().getLast();
        lastDisk.restoreSnapshot(lostSnapshots.get(lastDisk));
        cluster.restoreBackup(newerBackup);
        server.startProcess();
        cluster.runFor(Duration.ofMillis(crashDelayMillis));
        server.crashProcess();
        lastDisk.setFailed(true);
        server.startProcess();
        cluster.runFor(Duration.ofMinutes(3));

        assertThat(cluster.isFullyReplicated(PATH)).isTrue();
        assertThat(containsBytes(disk, lastBytes)).isTrue();
    }

    /** The lost file has the higher epoch, so a starting server prefers its replica. */
    private SimulatedClient.BlockingWriter reissueFileIdWithoutLastDisks() throws IOException {
        List<SimulatedChunkServer> servers = cluster.getChunkServers();
        servers.forEach(server -> emptySnapshots.put(
                server.getDisks().getLast(), server.getDisks().getLast().takeSnapshot()));
        servers.forEach(server -> server.getDisks().getFirst().setFailed(true));
        cluster.runFor(Duration.ofSeconds(10));
        ByteString.Output image = ByteString.newOutput();
        ImageWriter.writeImage(cluster.getCommittedState().takeSnapshot(), image);
        cluster.createClient().writeFile(PATH, cluster.generateBytes(1000));
        cluster.runFor(Duration.ofMillis(500));
        long lostEpoch = cluster.getFile(PATH).epoch();
        cluster.getClients().forEach(SimulatedNode::crashProcess);
        for (SimulatedChunkServer server : servers) {
            server.crashProcess();
            lostSnapshots.put(
                    server.getDisks().getLast(), server.getDisks().getLast().takeSnapshot());
            server.getDisks().getFirst().setFailed(false);
            server.getDisks().getLast().setFailed(true);
        }
        while (true) {
            cluster.restoreBackup(image.toByteString());
            SimulatedClient client = cluster.createClient();
            SimulatedClient.BlockingWriter writer = client.createFile(PATH);
            if (cluster.getFile(PATH).epoch() < lostEpoch) {
                servers.forEach(SimulatedNode::startProcess);
                return writer;
            }
            client.crashProcess();
        }
    }

    private static boolean containsBytes(SimulatedDisk disk, byte[] bytes) {
        return disk.listFileSizes().keySet().stream()
                .filter(path -> path.startsWith("replicas/"))
                .anyMatch(path -> Bytes.indexOf(disk.readFile(path), bytes) >= 0);
    }
}
