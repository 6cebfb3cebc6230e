package io.leasefs.client.read;

import static com.google.common.base.Preconditions.checkArgument;

import io.leasefs.client.runtime.ClientLoop;
import io.leasefs.client.runtime.Failures;
import io.leasefs.client.runtime.ReadClass;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.error.NotFoundException;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.ListChunks;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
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
    private final FileFollower follower;
    private final LayoutRenewer renewer;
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
        this.follower = new FileFollower(group, fileId, layout);
        this.renewer = new LayoutRenewer(group, fileId, layout);
        renewer.recordRead(0);
        this.replicaRotation = loop.getEventLoop().getRandom().nextInt(Protocols.REPLICA_COUNT);
    }

    public long getFileId() {
        return fileId;
    }

    /** Returns the greatest length that this reader knows to be visible. */
    public long getLength() {
        return layout.getLength();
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

    /** Returns the visible length, which includes every flush that completed before this call. */
    public CompletableFuture<Long> refreshLength() {
        return submit(result -> observeUntil(Math.max(0, getLength() - 1), result, observation -> {
            isLengthLowerBound &= !observation.isExact();
            return observation.isExact() ? getLength() : null;
        }));
    }

    /**
     * Returns a visible length above {@code offset} as soon as there is one. If the file is closed first, returns its
     * length, which is at most {@code offset}. There is no timeout; cancel the future to stop waiting.
     */
    public CompletableFuture<Long> waitForData(long offset) {
        return submit(result -> follower.waitForData(offset, result));
    }

    /**
     * Fills {@code target} from {@code offset} on, as far as the known length allows, and returns the byte count, or
     * -1 if {@code offset} is not below that length. The caller must not touch {@code target} meanwhile.
     */
    public CompletableFuture<Integer> read(long offset, ByteBuffer target) {
        checkArgument(offset >= 0, "offset %s is negative", offset);
        return submit(result -> {
            if (target.hasRemaining() && offset >= getLength()) {
                result.complete(-1);
            } else {
                continueRead(createCursor(offset, false), offset, target, result);
            }
        });
    }

    /** Returns the extent that holds {@code offset}, which must be below the known length. */
    public CompletableFuture<Extent> locateOffset(long offset) {
        checkArgument(offset >= 0 && offset < getLength(), "offset %s is outside the visible length", offset);
        return submit(result -> locateExtent(offset, result));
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
            renewer.recordRead(startOffset);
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
                observeUntil(offset, result, observation -> layout.findExtent(offset));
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

    private <T> void observeUntil(
            long offset, CompletableFuture<T> result, Function<FileObserver.Observation, @Nullable T> extractor) {
        ListChunks.Builder request = ListChunks.newBuilder()
                .setFileId(fileId)
                .setOffset(offset)
                .setMaxChunkCount(ReaderGroup.CHUNK_PAGE_SIZE);
        FileObserver.observeUntil(group, layout, request, group.getOperationTimeout(), result, extractor);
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
