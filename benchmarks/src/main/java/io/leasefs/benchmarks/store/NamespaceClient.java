package io.leasefs.benchmarks.store;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** A session with its own connection, in which each call is one request to the leader. Confined to one event loop. */
public interface NamespaceClient {
    /** A new, empty file whose lease this client holds. {@code closer} closes it. */
    record OpenFile(long fileId, Supplier<CompletableFuture<?>> closer) {}

    CompletableFuture<OpenFile> createFile(String path);

    CompletableFuture<?> renamePath(String sourcePath, String targetPath);

    /** Deletes a file or an empty directory, and fails on anything else. */
    CompletableFuture<?> deletePath(String path);

    /** Returns the inode id at {@code path}, and fails if there is none. */
    CompletableFuture<Long> getFileId(String path);

    /** Ends the use of the event loop. Any thread may call it. */
    CompletableFuture<?> closeSession();
}
