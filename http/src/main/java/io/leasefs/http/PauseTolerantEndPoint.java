package io.leasefs.http;

import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.eclipse.jetty.io.ManagedSelector;
import org.eclipse.jetty.io.SocketChannelEndPoint;
import org.eclipse.jetty.util.thread.Scheduler;

/** A socket whose idle timeout excludes the pauses of this process. */
final class PauseTolerantEndPoint extends SocketChannelEndPoint {
    private volatile long lastActivityNanos = PauseDetector.PROCESS.getCachedRunningNanos();

    PauseTolerantEndPoint(SocketChannel channel, ManagedSelector selector, SelectionKey key, Scheduler scheduler) {
        super(channel, selector, key, scheduler);
    }

    @Override
    public void notIdle() {
        lastActivityNanos = PauseDetector.PROCESS.getCachedRunningNanos();
        super.notIdle();
    }

    /** Returns the milliseconds until the next check. The timeout must pass in running time, and then on Jetty's clock. */
    @Override
    protected long checkIdleTimeout() {
        long idleNanos = PauseDetector.PROCESS.getRunningNanos() - lastActivityNanos;
        long remainingMillis = getIdleTimeout() - TimeUnit.NANOSECONDS.toMillis(idleNanos);
        return remainingMillis > 0 ? remainingMillis : super.checkIdleTimeout();
    }

    /** Jetty starts the timeout again after this call. */
    @Override
    protected void onIdleExpired(TimeoutException timeout) {
        if (!PauseDetector.PROCESS.isInGracePeriod(Duration.ofMillis(getIdleTimeout()))) {
            super.onIdleExpired(timeout);
        }
    }
}
