package io.leasefs.metadata.placement;

import io.leasefs.metadata.wire.ChunkServerRecord;
import io.leasefs.protocol.FailureDomain;
import io.leasefs.protocol.wire.ServerUsage;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** A chunk server whose load and space a test sets. */
final class FakeServer implements PlacementCandidate {
    final long storageId;
    final String domain;
    int writeLoad;
    int diskCount = 1;
    ServerUsage usage = ServerUsage.getDefaultInstance();
    double availableFraction = 1;

    private final FailureDomain failureDomain;

    FakeServer(long storageId, String domain) {
        this.storageId = storageId;
        this.domain = domain;
        failureDomain = FailureDomain.parse(domain);
    }

    /** Returns servers with the storage ids from 1. */
    static List<FakeServer> createServers(int serverCount, IntFunction<String> domainFunction) {
        return IntStream.range(0, serverCount)
                .mapToObj(index -> new FakeServer(index + 1, domainFunction.apply(index)))
                .toList();
    }

    static ReplicaPlacer<FakeServer> createPlacer(List<FakeServer> servers) {
        return new ReplicaPlacer<>(servers, createTopology(servers), null);
    }

    static Topology createTopology(List<FakeServer> servers) {
        return new Topology(servers.stream()
                .map(server -> ChunkServerRecord.newBuilder()
                        .setStorageId(server.storageId)
                        .setFailureDomain(server.domain)
                        .setDiskCount(server.diskCount)
                        .build())
                .toList());
    }

    String getZone() {
        return failureDomain.getAncestor(1).toString();
    }

    @Override
    public long getStorageId() {
        return storageId;
    }

    @Override
    public FailureDomain getFailureDomain() {
        return failureDomain;
    }

    @Override
    public int getDiskCount() {
        return diskCount;
    }

    @Override
    public double getWriteLoad() {
        return WriteLoads.computeLoad(usage, writeLoad, diskCount);
    }

    @Override
    public ServerUsage getUsage() {
        return usage;
    }

    @Override
    public double getAvailableFraction() {
        return availableFraction;
    }

    @Override
    public String toString() {
        return storageId + " in " + domain;
    }
}
