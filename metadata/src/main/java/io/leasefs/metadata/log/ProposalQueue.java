package io.leasefs.metadata.log;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.stream.Stream;

/**
 * Edits that wait for a log entry. Each session's edits keep their order, and the sessions take turns, so a burst of some
 * sessions does not delay the others. The leader's own edits serve all sessions, and get every second turn.
 *
 * <p>A session with only a few edits has them all in one turn. They then share an entry, and their responses a packet.
 */
final class ProposalQueue<T> {
    static final long LEADER_SESSION_ID = 0;
    private static final int MAX_PROPOSALS_PER_TURN = 4;

    private final ArrayDeque<T> leaderProposals = new ArrayDeque<>();
    private final Long2ObjectLinkedOpenHashMap<ArrayDeque<T>> proposalsBySessionId =
            new Long2ObjectLinkedOpenHashMap<>();
    private boolean wasLeaderTurn;
    private int turnProposalCount;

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
        long sessionId = proposalsBySessionId.firstLongKey();
        ArrayDeque<T> proposals = proposalsBySessionId.get(sessionId);
        T proposal = proposals.remove();
        turnProposalCount++;
        if (proposals.isEmpty()) {
            proposalsBySessionId.removeFirst();
            turnProposalCount = 0;
        } else if (turnProposalCount + proposals.size() > MAX_PROPOSALS_PER_TURN) {
            proposalsBySessionId.getAndMoveToLast(sessionId);
            turnProposalCount = 0;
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
