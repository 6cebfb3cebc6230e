package io.leasefs.ingest.ffmpeg;

import java.time.Duration;
import java.util.OptionalInt;
import java.util.concurrent.TimeUnit;

/**
 * The sizes of the last key frames as the camera has sent them. They pass from the thread of a child's stderr to that of its stdout.
 * The child logs a size before it writes that frame.
 */
final class KeyFrameSizes {
    /** Exceeds the number of packets in a pipe, by which the log can be ahead. */
    private static final int CAPACITY = 1024;

    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final int[] sizes = new int[CAPACITY];
    private long count;

    synchronized void addSize(int size) {
        sizes[(int) (count++ % CAPACITY)] = size;
        notifyAll();
    }

    /** Waits until the log has been read up to that frame. The first key frame has {@code keyFrameIndex} 0. */
    synchronized OptionalInt findSize(long keyFrameIndex) throws InterruptedException {
        long deadlineNanoTime = System.nanoTime() + TIMEOUT.toNanos();
        while (count <= keyFrameIndex && deadlineNanoTime - System.nanoTime() > 0) {
            TimeUnit.NANOSECONDS.timedWait(this, deadlineNanoTime - System.nanoTime());
        }
        return count > keyFrameIndex && count - keyFrameIndex <= CAPACITY
                ? OptionalInt.of(sizes[(int) (keyFrameIndex % CAPACITY)])
                : OptionalInt.empty();
    }
}
