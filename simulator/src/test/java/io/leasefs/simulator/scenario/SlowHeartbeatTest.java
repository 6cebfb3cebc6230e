package io.leasefs.simulator.scenario;

import static io.leasefs.simulator.scenario.Messages.HELLO;
import static io.leasefs.simulator.scenario.Messages.matchDestination;
import static io.leasefs.simulator.scenario.Messages.matchEdit;
import static io.leasefs.simulator.scenario.Messages.matchReplica;
import static io.leasefs.simulator.scenario.Messages.matchReport;
import static io.leasefs.simulator.scenario.Messages.matchSource;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.metadata.wire.Edit;
import io.leasefs.protocol.wire.AdminRequest;
import io.leasefs.protocol.wire.ChunkServerStatus;
import io.leasefs.protocol.wire.EditRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.ReplicaState;
import io.leasefs.protocol.wire.ReportCommand;
import io.leasefs.protocol.wire.ReportMessage;
import io.leasefs.testkit.Envelope;
import io.leasefs.testkit.MessageRewriter.Delivery;
import io.leasefs.testkit.MessageRule;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.servers.ClusterOptions;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Six servers use the heartbeat interval of the largest clusters. Whatever somebody waits for must not wait for a heartbeat. */
class SlowHeartbeatTest extends ScenarioFixture {
    @BeforeEach
    void startSlowCluster() {
        startCluster(ClusterOptions.DEFAULT.withSettings(
                SETTINGS.withServersPerHeartbeatStep(1), ClusterOptions.DEFAULT.chunkServerSettings()));
        runForSeconds(5);
    }

    @Test
    void detectsPausedServerAfterIntervalAndKilledServerAtOnce() throws IOException {
        SimulatedChunkServer pausedServer = cluster.getChunkServers().getFirst();
        SimulatedChunkServer killedServer = cluster.getChunkServers().getLast();
        waitForHeartbeat(pausedServer);

        pausedServer.pauseProcess();
        killedServer.crashProcess();

        runForMillis(100);
        assertThat(getState(killedServer)).isEqualTo(ChunkServerStatus.State.SILENT);
        runForMillis(4000);
        assertThat(getState(pausedServer)).isEqualTo(ChunkServerStatus.State.LIVE);
        runForMillis(750);
        assertThat(getState(pausedServer)).isEqualTo(ChunkServerStatus.State.SILENT);
    }

    @Test
    void serverThatIgnoresIntervalKeepsShortTimeout() throws IOException {
        // Release 0.4.0 knows neither field.
        network.rewriteMessages(delivery -> List.of(
                delivery.message() instanceof ReportCommand command
                        ? new Delivery(
                                command.toBuilder()
                                        .clearHeartbeatIntervalMillis()
                                        .clearIsDeferred()
                                        .build(),
                                delivery.payload())
                        : delivery));
        SimulatedChunkServer server = cluster.getChunkServers().getFirst();
        server.crashProcess();
        server.startProcess();
        List<Envelope> combinedMessages = recordSends(
                matchSource(server).and(matchReport(report -> report.hasHeartbeat() && report.hasChanges())));
        writeFile(PATH, 10 * CHUNK_BYTES);
        assertThat(getState(server)).isEqualTo(ChunkServerStatus.State.LIVE);

        server.pauseProcess();
        runForMillis(2300);

        assertThat(getState(server)).isEqualTo(ChunkServerStatus.State.SILENT);
        assertThat(combinedMessages).isEmpty();
    }

    @Test
    void reportsLossOfFailedDiskAtOnce() throws IOException {
        Recording recording = writeFile(PATH, 1000);
        SimulatedChunkServer server =
                cluster.listSealedReplicaHolders(recording.getChunkId(0)).getFirst();
        List<Envelope> failures = recordSends(
                matchReport(report -> report.getHeartbeat().getUsage().getFailedDisksCount() > 0));
        List<Envelope> removals = recordSends(
                matchReplica(recording.getChunkId(0), replica -> replica.getState() == ReplicaState.REMOVED));

        getDisk(server).setFailed(true);
        waitUntil(() -> !failures.isEmpty(), 60);

        waitForMillis(() -> !removals.isEmpty(), 50);
        getDisk(server).setFailed(false);
    }

    @Test
    void confirmsDecommissionWithinOneTick() throws IOException {
        SimulatedChunkServer server = cluster.getChunkServers().getFirst();
        List<Envelope> confirmations = recordDeliveries(
                matchReport(report -> report.getHeartbeat().getUsage().getDecommissionId() != 0)
                        .and(matchDestination(cluster.waitForLeader())));
        waitForHeartbeat(server);

        runAdminCommand(AdminRequest.newBuilder()
                .setDecommissionServerName(server.getHost().getName()));

        waitForMillis(() -> !confirmations.isEmpty(), 600);
    }

    @Test
    void closeCopiesLastReplicaOfChunkThatIsNewerThanLastHeartbeats() throws IOException {
        Recording recording = createRecording(PATH);
        recording.flushBytes(1000);
        List<SimulatedChunkServer> pipeline = recording.getPipeline();
        MessageRule heldClose = network.holdMessages(matchEdit(EditRequest::hasClose));
        CompletableFuture<Long> close = recording.startClose();
        waitForMatch(heldClose);
        pipeline.subList(0, 2).forEach(SimulatedNode::crashProcess);
        runForMillis(10);
        heldClose.removeRule();

        waitForMillis(close::isDone, 600);

        assertThat(cluster.listSealedReplicaHolders(recording.getChunkId(0)))
                .anyMatch(server -> !pipeline.contains(server));
    }

    @Test
    void replicaOfReturningServerIsSealedAtOnce() throws IOException {
        Recording recording = startRecording(1000);
        runForSeconds(3);
        SimulatedChunkServer server = recording.getPipeline().getLast();
        server.crashProcess();
        recording.closeFile();
        runForSeconds(22);

        server.startProcess();
        waitForElement(recordDeliveries(HELLO.and(matchSource(server))));

        waitForMillis(
                () -> cluster.listSealedReplicaHolders(recording.getChunkId(0)).contains(server), 400);
    }

    @Test
    void takeoverAndViewOfNewLeaderWaitForNoHeartbeat() throws IOException {
        startRecording(1000).getClient().cutPower();
        promoteServer(getFollower());

        CompletableFuture<Long> recovery = startRecovery();

        waitForMillis(recovery::isDone, 500);
        assertThat(cluster.waitForResult(recovery)).isEqualTo(1000);
        runForMillis(300);
        assertThat(getLeaderStatus().getStorage().getIsViewComplete()).isTrue();
    }

    @Test
    void headsRenewSessionOfWriterThatCannotReachLeader() throws IOException {
        Recording recording = startRecording(1000);
        network.partitionHosts(
                List.of(recording.getClient().getHost()),
                cluster.getMetadataServers().stream()
                        .map(SimulatedNode::getHost)
                        .toList());
        SimulatedChunkServer head = recording.getPipeline().getFirst();
        List<MetadataResponse> expiries = recordEdits(Edit::hasEndSessionId);

        // Each flush falls into a tick without a heartbeat.
        for (int count = 0; count < 10; count++) {
            recording.flushBytes(10);
            waitForHeartbeat(head);
        }

        assertThat(expiries).isEmpty();
        network.removePartitions();
    }

    @Test
    void steadyRecordingNeverStopsGrowing() throws IOException {
        Recording recording = startRecording(1000);
        List<MetadataResponse> stops =
                recordEdits(edit -> edit.getRecordGrowth().getStoppedFileIdsCount() > 0);

        for (int second = 0; second < 30; second++) {
            recording.flushBytes(10);
            runForSeconds(1);
        }

        assertThat(stops).isEmpty();
    }

    @Test
    void recordingThatFlushesEveryNineSecondsNeverStalls() throws IOException {
        Recording recording = startRecording(1000);
        for (int count = 0; count < 12; count++) {
            recording.flushBytes(10);
            for (int step = 0; step < 19; step++) {
                runForMillis(490);
                assertThat(getLeaderStatus().getRecordingProblemsList()).isEmpty();
            }
        }
    }

    @Test
    void reconnectsToKilledMetadataServerLessOftenThanEverySecond() {
        SimulatedNode follower = getFollower();
        List<Envelope> attempts = recordSends(HELLO.and(matchDestination(follower)));

        follower.crashProcess();
        runForSeconds(30);

        assertThat(attempts.size() / cluster.getChunkServers().size()).isBetween(10, 21);
    }

    private void waitForHeartbeat(SimulatedChunkServer server) {
        waitForElement(recordDeliveries(matchReport(ReportMessage::hasHeartbeat)
                .and(matchSource(server))
                .and(matchDestination(cluster.waitForLeader()))));
    }

    private ChunkServerStatus.State getState(SimulatedChunkServer server) throws IOException {
        return getLeaderStatus().getStorage().getServersList().stream()
                .filter(status -> status.getName().equals(server.getHost().getName()))
                .findFirst()
                .orElseThrow()
                .getState();
    }

    private void runForMillis(long millis) {
        cluster.runFor(Duration.ofMillis(millis));
    }

    private void waitForMillis(BooleanSupplier condition, long timeoutMillis) {
        cluster.waitUntil(condition, Duration.ofMillis(timeoutMillis));
    }
}
