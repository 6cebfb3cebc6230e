package io.leasefs.protocol;

import io.leasefs.protocol.wire.ReplicaView;
import java.util.List;

/**
 * The visible length of an open file: the greatest flush point that is logged or committed.
 *
 * @param length a flush point that is certainly visible
 * @param certainty whether a greater flush point may have been visible when the observation began
 */
public record VisibleLength(long length, Certainty certainty) {

    /** What a reader does next. */
    public enum Certainty {
        /** {@code length} is the visible length. */
        EXACT,
        /** An open chunk may have committed a greater flush point. The reader waits for more answers or a seal. */
        LOWER_BOUND,
        /** A chunk that was listed as open has been sealed. The reader lists the chunks again. */
        OUTDATED_LIST
    }

    /**
     * Applies the rule. Only the log or a continuous head raises the length. A commit needs every member, so any
     * continuous member's durable flush point is an upper bound of what its chunk has committed. A restarted member may
     * have an old copy of its disk, so its answer gives no bound.
     *
     * @param loggedFlushPoint the length in a linearizable chunk list
     * @param openChunkViews for every open chunk of that list, the answers of its members in pipeline order, head
     *     first; the default instance stands for a member that has not answered
     */
    public static VisibleLength computeLength(long loggedFlushPoint, List<List<ReplicaView>> openChunkViews) {
        long length = loggedFlushPoint;
        long upperBound = 0;
        boolean isListOutdated = false;
        for (List<ReplicaView> views : openChunkViews) {
            long chunkBound = Long.MAX_VALUE;
            for (ReplicaView view : views) {
                isListOutdated |= view.getState() == ReplicaView.State.SEALED;
                if (view.getState() == ReplicaView.State.CONTINUOUS) {
                    chunkBound = Math.min(chunkBound, view.getDurable().getFlushPoint());
                }
            }
            // Another member may answer at the head's address, but only the head reports what is committed.
            if (!views.isEmpty()
                    && views.get(0).getState() == ReplicaView.State.CONTINUOUS
                    && views.get(0).hasCommitted()) {
                length = Math.max(length, views.get(0).getCommitted().getFlushPoint());
            } else {
                upperBound = Math.max(upperBound, chunkBound);
            }
        }
        if (isListOutdated) {
            return new VisibleLength(length, Certainty.OUTDATED_LIST);
        }
        return new VisibleLength(length, upperBound <= length ? Certainty.EXACT : Certainty.LOWER_BOUND);
    }

    public boolean isExact() {
        return certainty == Certainty.EXACT;
    }
}
