package io.leasefs.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.protocol.ClusterVersions;
import io.leasefs.protocol.Packets;
import io.leasefs.protocol.security.Permission;
import io.leasefs.protocol.wire.AdminRequest;
import io.leasefs.protocol.wire.Alert;
import io.leasefs.protocol.wire.Empty;
import io.leasefs.protocol.wire.FenceResult;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.ReportMessage;
import io.leasefs.testkit.Envelope;
import io.leasefs.testkit.MessageRewriter;
import io.leasefs.testkit.Scheduler;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.servers.ClusterOptions;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A cluster whose log began with release 0.3.0. RollingUpgradeTest has real servers and clients of that release. */
class UpgradeFinalizationTest extends ScenarioFixture {
    private static final int FLUSH_BYTES = 1000;

    @BeforeEach
    void startUpgradedCluster() {
        var upgradedCluster = new SimulatedCluster(new Scheduler(seed), ClusterOptions.DEFAULT);
        upgradedCluster.startLogWithPreviousRelease();
        upgradedCluster.startServers();
        useCluster(upgradedCluster);
    }

    @Test
    void newClusterIsFinalized() throws IOException {
        startDefaultCluster();

        assertThat(getLeaderStatus().getAlertsList()).isEmpty();
        finalizeUpgrade();
    }

    @Test
    void switchesOnlyLaterLeasesAndRecoversBothVersions() throws IOException {
        Recording recording = startRecording(FLUSH_BYTES);
        List<SimulatedChunkServer> pipeline = recording.getPipeline();
        assertThat(getLeaderStatus().getAlertsList())
                .extracting(Alert::getKind)
                .containsExactly("upgrade_not_finalized");
        assertThat(getDirectoryVersion(pipeline.getFirst())).isEqualTo(2);

        finalizeUpgrade();
        recording.flushBytes(FLUSH_BYTES);
        runForSeconds(15);

        assertThat(getLeaderStatus().getAlertsList()).isEmpty();
        assertThat(getDirectoryVersion(pipeline.getFirst())).isEqualTo(3);
        recording.getClient().crashProcess();
        cluster.getServers().forEach(SimulatedNode::cutPower);
        cluster.getServers().forEach(SimulatedNode::startProcess);
        List<Envelope> fences = recordSends(Envelope.matchMessage(ReportMessage.class, ReportMessage::hasFenceResults));
        assertThat(client.recoverLease(PATH)).isEqualTo(2 * FLUSH_BYTES);
        assertThat(listPacketEpochs(fences)).containsOnly(Packets.NO_EPOCH);

        recording.appendFrom(cluster.createClient(), PATH);
        recording.flushBytes(FLUSH_BYTES);
        long epoch = recording.getFile().epoch();
        fences.clear();
        assertThat(client.recoverLease(PATH)).isEqualTo(3 * FLUSH_BYTES);
        assertThat(listPacketEpochs(fences)).contains(epoch);
    }

    @Test
    void waitsForSessionAndConnectionOfEarlierReleaseAndThenRefusesThem() throws IOException {
        DirectConnection connection = connectOutdatedClient();
        MetadataResponse session = cluster.waitForResult(
                connection.sendRequest(MetadataRequest.newBuilder().setOpenSession(Empty.getDefaultInstance())));
        assertThat(session.hasSession()).isTrue();
        assertThatThrownBy(this::finalizeUpgrade)
                .hasMessageContainingAll("a session of an earlier release", "1 connections");

        cluster.runFor(SETTINGS.leaseTimeout().multipliedBy(2));
        assertThatThrownBy(this::finalizeUpgrade)
                .hasMessageContaining("1 connections")
                .hasMessageNotContaining("session");
        connection.close();
        runForSeconds(1);
        finalizeUpgrade();
        cluster.crashLeader();

        MetadataResponse response = cluster.waitForResult(
                connectOutdatedClient().sendRequest(MetadataRequest.newBuilder().setStatPath("/")));
        assertThat(response.getFailure().getMessage()).contains("this client is too old", "0.4.0");
    }

    /** After a restart of the leader, an idle client only pings it. */
    @Test
    void waitsForIdleConnectionOfEarlierRelease() throws IOException {
        DirectConnection connection = connectOutdatedClient();
        cluster.waitForResult(
                connection.sendRequest(MetadataRequest.newBuilder().setPing(Empty.getDefaultInstance())));

        assertThatThrownBy(this::finalizeUpgrade).hasMessageContaining("1 connections");

        connection.close();
        runForSeconds(1);
        finalizeUpgrade();
    }

    @Test
    void commandWithoutVersionDoesNotWaitForItself() throws IOException {
        MetadataResponse response = cluster.waitForResult(connectOutdatedClient()
                .sendRequest(MetadataRequest.newBuilder()
                        .setAdmin(AdminRequest.newBuilder().setFinalizeUpgrade(Empty.getDefaultInstance()))));

        assertThat(response.getFailure().getMessage()).isEmpty();
        assertThat(cluster.getCommittedState().getClusterVersion()).isEqualTo(ClusterVersions.CURRENT_VERSION);
    }

    @Test
    void revokesTokenWhosePermissionAnEarlierLeaderHasDropped() throws IOException {
        network.rewriteMessages(delivery -> {
            if (!(delivery.message() instanceof MetadataRequest request)
                    || !request.getAdmin().hasCreateToken()) {
                return List.of(delivery);
            }
            MetadataRequest.Builder knownFields = request.toBuilder();
            knownFields.getAdminBuilder().getCreateTokenBuilder().clearCanIngest();
            return List.of(new MessageRewriter.Delivery(knownFields.build(), delivery.payload()));
        });

        assertThatThrownBy(() -> cluster.waitForResult(
                        client.getAsyncClient().createToken("ingest", Set.of(Permission.INGEST), List.of("/"))))
                .hasMessageContaining("upgrade the metadata servers");

        assertThat(cluster.waitForResult(client.getAsyncClient().listTokens())).isEmpty();
    }

    @Test
    void waitsForEachSessionToRenewAtNewLeader() throws IOException {
        Recording recording = startRecording(FLUSH_BYTES);
        recording.getClient().pauseProcess();
        cluster.crashLeader();
        cluster.waitForLeader();
        runForSeconds(3);
        assertThatThrownBy(this::finalizeUpgrade).hasMessageContaining("has not renewed");

        recording.getClient().resumeProcess();
        cluster.runFor(SETTINGS.leaseTimeout());

        finalizeUpgrade();
    }

    @Test
    void waitsForSilentChunkServerUntilItIsDead() throws IOException {
        SimulatedChunkServer server = cluster.getChunkServers().getFirst();
        server.crashProcess();
        runForSeconds(1);
        assertThatThrownBy(this::finalizeUpgrade).hasMessageContaining("not declared dead: " + server);

        runAdminCommand(AdminRequest.newBuilder().setDeclareSilentServersDead(Empty.getDefaultInstance()));

        finalizeUpgrade();
    }

    @Test
    void waitsForOutdatedChunkServerAndGivesOneThatReturnsLaterNoChunks() throws IOException {
        SimulatedChunkServer server = cluster.getChunkServers().getFirst();
        network.rewriteMessages(delivery -> List.of(
                delivery.message() instanceof ReportMessage report
                                && report.getHello().getName().equals(server.toString())
                        ? new MessageRewriter.Delivery(
                                report.toBuilder()
                                        .setHello(report.getHello().toBuilder().clearSupportedVersion())
                                        .build(),
                                delivery.payload())
                        : delivery));
        server.restartProcess();
        runForSeconds(3);
        assertThatThrownBy(this::finalizeUpgrade).hasMessageContaining("run an earlier release: " + server);
        server.crashProcess();
        runForSeconds(1);
        runAdminCommand(AdminRequest.newBuilder().setDeclareSilentServersDead(Empty.getDefaultInstance()));
        finalizeUpgrade();

        server.startProcess();
        runForSeconds(40);
        writeFile(PATH, 20 * CHUNK_BYTES);

        assertThat(getLeaderStatus().getAlertsList())
                .extracting(Alert::getKind)
                .containsExactly("chunk_server_outdated");
        assertThat(server.getReportedReplicas()).isEmpty();

        runAdminCommand(AdminRequest.newBuilder().setRebalanceBytesPerSecond(100 << 20));
        runForSeconds(120);

        assertThat(server.getReportedReplicas()).isEmpty();
        assertThat(getLeaderStatus().getStorage().getIsRebalancing()).isFalse();
    }

    private DirectConnection connectOutdatedClient() {
        var connection = new DirectConnection(cluster, cluster.waitForLeader());
        connection.supportedVersion = ClusterVersions.VERSION_0;
        return connection;
    }

    private void finalizeUpgrade() throws IOException {
        runAdminCommand(AdminRequest.newBuilder().setFinalizeUpgrade(Empty.getDefaultInstance()));
        assertThat(cluster.getCommittedState().getClusterVersion()).isEqualTo(ClusterVersions.CURRENT_VERSION);
    }

    private static List<Long> listPacketEpochs(List<Envelope> fences) {
        return fences.stream()
                .flatMap(envelope -> ((ReportMessage) envelope.message()).getFenceResults().getResultsList().stream())
                .map(FenceResult::getPacketEpoch)
                .toList();
    }

    /** Returns the greater version of the two slots of the state file. */
    private static int getDirectoryVersion(SimulatedChunkServer server) {
        ByteBuffer state = ByteBuffer.wrap(getDisk(server).readFile("state"));
        return Math.max(state.getInt(Integer.BYTES), state.getInt(state.capacity() / 2 + Integer.BYTES));
    }
}
