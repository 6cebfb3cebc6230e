package io.leasefs.metadata.placement;

import io.leasefs.metadata.wire.ChunkServerRecord;
import io.leasefs.protocol.FailureDomain;
import io.leasefs.protocol.Protocols;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The failure domains of the registered chunk servers. Immutable.
 *
 * <p>A server's <i>rack</i> is its whole {@code failure.domain}. Its <i>zone</i> is the outermost level at which the
 * servers in service differ, so the zones of a cluster without nested domains are its racks.
 */
public final class Topology {
    /** Three distinct zones are required only if that loads no server with more than this multiple of its share. */
    private static final double MAX_ZONE_OVERLOAD = 1.5;

    private static final int MAX_DISK_COUNT = 256;

    private final Long2ObjectOpenHashMap<FailureDomain> domainsByStorageId = new Long2ObjectOpenHashMap<>();
    private final List<ChunkServerRecord> members;

    /** The servers in service, and the dead ones that may return. */
    private final int expectedServerCount;

    private final int zoneDepth;
    private final boolean hasSeveralDomains;
    private final boolean hasNestedDomains;
    private final boolean requiresDistinctZones;
    private final boolean canOmitZone;
    private final boolean hasSetsInAllZones;

    public Topology(Collection<ChunkServerRecord> servers) {
        Map<String, FailureDomain> domainsByPath = new HashMap<>();
        for (ChunkServerRecord server : servers) {
            domainsByStorageId.put(
                    server.getStorageId(),
                    domainsByPath.computeIfAbsent(server.getFailureDomain(), FailureDomain::parse));
        }
        List<FailureDomain> expectedDomains = servers.stream()
                .filter(server -> server.getDecommissionId() == 0)
                .map(server -> getDomain(server.getStorageId()))
                .toList();
        expectedServerCount = expectedDomains.size();
        members = servers.stream()
                .filter(server -> server.getDecommissionId() == 0 && !server.getIsDead())
                .toList();
        List<FailureDomain> domains =
                members.stream().map(server -> getDomain(server.getStorageId())).toList();
        zoneDepth = FailureDomain.findCommonAncestor(domains).getDepth() + 1;
        Map<FailureDomain, Long> weightsByZone = new HashMap<>();
        members.forEach(server ->
                weightsByZone.merge(getZone(getDomain(server.getStorageId())), (long) getDiskCount(server), Long::sum));
        hasSeveralDomains = weightsByZone.size() > 1;
        hasNestedDomains = domains.stream().anyMatch(domain -> domain.getDepth() > zoneDepth);
        requiresDistinctZones = hasNestedDomains && allowsDistinctZones(weightsByZone.values());
        hasSetsInAllZones = requiresDistinctZones && weightsByZone.size() == Protocols.REPLICA_COUNT;
        canOmitZone = hasNestedDomains
                && expectedDomains.stream().map(this::getZone).distinct().count() >= Protocols.REPLICA_COUNT;
    }

    /** With one replica per zone, the largest zone holds at most a third of all replicas, and the two largest two thirds. */
    private static boolean allowsDistinctZones(Collection<Long> zoneWeights) {
        List<Long> weights =
                zoneWeights.stream().sorted(Comparator.reverseOrder()).toList();
        double totalWeight = weights.stream().mapToLong(Long::longValue).sum();
        double remainingWeight = totalWeight;
        for (int index = 0; index < Protocols.REPLICA_COUNT - 1 && index < weights.size(); index++) {
            remainingWeight -= weights.get(index);
            double remainingShare = (Protocols.REPLICA_COUNT - 1.0 - index) / Protocols.REPLICA_COUNT;
            if (remainingShare > MAX_ZONE_OVERLOAD * remainingWeight / totalWeight) {
                return false;
            }
        }
        return true;
    }

    /** Returns the number of disks by which a server is weighed. */
    public static int getDiskCount(ChunkServerRecord server) {
        return Math.clamp(server.getDiskCount(), 1, MAX_DISK_COUNT);
    }

    /**
     * Returns the layout of the replica sets, or null if the cluster is too small: with few more servers than
     * {@code setsPerServer}, each shares chunks with most others anyway.
     */
    public ReplicaSets.@Nullable Layout createSetLayout(int setsPerServer) {
        if (setsPerServer == 0
                || 4L * expectedServerCount < 5L * setsPerServer
                || members.size() < Protocols.REPLICA_COUNT) {
            return null;
        }
        Map<FailureDomain, Integer> rackNumbers = new HashMap<>();
        Map<FailureDomain, Integer> zoneNumbers = new HashMap<>();
        List<ReplicaSets.Member> setMembers = new ArrayList<>();
        for (ChunkServerRecord server : members) {
            FailureDomain rack = getDomain(server.getStorageId());
            setMembers.add(new ReplicaSets.Member(
                    server.getStorageId(),
                    rackNumbers.computeIfAbsent(rack, _ -> setMembers.size()),
                    zoneNumbers.computeIfAbsent(getZone(rack), _ -> setMembers.size()),
                    getDiskCount(server)));
        }
        int maxPerZone = hasSeveralDomains ? Protocols.REPLICA_COUNT - 1 : Protocols.REPLICA_COUNT;
        return new ReplicaSets.Layout(
                setMembers,
                Math.ceilDiv(expectedServerCount * setsPerServer, Protocols.REPLICA_COUNT),
                Protocols.REPLICA_COUNT,
                Math.ceilDiv(Protocols.REPLICA_COUNT, rackNumbers.size()),
                requiresDistinctZones ? 1 : maxPerZone);
    }

    /** Returns the domain of a registered server, or {@link FailureDomain#ROOT}. */
    public FailureDomain getDomain(long storageId) {
        return domainsByStorageId.getOrDefault(storageId, FailureDomain.ROOT);
    }

    public FailureDomain getZone(FailureDomain domain) {
        return domain.getAncestor(zoneDepth);
    }

    /** Returns whether the servers in service, silent ones included, are in more than one zone. */
    public boolean hasSeveralDomains() {
        return hasSeveralDomains;
    }

    /** Returns whether the zones contain racks. */
    public boolean hasNestedDomains() {
        return hasNestedDomains;
    }

    /** Returns whether a pipeline can do without any one zone of racks and still span two, once dead servers return. */
    public boolean canOmitZone() {
        return canOmitZone;
    }

    /** Returns whether the zones contain racks, and are so many and so even that each replica gets its own. */
    boolean requiresDistinctZones() {
        return requiresDistinctZones;
    }

    /** Returns whether every replica set has a member in every zone. */
    boolean hasSetsInAllZones() {
        return hasSetsInAllZones;
    }

    /** Returns whether one zone has all of {@code servers}. */
    public boolean isInOneZone(List<? extends PlacementCandidate> servers) {
        return servers.isEmpty() || countInZone(servers, servers.getFirst().getFailureDomain()) == servers.size();
    }

    boolean isSameZone(FailureDomain first, FailureDomain second) {
        return first.countSharedLevels(second) >= zoneDepth || first.equals(second);
    }

    int countInZone(List<? extends PlacementCandidate> servers, FailureDomain domain) {
        int count = 0;
        for (PlacementCandidate server : servers) {
            count += isSameZone(server.getFailureDomain(), domain) ? 1 : 0;
        }
        return count;
    }

    static int countInRack(List<? extends PlacementCandidate> servers, FailureDomain domain) {
        int count = 0;
        for (PlacementCandidate server : servers) {
            count += server.getFailureDomain().equals(domain) ? 1 : 0;
        }
        return count;
    }

    /** Returns whether a replica in {@code domain} would leave a chunk on {@code holders} with one zone of racks. */
    boolean completesOneZone(List<? extends PlacementCandidate> holders, FailureDomain domain) {
        return hasNestedDomains
                && holders.size() >= Protocols.REPLICA_COUNT - 1
                && countInZone(holders, domain) == holders.size();
    }

    /**
     * Ranks the spread of a chunk's replicas, with 0 for the best. In order of priority it avoids one zone for all,
     * shared racks, and shared zones.
     */
    int computeSpreadPenalty(List<? extends PlacementCandidate> holders) {
        int rackPairCount = 0;
        int zonePairCount = 0;
        for (int index = 1; index < holders.size(); index++) {
            FailureDomain domain = holders.get(index).getFailureDomain();
            rackPairCount += countInRack(holders.subList(0, index), domain);
            zonePairCount += requiresDistinctZones ? countInZone(holders.subList(0, index), domain) : 0;
        }
        boolean isConcentrated = holders.size() >= Protocols.REPLICA_COUNT && isInOneZone(holders);
        return (isConcentrated ? 1 << 20 : 0) + (rackPairCount << 10) + zonePairCount;
    }
}
