package io.leasefs.client.write;

import io.leasefs.protocol.wire.MemberTiming;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Builds the {@link FlushTrace} of a stream's oldest pending flush. The writer reports its phase after every event, and the
 * members' timings then divide the time in the pipeline along its critical path. It reads no clock.
 */
final class FlushTracer {
    private static final long NANOS_PER_MICRO = 1000;

    private @Nullable FlushTrace trace;
    private FlushPhase phase = FlushPhase.QUEUE;
    private long phaseStartNanos;

    /** The active chunk since the trace's first {@code WINDOW} or {@code NETWORK} time. */
    private @Nullable WriterChunk tracedChunk;

    /** Records that a flush waits in {@code newPhase} from now on. */
    void recordPhase(FlushPhase newPhase, @Nullable WriterChunk activeChunk, long nowNanos) {
        FlushTrace current = advanceTrace(nowNanos);
        if (tracedChunk != null && !tracedChunk.equals(activeChunk)) {
            // A chunk that has committed all that it was sent was merely full.
            FlushPhase target = tracedChunk.hasUncommittedPackets() ? FlushPhase.HEDGE_DELAY : FlushPhase.WINDOW;
            chargePipelineTime(current, target, tracedChunk);
        }
        tracedChunk = activeChunk;
        phase = newPhase;
    }

    /** Ends the trace of a flush that was called at {@code callNanos}, and that {@code winner} has committed. */
    FlushTrace finishTrace(long callNanos, @Nullable WriterChunk winner, long nowNanos) {
        FlushTrace current = advanceTrace(nowNanos);
        if (winner != null) {
            if (tracedChunk != null && !tracedChunk.equals(winner)) {
                long hedgeNanos = nowNanos - winner.getReceiveStartNanos();
                long pipelineNanos = current.getNanos(FlushPhase.NETWORK) + current.getNanos(FlushPhase.WINDOW);
                chargePipelineTime(current, FlushPhase.HEDGE_DELAY, tracedChunk);
                current.addNanos(FlushPhase.HEDGE_DELAY, -Math.min(hedgeNanos, pipelineNanos), null);
                current.addNanos(FlushPhase.NETWORK, Math.min(hedgeNanos, pipelineNanos), null);
            }
            dividePipelineTime(current, winner);
        }
        current.addNanos(FlushPhase.QUEUE, Math.max(0, nowNanos - callNanos - current.getTotalNanos()), null);
        trace = null;
        tracedChunk = null;
        return current;
    }

    private FlushTrace advanceTrace(long nowNanos) {
        if (trace == null) {
            trace = new FlushTrace();
        } else {
            trace.addNanos(phase, nowNanos - phaseStartNanos, null);
        }
        phaseStartNanos = nowNanos;
        return trace;
    }

    private static void chargePipelineTime(FlushTrace trace, FlushPhase target, WriterChunk chunk) {
        trace.moveNanos(FlushPhase.WINDOW, target, chunk.getSuspectAddress());
        trace.moveNanos(FlushPhase.NETWORK, target, chunk.getSuspectAddress());
    }

    /** Follows the pipeline to the first member whose own sync ended after the acknowledgement of its successor. */
    private static void dividePipelineTime(FlushTrace trace, WriterChunk chunk) {
        List<MemberTiming> timings = chunk.getMemberTimings();
        int memberCount = Math.min(timings.size(), chunk.memberIds.size());
        long upstreamNanos = trace.getNanos(FlushPhase.NETWORK);
        for (int index = 0; index < memberCount; index++) {
            MemberTiming timing = timings.get(index);
            String address = chunk.replica.getMembers(index).getAddress();
            long syncNanos = timing.getSyncMicros() * NANOS_PER_MICRO;
            long downstreamNanos = timing.getDownstreamMicros() * NANOS_PER_MICRO;
            long linkNanos = Math.max(0, upstreamNanos - Math.max(syncNanos, downstreamNanos));
            long loopNanos = Math.min(linkNanos, timing.getLoopDelayMicros() * NANOS_PER_MICRO);
            trace.splitNetworkNanos(FlushPhase.SERVER_LOOP, loopNanos, address);
            trace.splitNetworkNanos(
                    index == 0 ? FlushPhase.NETWORK : FlushPhase.FORWARDING, linkNanos - loopNanos, address);
            if (syncNanos >= downstreamNanos) {
                long stallNanos = Math.min(syncNanos, timing.getLoopDelayMicros() * NANOS_PER_MICRO - loopNanos);
                trace.splitNetworkNanos(FlushPhase.SERVER_LOOP, stallNanos, address);
                trace.splitNetworkNanos(FlushPhase.SYNC, syncNanos - stallNanos, address);
                return;
            }
            upstreamNanos = downstreamNanos;
        }
    }
}
