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
    record ClosedFile(String path, long fileId) {}

    private record CreatedFile(String path, NamespaceClient.OpenFile file) {}

    private final EventLoop loop;
    private final NamespaceClient client;
    private final int clientIndex;
    private final List<String> directories;
    private final int targetFileCount;
    private final Queue<CreatedFile> createdFiles = new ArrayDeque<>();
    private final List<ClosedFile> closedFiles = new ArrayList<>();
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

    private void startDueEdits(long startNanos, double intervalNanos, EditLoad.Listener listener) {
        long nowNanos = loop.getNanoTime();
        while (!isStopping && !completion.isDone()) {
            long dueNanos = startNanos + (long) (dueCount * intervalNanos);
            if (dueNanos - nowNanos > 0) {
                loop.schedule(dueNanos - nowNanos, () -> startDueEdits(startNanos, intervalNanos, listener));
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
        // A random victim gives files of all ages, so the servers' old generation and snapshot pages change too.
        Collections.swap(closedFiles, loop.getRandom().nextInt(closedFiles.size()), closedFiles.size() - 1);
        ClosedFile file = closedFiles.removeLast();
        if (choice == 2 && closedFiles.size() >= targetFileCount) {
            return client.deletePath(file.path());
        }
        String path = createPath();
        return client.renamePath(file.path(), path).thenRun(() -> closedFiles.add(new ClosedFile(path, file.fileId())));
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
