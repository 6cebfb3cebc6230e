package io.leasefs.http;

import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.eclipse.jetty.io.ManagedSelector;
import org.eclipse.jetty.io.SocketChannelEndPoint;

/** A socket whose idle timeout excludes the pauses of this process. */
final class PauseTolerantEndPoint extends SocketChannelEndPoint {
    private final PauseDetector pauses;
    private volatile long lastActivityNanos;

    /** The {@code lastActivityNanos} whose timeout was extended after a pause. */
    private volatile long extendedActivityNanos = -1;

    PauseTolerantEndPoint(SocketChannel channel, ManagedSelector selector, SelectionKey key, PauseDetector pauses) {
        super(channel, selector, key, pauses.getScheduler());
        this.pauses = pauses;
        this.lastActivityNanos = pauses.getCachedRunningNanos();
    }

    @Override
    public void notIdle() {
        lastActivityNanos = pauses.getCachedRunningNanos();
        super.notIdle();
    }

    /** Returns the milliseconds until the next check, or -1 if there is none. */
    @Override
    protected long checkIdleTimeout() {
        if (!isOpen() || getIdleTimeout() <= 0) {
            return -1;
        }
        long activityNanos = lastActivityNanos;
        long idleMillis = TimeUnit.NANOSECONDS.toMillis(pauses.getRunningNanos() - activityNanos);
        if (idleMillis < getIdleTimeout()) {
            return getIdleTimeout() - idleMillis;
        }
        long graceMillis = pauses.getRemainingGracePeriod(Duration.ofMillis(getIdleTimeout()))
                .toMillis();
        if (graceMillis > 0 && extendedActivityNanos != activityNanos) {
            extendedActivityNanos = activityNanos;
            return graceMillis;
        }
        onIdleExpired(new TimeoutException("Idle timeout expired: %d/%d ms".formatted(idleMillis, getIdleTimeout())));
        notIdle();
        return getIdleTimeout();
    }
}
