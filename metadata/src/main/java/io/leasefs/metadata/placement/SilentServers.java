package io.leasefs.metadata.placement;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.leasefs.protocol.FailureDomain;
import io.leasefs.protocol.wire.AllocatePipeline;
import java.util.Collections;
import java.util.Comparator;

/**
 * Limits what a writer's silent servers prove. A writer whose own link is congested finds servers silent in every zone that it uses.
 * If that excluded two zones, all replicas of its chunk would be in the third.
 */
final class SilentServers {
    private SilentServers() {}

    /** Unless two zones have none, keeps all silent servers of the zone that has the most, and one of each other zone, which is too few to exclude it. */
    static AllocatePipeline limitToOneZone(AllocatePipeline request, Topology topology, int usableZoneCount) {
        if (request.getSilentStorageIdsCount() == 0) {
            return request;
        }
        SetMultimap<FailureDomain, Long> idsByZone = LinkedHashMultimap.create();
        request.getSilentStorageIdsList()
                .forEach(storageId -> idsByZone.put(topology.getZone(topology.getDomain(storageId)), storageId));
        if (usableZoneCount - idsByZone.keySet().size() >= 2) {
            return request;
        }
        FailureDomain worstZone = Collections.max(
                idsByZone.keySet(),
                Comparator.comparingInt(zone -> idsByZone.get(zone).size()));
        AllocatePipeline.Builder limited = request.toBuilder().clearSilentStorageIds();
        idsByZone
                .asMap()
                .forEach((zone, storageIds) -> storageIds.stream()
                        .limit(zone.equals(worstZone) ? storageIds.size() : 1)
                        .forEach(limited::addSilentStorageIds));
        return limited.build();
    }
}
