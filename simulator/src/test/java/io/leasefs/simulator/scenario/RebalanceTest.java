package io.leasefs.simulator.scenario;

import static io.leasefs.simulator.scenario.Messages.COPY;
import static io.leasefs.simulator.scenario.Messages.DELETE;
import static io.leasefs.simulator.scenario.Messages.matchSource;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.wire.AdminRequest;
import io.leasefs.protocol.wire.Alert;
import io.leasefs.protocol.wire.Empty;
import io.leasefs.testkit.Envelope;
import io.leasefs.testkit.MessageRule;
import io.leasefs.testkit.servers.ClusterOptions;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class RebalanceTest extends ScenarioFixture {
    private static final int CHUNK_COUNT = 60;

    private Recording closedFile;

    /** The new server shares a rack with one other, so only that one's replicas may move. */
    @Test
    void keepsEveryChunkInThreeFailureDomainsAndEndsWhenNothingCanMove() throws IOException {
        SimulatedChunkServer newServer = addServerToThreeRacks("rack-1");

        setRebalanceRate(16 << 20);
        waitForEndOfRebalance();

        assertThat(newServer.getReportedReplicas().size()).isBetween(14, 31);
        assertThat(cluster.getChunkServers().subList(1, 3))
                .allMatch(server -> server.getReportedReplicas().size() == CHUNK_COUNT);
    }

    @Test
    void fillsNewServerAtRequestedRateAndMovesNoReplicaTwice() throws IOException {
        SimulatedChunkServer newServer = addServerToThreeRacks("rack-4");
        List<Envelope> copies = recordSends(COPY);

        setRebalanceRate(2L * CHUNK_BYTES);
        runForSeconds(5);
        assertThat(newServer.getReportedReplicas().size()).isBetween(8, 11);
        assertThat(getLeaderStatus().getAlertsList()).extracting(Alert::getKind).containsExactly("rebalancing");
        setRebalanceRate(0);
        int copyCount = copies.size();
        runForSeconds(5);
        assertThat(copies).hasSize(copyCount);

        setRebalanceRate(16 << 20);
        waitForEndOfRebalance();
        assertThat(newServer.getReportedReplicas().size()).isBetween(43, 46);
        assertThat(getLeaderStatus().getStorage().getIssuedCopyCount())
                .isEqualTo(newServer.getReportedReplicas().size());
    }

    @Test
    void continuesUnderRecordingAfterFailoverAndRestartOfTarget() throws IOException {
        SimulatedChunkServer newServer = addServerToThreeRacks("rack-4");
        Recording recording = startRecording(1000);

        setRebalanceRate(4L * CHUNK_BYTES);
        waitUntil(() -> newServer.getReportedReplicas().size() > 10, 10);
        cluster.crashLeader();
        recording.flushBytes(CHUNK_BYTES);
        waitUntil(() -> newServer.getReportedReplicas().size() > 20, 20);
        newServer.cutPower();
        runForSeconds(10);
        recording.flushBytes(CHUNK_BYTES);
        newServer.startProcess();
        runForSeconds(2);

        waitForEndOfRebalance();
        assertThat(newServer.getReportedReplicas().size()).isGreaterThanOrEqualTo(43);
    }

    /** While the new server is absent, the other racks have targets, but no replica may move there. */
    @Test
    void passWithoutTheTargetDoesNotEndTheRebalance() throws IOException {
        startCluster(ClusterOptions.DEFAULT.withServerCounts(3, 5).withLayout(1, 3));
        closedFile = writeFile("/closed", CHUNK_COUNT * CHUNK_BYTES);
        SimulatedChunkServer newServer = cluster.addChunkServer("rack-3");
        newServer.startProcess();
        runForSeconds(2);
        setRebalanceRate(CHUNK_BYTES);

        for (int restartIndex = 0; restartIndex < 8; restartIndex++) {
            newServer.crashProcess();
            cluster.runFor(Duration.ofMillis(4000 + 50 * restartIndex));
            newServer.startProcess();
            runForSeconds(1);
        }

        waitForEndOfRebalance();
        assertThat(newServer.getReportedReplicas().size()).isGreaterThanOrEqualTo(28);
    }

    @Test
    void waitsForOfflineDiskOfTheTarget() throws IOException {
        SimulatedChunkServer newServer = addServerToThreeRacks("rack-4");
        setRebalanceRate(4L * CHUNK_BYTES);
        waitUntil(() -> newServer.getReportedReplicas().size() > 5, 10);

        getDisk(newServer).setFailed(true);
        runForSeconds(6);
        assertThat(getLeaderStatus().getStorage().getIsRebalancing()).isTrue();
        getDisk(newServer).setFailed(false);
        waitForReplication("/closed");

        waitForEndOfRebalance();
        assertThat(newServer.getReportedReplicas().size()).isGreaterThanOrEqualTo(43);
    }

    @Test
    void declaringAnOfflineDiskDeadEndsTheWait() throws IOException {
        SimulatedChunkServer newServer = addServerToThreeRacks("rack-4");
        getDisk(newServer).setFailed(true);
        runForSeconds(7);
        setRebalanceRate(4L * CHUNK_BYTES);
        runForSeconds(2);
        assertThat(getLeaderStatus().getStorage().getIsRebalancing()).isTrue();

        runAdminCommand(AdminRequest.newBuilder().setDeclareSilentServersDead(Empty.getDefaultInstance()));
        runForSeconds(2);

        assertThat(getLeaderStatus().getStorage().getIsRebalancing()).isFalse();
    }

    /** A disk fails its checks for some seconds before it is offline. At this rate, no move is in flight then. */
    @Test
    void waitsForFailingDiskOfTheTarget() throws IOException {
        SimulatedChunkServer newServer = addServerToThreeRacks("rack-4");
        setRebalanceRate(CHUNK_BYTES / 16);
        waitUntil(() -> !newServer.getReportedReplicas().isEmpty(), 10);
        runForSeconds(8);

        getDisk(newServer).setFailed(true);
        runForSeconds(8);
        assertThat(getLeaderStatus().getStorage().getIsRebalancing()).isTrue();
        getDisk(newServer).setFailed(false);
        waitForReplication("/closed");
        setRebalanceRate(4L * CHUNK_BYTES);

        waitForEndOfRebalance();
        assertThat(newServer.getReportedReplicas().size()).isGreaterThanOrEqualTo(43);
    }

    @Test
    void keepsThreeReplicasWhenDeletesOfDeposedLeaderArriveLate() throws IOException {
        addServerToThreeRacks("rack-4");
        MessageRule heldDeletes = network.holdMessages(DELETE.and(matchSource(cluster.waitForLeader())));
        setRebalanceRate(16 << 20);
        waitForMatch(heldDeletes);
        runForSeconds(1);

        promoteServer(getFollower());
        waitForElement(recordDeliveries(DELETE));
        runForSeconds(1);
        heldDeletes.removeRule();

        waitForEndOfRebalance();
    }

    private SimulatedChunkServer addServerToThreeRacks(String failureDomain) throws IOException {
        startCluster(ClusterOptions.DEFAULT.withServerCounts(3, 3));
        closedFile = writeFile("/closed", CHUNK_COUNT * CHUNK_BYTES);
        SimulatedChunkServer server = cluster.addChunkServer(failureDomain);
        server.startProcess();
        runForSeconds(2);
        return server;
    }

    private void setRebalanceRate(long bytesPerSecond) throws IOException {
        cluster.waitForResult(client.getAsyncClient()
                .runAdminCommand(AdminRequest.newBuilder()
                        .setRebalanceBytesPerSecond(bytesPerSecond)
                        .build()));
    }

    private void waitForEndOfRebalance() {
        for (int stepCount = 0;
                cluster.getCommittedState().getMaintenance().getRebalanceBytesPerSecond() != 0;
                stepCount++) {
            assertThat(stepCount).isLessThan(6000);
            cluster.runFor(Duration.ofMillis(10));
            for (int chunkIndex = 0; chunkIndex < CHUNK_COUNT; chunkIndex++) {
                assertThat(cluster.listSealedReplicaHolders(closedFile.getChunkId(chunkIndex)).stream()
                                .map(this::getFailureDomain)
                                .distinct())
                        .hasSizeGreaterThanOrEqualTo(Protocols.REPLICA_COUNT);
            }
        }
    }

    private String getFailureDomain(SimulatedChunkServer server) {
        return cluster.getCommittedState()
                .getChunkServers()
                .findServer(server.getStorageId())
                .getFailureDomain();
    }
}
