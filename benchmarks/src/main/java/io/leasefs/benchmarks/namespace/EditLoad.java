package io.leasefs.benchmarks.namespace;

import io.leasefs.benchmarks.store.FeedStore;
import io.leasefs.client.FileStatus;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * An open loop of edits in one directory tree: creates, closes, renames and deletes in equal parts, once the tree has
 * its number of files. Every edit must succeed, and the tree must finally equal the clients' model of it.
 */
public final class EditLoad implements AutoCloseable {
    private static final int DIRECTORY_COUNT = 256;
    private static final int VERIFICATION_CONCURRENCY = 256;

    /** Receives the {@link System#nanoTime} at which each edit was due and was answered, on the client's loop. */
    @FunctionalInterface
    public interface Listener {
        void onEditComplete(long dueNanos, long completeNanos);
    }

    private final ClientPool pool;
    private final List<String> directories;
    private final List<EditGenerator> generators;

    /** Creates the subdirectories of {@code directory}, and starts nothing. */
    public EditLoad(FeedStore store, String directory, int clientCount, int fileCount) throws IOException {
        directories = IntStream.range(0, DIRECTORY_COUNT)
                .mapToObj(index -> directory + "/camera-" + index)
                .toList();
        for (String path : directories) {
            store.createDirectory(path);
        }
        pool = new ClientPool(store, clientCount);
        generators = IntStream.range(0, clientCount)
                .mapToObj(index ->
                        new EditGenerator(pool.getMembers().get(index), index, directories, fileCount / clientCount))
                .toList();
    }

    /** Directs the renames at {@code files}, which {@link #verifyAndDeleteFiles} gives their names back. */
    public void addExistingFiles(List<FileStatus> files) {
        for (int index = 0; index < files.size(); index++) {
            FileStatus file = files.get(index);
            generators
                    .get(index % generators.size())
                    .getExistingFiles()
                    .add(new EditGenerator.ClosedFile(file.path(), file.inodeId()));
        }
    }

    public void startLoad(int editsPerSecond, Listener listener) {
        long startNanos = System.nanoTime();
        double intervalNanos = 1e9 / editsPerSecond;
        for (int index = 0; index < generators.size(); index++) {
            generators
                    .get(index)
                    .startEdits(
                            startNanos + (long) (index * intervalNanos), intervalNanos * generators.size(), listener);
        }
    }

    /** Waits for the outstanding edits, and throws if any edit has failed. */
    public void stopLoad() throws IOException, InterruptedException {
        ClientPool.waitForResult(CompletableFuture.allOf(
                generators.stream().map(EditGenerator::stopEdits).toArray(CompletableFuture[]::new)));
    }

    /**
     * Checks, after {@link #stopLoad}, that each file is at its last path and that no other file exists. It deletes the
     * files and the subdirectories, and returns the number of files.
     */
    public int verifyAndDeleteFiles() throws IOException, InterruptedException {
        List<EditGenerator.ClosedFile> files = generators.stream()
                .flatMap(generator -> generator.getClosedFiles().stream())
                .toList();
        pool.runClosedLoop(VERIFICATION_CONCURRENCY, files.size(), ClientPool.NO_TIME_LIMIT, (client, index) -> {
            EditGenerator.ClosedFile file = files.get(index);
            return ClientPool.checkFileId(client, file.path(), file.fileId())
                    .thenCompose(_ -> client.deletePath(file.path()));
        });
        pool.runClosedLoop(
                VERIFICATION_CONCURRENCY,
                DIRECTORY_COUNT,
                ClientPool.NO_TIME_LIMIT,
                (client, index) -> client.deletePath(directories.get(index)));
        return files.size() + verifyAndRestoreExistingFiles();
    }

    private int verifyAndRestoreExistingFiles() throws IOException, InterruptedException {
        List<EditGenerator.ClosedFile> files = generators.stream()
                .flatMap(generator -> generator.getExistingFiles().stream())
                .toList();
        pool.runClosedLoop(VERIFICATION_CONCURRENCY, files.size(), ClientPool.NO_TIME_LIMIT, (client, index) -> {
            String path = files.get(index).path();
            CompletableFuture<?> check =
                    ClientPool.checkFileId(client, path, files.get(index).fileId());
            return path.endsWith(EditGenerator.RENAMED_SUFFIX)
                    ? check.thenCompose(_ -> client.renamePath(path, EditGenerator.toggleSuffix(path)))
                    : check;
        });
        return files.size();
    }

    @Override
    public void close() {
        pool.close();
    }
}
