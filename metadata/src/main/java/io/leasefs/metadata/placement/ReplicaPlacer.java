package io.leasefs.metadata.placement;

import static java.util.Objects.requireNonNull;

import io.leasefs.protocol.FailureDomain;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.wire.AllocatePipeline;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

    /** Outweighs every spread penalty. */
    private static final int SUSPECT_TARGET_PENALTY = 1 << 24;

    private final Topology topology;
    private final CandidatePool<C> pool;
    private final SuccessorRings<C> successorRings;
    private final List<C> candidates;
    private final Map<Long, C> candidatesById = new HashMap<>();

    /** @param candidates the servers that can store a new replica now */
    public ReplicaPlacer(List<C> candidates, Topology topology) {
        this.topology = topology;
        this.candidates = candidates;
        candidates.forEach(candidate -> candidatesById.put(candidate.getStorageId(), candidate));
        pool = new CandidatePool<>(candidates, topology);
        successorRings = new SuccessorRings<>(candidates);
    }

    public boolean canPlacePipeline() {
        return candidates.size() >= Protocols.REPLICA_COUNT;
    }

    public boolean hasCandidateOtherThan(C server) {
        return candidates.stream().anyMatch(candidate -> !candidate.equals(server));
    }

    /** Returns the head, middle and tail of a writer's next pipeline. Requires {@link #canPlacePipeline}. */
    public List<C> placePipeline(AllocatePipeline request, long wallClockMillis, RandomGenerator random) {
        var constraints = new PipelineConstraints(request, topology);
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
        int spreadPenalty = topology.computeSpreadPenalty(holders);
        return pool.selectCandidate(random, candidate -> {
            if (holders.contains(candidate)
                    || candidate.isHung()
                    || !addsRedundancy(holders, candidate)
                    || !isAllowed.test(candidate)) {
                return CandidatePool.EXCLUDED;
            }
            return (isSuspect.test(candidate) || candidate.isCutOff() ? SUSPECT_TARGET_PENALTY : 0)
                    + 2 * Math.max(0, topology.computeSpreadPenalty(addHolder(holders, candidate)) - spreadPenalty)
                    + (isBusy.test(candidate) || candidate.isSlow() ? 1 : 0);
        });
    }

    /** A fourth replica must be in another zone than the first three, or in another rack if those share one. */
    private boolean addsRedundancy(List<C> holders, C candidate) {
        FailureDomain domain = candidate.getFailureDomain();
        return holders.size() < Protocols.REPLICA_COUNT
                || topology.countInZone(holders, domain) < holders.size()
                || (Topology.countInRack(holders, domain) == 0
                        && Topology.countInRack(holders, holders.getFirst().getFailureDomain()) == holders.size());
    }

    /** Returns whether a copy to {@code target} makes {@code source} the surplus holder, so no domain is given up. */
    public boolean allowsMove(List<C> holders, C source, C target) {
        return !holders.contains(target)
                && selectSurplusHolder(addHolder(holders, target), source).equals(source);
    }

    /** Returns the holder without which the others are spread best: {@code moveSource}, or else the one with the least space. */
    public C selectSurplusHolder(List<C> holders, @Nullable C moveSource) {
        return holders.stream()
                .min(Comparator.<C>comparingInt(
                                holder -> topology.computeSpreadPenalty(listOtherHolders(holders, holder)))
                        .thenComparing(holder -> !holder.equals(moveSource))
                        .thenComparingDouble(PlacementCandidate::getAvailableFraction))
                .orElseThrow();
    }

    private static <C> List<C> addHolder(List<C> holders, C holder) {
        List<C> nextHolders = new ArrayList<>(holders);
        nextHolders.add(holder);
        return nextHolders;
    }

    private static <C> List<C> listOtherHolders(List<C> holders, C holder) {
        List<C> others = new ArrayList<>(holders);
        others.remove(holder);
        return others;
    }
}
