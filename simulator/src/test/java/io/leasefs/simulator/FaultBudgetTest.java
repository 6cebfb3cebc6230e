package io.leasefs.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.protocol.wire.AddChunk;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.testkit.Envelope;
import io.leasefs.testkit.MessageRule;
import io.leasefs.testkit.servers.ClusterOptions;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two members of a created chunk are wiped while its {@code add_chunks} edit is delayed. */
class FaultBudgetTest {
    private final SimulatedCluster cluster = SimulatedCluster.startCluster(1, ClusterOptions.DEFAULT);
    private final FaultBudget budget = new FaultBudget(cluster);
    private final SimulatedClient writerClient = cluster.createClient();
    private final List<AddChunk> sentChunks = new ArrayList<>();
    private MessageRule delay;
    private List<SimulatedChunkServer> members;

    @BeforeEach
    void wipeTwoMembersOfUnloggedChunk() throws IOException {
        cluster.getNetwork().observeSends(envelope -> {
            if (envelope.message() instanceof MetadataRequest request) {
                sentChunks.addAll(request.getEdit().getAddChunks().getChunksList());
            }
        });
        delay = cluster.getNetwork()
                .holdMessages(Envelope.matchMessage(
                        MetadataRequest.class, request -> request.getEdit().hasAddChunks()));
        writerClient.createFile("/a").getAsyncWriter().reserveChunks();
        cluster.waitUntil(() -> !sentChunks.isEmpty());
        writerClient.pauseProcess();
        members = cluster.getChunkServers().stream()
                .filter(server ->
                        sentChunks.getFirst().getMemberStorageIdsList().contains(server.getStorageId()))
                .toList();
        for (SimulatedChunkServer member : members.subList(0, 2)) {
            assertThat(budget.tryDamageServer(member)).isTrue();
            member.replaceDisks(member.getDisks());
            member.startProcess();
            cluster.runFor(Duration.ofSeconds(1));
        }
    }

    @Test
    void refusesLastMemberBeforeAndAfterChunkIsLogged() {
        assertThat(budget.tryDamageServer(members.getLast())).isFalse();

        delay.removeRule();
        cluster.waitUntil(() -> !cluster.getFile("/a").getOpenChunks().isEmpty());

        assertThat(budget.tryDamageServer(members.getLast())).isFalse();
    }

    @Test
    void allowsLastMemberOnceChunkCannotBeLogged() throws IOException {
        cluster.waitForResult(cluster.createClient().getAsyncClient().recoverLease("/a"));

        assertThat(budget.tryDamageServer(members.getLast())).isTrue();
    }
}
