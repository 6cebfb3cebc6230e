package io.leasefs.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import io.leasefs.client.read.AsyncReader;
import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.metadata.image.ImageWriter;
import io.leasefs.metadata.wire.LogState;
import io.leasefs.protocol.wire.AdminRequest;
import io.leasefs.protocol.wire.Empty;
import io.leasefs.testkit.SimulatedDisk;
import io.leasefs.testkit.SimulatedHost;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.servers.ClusterOptions;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A lease of a lost log has replicas under the id of a chunk that is open in the current log. */
class LostLeaseTest {
    private static final String PATH = "/recording";
    private static final ClusterOptions OPTIONS = ClusterOptions.DEFAULT;

    private SimulatedCluster cluster;

    /** The disks with the lost file are offline while its id is issued again. At the restore, two servers have only those disks. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readsRestoredFileInRecoveryFromItsOwnReplicas(boolean isLostEpochHigher) throws IOException {
        cluster =
                SimulatedCluster.startCluster(1, OPTIONS.withServerCounts(3, 3).withLayout(2, 3));
        List<SimulatedChunkServer> holders = cluster.getChunkServers();
        ByteString oldImage = takeImage();
        SimulatedClient.BlockingWriter lostWriter = cluster.createClient().createFile(PATH);
        byte[] lostBytes = flushBytes(lostWriter);
        lostWriter.closeFile();
        long lostEpoch = cluster.getFile(PATH).epoch();
        cluster.runFor(Duration.ofMillis(500));
        cluster.getClients().forEach(SimulatedNode::crashProcess);
        holders.forEach(SimulatedNode::crashProcess);
        List<SimulatedDisk> lateDisks = holders.stream()
                .map(server -> ScenarioFixture.findDisk(server, lostBytes))
                .toList();
        lateDisks.forEach(disk -> disk.setFailed(true));
        SimulatedClient.BlockingWriter writer = reissueFileId(oldImage, lostEpoch, isLostEpochHigher);
        holders.forEach(SimulatedNode::startProcess);
        byte[] expectedBytes = flushBytes(writer);
        ByteString backup = cluster.takeBackup();
        cluster.getClients().forEach(SimulatedNode::crashProcess);
        List<SimulatedChunkServer> otherMembers = cluster.getPipeline(PATH).subList(1, 3);
        for (SimulatedChunkServer server : otherMembers) {
            server.crashProcess();
            server.getDisks().forEach(disk -> disk.setFailed(!lateDisks.contains(disk)));
        }

        cluster.restoreBackup(backup);
        otherMembers.forEach(SimulatedNode::startProcess);
        cluster.runFor(Duration.ofSeconds(2));

        // Each reader chooses its first replica at random.
        for (int index = 0; index < 10; index++) {
            AsyncReader reader = cluster.waitForResult(
                    cluster.createClient().getAsyncClient().openFile(PATH));
            var bytes = new byte[expectedBytes.length];
            cluster.waitForResult(reader.read(0, ByteBuffer.wrap(bytes)));
            assertThat(bytes).isNotEqualTo(lostBytes).isEqualTo(expectedBytes);
        }
        assertThat(cluster.getFile(PATH).isSalvaging()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void fencesLostWriterWhileReissuedFileIsInRecovery(boolean isLostEpochHigher) throws IOException {
        cluster =
                SimulatedCluster.startCluster(1, OPTIONS.withServerCounts(3, 6).withLayout(1, 3));
        listNewHolders().forEach(SimulatedNode::crashProcess);
        ByteString oldImage = takeImage();
        SimulatedClient lostClient = cluster.createClient();
        SimulatedClient.BlockingWriter lostWriter = lostClient.createFile(PATH);
        flushBytes(lostWriter);
        cluster.runFor(Duration.ofSeconds(2));
        long lostEpoch = cluster.getFile(PATH).epoch();
        Runnable reconnectLostHolders = isolateLostWriter(lostClient);
        SimulatedClient.BlockingWriter writer = reissueFileId(oldImage, lostEpoch, isLostEpochHigher);
        listNewHolders().forEach(SimulatedNode::startProcess);
        byte[] expectedBytes = flushBytes(writer);
        cluster.runFor(Duration.ofSeconds(2));
        cluster.getClients().getLast().crashProcess();
        listNewHolders().forEach(SimulatedNode::crashProcess);
        flushBytes(lostWriter);
        reconnectLostHolders.run();
        cluster.waitUntil(() -> cluster.waitForLeader().getStateMachine().getLogState() == LogState.LOST_ENTRIES);

        acceptLoss();
        cluster.runFor(Duration.ofSeconds(30));

        assertThat(cluster.getFile(PATH).isSalvaging()).isTrue();
        assertThatThrownBy(() -> flushBytes(lostWriter)).hasMessageContaining("fenced");
        listNewHolders().forEach(SimulatedNode::startProcess);
        cluster.waitUntil(() -> cluster.isFileClosed(PATH), Duration.ofMinutes(1));
        assertThat(cluster.createClient().readFile(PATH)).isEqualTo(expectedBytes);
    }

    @Test
    void fencesLostWriterWhileAppendAfterRestoreIsOpen() throws IOException {
        cluster =
                SimulatedCluster.startCluster(1, OPTIONS.withServerCounts(3, 6).withLayout(1, 3));
        listNewHolders().forEach(SimulatedNode::crashProcess);
        SimulatedClient lostClient = cluster.createClient();
        lostClient.createFile(PATH).closeFile();
        ByteString backup = cluster.takeBackup();
        SimulatedClient.BlockingWriter lostWriter = lostClient.appendFile(PATH);
        flushBytes(lostWriter);
        cluster.runFor(Duration.ofSeconds(2));
        Runnable reconnectLostHolders = isolateLostWriter(lostClient);
        cluster.restoreBackup(backup);
        listNewHolders().forEach(SimulatedNode::startProcess);
        cluster.runFor(Duration.ofSeconds(2));
        acceptLoss();
        SimulatedClient client = cluster.createClient();
        SimulatedClient.BlockingWriter writer = client.appendFile(PATH);
        byte[] firstBytes = flushBytes(writer);
        flushBytes(lostWriter);

        reconnectLostHolders.run();
        cluster.runFor(Duration.ofSeconds(30));

        assertThatThrownBy(() -> flushBytes(lostWriter)).hasMessageContaining("fenced");
        byte[] expectedBytes = Bytes.concat(firstBytes, flushBytes(writer));
        writer.closeFile();
        assertThat(client.readFile(PATH)).isEqualTo(expectedBytes);
    }

    private void acceptLoss() throws IOException {
        cluster.waitForResult(cluster.createClient()
                .getAsyncClient()
                .runAdminCommand(AdminRequest.newBuilder()
                        .setAcceptMetadataLoss(Empty.getDefaultInstance())
                        .build()));
    }

    private List<SimulatedChunkServer> listNewHolders() {
        return cluster.getChunkServers().subList(3, 6);
    }

    /** Partitions {@code lostClient} and its chunk servers from the metadata servers. The result reconnects only the chunk servers. */
    private Runnable isolateLostWriter(SimulatedClient lostClient) {
        List<SimulatedHost> metadataHosts = cluster.getMetadataServers().stream()
                .map(SimulatedNode::getHost)
                .toList();
        List<SimulatedHost> holderHosts = cluster.getChunkServers().subList(0, 3).stream()
                .map(SimulatedNode::getHost)
                .toList();
        cluster.getNetwork().partitionHosts(metadataHosts, List.of(lostClient.getHost()));
        return cluster.getNetwork().partitionHosts(metadataHosts, holderHosts)::removePartition;
    }

    /** Unlike a backup, the image does not raise the generation. */
    private ByteString takeImage() throws IOException {
        cluster.runFor(Duration.ofSeconds(2));
        ByteString.Output image = ByteString.newOutput();
        ImageWriter.writeImage(cluster.getCommittedState().takeSnapshot(), image);
        return image.toByteString();
    }

    /** Starts from {@code image} until the new file's epoch has the expected order to {@code lostEpoch}. */
    private SimulatedClient.BlockingWriter reissueFileId(ByteString image, long lostEpoch, boolean isLostEpochHigher)
            throws IOException {
        while (true) {
            cluster.restoreBackup(image);
            SimulatedClient client = cluster.createClient();
            SimulatedClient.BlockingWriter writer = client.createFile(PATH);
            if ((lostEpoch > cluster.getFile(PATH).epoch()) == isLostEpochHigher) {
                return writer;
            }
            client.crashProcess();
        }
    }

    private byte[] flushBytes(SimulatedClient.BlockingWriter writer) throws IOException {
        byte[] bytes = cluster.generateBytes(1000);
        writer.writeAndFlush(bytes);
        return bytes;
    }
}
