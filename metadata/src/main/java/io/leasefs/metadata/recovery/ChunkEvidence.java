package io.leasefs.metadata.recovery;

import io.leasefs.protocol.wire.FenceResult;
import io.leasefs.protocol.wire.Progress;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * What the pipeline members of one open chunk have answered to a fence.
 *
 * @param answers at most one per member, absent replicas included
 * @param isComplete whether every member has answered or is destroyed; a timeout never makes it true
 */
record ChunkEvidence(int chunkIndex, List<FenceResult> answers, boolean isComplete) {
    private static final Comparator<FenceResult> SHORTEST_FIRST = Comparator.comparing(
            FenceResult::getDurable,
            Comparator.comparingLong(Progress::getEndOffset).thenComparingLong(Progress::getFlushPoint));

    /**
     * Returns the answer whose replica holds every committed packet, if the answers prove that of any.
     *
     * <p>A commit needs all three members, so each continuous replica holds all of them, and the shortest adds the
     * fewest uncommitted ones. A restarted server may have an old disk, so without a continuous answer only the
     * longest of all remaining replicas qualifies. An absent replica never shows that the chunk is empty.
     */
    Optional<FenceResult> selectAnswer() {
        List<FenceResult> presentAnswers =
                answers.stream().filter(FenceResult::getIsPresent).toList();
        return presentAnswers.stream()
                .filter(FenceResult::getIsContinuous)
                .min(SHORTEST_FIRST)
                .or(() -> isComplete ? presentAnswers.stream().max(SHORTEST_FIRST) : Optional.empty());
    }
}
