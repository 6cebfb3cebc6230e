package io.leasefs.simulator.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.protocol.error.NoSpaceException;
import io.leasefs.protocol.wire.Alert;
import io.leasefs.testkit.SimulatedDisk;
import io.leasefs.testkit.servers.ClusterOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The scenario of {@link FullFileSystemTest} on simulated disks. */
final class FullClusterTest {
    private static final int CAPACITY_BYTES = 16 << 20;
    private static final int FLUSH_BYTES = 100_000;

    @ParameterizedTest(name = "reserve taken by another program: {0}, seed {1}")
    @CsvSource({"false, 1", "true, 1", "false, 4", "false, 6", "false, 7"})
    void deleteAndRecoveryWorkAndRecordingResumes(boolean isReserveTaken, long seed) throws IOException {
        SimulatedCluster cluster = SimulatedCluster.startCluster(seed, ClusterOptions.DEFAULT.withServerCounts(3, 3));
        List<SimulatedDisk> disks = cluster.getChunkServers().stream()
                .flatMap(server -> server.getDisks().stream())
                .toList();
        disks.forEach(disk -> disk.setCapacityBytes(CAPACITY_BYTES));
        cluster.getChunkServers().forEach(server -> server.restartProcess());
        cluster.runFor(Duration.ofSeconds(3));
        SimulatedClient client = cluster.createClient();
        byte[] bytes = cluster.generateBytes(CAPACITY_BYTES);
        byte[] firstFlush = Arrays.copyOf(bytes, FLUSH_BYTES);
        client.createFile("/abandoned").writeAndFlush(firstFlush);

        SimulatedClient.BlockingWriter writer = client.createFile("/old");
        int[] flushedLength = {0};
        assertThatThrownBy(() -> {
                    while (true) {
                        flushedLength[0] = (int) writer.writeAndFlush(
                                Arrays.copyOfRange(bytes, flushedLength[0], flushedLength[0] + FLUSH_BYTES));
                    }
                })
                .isInstanceOf(NoSpaceException.class);
        assertThat(flushedLength[0]).isGreaterThan(CAPACITY_BYTES / 2);
        assertThat(listAlertKinds(cluster, client)).contains("cluster_full");
        if (isReserveTaken) {
            for (SimulatedDisk disk : disks) {
                disk.setCapacityBytes(CAPACITY_BYTES - disk.mountDisk().getAvailableBytes());
            }
        }

        assertThat(client.recoverLease("/abandoned")).isEqualTo(FLUSH_BYTES);
        assertThat(client.readFile("/abandoned")).isEqualTo(firstFlush);
        long oldLength = client.recoverLease("/old");
        assertThat(oldLength).isGreaterThanOrEqualTo(flushedLength[0]);
        assertThat(client.readFile("/old")).isEqualTo(Arrays.copyOf(bytes, (int) oldLength));
        cluster.waitForResult(client.getAsyncClient().deletePath("/old", false));
        cluster.runFor(Duration.ofSeconds(30));

        byte[] newBytes = cluster.generateBytes(CAPACITY_BYTES / 2);
        client.writeFile("/new", newBytes);
        assertThat(client.readFile("/new")).isEqualTo(newBytes);
        cluster.waitUntil(() -> cluster.isFullyReplicated("/new") && cluster.isFullyReplicated("/abandoned"));
        assertThat(listAlertKinds(cluster, client)).isEmpty();
    }

    private static List<String> listAlertKinds(SimulatedCluster cluster, SimulatedClient client) throws IOException {
        return cluster.waitForResult(client.getAsyncClient().getClusterStatus()).getAlertsList().stream()
                .map(Alert::getKind)
                .toList();
    }
}
