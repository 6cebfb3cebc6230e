package io.leasefs.metadata.raft.consensus;

import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import io.leasefs.metadata.alert.AlertKind;
import io.leasefs.metadata.alert.Alerts;
import io.leasefs.metadata.wire.ProbeResponse;
import io.leasefs.metadata.wire.ProbeResponse.Condition;
import io.leasefs.protocol.Memberships;
import io.leasefs.protocol.wire.Alert;
import io.leasefs.protocol.wire.Membership;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a member whose disk may be old, empty or damaged from helping to elect a leader that lacks an acknowledged
 * entry.
 *
 * <p>A member cannot tell that its disk is old, so the gate is closed at every start and refuses all Raft traffic.
 * It opens once enough other members have answered a probe to overlap every majority that this member was part of.
 * Their greatest term and log position become floors: the member neither stands for nor supports a candidacy below
 * them. A member that knows it has lost state does not count, so damage to a majority elects nobody.
 * A member whose own gate is closed counts only if all members have answered, because two old disks would otherwise vouch
 * for each other while the only current one is offline.
 *
 * <p>The member's own membership may be old too. The majorities are therefore those of the latest membership in any
 * response, and of both its lists during a change. A change commits in a majority of the previous members, so responses
 * that overlap those reveal it, and the gate then waits for the next members in turn.
 *
 * <p>The class performs no I/O and reads no clock. Any thread may call it.
 */
final class VoteGate {
    private final String address;

    private final Condition initialCondition;
    private final Map<String, Condition> conditionsByPeer = new HashMap<>();
    private final Set<String> stalePeers = new TreeSet<>();
    private boolean isOpen;
    private Membership membership = Membership.getDefaultInstance();
    private long termFloor;
    private LogPosition logFloor = LogPosition.EMPTY;
    private String logFloorSource = "";

    VoteGate(String address, Condition initialCondition) {
        this.address = address;
        this.initialCondition = initialCondition;
    }

    /** Sets the membership in this member's log, or else the configured one. It must precede all responses. */
    synchronized void setInitialMembership(Membership initialMembership) {
        membership = initialMembership;
        isOpen = listPeers().isEmpty();
    }

    /** Returns the later of {@code loggedMembership} and the latest one in the responses. */
    synchronized Membership getLatestMembership(Membership loggedMembership) {
        return Memberships.ORDER.compare(loggedMembership, membership) > 0 ? loggedMembership : membership;
    }

    /** Records a response to a probe that was sent after this member started. */
    synchronized void recordResponse(String peerAddress, ProbeResponse response) {
        if (isOpen) {
            return;
        }
        stalePeers.remove(peerAddress);
        conditionsByPeer.put(peerAddress, response.getCondition());
        termFloor = Math.max(termFloor, response.getTerm());
        var position = new LogPosition(response.getLastLogTerm(), response.getLastLogIndex());
        if (logFloor.isBefore(position)) {
            logFloor = position;
            logFloorSource = peerAddress;
        }
        if (Memberships.ORDER.compare(response.getMembership(), membership) > 0) {
            membership = response.getMembership();
        }
        boolean hasAllResponses = conditionsByPeer.keySet().containsAll(listPeers());
        isOpen = hasQuorum(Condition.VERIFIED::equals)
                || (hasAllResponses && (hasQuorum(VoteGate::isCounted) || isFirstStart()));
    }

    /**
     * Records that a peer's log is known to have lost entries, which this member may hold. Its response counts as none,
     * so that this member's log is not overwritten.
     */
    synchronized void recordStalePeer(String peerAddress) {
        conditionsByPeer.remove(peerAddress);
        stalePeers.add(peerAddress);
    }

    /** Opens a closed gate with the floors known so far, or drops the log floor of an open one. */
    synchronized void overrideGate() {
        if (isOpen) {
            logFloor = LogPosition.EMPTY;
        }
        isOpen = true;
    }

    /**
     * Runs {@code action} if the gate is closed, and every member that has answered is starting too. The gate stays closed
     * meanwhile, so {@code action} must not wait for the node's lock.
     */
    synchronized void runIfGroupIsStarting(Runnable action) {
        if (!isOpen && stalePeers.isEmpty() && !conditionsByPeer.containsValue(Condition.VERIFIED)) {
            action.run();
        }
    }

    synchronized boolean isOpen() {
        return isOpen;
    }

    synchronized long getTermFloor() {
        return termFloor;
    }

    /** Applies to inbound and outbound requests alike. */
    synchronized boolean allowsVoteRequest(boolean isPreVote, long term, LogPosition candidatePosition) {
        return isOpen && !candidatePosition.isBefore(logFloor) && (isPreVote || term > termFloor);
    }

    /** Returns whether a member in {@code term} whose log ends at {@code position} has reached both floors. */
    synchronized boolean isCaughtUp(long term, LogPosition position) {
        return isOpen && term >= termFloor && !position.isBefore(logFloor);
    }

    /**
     * Answers a probe. The response includes the floors, which cover the terms and entries that this member may have
     * lost.
     */
    synchronized ProbeResponse.Builder createResponse(long term, LogPosition position) {
        LogPosition reportedPosition = position.isBefore(logFloor) ? logFloor : position;
        return ProbeResponse.newBuilder()
                .setCondition(isOpen ? Condition.VERIFIED : initialCondition)
                .setTerm(Math.max(term, termFloor))
                .setLastLogTerm(reportedPosition.term())
                .setLastLogIndex(reportedPosition.index());
    }

    /** Returns why this member, which knows no leader and whose log ends at {@code position}, does not vote. */
    synchronized Optional<Alert> findAlert(LogPosition position) {
        if (!isOpen && !stalePeers.isEmpty()) {
            return Optional.of(
                    Alerts.createAlert(
                            AlertKind.VOTE_GATE_CLOSED,
                            "metadata server %s does not vote: it may have a newer log than %s, whose logs have lost entries"
                                    .formatted(address, String.join(", ", stalePeers)),
                            "Stop the named servers, put their newest data directories back, and start them. `leasefs admin accept-metadata-loss` would discard this server's log instead."));
        }
        if (!isOpen) {
            String awaitedPeers = listPeers().stream()
                    .filter(peer -> !isCounted(conditionsByPeer.get(peer)))
                    .map(peer -> peer + (conditionsByPeer.containsKey(peer) ? " (has no state)" : " (no response)"))
                    .collect(Collectors.joining(", "));
            return Optional.of(createAlert(
                    AlertKind.VOTE_GATE_CLOSED, "it waits for " + awaitedPeers, describeOpeningRisk(position)));
        }
        if (position.isBefore(logFloor)) {
            return Optional.of(createAlert(
                    AlertKind.VOTE_GATE_AWAITS_LOG,
                    "it waits for a member that holds log index %d of term %d, as reported by %s"
                            .formatted(logFloor.index(), logFloor.term(), logFloorSource),
                    "This server's log ends at index %d. An override can discard the entries from there to index %d, which may hold acknowledged edits."
                            .formatted(position.index(), logFloor.index())));
        }
        return Optional.empty();
    }

    /** With intact disks, opening the gate leaves ordinary Raft, which loses nothing. */
    private String describeOpeningRisk(LogPosition position) {
        long knownIndex = (position.isBefore(logFloor) ? logFloor : position).index();
        String loss = "acknowledged edits after log index %d, which only absent servers can hold".formatted(knownIndex);
        if (!isCounted(initialCondition)) {
            return "This server has lost its state, so an override can lose %s.".formatted(loss);
        }
        if (!conditionsByPeer.values().stream().allMatch(VoteGate::isCounted)) {
            return "Another server has lost its state, so an override can lose %s.".formatted(loss);
        }
        return ("An override loses nothing if no running server's data directory was replaced by an older copy."
                        + " Otherwise it can lose %s.")
                .formatted(loss);
    }

    private Alert createAlert(AlertKind kind, String reason, String risk) {
        return Alerts.createAlert(
                kind,
                "metadata server %s does not vote: %s".formatted(address, reason),
                "Start the named servers with their data. If that is impossible, run `leasefs admin override-vote-gate %s`. %s"
                        .formatted(address, risk));
    }

    private List<String> listPeers() {
        return Memberships.listAddresses(membership).stream()
                .filter(member -> !member.equals(address))
                .toList();
    }

    private boolean hasQuorum(Predicate<@Nullable Condition> isCounted) {
        return Stream.of(membership.getAddressesList(), membership.getOldAddressesList())
                .allMatch(members -> overlapsMajorities(members, isCounted));
    }

    /** Returns whether the counted peers overlap every majority of {@code members}: 2 for three, and 3 for five. */
    private boolean overlapsMajorities(List<String> members, Predicate<@Nullable Condition> isCounted) {
        List<String> peers =
                members.stream().filter(member -> !member.equals(address)).toList();
        long responseCount = peers.stream()
                .filter(peer -> isCounted.test(conditionsByPeer.get(peer)))
                .count();
        return responseCount >= Math.min(peers.size(), Math.ceilDiv(members.size(), 2));
    }

    private boolean isFirstStart() {
        return initialCondition == Condition.BLANK
                && termFloor == 0
                && !conditionsByPeer.containsValue(Condition.INCOMPLETE);
    }

    private static boolean isCounted(@Nullable Condition condition) {
        return condition == Condition.VERIFIED || condition == Condition.UNVERIFIED;
    }

    boolean allowsVoteRequest(RequestVoteRequest request) {
        return allowsVoteRequest(request.getPreVote(), request.getTerm(), LogPosition.fromCandidate(request));
    }
}
