package io.leasefs.metadata.placement;

import io.leasefs.protocol.Protocols;
import it.unimi.dsi.fastutil.HashCommon;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Selects servers within the {@link ReplicaSets}, or their substitutes. The {@link ReplicaPlacer} decides which are acceptable. */
final class SetPlacer<C extends PlacementCandidate> {
    /**
     * About this many sets of a server take new pipelines at a time, so that most pipelines reuse connections. Each period
     * replaces a third of them.
     */
    private static final int ACTIVE_SETS_PER_SERVER = 9;

    private static final int PERIODS_PER_TURN = 3;
    private static final long PERIOD_MILLIS = Duration.ofMinutes(5).toMillis();

    /** With more, a new and empty server gets several times the mean load. */
    private static final int CHOICE_COUNT = 2;

    private static final int MAX_SUBSTITUTE_ATTEMPT_COUNT = 32;

    /** Sets that share a server overload it, and a server that has lost a disk is the only partner for all that disk's chunks. */
    private static final int SUBSTITUTES_PER_COPY = 2;

    private final ReplicaSets sets;
    private final int turnsPerCycle;

    /** Null for a server that cannot store a new replica now. */
    private final List<@Nullable C> candidatesByServerIndex;

    SetPlacer(ReplicaSets sets, List<C> candidates) {
        this.sets = sets;
        ReplicaSets.Layout layout = sets.getLayout();
        int setsPerServer =
                layout.setCount() * layout.setSize() / layout.members().size();
        turnsPerCycle = Math.max(1, setsPerServer / ACTIVE_SETS_PER_SERVER);
        candidatesByServerIndex =
                new ArrayList<>(Collections.nCopies(layout.members().size(), null));
        for (C candidate : candidates) {
            int serverIndex = sets.findServerIndex(candidate.getStorageId());
            if (serverIndex >= 0) {
                candidatesByServerIndex.set(serverIndex, candidate);
            }
        }
    }

    /** Returns false for a server that has just joined, or has drawn no set because it has few disks. */
    boolean isInAnySet(C server) {
        return sets.getSetIndexes(server.getStorageId()).length > 0;
    }

    boolean containsSet(List<C> servers) {
        return sets.containsSet(servers);
    }

    /**
     * Returns the members of the best set that contains {@code anchor}, without those that a writer should not use. The
     * best set has the lowest penalty, is active, and has the least loaded busiest member. No set can have less than {@code minPenalty}.
     */
    List<C> selectMembers(
            C anchor, PipelineConstraints constraints, int minPenalty, long wallClockMillis, RandomGenerator random) {
        int[] setIndexes = sets.getSetIndexes(anchor.getStorageId());
        long period = wallClockMillis / PERIOD_MILLIS;
        int startIndex = random.nextInt(Math.max(1, setIndexes.length));
        int bestSetIndex = -1;
        int bestPenalty = Integer.MAX_VALUE;
        for (int pass = 0; pass < 2 && bestPenalty > minPenalty; pass++) {
            double bestCost = 0;
            int minPenaltyCount = 0;
            for (int count = 0; count < setIndexes.length && minPenaltyCount < CHOICE_COUNT; count++) {
                int setIndex = setIndexes[(startIndex + count) % setIndexes.length];
                int penalty = isActive(setIndex, period) == (pass == 0)
                        ? computePenalty(setIndex, constraints)
                        : Integer.MAX_VALUE;
                minPenaltyCount += penalty <= minPenalty ? 1 : 0;
                if (penalty < bestPenalty || (penalty == bestPenalty && bestCost > 0)) {
                    double cost = computeCost(setIndex, anchor);
                    if (penalty < bestPenalty || cost < bestCost) {
                        bestSetIndex = setIndex;
                        bestPenalty = penalty;
                        bestCost = cost;
                    }
                }
            }
        }
        List<C> members = new ArrayList<>(Protocols.REPLICA_COUNT);
        int maxPenalty = constraints.computeServerPenalty(anchor) | PipelineConstraints.PREFERENCE_PENALTIES;
        for (int position = 0; position < Protocols.REPLICA_COUNT && bestSetIndex >= 0; position++) {
            C member = findMember(bestSetIndex, position);
            if (member != null && constraints.computeServerPenalty(member) <= maxPenalty) {
                members.add(member);
            }
        }
        return members;
    }

    /** Each set has one turn per cycle, at a random time. A fixed order would favor the same sets in every cycle. */
    private boolean isActive(int setIndex, long period) {
        int turn = (int) ((period + setIndex % PERIODS_PER_TURN) / PERIODS_PER_TURN);
        long hash = HashCommon.murmurHash3(((long) setIndex << Integer.SIZE) + turn / turnsPerCycle);
        return ((hash >>> Integer.SIZE) * turnsPerCycle) >>> Integer.SIZE == turn % turnsPerCycle;
    }

    private int computePenalty(int setIndex, PipelineConstraints constraints) {
        int penalty = 0;
        for (int position = 0; position < Protocols.REPLICA_COUNT; position++) {
            C member = findMember(setIndex, position);
            penalty += member == null ? PipelineConstraints.ABSENT_PENALTY : constraints.computeServerPenalty(member);
        }
        return penalty;
    }

    private double computeCost(int setIndex, C anchor) {
        double cost = 0;
        for (int position = 0; position < Protocols.REPLICA_COUNT; position++) {
            C member = findMember(setIndex, position);
            if (member != null && !member.equals(anchor)) {
                cost = Math.max(cost, CandidatePool.computeCost(member));
            }
        }
        return cost;
    }

    private @Nullable C findMember(int setIndex, int position) {
        return candidatesByServerIndex.get(sets.getServerIndex(setIndex, position));
    }

    /** Returns the first acceptable substitute for the missing partner of {@code servers}. */
    @Nullable
    C findSubstitute(List<C> servers, Predicate<C> isAcceptable) {
        for (int attempt = 0; attempt < MAX_SUBSTITUTE_ATTEMPT_COUNT; attempt++) {
            C substitute = candidatesByServerIndex.get(sets.findSubstitute(servers, attempt));
            if (substitute != null && isAcceptable.test(substitute)) {
                return substitute;
            }
        }
        return null;
    }

    /**
     * Returns the first free one among the acceptable partners and first substitutes of {@code holders}. If all are busy,
     * it returns one of them, except for a last replica, which may go to any server.
     */
    @Nullable
    C selectCopyTarget(List<C> holders, Predicate<C> isAcceptable, Predicate<C> isBusy, RandomGenerator random) {
        List<C> targets = new ArrayList<>();
        if (holders.size() < Protocols.REPLICA_COUNT) {
            targets.addAll(listPartners(holders));
        } else {
            holders.forEach(holder -> targets.addAll(listPartners(ReplicaPlacer.listOtherHolders(holders, holder))));
        }
        Collections.shuffle(targets, random);
        targets.removeIf(isAcceptable.negate());
        int maxCount = targets.size() + SUBSTITUTES_PER_COPY;
        for (int index = 0; index < maxCount; index++) {
            if (index == targets.size()) {
                C substitute =
                        findSubstitute(holders, server -> !targets.contains(server) && isAcceptable.test(server));
                if (substitute == null) {
                    break;
                }
                targets.add(substitute);
            }
            if (!isBusy.test(targets.get(index))) {
                return targets.get(index);
            }
        }
        return targets.isEmpty() || holders.size() == 1 ? null : targets.getFirst();
    }

    /** Returns whether a set contains all of {@code servers}, even if its other members are absent. */
    boolean hasPartner(List<C> servers) {
        return !sets.listPartners(servers).isEmpty();
    }

    /** Returns the candidates that, each with all of {@code servers}, belong to a set. */
    List<C> listPartners(List<C> servers) {
        List<C> partners = new ArrayList<>();
        sets.listPartners(servers).forEach(serverIndex -> {
            C partner = candidatesByServerIndex.get(serverIndex);
            if (partner != null) {
                partners.add(partner);
            }
        });
        return partners;
    }
}
