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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The gateways that have sent this server a heartbeat, and the other nodes whose certificates expire soon. It is not
 * logged: every member gets the heartbeats, and stores the running and the stopped gateways. Confined to the loop.
 */
public final class NodeRegistry {
    public static final Protocol<NodeHeartbeat, Membership> PROTOCOL = new Protocol<>(
            "node", Protocol.Plane.CONTROL, NodeHeartbeat.getDefaultInstance(), Membership.getDefaultInstance(), true);

    public static final Duration GATEWAY_INTERVAL = Duration.ofSeconds(2);
    public static final Duration CERTIFICATE_INTERVAL = Duration.ofSeconds(10);
    public static final Duration CERTIFICATE_LIFETIME = Duration.ofMinutes(30);
    public static final Duration CERTIFICATE_WARNING_PERIOD = Duration.ofDays(30);

    private static final Duration GATEWAY_LIFETIME = Duration.ofDays(7);
    private static final int MAX_NODE_COUNT = 10_000;
    private static final int MAX_STOPPED_GATEWAY_COUNT = 1000;
    private static final int MAX_NAME_LENGTH = 300;

    private record Entry(NodeStatus node, long nanoTime, boolean isRestored) {}

    private final Map<String, Entry> entriesByName = new TreeMap<>();
    private final SequencedMap<String, NodeStatus> stoppedGatewaysByName = new LinkedHashMap<>();
    private final EventLoop loop;
    private Consumer<List<NodeStatus>> gatewayListener = _ -> {};
    private volatile MetadataServerStatus localFields = MetadataServerStatus.getDefaultInstance();

    public NodeRegistry(EventLoop loop) {
        this.loop = loop;
    }

    /** Accepts the heartbeats that have {@code expectedSecret}, and answers each with the group's members. */
    public void startListening(Network network, ByteString expectedSecret, Supplier<Membership> membership) {
        network.listen(PROTOCOL, () -> loop, connection -> new Responder(connection, expectedSecret, membership));
    }

    /** Expects heartbeats from the running ones of {@code gateways}, and passes each later change to {@code listener}. */
    public void restoreGateways(List<NodeStatus> gateways, Consumer<List<NodeStatus>> listener) {
        for (NodeStatus gateway : gateways) {
            if (gateway.getIsStopped()) {
                stoppedGatewaysByName.put(gateway.getName(), gateway);
            } else {
                entriesByName.putIfAbsent(gateway.getName(), new Entry(gateway, loop.getNanoTime(), true));
            }
        }
        gatewayListener = listener;
    }

    public void forgetNode(String name) {
        Entry entry = entriesByName.remove(name);
        if ((entry != null && entry.node.getIsGateway()) || stoppedGatewaysByName.containsKey(name)) {
            recordStoppedGateway(name, true);
        }
    }

    /** Sets the fields of this server's status that only its process knows: its certificate and its page. */
    public void setLocalFields(MetadataServerStatus fields) {
        localFields = fields;
    }

    public void describeNodes(ClusterStatus.Builder status) {
        status.getServerBuilder().mergeFrom(localFields);
        for (Entry entry :
                entriesByName.values().stream().filter(this::isOutdated).toList()) {
            entriesByName.remove(entry.node.getName());
            if (entry.node.getIsGateway()) {
                recordStoppedGateway(entry.node.getName(), false);
            }
        }
        for (Entry entry : entriesByName.values()) {
            status.addNodes(entry.node.toBuilder().setSilentMillis(getAge(entry).toMillis()));
        }
        status.addAllStoppedGateways(stoppedGatewaysByName.values());
    }

    void recordHeartbeat(NodeHeartbeat heartbeat) {
        NodeStatus node = heartbeat.getNode().toBuilder()
                .setUpdateTimeMillis(loop.getWallClockMillis())
                .clearIsStopped()
                .clearIsForgotten()
                .build();
        if (node.getName().length() > MAX_NAME_LENGTH) {
            return;
        }
        boolean isExpiring = node.hasCertificateExpiryMillis()
                && node.getCertificateExpiryMillis() - loop.getWallClockMillis()
                        < CERTIFICATE_WARNING_PERIOD.toMillis();
        Entry previous = entriesByName.remove(node.getName());
        if (heartbeat.getIsStopping()) {
            if (node.getIsGateway()) {
                recordStoppedGateway(node.getName(), false);
            }
        } else if ((node.getIsGateway() || isExpiring) && entriesByName.size() < MAX_NODE_COUNT) {
            entriesByName.put(node.getName(), new Entry(node, loop.getNanoTime(), false));
            // After a gap, another member may have seen the gateway stop, so the stored time must be a later one.
            if (node.getIsGateway()
                    && (previous == null
                            || previous.isRestored
                            || getAge(previous).compareTo(GATEWAY_INTERVAL.multipliedBy(2)) > 0)) {
                stoppedGatewaysByName.remove(node.getName());
                reportGateways();
            }
        }
    }

    private void recordStoppedGateway(String name, boolean isForgotten) {
        stoppedGatewaysByName.putLast(
                name,
                NodeStatus.newBuilder()
                        .setName(name)
                        .setIsGateway(true)
                        .setIsStopped(true)
                        .setIsForgotten(isForgotten)
                        .setUpdateTimeMillis(loop.getWallClockMillis())
                        .build());
        if (stoppedGatewaysByName.size() > MAX_STOPPED_GATEWAY_COUNT) {
            stoppedGatewaysByName.pollFirstEntry();
        }
        reportGateways();
    }

    private void reportGateways() {
        gatewayListener.accept(Stream.concat(
                        entriesByName.values().stream().map(Entry::node).filter(NodeStatus::getIsGateway),
                        stoppedGatewaysByName.values().stream())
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
