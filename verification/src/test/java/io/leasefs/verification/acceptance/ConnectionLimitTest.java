package io.leasefs.verification.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Closer;
import io.leasefs.cli.cluster.ClusterSettings;
import io.leasefs.cli.cluster.Launcher;
import io.leasefs.cli.cluster.LocalCluster;
import io.leasefs.cli.cluster.LocalNode;
import io.leasefs.cli.cluster.ProcessSignals;
import io.leasefs.client.AsyncClient;
import io.leasefs.client.ClientConfig;
import io.leasefs.client.CreateOptions;
import io.leasefs.client.read.AsyncReader;
import io.leasefs.client.write.AsyncWriter;
import io.leasefs.protocol.security.Permission;
import io.leasefs.protocol.security.Token;
import io.leasefs.protocol.transport.EventLoopPool;
import io.leasefs.protocol.transport.SocketNetwork;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Servers with few file descriptors, and more clients than they may accept. */
@Timeout(180)
class ConnectionLimitTest {
    private static final int DESCRIPTOR_LIMIT = 1200;
    private static final int CONNECTION_LIMIT = 900;
    private static final int CHUNK_SERVER_DESCRIPTOR_LIMIT = 300;

    @Test
    void refusesOnlyTheClientsBeyondTheLimit(@TempDir Path directory) throws IOException {
        try (var resources = Closer.create()) {
            ClientConfig config = startMetadataServer(directory, resources);
            var loops = new EventLoopPool("client", 1);
            resources.register(loops::close);
            SocketNetwork network = config.createNetwork();
            resources.register(network::close);
            List<AsyncClient> clients = new ArrayList<>();
            while (clients.size() < CONNECTION_LIMIT) {
                clients.add(new AsyncClient(loops.getLoops(), network, config));
                clients.getLast().getStatus("/").join();
            }

            var refusedClient = new AsyncClient(loops.getLoops(), network, config);
            assertThatThrownBy(refusedClient.getServerStatus(
                            config.metadataAddresses().getFirst())::join)
                    .hasMessageContaining("limit of 900 client connections")
                    .hasMessageNotContaining("TLS");
            clients.getFirst().createDirectory("/served", false).join();

            clients.getLast().close().join();
            assertThat(refusedClient.getStatus("/served").join().isDirectory()).isTrue();
        }
    }

    @Test
    void admitsAnotherTokenAfterOneHasOpenedAllConnections(@TempDir Path directory) throws IOException {
        try (var resources = Closer.create()) {
            ClientConfig config = startMetadataServer(directory, resources);
            var loops = new EventLoopPool("client", 1);
            resources.register(loops::close);
            SocketNetwork network = config.createNetwork();
            resources.register(network::close);
            Token token = new AsyncClient(loops.getLoops(), network, config)
                    .createToken("camera", Set.of(Permission.RECORD), List.of("/"))
                    .join();
            for (int index = 1; index < CONNECTION_LIMIT; index++) {
                new AsyncClient(loops.getLoops(), network, config.withToken(token))
                        .getStatus("/")
                        .join();
            }

            // More attempts than the reserve has connections.
            for (int index = 0; index < CONNECTION_LIMIT / 10; index++) {
                assertThatThrownBy(new AsyncClient(loops.getLoops(), network, config.withToken(token))
                                .getServerStatus(config.metadataAddresses().getFirst())::join)
                        .hasMessageContaining("client connections");
            }

            assertThat(new AsyncClient(loops.getLoops(), network, config)
                            .getServerStatus(config.metadataAddresses().getFirst()))
                    .succeedsWithin(Duration.ofSeconds(60));
        }
    }

    private static ClientConfig startMetadataServer(Path directory, Closer resources) throws IOException {
        LocalCluster cluster =
                LocalCluster.createTemporary(directory, ClusterSettings.DEFAULT.withMetadataServerCount(1));
        resources.register(cluster::close);
        ProcessBuilder builder = Launcher.createProcessBuilder(
                "metadata-server",
                "--format",
                "--config",
                cluster.getMetadataServers().getFirst().getConfigFile().toString());
        builder.command().addAll(0, List.of("prlimit", "--nofile=" + DESCRIPTOR_LIMIT));
        Process server = builder.redirectErrorStream(true)
                .redirectOutput(directory.resolve("server.log").toFile())
                .start();
        resources.register(() -> ProcessSignals.waitForExit(server.destroyForcibly()));
        return ClientConfig.load(cluster.getClientConfigFile());
    }

    @Test
    void moreReadersThanChunkServersHaveDescriptorsStallNoWriter() throws Exception {
        try (var resources = Closer.create()) {
            TestCluster cluster = TestCluster.startCluster(
                    ClusterSettings.DEFAULT.withMetadataServerCount(1).withChunkServerCount(3));
            resources.register(cluster::close);
            var recording = resources.register(cluster.client().createFile("/live"));
            recording.write(new byte[1000]);
            recording.flush();
            for (LocalNode server : cluster.nodes().getChunkServers()) {
                String pid = Long.toString(server.findPid().orElseThrow());
                assertThat(new ProcessBuilder("prlimit", "--pid", pid, "--nofile=" + CHUNK_SERVER_DESCRIPTOR_LIMIT)
                                .start()
                                .waitFor())
                        .isZero();
            }
            ClientConfig config = ClientConfig.load(cluster.nodes().getClientConfigFile())
                    .withOperationTimeout(Duration.ofSeconds(15));
            var loops = new EventLoopPool("client", 1);
            resources.register(loops::close);
            SocketNetwork network = config.createNetwork();
            resources.register(network::close);

            // Each client has its own connections, which stay open for 30 s after its read.
            for (int index = 0; index < 3 * CHUNK_SERVER_DESCRIPTOR_LIMIT; index++) {
                AsyncReader reader = new AsyncClient(loops.getLoops(), network, config)
                        .openFile("/live")
                        .join();
                assertThat(reader.read(0, ByteBuffer.allocate(1000)).join()).isEqualTo(1000);
            }

            AsyncWriter writer = new AsyncClient(loops.getLoops(), network, config)
                    .createFile("/next", CreateOptions.DEFAULT)
                    .join();
            writer.write(ByteBuffer.allocate(1000)).join();
            assertThat(writer.close().join()).isEqualTo(1000);
            for (LocalNode server : cluster.nodes().getChunkServers()) {
                assertThat(server.getLogFile()).content().doesNotContain("Too many open files");
            }
        }
    }
}
