package io.leasefs.metadata.placement;

import io.leasefs.protocol.FailureDomain;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.wire.AllocatePipeline;
import io.leasefs.protocol.wire.Pipeline;
import io.leasefs.protocol.wire.ServerEndpoint;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Ranks the servers for one writer's next pipeline. Each penalty outweighs all lower ones together. */
final class PipelineConstraints {
    /** The penalties that only keep a writer's pipelines apart. They never justify leaving a replica set. */
    static final int PREFERENCE_PENALTIES = (1 << 4) - 1;

    /** Ranks a member of a replica set that cannot store a new replica. */
    static final int ABSENT_PENALTY = 1 << 18;

    private static final int CUT_OFF_PENALTY = 1 << 17;
    private static final int HUNG_PENALTY = 1 << 16;
    private static final int ONE_ZONE_WHILE_CONGESTED_PENALTY = 1 << 15;
    private static final int SUSPECT_PENALTY = 1 << 14;
    private static final int RACK_WITH_SILENT_SERVERS_PENALTY = 1 << 13;
    private static final int ZONE_WITH_SILENT_RACKS_PENALTY = 1 << 12;
    private static final int ONE_ZONE_PENALTY = 1 << 11;
    private static final int OMITTED_ZONE_PENALTY = 1 << 10;
    private static final int UNSTABLE_PENALTY = 1 << 9;
    private static final int RACK_IN_PIPELINE_PENALTY = 1 << 8;
    private static final int RACK_WITH_ONE_SILENT_SERVER_PENALTY = 1 << 7;
    private static final int ZONE_WITH_ONE_SILENT_RACK_PENALTY = 1 << 6;
    private static final int SLOW_PENALTY = 1 << 5;
    private static final int ZONE_IN_PIPELINE_PENALTY = 1 << 4;
    private static final int SERVER_IN_ALL_PIPELINES_PENALTY = 1 << 3;
    private static final int SERVER_IN_LAST_PIPELINE_PENALTY = 1 << 2;
    private static final int RACK_IN_ALL_PIPELINES_PENALTY = 1 << 1;
    private static final int RACK_IN_LAST_PIPELINE_PENALTY = 1;

    private final Topology topology;
    private final int oneZonePenalty;
    private final LongSet suspectIds;
    private final @Nullable FailureDomain omittedZone;
    private final Map<FailureDomain, Integer> penaltiesBySilentRack = new HashMap<>();
    private final Map<FailureDomain, Integer> penaltiesBySilentZone = new HashMap<>();
    private final LongList lastPipelineIds = new LongArrayList();
    private final List<FailureDomain> lastPipelineRacks = new ArrayList<>();
    private final LongList commonIds = new LongArrayList();
    private final List<FailureDomain> commonRacks = new ArrayList<>();

    /** @param isWriterCongested whether the writer's suspects do not justify a chunk in one zone */
    PipelineConstraints(AllocatePipeline request, Topology topology, boolean isWriterCongested) {
        this.topology = topology;
        oneZonePenalty = isWriterCongested ? ONE_ZONE_WHILE_CONGESTED_PENALTY : ONE_ZONE_PENALTY;
        suspectIds = new LongOpenHashSet(request.getSuspectStorageIdsList());
        omittedZone = request.getOmittedZone().isEmpty() ? null : FailureDomain.parse(request.getOmittedZone());
        for (long storageId : Set.copyOf(request.getSilentStorageIdsList())) {
            penaltiesBySilentRack.merge(
                    topology.getDomain(storageId),
                    RACK_WITH_ONE_SILENT_SERVER_PENALTY,
                    (_, _) -> RACK_WITH_SILENT_SERVERS_PENALTY);
        }
        if (topology.hasNestedDomains()) {
            for (FailureDomain rack : penaltiesBySilentRack.keySet()) {
                penaltiesBySilentZone.merge(
                        topology.getZone(rack),
                        ZONE_WITH_ONE_SILENT_RACK_PENALTY,
                        (_, _) -> ZONE_WITH_SILENT_RACKS_PENALTY);
            }
        }
        boolean isFirst = true;
        for (Pipeline pipeline : request.getOpenPipelinesList()) {
            lastPipelineIds.clear();
            lastPipelineRacks.clear();
            int memberCount = Math.min(pipeline.getMembersCount(), Protocols.REPLICA_COUNT);
            for (ServerEndpoint member : pipeline.getMembersList().subList(0, memberCount)) {
                lastPipelineIds.add(member.getStorageId());
                lastPipelineRacks.add(topology.getDomain(member.getStorageId()));
            }
            if (isFirst) {
                commonIds.addAll(lastPipelineIds);
                commonRacks.addAll(lastPipelineRacks);
                isFirst = false;
            } else {
                commonIds.retainAll(lastPipelineIds);
                commonRacks.retainAll(lastPipelineRacks);
            }
        }
    }

    /** Returns the penalty for adding {@code candidate} to the {@code members} selected so far. */
    int computePenalty(PlacementCandidate candidate, List<? extends PlacementCandidate> members) {
        if (members.contains(candidate)) {
            return CandidatePool.EXCLUDED;
        }
        FailureDomain rack = candidate.getFailureDomain();
        boolean sharesZone = topology.requiresDistinctZones() && !topology.addsZone(members, rack);
        return computeServerPenalty(candidate)
                + (topology.completesOneZone(members, rack) ? oneZonePenalty : 0)
                + (Topology.countInRack(members, rack) > 0 ? RACK_IN_PIPELINE_PENALTY : 0)
                + (sharesZone ? ZONE_IN_PIPELINE_PENALTY : 0);
    }

    /** Returns the penalty that every replica set has, if only {@code usableZoneCount} zones have a candidate. */
    int computeMinSetPenalty(int usableZoneCount) {
        if (!topology.hasSetsInAllZones()) {
            return 0;
        }
        if (usableZoneCount < Protocols.REPLICA_COUNT) {
            return (Protocols.REPLICA_COUNT - usableZoneCount) * ABSENT_PENALTY;
        }
        return omittedZone == null ? 0 : OMITTED_ZONE_PENALTY;
    }

    /** Returns the penalty that every further member has once {@code memberCount} are selected, likewise. */
    int computeMinMemberPenalty(int usableZoneCount, int memberCount) {
        int allowedZoneCount = usableZoneCount - (omittedZone == null ? 0 : 1);
        return topology.hasSetsInAllZones()
                        && memberCount >= Protocols.REPLICA_COUNT - 1
                        && allowedZoneCount < Protocols.REPLICA_COUNT
                ? ZONE_IN_PIPELINE_PENALTY
                : 0;
    }

    /** Returns the part of the penalty that does not depend on the other members. */
    int computeServerPenalty(PlacementCandidate candidate) {
        long storageId = candidate.getStorageId();
        FailureDomain rack = candidate.getFailureDomain();
        int silencePenalty = penaltiesBySilentRack.isEmpty()
                ? 0
                : penaltiesBySilentRack.getOrDefault(rack, 0)
                        + penaltiesBySilentZone.getOrDefault(topology.getZone(rack), 0);
        return silencePenalty
                + (candidate.isCutOff() ? CUT_OFF_PENALTY : 0)
                + (candidate.isHung() ? HUNG_PENALTY : 0)
                + (candidate.isUnstable() ? UNSTABLE_PENALTY : 0)
                + (candidate.isSlow() || candidate.isOverloaded() ? SLOW_PENALTY : 0)
                + (suspectIds.contains(storageId) ? SUSPECT_PENALTY : 0)
                + (omittedZone != null && omittedZone.contains(rack) ? OMITTED_ZONE_PENALTY : 0)
                + (commonIds.contains(storageId) ? SERVER_IN_ALL_PIPELINES_PENALTY : 0)
                + (lastPipelineIds.contains(storageId) ? SERVER_IN_LAST_PIPELINE_PENALTY : 0)
                + (commonRacks.contains(rack) ? RACK_IN_ALL_PIPELINES_PENALTY : 0)
                + (lastPipelineRacks.contains(rack) ? RACK_IN_LAST_PIPELINE_PENALTY : 0);
    }
}
