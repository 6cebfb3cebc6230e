package io.leasefs.metadata.placement;

import io.leasefs.protocol.FailureDomain;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A fixed set of servers, from which one is selected in time that does not depend on their number.
 *
 * <p>A selection takes the lowest penalty among at most {@value #MAX_SAMPLE_COUNT} random samples, and stops at the
 * second server without a penalty. Load and free space break ties, so this is a choice of two: it evens out load
 * without sending every request between two heartbeats to one server. Samples are uniform over the disks at
 * first and then over the racks and the zones in turn, which finds a small domain beside a large one. A pool with at most
 * {@value #MAX_SAMPLE_COUNT} servers is sampled without replacement, so its result has the lowest penalty of all.
 */
final class CandidatePool<C extends PlacementCandidate> {
    /** The penalty of a server that must not be selected. */
    static final int EXCLUDED = Integer.MAX_VALUE;

    private static final int MAX_SAMPLE_COUNT = 64;
    private static final int UNIFORM_SAMPLE_COUNT = 24;
    private static final double MIN_AVAILABLE_FRACTION = 0.001;

    private final List<C> candidates;
    private final List<List<C>> racks;
    private final List<List<C>> zones;
    private final int zoneCount;
    private final int maxDiskCount;

    CandidatePool(List<C> candidates, Topology topology) {
        this.candidates = new ArrayList<>(candidates);
        maxDiskCount = candidates.stream()
                .mapToInt(PlacementCandidate::getDiskCount)
                .max()
                .orElse(1);
        racks = groupCandidates(PlacementCandidate::getFailureDomain);
        zones = groupCandidates(candidate -> topology.getSpreadDomain(candidate.getFailureDomain()));
        zoneCount = (int) racks.stream()
                .map(rack -> rack.getFirst().getFailureDomain())
                .filter(rack -> !topology.isMismatched(rack))
                .map(topology::getZone)
                .distinct()
                .count();
    }

    int getZoneCount() {
        return zoneCount;
    }

    private List<List<C>> groupCandidates(Function<C, FailureDomain> domainFunction) {
        return List.copyOf(candidates.stream()
                .collect(Collectors.groupingBy(domainFunction, LinkedHashMap::new, Collectors.toList()))
                .values());
    }

    /** Returns a server with a low penalty, or null if every sampled server is {@link #EXCLUDED}. */
    @Nullable
    C selectCandidate(RandomGenerator random, ToIntFunction<C> penaltyFunction) {
        return selectCandidate(random, penaltyFunction, 0);
    }

    /** Like {@link #selectCandidate(RandomGenerator, ToIntFunction)}, if no server can have less than {@code minPenalty}. */
    @Nullable
    C selectCandidate(RandomGenerator random, ToIntFunction<C> penaltyFunction, int minPenalty) {
        C best = null;
        int bestPenalty = EXCLUDED;
        int minPenaltyCount = 0;
        int sampleCount = Math.min(candidates.size(), MAX_SAMPLE_COUNT);
        for (int sampleIndex = 0; sampleIndex < sampleCount && minPenaltyCount < 2; sampleIndex++) {
            C candidate = sampleCandidate(random, sampleIndex);
            int penalty = penaltyFunction.applyAsInt(candidate);
            if (penalty <= minPenalty) {
                minPenaltyCount++;
            }
            if (penalty < bestPenalty
                    || (best != null && penalty == bestPenalty && computeCost(candidate) < computeCost(best))) {
                best = candidate;
                bestPenalty = penalty;
            }
        }
        return best;
    }

    private C sampleCandidate(RandomGenerator random, int sampleIndex) {
        if (candidates.size() <= MAX_SAMPLE_COUNT) {
            // One step of a Fisher-Yates shuffle.
            Collections.swap(candidates, sampleIndex, drawIndex(random, candidates, sampleIndex));
            return candidates.get(sampleIndex);
        }
        List<List<C>> domains = sampleIndex % 2 == 0 ? racks : zones;
        List<C> group = sampleIndex < UNIFORM_SAMPLE_COUNT ? candidates : domains.get(random.nextInt(domains.size()));
        return group.get(drawIndex(random, group, 0));
    }

    /** Draws an index from {@code startIndex} on, in proportion to the servers' disks, by rejection sampling. */
    private int drawIndex(RandomGenerator random, List<C> group, int startIndex) {
        while (true) {
            int index = random.nextInt(startIndex, group.size());
            int diskCount = group.get(index).getDiskCount();
            if (diskCount >= maxDiskCount || random.nextInt(maxDiskCount) < diskCount) {
                return index;
            }
        }
    }

    static double computeCost(PlacementCandidate candidate) {
        return (candidate.getWriteLoad() + 1.0) / Math.max(candidate.getAvailableFraction(), MIN_AVAILABLE_FRACTION);
    }
}
