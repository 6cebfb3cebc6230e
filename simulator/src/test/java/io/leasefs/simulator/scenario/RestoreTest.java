package io.leasefs.simulator.scenario;

import static io.leasefs.simulator.scenario.ScenarioFixture.SETTINGS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.Preconditions;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import io.leasefs.chunkserver.store.StoreType;
import io.leasefs.client.read.AsyncReader;
import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.metadata.config.MetadataSettings;
import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.ChunkVersions;
import io.leasefs.protocol.PipelineIds;
import io.leasefs.protocol.disk.ResourceLimitException;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.AdminRequest;
import io.leasefs.protocol.wire.ChunkList;
import io.leasefs.protocol.wire.ClusterStatus;
import io.leasefs.protocol.wire.Empty;
import io.leasefs.protocol.wire.FileHealth;
import io.leasefs.protocol.wire.ListChunks;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.ReadBackup;
import io.leasefs.protocol.wire.ReadRequest;
import io.leasefs.protocol.wire.ReportCommand;
import io.leasefs.protocol.wire.ReportMessage;
import io.leasefs.testkit.Envelope;
import io.leasefs.testkit.ExpectedFailure;
import io.leasefs.testkit.MessageRewriter;
import io.leasefs.testkit.MessageRule;
import io.leasefs.testkit.SimulatedDisk;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.servers.ClusterOptions;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore destroys no byte, so that backups can be restored in any order. */
@ParameterizedClass
@EnumSource(StoreType.class)
class RestoreTest {
    private static final String PATH = "/recording";
    private static final int CHUNK_BYTES = 150_000;
    private static final int PATTERN_BYTES = 32;
    private static final int LONG_CHUNK_PACKET_BYTES = 8000;
    private static final ClusterOptions OPTIONS = ClusterOptions.DEFAULT.withSettings(
            new MetadataSettings(
                    CHUNK_BYTES,
                    SETTINGS.leaseTimeout(),
                    SETTINGS.deadServerTimeout(),
                    SETTINGS.partitionHoldTimeout()),
            ClusterOptions.DEFAULT.chunkServerSettings());

    @Parameter
    StoreType storeType;

    private SimulatedCluster cluster;
    private SimulatedClient client;
    private SimulatedClient writerClient;
    private SimulatedClient.BlockingWriter writer;
    private byte[] writtenBytes = {};
    private boolean areSealsLost;
    private Consumer<ReportCommand.Builder> commandRewriter = _ -> {};
    private Consumer<ReportMessage.Builder> messageRewriter = _ -> {};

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
    @ExpectedFailure("A restore does not recover the chunks that were added to a file after the backup")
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
    @Test
    void acceptedLossEndsAtAFlushPointIfTheRestoreKeptALongerReplica() throws IOException {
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

        cluster.restoreBackup(backup);
        pipeline.forEach(SimulatedNode::startProcess);
        runForSeconds(5);
        client = cluster.createClient();
        runAdminCommand(AdminRequest.newBuilder().setAcceptMetadataLoss(Empty.getDefaultInstance()));
        runForSeconds(10);
        runAdminCommand(AdminRequest.newBuilder().setDeclareSilentServersDead(Empty.getDefaultInstance()));
        runForSeconds(10);
        runAdminCommand(AdminRequest.newBuilder().setAcceptDataLossPath(PATH));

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

    /** With {@code isMostlyDamaged}, each packet is intact in one replica only. */
    @ParameterizedTest
    @CsvSource({"1000, 3, false", "40000, 3, false", "10000, 9, true"})
    void mergesSealedReplicasThatAreDamagedInDifferentPackets(int packetBytes, int packetCount, boolean isMostlyDamaged)
            throws IOException {
        startRecording(1);
        for (int index = 0; index < packetCount; index++) {
            flushBytes(packetBytes);
        }
        ByteString backup = cluster.takeBackup();
        List<SimulatedChunkServer> pipeline = cluster.getPipeline(PATH);
        closeAndBackUp();
        for (int index = 0; index < packetCount; index++) {
            flipBit(pipeline.get(index % 3), index * packetBytes);
            if (isMostlyDamaged) {
                flipBit(pipeline.get((index + 1) % 3), index * packetBytes);
            }
        }

        restoreBackup(backup);

        assertThat(client.readFile(PATH)).isEqualTo(writtenBytes);
    }

    @Test
    void waitsIfTheLastPacketOfEverySealedReplicaIsDamaged() throws IOException {
        startRecording(1);
        flushBytes(1000);
        ByteString backup = cluster.takeBackup();
        flushBytes(1000);
        List<SimulatedChunkServer> pipeline = cluster.getPipeline(PATH);
        closeAndBackUp();
        pipeline.forEach(server -> flipBit(server, 1000));

        cluster.restoreBackup(backup);
        runForSeconds(30);

        assertThat(cluster.isFileClosed(PATH)).isFalse();
        client = cluster.createClient();
        runAdminCommand(AdminRequest.newBuilder().setAcceptDataLossPath(PATH));
        assertThat(client.readFile(PATH)).isEqualTo(Arrays.copyOf(writtenBytes, 1000));
    }

    @Test
    void recoversFromUnsealedReplicasIfTheOnlySealedOneIsDamaged() throws IOException {
        startCluster(1, OPTIONS.withServerCounts(1, 3));
        writer = writerClient.createFile(PATH);
        flushBytes(1000);
        ByteString backup = cluster.takeBackup();
        List<SimulatedChunkServer> pipeline = cluster.getPipeline(PATH);
        pipeline.subList(1, 3).forEach(SimulatedNode::crashProcess);
        closeAndBackUp();
        flipBit(pipeline.getFirst(), 0);

        cluster.restoreBackup(backup);
        pipeline.subList(1, 3).forEach(SimulatedNode::startProcess);

        assertThat(readRecoveredFile()).isEqualTo(writtenBytes);
    }

    @Test
    void mergesDamagedSealedAndUnsealedReplicas() throws IOException {
        OpenChunkBackup chunk = sealOnTheHeadAlone(2);
        flipBit(chunk.pipeline().getFirst(), 1000);

        restoreWithDamagedUnsealedReplicas(chunk, 0);

        assertThat(readRecoveredFile()).isEqualTo(writtenBytes);
    }

    @Test
    void asksAgainForSealedReplicaBesideUnsealedOnesAfterReadError() throws IOException {
        OpenChunkBackup chunk = sealOnTheHeadAlone(30);
        byte[] pattern = Arrays.copyOfRange(writtenBytes, 15_000, 15_000 + PATTERN_BYTES);
        SimulatedChunkServer head = chunk.pipeline().getFirst();
        SimulatedDisk disk = ScenarioFixture.getDisk(head);
        String path = ScenarioFixture.findStoredBytes(head, pattern).orElseThrow();
        byte[] storedBytes = disk.readFile(path);
        disk.makeSectorUnreadable(path, Bytes.indexOf(storedBytes, pattern));
        restoreWithDamagedUnsealedReplicas(chunk, 15_000);
        runForSeconds(10);
        assertThat(cluster.isFileClosed(PATH)).isFalse();

        // The mark as corrupt may have renamed the file. A write makes its sectors readable again.
        try (var file = disk.mountDisk()
                .openFile(ScenarioFixture.findStoredBytes(head, pattern).orElseThrow())) {
            int position = Bytes.indexOf(storedBytes, pattern) - 512;
            file.writeBytes(position, ByteBuffer.wrap(storedBytes, position, 1024));
        }

        assertThat(readRecoveredFile()).isEqualTo(writtenBytes);
    }

    @Test
    void acceptedLossIgnoresSealedReplicaOfDestroyedServer() throws IOException {
        OpenChunkBackup chunk = sealOnTheHeadAlone(3);
        chunk.pipeline().forEach(server -> flipBit(server, 2000));
        restoreWithDamagedUnsealedReplicas(chunk, 1000);
        runForSeconds(10);
        replaceDisks(chunk.pipeline().subList(0, 1));
        runForSeconds(10);

        client = cluster.createClient();
        runAdminCommand(AdminRequest.newBuilder().setAcceptDataLossPath(PATH));

        assertThat(client.getStatus(PATH).length()).isEqualTo(1000);
    }

    @Test
    void acceptedLossCountsSealedReplicaOfRestartedServer() throws IOException {
        OpenChunkBackup chunk = sealOnTheHeadAlone(3);
        chunk.pipeline().forEach(server -> flipBit(server, 2000));
        restoreWithDamagedUnsealedReplicas(chunk, 1000);
        runForSeconds(8);
        chunk.pipeline().getFirst().restartProcess();
        runForSeconds(4);

        client = cluster.createClient();
        runAdminCommand(AdminRequest.newBuilder().setAcceptDataLossPath(PATH));

        assertThat(client.getStatus(PATH).length()).isEqualTo(2000);
    }

    @Test
    void acceptedLossCountsUnsealedReplicaBesideHungSealedHolder() throws IOException {
        startCluster(1, OPTIONS.withServerCounts(1, 3));
        writer = writerClient.createFile(PATH);
        flushBytes(1000);
        flushBytes(1000);
        flushBytes(1000);
        ByteString backup = cluster.takeBackup();
        List<SimulatedChunkServer> pipeline = cluster.getPipeline(PATH);
        pipeline.getLast().crashProcess();
        closeAndBackUp();
        pipeline.forEach(server -> flipBit(server, 2000));
        pipeline.subList(0, 2).forEach(server -> flipBit(server, 1000));
        cluster.restoreBackup(backup);
        pipeline.getLast().startProcess();
        runForSeconds(10);
        pipeline.get(1).pauseProcess();
        runForSeconds(6);
        client = cluster.createClient();
        runAdminCommand(AdminRequest.newBuilder().setDeclareSilentServersDead(Empty.getDefaultInstance()));
        pipeline.getFirst().restartProcess();
        runForSeconds(5);

        runAdminCommand(AdminRequest.newBuilder().setAcceptDataLossPath(PATH));

        assertThat(client.getStatus(PATH).length()).isEqualTo(2000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void acceptedLossCountsUnsealedReplicasIfTheOnlySealedHolderFails(boolean isDestroyed) throws IOException {
        OpenChunkBackup chunk = sealOnTheHeadAlone(3);
        chunk.pipeline().forEach(server -> flipBit(server, 2000));
        SimulatedChunkServer head = chunk.pipeline().getFirst();
        MessageRule answers = cluster.getNetwork().dropMessages(Messages.FENCE_RESULT.and(Messages.matchSource(head)));
        cluster.restoreBackup(chunk.backup());
        chunk.pipeline().subList(1, 3).forEach(SimulatedNode::startProcess);
        cluster.waitUntil(() -> answers.getMatchCount() > 0);
        head.crashProcess();
        answers.removeRule();
        if (isDestroyed) {
            replaceDisks(List.of(head));
        }
        runForSeconds(6);
        client = cluster.createClient();
        runAdminCommand(AdminRequest.newBuilder().setDeclareSilentServersDead(Empty.getDefaultInstance()));
        runForSeconds(5);

        runAdminCommand(AdminRequest.newBuilder().setAcceptDataLossPath(PATH));

        assertThat(client.getStatus(PATH).length()).isEqualTo(2000);
    }

    @Test
    void acceptedLossWaitsForSilentSealedHolderOutsideThePipeline() throws IOException {
        startCluster(1, OPTIONS.withServerCounts(1, 4));
        writer = writerClient.createFile(PATH);
        for (int index = 0; index < 3; index++) {
            flushBytes(1000);
        }
        ByteString backup = cluster.takeBackup();
        List<SimulatedChunkServer> pipeline = cluster.getPipeline(PATH);
        pipeline.getLast().crashProcess();
        closeAndBackUp();
        var chunkId = new ChunkId(cluster.getFile(PATH).id(), 0);
        runForSeconds(3 * SETTINGS.deadServerTimeout().toSeconds());
        SimulatedChunkServer copyHolder = cluster.listSealedReplicaHolders(chunkId).stream()
                .filter(server -> !pipeline.contains(server))
                .findAny()
                .orElseThrow();
        flipBit(copyHolder, 2000);
        pipeline.forEach(server -> flipBit(server, 1000));
        pipeline.forEach(server -> flipBit(server, 2000));
        cluster.restoreBackup(backup);
        pipeline.getLast().startProcess();
        runForSeconds(10);
        copyHolder.crashProcess();
        runForSeconds(3);
        client = cluster.createClient();

        assertThatThrownBy(() -> runAdminCommand(AdminRequest.newBuilder().setAcceptDataLossPath(PATH)))
                .hasMessageContaining(copyHolder.getHost().getName());

        copyHolder.startProcess();
        runForSeconds(5);
        runAdminCommand(AdminRequest.newBuilder().setAcceptDataLossPath(PATH));
        assertThat(client.getStatus(PATH).length()).isEqualTo(2000);
    }

    @Test
    void acceptedLossCountsSealedReplicaOnADiskThatHasReturned() throws IOException {
        OpenChunkBackup chunk = sealOnTheHeadAlone(3);
        chunk.pipeline().forEach(server -> flipBit(server, 2000));
        restoreWithDamagedUnsealedReplicas(chunk, 1000);
        runForSeconds(8);
        SimulatedChunkServer head = chunk.pipeline().getFirst();
        ScenarioFixture.getDisk(head).setFailed(true);
        cluster.waitUntil(() -> head.getReportedReplicas().isEmpty(), Duration.ofMinutes(5));
        runForSeconds(2);
        ScenarioFixture.getDisk(head).setFailed(false);
        cluster.waitUntil(() -> !head.getReportedReplicas().isEmpty(), Duration.ofMinutes(5));
        runForSeconds(1);

        client = cluster.createClient();
        runAdminCommand(AdminRequest.newBuilder().setAcceptDataLossPath(PATH));

        assertThat(client.getStatus(PATH).length()).isEqualTo(2000);
    }

    /** The head's answer to a pipeline fence arrives after a restart of another member has started a new sealed query. */
    @Test
    void lateAnswerAboutThePipelineDoesNotReplaceASealedOne() throws IOException {
        startCluster(1, OPTIONS.withServerCounts(1, 3));
        writer = writerClient.createFile(PATH);
        for (int index = 0; index < 3; index++) {
            flushBytes(1000);
        }
        ByteString backup = cluster.takeBackup();
        List<SimulatedChunkServer> pipeline = cluster.getPipeline(PATH);
        pipeline.getLast().crashProcess();
        closeAndBackUp();
        pipeline.forEach(server -> flipBit(server, 2000));
        pipeline.subList(1, 3).forEach(server -> flipBit(server, 1000));
        var fromHead = Messages.FENCE_RESULT.and(Messages.matchSource(pipeline.getFirst()));
        var isAbsent = Messages.matchReport(message -> message.getFenceResults().getResultsList().stream()
                .anyMatch(result -> result.getChunkIndex() == 0 && !result.getIsPresent()));
        MessageRule lateAnswer = cluster.getNetwork().holdMessages(fromHead.and(isAbsent));
        cluster.restoreBackup(backup);
        pipeline.getLast().startProcess();
        cluster.waitUntil(() -> lateAnswer.getMatchCount() > 0);
        MessageRule sealedFence = cluster.getNetwork()
                .holdMessages(Messages.matchCommand(command -> command.getFencesList().stream()
                                .anyMatch(fence -> fence.getPipelineId() == PipelineIds.MATCH_BY_VERSION))
                        .and(envelope -> envelope.destination()
                                .equals(pipeline.getFirst().getHost())));
        pipeline.get(1).restartProcess();
        cluster.waitUntil(() -> sealedFence.getMatchCount() > 0);
        cluster.runFor(Duration.ofMillis(300));
        lateAnswer.removeRule();
        cluster.runFor(Duration.ofMillis(100));
        sealedFence.removeRule();
        runForSeconds(10);

        client = cluster.createClient();
        runAdminCommand(AdminRequest.newBuilder().setAcceptDataLossPath(PATH));

        assertThat(client.getStatus(PATH).length()).isEqualTo(2000);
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
        runAdminCommand(AdminRequest.newBuilder().setAcceptDataLossPath(PATH));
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

    /** Closes a file of {@code packetCount} packets of 1,000 bytes after a backup, while two members are down. */
    private OpenChunkBackup sealOnTheHeadAlone(int packetCount) throws IOException {
        startCluster(1, OPTIONS.withServerCounts(1, 3));
        writer = writerClient.createFile(PATH);
        for (int index = 0; index < packetCount; index++) {
            flushBytes(1000);
        }
        var chunk = new OpenChunkBackup(cluster.takeBackup(), cluster.getPipeline(PATH));
        chunk.pipeline().subList(1, 3).forEach(SimulatedNode::crashProcess);
        closeAndBackUp();
        return chunk;
    }

    private void restoreWithDamagedUnsealedReplicas(OpenChunkBackup chunk, int damagedOffset) throws IOException {
        chunk.pipeline().subList(1, 3).forEach(server -> flipBit(server, damagedOffset));
        cluster.restoreBackup(chunk.backup());
        chunk.pipeline().subList(1, 3).forEach(SimulatedNode::startProcess);
    }

    @ParameterizedTest
    @CsvSource({"0, true", "1000, false"})
    void rolledBackReplicasDoNotShortenADamagedSealedOne(int damagedOffset, boolean isRecoverable) throws IOException {
        startCluster(1, OPTIONS.withServerCounts(1, 3));
        writer = writerClient.createFile(PATH);
        flushBytes(1000);
        List<SimulatedChunkServer> pipeline = cluster.getPipeline(PATH);
        var snapshots = pipeline.stream()
                .map(server -> ScenarioFixture.getDisk(server).takeSnapshot())
                .toList();
        flushBytes(1000);
        ByteString backup = cluster.takeBackup();
        closeAndBackUp();
        flipBit(pipeline.getFirst(), damagedOffset);
        for (int index = 1; index < 3; index++) {
            pipeline.get(index).crashProcess();
            ScenarioFixture.getDisk(pipeline.get(index)).restoreSnapshot(snapshots.get(index));
        }

        cluster.restoreBackup(backup);
        pipeline.subList(1, 3).forEach(SimulatedNode::startProcess);
        runForSeconds(60);

        assertThat(cluster.isFileClosed(PATH)).isEqualTo(isRecoverable);
        if (isRecoverable) {
            assertThat(readRecoveredFile()).isEqualTo(writtenBytes);
        }
    }

    @Test
    void findsShortPacketBetweenTwoDamagedOnes() throws IOException {
        startRecording(1);
        flushBytes(30_000);
        flushBytes(PATTERN_BYTES);
        flushBytes(30_000);
        ByteString backup = cluster.takeBackup();
        List<SimulatedChunkServer> pipeline = cluster.getPipeline(PATH);
        closeAndBackUp();
        flipBit(pipeline.getFirst(), 0);
        flipBit(pipeline.getFirst(), 40_000);
        pipeline.subList(1, 3).forEach(server -> flipBit(server, 30_000));

        cluster.restoreBackup(backup);
        runForSeconds(60);

        assertThat(cluster.isFileClosed(PATH)).isTrue();
        assertThat(readRecoveredFile()).isEqualTo(writtenBytes);
    }

    @Test
    void mergesSealedReplicasWithUnreadablePacketsInTheMiddle() throws IOException {
        checkRestoreWithUnreadablePackets((serverIndex, packetIndex) -> packetIndex == 100 + 2 * serverIndex);
    }

    @Test
    void mergesSealedReplicasWithUnreadablePacketsAtTheEnd() throws IOException {
        checkRestoreWithUnreadablePackets((serverIndex, packetIndex) -> packetIndex == 297 + serverIndex);
    }

    @Test
    void mergesSealedReplicaBeyondALongUnreadableRange() throws IOException {
        ByteString backup = closeLongChunkAfterBackup();
        damagePackets(
                (serverIndex, packetIndex) -> serverIndex == 0
                        ? (packetIndex >= 5 && packetIndex < 199) || packetIndex == 280
                        : packetIndex >= 201 && packetIndex < 210,
                this::makeUnreadable);

        assertRestoreKeepsAllBytes(backup);
    }

    @Test
    void mergesSealedReplicaBeyondALongRangeThatIsUnreadableAtItsLoad() throws IOException {
        assumeTrue(storeType == StoreType.FILE, "the ranges are those of that store");
        checkRestoreWithUnreadablePackets((serverIndex, packetIndex) -> serverIndex == 0
                ? (packetIndex >= 5 && packetIndex < 199) || packetIndex == 280
                : packetIndex >= 201 && packetIndex < 210);
    }

    @Test
    void mergesSealedReplicasWithMoreExtentsThanASearchLists() throws IOException {
        ByteString backup = closeLongChunkAfterBackup();
        damagePackets(
                (serverIndex, packetIndex) -> serverIndex == 0
                        ? (packetIndex < 140 && packetIndex % 2 == 1) || packetIndex == 280
                        : packetIndex == 200,
                this::flipBit);

        assertRestoreKeepsAllBytes(backup);
    }

    @Test
    void mergesSealedReplicasWithUnreadableIndexes() throws IOException {
        ByteString backup = closeLongChunkAfterBackup();
        damageIndexes(cluster.getChunkServers().subList(0, 2), SimulatedDisk::makeSectorUnreadable);
        damagePackets(
                (serverIndex, packetIndex) ->
                        serverIndex == 0 ? packetIndex == 0 : packetIndex == 150 || packetIndex == 280,
                this::makeUnreadable);

        assertRestoreKeepsAllBytes(backup);
    }

    /** The check of extents after a restore also finds a damaged index. Here it has ended, so only the query can. */
    @Test
    void mergesSealedReplicasWhoseIndexesBecomeUnreadableAfterTheExtentCheck() throws IOException {
        ByteString backup = closeLongChunkAfterBackup();
        byte[] trailer = createTrailer();
        commandRewriter = ReportCommand.Builder::clearFences;
        cluster.restoreBackup(backup);
        runForSeconds(30);
        assertThat(cluster.isFileClosed(PATH)).isFalse();
        cluster.getChunkServers()
                .subList(0, 2)
                .forEach(server -> damageStoredBytes(server, trailer, SimulatedDisk::makeSectorUnreadable));
        damagePackets(
                (serverIndex, packetIndex) ->
                        serverIndex == 0 ? packetIndex == 0 : packetIndex == 150 || packetIndex == 280,
                this::makeUnreadable);

        commandRewriter = _ -> {};
        runForSeconds(120);

        assertThat(cluster.isFileClosed(PATH)).isTrue();
        assertThat(readRecoveredFile()).isEqualTo(writtenBytes);
    }

    @Test
    void recoversSealedReplicasWhoseIndexesAloneAreDamaged() throws IOException {
        ByteString backup = closeLongChunkAfterBackup();
        damageIndexes(cluster.getChunkServers(), SimulatedDisk::flipBit);

        assertRestoreKeepsAllBytes(backup);
    }

    /** A read has marked the replicas corrupt, so a scan supplies their extents. */
    @Test
    void waitsIfTheIndexAndTheLastPacketOfEverySealedReplicaAreUnreadable() throws IOException {
        ByteString backup = closeLongChunkAfterBackup();
        makeIndexesUnreadable();
        damagePackets((_, packetIndex) -> packetIndex == 299, this::makeUnreadable);
        AsyncReader reader = cluster.waitForResult(writerClient.getAsyncClient().openFile(PATH));
        var _ = reader.read(writtenBytes.length - 1, ByteBuffer.allocate(1));
        runForSeconds(10);

        cluster.restoreBackup(backup);
        runForSeconds(120);

        assertThat(cluster.isFileClosed(PATH)).isFalse();
        acceptLossOnceAllowed();
        assertThat(client.getStatus(PATH).length()).isEqualTo(299 * LONG_CHUNK_PACKET_BYTES);
    }

    @Test
    void acceptedLossWaitsForRepeatedScansOfASealedReplicaWithoutIndex() throws IOException {
        ByteString backup = closeLongChunkAfterBackup();
        makeIndexesUnreadable();
        damagePackets(
                (serverIndex, packetIndex) -> serverIndex == 0
                        ? (packetIndex >= 130 && packetIndex < 250) || packetIndex >= 252
                        : packetIndex >= 250,
                this::makeUnreadable);

        cluster.restoreBackup(backup);
        acceptLossOnceAllowed();

        assertThat(client.getStatus(PATH).length()).isEqualTo(252 * LONG_CHUNK_PACKET_BYTES);
    }

    @Test
    void acceptedLossWaitsForSealedReplicasThatCannotBeOpened() throws IOException {
        ByteString backup = closeLongChunkAfterBackup();
        listDisks(0)
                .forEach(disk -> disk.setOpenFault(
                        path -> path.equals("state") ? null : new ResourceLimitException("too many open files")));
        cluster.restoreBackup(backup);
        runForSeconds(15);
        client = cluster.createClient();

        assertThatThrownBy(() -> runAdminCommand(AdminRequest.newBuilder().setAcceptDataLossPath(PATH)))
                .hasMessageContaining("may find more packets");
    }

    private void acceptLossOnceAllowed() {
        client = cluster.createClient();
        for (int attempt = 0; attempt < 300 && !cluster.isFileClosed(PATH); attempt++) {
            runForSeconds(1);
            try {
                runAdminCommand(AdminRequest.newBuilder().setAcceptDataLossPath(PATH));
            } catch (IOException e) {
                assertThat(e).hasMessageMatching(".*(have not answered|is not stuck|may find more packets).*");
            }
        }
        assertThat(cluster.isFileClosed(PATH)).isTrue();
    }

    /** Each packet must be intact on at least one of the three servers. */
    private void checkRestoreWithUnreadablePackets(BiPredicate<Integer, Integer> isUnreadable) throws IOException {
        ByteString backup = closeLongChunkAfterBackup();
        damagePackets(isUnreadable, this::makeUnreadable);
        cluster.getChunkServers().forEach(SimulatedNode::restartProcess);

        assertRestoreKeepsAllBytes(backup);
    }

    /** Returns a backup that lists a chunk of 300 packets as open. */
    private ByteString closeLongChunkAfterBackup() throws IOException {
        startCluster(
                1,
                OPTIONS.withServerCounts(1, 3)
                        .withSettings(
                                new MetadataSettings(
                                        4 << 20,
                                        SETTINGS.leaseTimeout(),
                                        SETTINGS.deadServerTimeout(),
                                        SETTINGS.partitionHoldTimeout()),
                                OPTIONS.chunkServerSettings()));
        writer = writerClient.createFile(PATH);
        for (int packetIndex = 0; packetIndex < 300; packetIndex++) {
            flushBytes(LONG_CHUNK_PACKET_BYTES);
        }
        ByteString backup = cluster.takeBackup();
        closeAndBackUp();
        // This empties the caches. After read errors in its start, the log store would give no final answer for an
        // hour.
        cluster.getChunkServers().forEach(SimulatedNode::restartProcess);
        runForSeconds(5);
        return backup;
    }

    private interface DiskFault {
        void injectFault(SimulatedDisk disk, String path, int position);
    }

    private void makeIndexesUnreadable() throws IOException {
        damageIndexes(cluster.getChunkServers(), SimulatedDisk::makeSectorUnreadable);
    }

    /** Finds the footer of each replica by the chunk id, version and extent in its trailer. */
    private void damageIndexes(List<SimulatedChunkServer> servers, DiskFault fault) throws IOException {
        byte[] trailer = createTrailer();
        servers.forEach(server -> damageStoredBytes(server, trailer, fault));
    }

    private byte[] createTrailer() throws IOException {
        FileInode file = cluster.getFile(PATH);
        return ByteBuffer.allocate(36)
                .putLong(file.id())
                .putInt(0)
                .putLong(file.extents().getVersion(0))
                .putLong(0)
                .putLong(writtenBytes.length)
                .array();
    }

    private void makeUnreadable(SimulatedChunkServer server, int offset) {
        damageStoredBytes(
                server,
                Arrays.copyOfRange(writtenBytes, offset, offset + PATTERN_BYTES),
                SimulatedDisk::makeSectorUnreadable);
    }

    private static void damageStoredBytes(SimulatedChunkServer server, byte[] pattern, DiskFault fault) {
        String path = ScenarioFixture.findStoredBytes(server, pattern).orElseThrow();
        SimulatedDisk disk = ScenarioFixture.getDisk(server);
        fault.injectFault(disk, path, Bytes.indexOf(disk.readFile(path), pattern));
    }

    private void damagePackets(
            BiPredicate<Integer, Integer> isDamaged, BiConsumer<SimulatedChunkServer, Integer> fault) {
        for (int serverIndex = 0; serverIndex < 3; serverIndex++) {
            SimulatedChunkServer server = cluster.getChunkServers().get(serverIndex);
            for (int packetIndex = 0; packetIndex < 300; packetIndex++) {
                if (isDamaged.test(serverIndex, packetIndex)) {
                    fault.accept(server, packetIndex * LONG_CHUNK_PACKET_BYTES + LONG_CHUNK_PACKET_BYTES / 2);
                }
            }
        }
    }

    private void assertRestoreKeepsAllBytes(ByteString backup) throws IOException {
        cluster.restoreBackup(backup);
        runForSeconds(120);

        assertThat(cluster.isFileClosed(PATH)).isTrue();
        assertThat(readRecoveredFile()).isEqualTo(writtenBytes);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 6})
    void secondRestoreCopiesAFlushThatOneSealedReplicaHolds(int serverCount) throws IOException {
        startCluster(1, OPTIONS.withServerCounts(1, serverCount));
        OpenChunkBackup chunk = restoreWithFlushOnTheHeadAlone();

        cluster.restoreBackup(chunk.backup());
        cluster.waitUntil(() -> cluster.getCommittedState().getIdAllocator().getGeneration() == 2);
        cluster.waitUntil(() -> cluster.isFileClosed(PATH), Duration.ofMinutes(1));
        replaceDisks(chunk.pipeline().subList(0, 2));

        assertThat(readRecoveredFile()).isEqualTo(writtenBytes);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void secondRestoreReportsThatItsCopyWaitsForAFullServer(boolean isLossAccepted) throws IOException {
        startCluster(1, OPTIONS.withServerCounts(1, 3));
        OpenChunkBackup chunk = restoreWithFlushOnTheHeadAlone();
        SimulatedDisk disk = ScenarioFixture.getDisk(chunk.pipeline().getLast());
        disk.setCapacityBytes(
                disk.listFileSizes().values().stream().mapToLong(size -> size).sum() + 100_000);
        runForSeconds(5);

        cluster.restoreBackup(chunk.backup());
        runForSeconds(30);
        client = cluster.createClient();
        assertThat(getStatus().getAlertsList())
                .anyMatch(alert -> alert.getCause().contains("free space"));
        if (isLossAccepted) {
            runAdminCommand(AdminRequest.newBuilder().setAcceptDataLossPath(PATH));
        } else {
            disk.setCapacityBytes(1L << 40);
        }

        assertThat(readRecoveredFile()).isEqualTo(writtenBytes);
    }

    @Test
    void shortSealedReplicaDoesNotCountAfterSecondRestore() throws IOException {
        startCluster(1, OPTIONS.withServerCounts(1, 12));
        OpenChunkBackup chunk = restoreWithFlushOnTheHeadAlone();

        restoreBackup(chunk.backup());

        assertThreeHoldersStoreTheLastBytes();
    }

    @Test
    void shortSealedReplicaDoesNotCountIfItReturnsAfterSecondRestore() throws IOException {
        startCluster(1, OPTIONS.withServerCounts(1, 3));
        OpenChunkBackup chunk = restoreWithFlushOnTheHeadAlone();
        List<SimulatedChunkServer> shortHolders = chunk.pipeline().subList(1, 3);
        shortHolders.forEach(SimulatedNode::crashProcess);

        cluster.restoreBackup(chunk.backup());
        runForSeconds(5);
        client = cluster.createClient();
        runAdminCommand(AdminRequest.newBuilder().setAcceptMetadataLoss(Empty.getDefaultInstance()));
        runAdminCommand(AdminRequest.newBuilder().setDeclareSilentServersDead(Empty.getDefaultInstance()));
        runForSeconds(20);
        shortHolders.forEach(SimulatedNode::startProcess);

        assertThreeHoldersStoreTheLastBytes();
    }

    /** No recovery asks the replicas, because the last backup has the file as closed. */
    @Test
    void shortSealedReplicaDoesNotCountIfTheBackupListsItsChunkAsSealed() throws IOException {
        checkShortReplicaIsReplacedWithinAMinute(0);
    }

    @Test
    @ExpectedFailure("a short replica counts until its server has checked those of all newer files, 16 per second")
    void shortSealedReplicaDoesNotCountBehindManyNewerReplicas() throws IOException {
        checkShortReplicaIsReplacedWithinAMinute(1200);
    }

    @Test
    void reportsUncheckedReplicasUntilAShortOneIsFound() throws IOException {
        ShortReplica replica = restoreWithShortReplica(1200);
        assertThat(getStatus().getStorage().getUncheckedServerCount()).isEqualTo(3);
        assertThat(getHealth().getUncheckedChunkCount()).isPositive();
        MessageRule fences = cluster.getNetwork().dropMessages(Messages.FENCE);
        runForSeconds(120);
        assertThat(getStatus().getStorage().getUncheckedServerCount()).isOne();
        assertThat(getHealth().getUncheckedChunkCount()).isPositive();

        // The dropped fence has reset the connection, so the check starts again.
        fences.removeRule();
        runForSeconds(100);

        assertThat(getStatus().getStorage().getUncheckedServerCount()).isZero();
        assertThat(getHealth().getUncheckedChunkCount()).isZero();
        assertIsReplaced(replica);
    }

    @Test
    void restartsDoNotRepeatAFinishedCheckButARolledBackDiskDoes() throws IOException {
        ShortReplica replica = restoreWithShortReplica(400);
        var snapshot = ScenarioFixture.getDisk(replica.server()).takeSnapshot();
        runForSeconds(60);
        cluster.getChunkServers().forEach(SimulatedNode::restartProcess);
        cluster.getMetadataServers().forEach(SimulatedNode::restartProcess);
        runForSeconds(5);
        assertThat(getStatus().getStorage().getIsViewComplete()).isTrue();
        assertThat(getStatus().getStorage().getUncheckedServerCount()).isZero();

        replica.server().crashProcess();
        ScenarioFixture.getDisk(replica.server()).restoreSnapshot(snapshot);
        replica.server().startProcess();
        runForSeconds(5);

        assertThat(getStatus().getStorage().getUncheckedServerCount()).isOne();
        runForSeconds(60);
        assertThat(getStatus().getStorage().getUncheckedServerCount()).isZero();
        assertIsReplaced(replica);
    }

    @Test
    void checkOfReplicasEndsAlthoughAnIndexIsDamaged() throws IOException {
        closeLongChunkAfterBackup();
        damageIndexes(cluster.getChunkServers().subList(0, 1), SimulatedDisk::flipBit);

        restoreBackup(cluster.takeBackup());

        assertThat(getStatus().getStorage().getUncheckedServerCount()).isZero();
    }

    @Test
    void checkOfReplicasEndsAfterACopyHasReplacedAShortOneOnItsServer() throws IOException {
        startCluster(1, OPTIONS.withServerCounts(1, 3));
        OpenChunkBackup chunk = restoreWithFlushOnTheHeadAlone();
        // The extents are reported while the chunk is in recovery, and examined again after its copies.
        restoreBackup(chunk.backup());

        assertThreeHoldersStoreTheLastBytes();
        assertThat(getStatus().getStorage().getUncheckedServerCount()).isZero();
    }

    @Test
    void serverWithoutWorkingDiskHasNoUncheckedReplica() throws IOException {
        startRecording(1);
        flushBytes(1000);
        restoreBackup(closeAndBackUp());

        ScenarioFixture.getDisk(cluster.getChunkServers().getFirst()).setFailed(true);
        runForSeconds(30);

        assertThat(getStatus().getStorage().getUncheckedServerCount()).isZero();
    }

    @Test
    void fileThatIsStuckInRecoveryLeavesOtherFilesChecked() throws IOException {
        startCluster(1, OPTIONS.withServerCounts(1, 3));
        writerClient.writeFile("/other", cluster.generateBytes(1000));
        writer = writerClient.createFile(PATH);
        flushBytes(1000);
        ByteString backup = cluster.takeBackup();
        flushBytes(1000);
        closeAndBackUp();
        cluster.getChunkServers().forEach(server -> flipBit(server, 1000));
        cluster.getChunkServers().forEach(SimulatedNode::restartProcess);

        cluster.restoreBackup(backup);
        runForSeconds(30);
        client = cluster.createClient();

        assertThat(cluster.isFileClosed(PATH)).isFalse();
        assertThat(getHealth("/other").getUncheckedChunkCount()).isZero();
    }

    @Test
    void reportsUncheckedReplicasOfAChunkWithFourHolders() throws IOException {
        startCluster(1, OPTIONS.withServerCounts(1, 4));
        writerClient.writeFile(PATH, cluster.generateBytes(1000));
        runForSeconds(2);
        var chunkId = new ChunkId(cluster.getFile(PATH).id(), 0);
        SimulatedChunkServer server = cluster.listSealedReplicaHolders(chunkId).getFirst();
        server.crashProcess();
        runForSeconds(2 * SETTINGS.deadServerTimeout().toSeconds());
        rewriteReports(ReportCommand.Builder::clearDeletes, _ -> {});
        server.startProcess();
        runForSeconds(10);
        ByteString backup = cluster.takeBackup();
        rewriteReports(ReportCommand.Builder::clearDeletes, message -> {
            if (message.hasFenceResults()) {
                message.getFenceResultsBuilder().clearExtentCheckId();
            }
        });

        restoreBackup(backup);

        assertThat(cluster.listSealedReplicaHolders(chunkId)).hasSize(4);
        assertThat(getHealth().getUncheckedChunkCount()).isOne();
    }

    @Test
    void replicasOnAServerOfAnOlderReleaseAreUnchecked() throws IOException {
        restoreWithServersThatMakeNoCheck();

        assertThat(getHealth().getUncheckedChunkCount()).isOne();
    }

    @Test
    @ExpectedFailure("wait-until-safe does not wait for a chunk server of 0.2.0, which never checks its replicas")
    void serverOfAnOlderReleaseIsUncheckedAfterARestoreByThisRelease() throws IOException {
        restoreWithServersThatMakeNoCheck();

        assertThat(getStatus().getStorage().getUncheckedServerCount()).isPositive();
    }

    private void restoreWithServersThatMakeNoCheck() throws IOException {
        startCluster(1, OPTIONS.withServerCounts(1, 3));
        writerClient.writeFile(PATH, cluster.generateBytes(1000));
        runForSeconds(2);
        rewriteReports(_ -> {}, message -> {
            if (message.hasHeartbeat()) {
                message.getHeartbeatBuilder().getUsageBuilder().clearCheckedGeneration();
            } else if (message.hasFenceResults()) {
                message.getFenceResultsBuilder().clearSealedExtents().clearExtentCheckId();
            }
        });
        restoreBackup(cluster.takeBackup());
    }

    /** A copy replaces the short replica while its disk is offline. That disk returns, and is the only one after a restart. */
    @Test
    void shortDuplicateIsCheckedAfterARestartHasPromotedIt() throws IOException {
        startCluster(1, OPTIONS.withServerCounts(1, 3).withLayout(2, 3));
        setFailed(listDisks(1), true);
        ShortReplica replica = createShortReplica(0);
        SimulatedChunkServer server = replica.server();
        setFailed(listDisks(1), false);
        server.getDisks().getFirst().setFailed(true);
        restoreBackup(replica.backup());
        runForSeconds(4 * SETTINGS.deadServerTimeout().toSeconds());
        assertThat(cluster.isFullyReplicated(PATH)).isTrue();
        rewriteReports(ReportCommand.Builder::clearDeletes, _ -> {});
        server.getDisks().getFirst().setFailed(false);
        runForSeconds(30);
        assertThat(getStatus().getStorage().getUncheckedServerCount()).isZero();

        server.crashProcess();
        server.getDisks().getLast().setFailed(true);
        rewriteReports(_ -> {}, _ -> {});
        server.startProcess();
        runForSeconds(4 * SETTINGS.deadServerTimeout().toSeconds());

        byte[] lastBytes = Arrays.copyOfRange(writtenBytes, replica.endOffset() - PATTERN_BYTES, replica.endOffset());
        SimulatedDisk disk = server.getDisks().getFirst();
        assertThat(disk.listFileSizes().keySet()).anyMatch(path -> Bytes.indexOf(disk.readFile(path), lastBytes) >= 0);
    }

    @Test
    @ExpectedFailure(
            "a recovery waits for a copy of a last packet that only an unsealed replica holds, if the sealed ones lack their index")
    void recoversLastPacketFromAnUnsealedReplicaIfTheSealedOnesLackTheirIndex() throws IOException {
        startCluster(1, OPTIONS.withServerCounts(1, 3));
        writer = writerClient.createFile(PATH);
        flushBytes(1000);
        ByteString backup = cluster.takeBackup();
        flushBytes(1000);
        List<SimulatedChunkServer> pipeline = cluster.getPipeline(PATH);
        pipeline.getLast().crashProcess();
        closeAndBackUp();
        damageIndexes(pipeline.subList(0, 2), SimulatedDisk::flipBit);
        pipeline.subList(0, 2).forEach(server -> flipBit(server, 1000));
        pipeline.subList(0, 2).forEach(SimulatedNode::restartProcess);

        cluster.restoreBackup(backup);
        pipeline.getLast().startProcess();
        runForSeconds(120);

        assertThat(cluster.isFileClosed(PATH)).isTrue();
        assertThat(readRecoveredFile()).isEqualTo(writtenBytes);
    }

    @Test
    @ExpectedFailure("a recovery asks only for the greatest sealed version, also if all of its replicas are corrupt")
    void secondRestoreFindsReplicasThatTheFirstSealedAtALowerVersion() throws IOException {
        assertRestoreKeepsAllBytes(rebuildChunkAtLowerVersion().getFirst());
    }

    @Test
    @ExpectedFailure("a sealed replica of a lower version serves no read and no repair")
    void laterBackupFindsReplicasThatARestoreSealedAtALowerVersion() throws IOException {
        ByteString laterBackup = rebuildChunkAtLowerVersion().getLast();

        assertThatCode(() -> assertRestoreKeepsAllBytes(laterBackup)).doesNotThrowAnyException();
    }

    /** Returns the restored backup of the open file, and one from after its recovery. */
    private List<ByteString> rebuildChunkAtLowerVersion() throws IOException {
        startCluster(1, OPTIONS.withServerCounts(1, 3));
        writer = writerClient.createFile(PATH);
        flushBytes(1000);
        ByteString backup = cluster.takeBackup();
        flushBytes(1000);
        List<SimulatedChunkServer> pipeline = cluster.getPipeline(PATH);
        pipeline.getLast().crashProcess();
        writerClient.crashProcess();
        cluster.createClient().recoverLease(PATH);
        runForSeconds(5);
        ByteString laterBackup = cluster.takeBackup();
        pipeline.subList(0, 2).forEach(server -> flipBit(server, 1000));
        pipeline.subList(0, 2).forEach(SimulatedNode::restartProcess);
        cluster.restoreBackup(backup);
        pipeline.getLast().startProcess();
        runForSeconds(120);
        Preconditions.checkState(cluster.isFullyReplicated(PATH) && cluster.isFileClosed(PATH), "first restore failed");
        return List.of(backup, laterBackup);
    }

    private void rewriteReports(
            Consumer<ReportCommand.Builder> commandRewriter, Consumer<ReportMessage.Builder> messageRewriter) {
        this.commandRewriter = commandRewriter;
        this.messageRewriter = messageRewriter;
    }

    private MessageRewriter.Delivery rewriteDelivery(MessageRewriter.Delivery delivery) {
        if (delivery.message() instanceof ReportCommand command) {
            ReportCommand.Builder builder = command.toBuilder();
            commandRewriter.accept(areSealsLost ? builder.clearSeals() : builder);
            return new MessageRewriter.Delivery(builder.build(), delivery.payload());
        }
        if (delivery.message() instanceof ReportMessage message) {
            ReportMessage.Builder builder = message.toBuilder();
            messageRewriter.accept(builder);
            return new MessageRewriter.Delivery(builder.build(), delivery.payload());
        }
        return delivery;
    }

    private FileHealth getHealth() throws IOException {
        return getHealth(PATH);
    }

    private FileHealth getHealth(String path) throws IOException {
        return cluster.waitForResult(client.getAsyncClient().listDirectoryPage(path, "", 1, true))
                .entries()
                .getFirst()
                .health();
    }

    private void checkShortReplicaIsReplacedWithinAMinute(int newerFileCount) throws IOException {
        ShortReplica replica = restoreWithShortReplica(newerFileCount);
        runForSeconds(60);

        assertIsReplaced(replica);
    }

    /** The replica of chunk 0 on {@code server} ends before {@code endOffset}, which {@code backup} lists. */
    private record ShortReplica(SimulatedChunkServer server, int endOffset, ByteString backup) {}

    private ShortReplica restoreWithShortReplica(int newerFileCount) throws IOException {
        startCluster(1, OPTIONS.withServerCounts(1, 3));
        ShortReplica replica = createShortReplica(newerFileCount);
        restoreBackup(replica.backup());
        return replica;
    }

    private ShortReplica createShortReplica(int newerFileCount) throws IOException {
        writer = writerClient.createFile(PATH);
        flushBytes(1000);
        for (int index = 0; index < newerFileCount; index++) {
            writerClient.writeFile("/newer-" + index, new byte[1]);
        }
        ByteString olderBackup = cluster.takeBackup();
        SimulatedChunkServer server = cluster.getPipeline(PATH).getLast();
        var snapshot = ScenarioFixture.getDisk(server).takeSnapshot();
        writeBytes(500);
        areSealsLost = true;
        runForSeconds(1);
        writeBytes(40 * CHUNK_BYTES);
        ByteString newerBackup = closeAndBackUp();
        int endOffset = (int) cluster.getFile(PATH).extents().getEndOffset(0);
        cluster.getMetadataServers().forEach(SimulatedNode::crashProcess);
        server.crashProcess();
        ScenarioFixture.getDisk(server).restoreSnapshot(snapshot);
        server.startProcess();
        restoreBackup(olderBackup);
        assertThat(client.readFile(PATH)).hasSize(1000);
        return new ShortReplica(server, endOffset, newerBackup);
    }

    private void assertIsReplaced(ShortReplica replica) {
        assertThat(cluster.isFullyReplicated(PATH)).isTrue();
        assertThat(ScenarioFixture.findStoredBytes(
                        replica.server(),
                        Arrays.copyOfRange(writtenBytes, replica.endOffset() - PATTERN_BYTES, replica.endOffset())))
                .isPresent();
    }

    /** The holders of the lost append's chunk are the only servers that can take a copy of the new append's. */
    @Test
    void copiesChunkToTheHolderOfAnUnknownReplica() throws IOException {
        LostAppend lost = appendAfterRestoreWithOfflineDisks(0);
        ByteString newBackup = closeAndBackUp();
        SimulatedChunkServer server = cluster.getChunkServers().getFirst();
        server.crashProcess();
        server.getDisks().get(1).setFailed(true);
        lost.disks().forEach(disk -> disk.setFailed(false));
        server.startProcess();
        runForSeconds(10);
        cluster.getMetadataServers().forEach(SimulatedNode::restartProcess);

        runForSeconds(10 * SETTINGS.deadServerTimeout().toSeconds());

        assertThat(ScenarioFixture.findStoredBytes(
                        server, Arrays.copyOfRange(writtenBytes, 1000, 1000 + PATTERN_BYTES)))
                .isPresent();
        server.getDisks().get(1).setFailed(false);
        restoreBackup(lost.backup());
        assertThat(client.readFile(PATH)).isEqualTo(lost.bytes().toByteArray());
        restoreBackup(newBackup);
        assertThat(client.readFile(PATH)).isEqualTo(writtenBytes);
    }

    @Test
    void listsOpenChunkWithItsWritersGenerationAfterSecondRestore() throws IOException {
        startRecording(1);
        flushBytes(1000);
        ByteString backup = cluster.takeBackup();
        restoreBackup(backup);

        cluster.restoreBackup(backup);
        cluster.waitUntil(() -> cluster.getCommittedState().getIdAllocator().getGeneration() == 2);
        runForSeconds(1);

        ChunkList chunks = cluster.waitForResult(new DirectConnection(cluster, cluster.waitForLeader())
                        .sendRequest(MetadataRequest.newBuilder()
                                .setListChunks(ListChunks.newBuilder().setPath(PATH))))
                .getChunkList();
        assertThat(chunks.getOpenChunksList())
                .extracting(chunk -> ChunkVersions.getGeneration(chunk.getVersion()))
                .containsOnly(0);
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

    @Test
    @ExpectedFailure("a restore misses a flush after its backup whose empty packet is the first of its chunk")
    void keepsLaterFlushThatAnEmptyPacketMarkedInTheNextChunk() throws IOException {
        breakPipelineAfterUnflushedBytes();
        ByteString backup = requestBackup();
        writer.flushBytes();
        closeAndBackUp();

        restoreBackup(backup);

        assertThat(client.readFile(PATH)).isEqualTo(writtenBytes);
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

    private void breakPipelineAfterUnflushedBytes() throws IOException {
        startCluster(1, OPTIONS);
        writerClient = cluster.createClient(config -> config.withClientBufferBytes(1));
        writer = writerClient.createFile(PATH);
        writeBytes(1000);
        writerClient.writeFile("/other", cluster.generateBytes(1000));
        cluster.getPipeline(PATH).getFirst().restartProcess();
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

    @Test
    void keepsSealedChunksBeyondTheLastFlush() throws IOException {
        startRecording(1);
        writeBytes(40 * CHUNK_BYTES);
        runForSeconds(2);
        assertThat(cluster.getFile(PATH).extents().getCount()).isPositive();
        ByteString olderBackup = cluster.takeBackup();
        writeBytes(40 * CHUNK_BYTES);
        ByteString newerBackup = closeAndBackUp();

        restoreBackup(olderBackup);
        assertThat(client.readFile(PATH)).isEmpty();
        restoreBackup(newerBackup);

        assertThat(client.readFile(PATH)).isEqualTo(writtenBytes);
        assertThat(cluster.isFullyReplicated(PATH)).isTrue();
    }

    @Test
    void movesReplicaWithTheBytesThatARestoreCutOff() throws IOException {
        startRecording(1);
        flushBytes(1000);
        ByteString olderBackup = cluster.takeBackup();
        writeBytes(40 * CHUNK_BYTES);
        ByteString newerBackup = closeAndBackUp();
        assertThat(cluster.getFile(PATH).extents().getEndOffset(0)).isGreaterThan(1000);

        restoreBackup(olderBackup);
        assertThat(client.readFile(PATH)).hasSize(1000);
        replaceHolders(new ChunkId(cluster.getFile(PATH).id(), 0));
        restoreBackup(newerBackup);

        assertThat(client.readFile(PATH)).isEqualTo(writtenBytes);
    }

    @Test
    void deletionOfUnknownReplicasSparesTheLastSourceOfAChunk() throws IOException {
        startRecording(1);
        flushBytes(1000);
        runForSeconds(1);
        var chunkId = new ChunkId(cluster.getFile(PATH).id(), 0);
        SimulatedChunkServer staleServer = cluster.getPipeline(PATH).getFirst();
        cluster.getNetwork().holdMessages(Messages.APPEND.and(Messages.matchSource(staleServer)));
        writeBytes(500);
        var _ = writer.getAsyncWriter().flush();
        cluster.runFor(Duration.ofMillis(10));
        writerClient.crashProcess();
        staleServer.crashProcess();
        assertThat(cluster.createClient().recoverLease(PATH)).isEqualTo(1000);
        runForSeconds(2 * SETTINGS.deadServerTimeout().toSeconds());
        restoreBackup(cluster.takeBackup());
        client.appendFile(PATH).closeFile();
        cluster.getNetwork().holdMessages(Envelope.matchMessage(ReadRequest.class, _ -> true));
        replaceDisks(cluster.listSealedReplicaHolders(chunkId));
        staleServer.startProcess();
        runForSeconds(10);
        assertThat(getStatus().getStorage().getUnknownReplicaCount()).isPositive();

        runAdminCommand(AdminRequest.newBuilder().setDeleteUnknownReplicas(Empty.getDefaultInstance()));
        runForSeconds(10);
        cluster.getNetwork().removeRules();

        assertThat(client.readFile(PATH)).isEqualTo(Arrays.copyOf(writtenBytes, 1000));
        cluster.waitUntil(() -> cluster.isFullyReplicated(PATH));
        runForSeconds(30);
        assertThat(getStatus().getStorage().getUnknownReplicaCount()).isZero();
    }

    /** The replicas have missed their seal. The newer backup lists their chunk as open, or as sealed. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sealsReplicaWithTheBytesThatARestoreCutOff(boolean isClosed) throws IOException {
        startRecording(1);
        flushBytes(1000);
        runForSeconds(1);
        ByteString olderBackup = cluster.takeBackup();
        int listedCount = cluster.getFile(PATH).chunkCount();
        areSealsLost = true;
        writeBytes((listedCount + 1) * CHUNK_BYTES);
        flushBytes(1);
        ByteString newerBackup = isClosed ? closeAndBackUp() : cluster.takeBackup();

        restoreBackup(olderBackup);
        assertThat(client.readFile(PATH)).hasSize(1000);
        restoreBackup(newerBackup);

        assertThat(client.readFile(PATH)).isEqualTo(writtenBytes);
    }

    @Test
    void returningDisksDoNotDisplaceANewAppend() throws IOException {
        LostAppend lost = appendAfterRestoreWithOfflineDisks(0);
        writerClient.crashProcess();

        lost.disks().forEach(disk -> disk.setFailed(false));
        runForSeconds(5);

        assertThat(client.recoverLease(PATH)).isEqualTo(writtenBytes.length);
        assertThat(client.readFile(PATH)).isEqualTo(writtenBytes);
    }

    @Test
    void writerContinuesInChunksOfALostAppend() throws IOException {
        LostAppend lost = appendAfterRestoreWithOfflineDisks(0);
        lost.disks().forEach(disk -> disk.setFailed(false));
        runForSeconds(5);

        flushBytes(50 * CHUNK_BYTES);
        ByteString newBackup = closeAndBackUp();

        restoreBackup(lost.backup());
        assertThat(client.readFile(PATH)).isEqualTo(lost.bytes().toByteArray());
        assertThat(getStatus().getStorage().getMissingChunkCount()).isZero();
        assertThat(getStatus().getStorage().getIssuedCopyCount()).isZero();
        restoreBackup(newBackup);
        assertThat(client.readFile(PATH)).isEqualTo(writtenBytes);
    }

    @Test
    void reservedChunksDoNotTakeTheReplicasOfALostAppend() throws IOException {
        LostAppend lost = appendAfterRestoreWithOfflineDisks(4);
        runForSeconds(2);
        assertThat(cluster.getFile(PATH).getOpenChunks()).hasSizeGreaterThan(1);
        ByteString backup = cluster.takeBackup();
        closeAndBackUp();
        lost.disks().forEach(disk -> disk.setFailed(false));
        runForSeconds(30);

        restoreBackup(backup);

        assertThat(client.readFile(PATH)).isEqualTo(writtenBytes);
    }

    @Test
    void replicaOfALostAppendAnswersNoReadOfANewOne() throws IOException {
        LostAppend lost = appendAfterRestoreWithOfflineDisks(0);
        AsyncReader reader = cluster.waitForResult(client.getAsyncClient().openFile(PATH));
        writerClient.crashProcess();
        List<SimulatedDisk> newDisks = listDisks(1);
        newDisks.forEach(disk -> disk.setFailed(true));
        lost.disks().forEach(disk -> disk.setFailed(false));
        runForSeconds(10);

        var buffer = ByteBuffer.allocate(1000);
        var read = reader.read(1000, buffer);
        runForSeconds(1);
        newDisks.forEach(disk -> disk.setFailed(false));

        assertThat(cluster.waitForResult(read)).isEqualTo(1000);
        assertThat(buffer.array()).isEqualTo(Arrays.copyOfRange(writtenBytes, 1000, 2000));
    }

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Integer.getInteger("leasefs.restore.seedCount", 15));
    }

    /** Each backup must give at least the bytes up to the last flush in the chunks that it lists, whatever preceded it. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void restoresBackupsInRandomOrder(long seed) throws IOException {
        startRecording(seed);
        SplittableRandom random = cluster.getScheduler().getRandom();
        var flushPoints = new TreeSet<>(List.of(0L));
        List<Backup> backups = new ArrayList<>();
        for (int step = 0; step < 12; step++) {
            writeBytes((int) cluster.getScheduler().drawLogUniform(1, 6 * CHUNK_BYTES));
            if (random.nextInt(3) > 0) {
                flushPoints.add(writer.flushBytes());
            }
            cluster.runFor(Duration.ofMillis(random.nextInt(1, 500)));
            switch (random.nextInt(8)) {
                case 0 -> drawChunkServer().restartProcess();
                case 1 -> areSealsLost = true;
                case 2, 3, 4 ->
                    backups.add(new Backup(
                            cluster.takeBackup(), cluster.getFile(PATH).chunkCount()));
                default -> {}
            }
        }
        flushPoints.add((long) writtenBytes.length);
        backups.add(new Backup(closeAndBackUp(), Integer.MAX_VALUE));
        FileInode file = cluster.getFile(PATH);

        for (int restoreCount = 0; restoreCount < 5; restoreCount++) {
            Backup backup = restoreCount == 4
                    ? backups.getLast()
                    : cluster.getScheduler().drawElement(backups);
            restoreBackup(backup.image());
            byte[] bytes = client.readFile(PATH);
            assertThat((long) bytes.length)
                    .isIn(flushPoints)
                    .isGreaterThanOrEqualTo(flushPoints.floor(file.extents().getStartOffset(backup.chunkCount())));
            assertThat(bytes).isEqualTo(Arrays.copyOf(writtenBytes, bytes.length));
            switch (random.nextInt(4)) {
                case 0 ->
                    replaceHolders(new ChunkId(
                            file.id(), cluster.getFile(PATH).extents().getCount() - 1));
                case 1 -> client.appendFile(PATH).writeAndFlush(cluster.generateBytes(2 * CHUNK_BYTES));
                case 2 -> cluster.getChunkServers().forEach(SimulatedNode::restartProcess);
                default -> {}
            }
        }
    }

    /** Whatever failed meanwhile, the file keeps each packet up to the first that no running server has intact. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void keepsTheIntactPrefixOfDamagedReplicasThroughFaults(long seed) throws IOException {
        startCluster(seed, OPTIONS.withServerCounts(1, 3));
        SplittableRandom random = cluster.getScheduler().getRandom();
        writer = writerClient.createFile(PATH);
        List<Integer> offsets = new ArrayList<>();
        for (int index = 0; index < 5; index++) {
            offsets.add(writtenBytes.length);
            flushBytes((int) cluster.getScheduler().drawLogUniform(PATTERN_BYTES, 10_000));
        }
        ByteString backup = cluster.takeBackup();
        List<SimulatedChunkServer> pipeline = cluster.getPipeline(PATH);
        List<SimulatedChunkServer> unsealedHolders = pipeline.subList(random.nextInt(1, 4), 3);
        unsealedHolders.forEach(SimulatedNode::crashProcess);
        closeAndBackUp();
        List<SimulatedChunkServer> survivors = new ArrayList<>(pipeline);
        SimulatedChunkServer deadServer = random.nextBoolean() ? survivors.remove(random.nextInt(3)) : null;
        int expectedLength = writtenBytes.length;
        for (int offset : offsets) {
            List<SimulatedChunkServer> damagedServers =
                    pipeline.stream().filter(_ -> random.nextBoolean()).toList();
            damagedServers.forEach(server -> flipBit(server, offset));
            if (damagedServers.containsAll(survivors)) {
                expectedLength = Math.min(expectedLength, offset);
            }
        }

        cluster.restoreBackup(backup);
        unsealedHolders.forEach(SimulatedNode::startProcess);
        cluster.waitUntil(() -> !cluster.getCommittedState().getMaintenance().getNeedsGeneration());
        for (int step = 0; step < 6; step++) {
            cluster.runFor(Duration.ofMillis(random.nextInt(3000)));
            SimulatedChunkServer server = cluster.getScheduler().drawElement(pipeline);
            Duration duration = Duration.ofMillis(random.nextInt(6000));
            switch (random.nextInt(3)) {
                case 0 -> {
                    server.crashProcess();
                    cluster.runFor(duration);
                    server.startProcess();
                }
                case 1 -> {
                    server.pauseProcess();
                    cluster.runFor(duration);
                    server.resumeProcess();
                }
                default -> {
                    ScenarioFixture.getDisk(server).setFailed(true);
                    cluster.runFor(duration);
                    ScenarioFixture.getDisk(server).setFailed(false);
                }
            }
        }
        runForSeconds(120);
        if (deadServer != null && !cluster.isFileClosed(PATH)) {
            deadServer.pauseProcess();
            runForSeconds(3 * SETTINGS.deadServerTimeout().toSeconds());
        }
        client = cluster.createClient();
        if (!cluster.isFileClosed(PATH)) {
            runAdminCommand(AdminRequest.newBuilder().setAcceptDataLossPath(PATH));
        }

        byte[] bytes = client.readFile(PATH);
        assertThat(bytes.length).isGreaterThanOrEqualTo(expectedLength);
        assertThat(bytes).isEqualTo(Arrays.copyOf(writtenBytes, bytes.length));
    }

    private record Backup(ByteString image, int chunkCount) {}

    /** {@code backup} lists a file with {@code bytes}, whose replicas are on {@code disks}. */
    private record LostAppend(ByteString backup, ByteString bytes, List<SimulatedDisk> disks) {}

    /** Restores a backup from before an append while the disks of that append are offline, and appends other bytes. */
    private LostAppend appendAfterRestoreWithOfflineDisks(int lostFlushCount) throws IOException {
        startCluster(1, OPTIONS.withServerCounts(1, 3).withLayout(2, 3));
        setFailed(listDisks(1), true);
        writer = writerClient.createFile(PATH);
        writeBytes(1000);
        ByteString olderBackup = closeAndBackUp();
        writer = writerClient.appendFile(PATH);
        for (int index = 0; index < lostFlushCount; index++) {
            flushBytes(CHUNK_BYTES);
        }
        writeBytes(45 * CHUNK_BYTES);
        var lost = new LostAppend(closeAndBackUp(), ByteString.copyFrom(writtenBytes), listDisks(0));
        cluster.getMetadataServers().forEach(SimulatedNode::crashProcess);
        setFailed(listDisks(1), false);
        setFailed(lost.disks(), true);

        restoreBackup(olderBackup);
        writerClient = cluster.createClient();
        writer = writerClient.appendFile(PATH);
        writtenBytes = Arrays.copyOf(writtenBytes, 1000);
        flushBytes(2000);
        return lost;
    }

    private record OpenChunkBackup(ByteString backup, List<SimulatedChunkServer> pipeline) {}

    /** Leaves three sealed replicas of one version. Only the head's has the last flush, which was not acknowledged. */
    private OpenChunkBackup restoreWithFlushOnTheHeadAlone() throws IOException {
        writer = writerClient.createFile(PATH);
        flushBytes(1000);
        var chunk = new OpenChunkBackup(cluster.takeBackup(), cluster.getPipeline(PATH));
        cluster.getNetwork()
                .holdMessages(Messages.APPEND.and(
                        Messages.matchSource(chunk.pipeline().getFirst())));
        writeBytes(500);
        var _ = writer.getAsyncWriter().flush();
        cluster.runFor(Duration.ofMillis(10));
        restoreBackup(chunk.backup());
        assertThat(client.readFile(PATH)).hasSize(1000);
        return chunk;
    }

    private void assertThreeHoldersStoreTheLastBytes() throws IOException {
        runForSeconds(60);
        assertThat(cluster.isFullyReplicated(PATH)).isTrue();
        List<SimulatedChunkServer> holders = cluster.listSealedReplicaHolders(
                new ChunkId(cluster.getFile(PATH).id(), 0));
        byte[] fileBytes = client.readFile(PATH);
        byte[] lastBytes = Arrays.copyOfRange(fileBytes, fileBytes.length - PATTERN_BYTES, fileBytes.length);
        assertThat(holders)
                .hasSize(3)
                .allMatch(holder ->
                        ScenarioFixture.findStoredBytes(holder, lastBytes).isPresent());
    }

    /** The head is slow enough to get the first query twice, and its second answer arrives after the query with the probe. */
    @Test
    void acceptedLossWaitsForTheAnswerToAProbe() throws IOException {
        startRecording(1);
        flushBytes(30_000);
        flushBytes(PATTERN_BYTES);
        flushBytes(30_000);
        int intactLength = writtenBytes.length;
        flushBytes(1000);
        ByteString backup = cluster.takeBackup();
        List<SimulatedChunkServer> pipeline = cluster.getPipeline(PATH);
        closeAndBackUp();
        flipBit(pipeline.getFirst(), 0);
        flipBit(pipeline.getFirst(), 40_000);
        pipeline.subList(1, 3).forEach(server -> flipBit(server, 30_000));
        pipeline.forEach(server -> flipBit(server, intactLength));
        MessageRule fences = cluster.getNetwork().dropMessages(Messages.FENCE);
        cluster.restoreBackup(backup);
        cluster.waitUntil(() -> fences.getMatchCount() > 0);
        fences.removeRule();
        ScenarioFixture.getDisk(pipeline.getFirst()).setLatency(Duration.ofMillis(2000), Duration.ofMillis(2001));
        client = cluster.createClient();

        for (int attempt = 0; attempt < 300 && !cluster.isFileClosed(PATH); attempt++) {
            cluster.runFor(Duration.ofMillis(200));
            try {
                runAdminCommand(AdminRequest.newBuilder().setAcceptDataLossPath(PATH));
            } catch (IOException e) {
                assertThat(e).hasMessageMatching(".*(have not answered|is not stuck).*");
            }
        }

        assertThat(client.getStatus(PATH).length()).isEqualTo(intactLength);
    }

    private void flipBit(SimulatedChunkServer server, int offset) {
        ScenarioFixture.flipBit(server, Arrays.copyOfRange(writtenBytes, offset, offset + PATTERN_BYTES), 0);
    }

    private static void replaceDisks(List<SimulatedChunkServer> servers) {
        for (SimulatedChunkServer server : servers) {
            server.replaceDisks(server.getDisks());
            server.startProcess();
        }
    }

    private void setFailed(List<SimulatedDisk> disks, boolean isFailed) {
        disks.forEach(disk -> disk.setFailed(isFailed));
        cluster.getChunkServers().forEach(SimulatedNode::restartProcess);
        runForSeconds(5);
    }

    private List<SimulatedDisk> listDisks(int index) {
        return cluster.getChunkServers().stream()
                .map(server -> server.getDisks().get(index))
                .toList();
    }

    /** Decommissions the holders of a chunk until repair has moved its replicas. */
    private void replaceHolders(ChunkId chunkId) throws IOException {
        List<SimulatedChunkServer> holders =
                cluster.listSealedReplicaHolders(chunkId).stream().limit(3).toList();
        for (SimulatedChunkServer holder : holders) {
            runAdminCommand(AdminRequest.newBuilder()
                    .setDecommissionServerName(holder.getHost().getName()));
        }
        cluster.waitUntil(
                () -> cluster.listSealedReplicaHolders(chunkId).stream().noneMatch(holders::contains));
    }

    private void runAdminCommand(AdminRequest.Builder command) throws IOException {
        cluster.waitForResult(client.getAsyncClient().runAdminCommand(command.build()));
    }

    private ClusterStatus getStatus() throws IOException {
        return cluster.waitForResult(client.getAsyncClient().getClusterStatus());
    }

    private SimulatedChunkServer drawChunkServer() {
        return cluster.getScheduler().drawElement(cluster.getChunkServers());
    }

    private void startCluster(long seed, ClusterOptions options) {
        cluster = SimulatedCluster.startCluster(seed, options.withStoreType(storeType));
        cluster.getNetwork().rewriteMessages(delivery -> List.of(rewriteDelivery(delivery)));
        writerClient = cluster.createClient();
    }

    private void startRecording(long seed) throws IOException {
        startCluster(seed, OPTIONS);
        writer = writerClient.createFile(PATH);
    }

    private void writeBytes(int byteCount) throws IOException {
        byte[] bytes = cluster.generateBytes(byteCount);
        writtenBytes = Bytes.concat(writtenBytes, bytes);
        writer.writeBytes(bytes);
    }

    private void flushBytes(int byteCount) throws IOException {
        writeBytes(byteCount);
        writer.flushBytes();
    }

    /** Takes a backup through the leader, which adds what heartbeats have reported to the committed state. */
    private ByteString requestBackup() throws IOException {
        MetadataResponse response = cluster.waitForResult(new DirectConnection(cluster, cluster.waitForLeader())
                .sendRequest(MetadataRequest.newBuilder()
                        .setAdmin(AdminRequest.newBuilder()
                                .setReadBackup(ReadBackup.newBuilder().setBackupId(1)))));
        if (response.hasFailure()) {
            throw LeaseFsException.fromFailure(response.getFailure());
        }
        return response.getBackupBytes();
    }

    private ByteString closeAndBackUp() throws IOException {
        writer.closeFile();
        runForSeconds(2);
        return cluster.takeBackup();
    }

    /** Returns once the recoveries have ended, and repair has had time to act. */
    private void restoreBackup(ByteString backup) throws IOException {
        cluster.getClients().forEach(SimulatedNode::crashProcess);
        cluster.restoreBackup(backup);
        areSealsLost = false;
        cluster.waitUntil(
                () -> !cluster.getCommittedState().getMaintenance().getNeedsGeneration()
                        && cluster.listFiles().stream().noneMatch(FileInode::isOpen),
                Duration.ofMinutes(1));
        runForSeconds(15);
        client = cluster.createClient();
    }

    private byte[] readRecoveredFile() throws IOException {
        cluster.waitUntil(() -> cluster.isFileClosed(PATH), Duration.ofMinutes(1));
        return cluster.createClient().readFile(PATH);
    }

    private void runForSeconds(long seconds) {
        cluster.runFor(Duration.ofSeconds(seconds));
    }
}
