package io.leasefs.simulator.scenario;

import static io.leasefs.simulator.scenario.ScenarioFixture.SETTINGS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import io.leasefs.client.AsyncClient;
import io.leasefs.client.read.AsyncReader;
import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.wire.Edit;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.ChunkVersion;
import io.leasefs.protocol.error.LeaseLostException;
import io.leasefs.protocol.error.PermissionDeniedException;
import io.leasefs.protocol.security.Permission;
import io.leasefs.protocol.security.Token;
import io.leasefs.protocol.wire.Alert;
import io.leasefs.protocol.wire.ReportCommand;
import io.leasefs.simulator.ReplicaInspector;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What was written after the backup returns, in its file or under {@code /salvaged}. */
class SalvageTest extends RestoreFixture {
    @Test
    void waitsForJournalDevicesThatAreOfflineAfterARestore() throws IOException {
        startCluster(1, OPTIONS.withJournalDisk(true));
        writer = writerClient.createFile(PATH);
        flushBytes(1000);
        ByteString backup = cluster.takeBackup();
        flushBytes(1000);
        writerClient.crashProcess();
        cluster.getChunkServers().forEach(server -> {
            server.crashProcess();
            server.findJournalDisk().setFailed(true);
            server.startProcess();
        });

        cluster.restoreBackup(backup);
        runForSeconds(120);
        assertThat(cluster.isFileClosed(PATH)).isFalse();
        cluster.getChunkServers().forEach(server -> server.findJournalDisk().setFailed(false));
        runForSeconds(120);

        assertThat(cluster.isFileClosed(PATH)).isTrue();
        assertThat(readRecoveredFile()).isEqualTo(writtenBytes);
    }

    @Test
    void acceptsNoLossWhileAJournalDeviceIsOffline() throws IOException {
        startCluster(1, OPTIONS.withJournalDisk(true));
        writer = writerClient.createFile(PATH);
        flushBytes(1000);
        ByteString backup = cluster.takeBackup();
        flushBytes(1000);
        writerClient.crashProcess();
        cluster.getChunkServers().forEach(server -> {
            server.crashProcess();
            server.findJournalDisk().setFailed(true);
            server.startProcess();
        });
        startRestore(backup);
        runForSeconds(120);

        assertThatThrownBy(this::acceptDataLoss).hasMessageContaining("offline journal");

        for (SimulatedChunkServer server : cluster.getChunkServers()) {
            server.findJournalDisk().wipeDisk();
            server.formatJournalDisk();
        }
        runForSeconds(60);
        acceptLossOnceAllowed();
    }

    @Test
    void salvagesNewerFilesLaterLeasesAndUnflushedBytes() throws IOException {
        startRecording(1);
        flushBytes(1000);
        ByteString backup = closeAndBackUp();
        ByteString appendedBytes = ByteString.copyFrom(cluster.generateBytes(3 * CHUNK_BYTES));
        writer = writerClient.appendFile(PATH);
        writer.writeAndFlush(appendedBytes.toByteArray());
        long appendEpoch = cluster.getFile(PATH).epoch();
        writer.closeFile();
        ByteString newerBytes = ByteString.copyFrom(cluster.generateBytes(2 * CHUNK_BYTES));
        writer = writerClient.createFile("/newer");
        writer.writeAndFlush(newerBytes.toByteArray());
        ByteString unflushedBytes = ByteString.copyFrom(cluster.generateBytes(128 << 10));
        writer.writeBytes(Bytes.concat(unflushedBytes.toByteArray(), new byte[1]));
        runForSeconds(3);
        FileInode newerFile = cluster.getFile("/newer");

        restoreBackup(backup);

        assertThat(client.readFile(PATH)).isEqualTo(writtenBytes);
        assertThat(cluster.getFile(PATH).isEndUnproven()).isFalse();
        String newerPrefix = "/salvaged/" + newerFile.id() + "-" + newerFile.epoch();
        assertThat(readSalvagedFiles())
                .isEqualTo(Map.of(
                        "/salvaged/" + cluster.getFile(PATH).id() + "-" + appendEpoch + "-1000-recording",
                                appendedBytes,
                        newerPrefix + "-0", newerBytes,
                        newerPrefix + "-" + newerBytes.size() + "-unflushed", unflushedBytes));
        assertThat(readSalvagedFiles().keySet())
                .allMatch(path -> cluster.getFile(path).isEndUnproven() && cluster.isFullyReplicated(path));
    }

    @Test
    void sendsNoSealAndNoNewVersionToALostReplica() throws IOException {
        ByteString backup = writeAfterBackup();
        Set<ChunkId> lostChunkIds = listReportedChunkIds();
        List<ReportCommand> commands = new ArrayList<>();
        commandRewriter = command -> commands.add(command.build());

        restoreBackup(backup);

        assertSalvaged();
        assertThat(listReportedChunkIds()).containsAll(lostChunkIds);
        assertThat(commands.stream().flatMap(command -> command.getSealsList().stream()))
                .allMatch(seal -> seal.getStartOffset() == seal.getEndOffset());
        assertThat(commands.stream().flatMap(command -> command.getFencesList().stream()))
                .allMatch(fence -> ChunkVersion.of(fence.getVersion()).getGeneration() == 0);
    }

    @Test
    void deletesUnknownReplicasOnlyAfterEveryServerHasReturned() throws IOException {
        ByteString backup = writeAfterBackup();
        startRestore(backup);
        SimulatedChunkServer server = cluster.getChunkServers().getFirst();
        server.crashProcess();
        runForSeconds(3 * SETTINGS.deadServerTimeout().toSeconds());

        assertThat(getStatus().getStorage().getSalvage().getCause())
                .contains(server.getHost().getName());
        assertThat(getStatus().getAlertsList())
                .anyMatch(alert -> alert.getKind().equals("salvage_pending"));
        assertThatThrownBy(this::deleteUnknownReplicas)
                .hasMessageContaining(server.getHost().getName());

        server.startProcess();
        waitForSalvage();
        deleteUnknownReplicas();
        runForSeconds(30);
        assertSalvaged();
        assertThat(getStatus().getAlertsList()).extracting(Alert::getKind).containsExactly("expiry_suspended");
        assertThat(new ReplicaInspector(cluster, (_, _, _) -> {}).findDeviation())
                .isEmpty();
        assertThat(cluster.getCommittedState().getSalvagedRanges().isEmpty()).isTrue();
    }

    /** Every metadata server crashes as the first edit of that kind commits. */
    @ParameterizedTest
    @EnumSource(names = {"CREATE_SALVAGED_FILE", "RESERVE_SALVAGE_CHUNKS", "FINISH_SALVAGE"})
    void resumesAfterACrashAtEachEdit(Edit.OperationCase operation) throws IOException {
        ByteString backup = writeAfterBackup();
        List<Edit> edits = new ArrayList<>();
        cluster.observeEdits((edit, _) -> edits.add(edit));
        startRestore(backup);
        cluster.waitUntil(() -> edits.stream().anyMatch(edit -> edit.getOperationCase() == operation));

        cluster.getServers().forEach(SimulatedNode::cutPower);
        cluster.getServers().forEach(SimulatedNode::startProcess);
        runForSeconds(5);
        waitForSalvage();

        assertSalvaged();
    }

    @Test
    void nextLeaderDeletesTheCopiesOfAnUnfinishedSalvage() throws IOException {
        startRestore(writeAfterBackup());
        long fileId = cluster.getFile(PATH).id();
        cluster.waitUntil(() -> cluster.getFile(PATH).getSalvage().getChunkCount() > 0);
        var chunkId = new ChunkId(fileId, cluster.getFile(PATH).getSalvage().getFirstChunkIndex());
        cluster.waitUntil(() -> !cluster.listSealedReplicaHolders(chunkId).isEmpty());

        cluster.crashLeader().startProcess();
        runForSeconds(5);
        waitForSalvage();
        runForSeconds(15);

        assertSalvaged();
        assertThat(listReportedChunkIds()).doesNotContain(chunkId);
    }

    @Test
    void salvagesNothingTwiceAfterRestartsOrARestoreOfALaterBackup() throws IOException {
        restoreBackup(writeAfterBackup());
        String path = Iterables.getOnlyElement(readSalvagedFiles().keySet());
        cluster.waitForResult(client.getAsyncClient().deletePathPermanently(path, false));
        runForSeconds(5);

        cluster.getServers().forEach(SimulatedNode::restartProcess);
        runForSeconds(5);
        waitForSalvage();
        restoreBackup(cluster.takeBackup());

        assertThat(readSalvagedFiles()).isEmpty();
        assertThat(client.readFile(PATH)).isEqualTo(writtenBytes);
    }

    @Test
    void continuesASalvageThatABackupInterrupts() throws IOException {
        startRestore(writeAfterBackup());
        cluster.waitUntil(() ->
                cluster.listFiles().stream().anyMatch(file -> file.getSalvage().hasSource()));

        restoreBackup(cluster.takeBackup());

        assertThat(client.readFile(PATH)).isEqualTo(writtenBytes);
        // The copies that the backup does not list are salvaged too.
        assertThat(readSalvagedFiles().values()).containsOnly(ByteString.copyFrom(writtenBytes));
    }

    @Test
    void salvagesTheReplicasOfServersThatTheBackupLacksWhenTheyConnect() throws IOException {
        startCluster(1, OPTIONS.withServerCounts(1, 3));
        ByteString backup = cluster.takeBackup();
        List<SimulatedChunkServer> oldServers = cluster.getChunkServers();
        List<SimulatedChunkServer> newServers = Stream.of("rack-4", "rack-5", "rack-6")
                .map(cluster::addChunkServer)
                .toList();
        newServers.forEach(SimulatedNode::startProcess);
        oldServers.forEach(SimulatedNode::crashProcess);
        runForSeconds(5);
        byte[] bytes = cluster.generateBytes(2 * CHUNK_BYTES);
        writerClient.writeFile("/newer", bytes);
        newServers.forEach(SimulatedNode::crashProcess);
        cluster.getMetadataServers().forEach(SimulatedNode::crashProcess);
        oldServers.forEach(SimulatedNode::startProcess);
        restoreBackup(backup);
        assertThat(readSalvagedFiles()).isEmpty();

        newServers.forEach(SimulatedNode::startProcess);
        cluster.waitUntil(() -> !cluster.listFiles().isEmpty());
        assertThatThrownBy(this::deleteUnknownReplicas).hasMessageContaining("has not finished");
        waitForSalvage();

        assertThat(readSalvagedFiles().values()).containsExactly(ByteString.copyFrom(bytes));
    }

    @Test
    void putsTheBytesOfASkippedServerUnderSalvagedWhenItReturns() throws IOException {
        startCluster(1, OPTIONS.withServerCounts(1, 3).withLayout(2, 3));
        setFailed(listDisks(1), true);
        writer = writerClient.createFile(PATH);
        flushBytes(1000);
        ByteString backup = cluster.takeBackup();
        writer.closeFile();
        cluster.getMetadataServers().forEach(SimulatedNode::crashProcess);
        setFailed(listDisks(1), false);
        setFailed(listDisks(0), true);
        restoreWithoutAbsentServers(backup);
        assertThat(client.readFile(PATH)).isEmpty();

        setFailed(listDisks(0), false);
        waitForSalvage();

        assertThat(readSalvagedFiles().values()).containsExactly(ByteString.copyFrom(writtenBytes));
    }

    @Test
    void undoesRenamesAndMovesToTheTrashButNoPermanentDeletion() throws IOException {
        startRecording(1);
        flushBytes(1000);
        ByteString backup = cluster.takeBackup();
        AsyncClient asyncClient = writerClient.getAsyncClient();
        cluster.waitForResult(asyncClient.renamePath(PATH, "/renamed", false));
        flushBytes(3 * CHUNK_BYTES);
        cluster.waitForResult(asyncClient.deletePath("/renamed", false));
        writerClient.writeFile("/secret", cluster.generateBytes(1000));
        cluster.waitForResult(asyncClient.deletePathPermanently("/secret", false));
        runForSeconds(5);

        restoreBackup(backup);

        assertThat(client.readFile(PATH)).isEqualTo(writtenBytes);
        assertThat(readSalvagedFiles()).isEmpty();
    }

    /** The recovery cuts unflushed bytes that a stale replica keeps, and the next lease writes other bytes at their offsets. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsTheBytesOfTwoLeasesApart(boolean isRecoveringAtBackup) throws IOException {
        startRecording(1);
        flushBytes(1000);
        ByteString backup = cluster.takeBackup();
        byte[] cutBytes = cluster.generateBytes(128 << 10);
        writer.writeBytes(Bytes.concat(cutBytes, new byte[1]));
        runForSeconds(3);
        SimulatedChunkServer staleServer = cluster.getPipeline(PATH).getLast();
        writerClient.crashProcess();
        staleServer.crashProcess();
        client = cluster.createClient();
        CompletableFuture<Long> recovery = client.getAsyncClient().recoverLease(PATH);
        cluster.waitUntil(() -> cluster.getFile(PATH).isRecovering());
        backup = isRecoveringAtBackup ? cluster.takeBackup() : backup;
        assertThat(cluster.waitForResult(recovery)).isEqualTo(1000);
        byte[] appendedBytes = cluster.generateBytes(2 * CHUNK_BYTES);
        writer = client.appendFile(PATH);
        writer.writeBytes(appendedBytes);
        writer.closeFile();
        cluster.getMetadataServers().forEach(SimulatedNode::crashProcess);
        staleServer.startProcess();

        restoreBackup(backup);

        assertThat(client.readFile(PATH)).isEqualTo(writtenBytes);
        assertThat(readSalvagedFiles().values())
                .containsExactly(ByteString.copyFrom(cutBytes), ByteString.copyFrom(appendedBytes));
    }

    @Test
    void fencesTheWriterAndKeepsItsLastAcknowledgedFlush() throws IOException {
        startRecording(1);
        flushBytes(1000);
        runForSeconds(1);
        cluster.restoreBackup(cluster.takeBackup());
        cluster.isolateNode(cluster.getMetadataServers().getFirst());
        flushBytes(1000);
        cluster.removePartitions();

        assertThat(readRecoveredFile()).isEqualTo(writtenBytes);
        assertThatThrownBy(() -> flushBytes(1000)).isInstanceOf(LeaseLostException.class);
    }

    @Test
    void followerReadsTheSalvagedBytes() throws IOException {
        startRestore(writeAfterBackup());
        AsyncReader reader = cluster.waitForResult(client.getAsyncClient().openPrefix(PATH));

        assertThat(cluster.waitForResult(reader.waitForData(writtenBytes.length - 1)))
                .isEqualTo(writtenBytes.length);
        waitForSalvage();
        deleteUnknownReplicas();
        runForSeconds(15);

        var buffer = ByteBuffer.allocate(writtenBytes.length);
        cluster.waitForResult(reader.read(0, buffer));
        assertThat(buffer.array()).isEqualTo(writtenBytes);
    }

    @Test
    void waitsWithAlertWhileAFileHasTheNameOfTheDirectory() throws IOException {
        startRecording(1);
        writerClient.writeFile("/salvaged", new byte[1]);
        ByteString backup = closeAndBackUp();
        writerClient.writeFile("/newer", new byte[1]);
        startRestore(backup);
        runForSeconds(10);
        assertThatThrownBy(this::deleteUnknownReplicas).hasMessageContaining("/salvaged is not a directory");

        cluster.waitForResult(client.getAsyncClient().renamePath("/salvaged", "/other", false));
        waitForSalvage();

        assertThat(readSalvagedFiles()).hasSize(1);
    }

    @Test
    void tokenOfAnotherDirectoryCannotReadSalvagedFiles() throws IOException {
        restoreBackup(writeAfterBackup());
        Token token = cluster.waitForResult(
                client.getAsyncClient().createToken("viewer", Set.of(Permission.READ), List.of(PATH)));
        SimulatedClient viewer = cluster.createClient(config -> config.withToken(token));
        String path = Iterables.getOnlyElement(readSalvagedFiles().keySet());

        assertThat(viewer.readFile(PATH)).isEqualTo(writtenBytes);
        assertThatThrownBy(() -> viewer.readFile(path)).isInstanceOf(PermissionDeniedException.class);
    }

    /** After the backup, the recording grows by several chunks and stays open, and a newer file gets the same bytes. */
    private ByteString writeAfterBackup() throws IOException {
        startRecording(1);
        flushBytes(1000);
        ByteString backup = cluster.takeBackup();
        flushBytes(5 * CHUNK_BYTES);
        writerClient.writeFile("/newer", writtenBytes);
        runForSeconds(5);
        return backup;
    }

    private void assertSalvaged() throws IOException {
        assertThat(client.readFile(PATH)).isEqualTo(writtenBytes);
        assertThat(cluster.getFile(PATH).isEndUnproven()).isTrue();
        assertThat(readSalvagedFiles().values()).containsExactly(ByteString.copyFrom(writtenBytes));
    }

    private Set<ChunkId> listReportedChunkIds() {
        return cluster.getChunkServers().stream()
                .flatMap(server -> server.getReportedReplicas().keySet().stream())
                .collect(Collectors.toSet());
    }
}
