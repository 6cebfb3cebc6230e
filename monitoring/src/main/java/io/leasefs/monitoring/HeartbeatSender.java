package io.leasefs.monitoring;

import com.google.common.collect.Range;
import com.google.common.net.HostAndPort;
import io.leasefs.metadata.overview.NodeRegistry;
import io.leasefs.protocol.credentials.NodeCredentials;
import io.leasefs.protocol.runtime.Connection;
import io.leasefs.protocol.runtime.ConnectionListener;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.transport.EventLoopPool;
import io.leasefs.protocol.transport.SocketNetwork;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.Membership;
import io.leasefs.protocol.wire.NodeHeartbeat;
import io.leasefs.protocol.wire.NodeStatus;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells every metadata server that a gateway is running, or that a chunk server's certificate expires soon. A chunk
 * server's reports already show that it runs, so it connects only while its certificate is about to expire, and after its start
 * until each member has answered, because a killed predecessor has not withdrawn its warning.
 */
public final class HeartbeatSender implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(HeartbeatSender.class);

    /** Includes a new connection to a distant or busy member. Only one that hangs uses it up. */
    private static final long FAREWELL_TIMEOUT_MILLIS = 5000;

    /** Not the first round, whose handshakes would compete with the reports in a cold start. After the last, the warning has expired. */
    private static final Range<Long> WITHDRAWAL_ROUNDS =
            Range.closed(2L, NodeRegistry.CERTIFICATE_LIFETIME.dividedBy(NodeRegistry.CERTIFICATE_INTERVAL));

    private final EventLoopPool loops = new EventLoopPool("heartbeat", 1);
    private final EventLoop loop = loops.getLoops().getFirst();
    private final Map<String, Peer> peersByAddress = new HashMap<>();
    private final Set<String> answeredAddresses = new HashSet<>();
    private final SocketNetwork network;
    private final Supplier<List<String>> reportedMembers;
    private NodeHeartbeat heartbeat;
    private List<String> addresses;
    private long roundCount;

    private HeartbeatSender(
            String clusterId,
            List<String> addresses,
            Supplier<List<String>> reportedMembers,
            NodeCredentials credentials,
            NodeStatus.Builder node) {
        this.reportedMembers = reportedMembers;
        this.network = new SocketNetwork(clusterId, credentials.getTransportSecurity());
        this.addresses = addresses;
        credentials.findCertificateExpiryTime().ifPresent(time -> node.setCertificateExpiryMillis(time.toEpochMilli()));
        heartbeat = NodeHeartbeat.newBuilder()
                .setSecret(credentials.deriveHeartbeatSecret())
                .setNode(node)
                .build();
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
                        NodeStatus.newBuilder().setName(name).setIsGateway(true))
                .startSending();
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
                                NodeStatus.newBuilder().setName(name))
                        .startSending();
    }

    /** Asks the metadata servers to remove this node from their list, so that a deliberate stop raises no alert. */
    @Override
    public void close() {
        try (loops;
                network) {
            CompletableFuture.supplyAsync(
                            () -> {
                                heartbeat = heartbeat.toBuilder()
                                        .setIsStopping(true)
                                        .build();
                                return sendHeartbeats();
                            },
                            loop)
                    .thenCompose(answers -> answers)
                    .orTimeout(FAREWELL_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                    .exceptionally(error -> {
                        LOG.warn("A metadata server has not confirmed this node's stop: {}", error.toString());
                        return null;
                    })
                    .join();
        }
    }

    private HeartbeatSender startSending() {
        loop.execute(this::runRound);
        return this;
    }

    private void runRound() {
        if (heartbeat.getIsStopping()) {
            return;
        }
        Duration interval = isGateway() ? NodeRegistry.GATEWAY_INTERVAL : NodeRegistry.CERTIFICATE_INTERVAL;
        loop.schedule(interval.toNanos(), this::runRound);
        roundCount++;
        sendHeartbeats();
    }

    private CompletableFuture<Void> sendHeartbeats() {
        Instant warningTime = Instant.ofEpochMilli(heartbeat.getNode().getCertificateExpiryMillis())
                .minus(NodeRegistry.CERTIFICATE_WARNING_PERIOD);
        List<String> members = reportedMembers.get();
        if (!members.isEmpty()) {
            addresses = members;
        }
        List<String> receivers = new ArrayList<>(addresses);
        if (!isGateway() && Instant.now().isBefore(warningTime)) {
            receivers.removeIf(
                    address -> answeredAddresses.contains(address) || !WITHDRAWAL_ROUNDS.contains(roundCount));
            List.copyOf(peersByAddress.values()).stream()
                    .filter(peer -> !receivers.contains(peer.address))
                    .forEach(Peer::closeConnection);
        }
        return CompletableFuture.allOf(
                receivers.stream().map(address -> peersByAddress.computeIfAbsent(address, Peer::new)).toList().stream()
                        .map(Peer::sendHeartbeat)
                        .toArray(CompletableFuture[]::new));
    }

    private boolean isGateway() {
        return heartbeat.getNode().getIsGateway();
    }

    private final class Peer implements ConnectionListener<Membership> {
        private static final int MAX_UNANSWERED_COUNT = 10;

        private final String address;
        private final Connection<NodeHeartbeat> connection;
        private CompletableFuture<Void> lastAnswer = new CompletableFuture<>();
        private int unansweredCount;

        Peer(String address) {
            this.address = address;
            connection = network.connect(NodeRegistry.PROTOCOL, address, loop, this);
        }

        CompletableFuture<Void> sendHeartbeat() {
            lastAnswer = new CompletableFuture<>();
            if (++unansweredCount > MAX_UNANSWERED_COUNT) {
                closeConnection();
            } else {
                connection.send(heartbeat);
            }
            return lastAnswer;
        }

        @Override
        public void onMessage(Membership membership, ByteBuf payload) {
            answeredAddresses.add(address);
            if (membership.getAddressesCount() > 0) {
                addresses = membership.getAddressesList();
            }
            if (--unansweredCount == 0) {
                lastAnswer.complete(null);
            }
        }

        @Override
        public void onClose(Failure cause) {
            closeConnection();
        }

        private void closeConnection() {
            connection.close();
            peersByAddress.remove(address, this);
            lastAnswer.complete(null);
        }
    }
}
