package io.leasefs.metadata.log;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.stream.Stream;

/**
 * Edits that wait for a log entry. Each session's edits keep their order, and the sessions take turns, so a burst of some
 * sessions does not delay the others. The leader's own edits serve all sessions, and get every second turn.
 */
final class ProposalQueue<T> {
    static final long LEADER_SESSION_ID = 0;

    private final ArrayDeque<T> leaderProposals = new ArrayDeque<>();
    private final Long2ObjectLinkedOpenHashMap<ArrayDeque<T>> proposalsBySessionId =
            new Long2ObjectLinkedOpenHashMap<>();
    private boolean wasLeaderTurn;

    boolean isEmpty() {
        return leaderProposals.isEmpty() && proposalsBySessionId.isEmpty();
    }

    boolean hasProposals(long sessionId) {
        return sessionId == LEADER_SESSION_ID
                ? !leaderProposals.isEmpty()
                : proposalsBySessionId.containsKey(sessionId);
    }

    void addProposal(long sessionId, T proposal) {
        if (sessionId == LEADER_SESSION_ID) {
            leaderProposals.add(proposal);
        } else {
            proposalsBySessionId
                    .computeIfAbsent(sessionId, _ -> new ArrayDeque<>(4))
                    .add(proposal);
        }
    }

    /** The queue must not be empty. */
    T removeProposal() {
        wasLeaderTurn = !leaderProposals.isEmpty() && (!wasLeaderTurn || proposalsBySessionId.isEmpty());
        if (wasLeaderTurn) {
            return leaderProposals.remove();
        }
        ArrayDeque<T> proposals = proposalsBySessionId.getAndMoveToLast(proposalsBySessionId.firstLongKey());
        T proposal = proposals.remove();
        if (proposals.isEmpty()) {
            proposalsBySessionId.removeLast();
        }
        return proposal;
    }

    Stream<T> streamProposals() {
        return Stream.concat(
                leaderProposals.stream(), proposalsBySessionId.values().stream().flatMap(ArrayDeque::stream));
    }

    void clear() {
        leaderProposals.clear();
        proposalsBySessionId.clear();
    }
}
