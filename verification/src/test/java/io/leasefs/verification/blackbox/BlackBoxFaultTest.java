package io.leasefs.verification.blackbox;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.cli.cluster.ClusterSettings;
import io.leasefs.cli.cluster.Launcher;
import io.leasefs.cli.cluster.LocalCluster;
import io.leasefs.client.ClientConfig;
import io.leasefs.client.LeaseFsClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Short runs of bin/fault-test. A failed run keeps its history and logs in the directory that the failure names. */
@Timeout(600)
class BlackBoxFaultTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void keepsEveryGuaranteeWithThreeMetadataServers() throws Exception {
        runFaultTest(
                0,
                "local --seed 1 --clients 3 --duration 10s --max-fault-duration 3s --concurrent-faults 2 --faults"
                        + " kill-all,pause-leader,wipe-metadata-server,roll-back-chunk-server,isolate-leader-one-way");
    }

    @Test
    void keepsEveryGuaranteeWithFiveMetadataServers() throws Exception {
        runFaultTest(
                0,
                "local --seed 2 --clients 3 --duration 10s --max-fault-duration 3s --concurrent-faults 2"
                        + " --metadata-servers 5 --faults"
                        + " kill-leader,roll-back-metadata-server,wipe-chunk-server,pause-chunk-servers,partition-halves");
    }

    @Test
    void servesWithoutOneZoneAndSalvagesEveryAcknowledgedByteAfterARestore() throws Exception {
        runFaultTest(
                0,
                "local --seed 4 --clients 3 --duration 1s --max-fault-duration 3s --restore --zone-size 2 --faults"
                        + " kill-chunk-servers,isolate-zone,wipe-journal --journal-devices");

        assertThat(runFaultTest(0, "corrupt"))
                .containsPattern("FAILED_OUTAGE_READ detected.*=")
                .containsPattern("EMPTY_OUTAGE_READ detected.*=")
                .containsPattern("UNREPAIRED_FILE detected.*=")
                .containsPattern("UNSALVAGED_BYTE detected.*=")
                .containsPattern("TORN_RESTORED_FILE detected.*=");
    }

    @Test
    void verifiesAnExistingClusterInASeparateStepAndNoticesDeletedFiles() throws Exception {
        ClusterSettings settings = ClusterSettings.DEFAULT
                .withMetadataServerCount(1)
                .withChunkServerCount(3)
                .withGatewayCount(1)
                .withLeaseTimeout(Duration.ofSeconds(3));
        try (LocalCluster cluster = LocalCluster.startTemporary(directory, settings)) {
            String config = " --config " + cluster.getClientConfigFile();
            runFaultTest(
                    0,
                    "load --seed 3 --clients 2 --duration 5s --fault-command true --hadoop --tokens-and-trash"
                            + " --tus-and-s3 --gateway "
                            + cluster.findGatewayUrl().orElseThrow() + config);
            assertThat(runFaultTest(1, "check --min-successes 0")).contains("NOT_RECOVERED");
            assertThat(runFaultTest(0, "verify --min-successes 0" + config))
                    .contains("No violation", "hadoop=", "http=", "tus=", "s3=", "watcher=");
            assertThat(runFaultTest(0, "corrupt --min-successes 0"))
                    .containsPattern("LOST_BYTE detected.*=")
                    .containsPattern("SKIPPED_EVENT detected.*=");

            try (var client = LeaseFsClient.connect(ClientConfig.load(cluster.getClientConfigFile()))) {
                client.deletePath(client.listDirectory("/").getFirst().path(), true);
            }
            assertThat(runFaultTest(1, "verify --min-successes 0" + config))
                    .contains("NAMESPACE_NOT_LINEARIZABLE")
                    .containsPattern("FILE_LOST.*\n.*OPEN_NEW.*\n.*FINAL_READ");
        }
    }

    /** Returns stdout and stderr. */
    private String runFaultTest(int expectedExitStatus, String arguments) throws IOException, InterruptedException {
        Path outputFile = directory.resolve("output.txt");
        ProcessBuilder builder = Launcher.createProcessBuilder(arguments.split(" "));
        // This module is packaged only after its tests.
        builder.environment().put("LEASEFS_CLASSPATH", System.getProperty("java.class.path"));
        builder.command()
                .set(0, Launcher.getHomeDirectory().resolve("bin/fault-test").toString());
        builder.command()
                .addAll(List.of("--history", directory.resolve("history.jsonl").toString()));
        Process process = builder.redirectErrorStream(true)
                .redirectOutput(outputFile.toFile())
                .start();
        try {
            assertThat(process.waitFor())
                    .as("%s: %s", directory, Files.readString(outputFile))
                    .isEqualTo(expectedExitStatus);
            return Files.readString(outputFile);
        } finally {
            process.destroy();
        }
    }
}
