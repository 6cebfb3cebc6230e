package io.leasefs.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import io.leasefs.client.read.AsyncReader;
import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.metadata.image.ImageWriter;
import io.leasefs.metadata.log.LogStateMachine;
import io.leasefs.metadata.wire.LogState;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.AdminRequest;
import io.leasefs.protocol.wire.ClusterStatus;
import io.leasefs.protocol.wire.Empty;
import io.leasefs.testkit.SimulatedDisk;
import io.leasefs.testkit.SimulatedHost;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.servers.ClusterOptions;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All metadata servers start from old directories, and issue a lost file's id again before its chunk servers connect. */
class ReissuedIdTest {
    private static final String PATH = "/recording";

    private final SimulatedCluster cluster = SimulatedCluster.startCluster(
            1, ClusterOptions.DEFAULT.withServerCounts(3, 6).withLayout(1, 3));

    private final List<SimulatedChunkServer> lostHolders =
            cluster.getChunkServers().subList(0, 3);
    private final List<SimulatedChunkServer> newHolders =
            cluster.getChunkServers().subList(3, 6);

    @ParameterizedTest
    @CsvSource({"true, 0", "false, 0", "false, -1"})
    void keepsReplicasOfLostFileApartFromThoseOfNewFile(boolean isLostFileClosed, int clockShiftHours)
            throws IOException {
        ByteString oldImage = stopNewHoldersAndTakeImage();
        byte[] lostBytes = writeBytes(cluster.createClient().createFile(PATH), isLostFileClosed);
        long lostFileId = cluster.listFiles().getFirst().id();
        startFromImage(oldImage, clockShiftHours);
        byte[] expectedBytes = writeBytes(cluster.createClient().createFile(PATH), true);
        assertThat(cluster.listFiles().getFirst().id()).isEqualTo(lostFileId);
        newHolders.forEach(SimulatedNode::crashProcess);

        SimulatedClient client = startLostHoldersAndAcceptLoss();

        assertThatThrownBy(() -> client.readFile(PATH)).isInstanceOf(LeaseFsException.class);
        newHolders.forEach(SimulatedNode::startProcess);
        cluster.runFor(Duration.ofSeconds(60));
        assertThat(client.readFile(PATH)).isEqualTo(expectedBytes);
        assertThat(lostHolders)
                .allMatch(server ->
                        ScenarioFixture.findStoredBytes(server, lostBytes).isPresent());
    }

    @ParameterizedTest
    @CsvSource({"true, 0", "false, 0", "false, -1"})
    void recoversOpenFileFromItsOwnPipeline(boolean arePipelineServersAbsent, int clockShiftHours) throws IOException {
        assertRecoversOpenFile(5000, arePipelineServersAbsent, clockShiftHours);
    }

    @Test
    void waitsForAbsentPipelineIfLostFileIsLonger() throws IOException {
        assertRecoversOpenFile(12 * ScenarioFixture.CHUNK_BYTES, true, 0);
    }

    private void assertRecoversOpenFile(int lostLength, boolean arePipelineServersAbsent, int clockShiftHours)
            throws IOException {
        ByteString oldImage = stopNewHoldersAndTakeImage();
        cluster.createClient().writeFile(PATH, cluster.generateBytes(lostLength));
        cluster.runFor(Duration.ofSeconds(2));
        startFromImage(oldImage, clockShiftHours);
        byte[] expectedBytes = writeBytes(cluster.createClient().createFile(PATH), false);
        List<SimulatedChunkServer> absentServers = arePipelineServersAbsent ? newHolders : List.of();
        cluster.getClients().forEach(SimulatedNode::crashProcess);
        absentServers.forEach(SimulatedNode::crashProcess);

        SimulatedClient client = startLostHoldersAndAcceptLoss();
        cluster.runFor(
                ScenarioFixture.SETTINGS.deadServerTimeout().plus(ScenarioFixture.SETTINGS.partitionHoldTimeout()));
        absentServers.forEach(SimulatedNode::startProcess);
        cluster.waitUntil(() -> cluster.isFileClosed(PATH), Duration.ofMinutes(1));

        assertThat(client.readFile(PATH)).hasSameSizeAs(expectedBytes).isEqualTo(expectedBytes);
    }

    @Test
    void restoreRecoversOpenFileFromItsOwnSealedReplicas() throws IOException {
        ByteString oldImage = stopNewHoldersAndTakeImage();
        SimulatedClient.BlockingWriter writer = cluster.createClient().createFile(PATH);
        byte[] expectedBytes = writeBytes(writer, false);
        ByteString backup = cluster.takeBackup();
        writer.closeFile();
        cluster.runFor(Duration.ofSeconds(2));
        startFromImage(oldImage, 0);
        writeBytes(cluster.createClient().createFile("/other"), true);
        lostHolders.forEach(SimulatedNode::startProcess);
        cluster.getClients().forEach(SimulatedNode::crashProcess);

        cluster.restoreBackup(backup);
        cluster.waitUntil(() -> cluster.isFileClosed(PATH), Duration.ofMinutes(1));

        assertThat(cluster.createClient().readFile(PATH)).isEqualTo(expectedBytes);
    }

    /** The new file's close seals its reserved chunks empty, and the lost file has bytes at those indexes. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsLostChunksAtTheIndexesOfEmptyOnes(boolean isLostFileClosed) throws IOException {
        ByteString oldImage = stopNewHoldersAndTakeImage();
        SimulatedClient.BlockingWriter writer = cluster.createClient().createFile(PATH);
        byte[] firstBytes = cluster.generateBytes(12 * ScenarioFixture.CHUNK_BYTES);
        writer.writeAndFlush(firstBytes);
        byte[] expectedBytes = Bytes.concat(firstBytes, writeBytes(writer, isLostFileClosed));
        ByteString backup = cluster.takeBackup();
        int lostChunkCount = cluster.getFile(PATH).chunkCount();
        startFromImage(oldImage, 0);
        SimulatedClient client = cluster.createClient();
        writeBytes(client.createFile(PATH), true);
        // A lost replica beyond the new file's chunks would give that file an epoch of the next generation.
        while (cluster.getFile(PATH).chunkCount() < 2 * lostChunkCount) {
            SimulatedClient.BlockingWriter appender = client.appendFile(PATH);
            writeBytes(appender, false);
            appender.closeFile();
        }
        assertThat(cluster.getFile(PATH).extents().isEmpty(2)).isTrue();
        startLostHoldersAndAcceptLoss();

        cluster.restoreBackup(backup);
        cluster.runFor(Duration.ofSeconds(30));

        assertThat(cluster.createClient().readFile(PATH))
                .hasSameSizeAs(expectedBytes)
                .isEqualTo(expectedBytes);
    }

    /** A restarted chunk server prefers the higher version among its replicas of one chunk. */
    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void keepsBothFilesOnSharedHoldersInEitherOrderOfEpochs(boolean isLostEpochHigher, boolean isLostFileClosed)
            throws IOException {
        ByteString oldImage = stopNewHoldersAndTakeImage();
        byte[] lostBytes = writeBytes(cluster.createClient().createFile(PATH), isLostFileClosed);
        long lostEpoch = cluster.getFile(PATH).epoch();
        cluster.getClients().forEach(SimulatedNode::crashProcess);
        lostHolders.forEach(SimulatedNode::crashProcess);
        byte[] expectedBytes = writeBytes(reissueFileId(oldImage, lostEpoch, isLostEpochHigher), true);
        startLostHoldersAndAcceptLoss();
        moveReplicasToLostHolders();

        long copyCount = getClusterStatus().getStorage().getIssuedCopyCount();
        lostHolders.forEach(SimulatedNode::crashProcess);
        lostHolders.forEach(SimulatedNode::startProcess);
        cluster.runFor(Duration.ofMinutes(1));

        assertThat(cluster.createClient().readFile(PATH)).isEqualTo(expectedBytes);
        ClusterStatus status = getClusterStatus();
        assertThat(status.getStorage().getIssuedCopyCount()).isEqualTo(copyCount);
        assertThat(status.getStorage().getMissingChunkCount()).isZero();
        assertThat(status.getStorage().getUnderReplicatedChunkCount()).isZero();
        for (SimulatedChunkServer server : lostHolders) {
            assertThat(ScenarioFixture.findStoredBytes(server, expectedBytes)).isPresent();
            assertThat(ScenarioFixture.findStoredBytes(server, lostBytes)).isPresent();
        }
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void restoreRecoversEitherOpenFileFromSharedHolders(boolean isLostEpochHigher, boolean restoresLostFile)
            throws IOException {
        ByteString oldImage = stopNewHoldersAndTakeImage();
        Map<SimulatedDisk, SimulatedDisk.Snapshot> emptySnapshots = Maps.toMap(
                newHolders.stream()
                        .flatMap(server -> server.getDisks().stream())
                        .toList(),
                SimulatedDisk::takeSnapshot);
        SimulatedClient.BlockingWriter lostWriter = cluster.createClient().createFile(PATH);
        byte[] lostBytes = writeBytes(lostWriter, false);
        ByteString lostBackup = cluster.takeBackup();
        lostBytes = Bytes.concat(lostBytes, writeBytes(lostWriter, true));
        long lostEpoch = cluster.getFile(PATH).epoch();
        cluster.getClients().forEach(SimulatedNode::crashProcess);
        lostHolders.forEach(SimulatedNode::crashProcess);
        SimulatedClient.BlockingWriter writer = reissueFileId(oldImage, lostEpoch, isLostEpochHigher);
        byte[] newBytes = writeBytes(writer, false);
        ByteString newBackup = cluster.takeBackup();
        newBytes = Bytes.concat(newBytes, writeBytes(writer, true));
        startLostHoldersAndAcceptLoss();
        moveReplicasToLostHolders();
        emptySnapshots.forEach(SimulatedDisk::restoreSnapshot);
        cluster.getClients().forEach(SimulatedNode::crashProcess);
        lostHolders.forEach(SimulatedNode::crashProcess);

        cluster.restoreBackup(restoresLostFile ? lostBackup : newBackup);
        cluster.getChunkServers().forEach(SimulatedNode::startProcess);
        cluster.runFor(Duration.ofMinutes(1));

        assertThat(cluster.isFileClosed(PATH)).isTrue();
        assertThat(cluster.createClient().readFile(PATH)).isEqualTo(restoresLostFile ? lostBytes : newBytes);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recoveryCopyReplacesEmptyReplicaOfLostLease(boolean isLostEpochHigher) throws IOException {
        ByteString oldImage = stopNewHoldersAndTakeImage();
        writeBytes(cluster.createClient().createFile(PATH), false);
        assertThat(cluster.getFile(PATH).getOpenChunks()).hasSizeGreaterThan(1);
        long lostEpoch = cluster.getFile(PATH).epoch();
        cluster.getClients().forEach(SimulatedNode::crashProcess);
        lostHolders.forEach(SimulatedNode::crashProcess);
        SimulatedClient.BlockingWriter writer = reissueFileId(oldImage, lostEpoch, isLostEpochHigher);
        byte[] firstBytes = cluster.generateBytes(ScenarioFixture.CHUNK_BYTES);
        writer.writeAndFlush(firstBytes);
        byte[] expectedBytes = Bytes.concat(firstBytes, writeBytes(writer, false));
        cluster.getClients().forEach(SimulatedNode::crashProcess);
        newHolders.subList(1, 3).forEach(SimulatedNode::crashProcess);

        SimulatedClient client = startLostHoldersAndAcceptLoss();
        skipAbsentServers(client);
        cluster.runFor(
                ScenarioFixture.SETTINGS.deadServerTimeout().plus(ScenarioFixture.SETTINGS.partitionHoldTimeout()));

        assertThat(cluster.isFileClosed(PATH)).isTrue();
        assertThat(client.readFile(PATH)).isEqualTo(expectedBytes);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recoversOpenFileIfEveryCopyTargetHoldsLostData(boolean isLostFileClosed) throws IOException {
        ByteString oldImage = stopNewHoldersAndTakeImage();
        byte[] lostBytes = writeBytes(cluster.createClient().createFile(PATH), isLostFileClosed);
        long lostFileId = cluster.getFile(PATH).id();
        startFromImage(oldImage, 0);
        byte[] expectedBytes = writeBytes(cluster.createClient().createFile(PATH), false);
        assertThat(cluster.getFile(PATH).id()).isEqualTo(lostFileId);
        cluster.getClients().forEach(SimulatedNode::crashProcess);
        newHolders.subList(1, 3).forEach(SimulatedNode::crashProcess);
        SimulatedClient client = startLostHoldersAndAcceptLoss();
        skipAbsentServers(client);
        cluster.runFor(
                ScenarioFixture.SETTINGS.deadServerTimeout().plus(ScenarioFixture.SETTINGS.partitionHoldTimeout()));
        assertThat(cluster.isFileClosed(PATH))
                .as("file is closed before any deletion")
                .isTrue();
        lostHolders.forEach(SimulatedNode::restartProcess);
        cluster.runFor(Duration.ofSeconds(10));
        assertThat(getClusterStatus().getStorage().getUnderReplicatedChunkCount())
                .isZero();
        assertThat(getClusterStatus().getStorage().getUnknownReplicaCount()).isGreaterThanOrEqualTo(lostHolders.size());
        assertThat(lostHolders)
                .allMatch(server -> ScenarioFixture.findStoredBytes(server, Arrays.copyOf(lostBytes, 32))
                        .isPresent());

        cluster.waitForResult(client.getAsyncClient()
                .runAdminCommand(AdminRequest.newBuilder()
                        .setDeleteUnknownReplicas(Empty.getDefaultInstance())
                        .build()));
        cluster.runFor(Duration.ofMinutes(1));

        assertThat(client.readFile(PATH)).isEqualTo(expectedBytes);
        assertThat(cluster.isFileClosed(PATH))
                .as("file is closed, with alerts %s", getClusterStatus().getAlertsList())
                .isTrue();
        assertThat(cluster.isFullyReplicated(PATH)).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"true, 0, true", "false, 0, true", "true, 12, true", "false, 12, true", "true, 0, false"})
    void fencesLostWriterThatReachesNoLeader(boolean isLostEpochHigher, int lostChunkCount, boolean isIdReissued)
            throws IOException {
        ByteString oldImage = stopNewHoldersAndTakeImage();
        SimulatedClient lostClient = cluster.createClient();
        SimulatedClient.BlockingWriter lostWriter = lostClient.createFile(PATH);
        lostWriter.writeAndFlush(cluster.generateBytes(lostChunkCount * ScenarioFixture.CHUNK_BYTES));
        writeBytes(lostWriter, false);
        long lostEpoch = cluster.getFile(PATH).epoch();
        List<SimulatedHost> metadataHosts = cluster.getMetadataServers().stream()
                .map(SimulatedNode::getHost)
                .toList();
        cluster.getNetwork().partitionHosts(metadataHosts, List.of(lostClient.getHost()));
        var partition = cluster.getNetwork()
                .partitionHosts(
                        metadataHosts,
                        lostHolders.stream().map(SimulatedNode::getHost).toList());
        if (isIdReissued) {
            writeBytes(reissueFileId(oldImage, lostEpoch, isLostEpochHigher), true);
        } else {
            cluster.restoreBackup(oldImage);
        }
        writeBytes(lostWriter, false);
        partition.removePartition();
        cluster.waitUntil(() -> cluster.waitForLeader().getStateMachine().getLogState() == LogState.LOST_ENTRIES);

        acceptLoss();

        assertThatThrownBy(() -> writeBytes(lostWriter, false)).hasMessageContaining("fenced");
    }

    @Test
    void readsOpenChunkFromItsOwnReplicaWhenDiskWithLostOneReturns() throws IOException {
        SimulatedCluster twoDiskCluster = SimulatedCluster.startCluster(
                1, ClusterOptions.DEFAULT.withServerCounts(3, 3).withLayout(2, 3));
        List<SimulatedChunkServer> servers = twoDiskCluster.getChunkServers();
        ByteString oldImage = takeImage(twoDiskCluster);
        byte[] lostBytes = twoDiskCluster.generateBytes(1000);
        twoDiskCluster.createClient().writeFile(PATH, lostBytes);
        twoDiskCluster.runFor(Duration.ofMillis(500));
        twoDiskCluster.getClients().forEach(SimulatedNode::crashProcess);
        servers.forEach(SimulatedNode::crashProcess);
        List<SimulatedDisk> lateDisks = servers.stream()
                .map(server -> ScenarioFixture.findDisk(server, lostBytes))
                .toList();
        lateDisks.forEach(disk -> disk.setFailed(true));
        twoDiskCluster.restoreBackup(oldImage);
        servers.forEach(SimulatedNode::startProcess);
        SimulatedClient client = twoDiskCluster.createClient();
        byte[] expectedBytes = twoDiskCluster.generateBytes(lostBytes.length);
        client.createFile(PATH).writeAndFlush(expectedBytes);
        AsyncReader reader =
                twoDiskCluster.waitForResult(client.getAsyncClient().openFile(PATH));

        // A leader would have the displaced replicas promoted after a moment.
        twoDiskCluster.getMetadataServers().forEach(SimulatedNode::crashProcess);
        lateDisks.forEach(disk -> disk.setFailed(false));
        twoDiskCluster.runFor(Duration.ofSeconds(5));

        var bytes = new byte[expectedBytes.length];
        twoDiskCluster.waitForResult(reader.read(0, ByteBuffer.wrap(bytes)));
        assertThat(bytes).isNotEqualTo(lostBytes).isEqualTo(expectedBytes);
    }

    @Test
    void keepsCorruptReplicasOfLostFile() throws IOException {
        ByteString oldImage = stopNewHoldersAndTakeImage();
        byte[] lostBytes = writeBytes(cluster.createClient().createFile(PATH), true);
        lostHolders.forEach(server -> ScenarioFixture.flipBit(server, lostBytes, lostBytes.length - 1));
        assertThatThrownBy(() -> cluster.createClient().readFile(PATH)).isInstanceOf(LeaseFsException.class);
        startFromImage(oldImage, 0);
        writeBytes(cluster.createClient().createFile(PATH), true);

        startLostHoldersAndAcceptLoss();

        byte[] intactBytes = Arrays.copyOf(lostBytes, lostBytes.length - 1);
        assertThat(lostHolders)
                .allMatch(server ->
                        ScenarioFixture.findStoredBytes(server, intactBytes).isPresent());
    }

    @Test
    void keepsLostAppendApartIfEpochIsAheadOfTheClock() throws IOException {
        SimulatedClient client = cluster.createClient();
        client.createFile(PATH).closeFile();
        for (int index = 0; index < 100; index++) {
            client.appendFile(PATH).closeFile();
        }
        ByteString oldImage = stopNewHoldersAndTakeImage();
        byte[] lostBytes = writeBytes(client.appendFile(PATH), true);
        long lostVersion = cluster.getFile(PATH).extents().getUniformVersion();
        startFromImage(oldImage, 0);

        byte[] expectedBytes = writeBytes(cluster.createClient().appendFile(PATH), true);

        assertThat(cluster.getFile(PATH).extents().getUniformVersion()).isGreaterThan(lostVersion + 1);
        newHolders.forEach(SimulatedNode::crashProcess);
        SimulatedClient reader = startLostHoldersAndAcceptLoss();
        assertThatThrownBy(() -> reader.readFile(PATH)).isInstanceOf(LeaseFsException.class);
        newHolders.forEach(SimulatedNode::startProcess);
        cluster.runFor(Duration.ofSeconds(60));
        assertThat(reader.readFile(PATH)).isEqualTo(expectedBytes);
        assertThat(lostHolders)
                .allMatch(server ->
                        ScenarioFixture.findStoredBytes(server, lostBytes).isPresent());
    }

    @Test
    void keepsLostAppendsApartIfTheyRanAheadOfTheClockAfterTheCopy() throws IOException {
        SimulatedClient client = cluster.createClient();
        client.createFile(PATH).closeFile();
        ByteString oldImage = stopNewHoldersAndTakeImage();
        for (int index = 0; index < 100; index++) {
            client.appendFile(PATH).closeFile();
        }
        long lastLostEpoch = cluster.getFile(PATH).epoch();
        startFromImage(oldImage, 0);

        cluster.createClient().appendFile(PATH).closeFile();

        assertThat(cluster.getFile(PATH).epoch()).isGreaterThan(lastLostEpoch + 1);
    }

    @Test
    void onlyFirstGrantOfTermTakesAStep() throws IOException {
        SimulatedClient client = cluster.createClient();
        client.createFile(PATH).closeFile();
        for (int index = 0; index < 100; index++) {
            client.appendFile(PATH).closeFile();
        }
        cluster.crashLeader();
        client.appendFile(PATH).closeFile();
        long epoch = cluster.getFile(PATH).epoch();

        client.appendFile(PATH).closeFile();

        assertThat(cluster.getFile(PATH).epoch()).isEqualTo(epoch + 1);
    }

    @Test
    void keepsLostFileApartIfClockIsSetBackToItsSecond() throws IOException {
        ByteString oldImage = stopNewHoldersAndTakeImage();
        writeBytes(cluster.createClient().createFile(PATH), true);
        long lostEpoch = cluster.getFile(PATH).epoch();
        long lostTimeMillis = cluster.getFile(PATH).modificationTimeMillis();
        startFromImage(oldImage, 0);
        SimulatedClient client = cluster.createClient();
        client.createFile("/clock").closeFile();
        Duration shift = Duration.ofMillis(
                lostTimeMillis / 1000 * 1000 - cluster.getFile("/clock").modificationTimeMillis());
        cluster.getMetadataServers().forEach(server -> server.getHost().shiftWallClock(shift));

        writeBytes(client.createFile(PATH), true);

        assertThat(Math.abs(cluster.getFile(PATH).epoch() - lostEpoch)).isGreaterThan(1);
    }

    /** A member that stores the finding without a generation is ignored by those that have accepted the loss. */
    @Test
    void announcesGenerationAfterLossBeforeItIsLogged() throws IOException {
        ByteString oldImage = stopNewHoldersAndTakeImage();
        writeBytes(cluster.createClient().createFile(PATH), true);
        startFromImage(oldImage, 0);
        LogStateMachine leader = cluster.waitForLeader().getStateMachine();

        lostHolders.forEach(SimulatedNode::startProcess);
        cluster.waitUntil(() -> leader.getLogState() == LogState.LOST_ENTRIES, Duration.ofSeconds(10));

        assertThat(cluster.getCommittedState().getMaintenance().getGenerationAfterLoss())
                .isZero();
        assertThat(leader.getGenerationAfterLoss()).isOne();
    }

    /** A rename leaves no trace in a replica, so only a stored log position shows it. */
    @ParameterizedTest
    @CsvSource({"0, false", "11, true"})
    void detectsLostRenameOnceChunkServersHaveStoredItsLogPosition(int delaySeconds, boolean isDetectionExpected)
            throws IOException {
        writeBytes(cluster.createClient().createFile(PATH), true);
        ByteString oldImage = stopNewHoldersAndTakeImage();
        SimulatedClient client = cluster.createClient();
        cluster.waitForResult(client.getAsyncClient().renamePath(PATH, "/renamed", false));
        cluster.runFor(Duration.ofSeconds(delaySeconds));
        startFromImage(oldImage, 0);

        lostHolders.forEach(SimulatedNode::startProcess);
        cluster.runFor(Duration.ofSeconds(10));

        assertThat(cluster.waitForLeader().getStateMachine().getLogState() == LogState.LOST_ENTRIES)
                .isEqualTo(isDetectionExpected);
    }

    private ClusterStatus getClusterStatus() throws IOException {
        return cluster.waitForResult(cluster.createClient().getAsyncClient().getClusterStatus());
    }

    private ByteString stopNewHoldersAndTakeImage() throws IOException {
        newHolders.forEach(SimulatedNode::crashProcess);
        return takeImage(cluster);
    }

    private static ByteString takeImage(SimulatedCluster cluster) throws IOException {
        cluster.runFor(Duration.ofSeconds(2));
        ByteString.Output image = ByteString.newOutput();
        ImageWriter.writeImage(cluster.getCommittedState().takeSnapshot(), image);
        return image.toByteString();
    }

    /** Unlike a backup, {@code image} does not raise the generation. */
    private void startFromImage(ByteString image, int clockShiftHours) throws IOException {
        cluster.getMetadataServers()
                .forEach(server -> server.getHost().shiftWallClock(Duration.ofHours(clockShiftHours)));
        cluster.getClients().forEach(SimulatedNode::crashProcess);
        lostHolders.forEach(SimulatedNode::crashProcess);
        cluster.restoreBackup(image);
        newHolders.forEach(SimulatedNode::startProcess);
        cluster.runFor(Duration.ofSeconds(2));
    }

    /** Starts from {@code image} until the new file's epoch has the expected order to {@code lostEpoch}. */
    private SimulatedClient.BlockingWriter reissueFileId(ByteString image, long lostEpoch, boolean isLostEpochHigher)
            throws IOException {
        while (true) {
            cluster.restoreBackup(image);
            SimulatedClient client = cluster.createClient();
            SimulatedClient.BlockingWriter writer = client.createFile(PATH);
            if ((lostEpoch > cluster.getFile(PATH).epoch()) == isLostEpochHigher) {
                newHolders.forEach(SimulatedNode::startProcess);
                return writer;
            }
            client.crashProcess();
        }
    }

    private void moveReplicasToLostHolders() {
        for (SimulatedChunkServer server : newHolders) {
            server.crashProcess();
            cluster.runFor(ScenarioFixture.SETTINGS.deadServerTimeout().plusMinutes(1));
        }
    }

    private SimulatedClient startLostHoldersAndAcceptLoss() throws IOException {
        lostHolders.forEach(SimulatedNode::startProcess);
        cluster.runFor(Duration.ofSeconds(2));
        return acceptLoss();
    }

    private SimulatedClient acceptLoss() throws IOException {
        SimulatedClient client = cluster.createClient();
        cluster.waitForResult(client.getAsyncClient()
                .runAdminCommand(AdminRequest.newBuilder()
                        .setAcceptMetadataLoss(Empty.getDefaultInstance())
                        .build()));
        cluster.runFor(Duration.ofSeconds(30));
        return client;
    }

    private byte[] writeBytes(SimulatedClient.BlockingWriter writer, boolean closesFile) throws IOException {
        byte[] bytes = cluster.generateBytes(1000);
        writer.writeAndFlush(bytes);
        if (closesFile) {
            writer.closeFile();
        }
        cluster.runFor(Duration.ofSeconds(2));
        return bytes;
    }

    private void skipAbsentServers(SimulatedClient client) throws IOException {
        cluster.waitForResult(client.getAsyncClient()
                .runAdminCommand(AdminRequest.newBuilder()
                        .setSkipAbsentSalvageServers(Empty.getDefaultInstance())
                        .build()));
    }
}
