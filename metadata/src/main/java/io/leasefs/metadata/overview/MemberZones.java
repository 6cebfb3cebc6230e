package io.leasefs.metadata.overview;

import static io.leasefs.metadata.alert.Alerts.createAlert;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import io.leasefs.metadata.alert.AlertKind;
import io.leasefs.metadata.placement.ZoneLevels;
import io.leasefs.metadata.wire.ChunkServerRecord;
import io.leasefs.protocol.FailureDomain;
import io.leasefs.protocol.wire.Alert;
import io.leasefs.protocol.wire.ClusterStatus;
import io.leasefs.protocol.wire.MetadataServerStatus;
import java.util.List;
import java.util.Optional;

/** Checks that the metadata servers of a cluster with several zones keep a majority without any one of them. */
final class MemberZones {
    private MemberZones() {}

    /** A member that does not answer, or has no {@code failure.domain}, counts for no zone. */
    static Optional<Alert> findAlert(ClusterStatus leader, List<MetadataServerStatus> members) {
        ZoneLevels levels = ZoneLevels.deriveLevels(leader.getStorage().getServersList().stream()
                .map(server -> ChunkServerRecord.newBuilder()
                        .setName(server.getName())
                        .setFailureDomain(server.getFailureDomain())
                        .build())
                .toList());
        List<FailureDomain> racks = leader.getStorage().getServersList().stream()
                .map(server -> FailureDomain.parse(server.getFailureDomain()))
                .filter(rack -> !levels.mismatchedDomains().contains(rack))
                .toList();
        FailureDomain root = FailureDomain.findCommonAncestor(racks);
        List<String> addresses = leader.getServer().getMemberAddressesList();
        Multiset<FailureDomain> zones = LinkedHashMultiset.create();
        for (MetadataServerStatus member : members) {
            FailureDomain domain = FailureDomain.parse(member.getFailureDomain());
            if (addresses.contains(member.getAddress()) && !domain.contains(root)) {
                zones.add(domain.getAncestor(levels.zoneDepth()));
            }
        }
        return zones.entrySet().stream()
                .filter(zone -> 2 * zone.getCount() >= addresses.size()
                        && racks.stream().distinct().count() > 1)
                .findFirst()
                .map(zone -> createAlert(
                        AlertKind.METADATA_MAJORITY_IN_ONE_ZONE,
                        "Zone %s holds %d of the %d metadata servers, so there is no leader while it is cut off."
                                .formatted(zone.getElement(), zone.getCount(), addresses.size()),
                        "Spread the metadata servers over three zones with `leasefs admin set-members`."));
    }
}
