package io.leasefs.cli.record;

import io.leasefs.cli.common.ErrorMessages;
import io.leasefs.cli.common.StandardOutput;
import io.leasefs.client.LeaseFsOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.ReadableByteChannel;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Copies one input to one file. The calling thread reads and writes, a timer thread starts flushes, and a printer
 * thread waits for them, so that neither an idle input nor a slow flush delays the others.
 */
final class Recorder {
    private static final int BUFFER_BYTES = 1 << 20;
    private static final int MAX_PENDING_FLUSH_COUNT = 4096;

    private final ReadableByteChannel input;
    private final StandardOutput stdout;
    private final ExecutorService printer = Executors.newSingleThreadExecutor();
    private final Semaphore flushPermits = new Semaphore(MAX_PENDING_FLUSH_COUNT);
    private long printedLength = -1;
    private long lastFlushPosition;

    Recorder(ReadableByteChannel input, StandardOutput stdout) {
        this.input = input;
        this.stdout = stdout;
    }

    void recordBySize(LeaseFsOutputStream output, long flushBytes) throws IOException {
        copyInput(output, flushBytes);
        closeOutput(output);
    }

    void recordByTime(LeaseFsOutputStream output, Duration flushInterval) throws IOException {
        lastFlushPosition = output.getPosition();
        try (ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
            long intervalNanos = flushInterval.toNanos();
            timer.scheduleAtFixedRate(() -> flushNewBytes(output), intervalNanos, intervalNanos, TimeUnit.NANOSECONDS);
            copyInput(output, Long.MAX_VALUE);
        }
        closeOutput(output);
    }

    /** Ends the recording as the end of input does. Any thread may call it. */
    void closeInput() {
        try {
            input.close();
        } catch (IOException error) {
            ErrorMessages.printError(error);
        }
    }

    private void copyInput(LeaseFsOutputStream output, long flushBytes) throws IOException {
        // Keeps the leader off the first flush's path too. If this fails, so does that flush.
        output.reserveChunksAsync();
        ByteBuffer buffer = ByteBuffer.allocateDirect(BUFFER_BYTES);
        long unflushedBytes = 0;
        while (readInput(output, buffer.clear().limit((int) Math.min(BUFFER_BYTES, flushBytes - unflushedBytes)))) {
            unflushedBytes += buffer.position();
            output.write(buffer.flip());
            if (unflushedBytes == flushBytes) {
                unflushedBytes = 0;
                startFlush(output);
            }
        }
    }

    /** Returns false at the end of input. */
    private boolean readInput(LeaseFsOutputStream output, ByteBuffer buffer) throws IOException {
        try {
            return input.read(buffer) >= 0;
        } catch (ClosedChannelException error) {
            return false;
        } catch (IOException error) {
            output.close();
            throw new IOException("cannot read stdin: " + error.getMessage(), error);
        }
    }

    private void flushNewBytes(LeaseFsOutputStream output) {
        long position = output.getPosition();
        if (position > lastFlushPosition) {
            lastFlushPosition = position;
            startFlush(output);
        }
    }

    private void startFlush(LeaseFsOutputStream output) {
        flushPermits.acquireUninterruptibly();
        CompletableFuture<Long> flush = output.flushAsync();
        printer.execute(() -> {
            try {
                printLength(flush.join());
            } catch (CompletionException error) {
                // The stream has failed, and closing it reports the cause.
                closeInput();
            } finally {
                flushPermits.release();
            }
        });
    }

    private void closeOutput(LeaseFsOutputStream output) throws IOException {
        try (printer) {
            output.close();
            printer.execute(() -> printLength(output.getPosition()));
        }
    }

    private void printLength(long length) {
        if (length > printedLength) {
            printedLength = length;
            try {
                stdout.printLine("%d", length);
            } catch (IOException _) {
                // The recording goes on without a reader of its acknowledgements.
            }
        }
    }
}
