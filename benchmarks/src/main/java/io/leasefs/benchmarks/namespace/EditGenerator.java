package io.leasefs.benchmarks.namespace;

import io.leasefs.benchmarks.store.NamespaceClient;
import io.leasefs.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** One client's share of an {@link EditLoad}. A file has at most one edit outstanding. Confined to the client's loop. */
final class EditGenerator {
    /** A rename of an existing file adds or removes this suffix. */
    static final String RENAMED_SUFFIX = ".renamed-by-bench";

    /** The edits that became due meanwhile start together. Their latency includes that delay. */
    private static final long TIMER_INTERVAL_NANOS = 1_000_000;

    record ClosedFile(String path, long fileId) {}

    private record CreatedFile(String path, NamespaceClient.OpenFile file) {}

    private final EventLoop loop;
    private final NamespaceClient client;
    private final int clientIndex;
    private final List<String> directories;
    private final int targetFileCount;
    private final Queue<CreatedFile> createdFiles = new ArrayDeque<>();
    private final List<ClosedFile> closedFiles = new ArrayList<>();
    private final List<ClosedFile> existingFiles = new ArrayList<>();
    private final CompletableFuture<Boolean> completion = new CompletableFuture<>();
    private long dueCount;
    private long choiceCount;
    private int outstandingCount;
    private boolean isStopping;

    EditGenerator(ClientPool.Member member, int clientIndex, List<String> directories, int targetFileCount) {
        this.loop = member.loop();
        this.client = member.client();
        this.clientIndex = clientIndex;
        this.directories = directories;
        this.targetFileCount = targetFileCount;
    }

    /** Any thread may call it. */
    void startEdits(long startNanos, double intervalNanos, EditLoad.Listener listener) {
        loop.execute(() -> startDueEdits(startNanos, intervalNanos, listener));
    }

    /** Completes once no edit is outstanding and every file is closed, or at the first failure. Any thread may call it. */
    CompletableFuture<?> stopEdits() {
        loop.execute(() -> {
            isStopping = true;
            closeRemainingFiles();
        });
        return completion;
    }

    /** Valid once {@link #stopEdits} has completed. */
    List<ClosedFile> getClosedFiles() {
        return closedFiles;
    }

    /** Returns the files outside the load's tree that it may rename. Valid before the start, and after the stop. */
    List<ClosedFile> getExistingFiles() {
        return existingFiles;
    }

    private void startDueEdits(long startNanos, double intervalNanos, EditLoad.Listener listener) {
        long nowNanos = loop.getNanoTime();
        while (!isStopping && !completion.isDone()) {
            long dueNanos = startNanos + (long) (dueCount * intervalNanos);
            if (dueNanos - nowNanos > 0) {
                loop.schedule(
                        Math.max(dueNanos - nowNanos, TIMER_INTERVAL_NANOS),
                        () -> startDueEdits(startNanos, intervalNanos, listener));
                return;
            }
            dueCount++;
            trackEdit(startNextEdit(), () -> listener.onEditComplete(dueNanos, loop.getNanoTime()));
        }
    }

    private void trackEdit(CompletableFuture<?> edit, Runnable onSuccess) {
        outstandingCount++;
        edit.whenComplete((_, error) -> {
            outstandingCount--;
            if (error != null) {
                completion.completeExceptionally(error);
                return;
            }
            onSuccess.run();
            if (isStopping) {
                closeRemainingFiles();
            }
        });
    }

    private void closeRemainingFiles() {
        while (!createdFiles.isEmpty()) {
            trackEdit(closeFile(), () -> {});
        }
        if (outstandingCount == 0) {
            completion.complete(true);
        }
    }

    private CompletableFuture<?> startNextEdit() {
        if (!createdFiles.isEmpty()) {
            return closeFile();
        }
        long choice = choiceCount++ % 3;
        if (choice == 0 || closedFiles.isEmpty()) {
            String path = createPath();
            return client.createFile(path).thenAccept(file -> createdFiles.add(new CreatedFile(path, file)));
        }
        if (choice == 1 && !existingFiles.isEmpty()) {
            ClosedFile file = removeRandomFile(existingFiles);
            return renameFile(file, toggleSuffix(file.path()), existingFiles);
        }
        ClosedFile file = removeRandomFile(closedFiles);
        if (choice == 2 && closedFiles.size() >= targetFileCount) {
            return client.deletePath(file.path());
        }
        return renameFile(file, createPath(), closedFiles);
    }

    static String toggleSuffix(String path) {
        return path.endsWith(RENAMED_SUFFIX)
                ? path.substring(0, path.length() - RENAMED_SUFFIX.length())
                : path + RENAMED_SUFFIX;
    }

    /** Files of all ages are edited, so the servers' old generation and their snapshot pages change too. */
    private ClosedFile removeRandomFile(List<ClosedFile> files) {
        Collections.swap(files, loop.getRandom().nextInt(files.size()), files.size() - 1);
        return files.removeLast();
    }

    private CompletableFuture<?> renameFile(ClosedFile file, String path, List<ClosedFile> files) {
        return client.renamePath(file.path(), path).thenRun(() -> files.add(new ClosedFile(path, file.fileId())));
    }

    private CompletableFuture<?> closeFile() {
        CreatedFile created = createdFiles.remove();
        return created.file()
                .closer()
                .get()
                .thenRun(() -> closedFiles.add(
                        new ClosedFile(created.path(), created.file().fileId())));
    }

    private String createPath() {
        return directories.get(SkewedChoice.pickIndex(loop.getRandom(), directories.size())) + "/" + clientIndex + "-"
                + choiceCount + ".ts";
    }
}
