package io.leasefs.benchmarks.emulation;

import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.credentials.NodeCredentials;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.transport.EventLoopPool;
import io.leasefs.protocol.transport.SocketNetwork;
import io.leasefs.protocol.wire.AddChunk;
import io.leasefs.protocol.wire.ReplicaState;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** All chunk servers of a {@link SyntheticNamespace} in one process, each with its own sockets. Thread-safe. */
public final class EmulatedChunkServers implements AutoCloseable {
    private static final int MAX_LOOP_COUNT = 8;

    private final EventLoopPool loopPool = new EventLoopPool(
            "emulated-server", Math.min(MAX_LOOP_COUNT, Runtime.getRuntime().availableProcessors()));
    private final SocketNetwork network;
    private final List<EmulatedChunkServer> servers;

    /** Creates the servers, and starts none. */
    public EmulatedChunkServers(
            SyntheticNamespace namespace,
            String clusterId,
            List<String> metadataAddresses,
            NodeCredentials credentials,
            CommandObserver observer) {
        network = new SocketNetwork(clusterId, credentials.getTransportSecurity());
        List<EventLoop> loops = loopPool.getLoops();
        servers = IntStream.range(0, namespace.getSize().chunkServerCount())
                .parallel()
                .mapToObj(index -> new EmulatedChunkServer(
                        namespace, index, loops.get(index % loops.size()), network, metadataAddresses, observer))
                .toList();
        for (int leaseIndex = 0; leaseIndex < namespace.getSize().leaseCount(); leaseIndex++) {
            for (int chunkIndex = 0; chunkIndex < SyntheticNamespace.OPEN_CHUNKS_PER_FILE; chunkIndex++) {
                AddChunk chunk = namespace.getOpenChunk(leaseIndex, chunkIndex);
                for (long storageId : chunk.getMemberStorageIdsList()) {
                    getServer(storageId).addOpenReplica(namespace.getOpenFileId(leaseIndex), chunk);
                }
            }
        }
    }

    /** Makes all servers report no space, so that new chunks go to the real chunk servers of the same cluster. */
    public void clearCapacity() {
        runOnServers(0, servers.size(), EmulatedChunkServer::clearCapacity);
    }

    /** Starts the servers from {@code startIndex} up to {@code endIndex}, exclusive. They reconnect until they are stopped. */
    public void startServers(int startIndex, int endIndex) {
        runOnServers(startIndex, endIndex, EmulatedChunkServer::start);
    }

    /** Stops the servers from {@code startIndex} up to {@code endIndex}, exclusive. They keep their replicas. */
    public void stopServers(int startIndex, int endIndex) {
        runOnServers(startIndex, endIndex, EmulatedChunkServer::stop);
    }

    /** Gives a server a {@code SEALED} replica, or makes it {@code REMOVED}, without a command. */
    public void setReplicaState(int serverIndex, ChunkId chunkId, ReplicaState state) {
        runOnServers(serverIndex, serverIndex + 1, server -> server.setReplicaState(chunkId, state));
    }

    /** Returns the indexes of the servers, running or stopped, that have a sealed replica of a chunk. */
    public List<Integer> listHolders(ChunkId chunkId) {
        return servers.stream()
                .filter(server -> server.inventory.describeReplica(chunkId).getState() == ReplicaState.SEALED)
                .map(server -> server.serverIndex)
                .toList();
    }

    /** Counts the sealed replicas of the servers from {@code startIndex} up to {@code endIndex}, exclusive. */
    public long countSealedReplicas(int startIndex, int endIndex) {
        return servers.subList(startIndex, endIndex).stream()
                .mapToLong(server -> server.inventory.getReplicaCount()
                        - server.inventory.listNonCurrentReplicas().size())
                .sum();
    }

    /** Counts the replicas that {@link EmulatedIngestServers} have created, and that are neither sealed nor deleted. */
    public long countOpenReplicas() {
        var count = new LongAdder();
        runOnServers(0, servers.size(), server -> count.add(server.pipelines.getReplicaCount()));
        return count.sum();
    }

    /** Counts those of them whose writer has sealed or abandoned the chunk, on running servers. */
    public long countObsoleteReplicas() {
        return servers.stream()
                .filter(EmulatedChunkServer::isRunning)
                .mapToLong(server -> server.pipelines.obsoleteCount.get())
                .sum();
    }

    boolean isRunning(long storageId) {
        return getServer(storageId).isRunning();
    }

    void createReplicas(EmulatedChunk chunk) {
        for (long storageId : chunk.placement.memberIds()) {
            EmulatedChunkServer server = getServer(storageId);
            server.loop.execute(() -> server.createReplica(chunk));
        }
    }

    /** Precedes the edit that ends the chunk. Idempotent. */
    void markObsolete(EmulatedChunk chunk) {
        if (chunk.isObsolete) {
            return;
        }
        chunk.isObsolete = true;
        chunk.placement
                .memberIds()
                .forEach(storageId ->
                        getServer(storageId).pipelines.obsoleteCount.incrementAndGet());
    }

    private EmulatedChunkServer getServer(long storageId) {
        return servers.get(SyntheticNamespace.getServerIndex(storageId));
    }

    @Override
    public void close() {
        stopServers(0, servers.size());
        network.close();
        loopPool.close();
    }

    private void runOnServers(int startIndex, int endIndex, Consumer<EmulatedChunkServer> action) {
        servers.subList(startIndex, endIndex).stream()
                .map(server -> CompletableFuture.runAsync(() -> action.accept(server), server.loop))
                .toList()
                .forEach(CompletableFuture::join);
    }
}
