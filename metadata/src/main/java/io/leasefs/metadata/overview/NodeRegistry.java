package io.leasefs.metadata.overview;

import com.google.protobuf.ByteString;
import io.leasefs.protocol.runtime.Connection;
import io.leasefs.protocol.runtime.ConnectionListener;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.runtime.Network;
import io.leasefs.protocol.runtime.Protocol;
import io.leasefs.protocol.wire.ClusterStatus;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.Membership;
import io.leasefs.protocol.wire.MetadataServerStatus;
import io.leasefs.protocol.wire.NodeHeartbeat;
import io.leasefs.protocol.wire.NodeStatus;
import io.netty.buffer.ByteBuf;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The gateways that have sent this server a heartbeat, and the other nodes whose certificates expire soon. It is not
 * logged: every member gets the heartbeats, and stores the gateways' names. Confined to the loop.
 */
public final class NodeRegistry {
    public static final Protocol<NodeHeartbeat, Membership> PROTOCOL = new Protocol<>(
            "node", Protocol.Plane.CONTROL, NodeHeartbeat.getDefaultInstance(), Membership.getDefaultInstance(), true);

    public static final Duration GATEWAY_INTERVAL = Duration.ofSeconds(2);
    public static final Duration CERTIFICATE_INTERVAL = Duration.ofSeconds(10);
    public static final Duration CERTIFICATE_WARNING_PERIOD = Duration.ofDays(30);

    private static final Duration GATEWAY_LIFETIME = Duration.ofDays(7);
    private static final Duration CERTIFICATE_LIFETIME = Duration.ofMinutes(30);
    private static final int MAX_NODE_COUNT = 10_000;
    private static final int MAX_NAME_LENGTH = 300;

    private record Entry(NodeStatus node, long nanoTime) {}

    private final Map<String, Entry> entriesByName = new TreeMap<>();
    private final EventLoop loop;
    private Consumer<List<String>> gatewayListener = _ -> {};
    private volatile MetadataServerStatus localFields = MetadataServerStatus.getDefaultInstance();

    public NodeRegistry(EventLoop loop) {
        this.loop = loop;
    }

    /** Accepts the heartbeats that have {@code expectedSecret}, and answers each with the group's members. */
    public void startListening(Network network, ByteString expectedSecret, Supplier<Membership> membership) {
        network.listen(PROTOCOL, () -> loop, connection -> new Responder(connection, expectedSecret, membership));
    }

    /** Expects heartbeats from the gateways with {@code names}, and passes each later change of the names to {@code listener}. */
    public void restoreGateways(List<String> names, Consumer<List<String>> listener) {
        for (String name : names) {
            NodeStatus node =
                    NodeStatus.newBuilder().setName(name).setIsGateway(true).build();
            entriesByName.putIfAbsent(name, new Entry(node, loop.getNanoTime()));
        }
        gatewayListener = listener;
    }

    public void forgetNode(String name) {
        if (entriesByName.remove(name) != null) {
            reportGateways();
        }
    }

    /** Sets the fields of this server's status that only its process knows: its certificate and its page. */
    public void setLocalFields(MetadataServerStatus fields) {
        localFields = fields;
    }

    public void describeNodes(ClusterStatus.Builder status) {
        status.getServerBuilder().mergeFrom(localFields);
        if (entriesByName.values().removeIf(this::isOutdated)) {
            reportGateways();
        }
        for (Entry entry : entriesByName.values()) {
            status.addNodes(entry.node.toBuilder().setSilentMillis(getAge(entry).toMillis()));
        }
    }

    private void recordHeartbeat(NodeHeartbeat heartbeat) {
        NodeStatus node = heartbeat.getNode();
        boolean isExpiring = node.hasCertificateExpiryMillis()
                && node.getCertificateExpiryMillis() - loop.getWallClockMillis()
                        < CERTIFICATE_WARNING_PERIOD.toMillis();
        boolean wasKnown = entriesByName.remove(node.getName()) != null;
        if (!heartbeat.getIsStopping()
                && (node.getIsGateway() || isExpiring)
                && entriesByName.size() < MAX_NODE_COUNT
                && node.getName().length() <= MAX_NAME_LENGTH) {
            entriesByName.put(node.getName(), new Entry(node, loop.getNanoTime()));
        }
        if (node.getIsGateway() && wasKnown != entriesByName.containsKey(node.getName())) {
            reportGateways();
        }
    }

    private void reportGateways() {
        gatewayListener.accept(entriesByName.values().stream()
                .map(Entry::node)
                .filter(NodeStatus::getIsGateway)
                .map(NodeStatus::getName)
                .toList());
    }

    private boolean isOutdated(Entry entry) {
        Duration lifetime = entry.node.getIsGateway() ? GATEWAY_LIFETIME : CERTIFICATE_LIFETIME;
        return getAge(entry).compareTo(lifetime) > 0;
    }

    private Duration getAge(Entry entry) {
        return Duration.ofNanos(loop.getNanoTime() - entry.nanoTime);
    }

    private final class Responder implements ConnectionListener<NodeHeartbeat> {
        private final Connection<Membership> connection;
        private final ByteString expectedSecret;
        private final Supplier<Membership> membership;

        Responder(Connection<Membership> connection, ByteString expectedSecret, Supplier<Membership> membership) {
            this.connection = connection;
            this.expectedSecret = expectedSecret;
            this.membership = membership;
        }

        @Override
        public void onMessage(NodeHeartbeat heartbeat, ByteBuf payload) {
            if (!MessageDigest.isEqual(
                            expectedSecret.toByteArray(), heartbeat.getSecret().toByteArray())
                    || !connection.isWritable()) {
                connection.close();
                return;
            }
            connection.markAuthenticated();
            recordHeartbeat(heartbeat);
            connection.send(membership.get());
        }

        @Override
        public void onClose(Failure cause) {}
    }
}
