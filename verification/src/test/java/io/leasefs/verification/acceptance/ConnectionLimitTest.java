package io.leasefs.verification.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Closer;
import io.leasefs.cli.cluster.ClusterSettings;
import io.leasefs.cli.cluster.Launcher;
import io.leasefs.cli.cluster.LocalCluster;
import io.leasefs.cli.cluster.ProcessSignals;
import io.leasefs.client.AsyncClient;
import io.leasefs.client.ClientConfig;
import io.leasefs.protocol.transport.EventLoopPool;
import io.leasefs.protocol.transport.SocketNetwork;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A metadata server with few file descriptors, and more clients than it may accept. */
@Timeout(180)
class ConnectionLimitTest {
    private static final int DESCRIPTOR_LIMIT = 1200;
    private static final int CONNECTION_LIMIT = 900;

    @Test
    void refusesOnlyTheClientsBeyondTheLimit(@TempDir Path directory) throws IOException {
        try (var resources = Closer.create()) {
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
            ClientConfig config = ClientConfig.load(cluster.getClientConfigFile());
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
}
