package io.leasefs.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.leasefs.metadata.audit.AuditEvent;
import io.leasefs.metadata.audit.AuditLog;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.wire.AdminRequest;
import io.leasefs.protocol.wire.AuditPart;
import io.leasefs.protocol.wire.ChunkServerStatus;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Membership;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.ReadAudit;
import io.leasefs.testkit.Envelope;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import io.leasefs.testkit.servers.SimulatedMetadataServer;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** The first attempt of a command arrives after its retry has succeeded. */
class DelayedCommandTest extends ScenarioFixture {
    @Test
    void delayedRemovalKeepsNewServerOfSameName() throws IOException {
        assertDelayedRemovalKeepsNewServer(false);
    }

    @Test
    void delayedRemovalKeepsNewServerAfterLeaderChanges() throws IOException {
        assertDelayedRemovalKeepsNewServer(true);
    }

    @Test
    void delayedDecommissionDoesNotUndoRecommission() throws IOException {
        assertDelayedDecommissionHasNoEffect();
    }

    private void assertDelayedDecommissionHasNoEffect() throws IOException {
        String name = cluster.getChunkServers().getFirst().toString();
        List<Envelope> attempts = holdNextCommand();
        runAdminCommand(AdminRequest.newBuilder().setDecommissionServerName(name));
        runAdminCommand(AdminRequest.newBuilder().setRecommissionServerName(name));

        deliverAttempt(attempts.getFirst());
        runForSeconds(1);

        assertThat(getLeaderStatus().getStorage().getServersList())
                .allMatch(server -> server.getDecommission() == ChunkServerStatus.Decommission.IN_SERVICE);
    }

    @Test
    void auditLogDoesNotShowDelayedDecommissionAsExecuted() throws IOException {
        var auditLog = new MemoryAuditLog(new ArrayList<>());
        for (SimulatedMetadataServer server : cluster.getMetadataServers()) {
            server.setAuditLog(auditLog);
            server.restartProcess();
        }
        runForSeconds(5);

        assertDelayedDecommissionHasNoEffect();

        List<AuditEvent> events = auditLog.events();
        assertThat(events)
                .extracting(event -> ((AdminRequest) event.request()).getCommandCase(), AuditEvent::describeResult)
                .containsExactly(
                        tuple(AdminRequest.CommandCase.DECOMMISSION_SERVER_NAME, "ok"),
                        tuple(AdminRequest.CommandCase.RECOMMISSION_SERVER_NAME, "ok"),
                        tuple(AdminRequest.CommandCase.DECOMMISSION_SERVER_NAME, "duplicate"));
        assertThat(events.getLast().commandId())
                .isEqualTo(events.getFirst().commandId())
                .isNotEqualTo(events.get(1).commandId());
    }

    @Test
    void commandSucceedsAfterItsLeaderIsElectedAgain() throws IOException {
        client.getStatus("/");
        promoteServer(cluster.waitForLeader());
        runForSeconds(1);

        runAdminCommand(AdminRequest.newBuilder().setRebalanceBytesPerSecond(1));
    }

    /** The simulated log refuses these commands, so a success can only be the repeated answer. */
    @Test
    void delayedGroupCommandsDoNotReachTheLog() throws IOException {
        SimulatedMetadataServer leader = cluster.waitForLeader();
        var connection = new DirectConnection(cluster, leader);
        MetadataRequest.Builder request = MetadataRequest.newBuilder()
                .setCommandId(1)
                .setCommandTerm(cluster.getLogGroup().getTerm())
                .setAdmin(AdminRequest.newBuilder().setRebalanceBytesPerSecond(0));
        List<AdminRequest.Builder> commands = List.of(
                AdminRequest.newBuilder()
                        .setTransferLeadershipAddress(getFollower().getHost().getAddress()),
                AdminRequest.newBuilder()
                        .setSetMembers(Membership.newBuilder()
                                .addAddresses(leader.getHost().getAddress())));
        cluster.waitForResult(connection.sendRequest(request));

        for (AdminRequest.Builder command : commands) {
            assertThat(cluster.waitForResult(connection.sendRequest(request.setAdmin(command)))
                            .hasFailure())
                    .isFalse();
        }
        promoteServer(leader);
        runForSeconds(1);
        for (AdminRequest.Builder command : commands) {
            assertThat(cluster.waitForResult(connection.sendRequest(request.setAdmin(command)))
                            .getFailure()
                            .getCode())
                    .isEqualTo(ErrorCode.NOT_LEADER);
        }
    }

    @Test
    void commandHasTermOfAnnouncedElection() throws IOException {
        SimulatedMetadataServer successor = getFollower();
        List<Envelope> announcements = recordDeliveries(Envelope.matchMessage(
                MetadataResponse.class, response -> response.getCallId() == Protocols.ELECTION_CALL_ID));
        List<Envelope> commands = recordSends(Envelope.matchMessage(MetadataRequest.class, MetadataRequest::hasAdmin));
        cluster.waitForLeader().crashProcess();
        CompletableFuture<Void> result = client.getAsyncClient()
                .runAdminCommand(
                        AdminRequest.newBuilder().setRebalanceBytesPerSecond(0).build());
        cluster.runFor(Duration.ofMillis(100));

        promoteServer(successor);
        cluster.waitForResult(result);

        assertThat(announcements).isNotEmpty();
        assertThat(((MetadataRequest) commands.getLast().message()).getCommandTerm())
                .isEqualTo(cluster.getLogGroup().getTerm());
    }

    private void assertDelayedRemovalKeepsNewServer(boolean changesLeader) throws IOException {
        SimulatedChunkServer server = cluster.getChunkServers().getFirst();
        server.crashProcess();
        runForSeconds(5);
        List<Envelope> attempts = holdNextCommand();
        SimulatedMetadataServer leader = cluster.waitForLeader();
        CompletableFuture<Void> removal = client.getAsyncClient()
                .runAdminCommand(AdminRequest.newBuilder()
                        .setRemoveServerName(server.toString())
                        .build());
        waitForElement(attempts);
        cluster.waitForResult(removal);
        server.replaceDisks(server.getDisks());
        server.restartProcess();
        runForSeconds(5);
        if (changesLeader) {
            assertThat(cluster.getLogGroup()
                            .electMember(cluster.getLogGroup().getMembers().stream()
                                    .filter(member -> !member.equals(leader.getLogMember()))
                                    .findFirst()
                                    .orElseThrow()))
                    .isTrue();
            runForSeconds(5);
            assertThat(cluster.getLogGroup().electMember(leader.getLogMember())).isTrue();
            runForSeconds(5);
        }
        server.crashProcess();
        runForSeconds(5);

        deliverAttempt(attempts.getFirst());
        runForSeconds(1);

        assertThat(getLeaderStatus().getStorage().getServersList())
                .extracting(ChunkServerStatus::getName)
                .contains(server.toString());
    }

    /** Connects the client first, because a server closes a connection whose first request is late. */
    private List<Envelope> holdNextCommand() throws IOException {
        client.getStatus("/");
        Predicate<Envelope> isCommand = Envelope.matchMessage(MetadataRequest.class, MetadataRequest::hasAdmin);
        network.holdMessages(isCommand).limitMatches(1);
        return recordSends(isCommand);
    }

    /** Uses a new connection, because the held request may have been lost when the client closed its own. */
    private void deliverAttempt(Envelope attempt) throws IOException {
        cluster.waitForResult(
                new DirectConnection(cluster, (SimulatedMetadataServer) cluster.getNode(attempt.destination()))
                        .sendRequest(((MetadataRequest) attempt.message()).toBuilder()));
    }

    private record MemoryAuditLog(List<AuditEvent> events) implements AuditLog {
        @Override
        public void recordEvent(AuditEvent event) {
            events.add(event);
        }

        @Override
        public CompletableFuture<Void> flushEvents() {
            return NONE.flushEvents();
        }

        @Override
        public CompletableFuture<AuditPart> readPart(ReadAudit request) {
            return NONE.readPart(request);
        }
    }
}
