package io.leasefs.recorder.upload;

import io.leasefs.client.FeedClient;
import io.leasefs.client.runtime.Failures;
import io.leasefs.client.write.AsyncWriter;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.recorder.split.FileNames;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Creates files under the next names of their period. */
final class FileOpener {
    /** @param index the number in the suffix of the file's name, or 0 */
    record IndexedFile(OpenFile file, long periodMillis, int index) {}

    private final FeedClient feeds;
    private final FileNames names;
    private final String suffix;
    private final Function<String, CompletableFuture<AsyncWriter>> creator;

    /** @param creator creates the file at a path, or fails with {@code ALREADY_EXISTS} */
    FileOpener(
            FeedClient feeds,
            FileNames names,
            String suffix,
            Function<String, CompletableFuture<AsyncWriter>> creator) {
        this.feeds = feeds;
        this.names = names;
        this.suffix = suffix;
        this.creator = creator;
    }

    /**
     * Returns the index after the highest one in use. A lower index can be unused, because a file that closes empty is deleted,
     * but its name would sort before those of earlier input.
     */
    CompletableFuture<Integer> findNextIndex(long periodMillis) {
        return feeds.findNextNameIndex(names.formatPath(periodMillis), suffix);
    }

    CompletableFuture<IndexedFile> createFile(long periodMillis, int minIndex) {
        return findNextIndex(periodMillis)
                .thenCompose(nextIndex -> createUnusedFile(periodMillis, Math.max(minIndex, nextIndex)));
    }

    private CompletableFuture<IndexedFile> createUnusedFile(long periodMillis, int index) {
        String path = names.formatPath(periodMillis, index, suffix);
        return creator.apply(path)
                .thenApply(writer -> {
                    // The result is ignored: if the reservation fails, the first flush fails too and reports the error.
                    writer.reserveChunks();
                    return new IndexedFile(new OpenFile(path, writer), periodMillis, index);
                })
                .exceptionallyCompose(error -> Failures.unwrapError(error).getCode() == ErrorCode.ALREADY_EXISTS
                        ? createUnusedFile(periodMillis, index + 1)
                        : CompletableFuture.failedFuture(error));
    }
}
