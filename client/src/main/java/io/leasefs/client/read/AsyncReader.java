package io.leasefs.client.read;

import static com.google.common.base.Preconditions.checkArgument;

import io.leasefs.client.runtime.ClientLoop;
import io.leasefs.client.runtime.Deadline;
import io.leasefs.client.runtime.Failures;
import io.leasefs.client.runtime.ReadClass;
import io.leasefs.protocol.CaptureMark;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.error.NotFoundException;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.InodeStatus;
import io.leasefs.protocol.wire.ListChunks;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads one file without blocking. It holds the file id, so a rename does not disturb it. Reads end at the length that
 * it knows, which {@link #refreshLength} and {@link #waitForData} raise. Any thread may call it. Futures complete on
 * an event loop, so their callbacks must not block.
 */
public final class AsyncReader {
    private final ReaderGroup group;
    private final ClientLoop loop;
    private final long fileId;
    private final FileLayout layout;

    /** Where reads end. The layout's length also grows when an extent is located. */
    private final AtomicLong length;

    private final FileFollower follower;
    private final LayoutRenewer renewer;
    private final List<CompletableFuture<?>> pendingObservations = new ArrayList<>();
    private final int replicaRotation;
    private @Nullable CompletableFuture<Extent> pendingListing;
    private volatile boolean isLengthLowerBound;
    private volatile boolean isClosed;

    AsyncReader(ReaderGroup group, long fileId, FileLayout layout, boolean isLengthLowerBound) {
        this.isLengthLowerBound = isLengthLowerBound;
        this.group = group;
        this.loop = group.getLoop();
        this.fileId = fileId;
        this.layout = layout;
        this.length = new AtomicLong(layout.getLength());
        this.follower = new FileFollower(group, fileId, layout, this::adoptLayoutLength);
        this.renewer = new LayoutRenewer(group, fileId, layout);
        renewer.recordRead(0);
        this.replicaRotation = loop.getEventLoop().getRandom().nextInt(Protocols.REPLICA_COUNT);
    }

    public long getFileId() {
        return fileId;
    }

    /** Returns the greatest length that this reader knows to be visible. */
    public long getLength() {
        return length.get();
    }

    /** Returns whether more than {@link #getLength} may have been visible at open. Only a prefix reader starts that way. */
    public boolean isLengthLowerBound() {
        return isLengthLowerBound;
    }

    /** Returns whether the file was open for writing, or in recovery, when this reader last listed its chunks. */
    public boolean isFileOpen() {
        return layout.isFileOpen();
    }

    /** Returns the modification time as of this reader's last listing of the chunks. */
    public long getModificationTimeMillis() {
        return layout.getModificationTimeMillis();
    }

    /** Returns the file's writer epoch as of this reader's last listing of the chunks. */
    public long getWriterEpoch() {
        return layout.getWriterEpoch();
    }

    /** Returns the times at the open, which are unknown unless it was by path. */
    public PathTimes getPathTimes() {
        return PathTimes.fromStatus(layout.getFirstStatus());
    }

    /** Returns the leader's answer at the open. */
    public InodeStatus getFirstStatus() {
        return layout.getFirstStatus();
    }

    /** Returns the visible length, which includes every flush that completed before this call. */
    public CompletableFuture<Long> refreshLength() {
        return refreshLength(group.getOperationTimeout(), FileObserver.Observation::isExact);
    }

    /**
     * Like {@link #refreshLength}, but returns a lower bound if the chunk servers prove no more within a second. Fails if
     * that takes longer than {@code timeout}.
     */
    public CompletableFuture<Long> refreshProvenLength(Duration timeout) {
        return refreshLength(timeout, FileObserver.Observation::isExactOrOverdue);
    }

    /** Extends the known length to {@code provenLength}, which must be a visible length of this file. */
    public void raiseLength(long provenLength) {
        layout.raiseLength(provenLength);
        length.accumulateAndGet(provenLength, Math::max);
    }

    /**
     * Returns a visible length above {@code offset} as soon as there is one. If the file is closed first, returns its
     * length, which is at most {@code offset}. There is no timeout; cancel the future to stop waiting.
     */
    public CompletableFuture<Long> waitForData(long offset) {
        return submit(result -> follower.waitForData(offset, result));
    }

    /** Prepares for {@link #waitForData}, so that the first wait needs no leader. */
    public void startFollowing() {
        loop.trySubmit(() -> {
            if (!isClosed) {
                follower.startFollowing();
            }
        });
    }

    /**
     * Fills {@code target} from {@code offset} on, as far as the known length allows, and returns the byte count, or
     * -1 if {@code offset} is not below that length. The caller must not touch {@code target} meanwhile.
     */
    public CompletableFuture<Integer> read(long offset, ByteBuffer target) {
        checkArgument(offset >= 0, "offset %s is negative", offset);
        checkArgument(!target.isReadOnly(), "target is read-only");
        return submit(result -> {
            if (target.hasRemaining() && offset >= getLength()) {
                result.complete(-1);
            } else {
                continueRead(createCursor(offset, false), offset, target, result);
            }
        });
    }

    /** Like the method above, but fails after {@code timeout}. */
    public CompletableFuture<Integer> read(long offset, ByteBuffer target, Duration timeout) {
        CompletableFuture<Integer> result = read(offset, target);
        loop.trySubmit(() -> {
            var deadline = new Deadline(
                    loop.getEventLoop(),
                    timeout.toNanos(),
                    () -> result.completeExceptionally(LeaseFsException.create(
                            ErrorCode.TIMEOUT, "cannot read file %d at offset %d in time", fileId, offset)));
            loop.handleResult(result, byteCount -> deadline.cancel(), error -> deadline.cancel());
        });
        return result;
    }

    /** Returns the extent that holds {@code offset}, which must be below the known length. */
    public CompletableFuture<Extent> locateOffset(long offset) {
        checkArgument(offset >= 0 && offset < getLength(), "offset %s is outside the visible length", offset);
        return submit(result -> locateExtent(offset, result));
    }

    /** Returns the capture marks of a range below the known length. It costs one read of an index per chunk, one after another. */
    public CompletableFuture<List<CaptureMark>> readCaptureMarks(long startOffset, long endOffset) {
        checkArgument(startOffset >= 0 && endOffset <= getLength(), "the range is outside the visible length");
        if (startOffset >= endOffset) {
            return CompletableFuture.completedFuture(List.of());
        }
        return fetchMarks(startOffset, endOffset, false)
                .thenCompose(
                        page -> readCaptureMarks(page.endOffset(), endOffset).thenApply(laterMarks -> {
                            page.marks().addAll(laterMarks);
                            return page.marks();
                        }));
    }

    /** Returns the marks of a prefix of a nonempty range below the known length: those of one response. */
    public CompletableFuture<CaptureMarkPage> readCaptureMarkPage(long startOffset, long endOffset) {
        checkArgument(
                startOffset >= 0 && startOffset < endOffset && endOffset <= getLength(),
                "the range is empty or outside the visible length");
        return fetchMarks(startOffset, endOffset, true);
    }

    private CompletableFuture<CaptureMarkPage> fetchMarks(
            long startOffset, long endOffset, boolean endsAfterFirstResponse) {
        return this.<Block>submit(result -> {
                    renewer.recordRead(startOffset);
                    new BlockFetch(group, this, startOffset, endOffset, ReadClass.DEMAND, result)
                            .startMarkFetch(endsAfterFirstResponse);
                })
                .thenCompose(block -> {
                    try {
                        return CompletableFuture.completedFuture(
                                new CaptureMarkPage(block.listMarks(), block.getEndOffset()));
                    } catch (IOException error) {
                        return CompletableFuture.failedFuture(error);
                    } finally {
                        block.release();
                    }
                });
    }

    /** Returns a cursor at {@code offset}, which the caller must close. */
    public ReadCursor createCursor(long offset, boolean hasReadAhead) {
        var window =
                new ReadAheadWindow(loop.getEventLoop()::getNanoTime, hasReadAhead ? group.getReadAheadBytes() : 0);
        return new ReadCursor(this, group.getReadAheadBudget(), offset, window);
    }

    /** Fails pending waits and all later calls. */
    public void close() {
        isClosed = true;
        loop.trySubmit(() -> {
            renewer.stopRenewals();
            follower.onFailure(createClosedError());
            List.copyOf(pendingObservations).forEach(result -> result.completeExceptionally(createClosedError()));
        });
    }

    public boolean isClosed() {
        return isClosed;
    }

    public static LeaseFsException createClosedError() {
        return LeaseFsException.create(ErrorCode.INVALID_ARGUMENT, "the stream is closed");
    }

    FileLayout getLayout() {
        return layout;
    }

    int getReplicaRotation() {
        return replicaRotation;
    }

    CompletableFuture<Block> fetchBlock(long startOffset, long endOffset, ReadClass readClass) {
        return submit(result -> {
            renewer.recordFetch(startOffset, result);
            follower.recordRead();
            new BlockFetch(group, this, startOffset, endOffset, readClass, result).start();
        });
    }

    /** Locates {@code offset}. Must be called on the loop. */
    CompletableFuture<Extent> listExtent(long offset) {
        var result = new CompletableFuture<Extent>();
        locateExtent(offset, result);
        return result;
    }

    /** Concurrent fetches usually need the same page, so each first waits for the listing that is under way. */
    private void locateExtent(long offset, CompletableFuture<Extent> result) {
        Runnable lister = () -> {
            Extent extent = layout.findExtent(offset);
            if (extent != null) {
                result.complete(extent);
            } else {
                pendingListing = result;
                observeUntil(offset, group.getOperationTimeout(), result, observation -> layout.findExtent(offset));
            }
        };
        if (pendingListing == null || pendingListing.isDone() || layout.findExtent(offset) != null) {
            lister.run();
            return;
        }
        pendingListing.whenComplete((extent, error) -> {
            // The file may have been restored since that listing.
            if (error instanceof LeaseFsException && !(error instanceof NotFoundException)) {
                result.completeExceptionally(error);
            } else if (!loop.trySubmit(lister)) {
                result.completeExceptionally(Failures.createClientClosed());
            }
        });
    }

    private CompletableFuture<Long> refreshLength(Duration timeout, Predicate<FileObserver.Observation> isSufficient) {
        return submit(result -> observeUntil(Math.max(0, getLength() - 1), timeout, result, observation -> {
            if (!isSufficient.test(observation)) {
                return null;
            }
            long refreshedLength = adoptLayoutLength();
            isLengthLowerBound &= !observation.isExact();
            return refreshedLength;
        }));
    }

    private long adoptLayoutLength() {
        return length.accumulateAndGet(layout.getLength(), Math::max);
    }

    private <T> void observeUntil(
            long offset,
            Duration timeout,
            CompletableFuture<T> result,
            Function<FileObserver.Observation, @Nullable T> extractor) {
        ListChunks.Builder request = group.createListRequest(fileId).setOffset(offset);
        if (isClosed) {
            result.completeExceptionally(createClosedError());
            return;
        }
        pendingObservations.removeIf(CompletableFuture::isDone);
        pendingObservations.add(result);
        FileObserver.observeUntil(group, layout, request, timeout, result, extractor);
    }

    private void continueRead(
            ReadCursor cursor, long startOffset, ByteBuffer target, CompletableFuture<Integer> result) {
        if (!result.isDone()) {
            cursor.copyBytes(target);
        }
        if (result.isDone() || !target.hasRemaining() || cursor.getPosition() >= getLength()) {
            cursor.close();
            result.complete((int) (cursor.getPosition() - startOffset));
            return;
        }
        cursor.requestBytes(target.remaining()).whenComplete((block, error) -> {
            if (error == null) {
                continueRead(cursor, startOffset, target, result);
            } else {
                cursor.close();
                result.completeExceptionally(error);
            }
        });
    }

    private <T> CompletableFuture<T> submit(Consumer<CompletableFuture<T>> starter) {
        return loop.submit(result -> {
            if (isClosed) {
                result.completeExceptionally(createClosedError());
            } else {
                starter.accept(result);
            }
        });
    }
}
