package io.leasefs.client.recording;

import static io.leasefs.media.BoundaryScanner.MAX_TAIL_BYTES;

import io.leasefs.client.LeaseFsOutputStream;
import io.leasefs.client.UploadClient;
import io.leasefs.media.BoundaryScanner;
import io.leasefs.media.scan.ContainerFormat;
import io.leasefs.media.time.SegmentClock;
import io.leasefs.media.time.TimeMark;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Writes a stream to a file with flush points at the stream's {@linkplain BoundaryScanner boundaries} only. One thread
 * writes and closes, and any thread may call {@link #startFlush}.
 *
 * <p>The bytes after the last boundary, the tail, are withheld from the file, so that a flush is possible at any time.
 * When the tail exceeds {@link BoundaryScanner#MAX_TAIL_BYTES}, its boundary is flushed at once and the tail is written without a
 * flush point. So the memory does not depend on the size of a fragment.
 *
 * <p>It stores the capture times of the key frames, and of the last byte before each flush. That byte is withheld until the flush or the
 * next write, and counts as written.
 *
 * <p>Invariant: either {@code writtenOffset == boundary}, or a flush at {@code boundary} has been started.
 */
public final class RecordingWriter {
    private final LeaseFsOutputStream output;
    private final Consumer<CompletableFuture<Long>> flushListener;
    private final BoundaryScanner scanner;
    private final InstantSource clock;

    /** Its remaining bytes are those from {@code writtenOffset} on. Only the writing thread uses it. */
    private ByteBuffer tail = ByteBuffer.allocate(0);

    /** Covers all bytes after the last boundary, including those already written. Only the writing thread uses it. */
    private final CRC32C tailChecksum = new CRC32C();

    /** The mark of the byte before the boundary, if {@code lastByte} withholds that byte. */
    private @Nullable TimeMark endMark;

    /** The first mark of a new file, until that file has a second one. */
    private @Nullable TimeMark onlyMark;

    private SegmentClock.@Nullable Upload segment;
    private boolean isUnmarked;
    private byte lastByte;
    private long receivedOffset;
    private long boundary;
    private long writtenOffset;
    private long flushOffset;
    private CompletableFuture<?> lastWrite = CompletableFuture.completedFuture(0L);
    private CompletableFuture<?> lastFlush = CompletableFuture.completedFuture(0L);

    /** {@code flushListener} gets the future of each flush's file length, in order and under this object's lock. */
    public RecordingWriter(LeaseFsOutputStream output, Consumer<CompletableFuture<Long>> flushListener) {
        this(output, flushListener, output.getClock());
    }

    /** {@code clock} gives the bytes of each write their capture time. */
    public RecordingWriter(
            LeaseFsOutputStream output, Consumer<CompletableFuture<Long>> flushListener, InstantSource clock) {
        this.clock = clock;
        this.output = output;
        this.scanner = output.getPosition() > 0 ? BoundaryScanner.createForContinuation() : new BoundaryScanner();
        this.flushListener = flushListener;
        this.isUnmarked = output.getPosition() == 0;
    }

    /** Precedes the first write. If the stream is a finished MPEG-TS segment, it is dated after the previous one of {@code segmentClock}. */
    public void continueSegments(SegmentClock segmentClock) {
        segment = segmentClock.startUpload();
        scanner.getTimer().setSegment(segment);
    }

    /** Appends the remaining bytes of {@code source}, and blocks while the client's buffer is full. An interrupt then aborts the stream. */
    public void write(ByteBuffer source) throws IOException {
        if (source.hasRemaining()) {
            scanner.getTimer().addArrival(receivedOffset, clock.millis());
            receivedOffset += source.remaining();
        }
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
            writeLastByte(endMark);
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
        waitForResult(writeTail());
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
        writeLastByte(endMark);
    }

    private synchronized CompletableFuture<?> writeTail() {
        writeToEndMark(receivedOffset, ByteBuffer.allocate(0));
        writeLastByte(endMark);
        return lastWrite;
    }

    /** Leaves at most {@link BoundaryScanner#MAX_TAIL_BYTES}, or the scanner's lookahead, in {@code tail} and {@code source}. */
    private synchronized CompletableFuture<?> startWrites(ByteBuffer source) {
        long endOffset = writtenOffset + tail.remaining() + source.remaining();
        if (scanner.getBoundary() > boundary) {
            boundary = scanner.getBoundary();
            writeToEndMark(boundary, source);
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

    private void writeToEndMark(long endOffset, ByteBuffer source) {
        TimeMark mark =
                isContainer() && endOffset > writtenOffset ? scanner.getTimer().findEndMark(endOffset) : null;
        writeUpTo(mark == null ? endOffset : endOffset - 1, source);
        if (mark != null) {
            writeLastByte(null);
            lastByte = (tail.hasRemaining() ? tail : source).get();
            endMark = mark;
            writtenOffset++;
        }
    }

    /** Writes the withheld byte, if there is one, with {@code mark} or else with the timer's own mark for it. */
    private void writeLastByte(@Nullable TimeMark mark) {
        if (endMark != null) {
            (mark == null ? scanner.getTimer().listMarks(writtenOffset - 1, writtenOffset) : List.of(mark))
                    .forEach(this::writeMark);
            lastWrite = output.writeAsync(ByteBuffer.wrap(new byte[] {lastByte}));
            endMark = null;
        }
    }

    private void writeUpTo(long endOffset, ByteBuffer source) {
        if (endOffset <= writtenOffset) {
            return;
        }
        writeLastByte(null);
        for (TimeMark mark : scanner.getTimer().listMarks(writtenOffset, endOffset)) {
            writeBytes(mark.offset(), source);
            writeMark(mark);
        }
        writeBytes(endOffset, source);
        scanner.getTimer().discardMarksBefore(endOffset);
    }

    /** A timeline takes a file of one run to start with a picture, so a file that starts between key frames gets two runs. */
    private void writeMark(TimeMark mark) {
        boolean endsFirstRun = onlyMark != null && !onlyMark.isKeyFrame();
        TimeMark corrected = isUnmarked && segment != null ? segment.correctFirstMark(mark) : mark;
        onlyMark = isUnmarked ? mark : null;
        isUnmarked = false;
        output.startPacket(CaptureTimes.convertMark(endsFirstRun ? mark.withDiscontinuity() : corrected));
    }

    private void writeBytes(long endOffset, ByteBuffer source) {
        for (ByteBuffer buffer : new ByteBuffer[] {tail, source}) {
            int byteCount = (int) Math.min(buffer.remaining(), endOffset - writtenOffset);
            if (byteCount > 0) {
                lastWrite = output.writeAsync(buffer.slice(buffer.position(), byteCount));
                buffer.position(buffer.position() + byteCount);
                writtenOffset += byteCount;
            }
        }
    }

    private void waitForResult(CompletableFuture<?> future) throws IOException {
        UploadClient.waitForWrites(output, future);
    }
}
