package io.leasefs.benchmarks.emulation;

import com.google.common.collect.Iterators;
import io.leasefs.client.ClientConfig;
import io.leasefs.client.metadata.MetadataClient;
import io.leasefs.client.runtime.ClientLoop;
import io.leasefs.protocol.runtime.Network;
import io.leasefs.protocol.transport.EventLoopPool;
import io.leasefs.protocol.transport.SocketNetwork;
import io.netty.buffer.ByteBufAllocator;
import java.util.Iterator;

/** Creates real metadata clients that share a few threads. Each has its own sockets. */
public final class MetadataClients implements AutoCloseable {
    private final ClientConfig config;
    private final EventLoopPool loopPool;
    private final SocketNetwork network;
    private final Iterator<ClientLoop> loops;

    public MetadataClients(ClientConfig config, int threadCount) {
        this.config = config;
        loopPool = new EventLoopPool("metadata-client", threadCount);
        network = config.createNetwork();
        loops = Iterators.cycle(loopPool.getLoops().stream()
                .map(loop -> new ClientLoop(loop, network, ByteBufAllocator.DEFAULT))
                .toList());
    }

    ClientLoop selectLoop() {
        return loops.next();
    }

    public MetadataClient createClient() {
        return createClient(selectLoop());
    }

    MetadataClient createClient(ClientLoop loop) {
        return createClient(loop, network);
    }

    MetadataClient createClient(ClientLoop loop, Network clientNetwork) {
        return new MetadataClient(
                loop, clientNetwork, config.metadataAddresses(), config.token(), config.operationTimeout(), _ -> {});
    }

    @Override
    public void close() {
        network.close();
        loopPool.close();
    }
}
