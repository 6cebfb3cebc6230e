package io.leasefs.client;

import io.leasefs.client.read.AsyncReader;
import io.leasefs.client.read.ReadCursor;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Reads one file. Reads end at the length that was visible at open or at the last {@link #refreshLength}, unless the
 * stream follows the file. Thread-safe, and positional reads run in parallel. An interrupt ends a blocked read with
 * an {@link InterruptedIOException}, and so does not move the position.
 *
 * <p>The end of a file in lease recovery may be unknown for long. Bytes below the proven length are then read at once, and
 * only a call that depends on the end waits for it. A stream from {@link LeaseFsClient#openPrefix} ends at the proven length.
 */
public final class LeaseFsInputStream extends InputStream {
    private final AsyncReader reader;
    private final ReentrantLock cursorLock = new ReentrantLock();
    private final ReadCursor cursor;
    private final boolean isPrefix;
    private volatile long position;
    private volatile boolean isFollowing;
    private volatile @Nullable CompletableFuture<?> pendingBlock;

    LeaseFsInputStream(AsyncReader reader, boolean isPrefix) {
        this.isPrefix = isPrefix;
        this.reader = reader;
        this.cursor = reader.createCursor(0, true);
    }

    @Override
    public int read() throws IOException {
        ByteBuffer target = ByteBuffer.allocate(1);
        return read(target) < 0 ? -1 : Byte.toUnsignedInt(target.get(0));
    }

    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
        return read(ByteBuffer.wrap(bytes, offset, length));
    }

    /** Reads at least one byte if {@code target} has room, and returns the byte count, or -1 at the end. */
    public int read(ByteBuffer target) throws IOException {
        lockCursor();
        try {
            if (!target.hasRemaining()) {
                return 0;
            }
            if (position >= (isFollowing ? getKnownLength() : resolveLength(position, 1))
                    && (!isFollowing || BlockingCalls.waitForResult(reader.waitForData(position)) <= position)) {
                return -1;
            }
            int byteCount = 0;
            while (byteCount == 0) {
                CompletableFuture<?> block = cursor.requestBytes(target.remaining());
                if (!block.isDone() || block.isCompletedExceptionally()) {
                    waitForBlock(block.copy());
                }
                byteCount = cursor.copyBytes(target);
            }
            position = cursor.getPosition();
            return byteCount;
        } finally {
            cursorLock.unlock();
        }
    }

    /** Like {@link #read(long, ByteBuffer)}. */
    public int read(long fileOffset, byte[] bytes, int offset, int length) throws IOException {
        return read(fileOffset, ByteBuffer.wrap(bytes, offset, length));
    }

    /**
     * Fills {@code target} from {@code fileOffset} on, as far as the known length allows, without moving the position.
     *
     * @return the byte count, or -1 if {@code fileOffset} is not below the known length
     */
    public int read(long fileOffset, ByteBuffer target) throws IOException {
        checkOpen();
        checkOffset(fileOffset);
        long length = resolveLength(fileOffset, target.remaining());
        if (target.hasRemaining() && fileOffset >= length) {
            return -1;
        }
        try (ReadCursor rangeCursor = reader.createCursor(fileOffset, false)) {
            while (target.hasRemaining() && rangeCursor.getPosition() < getKnownLength()) {
                BlockingCalls.waitForResult(rangeCursor.requestBytes(target.remaining()));
                rangeCursor.copyBytes(target);
            }
            return (int) (rangeCursor.getPosition() - fileOffset);
        }
    }

    /** Reads exactly {@code length} bytes at {@code fileOffset}, or throws an {@link EOFException}. */
    public void readFully(long fileOffset, byte[] bytes, int offset, int length) throws IOException {
        if (read(fileOffset, bytes, offset, length) < length) {
            throw new EOFException("cannot read %d bytes at offset %d: the visible length is %d"
                    .formatted(length, fileOffset, getLength()));
        }
    }

    /** Sets the position, or throws an {@link EOFException} if it is negative or above the known length. */
    public void seek(long fileOffset) throws IOException {
        lockCursor();
        try {
            checkOffset(fileOffset);
            if (fileOffset > resolveLength(fileOffset, 0)) {
                throw new EOFException("offset %d is above the visible length %d".formatted(fileOffset, getLength()));
            }
            cursor.seek(fileOffset);
            position = fileOffset;
        } finally {
            cursorLock.unlock();
        }
    }

    /**
     * Declares that sequential reads will continue up to {@code endOffset}. Read-ahead then starts at its full size,
     * and fetches nothing beyond {@code endOffset}. It is a hint: every read returns what it would without it.
     */
    public void setExpectedEndOffset(long endOffset) throws IOException {
        lockCursor();
        try {
            cursor.setExpectedEndOffset(endOffset);
        } finally {
            cursorLock.unlock();
        }
    }

    @Override
    public long skip(long byteCount) throws IOException {
        lockCursor();
        try {
            long skippedBytes = Math.max(0, Math.min(byteCount, resolveLength(position, byteCount) - position));
            seek(position + skippedBytes);
            return skippedBytes;
        } finally {
            cursorLock.unlock();
        }
    }

    @Override
    public int available() throws IOException {
        checkOpen();
        return (int) Math.min(Integer.MAX_VALUE, getKnownLength() - position);
    }

    public long getPosition() {
        return position;
    }

    public long getFileId() {
        return reader.getFileId();
    }

    /**
     * Returns the length at which reads end. It blocks only while {@link #isLengthLowerBound}, and never for a prefix.
     *
     * @throws UncheckedIOException if the end of the file is still unknown after the operation timeout
     */
    public long getLength() {
        try {
            return resolveLength();
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    /** Like {@link #getLength}, with a checked exception. */
    public long resolveLength() throws IOException {
        return resolveLength(0, Long.MAX_VALUE);
    }

    /** Returns the greatest length that this stream knows to be visible. Never blocks. */
    public long getKnownLength() {
        return reader.getLength();
    }

    /** Returns whether flushed bytes may follow {@link #getKnownLength}, because the end was unknown at open. */
    public boolean isLengthLowerBound() {
        return reader.isLengthLowerBound();
    }

    /** Returns the visible length, which includes every flush that completed before this call. */
    public long refreshLength() throws IOException {
        return BlockingCalls.waitForResult(reader.refreshLength());
    }

    /** Returns whether the file was open for writing, or in recovery, when this stream last asked the leader. */
    public boolean isFileOpen() {
        return reader.isFileOpen();
    }

    /** Returns the modification time as of this stream's last request to the leader. */
    public long getModificationTimeMillis() {
        return reader.getModificationTimeMillis();
    }

    /** If set, a sequential read at the end blocks until more is flushed, and returns -1 once the file is closed. */
    public void setFollowing(boolean isFollowing) {
        this.isFollowing = isFollowing;
        if (isFollowing) {
            reader.startFollowing();
        }
    }

    /** Frees the buffers. A sequential read that is blocked in another thread fails. */
    @Override
    public void close() {
        reader.close();
        CompletableFuture<?> block = pendingBlock;
        if (block != null) {
            block.completeExceptionally(AsyncReader.createClosedError());
        }
        cursorLock.lock();
        try {
            cursor.close();
        } finally {
            cursorLock.unlock();
        }
    }

    /** Frees the read-ahead buffers, after any sequential read in progress. The stream stays usable. */
    public void releaseBuffers() {
        cursorLock.lock();
        try {
            cursor.close();
        } finally {
            cursorLock.unlock();
        }
    }

    AsyncReader getReader() {
        return reader;
    }

    /** Returns the known length, after a wait for the exact one if the range ends beyond a lower bound. */
    private long resolveLength(long offset, long byteCount) throws IOException {
        boolean needsExactLength = !isPrefix && isLengthLowerBound() && byteCount > getKnownLength() - offset;
        return needsExactLength ? refreshLength() : getKnownLength();
    }

    private void waitForBlock(CompletableFuture<?> block) throws IOException {
        pendingBlock = block;
        try {
            checkOpen();
            BlockingCalls.waitForResult(block);
        } finally {
            pendingBlock = null;
        }
    }

    private void lockCursor() throws IOException {
        try {
            if (!cursorLock.tryLock()) {
                cursorLock.lockInterruptibly();
            }
        } catch (InterruptedException interrupt) {
            Thread.currentThread().interrupt();
            throw BlockingCalls.createInterruption();
        }
        if (reader.isClosed()) {
            cursorLock.unlock();
            throw AsyncReader.createClosedError();
        }
    }

    private void checkOpen() throws IOException {
        if (reader.isClosed()) {
            throw AsyncReader.createClosedError();
        }
    }

    private static void checkOffset(long fileOffset) throws EOFException {
        if (fileOffset < 0) {
            throw new EOFException("offset " + fileOffset + " is negative");
        }
    }
}
