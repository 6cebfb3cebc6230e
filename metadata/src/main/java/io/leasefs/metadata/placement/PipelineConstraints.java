package io.leasefs.metadata.placement;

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
import java.util.function.LongFunction;

/** Ranks the servers for one writer's next pipeline. Each penalty outweighs all lower ones together. */
final class PipelineConstraints {
    private static final int CUT_OFF_PENALTY = 1024;
    private static final int HUNG_PENALTY = 512;
    private static final int SUSPECT_PENALTY = 256;
    private static final int DOMAIN_WITH_SILENT_SERVERS_PENALTY = 128;
    private static final int DOMAIN_IN_PIPELINE_PENALTY = 64;
    private static final int DOMAIN_WITH_ONE_SILENT_SERVER_PENALTY = 32;
    private static final int SLOW_PENALTY = 16;
    private static final int SERVER_IN_ALL_PIPELINES_PENALTY = 8;
    private static final int SERVER_IN_LAST_PIPELINE_PENALTY = 4;
    private static final int DOMAIN_IN_ALL_PIPELINES_PENALTY = 2;
    private static final int DOMAIN_IN_LAST_PIPELINE_PENALTY = 1;

    private final LongSet suspectIds;
    private final Map<String, Integer> penaltiesBySilentDomain = new HashMap<>();
    private final LongList lastPipelineIds = new LongArrayList();
    private final List<String> lastPipelineDomains = new ArrayList<>();
    private final LongList commonIds = new LongArrayList();
    private final List<String> commonDomains = new ArrayList<>();

    /** @param domainLookup returns the failure domain of a storage id, or the empty string */
    PipelineConstraints(AllocatePipeline request, LongFunction<String> domainLookup) {
        suspectIds = new LongOpenHashSet(request.getSuspectStorageIdsList());
        for (long storageId : Set.copyOf(request.getSilentStorageIdsList())) {
            penaltiesBySilentDomain.merge(
                    domainLookup.apply(storageId),
                    DOMAIN_WITH_ONE_SILENT_SERVER_PENALTY,
                    (_, _) -> DOMAIN_WITH_SILENT_SERVERS_PENALTY);
        }
        boolean isFirst = true;
        for (Pipeline pipeline : request.getOpenPipelinesList()) {
            lastPipelineIds.clear();
            lastPipelineDomains.clear();
            int memberCount = Math.min(pipeline.getMembersCount(), Protocols.REPLICA_COUNT);
            for (ServerEndpoint member : pipeline.getMembersList().subList(0, memberCount)) {
                lastPipelineIds.add(member.getStorageId());
                lastPipelineDomains.add(domainLookup.apply(member.getStorageId()));
            }
            if (isFirst) {
                commonIds.addAll(lastPipelineIds);
                commonDomains.addAll(lastPipelineDomains);
                isFirst = false;
            } else {
                commonIds.retainAll(lastPipelineIds);
                commonDomains.retainAll(lastPipelineDomains);
            }
        }
    }

    /** Returns the penalty for adding {@code candidate} to the {@code members} selected so far. */
    int computePenalty(PlacementCandidate candidate, List<? extends PlacementCandidate> members) {
        long storageId = candidate.getStorageId();
        int penalty = 0;
        for (PlacementCandidate member : members) {
            if (member.getStorageId() == storageId) {
                return CandidatePool.EXCLUDED;
            }
            if (member.getFailureDomain().equals(candidate.getFailureDomain())) {
                penalty = DOMAIN_IN_PIPELINE_PENALTY;
            }
        }
        return penalty
                + penaltiesBySilentDomain.getOrDefault(candidate.getFailureDomain(), 0)
                + (candidate.isCutOff() ? CUT_OFF_PENALTY : 0)
                + (candidate.isHung() ? HUNG_PENALTY : 0)
                + (candidate.isSlow() ? SLOW_PENALTY : 0)
                + (suspectIds.contains(storageId) ? SUSPECT_PENALTY : 0)
                + (commonIds.contains(storageId) ? SERVER_IN_ALL_PIPELINES_PENALTY : 0)
                + (lastPipelineIds.contains(storageId) ? SERVER_IN_LAST_PIPELINE_PENALTY : 0)
                + (commonDomains.contains(candidate.getFailureDomain()) ? DOMAIN_IN_ALL_PIPELINES_PENALTY : 0)
                + (lastPipelineDomains.contains(candidate.getFailureDomain()) ? DOMAIN_IN_LAST_PIPELINE_PENALTY : 0);
    }
}
