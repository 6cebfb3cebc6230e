package io.leasefs.recorder;

import io.leasefs.client.FeedClient;
import io.leasefs.client.runtime.Failures;
import io.leasefs.client.write.AsyncWriter;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.FeedOwner;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Creates a feed's files ahead of their time and closes them in the background, so that a roll-over does not wait for
 * the leader. The cluster deletes a file that closes empty. Confined to one thread.
 */
final class FileOpener {
    record OpenFile(String path, AsyncWriter writer) {}

    private static final long RETRY_DELAY_NANOS = 1_000_000_000;
    private static final int MAX_INDEX_GAP = 3;

    /** Random, so that thousands of recorders do not create their files at once. */
    private final long leadMillis = ThreadLocalRandom.current().nextLong(30_000, 90_000);

    private final FeedClient feeds;
    private final FeedOwner owner;
    private final FileNames names;
    private final List<CompletableFuture<?>> closes = new ArrayList<>();
    private @Nullable CompletableFuture<OpenFile> nextFile;
    private long nextFilePeriod;
    private long nextFileNanoTime;

    FileOpener(FeedClient feeds, FeedOwner owner, FileNames names) {
        this.feeds = feeds;
        this.owner = owner;
        this.names = names;
    }

    static <T> T waitForResult(CompletableFuture<T> future) throws LeaseFsException {
        try {
            return future.join();
        } catch (CompletionException error) {
            throw Failures.unwrapError(error);
        }
    }

    /** Opens the file that the first input will need. */
    void openFirstFile() throws IOException {
        openAhead(names.getPeriod(System.currentTimeMillis()));
    }

    /** Opens the file that follows one of {@code period}, if its time is near. */
    void openNextFile(long period) throws IOException {
        long nowMillis = System.currentTimeMillis();
        long currentPeriod = names.getPeriod(nowMillis);
        if (currentPeriod != period) {
            openAhead(currentPeriod);
        } else if (names.isSeries() && period + names.segmentMillis() - nowMillis <= leadMillis) {
            openAhead(period + names.segmentMillis());
        }
    }

    OpenFile takeFile(long period) throws IOException {
        CompletableFuture<OpenFile> file = nextFile;
        if (file == null || nextFilePeriod != period || file.isCompletedExceptionally()) {
            return waitForResult(createLastFile(period, 0, 0));
        }
        nextFile = null;
        return waitForResult(file);
    }

    void startClose(AsyncWriter writer) {
        addClose(writer.close());
    }

    /** Closes the file that was opened ahead, and waits for all closes. */
    void closeFiles() throws IOException {
        discardNextFile();
        for (CompletableFuture<?> close : closes) {
            waitForResult(close);
        }
    }

    /** Aborts all streams, because the next claim of the feed revokes their leases. */
    void abortFiles() {
        if (nextFile != null) {
            nextFile.thenAccept(file -> file.writer().abort());
            nextFile = null;
        }
        closes.clear();
    }

    private void openAhead(long period) throws IOException {
        if (nextFile != null && nextFile.isCompletedExceptionally()) {
            LeaseFsException error = Failures.unwrapError(nextFile.exceptionNow());
            if (error.getCode() == ErrorCode.LEASE_LOST || SegmentUploader.isPermanent(error)) {
                throw error;
            }
            if (System.nanoTime() - nextFileNanoTime > RETRY_DELAY_NANOS) {
                nextFile = null;
            }
        }
        // If the previous creation is still pending, it is waiting for a leader, and a second creation would wait just
        // as long.
        if (nextFile == null || (nextFilePeriod != period && nextFile.isDone())) {
            discardNextFile();
            nextFile = createLastFile(period, 0, 0);
            nextFilePeriod = period;
            nextFileNanoTime = System.nanoTime();
        }
    }

    private void discardNextFile() {
        if (nextFile != null) {
            addClose(nextFile.thenCompose(file -> file.writer().close()).exceptionally(_ -> 0L));
            nextFile = null;
        }
    }

    /** Lease recovery completes an earlier close that has failed, and the file has all its bytes. */
    private void addClose(CompletableFuture<?> close) {
        closes.removeIf(CompletableFuture::isDone);
        closes.add(close);
    }

    /**
     * A file that was deleted because it stayed empty leaves an unused index, which would sort before the later files. So
     * {@code freeIndex} is used only if the indexes after it, from {@code probedIndex} on, are unused too.
     */
    private CompletableFuture<OpenFile> createLastFile(long period, int freeIndex, int probedIndex) {
        if (probedIndex - freeIndex > MAX_INDEX_GAP) {
            return createFile(period, freeIndex);
        }
        return feeds.findInode(names.formatPath(period, probedIndex))
                .thenCompose(inode ->
                        createLastFile(period, inode.isPresent() ? probedIndex + 1 : freeIndex, probedIndex + 1));
    }

    private CompletableFuture<OpenFile> createFile(long period, int index) {
        String path = names.formatPath(period, index);
        return feeds.createFile(owner, path)
                .thenApply(writer -> {
                    // The result is ignored: if the reservation fails, the first flush fails too and reports the error.
                    writer.reserveChunks();
                    return new OpenFile(path, writer);
                })
                .exceptionallyCompose(error -> Failures.unwrapError(error).getCode() == ErrorCode.ALREADY_EXISTS
                        ? createFile(period, index + 1)
                        : CompletableFuture.failedFuture(error));
    }
}
