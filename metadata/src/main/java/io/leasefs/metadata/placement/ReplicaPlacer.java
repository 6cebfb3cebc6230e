package io.leasefs.metadata.placement;

import static java.util.Objects.requireNonNull;

import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.wire.AllocatePipeline;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The placement policy: which servers get a new replica, and which one gives up a surplus replica. */
public final class ReplicaPlacer<C extends PlacementCandidate> {
    /**
     * Preferred successors are used from this many servers on. In a smaller cluster, most pairs of servers are
     * connected anyway.
     */
    private static final int MIN_SERVERS_FOR_SUCCESSORS = 16;

    /** A preferred successor gives way to a random server whose cost is lower by more than this factor. */
    private static final double MAX_SUCCESSOR_COST_RATIO = 1.5;

    private final CandidatePool<C> pool;
    private final SuccessorRings<C> successorRings;
    private final List<C> candidates;
    private final Map<Long, C> candidatesById = new HashMap<>();

    /** @param candidates the servers that can store a new replica now */
    public ReplicaPlacer(List<C> candidates) {
        this.candidates = candidates;
        candidates.forEach(candidate -> candidatesById.put(candidate.getStorageId(), candidate));
        pool = new CandidatePool<>(candidates);
        successorRings = new SuccessorRings<>(candidates);
    }

    public boolean canPlacePipeline() {
        return candidates.size() >= Protocols.REPLICA_COUNT;
    }

    public boolean hasCandidateOtherThan(C server) {
        return candidates.stream().anyMatch(candidate -> !candidate.equals(server));
    }

    /**
     * Returns the head, middle and tail of a writer's next pipeline. Requires {@link #canPlacePipeline}.
     *
     * @param domainLookup returns the failure domain of a storage id, or the empty string
     */
    public List<C> placePipeline(
            AllocatePipeline request, LongFunction<String> domainLookup, long wallClockMillis, RandomGenerator random) {
        var constraints = new PipelineConstraints(request, domainLookup);
        List<C> members = new ArrayList<>(Protocols.REPLICA_COUNT);
        ToIntFunction<C> penaltyFunction = candidate -> constraints.computePenalty(candidate, members);
        while (members.size() < Protocols.REPLICA_COUNT) {
            // A small pool is searched in full, and a large one cannot yield the two excluded servers in every sample.
            C member = requireNonNull(pool.selectCandidate(random, penaltyFunction));
            if (!members.isEmpty() && candidates.size() >= MIN_SERVERS_FOR_SUCCESSORS) {
                double maxCost = MAX_SUCCESSOR_COST_RATIO * CandidatePool.computeCost(member);
                member = successorRings.listSuccessors(members.getLast(), wallClockMillis).stream()
                        .filter(successor -> penaltyFunction.applyAsInt(successor) == 0
                                && CandidatePool.computeCost(successor) <= maxCost)
                        .min(Comparator.comparingDouble(CandidatePool::computeCost))
                        .orElse(member);
            }
            if (members.size() < request.getPreferredStorageIdsCount()) {
                C preferred = candidatesById.get(request.getPreferredStorageIds(members.size()));
                member =
                        preferred != null && penaltyFunction.applyAsInt(preferred) <= penaltyFunction.applyAsInt(member)
                                ? preferred
                                : member;
            }
            members.add(member);
        }
        return members;
    }

    /**
     * Returns an allowed server for one more replica. In order of priority it avoids suspects, the failure domains of
     * {@code holders}, and busy servers.
     */
    public @Nullable C placeCopy(
            List<C> holders,
            Predicate<C> isAllowed,
            Predicate<C> isSuspect,
            Predicate<C> isBusy,
            RandomGenerator random) {
        return pool.selectCandidate(random, candidate -> {
            if (holders.contains(candidate)
                    || candidate.isHung()
                    || countInDomain(holders, candidate) >= Protocols.REPLICA_COUNT
                    || !isAllowed.test(candidate)) {
                return CandidatePool.EXCLUDED;
            }
            return (isSuspect.test(candidate) || candidate.isCutOff() ? 2 * (holders.size() + 1) : 0)
                    + 2 * countInDomain(holders, candidate)
                    + (isBusy.test(candidate) || candidate.isSlow() ? 1 : 0);
        });
    }

    /** Returns whether a copy to {@code target} makes {@code source} the surplus holder, so no domain is given up. */
    public static <C extends PlacementCandidate> boolean allowsMove(List<C> holders, C source, C target) {
        List<C> nextHolders = new ArrayList<>(holders);
        nextHolders.add(target);
        return !holders.contains(target)
                && selectSurplusHolder(nextHolders, source).equals(source);
    }

    /** Returns a holder in the most crowded failure domain: {@code moveSource}, or else the one with the least space. */
    public static <C extends PlacementCandidate> C selectSurplusHolder(List<C> holders, @Nullable C moveSource) {
        return holders.stream()
                .min(Comparator.<C>comparingInt(holder -> -countInDomain(holders, holder))
                        .thenComparing(holder -> !holder.equals(moveSource))
                        .thenComparingDouble(PlacementCandidate::getAvailableFraction))
                .orElseThrow();
    }

    private static int countInDomain(List<? extends PlacementCandidate> holders, PlacementCandidate candidate) {
        int count = 0;
        for (PlacementCandidate holder : holders) {
            count += holder.getFailureDomain().equals(candidate.getFailureDomain()) ? 1 : 0;
        }
        return count;
    }
}
