package io.leasefs.simulator.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.protocol.wire.Alert;
import io.leasefs.testkit.SimulatedDisk;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.servers.ClusterOptions;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A cluster whose chunk servers have a {@code journal.directory}. */
final class JournalDeviceTest {
    private static final String PATH = "/recording";

    private final SimulatedCluster cluster = SimulatedCluster.startCluster(
            1, ClusterOptions.DEFAULT.withServerCounts(1, 3).withLayout(2, 3).withJournalDisk(true));
    private final List<SimulatedChunkServer> servers = cluster.getChunkServers();
    private final SimulatedClient client = cluster.createClient();
    private final byte[] expectedBytes = cluster.generateBytes(10_000);

    @Test
    void chunkWhoseSealsWaitForSpaceIsNotMissing() throws IOException {
        SimulatedClient.BlockingWriter writer = client.createFile(PATH);
        writer.writeAndFlush(expectedBytes);
        servers.forEach(server -> server.getDisks().forEach(disk -> disk.setFull(true)));
        writer.closeFile();
        cluster.runFor(Duration.ofMinutes(2));

        assertThat(listAlertKinds()).doesNotContain("chunks_missing");
        assertThat(client.readFile(PATH)).isEqualTo(expectedBytes);
        servers.forEach(server -> server.getDisks().forEach(disk -> disk.setFull(false)));
        cluster.waitUntil(() -> cluster.isFullyReplicated(PATH));
    }

    @Test
    void recoveryWaitsForUnmountedJournalBesideRolledBackMembers() throws IOException {
        SimulatedClient recorder = cluster.createClient();
        SimulatedClient.BlockingWriter writer = recorder.createFile(PATH);
        writer.writeAndFlush(expectedBytes);
        List<SimulatedDisk> rolledBackDisks = servers.subList(1, 3).stream()
                .flatMap(server -> server.listDevices().stream())
                .toList();
        List<SimulatedDisk.Snapshot> snapshots =
                rolledBackDisks.stream().map(SimulatedDisk::takeSnapshot).toList();
        writer.writeAndFlush(expectedBytes);
        recorder.cutPower();
        cluster.getServers().forEach(SimulatedNode::cutPower);
        for (int index = 0; index < snapshots.size(); index++) {
            rolledBackDisks.get(index).restoreSnapshot(snapshots.get(index));
        }
        SimulatedDisk journalDisk = servers.getFirst().findJournalDisk();
        SimulatedDisk.Snapshot journal = journalDisk.takeSnapshot();
        journalDisk.wipeDisk();

        cluster.getServers().forEach(SimulatedNode::startProcess);
        cluster.runFor(Duration.ofMinutes(2));

        assertThat(cluster.isFileClosed(PATH)).isFalse();
        assertThat(listAlertKinds()).contains("journal_failed");
        journalDisk.restoreSnapshot(journal);
        assertThat(client.recoverLease(PATH)).isEqualTo(2L * expectedBytes.length);
    }

    @Test
    void lossOfAllJournalsClosesNoFileShort() throws IOException {
        SimulatedClient recorder = cluster.createClient();
        recorder.createFile(PATH).writeAndFlush(expectedBytes);
        recorder.cutPower();
        cluster.getServers().forEach(SimulatedNode::cutPower);
        for (SimulatedChunkServer server : servers) {
            server.findJournalDisk().wipeDisk();
            server.formatJournalDisk();
        }

        cluster.getServers().forEach(SimulatedNode::startProcess);
        cluster.runFor(Duration.ofMinutes(2));

        assertThat(cluster.isFileClosed(PATH)).isFalse();
        assertThat(listAlertKinds()).contains("recovery_data_missing");
    }

    @Test
    void recordingContinuesWhenAllJournalDevicesFail() throws IOException {
        SimulatedClient.BlockingWriter writer = client.createFile(PATH);
        writer.writeAndFlush(expectedBytes);
        servers.forEach(server -> server.findJournalDisk().setFailed(true));

        assertThat(writer.writeAndFlush(expectedBytes)).isEqualTo(2L * expectedBytes.length);

        cluster.runFor(Duration.ofSeconds(3));
        assertThat(listAlertKinds()).contains("journal_failed");
        servers.forEach(server -> server.findJournalDisk().setFailed(false));
        writer.closeFile();
        cluster.runFor(Duration.ofMinutes(2));
        assertThat(client.readFile(PATH)).startsWith(expectedBytes).hasSize(2 * expectedBytes.length);
        assertThat(cluster.isFullyReplicated(PATH)).isTrue();
        assertThat(listAlertKinds()).doesNotContain("journal_failed");
    }

    @Test
    void readsJournalsThatAreMountedAgainAndAdvisesNoDeletionMeanwhile() throws IOException {
        SimulatedClient.BlockingWriter writer = client.createFile(PATH);
        writer.writeAndFlush(expectedBytes);
        servers.forEach(server -> server.findJournalDisk().setFailed(true));
        writer.writeAndFlush(expectedBytes);
        writer.closeFile();
        cluster.runFor(Duration.ofMinutes(1));
        assertThat(cluster.waitForResult(client.getAsyncClient().getClusterStatus())
                        .getAlertsList())
                .anyMatch(alert -> alert.getKind().equals("chunks_missing"))
                .noneMatch(alert -> alert.getRemedy().contains("rm --permanent"));

        servers.forEach(server -> server.findJournalDisk().remountDisk());
        cluster.runFor(Duration.ofMinutes(1));

        assertThat(client.readFile(PATH)).startsWith(expectedBytes).hasSize(2 * expectedBytes.length);
        cluster.waitUntil(() -> cluster.isFullyReplicated(PATH));
    }

    private List<String> listAlertKinds() throws IOException {
        return cluster.waitForResult(client.getAsyncClient().getClusterStatus()).getAlertsList().stream()
                .map(Alert::getKind)
                .toList();
    }
}
