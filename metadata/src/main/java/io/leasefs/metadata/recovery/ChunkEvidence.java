package io.leasefs.metadata.recovery;

import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.wire.FenceResult;
import io.leasefs.protocol.wire.Progress;
import io.leasefs.protocol.wire.ReplicaDamage;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What the pipeline members of one open chunk have answered to a fence.
 *
 * @param answers at most one per member, absent and damaged replicas included
 * @param isComplete whether every member has answered or is destroyed; a timeout or an offline disk never makes it true
 */
record ChunkEvidence(int chunkIndex, List<FenceResult> answers, boolean isComplete) {
    private static final Comparator<Progress> SHORTEST_FIRST =
            Comparator.comparingLong(Progress::getEndOffset).thenComparingLong(Progress::getFlushPoint);

    /** Counts the answers with stored bytes, which excludes a pipeline that was lost with a journal. */
    long countReplicas() {
        return streamReplicas().filter(answer -> !answer.getIsLostWithJournal()).count();
    }

    boolean hasContinuousReplica() {
        return streamReplicas().anyMatch(FenceResult::getIsContinuous);
    }

    boolean hasReplica() {
        return streamReplicas().findAny().isPresent();
    }

    /**
     * Returns the packets to keep. They include every committed packet if a replica is continuous.
     *
     * <p>A commit needs all three members, so each continuous replica holds all committed packets, and the shortest adds
     * the fewest uncommitted ones. Any other replica may be rolled back or damaged, so without a continuous answer the
     * result is the longest prefix that the intact packets of all replicas form together.
     */
    Progress selectExtent() {
        return streamReplicas()
                .filter(FenceResult::getIsContinuous)
                .map(FenceResult::getDurable)
                .min(SHORTEST_FIRST)
                .orElseGet(this::mergeExtents);
    }

    /**
     * Returns whether the file may close without the packets after {@link #selectExtent}. Only a continuous replica proves that none was
     * committed. Otherwise every member must have answered, and one replica must end there or have invalid bytes that may be an
     * interrupted write. A power loss can interrupt one write on all members, but with fewer than three replicas the same bytes may be the
     * damaged remainder of an acknowledged one.
     */
    boolean permitsClose() {
        if (hasContinuousReplica()) {
            return true;
        }
        long endOffset = mergeExtents().getEndOffset();
        List<ReplicaDamage> damages =
                streamReplicas().map(FenceResult::getDamage).toList();
        // A read error or a skipped packet may hide acknowledged bytes, so the shorter replicas may be rolled back.
        if (!isComplete
                || damages.stream()
                        .anyMatch(damage -> damage.getSkippedEndOffset() > endOffset
                                || (damage.getHasReadError() && countExtentsAfter(damage, endOffset) > 0))) {
            return false;
        }
        return damages.stream()
                .map(damage -> classifyBytesAt(damage, endOffset))
                .anyMatch(tail -> tail == ReplicaDamage.Tail.INTACT
                        || (tail == ReplicaDamage.Tail.INVALID && countReplicas() == Protocols.REPLICA_COUNT));
    }

    /** Returns the greatest flush point that a packet header states as acknowledged, or 0. */
    long findAcknowledgedFlushPoint() {
        return streamReplicas()
                .mapToLong(FenceResult::getAcknowledgedFlushPoint)
                .max()
                .orElse(0);
    }

    /** Returns the epoch of the chunk's packets, which is 0 in version 1. */
    long findPacketEpoch() {
        return streamReplicas().mapToLong(FenceResult::getPacketEpoch).max().orElse(0);
    }

    /**
     * Returns the last flush point to keep. One that a member may lack is dropped if the head shows that it was never
     * committed, so that it needs no copy before it becomes visible.
     */
    long selectFlushPoint() {
        Progress extent = selectExtent();
        boolean isOnAllMembers = streamReplicas()
                        .filter(answer -> answer.getDurable().getEndOffset() >= extent.getFlushPoint())
                        .count()
                == Protocols.REPLICA_COUNT;
        return isOnAllMembers
                ? extent.getFlushPoint()
                : findCommitted().orElse(extent).getFlushPoint();
    }

    /**
     * Returns an offset up to which the file's bytes are known to have reached three servers. A writer starts a chunk at
     * its first unacknowledged packet.
     */
    long findReplicatedEnd() {
        return Math.max(
                Math.max(selectExtent().getStartOffset(), findFullyReplicatedEnd()),
                findCommitted().map(Progress::getEndOffset).orElse(0L));
    }

    /** Returns the end of the prefix that all three members hold at the recovery's version, or 0. */
    long findFullyReplicatedEnd() {
        LongSummaryStatistics endOffsets = streamReplicas()
                .filter(FenceResult::getIsVersionDurable)
                .mapToLong(answer -> answer.getDurable().getEndOffset())
                .summaryStatistics();
        return endOffsets.getCount() == Protocols.REPLICA_COUNT ? endOffsets.getMin() : 0;
    }

    /** Returns the greatest flush point that any intact packet or header states, also beyond {@link #selectExtent}. */
    long findMaxFlushPoint() {
        return streamReplicas()
                .flatMap(answer -> Stream.concat(
                        Stream.of(answer.getDurable()), answer.getDamage().getLaterExtentsList().stream()))
                .mapToLong(Progress::getFlushPoint)
                .reduce(findAcknowledgedFlushPoint(), Math::max);
    }

    /** Describes what a replica stores in place of the packet at {@code offset}, which no replica has intact. */
    private static ReplicaDamage.Tail classifyBytesAt(ReplicaDamage damage, long offset) {
        long extentCount = countExtentsAfter(damage, offset);
        if (extentCount == 0) {
            return damage.getTail();
        }
        return extentCount <= damage.getUnsyncedHoleCount() ? ReplicaDamage.Tail.INVALID : ReplicaDamage.Tail.DAMAGED;
    }

    private static long countExtentsAfter(ReplicaDamage damage, long offset) {
        return damage.getLaterExtentsList().stream()
                .filter(extent -> extent.getEndOffset() > offset)
                .count();
    }

    private Optional<Progress> findCommitted() {
        return streamReplicas()
                .filter(FenceResult::hasCommitted)
                .map(FenceResult::getCommitted)
                .findAny();
    }

    private Progress mergeExtents() {
        Optional<Progress> longestPrefix =
                streamReplicas().map(FenceResult::getDurable).max(SHORTEST_FIRST);
        Progress.Builder merged = longestPrefix.orElse(Progress.getDefaultInstance()).toBuilder();
        streamReplicas()
                .flatMap(answer -> answer.getDamage().getLaterExtentsList().stream())
                .sorted(Comparator.comparingLong(Progress::getStartOffset))
                .forEachOrdered(extent -> {
                    if (extent.getStartOffset() <= merged.getEndOffset()) {
                        merged.setEndOffset(Math.max(merged.getEndOffset(), extent.getEndOffset()))
                                .setFlushPoint(Math.max(merged.getFlushPoint(), extent.getFlushPoint()));
                    }
                });
        return merged.build();
    }

    private Stream<FenceResult> streamReplicas() {
        return answers.stream().filter(FenceResult::getIsPresent);
    }
}
