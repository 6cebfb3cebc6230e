package io.leasefs.benchmarks;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.leasefs.cli.cluster.Launcher;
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
    void recordsThroughFaultsAndARollOverOnATemporaryCluster() throws Exception {
        Path seriesFile = outputDirectory.resolve("series.csv");
        startCommand("bench feeds --feeds 8 --flush-size 20001 --flush-interval 200ms --warm-up 1s --duration 4s"
                + " --chunk-size 256KiB --followers 2 --roll-over 2s --open-ahead 1s --json"
                + " --fault 1s:pause-chunk-server:1s --fault 2s:pause-leader:1s --time-series " + seriesFile);

        JsonNode report = new ObjectMapper().readTree(waitForOutput(0).getLast());
        assertThat(report.at("/passed").asBoolean()).isTrue();
        assertThat(report.at("/flush_wait/count").asInt()).isEqualTo(8 * 20);
        assertThat(report.at("/follow_latency/count").asInt()).isEqualTo(2 * 20);
        assertThat(report.at("/verified_bytes").asLong()).isGreaterThan(8 * 25 * 20_001);
        assertThat(report.at("/faults").findValuesAsText("name")).containsExactly("pause-chunk-server", "pause-leader");
        assertThat(report.at("/servers/process_count").asInt()).isEqualTo(9);
        assertThat(report.at("/servers/cpu_millis_per_flush").asDouble()).isPositive();
        assertThat(Files.readAllLines(seriesFile)).hasSize(5);
        assertThat(clusterParentDirectory).isEmptyDirectory();
    }

    @Test
    void demoVerifiesEveryByteAndCleansUp() throws Exception {
        startCommand("demo");
        assertThat(waitForOutput(0).getLast()).startsWith("No stream failed");
        assertThat(clusterParentDirectory).isEmptyDirectory();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"--feeds 0", "--fault 1s:unknown", "--fault 2m:kill-leader", "--config a --fault 1s:kill-leader"
            })
    void rejectsWrongUsageBeforeStartingAnything(String options) throws Exception {
        startCommand("bench feeds " + options);
        assertThat(waitForOutput(2)).isEmpty();
        assertThat(clusterParentDirectory).isEmptyDirectory();
    }

    private void startCommand(String arguments) throws IOException {
        ProcessBuilder builder = Launcher.createProcessBuilder(arguments.split(" "));
        builder.environment().put("LEASEFS_JAVA_OPTIONS", "-Djava.io.tmpdir=" + clusterParentDirectory);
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
