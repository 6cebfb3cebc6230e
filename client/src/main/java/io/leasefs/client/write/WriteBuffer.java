package io.leasefs.client.write;

import static java.util.Objects.requireNonNull;

import io.leasefs.protocol.CaptureTime;
import io.leasefs.protocol.Packets;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ErrorCode;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Turns a stream's calls into packets, in call order and on the calling thread, and holds back calls for which there
 * is no memory. This is the only state that callers share with the writer's loop. Futures complete outside the lock.
 */
final class WriteBuffer implements WriteBudget.Consumer {
    /** A write is copied in slices of this size, each wholly or not at all. It is also the largest batch. */
    private static final int MAX_SLICE_BYTES = 1 << 20;

    /**
     * The largest batch of a stream that flushes. A flush must still send the unfinished batch, and each member forwards a batch
     * only when it has all of it.
     */
    private static final int MAX_RECORDING_BATCH_BYTES = 128 << 10;

    private static final int MIN_BATCH_PAYLOAD_BYTES = Packets.MAX_PAYLOAD_BYTES - Packets.HEADER_BYTES;
    private static final int MAX_PENDING_CALL_COUNT = 1 << 16;

    /**
     * What the writer's loop learns from {@link #drainBatches}.
     *
     * @param writtenOffset the end of all copied bytes, including those in the unfinished batch
     * @param isBlocked a write of this stream, or of any other, waits for memory
     * @param isFinished the stream was closed, and its last batch has been drained
     */
    record State(long writtenOffset, long lastFlushPoint, boolean hasFlushed, boolean isBlocked, boolean isFinished) {}

    /** The buffer for which a write of this stream waits. */
    enum Blockage {
        NONE,
        STREAM_BUFFER,
        CLIENT_BUFFER
    }

    /** {@code callNanos} is the time of the call. */
    record PendingFlush(long flushPoint, long callNanos, CompletableFuture<Long> result) {}

    private sealed interface BlockedCall {}

    private record BlockedFlush(long callNanos, CompletableFuture<Long> result) implements BlockedCall {}

    private record BlockedPacketStart(CaptureTime time) implements BlockedCall {}

    /** Whoever completes this future first takes it out of the queue, so that {@code source} is not read afterwards. */
    private final class BlockedWrite extends CompletableFuture<Void> implements BlockedCall {
        private final ByteBuffer source;

        BlockedWrite(ByteBuffer source) {
            this.source = source;
        }

        /** Succeeds only while bytes remain. The source's position then shows which were copied. */
        @Override
        public boolean cancel(boolean mayInterruptIfRunning) {
            return removeBlockedWrite(this) && super.cancel(mayInterruptIfRunning);
        }

        @Override
        public boolean complete(Void value) {
            return removeBlockedWrite(this) && super.complete(null);
        }

        @Override
        public boolean completeExceptionally(Throwable error) {
            requireNonNull(error);
            return removeBlockedWrite(this) && super.completeExceptionally(error);
        }

        @Override
        public CompletableFuture<Void> completeAsync(Supplier<? extends Void> supplier, Executor executor) {
            return super.completeAsync(
                    () -> {
                        try {
                            return supplier.get();
                        } finally {
                            removeBlockedWrite(this);
                        }
                    },
                    executor);
        }

        @Override
        public void obtrudeValue(Void value) {
            removeBlockedWrite(this);
            super.obtrudeValue(null);
        }

        @Override
        public void obtrudeException(Throwable error) {
            requireNonNull(error);
            removeBlockedWrite(this);
            super.obtrudeException(error);
        }

        void reportSuccess() {
            super.complete(null);
        }

        void reportFailure(LeaseFsException cause) {
            super.completeExceptionally(cause);
        }
    }

    final FlushedRuns captureRuns;
    private final WriterGroup group;
    private final PacketBatch.Source batchSource;
    private final Runnable drainTask;
    private final Consumer<LeaseFsException> overflowHandler;
    private final Deque<BlockedCall> blockedCalls = new ArrayDeque<>(0);
    private final Deque<ByteBuf> finishedBatches = new ArrayDeque<>(2);
    private final Deque<PendingFlush> pendingFlushes = new ArrayDeque<>(2);
    private @Nullable PacketBatch openBatch;
    private @Nullable LeaseFsException failure;
    private long writtenOffset;
    private @Nullable CaptureTime nextCaptureTime;
    private long lastFlushPoint;
    private long acknowledgedFlushPoint;

    /** Written under the lock, and read by the budget without it. */
    private volatile long bufferedBytes;

    private volatile WriteBudget.Priority priority = WriteBudget.Priority.BULK;
    private boolean hasWritten;
    private boolean hasFlushed;
    private boolean isClosed;
    private boolean isDrainScheduled;
    private boolean isWaitingForBudget;
    private boolean hasBudgetGrant;

    /**
     * Creates an empty buffer.
     *
     * @param drainTask runs on the writer's loop when there is something to drain
     * @param overflowHandler runs on that loop to fail a stream whose caller ignores back pressure
     */
    WriteBuffer(
            WriterGroup group,
            long fileId,
            long packetEpoch,
            long startOffset,
            long chunkSizeBytes,
            Runnable drainTask,
            Consumer<LeaseFsException> overflowHandler) {
        this.group = group;
        this.batchSource = new PacketBatch.Source(
                fileId,
                packetEpoch,
                (int) Math.min(Packets.MAX_PAYLOAD_BYTES, chunkSizeBytes),
                () -> acknowledgedFlushPoint);
        this.drainTask = drainTask;
        this.overflowHandler = overflowHandler;
        this.captureRuns = new FlushedRuns(startOffset);
        this.writtenOffset = startOffset;
        this.lastFlushPoint = startOffset;
        this.acknowledgedFlushPoint = startOffset;
    }

    synchronized CompletableFuture<Void> write(ByteBuffer source) {
        LeaseFsException refusal = findRefusal();
        if (refusal != null) {
            return CompletableFuture.failedFuture(refusal);
        }
        if (blockedCalls.isEmpty() && copyBytes(source)) {
            return CompletableFuture.completedFuture(null);
        }
        var write = new BlockedWrite(source);
        blockedCalls.add(write);
        scheduleDrain();
        return write;
    }

    /** A refusal is reported by the next write. */
    synchronized void startPacket(CaptureTime time) {
        if (batchSource.packetEpoch() == Packets.NO_EPOCH || findRefusal() != null) {
            return;
        }
        if (blockedCalls.isEmpty()) {
            nextCaptureTime = time;
        } else {
            blockedCalls.add(new BlockedPacketStart(time));
        }
    }

    synchronized CompletableFuture<Long> flush() {
        LeaseFsException refusal = findRefusal();
        if (refusal != null) {
            return CompletableFuture.failedFuture(refusal);
        }
        var result = new CompletableFuture<Long>();
        if (blockedCalls.isEmpty()) {
            addFlush(group.eventLoop.getNanoTime(), result);
        } else {
            blockedCalls.add(new BlockedFlush(group.eventLoop.getNanoTime(), result));
        }
        return result;
    }

    /** Refuses further calls. The end of the earlier writes becomes a flush point. */
    synchronized void close() {
        if (!isClosed && failure == null) {
            isClosed = true;
            scheduleDrain();
        }
    }

    synchronized Blockage getBlockage() {
        if (blockedCalls.isEmpty()) {
            return Blockage.NONE;
        }
        return bufferedBytes >= group.streamBufferBytes ? Blockage.STREAM_BUFFER : Blockage.CLIENT_BUFFER;
    }

    @Override
    public long getBufferedBytes() {
        return bufferedBytes;
    }

    @Override
    public WriteBudget.Priority getPriority() {
        return priority;
    }

    void setPriority(WriteBudget.Priority newPriority) {
        if (newPriority != priority) {
            priority = newPriority;
            group.budget.grantRequests();
        }
    }

    synchronized boolean isClosed() {
        return isClosed;
    }

    /** Refuses further calls, and withholds from the loop all that it has not drained, unless it was closed. */
    synchronized void refuseCalls(LeaseFsException cause) {
        if (failure == null) {
            failure = cause;
        }
    }

    synchronized long getWrittenOffset() {
        return writtenOffset;
    }

    /** Resumes blocked calls, and moves the finished batches to {@code window}. Runs on the writer's loop. */
    State drainBatches(SendWindow window) {
        List<BlockedWrite> completedWrites;
        State state;
        synchronized (this) {
            isDrainScheduled = true;
            completedWrites = resumeBlockedCalls();
            boolean isFinished = isClosed && failure == null && blockedCalls.isEmpty();
            if (isFinished) {
                addFlushPoint();
            }
            while (failure == null && !finishedBatches.isEmpty()) {
                window.addBatch(finishedBatches.remove());
            }
            isDrainScheduled = false;
            boolean isBlocked = !blockedCalls.isEmpty() || group.budget.hasWaiters();
            state = new State(writtenOffset, lastFlushPoint, hasFlushed, isBlocked, isFinished);
        }
        completedWrites.forEach(BlockedWrite::reportSuccess);
        return state;
    }

    /** Frees a batch that the window no longer needs. The caller drains afterwards. */
    synchronized void releaseBatch(ByteBuf batch) {
        addBufferedBytes(-batch.capacity());
        group.budget.release(batch.capacity());
        batch.release();
    }

    /** Returns the oldest flush that is not completed, unless it waits for memory. */
    synchronized @Nullable PendingFlush peekFlush() {
        return pendingFlushes.peek();
    }

    void completeFlushes(long flushedLength) {
        captureRuns.recordFlush(flushedLength);
        while (true) {
            PendingFlush flush;
            synchronized (this) {
                acknowledgedFlushPoint = flushedLength;
                flush = pendingFlushes.peek();
                if (flush == null || flush.flushPoint > flushedLength) {
                    return;
                }
                pendingFlushes.remove();
            }
            flush.result.complete(flush.flushPoint);
        }
    }

    /** Hands over the unfinished batch without a flush point, so that its memory is freed once it is acknowledged. */
    synchronized void finishOpenBatch() {
        if (openBatch != null) {
            finishedBatches.add(openBatch.finishBatch(false));
            openBatch = null;
            scheduleDrain();
        }
    }

    /** Frees all memory, and fails pending and future calls. Runs on the writer's loop. */
    void fail(LeaseFsException cause) {
        var results = new ArrayList<CompletableFuture<?>>();
        synchronized (this) {
            refuseCalls(cause);
            finishOpenBatch();
            while (!finishedBatches.isEmpty()) {
                releaseBatch(finishedBatches.remove());
            }
            pendingFlushes.forEach(flush -> results.add(flush.result));
            for (BlockedCall call : blockedCalls) {
                if (call instanceof BlockedFlush flush) {
                    results.add(flush.result);
                } else if (call instanceof BlockedWrite write) {
                    results.add(write);
                }
            }
            pendingFlushes.clear();
            blockedCalls.clear();
        }
        for (CompletableFuture<?> result : results) {
            if (result instanceof BlockedWrite write) {
                write.reportFailure(cause);
            } else {
                result.completeExceptionally(cause);
            }
        }
    }

    private @Nullable LeaseFsException findRefusal() {
        if (failure == null && blockedCalls.size() + pendingFlushes.size() >= MAX_PENDING_CALL_COUNT) {
            LeaseFsException overflow = LeaseFsException.create(
                    ErrorCode.UNAVAILABLE,
                    "the stream has %d pending calls; wait for the futures of earlier calls",
                    MAX_PENDING_CALL_COUNT);
            failure = overflow;
            group.loop.trySubmit(() -> overflowHandler.accept(overflow));
        }
        if (failure == null && isClosed) {
            return LeaseFsException.create(ErrorCode.INVALID_ARGUMENT, "the stream is closed");
        }
        return failure;
    }

    private synchronized boolean removeBlockedWrite(BlockedWrite write) {
        scheduleDrain();
        return blockedCalls.remove(write);
    }

    private List<BlockedWrite> resumeBlockedCalls() {
        if (blockedCalls.isEmpty() || failure != null) {
            return List.of();
        }
        var completedWrites = new ArrayList<BlockedWrite>();
        while (!blockedCalls.isEmpty()) {
            BlockedCall call = blockedCalls.element();
            if (call instanceof BlockedWrite write) {
                if (!copyBytes(write.source)) {
                    break;
                }
                completedWrites.add(write);
            } else if (call instanceof BlockedPacketStart start) {
                nextCaptureTime = start.time;
            } else if (call instanceof BlockedFlush flush) {
                addFlush(flush.callNanos, flush.result);
            }
            blockedCalls.remove();
        }
        return completedWrites;
    }

    /** Returns whether all of {@code source} was copied. */
    private boolean copyBytes(ByteBuffer source) {
        while (source.hasRemaining()) {
            int sliceBytes = Math.min(source.remaining(), MAX_SLICE_BYTES);
            int requiredBytes = sliceBytes + (nextCaptureTime == null ? 0 : Packets.HEADER_BYTES);
            if (openBatch != null && openBatch.getRemainingPayloadBytes() >= requiredBytes) {
                appendBytes(openBatch, source, sliceBytes);
            } else if (!copyToNewBatches(source, sliceBytes)) {
                return false;
            }
            if (!hasWritten) {
                // The first chunk is created while the caller goes on writing.
                hasWritten = true;
                scheduleDrain();
            }
        }
        return true;
    }

    /** Copies all {@code sliceBytes} and returns true, or copies none because there is no memory for all. */
    private boolean copyToNewBatches(ByteBuffer source, int sliceBytes) {
        finishOpenBatch();
        int maxBatchBytes = hasFlushed ? MAX_RECORDING_BATCH_BYTES : MAX_SLICE_BYTES;
        int fullBatchCount = (sliceBytes - 1) / maxBatchBytes;
        int lastBatchBytes = sliceBytes - fullBatchCount * maxBatchBytes;
        // Batches grow with the unflushed length, so that a bulk copy travels in large messages.
        int unflushedBytes = (int) Math.min(writtenOffset - lastFlushPoint, maxBatchBytes);
        int lastCapacity = Math.max(Math.max(lastBatchBytes, MIN_BATCH_PAYLOAD_BYTES), unflushedBytes);
        if (!acquireMemory(fullBatchCount * batchSource.computeCapacity(maxBatchBytes)
                + batchSource.computeCapacity(lastCapacity))) {
            return false;
        }
        for (int index = 0; index < fullBatchCount; index++) {
            openBatch = createBatch(maxBatchBytes);
            appendBytes(openBatch, source, maxBatchBytes);
            finishOpenBatch();
        }
        openBatch = createBatch(lastCapacity);
        appendBytes(openBatch, source, lastBatchBytes);
        return true;
    }

    private void appendBytes(PacketBatch batch, ByteBuffer source, int byteCount) {
        if (nextCaptureTime != null) {
            batch.startPacket(nextCaptureTime);
            captureRuns.addMark(writtenOffset, nextCaptureTime);
            nextCaptureTime = null;
        }
        batch.appendBytes(source, byteCount);
        writtenOffset += byteCount;
    }

    private PacketBatch createBatch(int payloadCapacity) {
        return new PacketBatch(group.loop.getAllocator(), batchSource, writtenOffset, payloadCapacity);
    }

    private boolean acquireMemory(int byteCount) {
        if (bufferedBytes >= group.streamBufferBytes || isWaitingForBudget) {
            return false;
        }
        if (hasBudgetGrant) {
            hasBudgetGrant = false;
            group.budget.forceAcquire(byteCount);
        } else if (!group.acquireOrWait(this, byteCount, () -> useBudgetGrant(byteCount))) {
            isWaitingForBudget = true;
            return false;
        }
        addBufferedBytes(byteCount);
        return true;
    }

    private synchronized void addBufferedBytes(long byteCount) {
        bufferedBytes += byteCount;
    }

    /** The waiting write may have been cancelled, so the grant admits whichever batch is next. */
    private void useBudgetGrant(int grantedBytes) {
        synchronized (this) {
            isWaitingForBudget = false;
            hasBudgetGrant = true;
        }
        drainTask.run();
        synchronized (this) {
            hasBudgetGrant = false;
        }
        group.budget.release(grantedBytes);
    }

    private void addFlush(long callNanos, CompletableFuture<Long> result) {
        hasFlushed = true;
        addFlushPoint();
        pendingFlushes.add(new PendingFlush(writtenOffset, callNanos, result));
        scheduleDrain();
    }

    private void addFlushPoint() {
        if (writtenOffset == lastFlushPoint) {
            return;
        }
        if (openBatch == null) {
            group.budget.forceAcquire(batchSource.computeCapacity(0));
            addBufferedBytes(batchSource.computeCapacity(0));
            openBatch = createBatch(0);
        }
        finishedBatches.add(openBatch.finishBatch(true));
        openBatch = null;
        lastFlushPoint = writtenOffset;
    }

    private void scheduleDrain() {
        if (!isDrainScheduled) {
            isDrainScheduled = true;
            group.loop.trySubmit(drainTask);
        }
    }
}
