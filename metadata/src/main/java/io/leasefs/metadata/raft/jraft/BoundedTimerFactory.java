package io.leasefs.metadata.raft.jraft;

import com.alipay.sofa.jraft.core.Scheduler;
import com.alipay.sofa.jraft.core.TimerManager;
import com.alipay.sofa.jraft.util.SPI;
import com.alipay.sofa.jraft.util.timer.DefaultRaftTimerFactory;
import io.leasefs.metadata.raft.RaftSettings;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the delays of JRaft's scheduler. A replicator computes them from two readings of the wall clock, so a
 * backward step between those would suspend its heartbeats or retries for the length of the step.
 */
@SPI(priority = 10)
public final class BoundedTimerFactory extends DefaultRaftTimerFactory {
    /** The longest intended delays are the election timeout and the retry interval of a download, which is 1 s. */
    private static final long MAX_DELAY_MILLIS = Math.max(1000, RaftSettings.ELECTION_TIMEOUT_MILLIS);

    @Override
    public Scheduler createScheduler(int workerCount, String name) {
        return new TimerManager(workerCount, name) {
            @Override
            public ScheduledFuture<?> schedule(Runnable task, long delay, TimeUnit unit) {
                return super.schedule(task, Math.min(unit.toMillis(delay), MAX_DELAY_MILLIS), TimeUnit.MILLISECONDS);
            }
        };
    }
}
