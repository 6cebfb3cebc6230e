package io.leasefs.testkit;

import static com.google.common.base.Preconditions.checkState;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** A machine with an address and a wall clock. It runs at most one {@link SimulatedProcess} at a time. */
public final class SimulatedHost {
    private static final long INITIAL_WALL_CLOCK_MILLIS = 1_800_000_000_000L;

    private final SimulatedNetwork network;
    private final String name;
    private final int index;
    private @Nullable SimulatedProcess process;
    private boolean isPowered = true;
    private double nanosPerPayloadByte;
    private long linkBusyEndNanos;
    private long wallClockOffsetMillis = INITIAL_WALL_CLOCK_MILLIS;

    SimulatedHost(SimulatedNetwork network, String name, int index) {
        this.network = network;
        this.name = name;
        this.index = index;
    }

    public String getName() {
        return name;
    }

    public String getAddress() {
        return name + ":7000";
    }

    /** Limits the payload bytes that this host sends. A message without a payload waits only for its own connection. */
    public void setLinkRate(double bytesPerSecond) {
        nanosPerPayloadByte = 1e9 / bytesPerSecond;
    }

    /** Queues {@code payloadLength} bytes at the link, and returns when they have left. */
    long occupyLink(int payloadLength) {
        long nowNanos = network.getScheduler().getNanoTime();
        linkBusyEndNanos = Math.max(linkBusyEndNanos, nowNanos) + computeTransmissionNanos(payloadLength);
        return payloadLength == 0 ? nowNanos : linkBusyEndNanos;
    }

    long computeTransmissionNanos(int payloadLength) {
        return (long) (payloadLength * nanosPerPayloadByte);
    }

    /** Powers the host on and starts a process without any state. */
    public SimulatedProcess startProcess() {
        checkState(process == null, "host %s already runs a process", name);
        network.getScheduler().writeTrace("START %s", name);
        isPowered = true;
        process = new SimulatedProcess(network, this);
        network.wakeChannels();
        return process;
    }

    /** Returns the live process, paused or not, or null. */
    public @Nullable SimulatedProcess getProcess() {
        return process;
    }

    /** Returns whether a process is alive and not paused. */
    public boolean isRunning() {
        return process != null && !process.isPaused();
    }

    /** Kills the process, if any, as SIGKILL does: its connections close, and the page cache survives. */
    public void crashProcess() {
        network.getScheduler().writeTrace("FAULT crash %s", name);
        terminateProcess();
    }

    /** Kills the process, if any, and closes no connection. Peers see silence until the next start. */
    public void cutPower() {
        network.getScheduler().writeTrace("FAULT power loss %s", name);
        isPowered = false;
        terminateProcess();
    }

    /** Stops the process, if any, as SIGSTOP does. Its clocks keep running. */
    public void pauseProcess() {
        if (process != null) {
            network.getScheduler().writeTrace("FAULT pause %s", name);
            process.setPaused(true);
        }
    }

    public void resumeProcess() {
        if (process != null && process.isPaused()) {
            network.getScheduler().writeTrace("RESUME %s", name);
            process.setPaused(false);
            network.wakeChannels();
        }
    }

    /** Moves the wall clock by {@code offset}, which may be negative. */
    public void shiftWallClock(Duration offset) {
        network.getScheduler().writeTrace("FAULT wall clock of %s moves by %s", name, offset);
        wallClockOffsetMillis += offset.toMillis();
    }

    @Override
    public String toString() {
        return name;
    }

    int getIndex() {
        return index;
    }

    boolean isPowered() {
        return isPowered;
    }

    long getWallClockMillis() {
        return wallClockOffsetMillis + network.getScheduler().getNanoTime() / 1_000_000;
    }

    private void terminateProcess() {
        SimulatedProcess terminatedProcess = process;
        process = null;
        if (terminatedProcess != null) {
            terminatedProcess.terminate();
        }
    }
}
