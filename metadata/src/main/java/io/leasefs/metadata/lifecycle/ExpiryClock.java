package io.leasefs.metadata.lifecycle;

import io.leasefs.protocol.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/**
 * The time by which files and trash entries expire. A leader continues it from the last logged value with its
 * monotonic clock, and logs it in every entry. No wall clock affects it, and time without a leader does not count, so
 * an expiry can be late but not early.
 */
public final class ExpiryClock {
    private final EventLoop loop;
    private final long startMillis;
    private final long startNanoTime;

    public ExpiryClock(EventLoop loop, long loggedMillis) {
        this.loop = loop;
        startMillis = loggedMillis;
        startNanoTime = loop.getNanoTime();
    }

    public long getMillis() {
        return startMillis + TimeUnit.NANOSECONDS.toMillis(loop.getNanoTime() - startNanoTime);
    }
}
