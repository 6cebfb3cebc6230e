package io.leasefs.verification.acceptance;

import static io.leasefs.testkit.Conditions.waitUntil;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.leasefs.cli.cluster.LocalNode;
import io.leasefs.cli.credentials.CredentialsDirectory;
import io.leasefs.client.LeaseFsOutputStream;
import io.leasefs.protocol.credentials.ClientCredentials;
import io.leasefs.protocol.security.Token;
import io.leasefs.testkit.SeededContent;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Tokens, TLS and certificate renewal, through the commands, on a cluster of real processes. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class SecureClusterTest {
    private static final SeededContent CONTENT = new SeededContent(1);

    @AutoClose
    private TestCluster cluster;

    private CommandRunner commands;
    private CredentialsDirectory credentials;

    @BeforeAll
    void startCluster() throws IOException {
        cluster = TestCluster.startCluster(TestCluster.MINIMAL_SETTINGS
                .withMetadataServerCount(3)
                .withChunkServerCount(4)
                .withTls(true));
        commands = cluster.commands();
        credentials = cluster.nodes().getCredentials();
    }

    @AfterEach
    void checkThatNoNodeExposesSecret() throws IOException {
        for (LocalNode node : cluster.nodes().getNodes()) {
            Path processDirectory = Path.of("/proc/" + node.findPid().orElseThrow());
            var files = new ArrayList<>(List.of(node.getLogFile(), processDirectory.resolve("cmdline")));
            if (node.getRole() == LocalNode.Role.METADATA) {
                try (Stream<Path> storedFiles = Files.walk(node.getDataDirectory())) {
                    storedFiles.filter(Files::isRegularFile).forEach(files::add);
                }
            }
            for (Path file : files) {
                try (InputStream input = Files.newInputStream(file)) {
                    String text = new String(input.readNBytes(1 << 20), ISO_8859_1);
                    assertThat(Token.redactTokens(text).equals(text) && !text.contains("PRIVATE KEY"))
                            .as("%s holds no secret", file)
                            .isTrue();
                }
            }
        }
    }

    @Test
    void confinesTokenToItsPrefixAndPermissions() throws Exception {
        cluster.writeFile("/cameras/10/video", CONTENT, 100);
        String camera = createTokenOption("camera-1", "read,write", "/cameras/1");
        byte[] bytes = CONTENT.generateBytes(0, 5 << 20);

        commands.runWithInput(bytes, "put", camera, "-", "/cameras/1/video").assertSuccess();

        assertThat(commands.runCommand("cat", camera, "/cameras/1/video")
                        .assertSuccess()
                        .stdout()
                        .toByteArray())
                .isEqualTo(bytes);
        assertThat(commands.runCommand("df", camera).assertSuccess().getText()).contains("chunk-4");
        for (String command : List.of(
                "cat /cameras/10/video",
                "rm -r /cameras",
                "mv /cameras/1/video /cameras/10/other",
                "fsck",
                "admin status",
                "admin declare-dead",
                "admin token list")) {
            commands.runCommand((command + " " + camera).split(" ", -1)).assertFailure("permission denied");
        }
        assertThat(cluster.verifyFile("/cameras/10/video", CONTENT)).isEqualTo(100);
        assertThat(commands.runCommand("admin", "token", "list").assertSuccess().getText())
                .containsPattern("camera-1 +read,write +/cameras/1");
    }

    @Test
    void revocationFencesRecordingAndKeepsItsFlushes() throws Exception {
        String camera = createTokenOption("stolen", "write", "/stolen");
        RunningCommand recorder = commands.startCommand("record", camera, "--flush-bytes=1000", "/stolen/video");
        recorder.writeInput(CONTENT.generateBytes(0, 1000));
        recorder.waitForAcknowledgement(1000);

        commands.runCommand("admin", "token", "revoke", "stolen").assertSuccess();

        cluster.waitUntilClosed("/stolen/video");
        recorder.closeInput();
        recorder.waitForExit().assertFailure("lease lost");
        assertThat(cluster.verifyFile("/stolen/video", CONTENT)).isEqualTo(1000);
        commands.runCommand("mkdir", camera, "/stolen/directory").assertFailure("unknown or revoked");
        commands.runCommand("admin", "status", camera).assertFailure("unknown or revoked");
        commands.runCommand("admin", "token", "revoke", "stolen").assertFailure("no token has the name");
    }

    @Test
    void explainsMissingOrWrongCredentials(@TempDir Path directory) throws Exception {
        commands.runCommand("credentials", "create", directory.toString()).assertSuccess();
        String rootToken = "token.file=" + cluster.nodes().getTokenFile();
        String authority = "tls.ca.file=" + credentials.getAuthorityFile();

        commands.runCommand("ls", createConfigOption(authority, rootToken), "/").assertSuccess();
        commands.runCommand("ls", createConfigOption(authority), "/").assertFailure("token is missing");
        commands.runCommand(
                        "ls", createConfigOption(authority, "token.file=" + credentials.getMonitoringTokenFile()), "/")
                .assertFailure("unknown or revoked");
        commands.runCommand("ls", createConfigOption("tls.ca.file=" + directory.resolve("ca.crt"), rootToken), "/")
                .assertFailure("certificate is not acceptable");
        commands.runCommand("ls", createConfigOption(rootToken, "operation.timeout=3s"), "/")
                .assertFailure("tls.ca.file");
    }

    @Test
    void logsNoPartOfTokenAtTraceLevel() throws Exception {
        assertLogHasNoPartOfToken("-Dleasefs.log.level=TRACE");
    }

    @Test
    void logsNoPartOfTokenAtTheDefaultLevelOfLogback() throws Exception {
        Path configFile = Files.writeString(cluster.nodes().getDirectory().resolve("logback.xml"), """
                <configuration>
                  <appender name="stderr" class="ch.qos.logback.core.ConsoleAppender">
                    <target>System.err</target>
                    <encoder><pattern>%level %msg%n</pattern></encoder>
                  </appender>
                  <root><appender-ref ref="stderr"/></root>
                </configuration>
                """);

        assertLogHasNoPartOfToken("-Dlogback.configurationFile=" + configFile);
    }

    private void assertLogHasNoPartOfToken(String javaOption) throws Exception {
        ProcessBuilder command = commands.createProcessBuilder("mkdir", "-p", "/traced");
        command.environment().put("LEASEFS_JAVA_OPTIONS", javaOption);
        ByteString tokenPart =
                Token.readFile(cluster.nodes().getTokenFile()).revealBytes().substring(8, 24);

        CommandResult result = commands.runCommand(command);

        assertThat(result.exitCode()).isZero();
        assertThat(result.stderr())
                .contains("DEBUG")
                .doesNotContain(tokenPart.toStringUtf8(), HexFormat.of().formatHex(tokenPart.toByteArray()));
    }

    @Test
    void renewsCertificatesNodeByNodeDuringRecording() throws Exception {
        try (LeaseFsOutputStream output = cluster.client().createFile("/renewal")) {
            commands.runCommand("credentials", "renew", credentials.path().toString())
                    .assertSuccess();
            int length = 0;
            for (LocalNode node : cluster.nodes().getNodes()) {
                node.stop();
                cluster.nodes().startNode(node);
                waitUntil(
                        "no alert remains",
                        () -> cluster.nodes().fetchGroupStatus().getAlerts().isEmpty());
                output.write(CONTENT.generateBytes(length, 500_000));
                output.flush();
                length += 500_000;
            }
            assertThat(cluster.verifyFile("/renewal", CONTENT)).isEqualTo(length);
        }
        cluster.waitUntilFullyReplicated();
    }

    private String createTokenOption(String name, String permissions, String prefix) throws Exception {
        String token = commands.runCommand("admin", "token", "create", name, "--allow", permissions, "--prefix", prefix)
                .assertSuccess()
                .getText();
        return createConfigOption("tls.ca.file=" + credentials.getAuthorityFile(), "token=" + token);
    }

    /** Returns the option for a client configuration whose only credentials are {@code settings}. */
    private String createConfigOption(String... settings) throws IOException {
        var lines = new ArrayList<>(Files.readAllLines(cluster.nodes().getClientConfigFile()));
        lines.removeIf(line -> ClientCredentials.KEYS.stream().anyMatch(line::startsWith));
        lines.addAll(List.of(settings));
        return "--config="
                + Files.write(Files.createTempFile(cluster.nodes().getDirectory(), "client", ".properties"), lines);
    }
}
