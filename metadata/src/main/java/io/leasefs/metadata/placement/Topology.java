package io.leasefs.metadata.placement;

import static java.util.stream.Collectors.toSet;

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
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The failure domains of the registered chunk servers. Immutable.
 *
 * <p>A server's <i>rack</i> is its whole {@code failure.domain}. Its <i>zone</i> is given by the {@link ZoneLevels}, so the zones
 * of a cluster without nested domains are its racks. Every judgement of a chunk's spread is made here.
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
    private final Set<FailureDomain> mismatchedDomains;

    /** The {@linkplain ZoneLevels#possibleSites possible sites} that are in service. A chunk must have a replica in one. */
    private final Set<FailureDomain> possibleSites;

    /** The level at which a chunk must span two domains. It is below that of the zones while only one is in service. */
    private final int spreadDepth;

    /** Whether the servers in service, silent ones included, are in more than one domain. */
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
        ZoneLevels levels = ZoneLevels.deriveLevels(servers);
        zoneDepth = levels.zoneDepth();
        mismatchedDomains = levels.mismatchedDomains();
        List<FailureDomain> domains = new ArrayList<>();
        Map<FailureDomain, Long> weightsByZone = new HashMap<>();
        long totalWeight = 0;
        for (ChunkServerRecord server : members) {
            FailureDomain domain = getDomain(server.getStorageId());
            totalWeight += getDiskCount(server);
            if (!isMismatched(domain)) {
                domains.add(domain);
                weightsByZone.merge(getZone(domain), (long) getDiskCount(server), Long::sum);
            }
        }
        possibleSites = members.stream()
                .map(server -> getDomain(server.getStorageId()))
                .filter(domain -> !domains.isEmpty() && levels.possibleSites().contains(domain))
                .collect(toSet());
        spreadDepth = ZoneLevels.computeBranchDepth(domains);
        hasSeveralDomains = domains.stream().distinct().count() > 1;
        hasNestedDomains = domains.stream().anyMatch(domain -> domain.getDepth() > zoneDepth);
        List<FailureDomain> expectedZones = expectedDomains.stream()
                .filter(domain -> !isMismatched(domain))
                .map(this::getZone)
                .toList();
        long zoneCount = expectedZones.stream().distinct().count();
        boolean hasSharedZones = hasNestedDomains || zoneCount < expectedServerCount;
        requiresDistinctZones = hasSharedZones
                && possibleSites.isEmpty()
                && weightsByZone.size() >= Protocols.REPLICA_COUNT
                && allowsDistinctZones(weightsByZone.values(), (double) totalWeight);
        hasSetsInAllZones = requiresDistinctZones && weightsByZone.size() == Protocols.REPLICA_COUNT;
        // With more one-level zones, consecutive pipelines share none, so the reserves outlast each of them.
        canOmitZone = zoneCount >= Protocols.REPLICA_COUNT
                && (hasNestedDomains || (zoneCount < expectedZones.size() && zoneCount < 2 * Protocols.REPLICA_COUNT));
    }

    /** With one replica per zone, the largest zone holds at most a third of all replicas, and the two largest two thirds. */
    private static boolean allowsDistinctZones(Collection<Long> zoneWeights, double totalWeight) {
        List<Long> weights =
                zoneWeights.stream().sorted(Comparator.reverseOrder()).toList();
        double remainingWeight = weights.stream().mapToLong(Long::longValue).sum();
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
     * {@code setsPerServer}, each shares chunks with most others anyway. A cluster with a possible site has no sets either.
     */
    public ReplicaSets.@Nullable Layout createSetLayout(int setsPerServer) {
        List<ChunkServerRecord> matchedMembers = members.stream()
                .filter(server -> !isMismatched(getDomain(server.getStorageId())))
                .toList();
        if (setsPerServer == 0
                || hasPossibleSite()
                || 4L * expectedServerCount < 5L * setsPerServer
                || matchedMembers.size() < Protocols.REPLICA_COUNT) {
            return null;
        }
        Map<FailureDomain, Integer> rackNumbers = new HashMap<>();
        Map<FailureDomain, Integer> zoneNumbers = new HashMap<>();
        List<ReplicaSets.Member> setMembers = new ArrayList<>();
        for (ChunkServerRecord server : matchedMembers) {
            FailureDomain rack = getDomain(server.getStorageId());
            setMembers.add(new ReplicaSets.Member(
                    server.getStorageId(),
                    rackNumbers.computeIfAbsent(rack, _ -> setMembers.size()),
                    zoneNumbers.computeIfAbsent(getSpreadDomain(rack), _ -> setMembers.size()),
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

    /** Returns the ancestor of {@code domain} at the level at which a chunk must span two domains. */
    public FailureDomain getSpreadDomain(FailureDomain domain) {
        return domain.getAncestor(spreadDepth);
    }

    /** See {@link ZoneLevels#mismatchedDomains}. */
    public boolean isMismatched(FailureDomain domain) {
        return mismatchedDomains.contains(domain);
    }

    /**
     * Returns the partitions of the servers in each of which a chunk must span two parts. Each maps a server's domain to a key
     * of its part, or to nothing if the server counts for none.
     */
    public List<Function<FailureDomain, Optional<?>>> listPartitions() {
        List<Function<FailureDomain, Optional<?>>> partitions = new ArrayList<>();
        if (hasSeveralDomains) {
            partitions.add(domain -> isMismatched(domain) ? Optional.empty() : Optional.of(getSpreadDomain(domain)));
        }
        if (hasPossibleSite()) {
            partitions.add(domain -> Optional.of(isPossibleSite(domain)));
        }
        return partitions;
    }

    private boolean isPossibleSite(FailureDomain domain) {
        return possibleSites.contains(domain);
    }

    private boolean hasPossibleSite() {
        return !possibleSites.isEmpty();
    }

    /** Returns whether the zones contain racks. */
    public boolean hasNestedDomains() {
        return hasNestedDomains;
    }

    /** Returns whether a pipeline can do without any one zone and still span two, once dead servers return. */
    public boolean canOmitZone() {
        return canOmitZone;
    }

    /** Returns whether the zones have several racks or servers, and are so many and so even that each replica gets its own. */
    boolean requiresDistinctZones() {
        return requiresDistinctZones;
    }

    /** Returns whether every replica set has a member in every zone. */
    boolean hasSetsInAllZones() {
        return hasSetsInAllZones;
    }

    /** Returns whether one zone may have all of {@code servers}, even if no other zone is in service. */
    public boolean isInOneZone(List<? extends PlacementCandidate> servers) {
        return countDomains(servers, PlacementCandidate::getFailureDomain, zoneDepth) <= 1
                || lacksPossibleSite(servers, PlacementCandidate::getFailureDomain);
    }

    /** Returns whether three or more {@code holders} can fail together, although the servers in service would allow otherwise. */
    public boolean isConcentrated(List<? extends PlacementCandidate> holders) {
        return isConcentrated(holders, PlacementCandidate::getFailureDomain);
    }

    /** Like {@link #isConcentrated(List)}, for the logged members of an open chunk. */
    public boolean isPipelineConcentrated(List<Long> storageIds) {
        return isConcentrated(storageIds, this::getDomain);
    }

    private <T> boolean isConcentrated(List<T> holders, Function<? super T, FailureDomain> domainFunction) {
        return holders.size() >= Protocols.REPLICA_COUNT && countMissingDomains(holders, domainFunction) > 0;
    }

    /** Counts the further replicas that {@code servers} need to span two {@linkplain #getSpreadDomain spread domains} and a possible site. */
    public int countMissingDomains(List<? extends PlacementCandidate> servers) {
        return countMissingDomains(servers, PlacementCandidate::getFailureDomain);
    }

    /** Returns whether a pipeline of servers in {@code domains} need not be concentrated. */
    boolean canSpread(List<FailureDomain> domains) {
        return domains.stream()
                                .filter(domain -> !isMismatched(domain))
                                .map(this::getSpreadDomain)
                                .distinct()
                                .limit(2)
                                .count()
                        == 2
                && !lacksPossibleSite(domains, domain -> domain);
    }

    private <T> int countMissingDomains(List<T> servers, Function<? super T, FailureDomain> domainFunction) {
        return Math.max(0, (hasSeveralDomains ? 2 : 0) - countDomains(servers, domainFunction, spreadDepth))
                + (lacksPossibleSite(servers, domainFunction) ? 1 : 0);
    }

    private <T> boolean lacksPossibleSite(List<T> servers, Function<? super T, FailureDomain> domainFunction) {
        return hasPossibleSite() && servers.stream().map(domainFunction).noneMatch(this::isPossibleSite);
    }

    /** Returns whether a replica in {@code domain} would be in a zone that certainly has none of {@code servers}. */
    boolean addsZone(List<? extends PlacementCandidate> servers, FailureDomain domain) {
        return addsDomain(servers, servers.size(), PlacementCandidate::getFailureDomain, domain, zoneDepth);
    }

    private <T> int countDomains(List<T> servers, Function<? super T, FailureDomain> domainFunction, int depth) {
        int count = 0;
        for (int index = 0; index < servers.size(); index++) {
            count +=
                    addsDomain(servers, index, domainFunction, domainFunction.apply(servers.get(index)), depth) ? 1 : 0;
        }
        return count;
    }

    private <T> boolean addsDomain(
            List<T> servers,
            int serverCount,
            Function<? super T, FailureDomain> domainFunction,
            FailureDomain domain,
            int depth) {
        for (int index = 0; index < serverCount; index++) {
            FailureDomain other = domainFunction.apply(servers.get(index));
            if (other.countSharedLevels(domain) >= depth || other.equals(domain)) {
                return false;
            }
        }
        return !isMismatched(domain);
    }

    static int countInRack(List<? extends PlacementCandidate> servers, FailureDomain domain) {
        int count = 0;
        for (PlacementCandidate server : servers) {
            count += server.getFailureDomain().equals(domain) ? 1 : 0;
        }
        return count;
    }

    /** Returns whether a replica in {@code domain} leaves a pipeline with {@code members} no way to get its missing domains. */
    boolean completesOneZone(List<? extends PlacementCandidate> members, FailureDomain domain) {
        if (countMissingDomains(members) < Protocols.REPLICA_COUNT - members.size()) {
            return false;
        }
        return isPossibleSite(domain)
                ? !lacksPossibleSite(members, PlacementCandidate::getFailureDomain)
                : countDomains(members, PlacementCandidate::getFailureDomain, spreadDepth) > 1
                        || !addsDomain(
                                members, members.size(), PlacementCandidate::getFailureDomain, domain, spreadDepth);
    }

    /**
     * Ranks the spread of a chunk's replicas, with 0 for the best. In order of priority it avoids one zone for all,
     * shared racks, and shared zones.
     */
    int computeSpreadPenalty(List<? extends PlacementCandidate> holders) {
        int rackPairCount = 0;
        for (int index = 1; index < holders.size(); index++) {
            rackPairCount +=
                    countInRack(holders.subList(0, index), holders.get(index).getFailureDomain());
        }
        return (isConcentrated(holders) ? countMissingDomains(holders) << 20 : 0)
                + (rackPairCount << 10)
                + countRedundantZones(holders);
    }

    /** Like {@link #computeSpreadPenalty}, without what a new replica need not avoid. */
    int computeRequiredSpreadPenalty(List<? extends PlacementCandidate> holders) {
        return computeSpreadPenalty(holders) - (requiresDistinctZones ? 0 : countRedundantZones(holders));
    }

    private int countRedundantZones(List<? extends PlacementCandidate> holders) {
        return holders.size() - countDomains(holders, PlacementCandidate::getFailureDomain, zoneDepth);
    }

    /** Sums the shared levels of all pairs, which ranks the spread at the levels between zones and racks. */
    static int countSharedLevels(List<? extends PlacementCandidate> holders) {
        int count = 0;
        for (int index = 1; index < holders.size(); index++) {
            for (PlacementCandidate other : holders.subList(0, index)) {
                count += other.getFailureDomain()
                        .countSharedLevels(holders.get(index).getFailureDomain());
            }
        }
        return count;
    }
}
