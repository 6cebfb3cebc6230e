package io.leasefs.chunkserver.disk;

import java.io.IOException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/**
 * Tracks the single calls to a disk. Unlike the duration of a task, which may read gigabytes, that of a call shows whether
 * the device answers. Thread-safe.
 */
public final class CallMonitor {
    private static final class Call {
        int tickCount;
    }

    private final Set<Call> runningCalls = ConcurrentHashMap.newKeySet();
    private final LongAdder finishedCallCount = new LongAdder();

    public long getFinishedCallCount() {
        return finishedCallCount.sum();
    }

    /** Counts one tick, and returns the ticks for which the oldest call has been running. Only one thread calls it. */
    public int countTick() {
        int maxTickCount = 0;
        for (Call call : runningCalls) {
            maxTickCount = Math.max(maxTickCount, ++call.tickCount);
        }
        return maxTickCount;
    }

    <T> T runCall(DiskTasks.Task<T> task) throws IOException {
        var call = new Call();
        runningCalls.add(call);
        try {
            return task.call();
        } finally {
            runningCalls.remove(call);
            finishedCallCount.increment();
        }
    }
}
