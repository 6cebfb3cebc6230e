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
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces a leader that cannot serve. As a follower it starts an election after the leader's silence, and as a leader
 * it gives way when its link or disk is slow, or its disk is nearly full. It has its own thread, because the member's other periodic work
 * blocks on that disk.
 */
final class LeadershipMonitor implements AutoCloseable {
    private static final Logger logger = LoggerFactory.getLogger(LeadershipMonitor.class);
    private static final long POLL_INTERVAL_MILLIS = 10;

    /** Edits are refused during an attempt, so one that fails must not be repeated at once. */
    private static final long HANDOVER_INTERVAL_MILLIS = 2000;

    /** Far more entries than are ever in flight, and about a tenth of a second of a replay at full load. */
    static final long MAX_CANDIDATE_BACKLOG = 500;

    /** A member that is behind stands after this silence, because it may have the only complete log. */
    private static final long MAX_DEFERRAL_MILLIS = 700;

    private final MemberContext context;
    private final MemberNode node;
    private final StoredState state;
    private final StateMachineBridge bridge;
    private final AdmissionControl admissionControl;
    private final GroupAdministrator administrator;
    private final ElectionWatchdog watchdog;
    private final SlowDiskDetector slowDiskDetector = new SlowDiskDetector();
    private final SlowLinkDetector slowLinkDetector;
    private final ScheduledExecutorService thread;
    private CompletableFuture<?> linkCheck = CompletableFuture.completedFuture(null);
    private volatile long nextHandoverMillis = Long.MIN_VALUE;

    LeadershipMonitor(
            MemberContext context,
            MemberNode node,
            StoredState state,
            StateMachineBridge bridge,
            AdmissionControl admissionControl,
            GroupAdministrator administrator,
            SlowLinkDetector slowLinkDetector) {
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
    }

    /** A leader serves only after it has applied its whole log, so a member that has just restarted lets the others go first. */
    boolean isCandidacyDeferred() {
        return node.getCommitIndex() - bridge.getAppliedIndex() > MAX_CANDIDATE_BACKLOG
                && Utils.monotonicMs() - node.getLastContactMillis() < MAX_DEFERRAL_MILLIS;
    }

    private void checkLeadership(List<String> memberAddresses) {
        try {
            long nowMillis = Utils.monotonicMs();
            boolean isDiskSlow = slowDiskDetector.checkLag(
                    node.getCommitIndex(),
                    Math.max(
                            state.getLog().getLastLogIndex(),
                            state.getImageStore().getLastSnapshotIndex()),
                    nowMillis);
            if (!node.isLeader(false)) {
                watchdog.checkSilence(state.getTerm(), node.getLastContactMillis(), nowMillis);
            } else if (bridge.isLeader()
                    && nowMillis >= nextHandoverMillis
                    && (isDiskSlow || !admissionControl.hasDiskSpace())) {
                nextHandoverMillis = nowMillis + HANDOVER_INTERVAL_MILLIS;
                String reason = isDiskSlow ? "slower than those of the followers" : "nearly full";
                memberAddresses.stream()
                        .filter(peer -> !peer.equals(context.address()))
                        .forEach(peer -> Thread.startVirtualThread(() -> tryHandOver(peer, reason)));
            } else if (linkCheck.isDone()
                    && nowMillis >= nextHandoverMillis
                    && slowLinkDetector.isLinkSuspected(memberAddresses)) {
                linkCheck = slowLinkDetector.confirmSuspicion(memberAddresses).thenAccept(isConfirmed -> {
                    if (isConfirmed) {
                        nextHandoverMillis = Utils.monotonicMs() + HANDOVER_INTERVAL_MILLIS;
                        administrator.giveWay();
                        logger.warn(
                                "The link to the other members is slower than those between them; giving up leadership");
                    }
                });
            }
        } catch (RuntimeException | Error e) {
            context.onFatalError().accept(e);
        }
    }

    /** The first peer that answers and has free space gets the leadership. */
    private void tryHandOver(String peer, String reason) {
        try {
            administrator.transferLeadership(peer);
            logger.warn("The disk is {}; handing leadership to {}", reason, peer);
        } catch (LeaseFsException error) {
            logger.debug("Cannot hand leadership to {}: {}", peer, error.getMessage());
        }
    }

    @Override
    public void close() {
        thread.close();
    }
}
