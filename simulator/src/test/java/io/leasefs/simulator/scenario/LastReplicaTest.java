package io.leasefs.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.protocol.wire.AdminRequest;
import io.leasefs.protocol.wire.Maintenance;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.servers.ClusterOptions;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A chunk with one reachable replica does not wait until its other holders are declared dead. */
class LastReplicaTest extends ScenarioFixture {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void copiesLastReachableReplicaOnce(boolean isPartitionSuspected) throws IOException {
        Recording recording = writeFile(PATH, 1000);
        List<SimulatedChunkServer> holders = cluster.listSealedReplicaHolders(recording.getChunkId(0));
        holders.subList(0, 2).forEach(SimulatedNode::pauseProcess);
        if (isPartitionSuspected) {
            cluster.getChunkServers().stream()
                    .filter(server -> !holders.contains(server))
                    .findFirst()
                    .orElseThrow()
                    .pauseProcess();
        }

        runForSeconds(15);

        assertThat(getLeaderStatus().getStorage().getIssuedCopyCount()).isOne();
        holders.getLast().pauseProcess();
        assertThat(client.readFile(PATH)).isEqualTo(recording.getWrittenBytes());
        cluster.getChunkServers().forEach(SimulatedNode::resumeProcess);
        runForSeconds(10);
        assertThat(cluster.listSealedReplicaHolders(recording.getChunkId(0))).hasSize(3);
    }

    @Test
    void maintenanceCausesCopyOnlyWithAnotherFault() throws IOException {
        startCluster(ClusterOptions.DEFAULT.withServerCounts(3, 8).withZoneCount(2));
        writeFile(PATH, 20 * CHUNK_BYTES);
        runAdminCommand(AdminRequest.newBuilder()
                .setStartMaintenance(
                        Maintenance.newBuilder().setFailureDomain("zone-1").setDurationSeconds(600)));
        cluster.getChunkServers().stream()
                .filter(server -> server.getZone().equals("zone-1"))
                .forEach(SimulatedNode::pauseProcess);
        runForSeconds(15);
        assertThat(getLeaderStatus().getStorage().getIssuedCopyCount()).isZero();

        cluster.getChunkServers().getLast().pauseProcess();
        runForSeconds(10);

        assertThat(getLeaderStatus().getStorage().getIssuedCopyCount()).isPositive();
        cluster.getChunkServers().forEach(SimulatedNode::resumeProcess);
    }
}
