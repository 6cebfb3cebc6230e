package io.leasefs.simulator.scenario;

import static io.leasefs.simulator.scenario.ScenarioFixture.SETTINGS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.metadata.config.MetadataSettings;
import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.AdminRequest;
import io.leasefs.protocol.wire.ClusterStatus;
import io.leasefs.protocol.wire.Empty;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.ReadBackup;
import io.leasefs.protocol.wire.ReportCommand;
import io.leasefs.testkit.MessageRewriter;
import io.leasefs.testkit.SimulatedDisk;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.servers.ClusterOptions;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** A simulated cluster with one recording, its backups and their restores. */
abstract class RestoreFixture {
    static final String PATH = "/recording";
    static final int CHUNK_BYTES = 150_000;
    static final int PATTERN_BYTES = 32;
    static final int LONG_CHUNK_PACKET_BYTES = 8000;
    static final ClusterOptions OPTIONS = ClusterOptions.DEFAULT.withSettings(
            new MetadataSettings(
                    CHUNK_BYTES,
                    SETTINGS.leaseTimeout(),
                    SETTINGS.deadServerTimeout(),
                    SETTINGS.partitionHoldTimeout()),
            ClusterOptions.DEFAULT.chunkServerSettings());

    SimulatedCluster cluster;
    SimulatedClient client;
    SimulatedClient writerClient;
    SimulatedClient.BlockingWriter writer;
    byte[] writtenBytes = {};
    boolean areSealsLost;
    Consumer<ReportCommand.Builder> commandRewriter = _ -> {};

    void acceptLossOnceAllowed() {
        client = cluster.createClient();
        for (int attempt = 0; attempt < 300 && !cluster.isFileClosed(PATH); attempt++) {
            runForSeconds(1);
            try {
                acceptDataLoss();
            } catch (IOException e) {
                assertThat(e).hasMessageMatching(".*(have not answered|is not stuck|may find more packets).*");
            }
        }
        assertThat(cluster.isFileClosed(PATH)).isTrue();
    }

    void assertRestoreKeepsAllBytes(ByteString backup) throws IOException {
        cluster.restoreBackup(backup);
        runForSeconds(120);

        assertThat(cluster.isFileClosed(PATH)).isTrue();
        assertThat(readRecoveredFile()).isEqualTo(writtenBytes);
    }

    MessageRewriter.Delivery rewriteDelivery(MessageRewriter.Delivery delivery) {
        if (delivery.message() instanceof ReportCommand command) {
            ReportCommand.Builder builder = command.toBuilder();
            commandRewriter.accept(areSealsLost ? builder.clearSeals() : builder);
            return new MessageRewriter.Delivery(builder.build(), delivery.payload());
        }

        return delivery;
    }

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Integer.getInteger("leasefs.restore.seedCount", 15));
    }

    record OpenChunkBackup(ByteString backup, List<SimulatedChunkServer> pipeline) {}

    void flipBit(SimulatedChunkServer server, int offset) {
        ScenarioFixture.flipBit(server, Arrays.copyOfRange(writtenBytes, offset, offset + PATTERN_BYTES), 0);
    }

    static void replaceDisks(List<SimulatedChunkServer> servers) {
        for (SimulatedChunkServer server : servers) {
            server.replaceDisks(server.getDisks());
            server.startProcess();
        }
    }

    void setFailed(List<SimulatedDisk> disks, boolean isFailed) {
        disks.forEach(disk -> disk.setFailed(isFailed));
        cluster.getChunkServers().forEach(SimulatedNode::restartProcess);
        runForSeconds(5);
    }

    List<SimulatedDisk> listDisks(int index) {
        return cluster.getChunkServers().stream()
                .map(server -> server.getDisks().get(index))
                .toList();
    }

    /** Decommissions the holders of a chunk until repair has moved its replicas. */
    void replaceHolders(ChunkId chunkId) throws IOException {
        List<SimulatedChunkServer> holders =
                cluster.listSealedReplicaHolders(chunkId).stream().limit(3).toList();
        for (SimulatedChunkServer holder : holders) {
            runAdminCommand(AdminRequest.newBuilder()
                    .setDecommissionServerName(holder.getHost().getName()));
        }
        cluster.waitUntil(
                () -> cluster.listSealedReplicaHolders(chunkId).stream().noneMatch(holders::contains));
    }

    void runAdminCommand(AdminRequest.Builder command) throws IOException {
        cluster.waitForResult(client.getAsyncClient().runAdminCommand(command.build()));
    }

    ClusterStatus getStatus() throws IOException {
        return cluster.waitForResult(client.getAsyncClient().getClusterStatus());
    }

    void startCluster(long seed, ClusterOptions options) {
        cluster = SimulatedCluster.startCluster(seed, options);
        cluster.getNetwork().rewriteMessages(delivery -> List.of(rewriteDelivery(delivery)));
        writerClient = cluster.createClient();
    }

    void startRecording(long seed) throws IOException {
        startCluster(seed, OPTIONS);
        writer = writerClient.createFile(PATH);
    }

    void writeBytes(int byteCount) throws IOException {
        byte[] bytes = cluster.generateBytes(byteCount);
        writtenBytes = Bytes.concat(writtenBytes, bytes);
        writer.writeBytes(bytes);
    }

    void flushBytes(int byteCount) throws IOException {
        writeBytes(byteCount);
        writer.flushBytes();
    }

    /** Takes a backup through the leader, which adds what heartbeats have reported to the committed state. */
    ByteString requestBackup() throws IOException {
        MetadataResponse response = cluster.waitForResult(new DirectConnection(cluster, cluster.waitForLeader())
                .sendRequest(MetadataRequest.newBuilder()
                        .setAdmin(AdminRequest.newBuilder()
                                .setReadBackup(ReadBackup.newBuilder().setBackupId(1)))));
        if (response.hasFailure()) {
            throw LeaseFsException.fromFailure(response.getFailure());
        }
        return response.getBackupBytes();
    }

    ByteString closeAndBackUp() throws IOException {
        writer.closeFile();
        runForSeconds(2);
        return cluster.takeBackup();
    }

    /** Returns once the salvage has finished, and repair has had time to act. */
    void restoreBackup(ByteString backup) throws IOException {
        startRestore(backup);
        waitForSalvage();
        runForSeconds(15);
    }

    void restoreWithoutAbsentServers(ByteString backup) throws IOException {
        startRestore(backup);
        skipAbsentServers();
        waitForSalvage();
        runForSeconds(15);
    }

    void skipAbsentServers() throws IOException {
        runAdminCommand(AdminRequest.newBuilder().setSkipAbsentSalvageServers(Empty.getDefaultInstance()));
    }

    MetadataResponse sendRequest(MetadataRequest.Builder request) throws IOException {
        return cluster.waitForResult(new DirectConnection(cluster, cluster.waitForLeader()).sendRequest(request));
    }

    /** Returns once the restored state is served. */
    void startRestore(ByteString backup) throws IOException {
        cluster.getClients().forEach(SimulatedNode::crashProcess);
        cluster.restoreBackup(backup);
        areSealsLost = false;
        client = cluster.createClient();
        cluster.waitUntil(
                () -> !cluster.getCommittedState().getMaintenance().getNeedsGeneration(), Duration.ofMinutes(1));
    }

    void deleteUnknownReplicas() throws IOException {
        runAdminCommand(AdminRequest.newBuilder().setDeleteUnknownReplicas(Empty.getDefaultInstance()));
    }

    Map<String, ByteString> readSalvagedFiles() throws IOException {
        Map<String, ByteString> contentsByPath = new LinkedHashMap<>();
        for (FileInode file : cluster.listFiles()) {
            String path = cluster.getCommittedState().getNamespace().describeInode(file);
            if (path.startsWith("/salvaged/")) {
                contentsByPath.put(path, ByteString.copyFrom(client.readFile(path)));
            }
        }
        return contentsByPath;
    }

    ChunkId getLastChunkId() {
        FileInode file = cluster.getFile(PATH);
        return new ChunkId(file.id(), file.extents().getCount() - 1);
    }

    void waitForSalvage() throws IOException {
        runForSeconds(1);
        for (int second = 0; second < 60 && getStatus().getStorage().hasSalvage(); second++) {
            runForSeconds(1);
        }
        assertThat(getStatus().getStorage().getSalvage().getCause()).isEmpty();
        assertThat(cluster.listFiles()).noneMatch(FileInode::isOpen);
    }

    void acceptDataLoss() throws IOException {
        runAdminCommand(AdminRequest.newBuilder().setAcceptDataLossPath(PATH));
        cluster.waitUntil(() -> cluster.isFileClosed(PATH), Duration.ofMinutes(1));
    }

    byte[] readRecoveredFile() throws IOException {
        cluster.waitUntil(() -> cluster.isFileClosed(PATH), Duration.ofMinutes(1));
        return cluster.createClient().readFile(PATH);
    }

    void runForSeconds(long seconds) {
        cluster.runFor(Duration.ofSeconds(seconds));
    }
}
