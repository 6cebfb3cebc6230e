package io.leasefs.protocol.transport;

import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;
import java.util.concurrent.locks.LockSupport;

/**
 * Spaces the wake-ups of one loop. An idle loop parks for the rest of the interval before it blocks on its sockets, so
 * the messages of that time share one wake-up, and their replies share system calls. Confined to the loop.
 */
final class WakeUpCoalescer implements SelectStrategy {
    private long intervalNanos;
    private long lastWakeUpNanos = System.nanoTime();

    void setIntervalNanos(long intervalNanos) {
        this.intervalNanos = intervalNanos;
    }

    @Override
    public int calculateStrategy(IntSupplier socketPoller, boolean hasTasks) throws Exception {
        if (intervalNanos == 0 && !hasTasks) {
            return SELECT;
        }
        int readyCount = socketPoller.get();
        if (hasTasks || readyCount > 0) {
            return readyCount;
        }
        LockSupport.parkNanos(lastWakeUpNanos + intervalNanos - System.nanoTime());
        lastWakeUpNanos = System.nanoTime();
        return SELECT;
    }
}
