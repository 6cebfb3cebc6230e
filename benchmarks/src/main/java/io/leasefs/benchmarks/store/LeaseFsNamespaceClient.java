package io.leasefs.benchmarks.store;

import io.leasefs.client.AsyncClient;
import io.leasefs.client.FileStatus;
import java.util.concurrent.CompletableFuture;

/** Namespace calls through the public client. */
record LeaseFsNamespaceClient(AsyncClient client) implements NamespaceClient {
    @Override
    public CompletableFuture<OpenFile> createFile(String path) {
        return client.createFile(path).thenApply(writer -> new OpenFile(writer.getFileId(), writer::close));
    }

    @Override
    public CompletableFuture<?> renamePath(String sourcePath, String targetPath) {
        return client.renamePath(sourcePath, targetPath, false);
    }

    @Override
    public CompletableFuture<?> deletePath(String path) {
        return client.deletePathPermanently(path, false);
    }

    @Override
    public CompletableFuture<Long> getFileId(String path) {
        return client.getStatus(path).thenApply(FileStatus::inodeId);
    }

    @Override
    public CompletableFuture<?> closeSession() {
        return client.close();
    }
}
