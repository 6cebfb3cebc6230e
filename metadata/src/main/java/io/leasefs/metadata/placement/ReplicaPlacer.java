package io.leasefs.metadata.placement;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterables;
import io.leasefs.protocol.FailureDomain;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.wire.AllocatePipeline;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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

    /** A move never goes to a server whose available fraction is lower than the source's by this much. */
    public static final double TOLERATED_FILL_DIFFERENCE = 0.05;

    private static final int RELOCATION_SAMPLE_COUNT = 8;

    /** Outweighs every spread penalty. */
    private static final int SUSPECT_TARGET_PENALTY = 1 << 24;

    private final Topology topology;
    private final CandidatePool<C> pool;
    private final SuccessorRings<C> successorRings;
    private final List<C> candidates;
    private final Map<Long, C> candidatesById = new HashMap<>();

    /** Null in a cluster that is too small for replica sets, and until they are first computed. */
    private final @Nullable SetPlacer<C> setPlacer;

    /** The copy of one replica to {@code target}, after which {@code source} holds the surplus one. */
    public record Move<C>(C source, C target) {}

    /** @param candidates the servers that can store a new replica now */
    public ReplicaPlacer(List<C> candidates, Topology topology, @Nullable ReplicaSets sets) {
        this.topology = topology;
        this.candidates = candidates;
        candidates.forEach(candidate -> candidatesById.put(candidate.getStorageId(), candidate));
        pool = new CandidatePool<>(candidates, topology);
        successorRings = new SuccessorRings<>(candidates);
        setPlacer = sets == null ? null : new SetPlacer<>(sets, candidates);
    }

    public boolean usesReplicaSets() {
        return setPlacer != null;
    }

    public boolean canPlacePipeline() {
        return candidates.size() >= Protocols.REPLICA_COUNT;
    }

    /** Returns whether a new pipeline need not be {@linkplain Topology#isConcentrated concentrated}. */
    public boolean canSpreadPipeline() {
        return canPlacePipeline()
                && topology.canSpread(candidates.stream()
                        .filter(candidate -> !candidate.isHung() && !candidate.isCutOff())
                        .map(PlacementCandidate::getFailureDomain)
                        .toList());
    }

    public boolean hasCandidateOtherThan(C server) {
        return candidates.stream().anyMatch(candidate -> !candidate.equals(server));
    }

    /** Returns the head, middle and tail of a writer's next pipeline. Requires {@link #canPlacePipeline}. */
    public List<C> placePipeline(AllocatePipeline request, long wallClockMillis, RandomGenerator random) {
        // With two zones left, a pipeline that spans both can omit neither, and the search for one would be exhaustive.
        boolean ignoresOmittedZone = !request.getOmittedZone().isEmpty()
                && topology.hasSetsInAllZones()
                && pool.getZoneCount() < Protocols.REPLICA_COUNT;
        var constraints = new PipelineConstraints(
                SilentServers.limitToOneZone(
                        ignoresOmittedZone
                                ? request.toBuilder().clearOmittedZone().build()
                                : request,
                        topology,
                        pool.getZoneCount()),
                topology,
                isWriterCongested(request));
        return setPlacer == null
                ? placeOnAnyServers(request, constraints, wallClockMillis, random)
                : placeOnSet(setPlacer, request, constraints, wallClockMillis, random);
    }

    /** A writer that finds running servers silent in every zone has learned nothing about any zone. */
    private boolean isWriterCongested(AllocatePipeline request) {
        return request.getSilentStorageIdsCount() > 1
                && request.getSilentStorageIdsList().stream()
                                .filter(candidatesById::containsKey)
                                .map(storageId -> topology.getZone(topology.getDomain(storageId)))
                                .filter(zone -> !topology.isMismatched(zone))
                                .distinct()
                                .count()
                        >= Math.max(2, pool.getZoneCount());
    }

    /** Takes a set of a lightly loaded server, and substitutes for the members that the writer cannot use. */
    private List<C> placeOnSet(
            SetPlacer<C> sets,
            AllocatePipeline request,
            PipelineConstraints constraints,
            long wallClockMillis,
            RandomGenerator random) {
        List<C> preferredMembers = new ArrayList<>(0);
        for (long storageId : Iterables.limit(request.getPreferredStorageIdsList(), Protocols.REPLICA_COUNT)) {
            C member = candidatesById.get(storageId);
            if (member != null
                    && constraints.computeServerPenalty(member) == 0
                    && !isClearlyFuller(member, candidates.get(random.nextInt(candidates.size())))) {
                preferredMembers.add(member);
            }
        }
        if (sets.containsSet(preferredMembers)) {
            return preferredMembers;
        }
        C anchor = requireNonNull(pool.selectCandidate(
                random,
                candidate -> constraints.computeServerPenalty(candidate)
                        | (sets.isInAnySet(candidate) ? 0 : PipelineConstraints.PREFERENCE_PENALTIES)));
        List<C> members = sets.selectMembers(
                anchor, constraints, constraints.computeMinSetPenalty(pool.getZoneCount()), wallClockMillis, random);
        ToIntFunction<C> penaltyFunction = candidate -> constraints.computePenalty(candidate, members);
        while (members.size() < Protocols.REPLICA_COUNT) {
            C anyMember = requireNonNull(pool.selectCandidate(
                    random, penaltyFunction, constraints.computeMinMemberPenalty(pool.getZoneCount(), members.size())));
            int maxPenalty = penaltyFunction.applyAsInt(anyMember) | PipelineConstraints.PREFERENCE_PENALTIES;
            C substitute = members.isEmpty()
                    ? null
                    : sets.findSubstitute(members, candidate -> penaltyFunction.applyAsInt(candidate) <= maxPenalty);
            members.add(requireNonNullElse(substitute, anyMember));
        }
        return members;
    }

    /** A series of files would otherwise inherit its servers until they are full. */
    private static boolean isClearlyFuller(PlacementCandidate preferred, PlacementCandidate other) {
        return preferred.getAvailableFraction() < other.getAvailableFraction() - TOLERATED_FILL_DIFFERENCE;
    }

    private List<C> placeOnAnyServers(
            AllocatePipeline request, PipelineConstraints constraints, long wallClockMillis, RandomGenerator random) {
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
                member = preferred != null
                                && !isClearlyFuller(preferred, member)
                                && penaltyFunction.applyAsInt(preferred) <= penaltyFunction.applyAsInt(member)
                        ? preferred
                        : member;
            }
            members.add(member);
        }
        return members;
    }

    /**
     * Returns an allowed server for one more replica. In order of priority it avoids suspects, the failure domains of
     * {@code holders}, servers outside their replica sets, and busy servers.
     */
    public @Nullable C placeCopy(
            List<C> holders,
            Predicate<C> isAllowed,
            Predicate<C> isSuspect,
            Predicate<C> isBusy,
            RandomGenerator random) {
        int spreadPenalty = topology.computeRequiredSpreadPenalty(holders);
        ToIntFunction<C> penaltyFunction = candidate -> {
            if (holders.contains(candidate)
                    || candidate.isHung()
                    || !addsRedundancy(holders, candidate)
                    || !isAllowed.test(candidate)) {
                return CandidatePool.EXCLUDED;
            }
            return (isSuspect.test(candidate) || candidate.isCutOff() ? SUSPECT_TARGET_PENALTY : 0)
                    + 2
                            * Math.max(
                                    0,
                                    topology.computeRequiredSpreadPenalty(addHolder(holders, candidate))
                                            - spreadPenalty)
                    + (isBusy.test(candidate) || candidate.isSlow() ? 1 : 0);
        };
        C anyTarget = pool.selectCandidate(random, penaltyFunction);
        if (setPlacer == null || holders.isEmpty()) {
            return anyTarget;
        }
        int maxPenalty = anyTarget == null ? CandidatePool.EXCLUDED - 1 : penaltyFunction.applyAsInt(anyTarget) | 1;
        C target = setPlacer.selectCopyTarget(
                holders,
                candidate -> !candidate.isSlow() && penaltyFunction.applyAsInt(candidate) <= maxPenalty,
                isBusy,
                random);
        return target == null ? anyTarget : target;
    }

    /** A fourth replica must be in another zone than the first three, or in another rack if those share one. */
    private boolean addsRedundancy(List<C> holders, C candidate) {
        FailureDomain domain = candidate.getFailureDomain();
        return holders.size() < Protocols.REPLICA_COUNT
                || topology.countMissingDomains(addHolder(holders, candidate)) < topology.countMissingDomains(holders)
                || (Topology.countInRack(holders, domain) == 0
                        && Topology.countInRack(holders, holders.getFirst().getFailureDomain()) == holders.size());
    }

    /** Returns whether a copy to {@code target} makes {@code source} the surplus holder, so no domain is given up. */
    public boolean allowsMove(List<C> holders, C source, C target) {
        return !holders.contains(target)
                && selectSurplusHolder(addHolder(holders, target), source).equals(source);
    }

    /**
     * Returns the holder without which the others are spread best, and if possible are a replica set. Among those it is
     * {@code moveSource}, or else the one with the least space.
     */
    public C selectSurplusHolder(List<C> holders, @Nullable C moveSource) {
        return holders.stream()
                .min(Comparator.<C>comparingInt(
                                holder -> topology.computeSpreadPenalty(listOtherHolders(holders, holder)))
                        .thenComparing(holder ->
                                setPlacer != null && !setPlacer.containsSet(listOtherHolders(holders, holder)))
                        .thenComparingInt(holder -> Topology.countSharedLevels(listOtherHolders(holders, holder)))
                        .thenComparing(holder -> !holder.equals(moveSource))
                        .thenComparingDouble(PlacementCandidate::getAvailableFraction))
                .orElseThrow();
    }

    /** Returns whether {@link #isMisplaced} can be true. */
    public boolean canMisplace() {
        return setPlacer != null || topology.requiresDistinctZones();
    }

    /** Returns whether three {@code holders} are no replica set or, in a cluster without sets, share a zone needlessly. */
    public boolean isMisplaced(List<C> holders) {
        return setPlacer == null
                ? topology.requiresDistinctZones() && topology.computeSpreadPenalty(holders) > 0
                : !setPlacer.containsSet(holders);
    }

    /**
     * Returns the next of at most two moves that correct a {@linkplain #isMisplaced misplaced} chunk, or null if it must
     * wait. A move that does not spread the chunk more widely never goes to a clearly fuller server.
     */
    public @Nullable Move<C> planRelocation(List<C> holders, RandomGenerator random) {
        List<Move<C>> moves = new ArrayList<>();
        if (setPlacer != null
                && holders.stream().noneMatch(holder -> setPlacer.hasPartner(listOtherHolders(holders, holder)))) {
            C keptHolder = holders.get(random.nextInt(holders.size()));
            List<C> partners = setPlacer.listPartners(List.of(keptHolder));
            Collections.shuffle(partners, random);
            for (C partner : Iterables.limit(partners, RELOCATION_SAMPLE_COUNT)) {
                listOtherHolders(holders, keptHolder).forEach(source -> moves.add(new Move<>(source, partner)));
            }
        } else {
            for (C source : holders) {
                List<C> others = listOtherHolders(holders, source);
                Iterable<C> targets = setPlacer == null
                        ? Optional.ofNullable(placeCopy(
                                        others, server -> !server.equals(source), _ -> false, _ -> false, random))
                                .stream()
                                .toList()
                        : setPlacer.listPartners(others);
                targets.forEach(target -> moves.add(new Move<>(source, target)));
            }
        }
        return moves.stream()
                .filter(move -> isUsefulRelocation(holders, move))
                .max(Comparator.comparingDouble(ReplicaPlacer::computeSpaceGain))
                .orElse(null);
    }

    private boolean isUsefulRelocation(List<C> holders, Move<C> move) {
        if (move.target.isHung()
                || move.target.isSlow()
                || move.target.isCutOff()
                || move.target.isUnstable()
                || !allowsMove(holders, move.source, move.target)) {
            return false;
        }
        List<C> nextHolders = addHolder(listOtherHolders(holders, move.source), move.target);
        return topology.computeSpreadPenalty(nextHolders) < topology.computeSpreadPenalty(holders)
                || (setPlacer != null && computeSpaceGain(move) > -TOLERATED_FILL_DIFFERENCE);
    }

    private static double computeSpaceGain(Move<? extends PlacementCandidate> move) {
        return move.target.getAvailableFraction() - move.source.getAvailableFraction();
    }

    private static <C> List<C> addHolder(List<C> holders, C holder) {
        List<C> nextHolders = new ArrayList<>(holders);
        nextHolders.add(holder);
        return nextHolders;
    }

    static <C> List<C> listOtherHolders(List<C> holders, C holder) {
        List<C> others = new ArrayList<>(holders);
        others.remove(holder);
        return others;
    }
}
