package io.leasefs.protocol.pipeline;

import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.runtime.PauseTolerantClock;
import java.time.Duration;
import java.util.function.LongSupplier;

/** Sends heartbeats on an otherwise idle connection and detects a silent peer. Confined to one loop. */
public final class HeartbeatMonitor {
    /**
     * The heartbeat interval is longer than the usual flush interval, so that only the connections of reserved chunks
     * carry heartbeats.
     */
    public static final Duration PIPELINE_HEARTBEAT_INTERVAL = Duration.ofSeconds(2);

    public static final Duration PIPELINE_SILENCE_TIMEOUT = Duration.ofSeconds(4);

    private static final int TICKS_PER_HEARTBEAT = 2;
    private static final int GRID_POINTS_PER_TICK = 4;

    private final EventLoop loop;
    private final long tickNanos;
    private final PauseTolerantClock clock;
    private final long timeoutNanos;
    private final Runnable heartbeatSender;
    private final Runnable silenceHandler;
    private EventLoop.Timer timer;
    private LongSupplier inputCounter = () -> 0;
    private long lastInputCount;
    private int ticksSinceSend;
    private boolean hasReceived;
    private long silenceNanos;

    /**
     * Starts to monitor. Must be called on {@code loop}.
     *
     * @param heartbeatSender runs when {@link #recordSend} was not called for up to {@code heartbeatInterval}
     * @param silenceHandler runs once, when {@link #recordReceive} was not called for {@code silenceTimeout}; the
     *     monitor has then stopped
     */
    public HeartbeatMonitor(
            EventLoop loop,
            Duration heartbeatInterval,
            Duration silenceTimeout,
            Runnable heartbeatSender,
            Runnable silenceHandler) {
        this.loop = loop;
        this.tickNanos = heartbeatInterval.toNanos() / TICKS_PER_HEARTBEAT;
        this.clock = new PauseTolerantClock(loop, tickNanos);
        this.timeoutNanos = silenceTimeout.toNanos();
        this.heartbeatSender = heartbeatSender;
        this.silenceHandler = silenceHandler;
        this.timer = scheduleTick();
    }

    /** Starts a monitor with the timing that both ends of a pipeline connection use. */
    public static HeartbeatMonitor startForPipeline(EventLoop loop, Runnable heartbeatSender, Runnable silenceHandler) {
        return new HeartbeatMonitor(
                loop, PIPELINE_HEARTBEAT_INTERVAL, PIPELINE_SILENCE_TIMEOUT, heartbeatSender, silenceHandler);
    }

    /** Records that a message was sent, which postpones the next heartbeat. */
    public void recordSend() {
        ticksSinceSend = 0;
    }

    /** Records that a message of any kind arrived. */
    public void recordReceive() {
        hasReceived = true;
    }

    /** Also counts each change of {@code inputCounter} as input, because one message may take a slow link longer than the timeout. */
    public void observeInput(LongSupplier inputCounter) {
        this.inputCounter = inputCounter;
        lastInputCount = inputCounter.getAsLong();
    }

    /** Stops the monitor. Idempotent, and allowed inside the callbacks. */
    public void stop() {
        timer.cancel();
    }

    /** Ticks are rounded to a grid, so that many connections share one wake-up of their loop. */
    private EventLoop.Timer scheduleTick() {
        long gridNanos = tickNanos / GRID_POINTS_PER_TICK;
        long offsetNanos = Math.floorMod(loop.getNanoTime() + gridNanos / 2, gridNanos) - gridNanos / 2;
        return loop.schedule(tickNanos - offsetNanos, this::handleTick);
    }

    private void handleTick() {
        long stepNanos = clock.advanceClock();
        long inputCount = inputCounter.getAsLong();
        silenceNanos = hasReceived || inputCount != lastInputCount ? 0 : silenceNanos + stepNanos;
        lastInputCount = inputCount;
        hasReceived = false;
        // Tick times are rounded, so a heartbeat is sent at the tick that is nearest to its due time.
        if (silenceNanos > timeoutNanos - tickNanos / 2) {
            silenceHandler.run();
            return;
        }
        timer = scheduleTick();
        if (++ticksSinceSend >= TICKS_PER_HEARTBEAT) {
            ticksSinceSend = 0;
            heartbeatSender.run();
        }
    }
}
