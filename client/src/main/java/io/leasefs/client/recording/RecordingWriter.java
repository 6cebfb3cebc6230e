package io.leasefs.client.recording;

import static io.leasefs.media.BoundaryScanner.MAX_TAIL_BYTES;

import io.leasefs.client.LeaseFsOutputStream;
import io.leasefs.client.runtime.Failures;
import io.leasefs.media.BoundaryScanner;
import io.leasefs.media.scan.ContainerFormat;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * Writes a stream to a file with flush points at the stream's {@linkplain BoundaryScanner boundaries} only. One thread
 * writes and closes, and any thread may call {@link #startFlush}.
 *
 * <p>The bytes after the last boundary, the tail, are withheld from the file, so that a flush is possible at any time.
 * When the tail exceeds {@link BoundaryScanner#MAX_TAIL_BYTES}, its boundary is flushed at once and the tail is written without a
 * flush point. So the memory does not depend on the size of a fragment.
 *
 * <p>Invariant: either {@code writtenOffset == boundary}, or a flush at {@code boundary} has been started.
 */
public final class RecordingWriter {
    private final LeaseFsOutputStream output;
    private final Consumer<CompletableFuture<Long>> flushListener;
    private final BoundaryScanner scanner;

    /** Its remaining bytes are those from {@code writtenOffset} on. Only the writing thread uses it. */
    private ByteBuffer tail = ByteBuffer.allocate(0);

    /** Covers all bytes after the last boundary, including those already written. Only the writing thread uses it. */
    private final CRC32C tailChecksum = new CRC32C();

    private long boundary;
    private long writtenOffset;
    private long flushOffset;
    private CompletableFuture<?> lastWrite = CompletableFuture.completedFuture(0L);
    private CompletableFuture<?> lastFlush = CompletableFuture.completedFuture(0L);

    /** {@code flushListener} gets the future of each flush's file length, in order and under this object's lock. */
    public RecordingWriter(LeaseFsOutputStream output, Consumer<CompletableFuture<Long>> flushListener) {
        this.output = output;
        this.scanner = output.getPosition() > 0 ? BoundaryScanner.createForContinuation() : new BoundaryScanner();
        this.flushListener = flushListener;
    }

    /** Appends the remaining bytes of {@code source}, and blocks while the client's buffer is full. */
    public void write(ByteBuffer source) throws IOException {
        scanner.scanBytes(source);
        waitForResult(startWrites(source));
        int tailBytes = tail.remaining() + source.remaining();
        if (tailBytes > tail.capacity()) {
            tail = ByteBuffer.allocate(tailBytes + Math.min(tailBytes, MAX_TAIL_BYTES))
                    .put(tail);
        } else if (tail.position() > 0) {
            tail.compact();
        } else {
            tail.position(tail.limit()).limit(tail.capacity());
        }
        tail.put(source).flip();
    }

    /** Starts a flush at the last boundary, unless it already is a flush point. */
    public synchronized void startFlush() {
        if (boundary > flushOffset) {
            flushOffset = boundary;
            CompletableFuture<Long> flush = output.flushAsync();
            lastFlush = flush;
            flushListener.accept(flush);
        }
    }

    /** {@linkplain BoundaryScanner#forceBoundary Forces a boundary}, and returns whether the boundary has advanced. */
    public boolean tryForceBoundary() throws IOException {
        long previousBoundary = scanner.getBoundary();
        scanner.forceBoundary();
        write(ByteBuffer.allocate(0));
        return scanner.getBoundary() > previousBoundary;
    }

    /** Returns whether the written bytes end in a recognized container. */
    public boolean isContainer() {
        return scanner.getFormat() != ContainerFormat.UNSTRUCTURED;
    }

    /** Returns whether the written bytes are a {@linkplain BoundaryScanner#isTruncated truncated} stream. */
    public boolean isTruncated() {
        return scanner.isTruncated();
    }

    /** See {@link BoundaryScanner#mayEndInsideFrame}. */
    public boolean mayEndInsideFrame() {
        return scanner.mayEndInsideFrame();
    }

    /** Returns the CRC32C of the bytes after the last boundary. */
    public long getTailChecksum() {
        return tailChecksum.getValue();
    }

    /** Closes the file of a stream that has ended, with all of its bytes. */
    public void closeAtEnd() throws IOException {
        disableFlushes();
        output.write(tail);
        output.close();
    }

    /**
     * Ends the file of an interrupted stream at its last boundary, and returns the count of discarded bytes. The
     * boundary is durable on return. If bytes after it were already written, lease recovery closes the file.
     */
    public long closeAtBoundary() throws IOException {
        disableFlushes();
        if (writtenOffset == boundary) {
            output.close();
        } else {
            waitForResult(lastFlush);
            output.abort();
        }
        return writtenOffset + tail.remaining() - boundary;
    }

    private synchronized void disableFlushes() {
        flushOffset = Long.MAX_VALUE;
    }

    /** Leaves at most {@link BoundaryScanner#MAX_TAIL_BYTES}, or the scanner's lookahead, in {@code tail} and {@code source}. */
    private synchronized CompletableFuture<?> startWrites(ByteBuffer source) {
        long endOffset = writtenOffset + tail.remaining() + source.remaining();
        if (scanner.getBoundary() > boundary) {
            boundary = scanner.getBoundary();
            writeUpTo(boundary, source);
            tailChecksum.reset();
            tailChecksum.update(tail.duplicate());
        }
        tailChecksum.update(source.duplicate());
        if (endOffset - boundary > MAX_TAIL_BYTES) {
            startFlush();
            writeUpTo(scanner.getSettledOffset(), source);
        }
        return lastWrite;
    }

    private void writeUpTo(long endOffset, ByteBuffer source) {
        for (ByteBuffer buffer : new ByteBuffer[] {tail, source}) {
            int byteCount = (int) Math.min(buffer.remaining(), endOffset - writtenOffset);
            if (byteCount > 0) {
                lastWrite = output.writeAsync(buffer.slice(buffer.position(), byteCount));
                buffer.position(buffer.position() + byteCount);
                writtenOffset += byteCount;
            }
        }
    }

    private static void waitForResult(CompletableFuture<?> future) throws IOException {
        try {
            future.join();
        } catch (CompletionException error) {
            throw Failures.unwrapError(error);
        }
    }
}
