package io.leasefs.metadata.raft.consensus;

import com.alipay.sofa.jraft.util.Utils;
import io.leasefs.metadata.raft.MemberContext;
import io.leasefs.metadata.raft.jraft.MemberNode;
import io.leasefs.metadata.raft.storage.StoredState;
import io.leasefs.protocol.error.LeaseFsException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces a leader that cannot serve. As a follower it starts an election after the leader's silence, and as a leader
 * it transfers the leadership when its link or disk is slow, its disk is nearly full, its images have stalled, a follower finishes the replay
 * first, its event loop stalls, or it is cut off from the chunk servers or the clients. It has its own thread, because the member's other periodic work blocks on that disk.
 */
final class LeadershipMonitor implements AutoCloseable {
    private static final Logger logger = LoggerFactory.getLogger(LeadershipMonitor.class);
    private static final long POLL_INTERVAL_MILLIS = 10;

    /** Edits are refused during an attempt, so one that fails must not be repeated at once. */
    private static final long HANDOVER_INTERVAL_MILLIS = 2000;

    /** Far more entries than are ever in flight, and about a tenth of a second of a replay at full load. */
    static final long MAX_CANDIDATE_BACKLOG = 500;

    /**
     * A member that is behind starts an election after the leader has been silent for this long, because it may have
     * the only complete log.
     */
    private static final long MAX_DEFERRAL_MILLIS = 700;

    private static final long REPLAY_CHECK_INTERVAL_MILLIS = 100;

    private static final long SERVICE_CHECK_INTERVAL_MILLIS = 1000;

    private final MemberContext context;
    private final ServiceMonitor serviceMonitor;
    private final CongestionMonitor congestionMonitor;
    private final BooleanSupplier isBallotProgressing;
    private final MemberNode node;
    private final StoredState state;
    private final StateMachineBridge bridge;
    private final AdmissionControl admissionControl;
    private final GroupAdministrator administrator;
    private final ElectionWatchdog watchdog;
    private final SlowDiskDetector slowDiskDetector = new SlowDiskDetector();
    private final SlowLinkDetector slowLinkDetector;
    private final LinkHandoverBackoff linkBackoff = new LinkHandoverBackoff();
    private final ScheduledExecutorService thread;
    private CompletableFuture<?> linkCheck = CompletableFuture.completedFuture(null);
    private long nextReplayCheckMillis = Long.MIN_VALUE;
    private volatile long nextHandoverMillis = Long.MIN_VALUE;

    LeadershipMonitor(
            MemberContext context,
            MemberNode node,
            StoredState state,
            StateMachineBridge bridge,
            AdmissionControl admissionControl,
            GroupAdministrator administrator,
            SlowLinkDetector slowLinkDetector,
            ServiceMonitor serviceMonitor,
            CongestionMonitor congestionMonitor,
            BooleanSupplier isBallotProgressing) {
        this.congestionMonitor = congestionMonitor;
        this.isBallotProgressing = isBallotProgressing;
        this.serviceMonitor = serviceMonitor;
        this.slowLinkDetector = slowLinkDetector;
        this.context = context;
        this.node = node;
        this.state = state;
        this.bridge = bridge;
        this.admissionControl = admissionControl;
        this.administrator = administrator;
        watchdog = new ElectionWatchdog(node::startPreVote);
        thread = Executors.newSingleThreadScheduledExecutor(context.createThreadFactory("raft-leadership"));
    }

    void start(Supplier<List<String>> memberAddresses) {
        thread.scheduleWithFixedDelay(
                () -> checkLeadership(memberAddresses.get()), 0, POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        thread.scheduleWithFixedDelay(
                () -> checkService(memberAddresses.get()), 0, SERVICE_CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    /**
     * A leader serves only after it has applied its whole log, so a member that has just restarted delays its candidacy
     * in favor of the others. So does a member whose images have stalled, whose vote may still elect a leader, or whose leader is congested.
     */
    boolean isCandidacyDeferred() {
        return node.isSupportingCandidate()
                || congestionMonitor.isLeaderAwaited()
                || ((hasBacklog() || admissionControl.hasStalledImages())
                        && Utils.monotonicMs() - node.getLastContactMillis() < MAX_DEFERRAL_MILLIS);
    }

    private boolean hasBacklog() {
        return node.getCommitIndex() - bridge.getAppliedIndex() > MAX_CANDIDATE_BACKLOG;
    }

    /** Reports that the leader of {@code term} has stopped its heartbeats on purpose. */
    void onLeaderYielded(long term) {
        thread.execute(() -> {
            congestionMonitor.cancelNotice(term);
            watchdog.expectSilence(term, Utils.monotonicMs());
            linkBackoff.recordHandover(Utils.monotonicMs());
        });
    }

    private void checkLeadership(List<String> memberAddresses) {
        try {
            long nowMillis = Utils.monotonicMs();
            boolean isDiskSlow = slowDiskDetector.checkLag(node.getCommitIndex(), state.getSyncedIndex(), nowMillis);
            String reason = findStorageProblem(isDiskSlow);
            if (isBallotProgressing.getAsBoolean()) {
                node.extendBallot();
            }
            congestionMonitor.checkCongestion(memberAddresses, nowMillis);
            if (!node.isLeader(false)) {
                // The skipped checks count as a gap, so the watchdog resumes with its longest timeout.
                if (!congestionMonitor.isLeaderAwaited()) {
                    watchdog.checkSilence(state.getTerm(), node.getLastContactMillis(), nowMillis);
                }
            } else if (bridge.isLeader() && nowMillis >= nextHandoverMillis && reason != null) {
                nextHandoverMillis = nowMillis + HANDOVER_INTERVAL_MILLIS;
                var transfer = new GroupAdministrator.Transfer();
                memberAddresses.stream()
                        .filter(peer -> !peer.equals(context.address()))
                        .forEach(peer -> Thread.startVirtualThread(() -> tryHandOver(peer, transfer, reason)));
            } else if (!bridge.isLeader() && hasBacklog()) {
                checkReplay(memberAddresses, nowMillis);
            } else if (linkCheck.isDone()
                    && nowMillis >= nextHandoverMillis
                    && linkBackoff.allowsHandover(nowMillis)
                    && !congestionMonitor.isAfterBurst(nowMillis)
                    && slowLinkDetector.isLinkSuspected(memberAddresses)) {
                long term = state.getTerm();
                linkCheck = slowLinkDetector.confirmSuspicion(memberAddresses).thenAccept(isConfirmed -> {
                    if (isConfirmed) {
                        nextHandoverMillis = Utils.monotonicMs() + HANDOVER_INTERVAL_MILLIS;
                        administrator.giveWay(term, memberAddresses);
                        logger.warn(
                                "The link to the other members is slower than those between them; giving up leadership");
                    }
                });
            }
        } catch (RuntimeException | Error e) {
            context.onFatalError().accept(e);
        }
    }

    private @Nullable String findStorageProblem(boolean isDiskSlow) {
        if (isDiskSlow) {
            return "disk is slower than those of the followers";
        }
        if (!admissionControl.hasDiskSpace()) {
            return "disk is nearly full";
        }
        return admissionControl.hasStalledImages() ? "images fail or hang" : null;
    }

    private void checkService(List<String> memberAddresses) {
        try {
            serviceMonitor.checkLoop();
            List<String> followerAddresses = node.isLeader(false)
                    ? memberAddresses.stream()
                            .filter(peer -> !peer.equals(context.address()))
                            .toList()
                    : List.of();
            boolean isHandoverDue = Utils.monotonicMs() >= nextHandoverMillis;
            serviceMonitor.checkFollowers(followerAddresses, bridge.getAppliedIndex(), (peer, reason) -> {
                if (isHandoverDue) {
                    nextHandoverMillis = Utils.monotonicMs() + HANDOVER_INTERVAL_MILLIS;
                    Thread.startVirtualThread(() -> tryHandOver(peer, new GroupAdministrator.Transfer(), reason));
                }
            });
        } catch (RuntimeException | Error e) {
            context.onFatalError().accept(e);
        }
    }

    /** After a restart of all members the election precedes the replay, so its winner may be the last to finish. */
    private void checkReplay(List<String> memberAddresses, long nowMillis) {
        if (nowMillis < Math.max(nextReplayCheckMillis, nextHandoverMillis)) {
            return;
        }
        nextReplayCheckMillis = nowMillis + REPLAY_CHECK_INTERVAL_MILLIS;
        // The commit index also counts the entries that started terms, which no state machine applies.
        var _ = administrator
                .findPeerAtIndex(memberAddresses, node.getCommitIndex() - MAX_CANDIDATE_BACKLOG / 10)
                .thenAcceptAsync(
                        peer -> {
                            if (peer != null && hasBacklog() && Utils.monotonicMs() >= nextHandoverMillis) {
                                nextHandoverMillis = Utils.monotonicMs() + HANDOVER_INTERVAL_MILLIS;
                                Thread.startVirtualThread(() -> tryHandOver(
                                        peer,
                                        new GroupAdministrator.Transfer(),
                                        "replay is behind that of a follower"));
                            }
                        },
                        thread);
    }

    /** The first peer of {@code transfer} that has caught up, and can store its log and images, gets the leadership. */
    private void tryHandOver(String peer, GroupAdministrator.Transfer transfer, String reason) {
        try {
            administrator.transferLeadership(peer, transfer);
            logger.warn("The {}; handing leadership to {}", reason, peer);
        } catch (LeaseFsException error) {
            logger.debug("Cannot hand leadership to {}: {}", peer, error.getMessage());
        }
    }

    @Override
    public void close() {
        thread.close();
    }
}
