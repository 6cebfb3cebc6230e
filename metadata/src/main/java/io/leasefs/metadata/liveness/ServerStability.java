package io.leasefs.metadata.liveness;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Classifies one chunk server from periodic observations. It is <em>flapping</em> from its third outage until it has been
 * connected for a whole period. It is <em>persistently slow</em> once it has been slow for half of a period, and until a
 * quarter is left; each fast moment cancels a slow one.
 */
final class ServerStability {
    private static final int MIN_OUTAGE_COUNT = 3;

    private final long periodNanos;
    private @Nullable Object connection;
    private long connectedSinceNanos;
    private long lastObservationNanos;
    private int outageCount;
    private long slowNanos;
    private boolean isPersistentlySlow;

    ServerStability(long periodNanos, long nowNanos) {
        this.periodNanos = periodNanos;
        lastObservationNanos = nowNanos;
    }

    /** @param newConnection identifies the server's connection, or is null while the server is silent */
    void addObservation(long nowNanos, @Nullable Object newConnection, boolean isSlow) {
        if (!Objects.equals(newConnection, connection)) {
            outageCount += connection == null ? 0 : 1;
            connection = newConnection;
            connectedSinceNanos = nowNanos;
        }
        if (connection != null) {
            outageCount = nowNanos - connectedSinceNanos >= periodNanos ? 0 : outageCount;
            long elapsedNanos = nowNanos - lastObservationNanos;
            slowNanos = Math.clamp(slowNanos + (isSlow ? elapsedNanos : -elapsedNanos), 0, periodNanos);
            isPersistentlySlow = slowNanos >= periodNanos / (isPersistentlySlow ? 4 : 2);
        }
        lastObservationNanos = nowNanos;
    }

    boolean isFlapping() {
        return outageCount >= MIN_OUTAGE_COUNT;
    }

    boolean isPersistentlySlow() {
        return isPersistentlySlow;
    }
}
