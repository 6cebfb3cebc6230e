package io.leasefs.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.disk.ResourceLimitException;
import io.leasefs.protocol.wire.AdminRequest;
import io.leasefs.protocol.wire.Empty;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.testkit.Envelope;
import io.leasefs.testkit.MessageRule;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.servers.ClusterOptions;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A file that was open at the backup gets its flushed bytes back, or waits. */
class RestoreTest extends RestoreFixture {
    @Test
    void recoversSealedReplicasOnDisksThatReturnLate() throws IOException {
        startCluster(1, ClusterOptions.DEFAULT.withLayout(2, 6));
        setFailed(listDisks(1), true);
        writer = writerClient.createFile(PATH);
        flushBytes(1000);
        ByteString backup = cluster.takeBackup();
        closeAndBackUp();
        setFailed(listDisks(1), false);
        setFailed(listDisks(0), true);

        cluster.restoreBackup(backup);
        runForSeconds(20);
        listDisks(0).forEach(disk -> disk.setFailed(false));

        assertThat(readRecoveredFile()).isEqualTo(writtenBytes);
    }

    @Test
    void waitsForDeadServersToWhichTheLostLogMovedAChunk() throws IOException {
        startRecording(1);
        flushBytes(1000);
        ByteString backup = cluster.takeBackup();
        closeAndBackUp();
        var chunkId = new ChunkId(cluster.getFile(PATH).id(), 0);
        List<SimulatedChunkServer> members = cluster.listSealedReplicaHolders(chunkId);
        client = cluster.createClient();
        replaceHolders(chunkId);
        List<SimulatedChunkServer> holders = cluster.listSealedReplicaHolders(chunkId);
        holders.forEach(SimulatedNode::crashProcess);
        assertThat(holders).doesNotContainAnyElementsOf(members);

        cluster.restoreBackup(backup);
        runForSeconds(5);
        runAdminCommand(AdminRequest.newBuilder().setAcceptMetadataLoss(Empty.getDefaultInstance()));
        runAdminCommand(AdminRequest.newBuilder().setDeclareSilentServersDead(Empty.getDefaultInstance()));
        runForSeconds(20);
        holders.forEach(SimulatedNode::startProcess);

        assertThat(readRecoveredFile()).isEqualTo(writtenBytes);
    }

    @Test
    void recoversChunksThatWereAddedAfterTheBackup() throws IOException {
        startRecording(1);
        flushBytes(1000);
        ByteString backup = cluster.takeBackup();
        flushBytes(10 * CHUNK_BYTES);
        writer.closeFile();

        restoreBackup(backup);

        assertThat(readRecoveredFile()).isEqualTo(writtenBytes);
    }

    /** The writer seals its first chunk within a flush. The members miss that seal, and hold the rest of the flush. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void acceptedLossEndsAtAFlushPointIfTheRestoreKeptALongerReplica(boolean isTailIntact) throws IOException {
        startRecording(1);
        flushBytes(1000);
        byte[] expectedBytes = writtenBytes;
        List<SimulatedChunkServer> pipeline = cluster.getPipeline(PATH);
        // The first batch of 128 KiB is sent and acknowledged without a flush.
        writeBytes(140_000);
        runForSeconds(3);
        MessageRule acknowledgements = cluster.getNetwork().holdMessages(Messages.ACKNOWLEDGEMENT);
        CompletableFuture<Long> flush = writer.getAsyncWriter().flush();
        cluster.runFor(Duration.ofMillis(50));
        pipeline.forEach(SimulatedNode::cutPower);
        cluster.getNetwork().dropMessages(Messages.ACKNOWLEDGEMENT.and(Messages.matchSource(pipeline.getFirst())));
        acknowledgements.removeRule();
        cluster.waitForResult(flush);
        runForSeconds(1);
        assertThat(cluster.getFile(PATH).extents().getLength())
                .isStrictlyBetween((long) expectedBytes.length, (long) writtenBytes.length);
        ByteString backup = cluster.takeBackup();
        writerClient.crashProcess();
        cluster.getChunkServers().forEach(SimulatedNode::crashProcess);
        if (isTailIntact) {
            expectedBytes = writtenBytes;
        } else {
            pipeline.forEach(server ->
                    flipBit(server, (int) cluster.getFile(PATH).extents().getLength() + 100));
        }

        cluster.restoreBackup(backup);
        pipeline.forEach(SimulatedNode::startProcess);
        runForSeconds(5);
        client = cluster.createClient();
        runAdminCommand(AdminRequest.newBuilder().setAcceptMetadataLoss(Empty.getDefaultInstance()));
        runForSeconds(10);
        runAdminCommand(AdminRequest.newBuilder().setDeclareSilentServersDead(Empty.getDefaultInstance()));
        runForSeconds(10);
        acceptDataLoss();

        assertThat(client.getStatus(PATH).length()).isEqualTo(expectedBytes.length);
        assertThat(client.readFile(PATH)).isEqualTo(expectedBytes);
    }

    @Test
    void asksAgainForSealedReplicasAfterReadErrors() throws IOException {
        startRecording(1);
        flushBytes(1000);
        ByteString backup = cluster.takeBackup();
        closeAndBackUp();
        cluster.getChunkServers().forEach(SimulatedNode::restartProcess);
        runForSeconds(5);
        listDisks(0).forEach(disk -> disk.setOpenFault(_ -> new ResourceLimitException("too many open files")));

        cluster.restoreBackup(backup);
        runForSeconds(10);
        listDisks(0).forEach(disk -> disk.setOpenFault(_ -> null));

        assertThat(readRecoveredFile()).isEqualTo(writtenBytes);
    }

    @Test
    void waitsWithAlertIfEveryMemberOfARestoredChunkIsDestroyed() throws IOException {
        startCluster(1, OPTIONS.withServerCounts(1, 6));
        writer = writerClient.createFile(PATH);
        flushBytes(1000);
        ByteString backup = cluster.takeBackup();
        List<SimulatedChunkServer> pipeline = cluster.getPipeline(PATH);
        writerClient.crashProcess();
        cluster.getMetadataServers().forEach(SimulatedNode::crashProcess);
        replaceDisks(pipeline);

        cluster.restoreBackup(backup);
        runForSeconds(60);

        assertThat(cluster.isFileClosed(PATH)).isFalse();
        client = cluster.createClient();
        assertThat(getStatus().getAlertsList())
                .anyMatch(alert -> alert.getCause().contains("No pipeline member"));
        acceptDataLoss();
        assertThat(client.readFile(PATH)).isEmpty();
    }

    @Test
    void waitsIfEveryHolderOfAMovedChunkIsDestroyed() throws IOException {
        startRecording(1);
        flushBytes(1000);
        ByteString backup = requestBackup();
        closeAndBackUp();
        var chunkId = new ChunkId(cluster.getFile(PATH).id(), 0);
        client = cluster.createClient();
        replaceHolders(chunkId);
        List<SimulatedChunkServer> holders = cluster.listSealedReplicaHolders(chunkId);
        cluster.getMetadataServers().forEach(SimulatedNode::crashProcess);
        replaceDisks(holders);

        cluster.restoreBackup(backup);
        runForSeconds(60);

        assertThat(cluster.isFileClosed(PATH)).isFalse();
    }

    /** The holders are new servers, so every member of every open chunk answers, and only the flush point shows the loss. */
    @Test
    void waitsWithAlertIfOnlyTheNewHoldersOfAMovedChunkAreDestroyed() throws IOException {
        startCluster(1, OPTIONS.withServerCounts(1, 3));
        writer = writerClient.createFile(PATH);
        flushBytes(1000);
        ByteString backup = requestBackup();
        closeAndBackUp();
        List<SimulatedChunkServer> holders = Stream.of("rack-4", "rack-5", "rack-6")
                .map(cluster::addChunkServer)
                .toList();
        holders.forEach(SimulatedNode::startProcess);
        runForSeconds(5);
        client = cluster.createClient();
        replaceHolders(new ChunkId(cluster.getFile(PATH).id(), 0));
        cluster.getMetadataServers().forEach(SimulatedNode::crashProcess);
        replaceDisks(holders);

        cluster.restoreBackup(backup);
        runForSeconds(60);

        assertThat(cluster.isFileClosed(PATH)).isFalse();
        client = cluster.createClient();
        assertThat(getStatus().getAlertsList())
                .anyMatch(alert -> alert.getCause().contains("hold 0 bytes, but 1000 bytes were flushed"));
    }

    @Test
    void waitsWithAlertIfEveryMemberHasLostTheDiskOfARestoredChunk() throws IOException {
        startCluster(1, OPTIONS.withServerCounts(1, 3).withLayout(2, 3));
        setFailed(listDisks(1), true);
        writer = writerClient.createFile(PATH);
        flushBytes(1000);
        ByteString backup = requestBackup();
        writerClient.crashProcess();
        cluster.getMetadataServers().forEach(SimulatedNode::crashProcess);
        listDisks(1).forEach(disk -> disk.setFailed(false));
        for (SimulatedChunkServer server : cluster.getChunkServers()) {
            server.replaceDisks(List.of(server.getDisks().getFirst()));
            server.startProcess();
        }

        cluster.restoreBackup(backup);
        runForSeconds(60);

        assertThat(cluster.isFileClosed(PATH)).isFalse();
        client = cluster.createClient();
        assertThat(getStatus().getAlertsList())
                .anyMatch(alert -> alert.getCause().contains("hold 0 bytes, but 1000 bytes were flushed"));
        acceptLossOnceAllowed();
        assertThat(client.readFile(PATH)).isEmpty();
    }

    @Test
    void backupIsRefusedUntilMostRegisteredServersHaveConfirmedTheLog() throws IOException {
        startCluster(1, OPTIONS.withServerCounts(1, 6));
        List<SimulatedChunkServer> servers = cluster.getChunkServers();
        servers.forEach(SimulatedNode::crashProcess);
        cluster.getMetadataServers().forEach(SimulatedNode::restartProcess);
        servers.getFirst().startProcess();
        replaceDisks(servers.subList(1, 2));
        runForSeconds(2);

        assertThatThrownBy(this::requestBackup).hasMessageContaining("only 1 of 5 chunk servers have confirmed");

        servers.subList(2, 4).forEach(SimulatedNode::startProcess);
        assertThat(requestBackup()).isNotEmpty();
    }

    /** A client that lacks memory sends its unfinished batches, so the next flush has a packet of its own. */
    @ParameterizedTest
    @CsvSource({"1000, false", "40000, false", "1000, true"})
    void keepsFlushThatAnEmptyPacketMarked(int byteCount, boolean isMoved) throws IOException {
        startCluster(1, OPTIONS);
        writerClient = cluster.createClient(config -> config.withClientBufferBytes(1));
        writer = writerClient.createFile(PATH);
        writeBytes(byteCount);
        writerClient.writeFile("/other", cluster.generateBytes(1000));
        writer.flushBytes();
        ByteString backup = cluster.takeBackup();
        closeAndBackUp();
        if (isMoved) {
            client = cluster.createClient();
            replaceHolders(new ChunkId(cluster.getFile(PATH).id(), 0));
        }

        restoreBackup(backup);

        assertThat(client.readFile(PATH)).isEqualTo(writtenBytes);
    }

    @Test
    void keepsFlushThatAnEmptyPacketMarkedInTheNextChunk() throws IOException {
        breakPipelineAfterUnflushedBytes();
        MessageRule seals = cluster.getNetwork()
                .holdMessages(Envelope.matchMessage(
                        MetadataRequest.class, request -> request.getEdit().hasSealChunks()));
        writer.flushBytes();
        ByteString backup = requestBackup();
        assertThat(cluster.getFile(PATH).flushPoint()).isZero();
        seals.removeRule();
        closeAndBackUp();

        restoreBackup(backup);

        assertThat(client.readFile(PATH)).isEqualTo(writtenBytes);
    }

    /** The lost log has deleted the chunk whose only packet marked the flush, so nothing shows that the bytes were flushed. */
    @Test
    void salvagesBytesWhoseFlushAnEmptyPacketMarkedInTheNextChunk() throws IOException {
        breakPipelineAfterUnflushedBytes();
        ByteString backup = requestBackup();
        writer.flushBytes();
        closeAndBackUp();

        restoreBackup(backup);

        assertThat(client.readFile(PATH)).isEmpty();
        assertThat(cluster.getFile(PATH).isEndUnproven()).isTrue();
        assertThat(readSalvagedFiles()).hasSize(1).containsValue(ByteString.copyFrom(writtenBytes));
    }

    @Test
    void writerLogsFlushThatAnEmptyPacketMarkedInTheNextChunk() throws IOException {
        breakPipelineAfterUnflushedBytes();
        cluster.waitUntil(() -> cluster.getFile(PATH).extents().getLength() == writtenBytes.length);
        writer.flushBytes();
        cluster.runFor(Duration.ofMillis(100));
        ByteString backup = cluster.takeBackup();
        closeAndBackUp();

        restoreBackup(backup);

        assertThat(client.readFile(PATH)).isEqualTo(writtenBytes);
    }

    @Test
    void doesNotWaitForRunningServerWhoseDiskWasReplaced() throws IOException {
        startRecording(1);
        flushBytes(1000);
        ByteString backup = closeAndBackUp();
        SimulatedChunkServer server = cluster.getChunkServers().getFirst();
        server.replaceDisks(server.getDisks());
        server.startProcess();
        runForSeconds(5);

        restoreBackup(backup);

        assertThat(client.readFile(PATH)).isEqualTo(writtenBytes);
    }

    private void breakPipelineAfterUnflushedBytes() throws IOException {
        startCluster(1, OPTIONS);
        writerClient = cluster.createClient(config -> config.withClientBufferBytes(1));
        writer = writerClient.createFile(PATH);
        writeBytes(1000);
        writerClient.writeFile("/other", cluster.generateBytes(1000));
        cluster.getPipeline(PATH).getFirst().restartProcess();
    }
}
