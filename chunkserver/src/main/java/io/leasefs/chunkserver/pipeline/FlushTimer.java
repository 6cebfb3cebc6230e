package io.leasefs.chunkserver.pipeline;

import com.google.common.primitives.Ints;
import io.leasefs.protocol.wire.MemberTiming;
import io.leasefs.protocol.wire.PipelineResponse;
import java.util.List;

/** Collects the {@code PipelineResponse.timings} of one write stream. */
final class FlushTimer {
    private long syncEndNanos = Long.MIN_VALUE;
    private long downstreamEndNanos = Long.MIN_VALUE;
    private List<MemberTiming> downstreamTimings = List.of();

    void recordSync(long nowNanos) {
        syncEndNanos = nowNanos;
    }

    void recordDownstream(List<MemberTiming> timings, long nowNanos) {
        downstreamTimings = timings;
        downstreamEndNanos = nowNanos;
    }

    /** Adds the timings of the flush point that arrived at {@code arrivalNanos} to its acknowledgement. */
    void addTimings(PipelineResponse.Builder response, long arrivalNanos, PipelineService service) {
        long syncNanos = Math.max(syncEndNanos, arrivalNanos) - arrivalNanos;
        service.recentSyncs.recordSync(syncNanos, service.loop.getNanoTime());
        response.addTimings(MemberTiming.newBuilder()
                        .setSyncMicros(toMicros(syncNanos))
                        .setDownstreamMicros(toMicros(Math.max(downstreamEndNanos, arrivalNanos) - arrivalNanos))
                        .setLoopDelayMicros(toMicros(service.loopDelay.getDelayNanos(arrivalNanos))))
                .addAllTimings(downstreamTimings);
    }

    private static int toMicros(long nanos) {
        return Ints.saturatedCast(nanos / 1000);
    }
}
