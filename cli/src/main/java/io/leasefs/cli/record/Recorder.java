package io.leasefs.cli.record;

import io.leasefs.cli.common.StandardOutput;
import io.leasefs.client.FeedMembership;
import io.leasefs.client.LeaseFsOutputStream;
import io.leasefs.client.recording.RecordingWriter;
import io.leasefs.protocol.error.ErrorMessages;
import io.leasefs.recorder.SpoolingRecorder;
import java.io.Closeable;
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
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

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
    private final ByteBuffer buffer = ByteBuffer.allocateDirect(BUFFER_BYTES);
    private LongConsumer lengthOutput = this::printToStdout;
    private long printedLength = -1;
    private boolean hasInputEnded;
    private @Nullable IOException inputError;

    Recorder(ReadableByteChannel input, StandardOutput stdout) {
        this.input = input;
        this.stdout = stdout;
    }

    void recordBySize(LeaseFsOutputStream output, long flushBytes) throws IOException {
        long unflushedBytes = 0;
        while (readInput((int) Math.min(BUFFER_BYTES, flushBytes - unflushedBytes))) {
            unflushedBytes += buffer.remaining();
            output.write(buffer);
            if (unflushedBytes == flushBytes) {
                unflushedBytes = 0;
                printWhenAcknowledged(output.flushAsync());
            }
        }
        closeOutput(output, output);
    }

    /** @param isRegularFile whether the input is a regular file, whose end cannot result from a producer's failure */
    void recordByTime(LeaseFsOutputStream output, Duration flushInterval, boolean isRegularFile, FeedMembership feed)
            throws IOException {
        try (var detachedPrinter = new AcknowledgementPrinter(this::printToStdout)) {
            lengthOutput = detachedPrinter::printLength;
            copyByTime(output, flushInterval, isRegularFile, feed);
        }
    }

    private void copyByTime(
            LeaseFsOutputStream output, Duration flushInterval, boolean isRegularFile, FeedMembership feed)
            throws IOException {
        var writer = new RecordingWriter(output, this::printWhenAcknowledged);
        try (ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
            long intervalNanos = flushInterval.toNanos();
            timer.scheduleAtFixedRate(writer::startFlush, intervalNanos, intervalNanos, TimeUnit.NANOSECONDS);
            while (readInput(BUFFER_BYTES)) {
                writer.write(buffer);
            }
        }
        boolean hasProducerFailed = hasInputEnded && !isRegularFile && writer.isTruncated();
        if (hasProducerFailed) {
            feed.markInterrupted();
        } else if (hasInputEnded && !isRegularFile && writer.mayEndInsideFrame()) {
            SpoolingRecorder.reportUnconfirmedEnd();
        }
        closeOutput(output, hasInputEnded && !hasProducerFailed ? writer::closeAtEnd : () -> closeAtBoundary(writer));
        if (hasProducerFailed) {
            throw new IOException("stdin ended inside a packet, fragment or cluster, so the file ends at the last"
                    + " container boundary; 'leasefs put' stores every byte");
        }
    }

    /** Ends the recording before the end of input. Any thread may call it. */
    void closeInput() {
        try {
            input.close();
        } catch (IOException error) {
            ErrorMessages.printError(error);
        }
    }

    /** Reads into {@code buffer}, and returns false if the input has ended, was closed or has failed. */
    private boolean readInput(int maxByteCount) {
        try {
            hasInputEnded = input.read(buffer.clear().limit(maxByteCount)) < 0;
            buffer.flip();
            return !hasInputEnded;
        } catch (ClosedChannelException error) {
            return false;
        } catch (IOException error) {
            inputError = error;
            return false;
        }
    }

    private static void closeAtBoundary(RecordingWriter writer) throws IOException {
        long discardedBytes = writer.closeAtBoundary();
        if (discardedBytes > 0) {
            System.err.printf("leasefs: discarded %d bytes after the last container boundary%n", discardedBytes);
        }
    }

    private void printWhenAcknowledged(CompletableFuture<Long> flush) {
        flushPermits.acquireUninterruptibly();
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

    private void closeOutput(LeaseFsOutputStream output, Closeable closeAction) throws IOException {
        try (printer) {
            closeAction.close();
            printer.execute(() -> printLength(output.getFlushedLength()));
        }
        if (inputError != null) {
            throw new IOException("cannot read stdin: " + inputError.getMessage(), inputError);
        }
    }

    private void printLength(long length) {
        if (length > printedLength) {
            printedLength = length;
            lengthOutput.accept(length);
        }
    }

    private void printToStdout(long length) {
        printAcknowledgement(stdout, length);
    }

    static void printAcknowledgement(StandardOutput stdout, long length) {
        try {
            stdout.printLine("%d", length);
        } catch (IOException _) {
            // The recording goes on without a reader of its acknowledgements.
        }
    }
}
