package io.leasefs.benchmarks.store;

import io.leasefs.protocol.runtime.EventLoop;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.EnumSet;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.apache.hadoop.crypto.CryptoProtocolVersion;
import org.apache.hadoop.fs.CreateFlag;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.io.EnumSetWritable;

/**
 * Namespace calls in the NameNode's own protocol. Through {@code FileSystem}, each created file would start a thread,
 * and the client would limit the rate to a third of the NameNode's.
 */
record NameNodeClient(HadoopStore store, EventLoop loop, DFSClient client) implements NamespaceClient {
    @Override
    public CompletableFuture<OpenFile> createFile(String path) {
        return store.submitCall(loop, () -> {
            long fileId = client.getNamenode()
                    .create(
                            path,
                            FsPermission.getFileDefault(),
                            client.getClientName(),
                            new EnumSetWritable<>(EnumSet.of(CreateFlag.CREATE)),
                            false,
                            client.getConf().getDefaultReplication(),
                            client.getConf().getDefaultBlockSize(),
                            CryptoProtocolVersion.supported(),
                            null,
                            null)
                    .getFileId();
            return new OpenFile(
                    fileId,
                    () -> submitEdit(
                            "close",
                            path,
                            () -> client.getNamenode().complete(path, client.getClientName(), null, fileId)));
        });
    }

    @Override
    public CompletableFuture<?> renamePath(String sourcePath, String targetPath) {
        return submitEdit("rename", sourcePath, () -> client.getNamenode().rename(sourcePath, targetPath));
    }

    @Override
    public CompletableFuture<?> deletePath(String path) {
        return submitEdit("delete", path, () -> client.getNamenode().delete(path, false));
    }

    @Override
    public CompletableFuture<Long> getFileId(String path) {
        return store.submitCall(
                loop,
                () -> Optional.ofNullable(client.getNamenode().getFileInfo(path))
                        .orElseThrow(() -> new FileNotFoundException(path))
                        .getFileId());
    }

    /** The store closes the file system of this client. */
    @Override
    public CompletableFuture<?> closeSession() {
        return CompletableFuture.completedFuture(true);
    }

    private CompletableFuture<?> submitEdit(String verb, String path, Callable<Boolean> edit) {
        return store.submitCall(loop, () -> {
            if (!edit.call()) {
                throw new IOException("the NameNode refused to %s %s".formatted(verb, path));
            }
            return true;
        });
    }
}
