package io.leasefs.client;

import io.leasefs.client.write.AsyncWriter;
import io.leasefs.protocol.CaptureTime;
import io.leasefs.protocol.wire.FileLease;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.InstantSource;
import java.util.concurrent.CompletableFuture;

/**
 * Appends to one file. Thread-safe: the bytes of one write are contiguous, and writes and flushes take effect in call
 * order. Readers see the file up to a flush point only. {@link AsyncWriter} describes failures and the futures.
 */
public final class LeaseFsOutputStream extends OutputStream {
    private final AsyncWriter writer;

    LeaseFsOutputStream(AsyncWriter writer) {
        this.writer = writer;
    }

    @Override
    public void write(int value) throws IOException {
        write(ByteBuffer.wrap(new byte[] {(byte) value}));
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        write(ByteBuffer.wrap(bytes, offset, length));
    }

    /**
     * Appends the remaining bytes of {@code source}, and blocks while the buffer is full.
     *
     * @throws InterruptedIOException if interrupted. The stream stays usable and holds the first {@code
     *     bytesTransferred} bytes, which is 0 for a write of at most 1 MiB.
     */
    public void write(ByteBuffer source) throws IOException {
        int startPosition = source.position();
        try {
            BlockingCalls.waitForResult(writer.write(source));
        } catch (InterruptedIOException interruption) {
            interruption.bytesTransferred = source.position() - startPosition;
            throw interruption;
        }
    }

    /** Returns once all earlier writes are durable on three servers. An interrupt ends the wait, not the flush. */
    @Override
    public void flush() throws IOException {
        BlockingCalls.waitForResult(writer.flush());
    }

    /** Flushes and closes the file. Throws if the stream has failed. An interrupt ends the wait, not the close. */
    @Override
    public void close() throws IOException {
        BlockingCalls.waitForResult(writer.close());
    }

    /** Returns once chunks are reserved, so that not even the first flush needs the leader. */
    public void reserveChunks() throws IOException {
        BlockingCalls.waitForResult(writer.reserveChunks());
    }

    /** See {@link AsyncWriter#write}. */
    public CompletableFuture<Void> writeAsync(ByteBuffer source) {
        return writer.write(source);
    }

    /** See {@link AsyncWriter#startPacket}. */
    public void startPacket(CaptureTime time) {
        writer.startPacket(time);
    }

    /** Starts a flush, and returns the flushed length. */
    public CompletableFuture<Long> flushAsync() {
        return writer.flush();
    }

    /** Starts to close the file, and returns its length. */
    public CompletableFuture<Long> closeAsync() {
        return writer.close();
    }

    public CompletableFuture<Void> reserveChunksAsync() {
        return writer.reserveChunks();
    }

    /**
     * Aborts the stream without blocking. The file closes at a flush point no earlier than the last acknowledged one,
     * or is deleted if it was to be published on close.
     */
    public void abort() {
        writer.abort();
    }

    /** Returns the client's wall clock, for capture times. */
    public InstantSource getClock() {
        return () -> Instant.ofEpochMilli(writer.getWallClockMillis());
    }

    FileLease getLease() {
        return writer.getLease();
    }

    public long getFileId() {
        return writer.getFileId();
    }

    /** Returns the file offset of the next byte to write. */
    public long getPosition() {
        return writer.getPosition();
    }

    /** Returns the last acknowledged flush point. */
    public long getFlushedLength() {
        return writer.getFlushedLength();
    }
}
