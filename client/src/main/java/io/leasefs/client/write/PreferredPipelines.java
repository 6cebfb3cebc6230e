package io.leasefs.client.write;

import io.leasefs.protocol.wire.Pipeline;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;

/** What a file inherits from the recording that has just closed. Its pipelines have connections, which a new one would open first. */
final class PreferredPipelines {
    /** A file that is opened ahead of its first write must not use an old placement. */
    private static final long MAX_ALLOCATION_AGE_NANOS = Duration.ofSeconds(1).toNanos();

    private final Iterator<List<Long>> memberIdLists;
    private final boolean followsRollOver;
    private Pipeline allocatedPipeline = Pipeline.getDefaultInstance();
    private long allocationNanos;

    PreferredPipelines(List<List<Long>> memberIdLists) {
        this.memberIdLists = memberIdLists.iterator();
        this.followsRollOver = !memberIdLists.isEmpty();
    }

    boolean followsRollOver() {
        return followsRollOver;
    }

    /** Returns the members for the next allocation, or none. */
    List<Long> takeMemberIds() {
        return memberIdLists.hasNext() ? memberIdLists.next() : List.of();
    }

    /** Keeps the pipeline that came with the lease, which may have no members. */
    void recordAllocation(Pipeline pipeline, long nowNanos) {
        allocatedPipeline = pipeline;
        allocationNanos = nowNanos;
    }

    Optional<Pipeline> takeAllocatedPipeline(long nowNanos) {
        Pipeline pipeline = allocatedPipeline;
        allocatedPipeline = Pipeline.getDefaultInstance();
        return pipeline.getMembersCount() > 0 && nowNanos - allocationNanos <= MAX_ALLOCATION_AGE_NANOS
                ? Optional.of(pipeline)
                : Optional.empty();
    }
}
