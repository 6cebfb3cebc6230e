package io.leasefs.monitoring;

import com.google.common.net.HostAndPort;
import io.leasefs.metadata.overview.HeartbeatClient;
import io.leasefs.protocol.credentials.NodeCredentials;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.transport.EventLoopPool;
import io.leasefs.protocol.transport.SocketNetwork;
import io.leasefs.protocol.wire.NodeHeartbeat;
import io.leasefs.protocol.wire.NodeStatus;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link HeartbeatClient} on a thread and sockets of its own. */
public final class HeartbeatSender implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(HeartbeatSender.class);

    /** Includes a new connection to a distant or busy member. Only one that hangs uses it up. */
    private static final long STOP_TIMEOUT_MILLIS = 5000;

    private final EventLoopPool loops = new EventLoopPool("heartbeat", 1);
    private final EventLoop loop = loops.getLoops().getFirst();
    private final SocketNetwork network;
    private final HeartbeatClient client;

    private HeartbeatSender(
            String clusterId,
            List<String> addresses,
            Supplier<List<String>> reportedMembers,
            NodeCredentials credentials,
            NodeStatus.Builder node) {
        this.network = new SocketNetwork(clusterId, credentials.getTransportSecurity());
        credentials.findCertificateExpiryTime().ifPresent(time -> node.setCertificateExpiryMillis(time.toEpochMilli()));
        NodeHeartbeat heartbeat = NodeHeartbeat.newBuilder()
                .setSecret(credentials.deriveHeartbeatSecret())
                .setNode(node)
                .build();
        client = new HeartbeatClient(loop, network, addresses, reportedMembers, heartbeat);
        loop.execute(client::runRound);
    }

    /** The gateway's name is {@code listenAddress}, with the machine's name in place of a wildcard. */
    public static HeartbeatSender startForGateway(
            String clusterId, List<String> metadataAddresses, NodeCredentials credentials, String listenAddress)
            throws IOException {
        HostAndPort address = HostAndPort.fromString(listenAddress);
        String name = InetAddress.getByName(address.getHost()).isAnyLocalAddress()
                ? Files.readString(Path.of("/proc/sys/kernel/hostname")).strip() + ":" + address.getPort()
                : listenAddress;
        return new HeartbeatSender(
                clusterId,
                metadataAddresses,
                List::of,
                credentials,
                NodeStatus.newBuilder().setName(name).setIsGateway(true));
    }

    /**
     * Starts nothing for a server without a certificate.
     *
     * @param reportedMembers the members that the server's reports have learned, or none. All members can be replaced
     *     while no heartbeat is due.
     */
    public static AutoCloseable startForChunkServer(
            String clusterId,
            List<String> metadataAddresses,
            Supplier<List<String>> reportedMembers,
            NodeCredentials credentials,
            String name) {
        return credentials.findCertificateExpiryTime().isEmpty()
                ? () -> {}
                : new HeartbeatSender(
                        clusterId,
                        metadataAddresses,
                        reportedMembers,
                        credentials,
                        NodeStatus.newBuilder().setName(name));
    }

    /** Asks the metadata servers to remove this node from their list, so that a deliberate stop raises no alert. */
    @Override
    public void close() {
        try (loops;
                network) {
            CompletableFuture.supplyAsync(client::stopSending, loop)
                    .thenCompose(answers -> answers)
                    .orTimeout(STOP_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                    .exceptionally(error -> {
                        LOG.warn("A metadata server has not confirmed this node's stop: {}", error.toString());
                        return null;
                    })
                    .join();
        }
    }
}
