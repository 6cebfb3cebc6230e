package io.leasefs.benchmarks.emulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.leasefs.client.ClientConfig;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.runtime.Connection;
import io.leasefs.protocol.runtime.ConnectionListener;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.runtime.Network;
import io.leasefs.protocol.transport.EventLoopPool;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.HashMap;
import java.util.Map;

/** Holds the metadata connections of a {@link RelayedNetwork} in another process. Confined to one loop. */
public final class SocketRelay {
    private final EventLoop loop;
    private final Network network;
    private final RelayPipe pipe;
    private final Map<Integer, Connection<MetadataRequest>> connectionsById = new HashMap<>();

    private SocketRelay(EventLoop loop, Network network, RelayPipe pipe) {
        this.loop = loop;
        this.network = network;
        this.pipe = pipe;
    }

    /** Returns at the end of {@code input}. */
    public static void runRelay(ClientConfig config, InputStream input, OutputStream output) throws IOException {
        try (var loopPool = new EventLoopPool("socket-relay", 1);
                var network = config.createNetwork()) {
            var relay = new SocketRelay(loopPool.getLoops().getFirst(), network, new RelayPipe(output));
            RelayPipe.readFrames(
                    input, (id, kind, body) -> relay.loop.execute(() -> relay.handleFrame(id, kind, body)));
        }
    }

    private void handleFrame(int connectionId, RelayPipe.Kind kind, byte[] body) {
        Connection<MetadataRequest> connection = connectionsById.get(connectionId);
        if (kind == RelayPipe.Kind.CONNECT) {
            connectionsById.put(connectionId, openConnection(connectionId, new String(body, UTF_8)));
        } else if (connection != null && kind == RelayPipe.Kind.MESSAGES) {
            RelayPipe.parseMessages(body, MetadataRequest.getDefaultInstance(), connection::send);
        } else if (connection != null && kind == RelayPipe.Kind.EXTEND_DELIVERY_TIMEOUT) {
            connection.extendDeliveryTimeout(body[0]);
        } else if (connection != null) {
            connectionsById.remove(connectionId);
            connection.close();
        }
    }

    private Connection<MetadataRequest> openConnection(int connectionId, String address) {
        RelayPipe.Batch responses = pipe.new Batch(connectionId, loop);
        return network.connect(Protocols.METADATA, address, loop, new ConnectionListener<>() {
            @Override
            public void onMessage(MetadataResponse response, ByteBuf payload) {
                responses.addMessage(response);
            }

            @Override
            public void onClose(Failure cause) {
                connectionsById.remove(connectionId);
                responses.sendClose(cause.toByteArray());
            }
        });
    }
}
