package io.leasefs.client.read;

import io.leasefs.client.runtime.MemoryBudget;
import io.leasefs.client.runtime.ReadClass;
import io.leasefs.protocol.Packets;
import io.leasefs.protocol.Protocols;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;

/**
 * A position in a file and the blocks that are being fetched from there on. Read-ahead grows with the length of the
 * current sequential run, so random reads have none. Bytes are copied on the caller's thread. Not thread-safe.
 */
public final class ReadCursor implements AutoCloseable {
    private static final int MIN_BLOCK_BYTES = 4 << 10;
    private static final int MAX_DEMAND_BYTES = 8 << 20;

    private record PendingBlock(long endOffset, long budgetBytes, CompletableFuture<Block> result) {}

    private final AsyncReader reader;
    private final MemoryBudget budget;
    private final ReadAheadWindow window;
    private final Deque<PendingBlock> blocks = new ArrayDeque<>();
    private long position;
    private long runStartOffset;
    private long expectedEndOffset;

    ReadCursor(AsyncReader reader, MemoryBudget budget, long position, ReadAheadWindow window) {
        this.reader = reader;
        this.budget = budget;
        this.position = position;
        this.runStartOffset = position;
        this.window = window;
    }

    public long getPosition() {
        return position;
    }

    /** While the position is below {@code endOffset}, read-ahead has its full size and ends at {@code endOffset}. */
    public void setExpectedEndOffset(long endOffset) {
        expectedEndOffset = endOffset;
    }

    /** Moves to {@code offset}. A forward seek within the requested blocks keeps those from there on. */
    public void seek(long offset) {
        if (offset < position || offset > getRequestedOffset()) {
            close();
            runStartOffset = offset;
        }
        position = offset;
        dropConsumedBlocks();
    }

    /**
     * Requests {@code byteCount} bytes at the position, which must be below the visible length, and the read-ahead.
     * Once the future completes, {@link #copyBytes} copies at least one byte, unless a seek has passed the end of a
     * short block. After that, or after a failure, the call may be repeated.
     */
    public CompletableFuture<?> requestBytes(int byteCount) {
        if (!blocks.isEmpty() && blocks.element().result.isCompletedExceptionally()) {
            close();
        }
        long length = reader.getLength();
        long demandEndOffset = Math.min(length, position + Math.min(byteCount, MAX_DEMAND_BYTES));
        long readAheadBytes = Math.min(
                window.getSizeBytes(),
                position < expectedEndOffset
                        ? Math.max(0, expectedEndOffset - demandEndOffset)
                        : 2 * (position - runStartOffset));
        long blockBytes = Math.max(MIN_BLOCK_BYTES, Math.max(byteCount, readAheadBytes / 2));
        long limitOffset = Math.min(length, Math.max(demandEndOffset, computeBlockLimit(byteCount)));
        for (long offset = getRequestedOffset(); offset < Math.min(length, demandEndOffset + readAheadBytes); ) {
            long endOffset = Math.min(limitOffset, offset + Math.min(blockBytes, Protocols.MAX_READ_BYTES));
            if (offset >= demandEndOffset) {
                // Aligned blocks of a file without flushes share no packet, and none spans two chunks.
                endOffset = Math.min(endOffset, (offset / Protocols.MAX_READ_BYTES + 1) * Protocols.MAX_READ_BYTES);
            }
            // The memory budget is not charged for the bytes that the caller requested, nor for the rest of their
            // packet, which a server sends whole anyway.
            long unchargedEndOffset = offset < demandEndOffset
                    ? Math.min(endOffset, Math.max(demandEndOffset, offset + Packets.MAX_PAYLOAD_BYTES))
                    : offset;
            if (endOffset > unchargedEndOffset && !budget.tryAcquire(endOffset - unchargedEndOffset)) {
                endOffset = unchargedEndOffset;
            }
            if (endOffset == offset) {
                break;
            }
            long budgetBytes = endOffset - unchargedEndOffset;
            ReadClass readClass = offset < demandEndOffset ? ReadClass.DEMAND : ReadClass.READ_AHEAD;
            blocks.add(new PendingBlock(endOffset, budgetBytes, reader.fetchBlock(offset, endOffset, readClass)));
            offset = endOffset;
        }
        return blocks.element().result;
    }

    /** Copies the bytes at the position that have arrived and fit, and returns their count. */
    public int copyBytes(ByteBuffer target) {
        int startPosition = target.position();
        while (target.hasRemaining() && !blocks.isEmpty() && hasArrived(blocks.element())) {
            int previousPosition = target.position();
            blocks.element().result.join().copyBytes(position, target);
            position += target.position() - previousPosition;
            dropConsumedBlocks();
        }
        window.recordConsumption(target.position() - startPosition);
        return target.position() - startPosition;
    }

    /** Frees the blocks. The cursor stays usable. */
    @Override
    public void close() {
        while (!blocks.isEmpty()) {
            dropFirstBlock();
        }
    }

    /** Returns the offset beyond which no block should be rounded up. */
    private long computeBlockLimit(int byteCount) {
        if (window.getSizeBytes() == 0) {
            return position + Math.max(byteCount, MIN_BLOCK_BYTES);
        }
        return position < expectedEndOffset ? expectedEndOffset : Long.MAX_VALUE;
    }

    private long getRequestedOffset() {
        return blocks.isEmpty() ? position : blocks.getLast().endOffset;
    }

    private static boolean hasArrived(PendingBlock block) {
        return block.result.isDone() && !block.result.isCompletedExceptionally();
    }

    private void dropConsumedBlocks() {
        while (!blocks.isEmpty() && blocks.element().endOffset <= position) {
            dropFirstBlock();
        }
        // The blocks after a short one are requested again.
        if (!blocks.isEmpty()
                && hasArrived(blocks.element())
                && blocks.element().result.join().getEndOffset() <= position) {
            close();
        }
    }

    private void dropFirstBlock() {
        PendingBlock block = blocks.remove();
        // A fetch that finds its future cancelled releases the block itself.
        if (hasArrived(block) || (!block.result.cancel(false) && hasArrived(block))) {
            block.result.join().release();
        }
        if (block.budgetBytes > 0) {
            budget.release(block.budgetBytes);
        }
    }
}
