package io.leasefs.protocol.pipeline;

import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.runtime.Network;
import io.leasefs.protocol.wire.CreateReplica;
import io.leasefs.protocol.wire.PipelineRequest;
import io.leasefs.protocol.wire.QueryReplica;
import io.leasefs.protocol.wire.ServerEndpoint;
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

    public PipelinePool(EventLoop loop, Network network) {
        this.loop = loop;
        this.network = network;
    }

    /** Sends {@code create} to {@code members[member_index]}. */
    public WriteStream openWriteStream(CreateReplica create, WriteStream.Listener listener) {
        ServerEndpoint peer = create.getMembers(create.getMemberIndex());
        PipelineConnection connection = getConnection(peer.getAddress());
        var stream = new WriteStream(connection, peer.getStorageId(), listener);
        connection.openStream(stream, PipelineRequest.newBuilder().setCreate(create));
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
        List.copyOf(connections.values()).forEach(PipelineConnection::close);
    }

    private PipelineConnection getConnection(String address) {
        return connections.computeIfAbsent(
                address, key -> new PipelineConnection(loop, network, key, () -> connections.remove(key)));
    }
}
