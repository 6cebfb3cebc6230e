package io.leasefs.metadata.report;

import io.leasefs.metadata.config.MetadataSettings;
import io.leasefs.metadata.namespace.MetadataState;
import io.leasefs.protocol.Protocols;
import java.time.Duration;

/**
 * The interval of the chunk servers' heartbeats, which grows with the cluster so that their total rate stays bounded. Every
 * timeout that awaits a heartbeat adds {@link #getAddedNanos} once for each heartbeat in its chain of events.
 */
public final class ReportTiming {
    private static final long MIN_INTERVAL_NANOS = Protocols.REPORT_HEARTBEAT_INTERVAL.toNanos();

    /** The heads' heartbeats renew the session of a writer that cannot reach the leader. */
    private static final int MIN_HEARTBEATS_PER_LEASE_TIMEOUT = 3;

    private final MetadataState state;
    private final int serversPerStep;
    private final long maxStepCount;

    public ReportTiming(MetadataState state, MetadataSettings settings) {
        this.state = state;
        serversPerStep = settings.serversPerHeartbeatStep();
        long maxIntervalNanos = Math.clamp(
                settings.leaseTimeout().toNanos() / MIN_HEARTBEATS_PER_LEASE_TIMEOUT,
                MIN_INTERVAL_NANOS,
                Protocols.MAX_REPORT_HEARTBEAT_INTERVAL.toNanos());
        maxStepCount = maxIntervalNanos / MIN_INTERVAL_NANOS;
    }

    public Duration getInterval() {
        return Duration.ofNanos(MIN_INTERVAL_NANOS + getAddedNanos());
    }

    /** Returns by how much the interval exceeds that of a small cluster. */
    public long getAddedNanos() {
        int stepCount = Math.ceilDiv(state.getChunkServers().getServers().size(), serversPerStep);
        return (Math.clamp(stepCount, 1, maxStepCount) - 1) * MIN_INTERVAL_NANOS;
    }
}
