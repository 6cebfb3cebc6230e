package io.leasefs.simulator.scenario;

import static io.leasefs.simulator.scenario.Messages.ACKNOWLEDGEMENT;
import static io.leasefs.simulator.scenario.Messages.APPEND;
import static io.leasefs.simulator.scenario.Messages.FENCE;
import static io.leasefs.simulator.scenario.Messages.SEAL;
import static io.leasefs.simulator.scenario.Messages.matchDestination;
import static io.leasefs.simulator.scenario.Messages.matchEdit;
import static io.leasefs.simulator.scenario.Messages.matchSource;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.leasefs.chunkserver.ChunkServerSettings;
import io.leasefs.client.read.AsyncReader;
import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.metadata.config.MetadataSettings;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.wire.AdminRequest;
import io.leasefs.protocol.wire.Alert;
import io.leasefs.protocol.wire.EditRequest;
import io.leasefs.protocol.wire.Empty;
import io.leasefs.protocol.wire.PipelineResponse;
import io.leasefs.protocol.wire.ReadRequest;
import io.leasefs.protocol.wire.ReplicaState;
import io.leasefs.protocol.wire.ReportMessage;
import io.leasefs.testkit.Envelope;
import io.leasefs.testkit.MessageRule;
import io.leasefs.testkit.SimulatedDisk;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.servers.ClusterOptions;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A lease recovery leaves every acknowledged byte on as many usable replicas as it had, and never guesses a length. */
class RecoveryDurabilityTest extends ScenarioFixture {
    private static final int PATTERN_BYTES = 32;
    private static final int SECTOR_BYTES = 512;

    enum ReplicaFault {
        BIT_FLIP,
        ROLLBACK
    }

    @BeforeEach
    void startClusterWithLargeChunks() {
        startCluster(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 50_000})
    void resentFlushSurvivesLossOfTwoMembersOfTheAbandonedChunk(int laterByteCount) throws IOException {
        Recording recording = startRecording(500_000);
        List<SimulatedChunkServer> pipeline = recording.getPipeline();
        network.holdMessages(matchEdit(EditRequest::hasSealChunks));
        pipeline.getLast().pauseProcess();
        cluster.crashLeader();
        recording.flushBytes(100_000);
        recording.flushBytes(laterByteCount);
        recording.getClient().crashProcess();
        pipeline.getLast().crashProcess();

        assertThat(client.recoverLease(PATH)).isEqualTo(600_000 + laterByteCount);
        runForSeconds(5);
        pipeline.subList(0, 2).forEach(RecoveryDurabilityTest::wipeAndRestart);
        pipeline.getLast().startProcess();

        assertThat(client.readFile(PATH)).isEqualTo(recording.getWrittenBytes());
    }

    /** The first chunk has committed bytes that the recovery gives to the second chunk, which only two servers hold. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void committedOverlapSurvivesLossOfBothHoldersOfTheChosenChunk(int survivorIndex) throws IOException {
        Recording recording = startRecording(500_000);
        List<SimulatedChunkServer> pipeline = recording.getPipeline();
        network.holdMessages(matchEdit(EditRequest::hasSealChunks));
        network.holdMessages(ACKNOWLEDGEMENT.and(matchDestination(recording.getClient())));
        List<SimulatedChunkServer> nextPipeline =
                cluster.getMembers(recording.getFile().getOpenChunks().get(1));
        network.holdMessages(APPEND.and(matchDestination(nextPipeline.getLast())));
        var _ = recording.startFlush(1000);
        byte[] lastBytes = getPattern(recording, 500_500);
        waitUntil(
                () -> nextPipeline.subList(0, 2).stream()
                        .allMatch(member -> findStoredBytes(member, lastBytes).isPresent()),
                30);
        recording.getClient().crashProcess();
        cluster.runFor(Duration.ofMillis(100));
        pipeline.getLast().crashProcess();
        nextPipeline.getLast().crashProcess();
        cluster.crashLeader();

        assertThat(client.recoverLease(PATH)).isEqualTo(501_000);
        runForSeconds(5);
        nextPipeline.subList(0, 2).forEach(RecoveryDurabilityTest::wipeAndRestart);
        pipeline.forEach(SimulatedNode::crashProcess);
        pipeline.get(survivorIndex).startProcess();

        assertThat(client.readFile(PATH)).isEqualTo(recording.getWrittenBytes());
    }

    /** A continuous head proves that the last flush was never committed. Otherwise that flush is copied first. */
    @ParameterizedTest
    @CsvSource({"false, 500000", "true, 501000"})
    void recoveredLengthSurvivesLossOfBothHoldersOfTheLastFlush(boolean isHeadRestarted, int expectedLength)
            throws IOException {
        Recording recording = startRecording(500_000);
        List<SimulatedChunkServer> pipeline = recording.getPipeline();
        crashDuringFlushToHeadAndMiddle(recording);
        if (isHeadRestarted) {
            pipeline.getFirst().restartProcess();
        }

        assertThat(client.recoverLease(PATH)).isEqualTo(expectedLength);
        pipeline.subList(0, 2).forEach(RecoveryDurabilityTest::wipeAndRestart);
        pipeline.getLast().startProcess();

        assertThat(client.readFile(PATH)).isEqualTo(Arrays.copyOf(recording.getWrittenBytes(), expectedLength));
    }

    /** A copy on the new disk of a wiped member does not replace one on the member that never received the flush. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void recoveredLengthSurvivesLossOfTheHeadAndOfAMemberThatWasWipedBefore(int wipedIndex) throws IOException {
        startCluster(createOptions().withServerCounts(3, 3).withLayout(1, 3));
        Recording recording = startRecording(500_000);
        List<SimulatedChunkServer> pipeline = recording.getPipeline();
        network.dropMessages(APPEND.and(matchDestination(pipeline.getFirst()).negate()));
        var _ = recording.startFlush(1000);
        cluster.runFor(Duration.ofMillis(20));
        recording.getClient().crashProcess();
        pipeline.forEach(SimulatedNode::restartProcess);
        wipeAndRestart(pipeline.get(wipedIndex));
        runForSeconds(1);

        assertThat(client.recoverLease(PATH)).isEqualTo(501_000);
        wipeAndRestart(pipeline.getFirst());
        wipeAndRestart(pipeline.get(wipedIndex));

        assertThat(client.readFile(PATH)).isEqualTo(recording.getWrittenBytes());
    }

    @Test
    void flushThatADeadHeadHasReportedNeedsNoCopy() throws IOException {
        Recording recording = startRecording(1000);
        recording.flushBytes(1000);
        runForSeconds(1);
        recording.getClient().crashProcess();
        recording.getPipeline().getFirst().crashProcess();
        cluster.crashLeader();

        CompletableFuture<Long> recovery = startRecovery();
        runForSeconds(5);

        assertThat(recovery).isCompletedWithValue(2000L);
    }

    @Test
    void prefixIsReadableAndReplicatedAfterBothHoldersOfAnAcceptedSuffixAreLost() throws IOException {
        Recording recording = startRecording(500_000);
        List<SimulatedChunkServer> pipeline = recording.getPipeline();
        crashDuringFlushToHeadAndMiddle(recording);
        pipeline.getFirst().restartProcess();
        CompletableFuture<Long> recovery = startRecovery();
        runForSeconds(8);
        assertThat(listAlertKinds()).contains("recovery_waits_for_copy");

        runAdminCommand(AdminRequest.newBuilder().setAcceptDataLossPath(PATH));
        assertThat(cluster.waitForResult(recovery)).isEqualTo(501_000);
        pipeline.subList(0, 2).forEach(RecoveryDurabilityTest::wipeAndRestart);
        pipeline.getLast().startProcess();
        runForSeconds(5);
        wipeAndRestart(pipeline.getLast());

        AsyncReader reader = cluster.waitForResult(client.getAsyncClient().openFile(PATH));
        assertThat(cluster.waitForResult(reader.read(499_999, ByteBuffer.allocate(1))))
                .isOne();
        var buffer = ByteBuffer.allocate(500_000);
        assertThat(cluster.waitForResult(reader.read(0, buffer))).isEqualTo(500_000);
        recording.checkBytes(0, buffer.array());
        assertThat(listAlertKinds()).contains("chunks_missing");
        cluster.waitForResult(client.getAsyncClient().deletePathPermanently(PATH, false));
    }

    @Test
    void recoveredChunkOnTwoServersIsCopiedBeforeTheRepairBacklog() throws IOException {
        startCluster(ClusterOptions.DEFAULT.withSettings(
                SETTINGS, new ChunkServerSettings(Duration.ofDays(21), 16 << 20, 2L * CHUNK_BYTES, 128 << 20, 16_384)));
        writeFile("/backlog", 600 * CHUNK_BYTES);
        Recording recording = startRecording(1000);
        List<SimulatedChunkServer> pipeline = recording.getPipeline();
        pipeline.getLast().pauseProcess();
        network.holdMessages(APPEND.and(matchSource(recording.getClient()))
                .and(matchDestination(pipeline.getFirst()).negate()));
        network.holdMessages(matchEdit(EditRequest::hasSealChunks));
        var _ = recording.startFlush(1000);
        cluster.runFor(Duration.ofMillis(100));
        recording.getClient().crashProcess();
        pipeline.getLast().crashProcess();
        wipeAndRestart(cluster.getChunkServers().stream()
                .filter(server -> !pipeline.contains(server))
                .findFirst()
                .orElseThrow());
        runForSeconds(2);

        assertThat(client.recoverLease(PATH)).isEqualTo(1000);
        runForSeconds(5);

        assertThat(cluster.listSealedReplicaHolders(recording.getChunkId(0))).hasSize(3);
        assertThat(getLeaderStatus().getStorage().getUnderReplicatedChunkCount())
                .isGreaterThan(100);
    }

    /** The server with the offline disk reports no replica, so it is a possible target for a copy of the prefix. */
    @Test
    void prefixCopyDoesNotSupersedeCompleteReplicaOnOfflineDisk() throws IOException {
        startCluster(createOptions().withServerCounts(3, 3).withLayout(2, 3));
        Recording recording = startRecording(200_000);
        List<SimulatedChunkServer> pipeline = recording.getPipeline();
        List<SimulatedDisk> disks = pipeline.stream()
                .map(member -> findDisk(member, getPattern(recording, 0)))
                .toList();
        SimulatedDisk.Snapshot snapshot = disks.getFirst().takeSnapshot();
        recording.flushBytes(800_000);
        recording.getClient().crashProcess();
        disks.getLast().setFailed(true);
        assertThat(client.recoverLease(PATH)).isEqualTo(1_000_000);

        pipeline.getFirst().crashProcess();
        disks.getFirst().restoreSnapshot(snapshot);
        wipeAndRestart(pipeline.get(1));
        pipeline.getFirst().startProcess();
        runForSeconds(20);
        disks.getLast().setFailed(false);
        runForSeconds(20);

        assertThat(client.readFile(PATH)).isEqualTo(recording.getWrittenBytes());
    }

    /** Only the first chunk's replica on the offline disk keeps the last flush, which the recovery gives to the second chunk. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sealedCopyDoesNotSupersedeOverlappingReplicaOnOfflineDisk(boolean isRolledBack) throws IOException {
        OfflineOverlap overlap = recoverWithOverlapOnOfflineDisk();

        if (isRolledBack) {
            // No server then reports a replica that overlaps the second chunk.
            overlap.rollBackOtherMembers(_ -> true);
        } else {
            overlap.otherMembers().forEach(RecoveryDurabilityTest::wipeAndRestart);
        }
        network.removeRules();
        runForSeconds(20);
        overlap.disk().setFailed(false);
        runForSeconds(20);

        assertThat(client.readFile(PATH)).isEqualTo(overlap.recording().getWrittenBytes());
    }

    /**
     * The disk fails 20 ms after the flush, before a heartbeat reports the commit. If it is the head's, nothing proves the
     * commit, so the recovery waits for a copy of the second chunk, whose reads are held, until the operator accepts two holders.
     */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sealedCopyDoesNotSupersedeOverlappingReplicaOnDiskThatFailsBeforeAHeartbeat(boolean isRolledBack)
            throws IOException {
        startCluster(createOptions().withServerCounts(3, 3).withLayout(2, 3));
        Recording recording = startRecording(500_000);
        List<SimulatedChunkServer> pipeline = recording.getPipeline();
        Map<SimulatedDisk, SimulatedDisk.Snapshot> snapshots = pipeline.stream()
                .flatMap(member -> member.getDisks().stream())
                .collect(Collectors.toMap(disk -> disk, SimulatedDisk::takeSnapshot));
        network.holdMessages(matchEdit(EditRequest::hasSealChunks));
        network.dropMessages(ACKNOWLEDGEMENT.and(matchDestination(recording.getClient())));
        List<Envelope> sentAppends = recordSends(APPEND);
        List<Envelope> deliveredAppends = recordDeliveries(APPEND);
        // The flush reaches all members of the first chunk, and the head and the middle of the second.
        MessageRule tailAppend = network.holdMessages(APPEND.and(_ -> deliveredAppends.size() >= 5));
        var _ = recording.startFlush(1000);
        waitForMatch(tailAppend);
        var survivor = (SimulatedChunkServer) cluster.getNode(sentAppends.get(5).destination());
        SimulatedDisk disk = findDisk(survivor, getPattern(recording, 0));
        cluster.runFor(Duration.ofMillis(20));
        recording.getClient().crashProcess();
        disk.setFailed(true);
        survivor.restartProcess();
        runForSeconds(5);
        network.holdMessages(Envelope.matchMessage(ReadRequest.class, request -> request.getOffset() >= 500_000));
        CompletableFuture<Long> recovery = startRecovery();
        if (survivor.equals(pipeline.getFirst())) {
            runForSeconds(8);
            assertThat(recovery).isNotDone();
            assertThat(listAlertKinds()).contains("recovery_waits_for_copy");
            runAdminCommand(AdminRequest.newBuilder().setAcceptDataLossPath(PATH));
        }
        assertThat(cluster.waitForResult(recovery)).isEqualTo(501_000);
        runForSeconds(5);

        assertThat(recording.getFile().extents().getEndOffset(0)).isEqualTo(500_000);
        List<SimulatedChunkServer> lostMembers =
                pipeline.stream().filter(member -> !member.equals(survivor)).toList();
        if (isRolledBack) {
            // No server then reports a replica that overlaps the second chunk.
            lostMembers.forEach(SimulatedNode::crashProcess);
            lostMembers.stream()
                    .flatMap(member -> member.getDisks().stream())
                    .forEach(lostDisk -> lostDisk.restoreSnapshot(snapshots.get(lostDisk)));
            lostMembers.forEach(SimulatedNode::startProcess);
        } else {
            lostMembers.forEach(RecoveryDurabilityTest::wipeAndRestart);
        }
        network.removeRules();
        runForSeconds(20);
        disk.setFailed(false);
        runForSeconds(20);

        assertThat(client.readFile(PATH)).isEqualTo(recording.getWrittenBytes());
    }

    @Test
    void sealedCopyDoesNotSupersedeReplicaWhoseDiskReturnsDuringTheCopy() throws IOException {
        OfflineOverlap overlap = recoverWithOverlapOnOfflineDisk();
        overlap.rollBackFirstChunkOfOtherMembers();
        int readCount = overlap.copyReads().getMatchCount();
        waitUntil(() -> overlap.copyReads().getMatchCount() > readCount, 60);

        overlap.disk().setFailed(false);
        waitUntil(() -> overlap.getFirstChunkState() != null, 3);
        overlap.copyReads().removeRule();
        waitUntil(() -> overlap.getFirstChunkState() == ReplicaState.SEALED, 30);
        overlap.otherMembers().forEach(RecoveryDurabilityTest::wipeAndRestart);
        network.removeRules();

        assertThat(client.readFile(PATH)).isEqualTo(overlap.recording().getWrittenBytes());
    }

    @Test
    void rebalancedCopyDoesNotSupersedeOverlappingReplicaOnOfflineDisk() throws IOException {
        OfflineOverlap overlap = recoverWithOverlapOnOfflineDisk();
        overlap.survivor().crashProcess();
        overlap.rollBackFirstChunkOfOtherMembers();
        cluster.addChunkServer("rack-4").startProcess();
        ChunkId chunkId = overlap.recording().getChunkId(0);
        waitUntil(() -> cluster.listSealedReplicaHolders(chunkId).size() == 3, 180);
        for (int index = 0; index < 8; index++) {
            writeFile("/other-" + index, 1000);
        }
        overlap.copyReads().removeRule();
        overlap.survivor().startProcess();
        runForSeconds(5);
        assertThat(overlap.getFirstChunkState()).isNull();

        runAdminCommand(AdminRequest.newBuilder().setRebalanceBytesPerSecond(16 << 20));
        waitUntil(() -> overlap.getFirstChunkState() == ReplicaState.SEALED, 30);
        overlap.disk().setFailed(false);
        runForSeconds(5);
        overlap.otherMembers().forEach(RecoveryDurabilityTest::wipeAndRestart);
        network.removeRules();

        assertThat(client.readFile(PATH)).isEqualTo(overlap.recording().getWrittenBytes());
    }

    /** The leader decides the seal of the first chunk from a report that precedes the survivor's fence, and has all its bytes. */
    @Test
    void sealBehindLateFenceDoesNotCutOverlappingReplica() throws IOException {
        startCluster(createOptions().withServerCounts(3, 3).withLayout(2, 3));
        Recording recording = startRecording(500_000);
        List<SimulatedChunkServer> pipeline = recording.getPipeline();
        OverlappingFlush flush = flushToOverlappingChunks(recording);
        SimulatedChunkServer survivor = flush.survivor();
        survivor.restartProcess();
        runForSeconds(3);
        network.dropMessages(matchRead(1));
        MessageRule fences = network.holdMessages(FENCE.and(matchDestination(survivor)));
        List<Envelope> seals = recordSends(SEAL.and(matchDestination(survivor)));

        assertThat(client.recoverLease(PATH)).isEqualTo(501_000);
        assertThat(recording.getFile().extents().getEndOffset(0)).isEqualTo(500_000);
        waitForElement(seals);
        fences.removeRule();
        runForSeconds(5);
        pipeline.stream().filter(member -> !member.equals(survivor)).forEach(RecoveryDurabilityTest::wipeAndRestart);
        network.removeRules();

        assertThat(client.readFile(PATH)).isEqualTo(recording.getWrittenBytes());
    }

    @ParameterizedTest
    @EnumSource
    void waitsForOfflineDisksInsteadOfTrustingTheOnlyAnswer(ReplicaFault fault) throws IOException {
        startCluster(2);
        Recording recording = startRecording(200_000);
        List<SimulatedChunkServer> pipeline = recording.getPipeline();
        List<SimulatedDisk> disks = pipeline.stream()
                .map(member -> findDisk(member, getPattern(recording, 0)))
                .toList();
        SimulatedDisk.Snapshot snapshot = disks.getFirst().takeSnapshot();
        recording.flushBytes(800_000);
        recording.getClient().crashProcess();
        pipeline.forEach(SimulatedNode::crashProcess);
        switch (fault) {
            case BIT_FLIP -> flipBit(pipeline.getFirst(), recording, 210_000);
            case ROLLBACK -> disks.getFirst().restoreSnapshot(snapshot);
        }
        disks.subList(1, 3).forEach(disk -> disk.setFailed(true));
        pipeline.forEach(SimulatedNode::startProcess);

        cluster.runFor(SETTINGS.deadServerTimeout().multipliedBy(2));
        assertThat(recording.getFile().isRecovering()).isTrue();
        assertThat(listAlertKinds()).contains("recovery_waits_for_servers");
        disks.forEach(disk -> disk.setFailed(false));

        assertThat(client.recoverLease(PATH)).isEqualTo(1_000_000);
    }

    @ParameterizedTest
    @CsvSource({"false, 3", "false, 6", "true, 3", "true, 6"})
    void rebuildsOpenChunkFromReplicasWithDifferentDamagedPackets(boolean isRestarted, int serverCount)
            throws IOException {
        startCluster(createOptions().withServerCounts(3, serverCount));
        Recording recording = startRecordingInSmallFlushes();
        List<SimulatedChunkServer> pipeline = recording.getPipeline();
        recording.getClient().crashProcess();
        for (int index = 0; index < pipeline.size(); index++) {
            flipBit(pipeline.get(index), recording, 5000 + index * 495_000);
        }
        if (isRestarted) {
            pipeline.forEach(SimulatedNode::restartProcess);
        }

        assertThat(client.recoverLease(PATH)).isEqualTo(1_000_000);
    }

    @Test
    void rebuildsChunkThatItsWriterSealedAfterEveryReplicaWasFoundDamaged() throws IOException {
        Recording recording = startRecordingInSmallFlushes();
        List<SimulatedChunkServer> pipeline = recording.getPipeline();
        for (int index = 0; index < pipeline.size(); index++) {
            flipBit(pipeline.get(index), recording, 5000 + index * 300_000);
        }
        pipeline.forEach(SimulatedNode::restartProcess);

        recording.flushBytes(1000);
        recording.closeFile();

        assertThat(client.readFile(PATH)).isEqualTo(recording.getWrittenBytes());
    }

    /** Each damaged length field hides the next packets of one index entry, unless the read resynchronizes. */
    @Test
    void readsAndRebuildsSealedChunkWithDifferentDamagedPacketHeaders() throws IOException {
        Recording recording = startRecordingInSmallFlushes();
        recording.closeFile();
        waitForReplication(PATH);
        List<SimulatedChunkServer> holders = cluster.listSealedReplicaHolders(recording.getChunkId(0));
        int lengthFieldDistance = 18;
        for (int index = 0; index < holders.size(); index++) {
            flipBit(holders.get(index), getPattern(recording, index * 10_000), -lengthFieldDistance);
        }

        assertThat(client.readFile(PATH)).isEqualTo(recording.getWrittenBytes());
    }

    @ParameterizedTest
    @ValueSource(ints = {300_000, 995_000})
    void staysInRecoveryIfTheOnlyReplicaIsDamaged(int damagedOffset) throws IOException {
        Recording recording = startRecordingInSmallFlushes();
        List<SimulatedChunkServer> pipeline = recording.getPipeline();
        SimulatedDisk.Snapshot intactDisk = getDisk(pipeline.getFirst()).takeSnapshot();
        recording.getClient().crashProcess();
        flipBit(pipeline.getFirst(), recording, damagedOffset);
        pipeline.getFirst().restartProcess();
        pipeline.subList(1, 3).forEach(RecoveryDurabilityTest::wipeAndRestart);

        cluster.runFor(SETTINGS.deadServerTimeout());

        assertThat(recording.getFile().isRecovering()).isTrue();
        assertThat(listAlertKinds()).contains("recovery_data_missing");
        pipeline.getFirst().crashProcess();
        getDisk(pipeline.getFirst()).restoreSnapshot(intactDisk);
    }

    @Test
    void acceptedLossWaitsForRepeatedScans() throws IOException {
        startRecoveryThatNeedsRepeatedScans();
        runForSeconds(3);

        assertThat(acceptLossOnceAllowed()).isEqualTo(990_000);
    }

    /** The outage of 4 s only fails reads. After that of 10 s the server loads the disk again, and its scans start anew. */
    @ParameterizedTest
    @CsvSource({"4, true", "4, false", "10, true"})
    void acceptedLossWaitsForScansAfterADiskOutage(int outageSeconds, boolean waitsForReturn) throws IOException {
        SimulatedChunkServer head = startRecoveryThatNeedsRepeatedScans();
        runForSeconds(60);

        getDisk(head).setFailed(true);
        runForSeconds(outageSeconds);
        getDisk(head).setFailed(false);
        if (waitsForReturn) {
            runForSeconds(5);
        }

        assertThat(acceptLossOnceAllowed()).isEqualTo(990_000);
    }

    /** The checks of the disk succeed, so only the shorter answer shows the outage. */
    @Test
    void acceptedLossWaitsForScansAfterAnOutageOfTheReplicaFile() throws IOException {
        SimulatedChunkServer head = startRecoveryThatNeedsRepeatedScans();
        runForSeconds(60);

        getDisk(head).setOpenFault(path -> path.contains("/") ? new IOException("Input/output error") : null);
        runForSeconds(4);
        getDisk(head).setOpenFault(_ -> null);

        assertThat(acceptLossOnceAllowed()).isEqualTo(990_000);
    }

    @Test
    void acceptedLossWaitsForOfflineDiskWithWhichTheFileWasLonger() throws IOException {
        SimulatedChunkServer head = startRecoveryThatNeedsRepeatedScans();
        runForSeconds(60);
        getDisk(head).setFailed(true);
        runForSeconds(10);

        assertThatThrownBy(() -> runAdminCommand(AdminRequest.newBuilder().setAcceptDataLossPath(PATH)))
                .hasMessageContaining("offline disks");

        runAdminCommand(AdminRequest.newBuilder().setDeclareSilentServersDead(Empty.getDefaultInstance()));
        assertThat(acceptLossOnceAllowed()).isEqualTo(500_000);
        getDisk(head).setFailed(false);
    }

    /** Returns the head. Only it has the packet at offset 500,000, and no member has the last. */
    @CanIgnoreReturnValue
    private SimulatedChunkServer startRecoveryThatNeedsRepeatedScans() throws IOException {
        Recording recording = startRecordingInSmallFlushes();
        List<SimulatedChunkServer> pipeline = recording.getPipeline();
        recording.getClient().crashProcess();
        makeRangeUnreadable(pipeline.getFirst(), recording, 20_000, 480_000);
        makeRangeUnreadable(pipeline.getFirst(), recording, 530_000, 980_000);
        pipeline.subList(1, 3).forEach(server -> flipBit(server, recording, 505_000));
        pipeline.forEach(server -> flipBit(server, recording, 995_000));
        var _ = startRecovery();
        return pipeline.getFirst();
    }

    /** Returns the length at which the file closes, and deletes it. */
    private long acceptLossOnceAllowed() throws IOException {
        for (int attempt = 0; attempt < 120 && !cluster.isFileClosed(PATH); attempt++) {
            try {
                runAdminCommand(AdminRequest.newBuilder().setAcceptDataLossPath(PATH));
            } catch (IOException _) {
                runForSeconds(1);
            }
        }
        long length = cluster.getFile(PATH).extents().getLength();
        cluster.waitForResult(client.getAsyncClient().deletePathPermanently(PATH, false));

        return length;
    }

    /** Each fence scans the replica with the read error again, which takes longer than the leader's retry interval. */
    @Test
    void repeatedFencesDoNotAccumulateOnASlowDisk() throws IOException {
        Recording recording = startRecordingInSmallFlushes();
        List<SimulatedChunkServer> pipeline = recording.getPipeline();
        SimulatedChunkServer head = pipeline.getFirst();
        // Until the packets are destaged, their copy in memory repairs the damage.
        runForSeconds(180);
        recording.getClient().crashProcess();
        makeRangeUnreadable(head, recording, 20_000, 21_000);
        pipeline.forEach(server -> flipBit(server, recording, 995_000));
        var _ = startRecovery();
        runForSeconds(5);
        getDisk(head).setLatency(Duration.ofMillis(2500), Duration.ofMillis(2501));
        runForSeconds(300);

        runAdminCommand(AdminRequest.newBuilder().setAcceptDataLossPath(PATH));
        List<Envelope> lateAnswers = recordSends(Messages.FENCE_RESULT.and(matchSource(head)));
        runForSeconds(300);
        getDisk(head).setLatency(Duration.ofMillis(1), Duration.ofMillis(2));
        cluster.waitForResult(client.getAsyncClient().deletePathPermanently(PATH, false));

        assertThat(lateAnswers.size()).isBetween(1, 2);
    }

    private static void makeRangeUnreadable(
            SimulatedChunkServer server, Recording recording, int startOffset, int endOffset) {
        SimulatedDisk disk = getDisk(server);
        Map<String, byte[]> contentsByPath =
                disk.listFileSizes().keySet().stream().collect(Collectors.toMap(path -> path, disk::readFile));
        for (int offset = startOffset; offset < endOffset; offset += 1000) {
            byte[] pattern = getPattern(recording, offset);
            contentsByPath.forEach((path, content) -> {
                int position = Bytes.indexOf(content, pattern);
                if (position >= 0) {
                    disk.makeSectorUnreadable(path, position);
                }
            });
        }
    }

    /** The page cache, less one sector, stands for the part of an unsynced write that a power loss keeps. */
    @Test
    void waitsForOperatorIfOnlyReplicaHasHoleInUnsyncedWrite() throws IOException {
        Recording recording = startRecording(1000);
        List<SimulatedChunkServer> pipeline = recording.getPipeline();
        SimulatedChunkServer head = pipeline.getFirst();
        network.dropMessages(APPEND.and(matchDestination(head).negate()));
        getDisk(head).setLatency(Duration.ofMillis(10), Duration.ofMillis(11));
        var _ = recording.startFlush(250_000);
        byte[] holeBytes = getPattern(recording, 30_000);
        getDisk(head).observeOperations(operation -> {
            if (operation.type() == SimulatedDisk.Operation.Type.SYNC_FILE
                    && findStoredBytes(head, holeBytes).isPresent()) {
                head.crashProcess();
            }
        });
        cluster.runFor(Duration.ofMillis(40));
        zeroSector(head, holeBytes);
        recording.getClient().crashProcess();
        head.startProcess();
        pipeline.subList(1, 3).forEach(RecoveryDurabilityTest::wipeAndRestart);

        CompletableFuture<Long> recovery = startRecovery();
        runForSeconds(15);
        assertThat(recovery).isNotDone();
        assertThat(listAlertKinds()).contains("recovery_data_missing");
        runAdminCommand(AdminRequest.newBuilder().setAcceptDataLossPath(PATH));

        assertThat(cluster.waitForResult(recovery)).isEqualTo(1000);
        assertThat(client.getStatus(PATH).isEndUnproven()).isTrue();
    }

    @Test
    void waitsForOperatorIfAllMembersAreRolledBackBelowAReportedFlush() throws IOException {
        Recording recording = crashAndRollBackAllMembers();
        cluster.crashLeader();
        recording.getPipeline().forEach(SimulatedNode::startProcess);

        CompletableFuture<Long> recovery = startRecovery();
        runForSeconds(10);

        assertThat(recovery).isNotDone();
        assertThat(listAlertKinds()).contains("recovery_data_missing");
        runAdminCommand(AdminRequest.newBuilder().setAcceptDataLossPath(PATH));
        assertThat(cluster.waitForResult(recovery)).isEqualTo(1000);
        cluster.waitForResult(client.getAsyncClient().deletePathPermanently(PATH, false));
    }

    @Test
    void marksFileAfterRollbackOfAllMembersAndRestartOfAllMetadataServers() throws IOException {
        crashAndRollBackAllMembers();
        cluster.getServers().forEach(SimulatedNode::crashProcess);
        cluster.getServers().forEach(SimulatedNode::startProcess);

        assertThat(client.recoverLease(PATH)).isEqualTo(1000);
        assertThat(client.getStatus(PATH).isEndUnproven()).isTrue();
        cluster.waitForResult(client.getAsyncClient().deletePathPermanently(PATH, false));
    }

    @Test
    void lateHeartbeatOfAnEarlierWriterDelaysNoRecovery() throws IOException {
        Recording recording = startRecording(1000);
        SimulatedChunkServer head = recording.getPipeline().getFirst();
        List<SimulatedChunkServer> pipeline = recording.getPipeline();
        Map<SimulatedDisk, SimulatedDisk.Snapshot> snapshots = pipeline.stream()
                .skip(1)
                .map(ScenarioFixture::getDisk)
                .collect(Collectors.toMap(disk -> disk, SimulatedDisk::takeSnapshot));
        MessageRule heldReports =
                network.holdMessages(matchSource(head).and(Envelope.matchMessage(ReportMessage.class, _ -> true)));
        recording.flushBytes(1000);
        runForSeconds(1);
        recording.getClient().crashProcess();
        pipeline.stream().skip(1).forEach(SimulatedNode::crashProcess);
        snapshots.forEach(SimulatedDisk::restoreSnapshot);
        pipeline.stream().skip(1).forEach(SimulatedNode::startProcess);
        var _ = startRecovery();
        runForSeconds(5);
        runAdminCommand(AdminRequest.newBuilder().setAcceptDataLossPath(PATH));
        SimulatedClient writerClient = cluster.createClient();
        writerClient.appendFile(PATH).writeAndFlush(cluster.generateBytes(100));
        heldReports.removeRule();
        runForSeconds(2);

        writerClient.crashProcess();
        cluster.getChunkServers().forEach(SimulatedNode::restartProcess);

        assertThat(client.recoverLease(PATH)).isEqualTo(1100);
        cluster.waitForResult(client.getAsyncClient().deletePathPermanently(PATH, false));
    }

    @Test
    void asksAgainWhenDiskThatWasTakenForBlankReturns() throws IOException {
        startCluster(2);
        Recording recording = startRecordingInSmallFlushes();
        List<SimulatedChunkServer> pipeline = recording.getPipeline();
        SimulatedChunkServer member = pipeline.getLast();
        SimulatedDisk disk = findDisk(member, getPattern(recording, 0));
        SimulatedDisk.Snapshot snapshot = disk.takeSnapshot();
        recording.getClient().crashProcess();
        flipBit(pipeline.getFirst(), recording, 300_000);
        wipeAndRestart(pipeline.get(1));
        member.replaceDisks(List.of(disk));
        member.startProcess();
        cluster.runFor(SETTINGS.deadServerTimeout());
        assertThat(listAlertKinds()).contains("recovery_data_missing");

        disk.setFailed(true);
        runForSeconds(10);
        disk.restoreSnapshot(snapshot);
        disk.setFailed(false);

        assertThat(client.recoverLease(PATH)).isEqualTo(1_000_000);
    }

    @Test
    void readWaitsThroughBriefOutageOfEveryHoldersDisk() throws IOException {
        Recording recording = writeFile(PATH, 1000);
        List<SimulatedDisk> disks = cluster.listSealedReplicaHolders(recording.getChunkId(0)).stream()
                .map(ScenarioFixture::getDisk)
                .toList();
        AsyncReader reader = cluster.waitForResult(client.getAsyncClient().openFile(PATH));
        cluster.getChunkServers().forEach(SimulatedNode::restartProcess);
        runForSeconds(1);
        disks.forEach(disk -> disk.setFailed(true));

        CompletableFuture<Integer> read = reader.read(0, ByteBuffer.allocate(1000));
        runForSeconds(2);
        assertThat(read).isNotDone();
        disks.forEach(disk -> disk.setFailed(false));

        assertThat(cluster.waitForResult(read)).isEqualTo(1000);
    }

    @Test
    void doesNotListTheEmptyReplicaOfATimedOutCreation() throws IOException {
        Recording recording = createRecording(PATH);
        MessageRule lostResponse = network.holdMessages(
                        Envelope.matchMessage(PipelineResponse.class, PipelineResponse::hasCreated)
                                .and(matchDestination(recording.getClient())))
                .limitMatches(1);
        recording.flushBytes(1000);
        assertThat(lostResponse.getMatchCount()).isOne();
        List<SimulatedChunkServer> pipeline = recording.getPipeline();
        runForSeconds(1);
        assertThat(cluster.getChunkServers())
                .filteredOn(server -> server.getReportedReplicas().containsKey(recording.getChunkId(0)))
                .hasSizeGreaterThan(pipeline.size());
        network.holdMessages(SEAL);

        recording.closeFile();

        assertThat(listLocations(0)).hasSameElementsAs(pipeline);
    }

    /**
     * The state after {@link #recoverWithOverlapOnOfflineDisk}.
     *
     * @param disk is offline, and holds the replica of the first chunk on {@code survivor}
     * @param snapshots have every disk as of before the last flush
     * @param copyReads holds the reads with which {@code survivor} copies the first chunk
     */
    private record OfflineOverlap(
            Recording recording,
            SimulatedChunkServer survivor,
            SimulatedDisk disk,
            List<SimulatedChunkServer> otherMembers,
            Map<SimulatedDisk, SimulatedDisk.Snapshot> snapshots,
            MessageRule copyReads) {
        @Nullable
        ReplicaState getFirstChunkState() {
            return survivor.getReportedReplicas().get(recording.getChunkId(0));
        }

        void rollBackFirstChunkOfOtherMembers() {
            rollBackOtherMembers(otherMembers.stream()
                    .map(member -> findDisk(member, getPattern(recording, 0)))
                    .toList()::contains);
        }

        void rollBackOtherMembers(Predicate<SimulatedDisk> filter) {
            otherMembers.forEach(SimulatedNode::crashProcess);
            otherMembers.stream()
                    .flatMap(member -> member.getDisks().stream())
                    .filter(filter)
                    .forEach(lostDisk -> lostDisk.restoreSnapshot(snapshots.get(lostDisk)));
            otherMembers.forEach(SimulatedNode::startProcess);
        }
    }

    /**
     * Recovers a file whose last flush is committed in the first chunk, and goes to the second. Two servers hold the second
     * chunk, and no read of it arrives until the network's rules are removed.
     */
    private OfflineOverlap recoverWithOverlapOnOfflineDisk() throws IOException {
        startCluster(createOptions().withServerCounts(3, 3).withLayout(2, 3));
        Recording recording = startRecording(500_000);
        List<SimulatedChunkServer> pipeline = recording.getPipeline();
        Map<SimulatedDisk, SimulatedDisk.Snapshot> snapshots = pipeline.stream()
                .flatMap(member -> member.getDisks().stream())
                .collect(Collectors.toMap(disk -> disk, SimulatedDisk::takeSnapshot));
        OverlappingFlush flush = flushToOverlappingChunks(recording);
        SimulatedChunkServer survivor = flush.survivor();
        SimulatedDisk disk = findDisk(survivor, getPattern(recording, 0));
        disk.setFailed(true);
        survivor.restartProcess();
        runForSeconds(5);
        network.dropMessages(matchRead(1));
        MessageRule copyReads = network.holdMessages(matchRead(0).and(matchSource(survivor)));
        assertThat(client.recoverLease(PATH)).isEqualTo(501_000);
        flush.tailAppend().removeRule();
        runForSeconds(5);
        assertThat(recording.getFile().extents().getEndOffset(0)).isEqualTo(500_000);
        List<SimulatedChunkServer> otherMembers =
                pipeline.stream().filter(member -> !member.equals(survivor)).toList();
        return new OfflineOverlap(recording, survivor, disk, otherMembers, snapshots, copyReads);
    }

    /** {@code tailAppend} keeps the flush from the second chunk on {@code survivor}, which is a member of both chunks. */
    private record OverlappingFlush(SimulatedChunkServer survivor, MessageRule tailAppend) {}

    /** Crashes the writer during a flush that is in two chunks. */
    private OverlappingFlush flushToOverlappingChunks(Recording recording) {
        network.holdMessages(matchEdit(EditRequest::hasSealChunks).and(matchSource(recording.getClient())));
        network.dropMessages(ACKNOWLEDGEMENT.and(matchDestination(recording.getClient())));
        List<Envelope> sentAppends = recordSends(APPEND);
        List<Envelope> deliveredAppends = recordDeliveries(APPEND);
        // The flush reaches all members of the first chunk, and the head and the middle of the second.
        MessageRule tailAppend = network.holdMessages(APPEND.and(_ -> deliveredAppends.size() >= 5));
        var _ = recording.startFlush(1000);
        waitForMatch(tailAppend);
        var survivor = (SimulatedChunkServer) cluster.getNode(sentAppends.get(5).destination());
        cluster.runFor(Duration.ofMillis(20));
        recording.getClient().crashProcess();
        // The head of the first chunk reports the commit, so the recovery needs no third holder of the second.
        runForSeconds(1);
        return new OverlappingFlush(survivor, tailAppend);
    }

    /** Flushes 1,000 bytes twice, crashes the writer and its pipeline, and removes the second flush from every disk. */
    private Recording crashAndRollBackAllMembers() throws IOException {
        Recording recording = startRecording(1000);
        List<SimulatedChunkServer> pipeline = recording.getPipeline();
        Map<SimulatedDisk, SimulatedDisk.Snapshot> snapshots = pipeline.stream()
                .map(ScenarioFixture::getDisk)
                .collect(Collectors.toMap(disk -> disk, SimulatedDisk::takeSnapshot));
        recording.flushBytes(1000);
        runForSeconds(1);
        recording.getClient().crashProcess();
        pipeline.forEach(SimulatedNode::crashProcess);
        snapshots.forEach(SimulatedDisk::restoreSnapshot);
        return recording;
    }

    /** Crashes the writer, the tail and the leader, so that the next leader's view is incomplete. */
    private void crashDuringFlushToHeadAndMiddle(Recording recording) {
        List<SimulatedChunkServer> pipeline = recording.getPipeline();
        pipeline.getLast().pauseProcess();
        cluster.crashLeader();
        network.holdMessages(APPEND.and(matchSource(recording.getClient()))
                .and(matchDestination(pipeline.getFirst()).negate()));
        var _ = recording.startFlush(1000);
        cluster.runFor(Duration.ofMillis(100));
        recording.getClient().crashProcess();
        pipeline.getLast().crashProcess();
    }

    /** Matches reads of the first 500,000 bytes if {@code chunkIndex} is 0, and of later ones otherwise. */
    private static Predicate<Envelope> matchRead(int chunkIndex) {
        return Envelope.matchMessage(
                ReadRequest.class, request -> (request.getOffset() < 500_000) == (chunkIndex == 0));
    }

    private void startCluster(int diskCount) {
        startCluster(createOptions().withLayout(diskCount, 6));
    }

    private static ClusterOptions createOptions() {
        return ClusterOptions.DEFAULT.withSettings(
                new MetadataSettings(
                        4 << 20,
                        SETTINGS.leaseTimeout(),
                        SETTINGS.deadServerTimeout(),
                        SETTINGS.partitionHoldTimeout()),
                ClusterOptions.DEFAULT.chunkServerSettings());
    }

    /** Flushes 100 packets of 10,000 bytes. */
    private Recording startRecordingInSmallFlushes() throws IOException {
        Recording recording = startRecording(10_000);
        for (int index = 1; index < 100; index++) {
            recording.flushBytes(10_000);
        }
        return recording;
    }

    private List<String> listAlertKinds() throws IOException {
        return getLeaderStatus().getAlertsList().stream().map(Alert::getKind).toList();
    }

    private static byte[] getPattern(Recording recording, int offset) {
        return Arrays.copyOfRange(recording.getWrittenBytes(), offset, offset + PATTERN_BYTES);
    }

    private static void flipBit(SimulatedChunkServer server, Recording recording, int offset) {
        flipBit(server, getPattern(recording, offset), 0);
    }

    /** Overwrites the sector in which each stored copy of {@code pattern} starts with zeros. */
    private static void zeroSector(SimulatedChunkServer server, byte[] pattern) throws IOException {
        SimulatedDisk disk = findDisk(server, pattern);
        for (String path : disk.listFileSizes().keySet()) {
            int position = Bytes.indexOf(disk.readFile(path), pattern);
            if (position >= 0) {
                try (var file = disk.mountDisk().openFile(path)) {
                    file.writeBytes(position - position % SECTOR_BYTES, ByteBuffer.allocate(SECTOR_BYTES));
                }
            }
        }
    }

    private static void wipeAndRestart(SimulatedChunkServer server) {
        server.replaceDisks(server.getDisks());
        server.startProcess();
    }
}
