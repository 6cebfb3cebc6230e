package io.leasefs.chunkserver.store.file;

import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.protocol.disk.AttachedDisk;
import io.leasefs.protocol.disk.ResourceLimitException;
import io.leasefs.protocol.runtime.EventLoop;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Group commit for the replica directory: requests that arrive during a sync share the next one. */
final class DirectorySyncer {
    private final EventLoop loop;
    private final AttachedDisk attachedDisk;
    private List<CompletableFuture<Void>> pendingRequests = new ArrayList<>();
    private boolean isSyncing;

    DirectorySyncer(EventLoop loop, AttachedDisk attachedDisk) {
        this.loop = loop;
        this.attachedDisk = attachedDisk;
    }

    /** Completes once a sync that started after this call has finished. */
    CompletableFuture<Void> syncDirectory() {
        var request = new CompletableFuture<Void>();
        pendingRequests.add(request);
        startSync();
        return request;
    }

    private void startSync() {
        if (isSyncing || pendingRequests.isEmpty()) {
            return;
        }
        isSyncing = true;
        List<CompletableFuture<Void>> requests = pendingRequests;
        pendingRequests = new ArrayList<>();
        DiskTasks.handleResult(
                loop,
                DiskTasks.submitWithResourceRetries(
                        attachedDisk.writeExecutor(),
                        loop,
                        () -> attachedDisk.disk().syncDirectory(ReplicaFileName.DIRECTORY)),
                _ -> {
                    isSyncing = false;
                    startSync();
                    requests.forEach(request -> request.complete(null));
                },
                error -> failRequests(requests, error));
    }

    /** The failed sync may have dropped the changes of the requests that arrived meanwhile, so they fail too. */
    private void failRequests(List<CompletableFuture<Void>> requests, IOException error) {
        isSyncing = false;
        requests.addAll(pendingRequests);
        pendingRequests = new ArrayList<>();
        IOException failure = error instanceof ResourceLimitException
                ? error
                : new IOException("directory sync failed: " + error.getMessage(), error);
        requests.forEach(request -> request.completeExceptionally(failure));
    }
}
