package io.leasefs.simulator.scenario;

import static io.leasefs.simulator.scenario.ScenarioFixture.SETTINGS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import io.leasefs.client.read.AsyncReader;
import io.leasefs.metadata.config.MetadataSettings;
import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.disk.ResourceLimitException;
import io.leasefs.protocol.wire.AdminRequest;
import io.leasefs.protocol.wire.Empty;
import io.leasefs.protocol.wire.ReportCommand;
import io.leasefs.testkit.MessageRule;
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
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A salvage merges the intact packets of damaged replicas. */
class DamagedRestoreTest extends RestoreFixture {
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
    void mergesUnsealedReplicasOfWhichOneIsDamagedInItsLastPacket() throws IOException {
        startCluster(1, OPTIONS.withServerCounts(1, 3));
        writer = writerClient.createFile(PATH);
        flushBytes(1000);
        ByteString backup = cluster.takeBackup();
        for (int index = 0; index < 3; index++) {
            flushBytes(1000);
        }
        List<SimulatedChunkServer> pipeline = cluster.getPipeline(PATH);
        // A later journal record proves that the last packet was synced.
        writerClient.writeFile("/later", cluster.generateBytes(100));
        cluster.getMetadataServers().forEach(SimulatedNode::crashProcess);
        writerClient.crashProcess();
        for (int index = 0; index < 3; index++) {
            pipeline.get(index).crashProcess();
            flipBit(pipeline.get(index), 1000 * (index + 1));
            pipeline.get(index).startProcess();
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
        acceptDataLoss();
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
        acceptDataLoss();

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
        acceptDataLoss();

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

        acceptDataLoss();

        assertThat(client.getStatus(PATH).length()).isEqualTo(2000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void acceptedLossCountsUnsealedReplicasIfTheOnlySealedHolderFails(boolean isDestroyed) throws IOException {
        OpenChunkBackup chunk = sealOnTheHeadAlone(3);
        chunk.pipeline().forEach(server -> flipBit(server, 2000));
        SimulatedChunkServer head = chunk.pipeline().getFirst();
        MessageRule answers = cluster.getNetwork().dropMessages(Messages.SCAN_RESULT.and(Messages.matchSource(head)));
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

        acceptDataLoss();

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

        assertThatThrownBy(() -> acceptDataLoss())
                .hasMessageContaining(copyHolder.getHost().getName());

        copyHolder.startProcess();
        runForSeconds(5);
        acceptDataLoss();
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
        acceptDataLoss();

        assertThat(client.getStatus(PATH).length()).isEqualTo(2000);
    }

    /** The head's first answer arrives after another member has restarted. */
    @Test
    void acceptedLossCountsALateAnswerBesideARestartedServer() throws IOException {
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
        MessageRule lateAnswer =
                cluster.getNetwork().holdMessages(Messages.SCAN_RESULT.and(Messages.matchSource(pipeline.getFirst())));
        cluster.restoreBackup(backup);
        pipeline.getLast().startProcess();
        cluster.waitUntil(() -> lateAnswer.getMatchCount() > 0);
        pipeline.get(1).restartProcess();
        runForSeconds(1);
        lateAnswer.removeRule();
        runForSeconds(10);
        client = cluster.createClient();

        acceptDataLoss();

        assertThat(client.getStatus(PATH).length()).isEqualTo(2000);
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

    /** Nothing but the scan reads the indexes. */
    @Test
    void mergesSealedReplicasWhoseIndexesBecomeUnreadableAfterTheRestore() throws IOException {
        ByteString backup = closeLongChunkAfterBackup();
        byte[] trailer = createTrailer();
        commandRewriter = ReportCommand.Builder::clearScans;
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

        assertThatThrownBy(() -> acceptDataLoss()).hasMessageContaining("are scanning replicas");
        assertThatThrownBy(this::deleteUnknownReplicas).hasMessageContaining("has not finished");
    }

    @Test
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
            acceptDataLoss();
        }

        byte[] bytes = client.readFile(PATH);
        assertThat(bytes.length).isGreaterThanOrEqualTo(expectedLength);
        assertThat(bytes).isEqualTo(Arrays.copyOf(writtenBytes, bytes.length));
    }

    /** Only the slow head has the short packet. */
    @Test
    void acceptedLossWaitsForTheScanOfASlowDisk() throws IOException {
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
        MessageRule scans = cluster.getNetwork().dropMessages(Messages.SCAN);
        cluster.restoreBackup(backup);
        cluster.waitUntil(() -> scans.getMatchCount() > 0);
        scans.removeRule();
        ScenarioFixture.getDisk(pipeline.getFirst()).setLatency(Duration.ofMillis(2000), Duration.ofMillis(2001));
        client = cluster.createClient();

        for (int attempt = 0; attempt < 300 && !cluster.isFileClosed(PATH); attempt++) {
            cluster.runFor(Duration.ofMillis(200));
            try {
                acceptDataLoss();
            } catch (IOException e) {
                assertThat(e).hasMessageMatching(".*(have not answered|is not stuck).*");
            }
        }

        assertThat(client.getStatus(PATH).length()).isEqualTo(intactLength);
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
        // This empties the caches.
        cluster.getChunkServers().forEach(SimulatedNode::restartProcess);
        runForSeconds(5);
        return backup;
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

    private interface DiskFault {
        void injectFault(SimulatedDisk disk, String path, int position);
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
}
