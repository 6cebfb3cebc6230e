package io.leasefs.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.testkit.servers.SimulatedChunkServer;
import io.leasefs.testkit.servers.SimulatedMetadataServer;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The contacts that the members compare to decide on a handover. */
class LeaderContactsTest extends ScenarioFixture {
    @Test
    void silentChunkServersDoNotCountWhileTheirConnectionsAreOpen() {
        SimulatedMetadataServer leader = cluster.waitForLeader();
        runForSeconds(3);

        network.partitionHosts(
                List.of(leader.getHost()),
                cluster.getChunkServers().stream()
                        .map(SimulatedChunkServer::getHost)
                        .toList());
        runForSeconds(3);

        assertThat(leader.getStateMachine().getContacts().getChunkServerCount()).isZero();
        assertThat(listFollowers())
                .map(follower -> follower.getStateMachine().getContacts().getChunkServerCount())
                .containsOnly(cluster.getChunkServers().size());
        network.removePartitions();
    }
}
