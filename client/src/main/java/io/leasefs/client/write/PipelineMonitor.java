package io.leasefs.client.write;

import io.leasefs.client.runtime.SuspectList;
import io.leasefs.protocol.wire.ServerEndpoint;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Probes a writer's waiting pipeline, and selects the reserve to switch to once it is late. Confined to its loop. */
final class PipelineMonitor {
    private final SuspectList suspects;
    private final OpenChunks chunks;
    private final SendWindow window;
    private final SwitchPolicy policy;
    private boolean isActiveChunkLate;
    private int reserveCountWhenLate;

    PipelineMonitor(SuspectList suspects, OpenChunks chunks, SendWindow window, SwitchPolicy policy) {
        this.suspects = suspects;
        this.chunks = chunks;
        this.window = window;
        this.policy = policy;
    }

    boolean isActiveChunkLate() {
        return isActiveChunkLate;
    }

    void clearLateness() {
        isActiveChunkLate = false;
    }

    /** Returns a responsive reserve if the active pipeline, which has waited for {@code waitNanos}, should be left. */
    @Nullable
    WriterChunk checkPipeline(WriterChunk activeChunk, long waitNanos) {
        boolean hasUnresponsiveMember =
                !suspects.findUnresponsiveServers(activeChunk.getMembers()).isEmpty();
        if (!window.hasPacketsInFlight() || !policy.needsProbe(waitNanos, hasUnresponsiveMember)) {
            return null;
        }
        long silenceTimeoutNanos = policy.getSilenceTimeoutNanos();
        PipelineProbe probe = chunks.probePipeline(activeChunk, waitNanos, silenceTimeoutNanos);
        List<ServerEndpoint> lateMembers = probe.findSilentMember(silenceTimeoutNanos);
        boolean isStopped = !lateMembers.isEmpty();
        if (!isStopped && probe.isOverdue(waitNanos)) {
            List<ServerEndpoint> laggingMembers = findLaggingMembers(probe);
            // A stalled disk is not silent. Other writers have waited out the timeout for it, so this one need not.
            isStopped = laggingMembers.size() == 1 && suspects.isRepeatedlyLate(laggingMembers.get(0));
            if (isStopped || policy.isLate(waitNanos)) {
                lateMembers = laggingMembers;
            }
        }
        if (!lateMembers.isEmpty() && (!isActiveChunkLate || suspects.getScore(lateMembers) == 0)) {
            reserveCountWhenLate = isActiveChunkLate ? reserveCountWhenLate : chunks.countReserves();
            isActiveChunkLate = true;
            suspects.recordDelay(lateMembers);
        }
        WriterChunk target = null;
        if (policy.isStalled(waitNanos)) {
            target = chunks.findBestReserve();
        } else if (!lateMembers.isEmpty()) {
            target = findSwitchTarget(activeChunk, isStopped);
        }
        return target != null && confirmTarget(target, waitNanos, silenceTimeoutNanos) ? target : null;
    }

    /** Returns {@code requiredCount}, or one more than the present reserves while a late pipeline has no target. */
    int adjustReserveCount(WriterChunk activeChunk, int requiredCount) {
        if (!isActiveChunkLate || findSwitchTarget(activeChunk, false) != null) {
            return requiredCount;
        }
        // Every reserve may contain the late server, however many there are.
        int maxCount = Math.max(Math.max(requiredCount, ReservePolicy.MIN_RESERVE_COUNT), reserveCountWhenLate) + 2;
        return Math.min(maxCount, chunks.countReserves() + 1);
    }

    /** An early probe finds healthy members lagging too, so those that other writers have blamed take precedence. */
    private List<ServerEndpoint> findLaggingMembers(PipelineProbe probe) {
        List<ServerEndpoint> laggingMembers = probe.findLateMembers(window);
        List<ServerEndpoint> unresponsiveMembers = suspects.findUnresponsiveServers(laggingMembers);
        return unresponsiveMembers.isEmpty() ? laggingMembers : unresponsiveMembers;
    }

    /** A pipeline is left only for a less suspected one, and only a stopped one may spend the last reserved chunk. */
    private @Nullable WriterChunk findSwitchTarget(WriterChunk activeChunk, boolean isStopped) {
        WriterChunk target = chunks.findBestReserve();
        if (target == null) {
            return null;
        }
        boolean isBetter =
                suspects.getScore(target.getMembers()) < Math.max(1, suspects.getScore(activeChunk.getMembers()));
        return isBetter && (isStopped || chunks.countReservesAfter(target.getIndex()) > 0) ? target : null;
    }

    /**
     * Probes a reserve, and returns whether all its members have answered. Otherwise a switch would not help: the
     * reserve is behind the same partition, the client itself is cut off, or the whole cluster is slow.
     */
    private boolean confirmTarget(WriterChunk target, long waitNanos, long silenceTimeoutNanos) {
        PipelineProbe probe = chunks.probePipeline(target, waitNanos, silenceTimeoutNanos);
        if (!probe.isAnswered() && probe.isOverdue(waitNanos)) {
            probe.suspectOverdueMember(suspects);
        }
        return probe.isAnswered();
    }
}
