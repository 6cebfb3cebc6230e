package io.leasefs.verification.benchmarks;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.leasefs.cli.cluster.ClusterSettings;
import io.leasefs.cli.cluster.Launcher;
import io.leasefs.cli.cluster.LocalCluster;
import io.leasefs.cli.cluster.LocalNode;
import io.leasefs.cli.common.Deadline;
import io.leasefs.client.ClientConfig;
import io.leasefs.client.LeaseFsClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the metadata benchmarks at a small size on one cluster, whose servers write an image every few seconds. */
@Timeout(300)
class MetadataBenchmarksTest {
    private static final int IMAGE_THRESHOLD_BYTES = 64 << 10;

    @TempDir
    static Path directory;

    private static LocalCluster cluster;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = LocalCluster.createTemporary(
                directory, ClusterSettings.DEFAULT.withChunkServerCount(4).withLeaseTimeout(Duration.ofSeconds(5)));
        for (LocalNode node : cluster.getMetadataServers()) {
            Files.writeString(
                    node.getConfigFile(),
                    "\nimage.threshold=" + IMAGE_THRESHOLD_BYTES + "\n",
                    StandardOpenOption.APPEND);
        }
        cluster.start();
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void keepsLiveLeasesThroughAPauseAndRecoversDeadOnesThroughAFailover() throws Exception {
        JsonNode report = runBenchmark(
                "leases --writers 30 --idle-sessions 30 --sessions-per-connection 3 --edit-rate 50 --warm-up 0s --duration 8s"
                        + " --fault 0s:pause-metadata-servers:6s --diverge-replicas --kill-leader-in-recovery");

        assertThat(report.at("/live/session_count").asInt()).isGreaterThan(60);
        assertThat(report.at("/live/recovered_lease_count").asInt(-1)).isZero();
        assertThat(report.at("/live/failed_stream_count").asInt(-1)).isZero();
        assertThat(report.at("/death/recovery/settled_seconds").asDouble()).isPositive();
        assertThat(report.at("/death/edits/latency/count").asInt()).isPositive();
    }

    @Test
    void purgesTheLogWhileAFollowerIsDown() throws Exception {
        JsonNode report = runBenchmark(
                "edits --rate 1000 --clients 2 --files 100 --warm-up 0s --duration 8s --fault 0s:kill-follower:5s");

        assertThat(report.at("/verified_file_count").asInt()).isPositive();
        assertThat(report.findValues("image_count"))
                .filteredOn(count -> count.asInt() >= 2)
                .hasSizeGreaterThanOrEqualTo(2);
        long appliedIndex = cluster.getLeaderStatus().getServer().getAppliedIndex();
        try (var client = LeaseFsClient.connect(ClientConfig.load(cluster.getClientConfigFile()))) {
            var deadline = new Deadline(Duration.ofMinutes(1));
            for (LocalNode node : cluster.getMetadataServers()) {
                while (client.getServerStatus(node.getAddress()).getServer().getAppliedIndex() < appliedIndex
                        || Files.exists(node.getDataDirectory().resolve("raft/log/0000000000000000001.log"))) {
                    deadline.waitForNextPoll(node + " is behind, or keeps its first log segment");
                }
            }
        }
    }

    @Test
    void renamesAndDeletesEveryCreatedFile() throws Exception {
        JsonNode report = runBenchmark("namespace --clients 2 --concurrency 8 --files 500 --warm-up 1s --duration 1s");

        assertThat(report.findValuesAsText("name")).containsExactly("create", "stat", "rename", "delete");
        assertThat(report.at("/measurements/3/latency/count").asInt())
                .isPositive()
                .isEqualTo(report.at("/measurements/0/latency/count").asInt());
    }

    private static JsonNode runBenchmark(String options) throws IOException, InterruptedException {
        Path errorFile = directory.resolve("stderr");
        ProcessBuilder builder = Launcher.createProcessBuilder(("bench " + options + " --json").split(" "));
        builder.command().addAll(List.of("--cluster-dir", cluster.getDirectory().toString()));
        Process process = builder.redirectError(errorFile.toFile()).start();
        try (var output = process.inputReader()) {
            List<String> lines = output.lines().toList();
            assertThat(process.waitFor()).as(Files.readString(errorFile)).isZero();
            return new ObjectMapper().readTree(lines.getLast());
        } finally {
            process.destroyForcibly();
        }
    }
}
