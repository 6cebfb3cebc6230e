package io.leasefs.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.protocol.wire.AdminRequest;
import io.leasefs.protocol.wire.ChunkServerStatus;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.testkit.Envelope;
import io.leasefs.testkit.ExpectedFailure;
import io.leasefs.testkit.MessageRule;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import io.leasefs.testkit.servers.SimulatedMetadataServer;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The first attempt of a command arrives after its retry has succeeded. */
class DelayedCommandTest extends ScenarioFixture {
    @Test
    void delayedRemovalKeepsNewServerOfSameName() throws IOException {
        assertDelayedRemovalKeepsNewServer(false);
    }

    @Test
    @ExpectedFailure("a leader knows only the commands that it has completed in its current term")
    void delayedRemovalKeepsNewServerAfterLeaderChanges() throws IOException {
        assertDelayedRemovalKeepsNewServer(true);
    }

    @Test
    void delayedDecommissionDoesNotUndoRecommission() throws IOException {
        String name = cluster.getChunkServers().getFirst().toString();
        MessageRule delay = holdNextCommand();
        runAdminCommand(AdminRequest.newBuilder().setDecommissionServerName(name));
        runAdminCommand(AdminRequest.newBuilder().setRecommissionServerName(name));

        delay.removeRule();
        runForSeconds(1);

        assertThat(getLeaderStatus().getStorage().getServersList())
                .allMatch(server -> server.getDecommission() == ChunkServerStatus.Decommission.IN_SERVICE);
    }

    private void assertDelayedRemovalKeepsNewServer(boolean changesLeader) throws IOException {
        SimulatedChunkServer server = cluster.getChunkServers().getFirst();
        server.crashProcess();
        runForSeconds(5);
        MessageRule delay = holdNextCommand();
        SimulatedMetadataServer leader = cluster.waitForLeader();
        CompletableFuture<Void> removal = client.getAsyncClient()
                .runAdminCommand(AdminRequest.newBuilder()
                        .setRemoveServerName(server.toString())
                        .build());
        waitForMatch(delay);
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

        delay.removeRule();
        runForSeconds(1);

        assertThat(getLeaderStatus().getStorage().getServersList())
                .extracting(ChunkServerStatus::getName)
                .contains(server.toString());
    }

    /** Connects the client first, because a server closes a connection whose first request is late. */
    private MessageRule holdNextCommand() throws IOException {
        client.getStatus("/");
        return network.holdMessages(Envelope.matchMessage(MetadataRequest.class, MetadataRequest::hasAdmin))
                .limitMatches(1);
    }
}
