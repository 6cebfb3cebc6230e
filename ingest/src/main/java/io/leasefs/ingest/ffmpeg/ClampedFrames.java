package io.leasefs.ingest.ffmpeg;

import io.leasefs.media.mpegts.ClampedTimeRepair;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;

/**
 * The frames whose timestamps a child has replaced, because they had stepped back. They pass from the thread of its stderr to that of
 * its stdout. The child logs a frame before it writes it.
 */
final class ClampedFrames implements ClampedTimeRepair.ClampLog {
    private static final int FIRST_PID = 0x100;

    /**
     * A camera can also send frames that are a few ticks apart, which the log lacks, so the waits of a connection are limited. They
     * are counted, because a pause of the process would exceed a deadline.
     */
    private static final int MAX_IDLE_WAIT_COUNT = 20;

    private static final long WAIT_MILLIS = 50;

    /** The frames of one stream since the restart. */
    private record Run(long firstTime, long lastTime, long stepCount) {}

    private final Map<Integer, Run> runsByPid = new HashMap<>();
    private long frameCount;
    private int idleWaitCount;

    /** @param time the frame's original decoding time */
    synchronized void addFrame(int streamIndex, long time, boolean isRestart) {
        frameCount++;
        Run run = runsByPid.get(FIRST_PID + streamIndex);
        if (run != null && time >= run.lastTime()) {
            runsByPid.put(FIRST_PID + streamIndex, new Run(run.firstTime(), time, run.stepCount() + 1));
        } else if (isRestart) {
            runsByPid.put(FIRST_PID + streamIndex, new Run(time, time, 0));
        }
        notifyAll();
    }

    @Override
    public synchronized OptionalLong findFrameTicks(int pid, long clampedFrameCount) throws InterruptedException {
        while (frameCount < clampedFrameCount && idleWaitCount < MAX_IDLE_WAIT_COUNT) {
            long previousCount = frameCount;
            wait(WAIT_MILLIS);
            idleWaitCount = frameCount == previousCount ? idleWaitCount + 1 : 0;
        }
        Run run = runsByPid.get(pid);
        return run == null
                ? OptionalLong.empty()
                : OptionalLong.of((run.lastTime() - run.firstTime()) / Math.max(1, run.stepCount()));
    }
}
