package io.leasefs.simulator.scenario;

import static io.leasefs.simulator.scenario.ScenarioFixture.SETTINGS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import io.leasefs.client.read.AsyncReader;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.ChunkVersion;
import io.leasefs.protocol.wire.AdminRequest;
import io.leasefs.protocol.wire.ChunkList;
import io.leasefs.protocol.wire.CopyReplica;
import io.leasefs.protocol.wire.Empty;
import io.leasefs.protocol.wire.ListChunks;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.ReadRequest;
import io.leasefs.protocol.wire.ReportCommand;
import io.leasefs.testkit.Envelope;
import io.leasefs.testkit.SimulatedDisk;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore destroys no byte, so that backups can be restored in any order. */
class RepeatedRestoreTest extends RestoreFixture {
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
            acceptDataLoss();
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

    /** No salvage scans the replicas, because the last backup has the file as closed. */
    @Test
    void shortSealedReplicaDoesNotCountIfTheBackupListsItsChunkAsSealed() throws IOException {
        checkShortReplicaIsReplacedWithinAMinute(0);
    }

    @Test
    void shortSealedReplicaDoesNotCountBehindManyNewerReplicas() throws IOException {
        checkShortReplicaIsReplacedWithinAMinute(1200);
    }

    /** A copy replaces the short replica while its disk is offline. That disk returns, and is the only one after a restart. */
    @Test
    void shortDuplicateIsReplacedAfterARestartHasPromotedIt() throws IOException {
        startCluster(1, OPTIONS.withServerCounts(1, 3).withLayout(2, 3));
        setFailed(listDisks(1), true);
        ShortReplica replica = createShortReplica(0);
        SimulatedChunkServer server = replica.server();
        setFailed(listDisks(1), false);
        server.getDisks().getFirst().setFailed(true);
        restoreWithoutAbsentServers(replica.backup());
        runForSeconds(4 * SETTINGS.deadServerTimeout().toSeconds());
        assertThat(cluster.isFullyReplicated(PATH)).isTrue();
        commandRewriter = ReportCommand.Builder::clearDeletes;
        server.getDisks().getFirst().setFailed(false);
        runForSeconds(30);

        server.crashProcess();
        server.getDisks().getLast().setFailed(true);
        commandRewriter = _ -> {};
        server.startProcess();
        runForSeconds(4 * SETTINGS.deadServerTimeout().toSeconds());

        byte[] lastBytes = Arrays.copyOfRange(writtenBytes, replica.endOffset() - PATTERN_BYTES, replica.endOffset());
        SimulatedDisk disk = server.getDisks().getFirst();
        assertThat(disk.listFileSizes().keySet()).anyMatch(path -> Bytes.indexOf(disk.readFile(path), lastBytes) >= 0);
    }

    @Test
    void secondRestoreFindsTheReplicaThatMissedTheLostRecovery() throws IOException {
        assertRestoreKeepsAllBytes(restoreFromTheUnfencedReplica().getFirst());
    }

    @Test
    void laterBackupFindsTheReplicaThatMissedItsRecovery() throws IOException {
        ByteString laterBackup = restoreFromTheUnfencedReplica().getLast();

        assertRestoreKeepsAllBytes(laterBackup);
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
                .extracting(chunk -> ChunkVersion.of(chunk.getVersion()).getGeneration())
                .containsOnly(0);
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
        assertThat(client.readFile(PATH)).isEqualTo(writtenBytes);
        restoreBackup(newerBackup);

        assertThat(client.readFile(PATH)).isEqualTo(writtenBytes);
        assertThat(cluster.isFullyReplicated(PATH)).isTrue();
    }

    @Test
    void newerBackupIsCompleteAfterTheSalvagedCopiesHaveMoved() throws IOException {
        startRecording(1);
        flushBytes(1000);
        ByteString olderBackup = cluster.takeBackup();
        writeBytes(40 * CHUNK_BYTES);
        ByteString newerBackup = closeAndBackUp();
        assertThat(cluster.getFile(PATH).extents().getEndOffset(0)).isGreaterThan(1000);

        restoreBackup(olderBackup);
        assertThat(client.readFile(PATH)).isEqualTo(writtenBytes);
        replaceHolders(getLastChunkId());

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
        restoreWithoutAbsentServers(cluster.takeBackup());
        client.appendFile(PATH).closeFile();
        cluster.getNetwork().holdMessages(Envelope.matchMessage(ReadRequest.class, _ -> true));
        replaceDisks(cluster.listSealedReplicaHolders(chunkId));
        staleServer.startProcess();
        runForSeconds(10);
        assertThat(getStatus().getStorage().getUnknownReplicaCount()).isPositive();

        deleteUnknownReplicas();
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
    void newerBackupIsCompleteAfterASalvageOfUnsealedReplicas(boolean isClosed) throws IOException {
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
        assertThat(client.readFile(PATH)).isEqualTo(writtenBytes);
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

        long fileId = cluster.getFile(PATH).id();
        List<CopyReplica> copies = new ArrayList<>();
        commandRewriter = command -> copies.addAll(command.getCopiesList());
        restoreBackup(lost.backup());
        assertThat(client.readFile(PATH)).isEqualTo(lost.bytes().toByteArray());
        assertThat(getStatus().getStorage().getMissingChunkCount()).isZero();
        assertThat(copies).noneMatch(copy -> copy.getFileId() == fileId);
        assertThat(readSalvagedFiles().values())
                .contains(ByteString.copyFrom(writtenBytes).substring(1000));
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

    /** Each backup must give all bytes of the first lease, whatever preceded it. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void restoresBackupsInRandomOrder(long seed) throws IOException {
        startRecording(seed);
        SplittableRandom random = cluster.getScheduler().getRandom();

        List<ByteString> backups = new ArrayList<>();
        for (int step = 0; step < 12; step++) {
            writeBytes((int) cluster.getScheduler().drawLogUniform(1, 6 * CHUNK_BYTES));
            if (random.nextInt(3) > 0) {
                writer.flushBytes();
            }
            cluster.runFor(Duration.ofMillis(random.nextInt(1, 500)));
            switch (random.nextInt(8)) {
                case 0 -> drawChunkServer().restartProcess();
                case 1 -> areSealsLost = true;
                case 2, 3, 4 -> backups.add(cluster.takeBackup());
                default -> {}
            }
        }

        backups.add(closeAndBackUp());
        for (int restoreCount = 0; restoreCount < 5; restoreCount++) {
            ByteString backup = restoreCount == 4
                    ? backups.getLast()
                    : cluster.getScheduler().drawElement(backups);
            restoreBackup(backup);
            byte[] bytes = client.readFile(PATH);
            assertThat(bytes).isEqualTo(writtenBytes);
            switch (random.nextInt(4)) {
                case 0 -> replaceHolders(getLastChunkId());
                case 1 -> client.appendFile(PATH).writeAndFlush(cluster.generateBytes(2 * CHUNK_BYTES));
                case 2 -> cluster.getChunkServers().forEach(SimulatedNode::restartProcess);
                default -> {}
            }
        }
    }

    /** Returns the restored backup of the open file, and one from after its recovery. */
    private List<ByteString> restoreFromTheUnfencedReplica() throws IOException {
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
        assertThat(cluster.isFullyReplicated(PATH) && cluster.isFileClosed(PATH))
                .isTrue();
        return List.of(backup, laterBackup);
    }

    private void checkShortReplicaIsReplacedWithinAMinute(int newerFileCount) throws IOException {
        ShortReplica replica = restoreWithShortReplica(newerFileCount);
        runForSeconds(60);

        assertIsReplaced(replica);
    }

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
        restoreWithoutAbsentServers(olderBackup);
        assertThat(client.readFile(PATH)).isEqualTo(writtenBytes);
        return new ShortReplica(server, endOffset, newerBackup);
    }

    private void assertIsReplaced(ShortReplica replica) {
        assertThat(cluster.isFullyReplicated(PATH)).isTrue();
        assertThat(ScenarioFixture.findStoredBytes(
                        replica.server(),
                        Arrays.copyOfRange(writtenBytes, replica.endOffset() - PATTERN_BYTES, replica.endOffset())))
                .isPresent();
    }

    /** The replica of chunk 0 on {@code server} ends before {@code endOffset}, which {@code backup} lists. */
    private record ShortReplica(SimulatedChunkServer server, int endOffset, ByteString backup) {}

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
        restoreWithoutAbsentServers(olderBackup);
        writerClient = cluster.createClient();
        writer = writerClient.appendFile(PATH);
        writtenBytes = Arrays.copyOf(writtenBytes, 1000);
        flushBytes(2000);
        return lost;
    }

    /** {@code backup} lists a file with {@code bytes}, whose replicas are on {@code disks}. */
    private record LostAppend(ByteString backup, ByteString bytes, List<SimulatedDisk> disks) {}

    /** Only the head's replica has the last flush, which was not acknowledged. */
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
        assertThat(client.readFile(PATH)).isEqualTo(writtenBytes);
        return chunk;
    }

    private void assertThreeHoldersStoreTheLastBytes() throws IOException {
        runForSeconds(60);
        assertThat(cluster.isFullyReplicated(PATH)).isTrue();
        List<SimulatedChunkServer> holders = cluster.listSealedReplicaHolders(getLastChunkId());
        byte[] fileBytes = client.readFile(PATH);
        byte[] lastBytes = Arrays.copyOfRange(fileBytes, fileBytes.length - PATTERN_BYTES, fileBytes.length);
        assertThat(holders)
                .hasSize(3)
                .allMatch(holder ->
                        ScenarioFixture.findStoredBytes(holder, lastBytes).isPresent());
    }

    private SimulatedChunkServer drawChunkServer() {
        return cluster.getScheduler().drawElement(cluster.getChunkServers());
    }
}
