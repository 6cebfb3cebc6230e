package io.leasefs.verification.acceptance;

import static io.leasefs.testkit.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.leasefs.cli.cluster.ClusterSettings;
import io.leasefs.cli.cluster.LocalNode;
import io.leasefs.testkit.SeededContent;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class LargeRecordingTest {
    private static final int BLOCK_BYTES = 8 << 20;
    private static final long FAILOVER_OFFSET = 2L << 30;
    private static final long LENGTH = (4L << 30) + (100 << 20) + 12_345;

    @AutoClose
    private TestCluster cluster;

    @Test
    void recordingGrowsPastFourGibibytesThroughFailover() throws Exception {
        cluster = TestCluster.startCluster(ClusterSettings.DEFAULT.withLeaseTimeout(Duration.ofSeconds(10)));
        var content = new SeededContent(1);
        LocalNode leader = cluster.nodes().waitForLeader();
        RunningCommand recorder = cluster.commands().startCommand("record", "/large");
        for (long offset = 0; offset < LENGTH; offset += BLOCK_BYTES) {
            if (offset == FAILOVER_OFFSET) {
                leader = cluster.nodes().waitForLeader();
                leader.kill();
            }
            recorder.writeInput(content.generateBytes(offset, (int) Math.min(BLOCK_BYTES, LENGTH - offset)));
        }
        recorder.closeInput();
        recorder.waitForExit().assertSuccess();

        assertThat(recorder.getAcknowledgedLengths()).isSorted().endsWith(LENGTH);
        assertThat(cluster.nodes().waitForLeader()).isNotEqualTo(leader);
        JsonNode status =
                cluster.commands().runCommand("stat", "/large", "--json").parseJson();
        assertThat(status.get("length").asLong()).isEqualTo(LENGTH);
        assertThat(status.get("chunk_size").asLong()).isEqualTo(64 << 20);
        assertThat(cluster.verifyFile("/large", content)).isEqualTo(LENGTH);
        assertThat(cluster.commands()
                        .runCommand("tail", "-c", "4096", "/large")
                        .stdout()
                        .toByteArray())
                .isEqualTo(content.generateBytes(LENGTH - 4096, 4096));

        cluster.commands().runCommand("rm", "--permanent", "/large").assertSuccess();
        waitUntil(
                "the replicas are deleted",
                () -> cluster.client().getClusterStatus().getStorage().getServersList().stream()
                        .allMatch(server -> server.getReplicaCount() == 0));
    }
}
