package io.leasefs.simulator.scenario;

import static io.leasefs.simulator.scenario.Messages.ACKNOWLEDGEMENT;
import static io.leasefs.simulator.scenario.Messages.DELETE;
import static io.leasefs.simulator.scenario.Messages.FENCE;
import static io.leasefs.simulator.scenario.Messages.FENCE_RESULT;
import static io.leasefs.simulator.scenario.Messages.SEAL;
import static io.leasefs.simulator.scenario.Messages.STREAM_FAILURE;
import static io.leasefs.simulator.scenario.Messages.matchCommand;
import static io.leasefs.simulator.scenario.Messages.matchDestination;
import static io.leasefs.simulator.scenario.Messages.matchReplica;
import static io.leasefs.simulator.scenario.Messages.matchReport;
import static io.leasefs.simulator.scenario.Messages.matchSource;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import io.leasefs.protocol.error.LeaseLostException;
import io.leasefs.protocol.wire.Alert;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.ReadRequest;
import io.leasefs.protocol.wire.ReadResponse;
import io.leasefs.protocol.wire.ReplicaState;
import io.leasefs.protocol.wire.ReportBadReplica;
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
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DiskFailureTest extends ScenarioFixture {
    private static final int PATTERN_BYTES = 32;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void newChunkSurvivesPowerLossOfAllMembers(boolean isClosed) throws IOException {
        Recording recording = createRecording(PATH);
        recording.flushBytes(1000);
        if (isClosed) {
            recording.closeFile();
        }

        recording.getClient().cutPower();
        cutPowerAndRestart(cluster.getChunkServers());

        assertThat(client.recoverLease(PATH)).isEqualTo(1000);
    }

    /** A chunk server writes nothing when it shuts down, so a shutdown is the end of its process. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void flushSurvivesPowerLossDownstreamAndDestructionOfHead(boolean isDuringShutdown) throws IOException {
        Recording recording = startRecording(1000);
        List<SimulatedChunkServer> pipeline = recording.getPipeline();
        pipeline.subList(1, 3)
                .forEach(member -> getDisk(member).setLatency(Duration.ofMillis(10), Duration.ofMillis(20)));
        MessageRule heldAcknowledgement =
                network.holdMessages(ACKNOWLEDGEMENT.and(matchDestination(recording.getClient())));
        CompletableFuture<Long> flush = recording.startFlush(500);
        waitForMatch(heldAcknowledgement);
        if (isDuringShutdown) {
            var _ = recording.startFlush(200);
            pipeline.subList(1, 3).forEach(SimulatedNode::crashProcess);
        }
        heldAcknowledgement.removeRule();
        assertThat(cluster.waitForResult(flush)).isEqualTo(1500);

        recording.getClient().cutPower();
        cutPowerAndRestart(pipeline.subList(1, 3));
        wipeAndRestart(pipeline.getFirst());

        assertThat(client.recoverLease(PATH)).isGreaterThanOrEqualTo(1500);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void replicaAcknowledgesNothingAfterOneFailedSync(int memberIndex) throws IOException {
        Recording recording = startRecording(1000);
        SimulatedChunkServer member = recording.getPipeline().get(memberIndex);
        List<Envelope> failures = recordSends(STREAM_FAILURE.and(matchSource(member)));
        getDisk(member).failNextSyncs(1);

        for (int flushIndex = 0; flushIndex < 10; flushIndex++) {
            var _ = recording.startFlush(700);
            cluster.runFor(Duration.ofMillis(1));
        }
        recording.flushBytes(700);
        recording.closeFile();
        cutPowerAndRestart(cluster.getChunkServers());

        assertThat(failures).isNotEmpty();
        assertThat(recording.getFile().extents().getEndOffset(0)).isEqualTo(1000);
    }

    @Test
    void trimsTornTailsAndKeepsEveryFlushedByte() throws IOException {
        Recording recording = startRecording(1000);
        List<SimulatedChunkServer> pipeline = recording.getPipeline();
        byte[] tailBytes = recording.writeBytes(3000);
        byte[] lastBytes = Arrays.copyOfRange(tailBytes, tailBytes.length - PATTERN_BYTES, tailBytes.length);
        for (SimulatedChunkServer member : pipeline) {
            getDisk(member).setLatency(Duration.ofMillis(10), Duration.ofMillis(11));
            getDisk(member).observeOperations(operation -> {
                if (operation.type() == SimulatedDisk.Operation.Type.SYNC_FILE
                        && findStoredBytes(member, lastBytes).isPresent()) {
                    // The page cache stands for the sectors that reached the device before the power failed.
                    member.crashProcess();
                    damageBytes(member, lastBytes);
                }
            });
        }
        var _ = recording.startFlush(0);
        cluster.runFor(Duration.ofMillis(5));
        recording.getClient().cutPower();
        waitUntil(() -> pipeline.stream().noneMatch(SimulatedNode::isAlive), 1);

        pipeline.forEach(SimulatedNode::startProcess);

        assertThat(client.recoverLease(PATH)).isEqualTo(1000);
        recording.appendFrom(cluster.createClient(), PATH);
        recording.flushBytes(500);
    }

    @Test
    void reportsAndRepairsDamageThatReaderHits() throws IOException {
        Recording recording = writeFile(PATH, 1000);
        List<SimulatedChunkServer> holders = cluster.listSealedReplicaHolders(recording.getChunkId(0));
        damageBytes(holders.getFirst(), recording.getWrittenBytes());
        List<Envelope> damageReports = recordDamageReports(recording);
        MessageRule heldReads = network.holdMessages(Envelope.matchMessage(ReadRequest.class, _ -> true)
                .and(matchDestination(holders.getFirst()).negate()));

        var buffer = ByteBuffer.allocate(1000);
        CompletableFuture<Integer> read =
                client.getAsyncClient().openFile(PATH).thenCompose(reader -> reader.read(0, buffer));
        waitUntil(() -> !damageReports.isEmpty(), 3);
        assertThat(read).isNotDone();
        heldReads.removeRule();

        assertThat(cluster.waitForResult(read)).isEqualTo(1000);
        assertThat(buffer.array()).isEqualTo(recording.getWrittenBytes());
        waitUntil(() -> cluster.isFullyReplicated(PATH), 5);
    }

    @Test
    void reportsAndRepairsDamageThatCopyHits() throws IOException {
        Recording recording = startRecording(1000);
        recording.flushBytes(1000);
        recording.closeFile();
        waitForReplication(PATH);
        runForSeconds(1);
        List<SimulatedChunkServer> holders = cluster.listSealedReplicaHolders(recording.getChunkId(0));
        // Each source has one damaged packet, so the copy hits damage whichever it reads first.
        damageBytes(holders.get(0), Arrays.copyOfRange(recording.getWrittenBytes(), 0, 1000));
        damageBytes(holders.get(1), Arrays.copyOfRange(recording.getWrittenBytes(), 1000, 2000));
        List<Envelope> damageReports = recordDamageReports(recording);

        wipeAndRestart(holders.get(2));

        waitUntil(() -> !damageReports.isEmpty(), 3);
        runForSeconds(10);
        assertThat(client.readFile(PATH)).isEqualTo(recording.getWrittenBytes());
    }

    @Test
    void scrubberFindsColdDamageButReportsNoGrowingReplica() throws IOException {
        startCluster(ClusterOptions.DEFAULT.withSettings(
                SETTINGS, ClusterOptions.DEFAULT.chunkServerSettings().withScrubPeriod(Duration.ofSeconds(1))));
        Recording coldFile = writeFile("/cold", 1000);
        Recording recording = startRecording(1000);
        damageBytes(cluster.listSealedReplicaHolders(coldFile.getChunkId(0)).getFirst(), coldFile.getWrittenBytes());
        List<Envelope> damageReports = recordDamageReports(coldFile);
        List<Envelope> verifications = recordDeliveries(matchCommand(command -> command.getVerificationsCount() > 0));
        List<Envelope> failures = recordSends(STREAM_FAILURE);
        var connection = new DirectConnection(cluster, cluster.waitForLeader());

        for (int flushIndex = 0; flushIndex < 100; flushIndex++) {
            for (SimulatedChunkServer member : recording.getPipeline()) {
                var _ = connection.sendRequest(MetadataRequest.newBuilder()
                        .setReportBadReplica(ReportBadReplica.newBuilder()
                                .setFileId(recording.getFileId())
                                .setStorageId(member.getStorageId())));
            }
            recording.flushBytes(111);
        }

        assertThat(verifications).hasSizeGreaterThan(100);
        assertThat(failures).isEmpty();
        recording.closeFile();
        assertThat(recording.getFile().extents().getCount()).isOne();
        waitForElement(damageReports);
    }

    @Test
    void readsAroundDamageInCachedPacketsAndRepairsIt() throws IOException {
        byte[] expectedBytes = writeFile(PATH, 1000).getWrittenBytes();
        byte[] pattern = Arrays.copyOfRange(expectedBytes, 500, 500 + PATTERN_BYTES);
        List<SimulatedChunkServer> damagedServers = listLocations(0).subList(0, 2);
        for (int readIndex = 0; readIndex < 20; readIndex++) {
            assertThat(client.readFile(PATH)).isEqualTo(expectedBytes);
        }
        List<Envelope> unverifiedResponses = recordSends(
                envelope -> envelope.message() instanceof ReadResponse response && response.getIsUnverified());
        List<Envelope> repeatedRequests = recordSends(
                envelope -> envelope.message() instanceof ReadRequest request && !request.getAcceptsUnverified());

        damagedServers.forEach(server -> damageBytes(server, pattern));
        for (int readIndex = 0; readIndex < 20; readIndex++) {
            assertThat(client.readFile(PATH)).isEqualTo(expectedBytes);
        }

        assertThat(unverifiedResponses).isNotEmpty();
        assertThat(repeatedRequests).isNotEmpty();
        runForSeconds(5);
        waitForReplication(PATH);
        assertThat(listLocations(0))
                .hasSize(3)
                .allMatch(server -> findStoredBytes(server, pattern).isPresent());
    }

    @Test
    void recoveryWaitsForRealReplicaInsteadOfTrustingWipedServer() throws IOException {
        Recording recording = startRecording(1000);
        List<SimulatedChunkServer> pipeline = recording.getPipeline();
        long oldStorageId = pipeline.getFirst().getStorageId();
        recording.getClient().crashProcess();
        pipeline.subList(1, 3).forEach(cluster::isolateNode);

        wipeAndRestart(pipeline.getFirst());

        assertRecoveryWaitsUntilPartitionEnds(recording);
        assertThat(cluster.getCommittedState().getChunkServers().findServer(oldStorageId))
                .isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void diskRolledBackBeforeFlushShortensNoFile(boolean areOthersRestarted) throws IOException {
        Recording recording = startRecording(1000);
        List<SimulatedChunkServer> pipeline = recording.getPipeline();
        SimulatedDisk.Snapshot snapshot = getDisk(pipeline.getFirst()).takeSnapshot();
        recording.flushBytes(500);
        recording.getClient().crashProcess();
        pipeline.subList(1, 3).forEach(cluster::isolateNode);
        if (areOthersRestarted) {
            cutPowerAndRestart(pipeline.subList(1, 3));
        }
        List<Envelope> shortAnswers =
                recordDeliveries(matchReport(report -> report.getFenceResults().getResultsList().stream()
                        .anyMatch(result -> result.getDurable().getEndOffset() == 1000)));

        rollBackAndRestart(pipeline.getFirst(), snapshot);

        assertRecoveryWaitsUntilPartitionEnds(recording);
        assertThat(shortAnswers).isNotEmpty();
    }

    @Test
    void diskRolledBackBeforeFenceReadmitsNoWriter() throws IOException {
        Recording recording = startRecording(1000);
        List<SimulatedChunkServer> pipeline = recording.getPipeline();
        SimulatedChunkServer rolledBackServer = pipeline.getLast();
        SimulatedDisk.Snapshot snapshot = getDisk(rolledBackServer).takeSnapshot();
        // Only the server that is rolled back is ever fenced, and the writer learns nothing of it.
        network.dropMessages(
                FENCE.or(SEAL).or(DELETE).and(matchDestination(pipeline.get(0)).or(matchDestination(pipeline.get(1)))));
        MessageRule heldFailures = network.holdMessages(STREAM_FAILURE);
        List<Envelope> answers = recordDeliveries(FENCE_RESULT.and(matchSource(rolledBackServer)));
        CompletableFuture<Long> recovery = startRecovery();
        waitForElement(answers);
        List<Envelope> acknowledgements = recordSends(ACKNOWLEDGEMENT);

        rollBackAndRestart(rolledBackServer, snapshot);
        CompletableFuture<Long> flush = recording.startFlush(500);
        cluster.runFor(Duration.ofMillis(100));
        heldFailures.removeRule();

        assertThatThrownBy(() -> cluster.waitForResult(flush)).isInstanceOf(LeaseLostException.class);
        assertThat(acknowledgements).noneMatch(matchDestination(recording.getClient()));
        network.removeRules();
        assertThat(cluster.waitForResult(recovery)).isIn(1000L, 1500L);
    }

    private void assertRecoveryWaitsUntilPartitionEnds(Recording recording) throws IOException {
        cluster.runFor(SETTINGS.deadServerTimeout().multipliedBy(2));
        assertThat(recording.getFile().isRecovering()).isTrue();
        assertThat(getLeaderStatus().getAlertsList()).extracting(Alert::getKind).contains("recovery_waits_for_servers");
        cluster.removePartitions();
        assertThat(client.recoverLease(PATH)).isEqualTo(recording.getAcknowledgedLength());
    }

    private List<Envelope> recordDamageReports(Recording recording) {
        return recordDeliveries(
                matchReplica(recording.getChunkId(0), replica -> replica.getState() == ReplicaState.CORRUPT));
    }

    /** Flips a bit in the stored copy of {@code bytes}. */
    private static void damageBytes(SimulatedChunkServer server, byte[] bytes) {
        String path = findStoredBytes(server, bytes).orElseThrow();
        getDisk(server).flipBit(path, Bytes.indexOf(getDisk(server).readFile(path), bytes) + bytes.length / 2);
    }

    private static void cutPowerAndRestart(List<SimulatedChunkServer> servers) {
        servers.forEach(SimulatedNode::cutPower);
        servers.forEach(SimulatedNode::startProcess);
    }

    private static void wipeAndRestart(SimulatedChunkServer server) {
        server.replaceDisks(server.getDisks());
        server.startProcess();
    }

    private static void rollBackAndRestart(SimulatedChunkServer server, SimulatedDisk.Snapshot snapshot) {
        server.crashProcess();
        getDisk(server).restoreSnapshot(snapshot);
        server.startProcess();
    }
}
