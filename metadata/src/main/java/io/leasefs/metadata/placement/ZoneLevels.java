package io.leasefs.metadata.placement;

import static com.google.common.collect.ImmutableMultiset.toImmutableMultiset;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import com.google.common.base.Splitter;
import com.google.common.collect.Multiset;
import io.leasefs.metadata.wire.ChunkServerRecord;
import io.leasefs.protocol.FailureDomain;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Which level of {@code failure.domain} names the zones. It depends only on what the registered servers have configured, and
 * not on whether they are dead or decommissioned.
 *
 * @param zoneDepth the outermost level at which the domains differ, without the mismatched ones
 * @param mismatchedDomains the domains that do not fit the others' levels. Such a server may stand in any zone, so it counts
 *     for none.
 * @param possibleSites the mismatched domains that may also be correct, and then name the only servers outside the site that
 *     contains all zones. A chunk's spread must hold in both cases.
 */
public record ZoneLevels(int zoneDepth, Set<FailureDomain> mismatchedDomains, Set<FailureDomain> possibleSites) {
    /** With fewer configured domains, those servers could not take two replicas of every chunk. */
    private static final double MIN_CONFIGURED_SHARE = 2.0 / 3;

    /** With a smaller share of the disks, a replica of every chunk would fill a site when the others are under a tenth full. */
    private static final double MIN_POSSIBLE_SITE_SHARE = 1.0 / 32;

    public static ZoneLevels deriveLevels(Collection<ChunkServerRecord> servers) {
        Set<FailureDomain> mismatchedDomains = findMismatchedDomains(servers);
        FailureDomain site = FailureDomain.findCommonAncestor(servers.stream()
                .map(ZoneLevels::parseDomain)
                .filter(domain -> !mismatchedDomains.contains(domain))
                .toList());
        List<ChunkServerRecord> outerServers = servers.stream()
                .filter(server -> hasConfiguredDomain(server) && !site.contains(parseDomain(server)))
                .toList();
        return new ZoneLevels(
                site.getDepth() + 1,
                mismatchedDomains,
                countDisks(outerServers) < MIN_POSSIBLE_SITE_SHARE * countDisks(servers)
                        ? Set.of()
                        : outerServers.stream().map(ZoneLevels::parseDomain).collect(toSet()));
    }

    private static int countDisks(Collection<ChunkServerRecord> servers) {
        return servers.stream().mapToInt(Topology::getDiskCount).sum();
    }

    /** Returns the outermost level at which {@code domains} differ. */
    static int computeBranchDepth(List<FailureDomain> domains) {
        return FailureDomain.findCommonAncestor(domains).getDepth() + 1;
    }

    /**
     * The servers with the most common number of levels define the zones. A server outside those zones is mismatched if no other
     * server confirms its site, and the zones contain racks. One without {@code failure.domain} is a zone of its own, which fits
     * only if each other server is one too.
     */
    private static Set<FailureDomain> findMismatchedDomains(Collection<ChunkServerRecord> servers) {
        List<FailureDomain> configuredDomains = servers.stream()
                .filter(ZoneLevels::hasConfiguredDomain)
                .map(ZoneLevels::parseDomain)
                .toList();
        if (configuredDomains.isEmpty() || configuredDomains.size() < MIN_CONFIGURED_SHARE * servers.size()) {
            return Set.of();
        }
        List<FailureDomain> referenceDomains =
                removeOutlier(configuredDomains.stream().collect(groupingBy(FailureDomain::getDepth)).values().stream()
                        .max(Comparator.<List<FailureDomain>>comparingInt(List::size)
                                .thenComparingInt(domains -> domains.getFirst().getDepth()))
                        .orElseThrow());
        int depth = computeBranchDepth(referenceDomains);
        Set<FailureDomain> zones = referenceDomains.stream()
                .map(domain -> domain.getAncestor(depth))
                .collect(toSet());
        boolean isNested = hasRacksInZones(referenceDomains);
        boolean isOneZonePerServer = depth == 1 && zones.size() == configuredDomains.size();
        Set<FailureDomain> otherSites = findOtherSites(configuredDomains, zones);
        Set<FailureDomain> mismatchedDomains = new HashSet<>();
        for (ChunkServerRecord server : servers) {
            FailureDomain domain = parseDomain(server);
            if (zones.size() > 1
                    && !zones.contains(domain.getAncestor(depth))
                    && (isNested || !(hasConfiguredDomain(server) || isOneZonePerServer))
                    && !otherSites.contains(domain.getAncestor(1))) {
                mismatchedDomains.add(domain);
            }
        }
        return mismatchedDomains;
    }

    /** Returns the outermost levels that several nested domains share, and whose names occur in none of {@code zones}. */
    private static Set<FailureDomain> findOtherSites(List<FailureDomain> domains, Set<FailureDomain> zones) {
        Set<String> knownNames = zones.stream()
                .flatMap(zone -> Splitter.on('/').splitToStream(zone.toString()))
                .collect(toSet());
        Multiset<FailureDomain> sites = domains.stream()
                .filter(domain -> domain.getDepth() > 1)
                .map(domain -> domain.getAncestor(1))
                .collect(toImmutableMultiset());
        return sites.elementSet().stream()
                .filter(site -> sites.count(site) > 1 && !knownNames.contains(site.toString()))
                .collect(toSet());
    }

    /** Removes the one server whose outer levels, as after a typing error, would merge the others' zones of racks into one. */
    private static List<FailureDomain> removeOutlier(List<FailureDomain> domains) {
        int depth = computeBranchDepth(domains);
        Map<FailureDomain, List<FailureDomain>> domainsByZone =
                domains.stream().collect(groupingBy(domain -> domain.getAncestor(depth)));
        return domainsByZone.values().stream()
                .filter(zoneDomains -> zoneDomains.size() == domains.size() - 1 && hasRacksInZones(zoneDomains))
                .findAny()
                .orElse(domains);
    }

    /** Requires {@code domains} of equal depth. */
    private static boolean hasRacksInZones(List<FailureDomain> domains) {
        return domains.getFirst().getDepth() > computeBranchDepth(domains);
    }

    /** The default of {@code failure.domain} is the server's name. */
    private static boolean hasConfiguredDomain(ChunkServerRecord server) {
        return !server.getFailureDomain().equals(server.getName());
    }

    private static FailureDomain parseDomain(ChunkServerRecord server) {
        return FailureDomain.parse(server.getFailureDomain());
    }
}
