package io.leasefs.verification.acceptance;

import static io.leasefs.testkit.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableList;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.leasefs.cli.cluster.ClusterSettings;
import io.leasefs.cli.cluster.LocalCluster;
import io.leasefs.cli.cluster.LocalNode;
import io.leasefs.protocol.transport.PortRange;
import io.leasefs.testkit.SeededContent;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The {@code cluster} commands, on the default directory below a temporary home directory. */
class ClusterCommandTest {
    private static final byte[] CONTENT = new SeededContent(1).generateBytes(0, 300_000);

    @TempDir
    Path homeDirectory;

    private Path clusterDirectory;
    private CommandRunner commands;
    private PortRange ports;

    @BeforeEach
    void createRunner() throws Exception {
        clusterDirectory = homeDirectory.resolve(".leasefs/cluster");
        commands = new CommandRunner(homeDirectory, clusterDirectory.resolve("client.properties"));
        ports = PortRange.reservePorts(10);
    }

    @AfterEach
    void killProcesses() throws Exception {
        commands.close();
        if (Files.exists(clusterDirectory.resolve("cluster.properties"))) {
            try (LocalCluster cluster = LocalCluster.open(clusterDirectory)) {
                LocalCluster.killNodes(cluster.getNodes());
            }
        }
        ports.close();
    }

    @Test
    void startsInspectsRestartsAndStopsCluster() throws Exception {
        startCluster("--chunk-servers=3", "--disks=2", "--chunk-size=128KiB").assertSuccess();
        commands.runWithInput(CONTENT, "put", "-", "/file").assertSuccess();

        JsonNode status = commands.runCommand("cluster", "status", "--json").parseJson();
        assertThat(status.get("gateway_url").asText()).isEqualTo("http://127.0.0.1:" + (ports.getBasePort() + 6));
        assertThat(status.findValuesAsText("role"))
                .containsExactly("metadata", "metadata", "metadata", "chunk", "chunk", "chunk", "gateway", "ingest");
        assertThat(status.findValuesAsText("running")).containsOnly("true");
        assertThat(status.findValuesAsText("leader")).containsOnlyOnce("true");
        for (JsonNode node : status.get("nodes")) {
            Path dataDirectory = Path.of(node.get("data_directory").asText());
            if (node.get("role").asText().equals("gateway")) {
                assertThat(dataDirectory).isEmptyDirectory();
            } else {
                assertThat(dataDirectory).isNotEmptyDirectory();
            }
            assertThat(Files.readString(Path.of("/proc/" + node.get("pid") + "/comm")))
                    .isEqualTo("java\n");
        }
        assertThat(clusterDirectory.resolve("data/chunk-1/disk-2")).isNotEmptyDirectory();

        try (LocalCluster cluster = LocalCluster.open(clusterDirectory)) {
            cluster.getNode("chunk-2").pause();
            commands.runCommand("cluster", "stop").assertSuccess();
        }
        assertThat(getNodeValues("running")).containsOnly("false");
        assertThat(getNodeValues("pid")).containsOnly("null");

        commands.runCommand("cluster", "start", "--chunk-size=4MiB").assertUsageError("--chunk-size", "128KiB");
        commands.runCommand("cluster", "start", "--chunk-size=131072").assertSuccess();
        List<String> pids = getNodeValues("pid");
        commands.runCommand("cluster", "start").assertSuccess();
        assertThat(getNodeValues("pid")).isEqualTo(pids);

        ProcessBuilder defaultClusterCommand = commands.createProcessBuilder("cat", "/file");
        defaultClusterCommand.environment().remove("LEASEFS_CONFIG");
        assertThat(commands.runCommand(defaultClusterCommand).stdout().toByteArray())
                .isEqualTo(CONTENT);
    }

    @Test
    void startsWipedNodesConcurrentlyAndReportsStatusWithoutLeader() throws Exception {
        startCluster("--chunk-servers=3").assertSuccess();
        commands.runWithInput(CONTENT, "put", "-", "/file").assertSuccess();
        try (LocalCluster cluster = LocalCluster.open(clusterDirectory)) {
            LocalNode leader = cluster.waitForLeader();
            LocalNode follower = cluster.getMetadataServers().stream()
                    .filter(node -> !node.equals(leader))
                    .findFirst()
                    .orElseThrow();
            List<LocalNode> wipedNodes = List.of(leader, cluster.getNode("chunk-1"));
            follower.pause();
            LocalCluster.killNodes(wipedNodes);

            assertThat(getNodeValues("leader")).containsOnly("false");
            assertThat(getNodeValues("running")).filteredOn("false"::equals).hasSize(2);

            follower.resume();
            ImmutableList.Builder<RunningCommand> starts = ImmutableList.builder();
            for (LocalNode node : wipedNodes) {
                MoreFiles.deleteRecursively(node.getDataDirectory(), RecursiveDeleteOption.ALLOW_INSECURE);
                for (int copy = 0; copy < 2; copy++) {
                    starts.add(commands.startCommand(
                            "cluster", "start-node", "--dir", clusterDirectory.toString(), node.getName()));
                }
            }
            for (RunningCommand start : starts.build()) {
                start.waitForExit().assertSuccess();
            }
        }
        assertThat(getNodeValues("running")).containsOnly("true");
        waitUntil(
                "the wiped server is refilled",
                () -> commands.runCommand("fsck").exitCode() == 0);
        assertThat(commands.runCommand("cat", "/file").stdout().toByteArray()).isEqualTo(CONTENT);
    }

    @Test
    void namesBusyPortAndSavesNothing() throws Exception {
        int busyPort = ports.getBasePort() + 4;
        try (var _ = new ServerSocket(busyPort, 1, InetAddress.ofLiteral(PortRange.LOOPBACK_HOST))) {
            startCluster().assertFailure("chunk-2", ":" + busyPort, "--base-port");
        }
        commands.runCommand("cluster", "status").assertFailure("contains no cluster");
    }

    @Test
    void reportsWhyNodeExitedWhileStarting() throws Exception {
        try (LocalCluster cluster = LocalCluster.createTemporary(homeDirectory, ClusterSettings.DEFAULT)) {
            Files.writeString(cluster.getNode("chunk-1").getConfigFile(), "rack=7\n", StandardOpenOption.APPEND);
            String directory = cluster.getDirectory().toString();

            commands.runCommand("cluster", "start-node", "--dir", directory, "chunk-1")
                    .assertFailure("chunk-1 exited while starting", "chunk-1.log", "\"rack\" is unknown");
            commands.runCommand("cluster", "start-node", "--dir", directory, "chunk-7")
                    .assertFailure("chunk-7", "chunk-6");
        }
    }

    @Test
    void doesNotSignalProcessThatReusesPid() throws Exception {
        Process otherProcess = commands.startProcess(new ProcessBuilder("cat"));
        LocalCluster.create(clusterDirectory, ClusterSettings.DEFAULT).close();
        Files.writeString(
                Files.createDirectories(clusterDirectory.resolve("run/chunk-1")).resolve("pid"),
                otherProcess.pid() + "\n1\n" + Files.readString(Path.of("/proc/sys/kernel/random/boot_id")));

        assertThat(getNodeValues("running")).containsOnly("false");
        commands.runCommand("cluster", "stop").assertSuccess();
        assertThat(otherProcess.isAlive()).isTrue();
    }

    @Test
    void rejectsInvalidOptions() throws Exception {
        startCluster("--metadata-servers=2").assertUsageError("1, 3 or 5");
        startCluster("--chunk-servers=2").assertUsageError("chunk servers");
        startCluster("--chunk-size=4MB").assertUsageError("--chunk-size", "MiB");
        startCluster("--lease-timeout=10").assertUsageError("--lease-timeout");
        assertThat(clusterDirectory).doesNotExist();
    }

    private CommandResult startCluster(String... options) throws Exception {
        ProcessBuilder builder =
                commands.createProcessBuilder("cluster", "start", "--base-port=" + ports.getBasePort());
        builder.command().addAll(List.of(options));
        return commands.runCommand(builder);
    }

    private List<String> getNodeValues(String fieldName) throws Exception {
        return commands.runCommand("cluster", "status", "--json").parseJson().findValuesAsText(fieldName);
    }
}
