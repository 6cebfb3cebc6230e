package io.leasefs.verification.acceptance;

import static io.leasefs.testkit.Conditions.waitUntil;

import io.leasefs.cli.cluster.ClusterSettings;
import io.leasefs.cli.cluster.LocalCluster;
import io.leasefs.cli.cluster.LocalNode;
import io.leasefs.cli.common.Deadline;
import io.leasefs.client.ClientConfig;
import io.leasefs.client.CreateOptions;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.wire.ServerEndpoint;
import io.leasefs.testkit.Conditions;
import io.leasefs.testkit.SeededContent;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;

/** A temporary multi-process cluster, with a Java client and a runner for commands. */
public record TestCluster(LocalCluster nodes, LeaseFsClient client, CommandRunner commands) implements AutoCloseable {
    /** Three metadata servers, six chunk servers, 4 MiB chunks and 10 s leases. */
    static final ClusterSettings ACCEPTANCE_SETTINGS =
            ClusterSettings.DEFAULT.withChunkSizeBytes(4 << 20).withLeaseTimeout(Duration.ofSeconds(10));

    /** One metadata server, three chunk servers and 1 MiB chunks. */
    static final ClusterSettings MINIMAL_SETTINGS = ClusterSettings.DEFAULT
            .withMetadataServerCount(1)
            .withChunkServerCount(3)
            .withChunkSizeBytes(1 << 20);

    public static TestCluster startCluster(ClusterSettings settings) throws IOException {
        return connectTo(LocalCluster.startTemporary(settings));
    }

    /** Takes ownership of {@code nodes}, which need not be running. */
    public static TestCluster connectTo(LocalCluster nodes) throws IOException {
        return new TestCluster(
                nodes, connectClient(nodes), new CommandRunner(nodes.getDirectory(), nodes.getClientConfigFile()));
    }

    public static LeaseFsClient connectClient(LocalCluster nodes) throws IOException {
        return LeaseFsClient.connect(ClientConfig.load(nodes.getClientConfigFile()));
    }

    /** Asserts that every visible byte of {@code path} matches {@code content}, and returns the length. */
    public long verifyFile(String path, SeededContent content) throws IOException {
        try (InputStream input = client.openFile(path)) {
            return content.verifyStream(input);
        }
    }

    public void writeFile(String path, SeededContent content, int length) throws IOException {
        try (OutputStream output = client.createFile(path, CreateOptions.DEFAULT.withCreateParents(true))) {
            output.write(content.generateBytes(0, length));
        }
    }

    public void waitUntilClosed(String path) throws Exception {
        waitUntil(path + " is closed", () -> !client.getStatus(path).isOpen());
    }

    public void waitUntilFullyReplicated() throws Exception {
        waitUntil("every chunk has three replicas", () -> {
            var storage = client.getClusterStatus().getStorage();
            return storage.getIsViewComplete()
                    && storage.getUnderReplicatedChunkCount() == 0
                    && commands.runCommand("fsck").exitCode() == 0;
        });
    }

    /**
     * Returns the chunk servers that hold the byte of {@code path} at {@code offset}. It waits while there are more than
     * three locations: one of those is a surplus copy, or the empty replica of a creation that timed out.
     */
    public List<LocalNode> findReplicaServers(String path, long offset) throws IOException {
        var deadline = new Deadline(Conditions.TIMEOUT);
        List<LocalNode> servers = listLocations(path, offset);
        while (servers.size() > Protocols.REPLICA_COUNT) {
            deadline.waitForNextPoll("%s has the locations %s at offset %d".formatted(path, servers, offset));
            servers = listLocations(path, offset);
        }
        return servers;
    }

    /** Returns the chunk servers that the leader lists now for the byte of {@code path} at {@code offset}. */
    List<LocalNode> listLocations(String path, long offset) throws IOException {
        List<String> addresses = client.getChunkLocations(path, offset, 1).getFirst().servers().stream()
                .map(ServerEndpoint::getAddress)
                .toList();
        return nodes.getChunkServers().stream()
                .filter(node -> addresses.contains(node.getAddress()))
                .toList();
    }

    @Override
    public void close() throws IOException {
        try (nodes;
                client) {
            commands.close();
        }
    }
}
