package io.leasefs.cli.common;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.util.Arrays;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Writes log lines on a thread of its own, so that a blocked pipe or disk cannot stop an event loop. While the target keeps
 * up, a write returns only after it, so the last lines before a halt are not lost, as they would be with Logback's
 * asynchronous appender. While it does not, lines are queued, and then dropped and counted.
 */
public final class DetachedOutputStream extends OutputStream {
    static final int QUEUE_CAPACITY = 4096;
    private static final long WRITE_TIMEOUT_MILLIS = 500;
    private static final long CLOSE_TIMEOUT_MILLIS = 10_000;

    private final Consumer<byte[]> target;
    private final ThreadPoolExecutor writer = new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(QUEUE_CAPACITY),
            Thread.ofPlatform().daemon().name("leasefs-log").factory());
    private CountDownLatch lastWrite = new CountDownLatch(0);
    private long droppedLineCount;

    DetachedOutputStream(Consumer<byte[]> target) {
        this.target = target;
    }

    /** Makes {@link System#err} write through such a stream. The process must close it before it exits. */
    public static void detachStandardError() {
        PrintStream target = System.err;
        var detached = new DetachedOutputStream(line -> target.write(line, 0, line.length));
        // A PrintStream writes a formatted line in several parts, of which none may be dropped alone.
        var lineBuffer = new ByteArrayOutputStream() {
            @Override
            public synchronized void flush() {
                if (count > 0 && buf[count - 1] == '\n') {
                    detached.write(buf, 0, count);
                    reset();
                }
            }

            @Override
            public void close() {
                detached.close();
            }
        };
        System.setErr(new PrintStream(lineBuffer, true, target.charset()));
    }

    /** Waits up to {@link #CLOSE_TIMEOUT_MILLIS} for the queued lines. */
    @Override
    public synchronized void close() {
        var _ = Uninterruptibles.awaitUninterruptibly(lastWrite, CLOSE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    }

    @Override
    public void write(int value) {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public synchronized void write(byte[] bytes, int offset, int length) {
        boolean isKeepingUp = lastWrite.getCount() == 0;
        byte[] line = Arrays.copyOfRange(bytes, offset, offset + length);
        long gapLineCount = droppedLineCount;
        var completion = new CountDownLatch(1);
        try {
            writer.execute(() -> {
                if (gapLineCount > 0) {
                    target.accept("%d log lines were dropped while the output was blocked%n"
                            .formatted(gapLineCount)
                            .getBytes(UTF_8));
                }
                target.accept(line);
                completion.countDown();
            });
        } catch (RejectedExecutionException _) {
            droppedLineCount++;
            return;
        }
        droppedLineCount = 0;
        lastWrite = completion;
        if (isKeepingUp) {
            var _ = Uninterruptibles.awaitUninterruptibly(completion, WRITE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
        }
    }
}
