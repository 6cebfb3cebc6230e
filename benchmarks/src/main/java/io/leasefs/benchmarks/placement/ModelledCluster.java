package io.leasefs.benchmarks.placement;

import io.leasefs.metadata.placement.ReplicaPlacer;
import io.leasefs.metadata.placement.ReplicaSets;
import io.leasefs.metadata.placement.Topology;
import io.leasefs.metadata.wire.ChunkServerRecord;
import io.leasefs.protocol.FailureDomain;
import io.leasefs.protocol.Protocols;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The servers, and the holders of each chunk. A chunk is a {@code long} that packs three server indexes in ascending order. */
final class ModelledCluster {
    /** The bytes that a server holds at the start, on average. */
    private static final double SERVER_BYTES = 24e12;

    private static final double INITIAL_FILL_FRACTION = 0.9;
    private static final int MAX_SERVERS_PER_RACK = 20;
    private static final int MIN_RACK_COUNT = 12;
    private static final int INDEX_BITS = 21;
    private static final long INDEX_MASK = (1L << INDEX_BITS) - 1;

    /** 0 for a chunk that is not written yet. */
    final long[] chunks;

    /** The servers in service. */
    final List<ModelledServer> members = new ArrayList<>();

    private final PlacementSettings settings;
    private final RandomGenerator random;
    private final List<ModelledServer> serversByIndex = new ArrayList<>();
    private final List<ChunkServerRecord> records = new ArrayList<>();
    private final Map<Integer, FailureDomain> domainsByRack = new HashMap<>();
    private int rackSlotCount;
    private @Nullable ReplicaSets sets;

    ModelledCluster(PlacementSettings settings, RandomGenerator random) {
        this.settings = settings;
        this.random = random;
        chunks = new long[settings.chunkCount()];
    }

    /** Returns the size at which the chunks give each initial server {@link #SERVER_BYTES}. */
    double getChunkBytes() {
        return SERVER_BYTES * settings.serverCount() / Protocols.REPLICA_COUNT / chunks.length;
    }

    int getServerIndexLimit() {
        return serversByIndex.size();
    }

    /** Adds a server to the newest rack, or to a new one in the next zone. */
    void addServer() {
        int rackSize = Math.clamp(settings.serverCount() / MIN_RACK_COUNT, 1, MAX_SERVERS_PER_RACK);
        addServer(domainsByRack.computeIfAbsent(
                rackSlotCount++ / rackSize,
                rack -> FailureDomain.parse(
                        ((settings.zoneCount() == 0 ? "" : "zone-" + rack % settings.zoneCount()) + "/rack-" + rack))));
    }

    void declareDead(ModelledServer server) {
        members.remove(server);
        records.replaceAll(record -> record.getStorageId() == server.getStorageId()
                ? record.toBuilder().setIsDead(true).build()
                : record);
    }

    /** Registers an empty server in place of a dead one. */
    void replaceServer(ModelledServer deadServer) {
        records.removeIf(record -> record.getStorageId() == deadServer.getStorageId());
        addServer(deadServer.getFailureDomain());
    }

    private void addServer(FailureDomain domain) {
        double capacityCount = SERVER_BYTES / INITIAL_FILL_FRACTION / getChunkBytes();
        var server = new ModelledServer(serversByIndex.size(), random.nextLong() | 1, domain, capacityCount);
        serversByIndex.add(server);
        members.add(server);
        records.add(ChunkServerRecord.newBuilder()
                .setStorageId(server.getStorageId())
                .setFailureDomain(domain.toString())
                .build());
    }

    /** Returns the placer that a leader has while only the members that match {@code isResponsive} report. */
    ReplicaPlacer<ModelledServer> createPlacer(Predicate<ModelledServer> isResponsive) {
        var topology = new Topology(records);
        ReplicaSets.Layout layout = topology.createSetLayout(settings.setsPerServer());
        if (sets == null || !sets.getLayout().equals(layout)) {
            sets = layout == null ? null : new ReplicaSets(layout);
        }
        return new ReplicaPlacer<>(members.stream().filter(isResponsive).toList(), topology, sets);
    }

    static boolean hasHolder(long chunk, ModelledServer server) {
        return (chunk & INDEX_MASK) == server.index
                || ((chunk >>> INDEX_BITS) & INDEX_MASK) == server.index
                || chunk >>> (2 * INDEX_BITS) == server.index;
    }

    List<ModelledServer> listHolders(int chunkIndex) {
        List<ModelledServer> holders = new ArrayList<>(Protocols.REPLICA_COUNT);
        for (int position = 0; position < Protocols.REPLICA_COUNT && chunks[chunkIndex] != 0; position++) {
            holders.add(serversByIndex.get((int) ((chunks[chunkIndex] >>> (position * INDEX_BITS)) & INDEX_MASK)));
        }
        return holders;
    }

    /** Replaces the holders of a chunk, and updates the servers' replica counts. */
    void setHolders(int chunkIndex, List<ModelledServer> holders) {
        listHolders(chunkIndex).forEach(holder -> holder.replicaCount--);
        holders.forEach(holder -> holder.replicaCount++);
        long[] indexes = {holders.get(0).index, holders.get(1).index, holders.get(2).index};
        Arrays.sort(indexes);
        chunks[chunkIndex] = indexes[0] | (indexes[1] << INDEX_BITS) | (indexes[2] << (2 * INDEX_BITS));
    }
}
