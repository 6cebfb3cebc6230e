package io.leasefs.simulator.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.wire.AdminRequest;
import io.leasefs.protocol.wire.Alert;
import io.leasefs.protocol.wire.ClusterStatus;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** A simulated cluster of six chunk servers, with a client for reads and operator commands. */
abstract class StorageFixture {
    static final String PATH = "/recording";

    final SimulatedCluster cluster = SimulatedCluster.startCluster(1);
    final SimulatedClient client = cluster.createClient();
    final Duration deadServerTimeout = cluster.getOptions().metadataSettings().deadServerTimeout();

    byte[] writeFile(String path, int length) throws IOException {
        byte[] bytes = cluster.generateBytes(length);
        client.writeFile(path, bytes);
        cluster.waitUntil(() -> cluster.isFullyReplicated(path));
        return bytes;
    }

    List<SimulatedChunkServer> listFirstChunkHolders() {
        return cluster.listSealedReplicaHolders(
                new ChunkId(cluster.getFile(PATH).id(), 0));
    }

    int countReplicas() {
        return cluster.getChunkServers().stream()
                .mapToInt(server -> server.getReportedReplicas().size())
                .sum();
    }

    ClusterStatus getStatus() throws IOException {
        return cluster.waitForResult(client.getAsyncClient()
                .getServerStatus(cluster.waitForLeader().getHost().getAddress()));
    }

    Alert getAlert(String kind) throws IOException {
        List<Alert> alerts = getStatus().getAlertsList();
        assertThat(alerts).extracting(Alert::getKind).contains(kind);
        return alerts.stream()
                .filter(alert -> alert.getKind().equals(kind))
                .findFirst()
                .orElseThrow();
    }

    void runAdminCommand(AdminRequest.Builder command) throws IOException {
        cluster.waitForResult(client.getAsyncClient()
                .runAdminCommand(cluster.waitForLeader().getHost().getAddress(), command.build()));
    }
}
