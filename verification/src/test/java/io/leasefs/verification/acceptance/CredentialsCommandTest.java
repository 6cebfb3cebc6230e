package io.leasefs.verification.acceptance;

import static io.leasefs.testkit.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import io.leasefs.cli.cluster.LocalCluster;
import io.leasefs.cli.cluster.LocalNode;
import io.leasefs.cli.credentials.CredentialsDirectory;
import io.leasefs.protocol.security.Certificates;
import io.leasefs.protocol.security.NodeRole;
import io.leasefs.protocol.security.Token;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The generated credentials, and how nodes treat missing or wrong ones. No cluster runs. */
class CredentialsCommandTest {
    @TempDir
    Path directory;

    @AutoClose
    private LocalCluster cluster;

    @AutoClose
    private CommandRunner commands;

    private CredentialsDirectory credentials;

    @BeforeEach
    void createConfigFiles() throws IOException {
        cluster = LocalCluster.createTemporary(directory, TestCluster.MINIMAL_SETTINGS);
        commands = new CommandRunner(directory, cluster.getClientConfigFile());
        credentials = new CredentialsDirectory(directory.resolve("credentials"));
    }

    @Test
    void createsOwnerOnlyFilesAndNeverOverwritesThem() throws Exception {
        String output = runCredentialsCommand("create", "--host=video.example,127.0.0.1")
                .assertSuccess()
                .getText();
        String rootToken = Files.readString(credentials.getRootTokenFile());

        runCredentialsCommand("create", "--validity=1d").assertFailure("never overwritten");

        assertThat(credentials.getRootTokenFile()).hasContent(rootToken);
        assertThat(output).isEqualTo(Token.redactTokens(output));
        try (Stream<Path> files = Files.walk(credentials.path())) {
            for (Path file : Stream.concat(
                            files.filter(Files::isRegularFile),
                            Stream.of(cluster.getTokenFile(), cluster.getClientConfigFile()))
                    .toList()) {
                assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                        .as("%s", file)
                        .isEqualTo("rw-------");
            }
        }
        assertThat(credentials.getNodeDirectory(NodeRole.GATEWAY).resolve("secrets.properties"))
                .content()
                .doesNotContain("leasefs_");
    }

    @Test
    void refusesExpiredCertificateUntilItIsRenewedWithItsHosts() throws Exception {
        credentials.createWithTls(List.of("video.example", "127.0.0.1"), Duration.ofSeconds(-1));
        assertThatThrownBy(() -> credentials.loadNodeCredentials(NodeRole.GATEWAY))
                .hasMessageContaining("credentials renew");

        runCredentialsCommand("renew", "--validity=10d").assertSuccess();

        assertThat(credentials
                        .loadNodeCredentials(NodeRole.GATEWAY)
                        .findCertificateExpiryTime()
                        .orElseThrow())
                .isAfter(Instant.now().plus(Duration.ofDays(9)));
        Path identityFile = credentials.getNodeDirectory(NodeRole.GATEWAY).resolve("node.pem");
        assertThat(Certificates.listNames(
                        Certificates.readCertificates(identityFile).getFirst()))
                .containsExactly("gateway.leasefs.invalid", "video.example", "127.0.0.1");
        Path chunkServerFile =
                credentials.getNodeDirectory(NodeRole.CHUNK_SERVER).resolve("node.pem");
        assertThat(Certificates.listNames(
                        Certificates.readCertificates(chunkServerFile).getFirst()))
                .containsExactly("chunk-server.leasefs.invalid");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Metadata-Server.LeaseFS.INVALID",
                "*.leasefs.invalid",
                "chunk-server.leasefs.invalid.",
                "host:443"
            })
    void refusesHostThatIsMalformedOrNamesRole(String host) throws Exception {
        runCredentialsCommand("create", "--host=" + host).assertUsageError(host);
        assertThat(credentials.path()).doesNotExist();
    }

    @ParameterizedTest
    @ValueSource(strings = {"metadata-1", "chunk-1"})
    void nodeNeedsCredentialsOfItsRoleAndTlsBeyondLoopback(String name) throws Exception {
        credentials.createWithTls(List.of(), Duration.ofDays(1));
        LocalNode node = cluster.getNode(name);
        String config = Files.readString(node.getConfigFile());
        String configWithoutCredentials = config.replaceAll("credentials.directory=.*\n", "");

        startNode(node, configWithoutCredentials)
                .waitForExit()
                .assertFailure("credentials.directory", "leasefs credentials create");
        startNode(
                        node,
                        configWithoutCredentials + "credentials.directory="
                                + credentials.getNodeDirectory(NodeRole.GATEWAY))
                .waitForExit()
                .assertFailure("the certificate is for [gateway");
        startNode(node, config + "listen.address=" + node.getAddress().replace("127.0.0.1", "0.0.0.0"))
                .waitForExit()
                .assertFailure("listens only on loopback");
    }

    @ParameterizedTest
    @ValueSource(strings = {"metadata-1", "chunk-1"})
    void nodeBindsListenAddressInsteadOfItsAddress(String name) throws Exception {
        LocalNode node = cluster.getNode(name);
        String listenAddress = cluster.getNode("chunk-3").getAddress();

        RunningCommand server =
                startNode(node, Files.readString(node.getConfigFile()) + "listen.address=" + listenAddress);

        waitUntil(name + " has started", () -> server.getErrorText().contains("Started with"));
        connectAndClose(listenAddress);
        assertThatThrownBy(() -> connectAndClose(node.getAddress())).isInstanceOf(IOException.class);
    }

    @Test
    void errorMessagesDoNotRepeatMisplacedToken() throws Exception {
        String token = Files.readString(cluster.getTokenFile()).strip();
        Path configFile = Files.writeString(
                directory.resolve("client.properties"),
                Files.readString(cluster.getClientConfigFile()).replace("token=", "token.file="));

        for (String argument :
                List.of("--config=" + cluster.getTokenFile(), "--config=" + configFile, "--token=" + token)) {
            assertThat(commands.runCommand("ls", argument, "/").stderr())
                    .contains("[redacted]")
                    .doesNotContain(token);
        }
    }

    private CommandResult runCredentialsCommand(String subcommand, String option) throws Exception {
        return commands.runCommand("credentials", subcommand, credentials.path().toString(), option);
    }

    private RunningCommand startNode(LocalNode node, String config) throws IOException {
        Files.writeString(node.getConfigFile(), config);
        return commands.startCommand(node.getRole() + "-server", "--format", "--config=" + node.getConfigFile());
    }

    private static void connectAndClose(String address) throws IOException {
        new Socket(
                        InetAddress.getLoopbackAddress(),
                        HostAndPort.fromString(address).getPort())
                .close();
    }
}
