package io.leasefs.metadata.placement;

import io.leasefs.protocol.wire.ServerUsage;
import java.time.Duration;

/** Estimates, from a server's heartbeat, how much one more replica there would wait. */
public final class WriteLoads {
    /**
     * A feed holds three open replicas for each one that costs a hard disk a sync of 20 ms per second. In a third of
     * that time the disk transfers this many bytes.
     */
    private static final double BYTES_PER_SECOND_PER_REPLICA = 1e6;

    /** Differences between shorter latencies are noise, and no flush notices them. */
    private static final double MIN_LATENCY_NANOS = Duration.ofMillis(20).toNanos();

    /** A new process has cold caches and uncompiled code, and a disk that may have caused its restart. */
    private static final double RAMP_UP_NANOS = Duration.ofSeconds(30).toNanos();

    private static final double INITIAL_SHARE = 0.1;

    private WriteLoads() {}

    /** {@code assignedReplicaCount} counts the replicas that were placed on the server after {@code usage}. */
    public static double computeLoad(ServerUsage usage, int assignedReplicaCount, int diskCount) {
        double workingDiskCount = Math.max(1, diskCount - usage.getFailedDisksCount());
        double load =
                (Integer.toUnsignedLong(usage.getReceivingReplicaCount()) + assignedReplicaCount) / workingDiskCount
                        + Math.max(0, usage.getWriteBytesPerSecond()) / BYTES_PER_SECOND_PER_REPLICA;
        double latencyFactor = Math.max(1, usage.getWriteLatencyNanos() / MIN_LATENCY_NANOS);
        double share =
                usage.hasUptimeNanos() ? Math.clamp(usage.getUptimeNanos() / RAMP_UP_NANOS, INITIAL_SHARE, 1) : 1;
        return (load + 1) * latencyFactor / share - 1;
    }
}
