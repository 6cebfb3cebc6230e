package io.leasefs.verification.benchmarks;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.leasefs.cli.cluster.ClusterSettings;
import io.leasefs.cli.cluster.Launcher;
import io.leasefs.cli.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs bin/leasefs as a user does. */
@Timeout(300)
class BenchmarkCommandTest {
    @TempDir
    Path outputDirectory;

    @TempDir
    Path clusterParentDirectory;

    private Process process;

    @AfterEach
    void killProcess() {
        process.destroyForcibly();
    }

    @Test
    void recordsAndFollowsThroughGatewayWhileNodesFail() throws Exception {
        try (var cluster = LocalCluster.startTemporary(ClusterSettings.DEFAULT.withGatewayCount(1))) {
            startCommand(
                    "bench feeds --feeds 20 --flush-size 200001 --flush-interval 2s --warm-up 2s --duration 6s --no-prefill --json"
                            + " --fault 1s:kill-chunk-server:1s --fault 2s:kill-leader:1s --cluster-dir "
                            + cluster.getDirectory() + " --gateway "
                            + cluster.findGatewayUrl().orElseThrow());

            JsonNode report = new ObjectMapper().readTree(waitForOutput(0).getLast());
            assertThat(report.at("/passed").asBoolean()).isTrue();
            assertThat(report.at("/verified_bytes").asLong()).isEqualTo(20 * 4 * 200_001);
        }
    }

    @Test
    void recordsThroughFaultsAndARollOverOnATemporaryCluster() throws Exception {
        Path seriesFile = outputDirectory.resolve("series.csv");
        startCommand("bench feeds --feeds 8 --flush-size 20001 --flush-interval 200ms --warm-up 1s --duration 4s"
                + " --chunk-size 256KiB --followers 2 --readers 2 --read-rate 50 --read-size 5000 --data-size 1MiB --roll-over 2s --open-ahead 1s --json"
                + " --fault 1s:pause-chunk-server:1s --fault 2s:pause-leader:1s --time-series " + seriesFile);

        JsonNode report = new ObjectMapper().readTree(waitForOutput(0).getLast());
        assertThat(report.at("/passed").asBoolean()).isTrue();
        assertThat(report.at("/flush_wait/count").asInt()).isEqualTo(8 * 20);
        assertThat(report.at("/follow_latency/count").asInt()).isEqualTo(2 * 20);
        assertThat(report.at("/background_reads/latency/count").asInt()).isEqualTo(4 * 50);
        assertThat(report.at("/verified_bytes").asLong()).isGreaterThan(8 * 25 * 20_001);
        assertThat(report.at("/faults").findValuesAsText("name")).containsExactly("pause-chunk-server", "pause-leader");
        assertThat(report.at("/servers/process_count").asInt()).isEqualTo(9);
        assertThat(report.at("/servers/cpu_millis_per_flush").asDouble()).isPositive();
        assertThat(Files.readAllLines(seriesFile)).hasSize(5);
        assertThat(clusterParentDirectory).isEmptyDirectory();
    }

    @Test
    void measuresEveryStreamMode() throws Exception {
        Path markerFile = outputDirectory.resolve("dropped");
        startCommand(
                "bench streams --modes write,read,random,cold --streams 1,3 --data-size 3000001 --chunk-size 256KiB"
                        + " --chunk-servers 3 --warm-up 0s --duration 1s --verify-all --json --drop-cache-command >"
                        + markerFile);

        JsonNode report = new ObjectMapper().readTree(waitForOutput(0).getLast());
        assertThat(report.findValuesAsText("name"))
                .containsExactly("write", "write", "read", "read", "random", "random", "cold", "cold");
        assertThat(report.findValues("bytes_per_second")).allMatch(rate -> rate.asDouble() > 0);
        JsonNode coldRead = report.at("/measurements/7");
        assertThat(coldRead.at("/bytes_per_second").asDouble()
                        * coldRead.at("/seconds").asDouble())
                .isLessThan(3_000_001);
        assertThat(markerFile).exists();
    }

    @Test
    void readsEverySmallFileBack() throws Exception {
        startCommand("bench files --threads 3 --chunk-servers 3 --warm-up 0s --duration 1s --json");

        JsonNode report = new ObjectMapper().readTree(waitForOutput(0).getLast());
        assertThat(report.at("/measurements/1/latency/count").asInt())
                .isPositive()
                .isEqualTo(report.at("/measurements/0/latency/count").asInt());
    }

    @Test
    void demoVerifiesEveryByteAndCleansUp() throws Exception {
        startCommand("demo");
        assertThat(waitForOutput(0).getLast()).startsWith("No stream failed");
        assertThat(clusterParentDirectory).isEmptyDirectory();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "feeds --feeds 0",
                "feeds --fault 1s:unknown",
                "feeds --fault 2m:kill-leader",
                "feeds --config a --fault 1s:kill-leader",
                "streams --streams 0",
                "streams --modes cold",
                "streams --read-size 1GiB",
                "files --threads 0",
                "edits --config a --gateway http://127.0.0.1:0",
                "leases --config a --gateway http://127.0.0.1:0",
                "namespace --config a --gateway http://127.0.0.1:0"
            })
    void rejectsWrongUsageBeforeStartingAnything(String options) throws Exception {
        startCommand("bench " + options);
        assertThat(waitForOutput(2)).isEmpty();
        assertThat(clusterParentDirectory).isEmptyDirectory();
    }

    @Test
    void failsOverWithEmulatedChunkServersAndRepairsOnlyAfterTheViewIsComplete() throws Exception {
        startCommand("bench failover --chunks 100001 --chunk-servers 7 --leases 20 --json");

        JsonNode report = new ObjectMapper().readTree(waitForOutput(0).getLast());
        assertThat(report.at("/premature_command_count").asInt(-1)).isZero();
        assertThat(report.at("/wrong_location_count").asInt(-1)).isZero();
        assertThat(report.at("/lost_lease_count").asInt(-1)).isZero();
        assertThat(report.at("/bytes_per_chunk").isNumber()).isTrue();
        assertThat(List.of(
                        "hot_failover_seconds", "cold_view_seconds", "repaired_chunk_count", "checked_location_count"))
                .allMatch(name -> report.path(name).asDouble() > 0);
        assertThat(clusterParentDirectory).isEmptyDirectory();
    }

    @Test
    void emulatedFeedsKeepTheirLeasesThroughBurstsAndFailover() throws Exception {
        startCommand(
                "bench bursts --chunks 1000 --chunk-servers 30 --leases 200 --sessions 4 --duration 1s --json --events ingest-crash,roll-over+pause-leader,building-loss+kill-leader");

        JsonNode report = new ObjectMapper().readTree(waitForOutput(0).getLast());
        assertThat(report.at("/open_replica_count").asInt()).isGreaterThanOrEqualTo(9 * 200);
        assertThat(report.at("/events").findValuesAsText("name"))
                .containsExactly("ingest-crash", "roll-over+pause-leader", "building-loss+kill-leader");
        assertThat(report.at("/events/1/election_count").asInt()).isPositive();
        assertThat(report.at("/events").findValues("max_seconds")).hasSize(8);
    }

    @Test
    void runsBulkWorkWithEmulatedChunkServersBesideEdits() throws Exception {
        startCommand("bench background --chunks 15600 --chunk-servers 20 --leases 5 --duration 1s --json");

        JsonNode tasks = new ObjectMapper().readTree(waitForOutput(0).getLast()).at("/tasks");
        assertThat(tasks.findValuesAsText("name"))
                .containsExactly("idle", "list", "fsck", "delete-day", "lose-server", "lose-rack");
        assertThat(tasks.at("/1/completed_count").asInt()).isEqualTo(50);
        assertThat(tasks.at("/2/completed_count").asInt()).isEqualTo(15_600 + 3 * 5);
        assertThat(tasks.findValues("completed_count").subList(3, 6)).allMatch(count -> count.asInt() > 0);
    }

    private void startCommand(String arguments) throws IOException {
        ProcessBuilder builder = Launcher.createProcessBuilder(arguments.split(" "));
        builder.environment()
                .merge(
                        "LEASEFS_JAVA_OPTIONS",
                        "-Djava.io.tmpdir=" + clusterParentDirectory,
                        (first, second) -> first + " " + second);
        process = builder.redirectOutput(outputDirectory.resolve("stdout").toFile())
                .redirectError(outputDirectory.resolve("stderr").toFile())
                .start();
    }

    private List<String> waitForOutput(int expectedExitStatus) throws IOException, InterruptedException {
        assertThat(process.waitFor())
                .as(Files.readString(outputDirectory.resolve("stderr")))
                .isEqualTo(expectedExitStatus);
        return Files.readAllLines(outputDirectory.resolve("stdout"));
    }
}
