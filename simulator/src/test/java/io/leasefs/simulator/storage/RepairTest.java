package io.leasefs.simulator.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.protocol.wire.AdminRequest;
import io.leasefs.protocol.wire.Empty;
import io.leasefs.protocol.wire.ReportCommand;
import io.leasefs.testkit.Envelope;
import io.leasefs.testkit.MessageRule;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class RepairTest extends StorageFixture {
    private static final Duration PROMPT_TIMEOUT = Duration.ofSeconds(5);

    @Test
    void replacesReplicasOfDeadServersAndRemovesSurplusWhenTheyReturn() throws IOException {
        byte[] expectedBytes = writeFile(PATH, 1 << 20);
        List<SimulatedChunkServer> lostServers = listFirstChunkHolders().subList(0, 2);

        lostServers.forEach(SimulatedNode::crashProcess);
        cluster.runFor(deadServerTimeout.minusSeconds(2));
        assertThat(getStatus().getStorage().getIssuedCopyCount()).isZero();
        cluster.waitUntil(() -> cluster.isFullyReplicated(PATH), PROMPT_TIMEOUT);

        lostServers.forEach(SimulatedNode::startProcess);
        cluster.runFor(PROMPT_TIMEOUT);
        assertThat(cluster.isFullyReplicated(PATH)).isTrue();
        assertThat(getStatus().getStorage().getIssuedDeleteCount()).isPositive();
        assertThat(getStatus().getAlertsList()).isEmpty();
        assertThat(client.readFile(PATH)).isEqualTo(expectedBytes);
    }

    @Test
    void repairsWipedServerWithoutWaitingForTimeout() throws IOException {
        writeFile(PATH, 1 << 20);
        SimulatedChunkServer server = listFirstChunkHolders().getFirst();

        server.replaceDisks(server.getDisks());
        server.startProcess();

        cluster.waitUntil(() -> cluster.isFullyReplicated(PATH), PROMPT_TIMEOUT);
        assertThat(getStatus().getStorage().getServersCount()).isEqualTo(6);
    }

    @Test
    void delaysRepairAfterManyServersDisconnectUntilOperatorDeclaresThemDead() throws IOException {
        writeFile(PATH, 1000);
        List<SimulatedChunkServer> holders = listFirstChunkHolders();
        holders.getFirst().crashProcess();
        cluster.getChunkServers().stream()
                .filter(server -> !holders.contains(server))
                .limit(2)
                .forEach(SimulatedNode::crashProcess);

        cluster.runFor(deadServerTimeout.multipliedBy(2));
        assertThat(getAlert("partition_suspected").getRemedy()).contains("leasefs admin declare-dead");
        assertThat(getStatus().getStorage().getIssuedCopyCount()).isZero();

        runAdminCommand(AdminRequest.newBuilder().setDeclareSilentServersDead(Empty.getDefaultInstance()));
        cluster.waitUntil(() -> cluster.isFullyReplicated(PATH), PROMPT_TIMEOUT);
    }

    @Test
    void newLeaderDeletesNothingUntilItsViewIsComplete() throws IOException {
        writeFile(PATH, 1 << 20);
        SimulatedChunkServer lateServer = cluster.getChunkServers().getFirst();
        lateServer.pauseProcess();
        cluster.crashLeader();

        cluster.waitForResult(client.getAsyncClient().deletePathPermanently(PATH, false));
        cluster.runFor(Duration.ofSeconds(10));
        assertThat(getAlert("view_incomplete").getCause()).contains(lateServer.toString());
        assertThat(countReplicas()).isEqualTo(16 * 3);

        lateServer.resumeProcess();
        cluster.waitUntil(() -> countReplicas() == 0, PROMPT_TIMEOUT);
    }

    @Test
    void delayedSurplusDeleteLeavesThreeReplicas() throws IOException {
        writeFile(PATH, 1000);
        SimulatedChunkServer server = listFirstChunkHolders().getFirst();
        server.crashProcess();
        cluster.waitUntil(() -> cluster.isFullyReplicated(PATH));
        MessageRule rule = cluster.getNetwork()
                .holdMessages(Envelope.matchMessage(ReportCommand.class, command -> command.getDeletesCount() > 0));

        server.startProcess();
        cluster.waitUntil(() -> rule.getMatchCount() > 0);
        cluster.runFor(Duration.ofSeconds(8));
        rule.removeRule();
        cluster.runFor(PROMPT_TIMEOUT);

        assertThat(listFirstChunkHolders()).hasSize(3);
        assertThat(getStatus().getStorage().getIssuedCopyCount()).isOne();
    }
}
