package io.leasefs.chunkserver.store.file;

import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.protocol.disk.AttachedDisk;
import io.leasefs.protocol.disk.ResourceLimitException;
import io.leasefs.protocol.runtime.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Group commit for the replica directory: requests that arrive during a sync share the next one. */
final class DirectorySyncer {
    /** Keeps the syncs that no writer waits for to a twentieth of the disk's time. */
    private static final int DELAY_FACTOR = 20;

    private static final long MAX_DELAY_NANOS = Duration.ofMillis(500).toNanos();

    private final EventLoop loop;
    private final AttachedDisk attachedDisk;
    private List<CompletableFuture<Void>> pendingRequests = new ArrayList<>();
    private boolean isSyncing;
    private boolean hasUrgentRequest;
    private boolean omitsDelay;
    private EventLoop.@Nullable Timer delayTimer;
    private long nextDelayedNanoTime;

    DirectorySyncer(EventLoop loop, AttachedDisk attachedDisk) {
        this.loop = loop;
        this.attachedDisk = attachedDisk;
        this.nextDelayedNanoTime = loop.getNanoTime();
    }

    /** Completes once a sync that started after this call has finished. */
    CompletableFuture<Void> syncDirectory() {
        var request = new CompletableFuture<Void>();
        pendingRequests.add(request);
        expediteRequests();
        return request;
    }

    /** Does what {@link #syncDirectory} does, but first waits for further requests if the disk is slow. */
    CompletableFuture<Void> syncDirectoryLater() {
        var request = new CompletableFuture<Void>();
        pendingRequests.add(request);
        startSync();
        return request;
    }

    /** Ends the wait of the present requests. */
    void expediteRequests() {
        hasUrgentRequest = !pendingRequests.isEmpty();
        startSync();
    }

    /** Lets the next sync start without waiting for further requests, but at its usual priority. */
    void omitNextDelay() {
        omitsDelay = true;
        startSync();
    }

    private void startSync() {
        if (isSyncing || pendingRequests.isEmpty()) {
            return;
        }
        if (delayTimer != null) {
            delayTimer.cancel();
            delayTimer = null;
        }
        long startNanos = loop.getNanoTime();
        if (!hasUrgentRequest && !omitsDelay && nextDelayedNanoTime - startNanos > 0) {
            delayTimer = loop.schedule(nextDelayedNanoTime - startNanos, this::startSync);
            return;
        }
        isSyncing = true;
        Executor executor = hasUrgentRequest ? attachedDisk.writeExecutor() : attachedDisk.destageExecutor();
        hasUrgentRequest = false;
        omitsDelay = false;
        List<CompletableFuture<Void>> requests = pendingRequests;
        pendingRequests = new ArrayList<>();
        DiskTasks.handleResult(
                loop,
                DiskTasks.submitWithResourceRetries(
                        executor, loop, () -> attachedDisk.disk().syncDirectory(ReplicaFileName.DIRECTORY)),
                _ -> {
                    isSyncing = false;
                    long nowNanos = loop.getNanoTime();
                    nextDelayedNanoTime = nowNanos + Math.min(DELAY_FACTOR * (nowNanos - startNanos), MAX_DELAY_NANOS);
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
