package io.leasefs.metadata.raft.consensus;

import static io.leasefs.protocol.wire.ErrorCode.INVALID_ARGUMENT;
import static io.leasefs.protocol.wire.ErrorCode.UNAVAILABLE;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.google.common.base.Throwables;
import io.leasefs.metadata.log.UnsupportedFormatException;
import io.leasefs.metadata.namespace.LogFormat;
import io.leasefs.metadata.raft.RaftSettings;
import io.leasefs.metadata.raft.transport.WrongMemberException;
import io.leasefs.metadata.wire.ProbeRequest;
import io.leasefs.metadata.wire.ProbeResponse;
import io.leasefs.protocol.Memberships;
import io.leasefs.protocol.error.LeaseFsException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A leader's transfer of its leadership, and its changes of the membership. Both block, and may be repeated. */
final class GroupAdministrator {
    private static final Duration TRANSFER_TIMEOUT = Duration.ofMillis(500);

    private static final Duration SILENCE_DURATION = Duration.ofMillis(700);

    private final String address;
    private final NodeImpl node;
    private final PeerTransport transport;
    private final Supplier<ProbeResponse> ownState;
    private volatile long transferDeadlineNanos = System.nanoTime();

    /** One attempt, in which several successors may compete, each on its own thread. */
    static final class Transfer {
        private final AtomicBoolean isDecided = new AtomicBoolean();

        /** Guarded by the administrator. */
        private boolean isStarted;
    }

    GroupAdministrator(String address, NodeImpl node, PeerTransport transport, Supplier<ProbeResponse> ownState) {
        this.address = address;
        this.node = node;
        this.transport = transport;
        this.ownState = ownState;
    }

    /** Returns whether new entries must be refused, so that the successor's log is complete when it asks for votes. */
    boolean isTransferring() {
        return System.nanoTime() - transferDeadlineNanos < 0;
    }

    /**
     * Asks {@code successor} to start an election. JRaft's own transfer is avoided because, if it times out, it restarts
     * this member's leadership in the same term.
     */
    void transferLeadership(String successor) throws LeaseFsException {
        transferLeadership(successor, new Transfer());
    }

    void transferLeadership(String successor, Transfer transfer) throws LeaseFsException {
        ProbeResponse leaderState = ownState.get();
        List<String> members = leaderState.getMembership().getAddressesList();
        if (!members.contains(successor)) {
            throw LeaseFsException.create(INVALID_ARGUMENT, "%s is not one of the members %s", successor, members);
        }
        if (successor.equals(address)) {
            return;
        }
        ProbeResponse successorState = probeVerifiedPeer(successor);
        if (!successorState.getHasDiskSpace()) {
            throw LeaseFsException.create(UNAVAILABLE, "the disk of metadata server %s is nearly full", successor);
        }
        if (successorState.getHasStalledImages()) {
            throw LeaseFsException.create(UNAVAILABLE, "metadata server %s cannot store an image", successor);
        }
        startTransfer(transfer);
        while (!isCaughtUp(probeVerifiedPeer(successor))) {
            if (!isTransferring() || transfer.isDecided.get()) {
                throw LeaseFsException.create(UNAVAILABLE, "the log of metadata server %s is behind", successor);
            }
        }
        if (transfer.isDecided.getAndSet(true)) {
            throw LeaseFsException.create(UNAVAILABLE, "another member has caught up before %s", successor);
        }
        TimeoutNowRequest request = TimeoutNowRequest.newBuilder()
                .setGroupId(node.getGroupId())
                .setServerId(address)
                .setPeerId(successor)
                .setTerm(leaderState.getTerm())
                .build();
        transport.sendRequest(successor, request, RaftSettings.QUORUM_TIMEOUT_MILLIS);
    }

    /**
     * Falls silent for longer than the followers' election timeout, and tells them not to wait for it. Unlike a transfer,
     * that needs no round trip over a slow link. If nobody is elected, this member goes on leading.
     */
    void giveWay(long term, List<String> members) {
        transport.suspendAppends(SILENCE_DURATION);
        ProbeRequest notice = ProbeRequest.newBuilder().setYieldedTerm(term).build();
        members.stream().filter(member -> !member.equals(address)).forEach(peer -> transport.probePeer(peer, notice));
    }

    /** Completes with the first of {@code members} that has applied {@code index}, or with null once all have answered. */
    CompletableFuture<@Nullable String> findPeerAtIndex(List<String> members, long index) {
        var result = new CompletableFuture<@Nullable String>();
        var _ = CompletableFuture.allOf(members.stream()
                        .filter(member -> !member.equals(address))
                        .map(peer -> transport.probePeer(peer).thenAccept(response -> {
                            if (response.getAppliedIndex() >= index) {
                                result.complete(peer);
                            }
                        }))
                        .toArray(CompletableFuture<?>[]::new))
                .whenComplete((_, _) -> result.complete(null));
        return result;
    }

    /** Commits {@code addresses} by joint consensus. Fails with {@code UNAVAILABLE} while added members are filled. */
    void setMembers(List<String> addresses) throws LeaseFsException {
        for (String member : addresses) {
            if (member.equals(address)) {
                continue;
            }
            List<String> knownMembers =
                    Memberships.listAddresses(probeVerifiedPeer(member).getMembership());
            // Another group's log can have different entries at equal terms and indexes.
            if (!knownMembers.contains(address)) {
                throw LeaseFsException.create(
                        INVALID_ARGUMENT,
                        "metadata server %s belongs to the group %s. Start it on an empty data directory, with a"
                                + " current member in its metadata.addresses",
                        member,
                        knownMembers);
            }
            if (transport.getLogFormatVersion(member) < LogFormat.CURRENT_VERSION
                    && !node.getCurrentConf().contains(PeerId.parsePeer(member))) {
                throw LeaseFsException.create(
                        INVALID_ARGUMENT,
                        "metadata server %s runs an older release than the leader. Upgrade it first",
                        member);
            }
        }
        List<PeerId> peers = addresses.stream().map(PeerId::parsePeer).toList();
        Configuration current = node.getCurrentConf();
        if (addresses.size() == 1 && !current.listPeers().equals(peers)) {
            checkSoleMember(addresses.getFirst());
        }
        fillPeers(peers.stream().filter(peer -> !current.contains(peer)).toList());
        // JRaft cannot promote a learner: it would keep a replicator whose acknowledgements do not count.
        List<PeerId> learners = node.getCurrentConf().listLearners();
        if (!learners.isEmpty()) {
            commitChange(done -> node.removeLearners(learners, done));
        }
        commitChange(done -> node.changePeers(new Configuration(peers), done));
    }

    /** A sole member does not start while its configuration names others, because its directory could be an old copy. */
    private void checkSoleMember(String member) throws LeaseFsException {
        if (!(member.equals(address) ? ownState.get() : probeVerifiedPeer(member)).getIsConfiguredAlone()) {
            throw LeaseFsException.create(
                    INVALID_ARGUMENT,
                    "metadata server %s could not restart as the only member. Restart it with metadata.addresses=%s first",
                    member,
                    member);
        }
    }

    /** Uses learners, because JRaft's own catch-up discards a download when one heartbeat takes an election timeout. */
    private void fillPeers(List<PeerId> addedPeers) throws LeaseFsException {
        if (addedPeers.isEmpty()) {
            return;
        }
        commitChange(done -> node.addLearners(addedPeers, done));
        long requiredIndex = ownState.get().getMembership().getIndex();
        for (PeerId peer : addedPeers) {
            if (probeVerifiedPeer(peer.toString()).getLastLogIndex() < requiredIndex) {
                throw LeaseFsException.create(UNAVAILABLE, "metadata server %s is still being filled", peer);
            }
        }
    }

    private void commitChange(Consumer<Closure> change) throws LeaseFsException {
        var result = new CompletableFuture<Status>();
        change.accept(result::complete);
        // JRaft notices that an added member is current only at a response to an append. If the first one precedes its
        // wait for it, an idle group never finishes the change.
        while (result.thenApply(_ -> false)
                        .completeOnTimeout(true, RaftSettings.ELECTION_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                        .join()
                && node.isLeader(false)) {
            StateMachineBridge.appendEmptyEntry(node);
        }
        if (!result.join().isOk()) {
            throw LeaseFsException.create(
                    UNAVAILABLE,
                    "the membership change did not finish: %s",
                    result.join().getErrorMsg());
        }
    }

    /** In the first half of a transfer only synced entries count, so that a member with a slow disk is the last choice. */
    private boolean isCaughtUp(ProbeResponse successor) {
        boolean needsSync = successor.hasSyncedLogIndex()
                && transferDeadlineNanos - System.nanoTime() > TRANSFER_TIMEOUT.toNanos() / 2;
        return (needsSync ? successor.getSyncedLogIndex() : successor.getLastLogIndex())
                >= ownState.get().getLastLogIndex();
    }

    private synchronized void startTransfer(Transfer transfer) throws LeaseFsException {
        if (transfer.isStarted) {
            return;
        }
        if (isTransferring()) {
            throw LeaseFsException.create(UNAVAILABLE, "another transfer of the leadership is in progress");
        }
        transfer.isStarted = true;
        transferDeadlineNanos = System.nanoTime() + TRANSFER_TIMEOUT.toNanos();
    }

    private ProbeResponse probeVerifiedPeer(String peer) throws LeaseFsException {
        ProbeResponse response;
        try {
            response = transport.probePeer(peer).join();
        } catch (CompletionException error) {
            if (error.getCause() instanceof UnsupportedFormatException cause) {
                throw LeaseFsException.create(INVALID_ARGUMENT, "%s", cause.getMessage());
            }
            if (error.getCause() instanceof WrongMemberException cause) {
                throw LeaseFsException.create(
                        INVALID_ARGUMENT, "%s. Name each server as in its `address` setting", cause.getMessage());
            }
            throw LeaseFsException.create(
                    UNAVAILABLE,
                    "metadata server %s does not answer: %s",
                    peer,
                    Throwables.getRootCause(error).getMessage());
        }
        if (response.getCondition() != ProbeResponse.Condition.VERIFIED) {
            throw LeaseFsException.create(UNAVAILABLE, "the vote gate of metadata server %s is closed", peer);
        }
        return response;
    }
}
