package io.leasefs.protocol.pipeline;

import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.runtime.Network;
import io.leasefs.protocol.wire.CreateReplica;
import io.leasefs.protocol.wire.PipelineRequest;
import io.leasefs.protocol.wire.QueryReplica;
import io.leasefs.protocol.wire.ServerEndpoint;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The connecting side of {@code Protocols.PIPELINE}, with one connection per address. It may be constructed on
 * any thread, and is then confined to its loop.
 */
public final class PipelinePool {
    private final EventLoop loop;
    private final Network network;
    private final Map<String, PipelineConnection> connections = new LinkedHashMap<>();

    private final UnreachablePeers unreachablePeers;

    /** The endpoint with which each connection was last used to forward packets. It has the peer's latest boot id. */
    private final Map<String, ServerEndpoint> downstreamPeers = new HashMap<>();

    public PipelinePool(EventLoop loop, Network network) {
        this.loop = loop;
        this.network = network;
        this.unreachablePeers = new UnreachablePeers(loop, peer -> getConnection(peer.getAddress()));
    }

    /** Returns the storage and boot ids of the peers to which this pool could not forward, and that have not responded since. */
    public List<ServerEndpoint> listUnreachablePeers() {
        return unreachablePeers.listPeers().stream()
                .map(peer -> ServerEndpoint.newBuilder()
                        .setStorageId(peer.getStorageId())
                        .setBootId(peer.getBootId())
                        .build())
                .toList();
    }

    /** Sends {@code create} to {@code members[member_index]}. */
    public WriteStream openWriteStream(CreateReplica create, WriteStream.Listener listener) {
        ServerEndpoint peer = create.getMembers(create.getMemberIndex());
        PipelineConnection connection = getConnection(peer.getAddress());
        if (create.getMemberIndex() > 0) {
            downstreamPeers.put(peer.getAddress(), peer);
        }
        var stream = new WriteStream(connection, peer.getStorageId(), listener);
        connection.openStream(
                stream, PipelineRequest.newBuilder().setCreate(create).setObeysWindow(true));
        return stream;
    }

    public QueryStream openQueryStream(ServerEndpoint peer, QueryReplica query, QueryStream.Listener listener) {
        PipelineConnection connection = getConnection(peer.getAddress());
        var stream = new QueryStream(connection, peer.getStorageId(), query.getWatch(), listener);
        connection.openStream(stream, PipelineRequest.newBuilder().setQuery(query));
        return stream;
    }

    /** Closes every connection without a call to any listener. */
    public void close() {
        unreachablePeers.clear();
        List.copyOf(connections.values()).forEach(PipelineConnection::close);
    }

    private PipelineConnection getConnection(String address) {
        return connections.computeIfAbsent(
                address, key -> new PipelineConnection(loop, network, key, new PeerObserver(key)));
    }

    private final class PeerObserver implements PipelineConnection.Observer {
        private final String address;

        PeerObserver(String address) {
            this.address = address;
        }

        @Override
        public void onFirstResponse() {
            unreachablePeers.removeAddress(address);
        }

        @Override
        public void onDisconnect(boolean isPeerUnreachable) {
            connections.remove(address);
            ServerEndpoint peer = downstreamPeers.remove(address);
            if (isPeerUnreachable && peer != null) {
                unreachablePeers.addPeer(peer);
            }
        }
    }
}
