package io.leasefs.metadata.overview;

import com.google.common.collect.Range;
import io.leasefs.protocol.runtime.Connection;
import io.leasefs.protocol.runtime.ConnectionListener;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.runtime.Network;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.Membership;
import io.leasefs.protocol.wire.NodeHeartbeat;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Tells every metadata server that a gateway is running, or that a chunk server's certificate expires soon. A chunk
 * server's reports already show that it runs, so it connects only while its certificate is about to expire, and after its start
 * until each member has answered, because a killed predecessor has not withdrawn its warning. Confined to the loop.
 */
public final class HeartbeatClient {
    /** Not the first round, whose handshakes would compete with the reports in a cold start. After the last, the warning has expired. */
    private static final Range<Long> WITHDRAWAL_ROUNDS =
            Range.closed(2L, NodeRegistry.CERTIFICATE_LIFETIME.dividedBy(NodeRegistry.CERTIFICATE_INTERVAL));

    private final Map<String, Peer> peersByAddress = new HashMap<>();
    private final Set<String> answeredAddresses = new HashSet<>();
    private final EventLoop loop;
    private final Network network;
    private final Supplier<List<String>> reportedMembers;
    private NodeHeartbeat heartbeat;
    private List<String> addresses;
    private long roundCount;

    /** A nonempty result of {@code reportedMembers} replaces {@code addresses}. Any thread may call the constructor. */
    public HeartbeatClient(
            EventLoop loop,
            Network network,
            List<String> addresses,
            Supplier<List<String>> reportedMembers,
            NodeHeartbeat heartbeat) {
        this.loop = loop;
        this.network = network;
        this.addresses = addresses;
        this.reportedMembers = reportedMembers;
        this.heartbeat = heartbeat;
    }

    /** Sends a last heartbeat, and returns a future that completes when each member has answered or disconnected. */
    public CompletableFuture<Void> stopSending() {
        heartbeat = heartbeat.toBuilder().setIsStopping(true).build();
        return sendHeartbeats();
    }

    /** Sends one round of heartbeats, and schedules the next. */
    public void runRound() {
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
        if (!isGateway() && Instant.ofEpochMilli(loop.getWallClockMillis()).isBefore(warningTime)) {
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
