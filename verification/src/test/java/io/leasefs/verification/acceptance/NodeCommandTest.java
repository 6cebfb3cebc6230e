package io.leasefs.verification.acceptance;

import static io.leasefs.testkit.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.cli.cluster.ClusterSettings;
import io.leasefs.cli.cluster.LocalCluster;
import io.leasefs.cli.cluster.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NodeCommandTest {
    @TempDir
    Path directory;

    /** Only its configuration files are used. */
    @AutoClose
    private LocalCluster cluster;

    @AutoClose
    private CommandRunner commands;

    @BeforeEach
    void createConfigFiles() throws IOException {
        cluster = LocalCluster.createTemporary(directory, ClusterSettings.DEFAULT.withMetadataServerCount(1));
        commands = new CommandRunner(directory, cluster.getClientConfigFile());
    }

    @ParameterizedTest
    @ValueSource(strings = {"metadata-1", "chunk-1"})
    void formatsOnlyOnRequestAndRefusesOtherClustersDirectory(String name) throws Exception {
        LocalNode node = cluster.getNode(name);
        String command = node.getRole() + "-server";
        String configOption = "--config=" + node.getConfigFile();
        String dataDirectory = node.getDataDirectory().toString();
        if (name.startsWith("chunk")) {
            // It waits, because its disk may be mounted later.
            RunningCommand waitingServer = commands.startCommand(command, configOption);
            waitUntil(
                    name + " has tried twice",
                    () -> waitingServer
                                    .getErrorText()
                                    .lines()
                                    .filter(line -> line.contains(dataDirectory) && line.contains("--format"))
                                    .count()
                            > 1);
            waitingServer.sendSignal("TERM");
            assertThat(waitingServer.waitForExit().exitCode()).isZero();
            assertThat(waitingServer.getErrorText()).doesNotContain("Started with");
        } else {
            commands.runCommand(command, configOption).assertFailure(dataDirectory, "format");
        }
        assertThat(node.getDataDirectory()).doesNotExist();

        RunningCommand server = commands.startCommand(command, configOption, "--format");
        waitUntil(name + " has started", () -> server.getErrorText().contains("Started with"));
        commands.runCommand(command, configOption).assertFailure();
        server.sendSignal("TERM");
        assertThat(server.waitForExit().assertSuccess().getText()).isEmpty();

        Files.writeString(
                node.getConfigFile(),
                Files.readString(node.getConfigFile()).replace("cluster.id=", "cluster.id=other-"));
        commands.runCommand(command, configOption, "--format").assertFailure("other-");
    }

    /** The configuration file is a named pipe, so the node stays at the first step of its start. */
    @ParameterizedTest
    @CsvSource({"metadata-server, 0", "chunk-server, 0", "gateway, 0", "chunk-server --format-only, 143"})
    void signalAtStartEndsOnlyANodeWithStatusZero(String commandLine, int expectedExitCode) throws Exception {
        Path configFile = directory.resolve("pipe.properties");
        assertThat(new ProcessBuilder("mkfifo", configFile.toString()).start().waitFor())
                .isZero();
        ProcessBuilder builder = commands.createProcessBuilder(commandLine.split(" "));
        builder.command().add("--config=" + configFile);
        var node = new RunningCommand(commands.startProcess(builder));

        // The open returns once the node has opened the pipe.
        try (var _ = Files.newOutputStream(configFile)) {
            node.sendSignal("TERM");
            assertThat(node.waitForExit().exitCode()).isEqualTo(expectedExitCode);
        }
    }

    /** {@code MaxRAM} is what the JVM derives from a container's limit. */
    @ParameterizedTest
    @CsvSource({
        "metadata-server, 1024, 716",
        "chunk-server, 1024, 512",
        "gateway, 1024, 512",
        "put, 512, 256",
        "record, 512, 256",
        "chunk-server, 131072, 2048",
        "gateway, 131072, 4096",
        "put, 131072, 1024"
    })
    void sizesHeapWithinMemoryLimit(String command, long limitMebibytes, long expectedMebibytes) throws Exception {
        ProcessBuilder builder = commands.createProcessBuilder(command, "--help");
        builder.environment()
                .put("LEASEFS_JAVA_OPTIONS", "-XX:MaxRAM=%dm -XX:+PrintFlagsFinal".formatted(limitMebibytes));

        Matcher flag = Pattern.compile(" MaxHeapSize += (\\d+)")
                .matcher(commands.runCommand(builder).stderr());

        assertThat(flag.find()).isTrue();
        assertThat(Long.parseLong(flag.group(1)) >> 20).isBetween(expectedMebibytes - 32, expectedMebibytes + 32);
    }

    @ParameterizedTest
    @CsvSource({
        "metadata-1, chunk.size=64MiB, chunk.size=64MB, '\"chunk.size\" is invalid'",
        "metadata-1, lease.timeout=30s, lease.timeout=1ms, lease timeout must be between",
        "metadata-1, address=127.0.0.1, address=localhost, not in metadata.addresses",
        "chunk-1, name=chunk-1, '', '\"name\" is missing'",
        "chunk-1, name=chunk-1, name=chunk-1 # first, '\"name\" is invalid'",
        "chunk-1, data.directories=.., data.directories=~, '\"data.directories\" is invalid'"
    })
    void namesInvalidSetting(String name, String validText, String invalidText, String expectedMessage)
            throws Exception {
        LocalNode node = cluster.getNode(name);
        Files.writeString(
                node.getConfigFile(), Files.readString(node.getConfigFile()).replace(validText, invalidText));

        commands.runCommand(node.getRole() + "-server", "--format", "--config=" + node.getConfigFile())
                .assertFailure(name + ".properties", expectedMessage);
        assertThat(node.getDataDirectory()).doesNotExist();
    }
}
