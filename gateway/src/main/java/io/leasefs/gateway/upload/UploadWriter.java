package io.leasefs.gateway.upload;

import io.leasefs.client.LeaseFsClient;
import io.leasefs.client.LeaseFsOutputStream;
import io.leasefs.client.recording.RecordingWriter;
import io.leasefs.client.runtime.Failures;
import io.leasefs.http.HttpExchange;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.InstantSource;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Writes one or more request bodies to one file, and flushes periodically. While the client's buffer is full, the socket
 * is not read. A file that readers can see is flushed at frame boundaries only, and an unpublished one at any byte.
 */
final class UploadWriter {
    record FlushSchedule(ScheduledExecutorService timer, Duration interval) {
        private Future<?> scheduleFlushes(Runnable flush) {
            long intervalNanos = interval.toNanos();
            // The first flush has a random delay, so that uploads which start at the same time do not flush at the same
            // time.
            long firstDelayNanos = ThreadLocalRandom.current().nextLong(intervalNanos / 4, intervalNanos);
            return timer.scheduleAtFixedRate(flush, firstDelayNanos, intervalNanos, TimeUnit.NANOSECONDS);
        }
    }

    private final LeaseFsOutputStream output;
    private final FlushSchedule schedule;
    private final UploadFeed feed;

    /** Null for an unpublished file. */
    private final @Nullable RecordingWriter recording;

    private volatile @Nullable HttpExchange currentExchange;
    private volatile CompletableFuture<?> lastFlush = CompletableFuture.completedFuture(0L);
    private long receivedLength;

    UploadWriter(
            LeaseFsClient client,
            String path,
            @Nullable String feedName,
            LeaseFsOutputStream output,
            boolean isVisible,
            FlushSchedule schedule) {
        this(client, path, feedName, output, isVisible, schedule, output.getClock());
    }

    UploadWriter(
            LeaseFsClient client,
            String path,
            @Nullable String feedName,
            LeaseFsOutputStream output,
            boolean isVisible,
            FlushSchedule schedule,
            InstantSource clock) {
        this.feed = new UploadFeed(client, path, output.getFileId(), isVisible ? feedName : null);
        this.output = output;
        this.schedule = schedule;
        this.recording = isVisible ? new RecordingWriter(output, this::watchFlush, clock) : null;
        this.receivedLength = output.getPosition();
    }

    /** See {@link RecordingWriter#continueSegments}. */
    void continueSegments(SegmentClocks clocks, String path) {
        if (recording != null) {
            recording.continueSegments(clocks.getClock(path));
        }
    }

    long getFileId() {
        return output.getFileId();
    }

    /** Returns the file offset after the last byte that was passed to {@link #writeBytes}. */
    long getReceivedLength() {
        return receivedLength;
    }

    long getFlushedLength() {
        return output.getFlushedLength();
    }

    /** Returns the CRC32C of the received bytes that {@link #flushReceivedBytes} cannot flush. */
    long getTailChecksum() {
        return recording == null ? 0 : recording.getTailChecksum();
    }

    /** Returns whether the stream is known to have failed, as it does soon after another gateway has fenced it. */
    boolean hasFailed() {
        return output.writeAsync(ByteBuffer.allocate(0)).isCompletedExceptionally();
    }

    void writeBytes(ByteBuffer bytes) throws IOException {
        receivedLength += bytes.remaining();
        if (recording == null) {
            output.write(bytes);
        } else {
            recording.write(bytes);
        }
    }

    /** See {@link RecordingWriter#tryForceBoundary}. */
    boolean tryForceBoundary() throws IOException {
        return recording != null && recording.tryForceBoundary();
    }

    /** Passes the request body to {@code consumer}, which calls {@link #writeBytes}, and flushes meanwhile. */
    void receiveBody(HttpExchange exchange, HttpExchange.BodyConsumer consumer) throws IOException {
        currentExchange = exchange;
        Future<?> flushTask = schedule.scheduleFlushes(this::startFlush);
        try {
            exchange.readBody(consumer);
        } finally {
            flushTask.cancel(false);
            currentExchange = null;
        }
    }

    /** Makes the received bytes durable up to their last boundary, and returns the durable length. */
    long flushReceivedBytes() throws IOException {
        startFlush();
        try {
            lastFlush.join();
        } catch (CompletionException error) {
            throw Failures.unwrapError(error);
        }
        return getFlushedLength();
    }

    /** Closes the file with every received byte, which publishes an unpublished file and completes a resumable one. */
    void completeFile() throws IOException {
        if (recording == null) {
            output.close();
        } else {
            feed.markComplete(recording.isContainer());
            recording.closeAtEnd();
        }
    }

    /**
     * Flushes as {@link #flushReceivedBytes} does, and leaves the file to lease recovery without completing the upload.
     */
    void suspendFile() {
        try {
            flushReceivedBytes();
        } catch (IOException _) {
            // The caller reports the error that interrupted the upload.
        } finally {
            abortFile();
        }
    }

    /**
     * Like {@link #suspendFile}, for a file that is not resumable. If readers can see the file and its stream has not
     * failed, it is closed without a lease recovery.
     */
    void interruptFile() {
        if (recording == null) {
            suspendFile();
            return;
        }
        feed.markInterrupted();
        try {
            recording.closeAtBoundary();
        } catch (IOException _) {
            abortFile();
        }
    }

    void abortFile() {
        output.abort();
    }

    private synchronized void startFlush() {
        if (recording != null) {
            // An unnamed upload that ends before its first flush is not registered as a feed.
            feed.joinFeed();
            recording.startFlush();
        } else if (output.getPosition() > output.getFlushedLength()) {
            watchFlush(output.flushAsync());
        }
    }

    /** The handler's thread may be waiting for the uploader, and would notice a failed flush only at its next write. */
    private void watchFlush(CompletableFuture<Long> flush) {
        lastFlush = flush;
        flush.whenComplete((_, error) -> {
            HttpExchange exchange = currentExchange;
            if (error != null && exchange != null) {
                exchange.resetConnection();
            }
        });
    }
}
