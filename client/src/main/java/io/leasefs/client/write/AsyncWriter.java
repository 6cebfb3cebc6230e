package io.leasefs.client.write;

import io.leasefs.client.runtime.ClientLoop;
import io.leasefs.protocol.CaptureTime;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.FileLease;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Appends to one file without blocking. Any thread may call it, and calls take effect in the order in which they are
 * made. Futures complete on an event loop, so their callbacks must not block.
 *
 * <p>A failure is final: every pending and later call fails with it, and the lease is abandoned, so that the file
 * closes at a flush point no earlier than the last acknowledged one.
 */
public final class AsyncWriter {
    private final ClientLoop loop;
    private final ChunkWriter writer;

    AsyncWriter(ClientLoop loop, ChunkWriter writer) {
        this.loop = loop;
        this.writer = writer;
    }

    /**
     * Appends the remaining bytes of {@code source}, which the caller must not touch until the future completes. It
     * is complete on return unless the stream's or the client's buffer is full. Later calls queue behind it.
     *
     * <p>Cancelling the future, or completing it in any other way such as {@code orTimeout}, drops the bytes after
     * {@code source.position()}. A write of at most 1 MiB is copied wholly or not at all.
     */
    public CompletableFuture<Void> write(ByteBuffer source) {
        return writer.buffer.write(source);
    }

    /**
     * Makes the next written byte start a packet that stores {@code time}, which is then as durable as that byte. It neither blocks nor
     * flushes. A stream that was opened before {@code admin finalize-upgrade} stores no times.
     */
    public void startPacket(CaptureTime time) {
        writer.buffer.startPacket(Objects.requireNonNull(time));
        writer.getPaceMeter().recordFrame();
    }

    /** Makes the end of all earlier writes a flush point, and returns it once it is durable on three servers. */
    public CompletableFuture<Long> flush() {
        return writer.buffer.flush();
    }

    /** Flushes, closes the file and returns its length. Repeated calls return the same outcome. */
    public CompletableFuture<Long> close() {
        writer.buffer.close();
        return getCloseResult();
    }

    /** Returns the outcome of {@link #close} without closing. It fails as soon as the stream does, also an idle one. */
    public CompletableFuture<Long> getCloseResult() {
        return writer.closeResult.copy();
    }

    /** Reserves chunks now rather than at the first flush. Once the future completes, flushes need no leader. */
    public CompletableFuture<Void> reserveChunks() {
        return loop.submit(writer::reserveChunks);
    }

    /** Fails the stream without a further flush point. No effect once a close waits only for the leader. */
    public void abort() {
        LeaseFsException cause = LeaseFsException.create(ErrorCode.LEASE_LOST, "the stream was aborted");
        writer.buffer.refuseCalls(cause);
        loop.trySubmit(() -> writer.abort(cause));
    }

    /** Returns the client's wall clock, for capture times. */
    public long getWallClockMillis() {
        return loop.getEventLoop().getWallClockMillis();
    }

    public FileLease getLease() {
        return writer.getLease();
    }

    public long getFileId() {
        return writer.getFileId();
    }

    /** Returns the file offset after the last byte that was copied. */
    public long getPosition() {
        return writer.buffer.getWrittenOffset();
    }

    /** Returns where the last completed flush spent its time. Flushes that ended together have the trace of the oldest. */
    public Optional<FlushTrace> getLastFlushTrace() {
        return Optional.ofNullable(writer.lastFlushTrace);
    }

    /** Returns the last acknowledged flush point. */
    public long getFlushedLength() {
        return writer.getFlushedLength();
    }
}
