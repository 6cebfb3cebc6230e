package io.leasefs.verification.gateway;

import static io.leasefs.testkit.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.common.io.ByteStreams;
import io.leasefs.cli.cluster.LocalCluster;
import io.leasefs.client.ClientConfig;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.client.LeaseFsInputStream;
import io.leasefs.testkit.SeededContent;
import io.leasefs.verification.acceptance.CommandResult;
import io.leasefs.verification.acceptance.CommandRunner;
import io.leasefs.verification.acceptance.RunningCommand;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After a power cut with one server staying down, the proven part of a file in recovery is readable in every interface. */
class StuckRecoveryTest {
    private static final String PATH = "/feeds/long";
    private static final List<String> SHORT_PATHS = List.of("/short/a", "/short/b", "/shorter");
    private static final int FLUSH_BYTES = 1 << 20;
    private static final int FLUSHED_BYTES = 10 * FLUSH_BYTES;
    private static final SeededContent CONTENT = new SeededContent(1);

    @AutoClose
    private static GatewayFixture gateway;

    private static LeaseFsClient client;
    private static CommandRunner commands;
    private static byte[] provenBytes;

    @BeforeAll
    static void startStuckRecoveries() throws Exception {
        gateway = new GatewayFixture(true);
        client = gateway.cluster.client();
        commands = gateway.cluster.commands();
        LocalCluster nodes = gateway.cluster.nodes();
        List<RunningCommand> recorders = new ArrayList<>(List.of(startRecorder(PATH, FLUSHED_BYTES)));
        for (String path : SHORT_PATHS) {
            recorders.add(startRecorder(path, FLUSH_BYTES));
        }
        // A paused recorder keeps its lease while the chunk servers die, and cannot seal its broken chunks.
        for (RunningCommand recorder : recorders) {
            recorder.sendSignal("STOP");
        }
        LocalCluster.killNodes(nodes.getChunkServers());
        for (RunningCommand recorder : recorders) {
            recorder.sendSignal("KILL");
        }
        nodes.startNodes(nodes.getChunkServers().subList(0, 2));
        waitUntil(
                "every recovery waits",
                () -> client.getClusterStatus().getStorage().getStuckRecoveryCount() == recorders.size());
        long provenLength = client.getPrefixStatus(PATH).length();
        assertThat(provenLength).isBetween((long) FLUSH_BYTES, FLUSHED_BYTES - 1L);
        provenBytes = CONTENT.generateBytes(0, (int) provenLength);
    }

    @Test
    void streamReadsProvenBytesAndNeverTakesThemForTheWholeFile() throws Exception {
        ClientConfig config = ClientConfig.load(gateway.cluster.nodes().getClientConfigFile());
        try (LeaseFsInputStream input = client.openFile(PATH)) {
            assertThat(input.readNBytes(provenBytes.length)).isEqualTo(provenBytes);
            assertThat(input.read(5, new byte[100], 0, 100)).isEqualTo(100);
        }
        assertThat(client.getChunkLocations(PATH, 0, 100)).hasSize(1);
        try (var shortTimeoutClient = LeaseFsClient.connect(config.withOperationTimeout(Duration.ofSeconds(3)));
                LeaseFsInputStream input = shortTimeoutClient.openFile(PATH)) {
            input.seek(provenBytes.length);

            assertThatThrownBy(input::read)
                    .isInstanceOf(IOException.class)
                    .hasMessageContaining("could not be determined");
            assertThatThrownBy(input::getLength).isInstanceOf(UncheckedIOException.class);
        }
    }

    @Test
    void prefixStreamEndsAtProvenLength() throws Exception {
        try (LeaseFsInputStream input = client.openPrefix(PATH)) {
            assertThat(input.readAllBytes()).isEqualTo(provenBytes);
            assertThat(input.isLengthLowerBound()).isTrue();
        }
    }

    @Test
    void commandsReadPrefixWithWarning() throws Exception {
        for (CommandResult result : List.of(
                commands.runCommand("cat", "--prefix", PATH), commands.runCommand("get", "--prefix", PATH, "-"))) {
            assertThat(result.assertSuccess().stdout().toByteArray()).isEqualTo(provenBytes);
            assertThat(result.stderr()).contains("the end of " + PATH + " is unknown");
        }
    }

    @Test
    void diskUsageMarksTotalAsLowerBound() throws Exception {
        assertThat(commands.runCommand("du", "-s", "/feeds").assertSuccess().getText())
                .isEqualTo(">=" + provenBytes.length + "\t/feeds\n");
    }

    @Test
    void s3ListsAndServesPrefixIfConfigured(@TempDir File directory) throws Exception {
        var builder = new ProcessBuilder(
                "aws",
                "--endpoint-url",
                gateway.getScheme() + gateway.address,
                "s3",
                "sync",
                "s3://feeds",
                directory.getPath());
        builder.environment().keySet().retainAll(Set.of("PATH"));
        builder.environment()
                .putAll(Splitter.on('\n')
                        .omitEmptyStrings()
                        .withKeyValueSeparator('=')
                        .split(commands.runCommand("s3-credentials").getText()));
        builder.environment()
                .putAll(Map.of(
                        "HOME",
                        directory.getPath(),
                        "AWS_EC2_METADATA_DISABLED",
                        "true",
                        "AWS_DEFAULT_REGION",
                        "us-east-1",
                        "AWS_CA_BUNDLE",
                        gateway.cluster
                                .nodes()
                                .getCredentials()
                                .getAuthorityFile()
                                .toString()));
        try (var _ = gateway.overrideSettings("s3.read.prefix=true\n")) {
            commands.runCommand(builder).assertSuccess();
        }
        assertThat(new File(directory, "long")).hasBinaryContent(provenBytes);
    }

    @Test
    void gatewayServesProvenRangeAndPrefix() throws Exception {
        HttpResponse<byte[]> range =
                gateway.sendRequest(gateway.createRequest(PATH).header("Range", "bytes=10-99"));
        HttpResponse<byte[]> prefix = gateway.getPath(PATH + "?prefix");

        assertThat(range.statusCode()).isEqualTo(206);
        assertThat(GatewayFixture.getHeader(range, "Content-Range")).isEqualTo("bytes 10-99/*");
        assertThat(range.body()).isEqualTo(CONTENT.generateBytes(10, 90));
        assertThat(prefix.body()).isEqualTo(provenBytes);
        assertThat(GatewayFixture.getHeader(prefix, "LeaseFS-Length-Is-Lower-Bound"))
                .isEqualTo("true");
        try (InputStream body = gateway.http
                .send(gateway.createRequest(PATH + "?follow").build(), BodyHandlers.ofInputStream())
                .body()) {
            assertThat(body.readNBytes(provenBytes.length)).isEqualTo(provenBytes);
        }
    }

    @Test
    void hadoopReadsProvenRangeAndPrefix() throws Exception {
        var configuration = new Configuration();
        configuration.set(
                "fs.leasefs.config",
                gateway.cluster.nodes().getClientConfigFile().toString());
        try (FileSystem fileSystem = FileSystem.newInstance(URI.create("leasefs://test/"), configuration);
                InputStream input = fileSystem.open(new Path(PATH))) {
            assertThat(input.readNBytes(provenBytes.length)).isEqualTo(provenBytes);
        }
        configuration.setBoolean("fs.leasefs.read-prefix", true);
        try (FileSystem fileSystem = FileSystem.newInstance(URI.create("leasefs://test/"), configuration);
                InputStream input = fileSystem.open(new Path(PATH))) {
            assertThat(input.readAllBytes()).isEqualTo(provenBytes);
            assertThat(fileSystem.globStatus(new Path("/feeds/*")))
                    .extracting(FileStatus::getLen)
                    .containsExactly((long) provenBytes.length);
        }
    }

    @ParameterizedTest(name = "servesPrefixes = {0}")
    @ValueSource(booleans = {false, true})
    void mountReadsProvenRangeAndPrefix(boolean servesPrefixes, @TempDir File directory) throws Exception {
        RunningCommand mount = commands.startCommand("mount", directory.getPath(), "--prefix=" + servesPrefixes);
        waitUntil("mount has printed a line", () -> mount.getErrorText().endsWith("\n"));
        var file = new File(directory, PATH);
        try (InputStream input = Files.newInputStream(file.toPath())) {
            // readNBytes would ask for the file's length, which waits for the recovery.
            byte[] bytes = new byte[provenBytes.length];
            ByteStreams.readFully(input, bytes);
            assertThat(bytes).isEqualTo(provenBytes);
            if (servesPrefixes) {
                assertThat(input.read()).isEqualTo(-1);
                assertThat(file.length()).isEqualTo(provenBytes.length);
            }
        } finally {
            mount.sendSignal("TERM");
            mount.waitForExit().assertSuccess();
        }
    }

    @Test
    void acceptsLossOfOneDirectoryAfterDryRun() throws Exception {
        List<String> preview = commands.runCommand("admin", "accept-data-loss", "--dry-run", "-r", "/short")
                .assertSuccess()
                .getLines();

        assertThat(preview)
                .hasSize(2)
                .allMatch(
                        line -> line.matches("Would close /short/[ab]: 1048576 bytes available.*waits for chunk-3.*"));
        assertThat(client.getPrefixStatus("/short/a").isRecovering()).isTrue();

        assertThat(commands.runCommand("admin", "accept-data-loss", "-r", "/short")
                        .assertSuccess()
                        .getLines())
                .hasSize(2);

        assertThat(gateway.cluster.verifyFile("/short/a", CONTENT)).isEqualTo(FLUSH_BYTES);
        assertThat(gateway.cluster.verifyFile("/short/b", CONTENT)).isEqualTo(FLUSH_BYTES);
        assertThat(client.getPrefixStatus("/shorter").isRecovering()).isTrue();
        commands.runCommand("admin", "accept-data-loss", "/short/a", "/shorter")
                .assertFailure("/short/a is not in lease recovery");
        assertThat(client.getStatus("/shorter").isOpen()).isFalse();
    }

    private static RunningCommand startRecorder(String path, int byteCount) throws Exception {
        RunningCommand recorder = commands.startCommand("record", path, "--flush-bytes=" + FLUSH_BYTES);
        for (int offset = 0; offset < byteCount; offset += FLUSH_BYTES) {
            recorder.writeInput(CONTENT.generateBytes(offset, FLUSH_BYTES));
            recorder.waitForAcknowledgement(offset + FLUSH_BYTES);
        }
        return recorder;
    }
}
