package io.leasefs.client.read;

import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.error.NotFoundException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Completes waits for new data from the flush points that the heads push. Confined to the group's loop. */
final class FileFollower implements FileObserver.Listener {
    /**
     * The observer keeps running between waits, because it could not restart during an outage of the leader. It stops after
     * this time without a wait or a read.
     */
    private static final long IDLE_TIMEOUT_NANOS = Duration.ofMinutes(10).toNanos();

    /** {@code listRequestCount} counts the lists that the observer had requested when the wait began. */
    private record Waiter(long offset, long listRequestCount, CompletableFuture<Long> result) {}

    private final ReaderGroup group;
    private final long fileId;
    private final FileLayout layout;
    private final LongSupplier lengthPublisher;
    private final List<Waiter> waiters = new ArrayList<>();
    private @Nullable FileObserver observer;
    private long lastUseNanos;
    private boolean isIdle;

    /** {@code lengthPublisher} extends the reader's length to that of {@code layout}, and returns it. */
    FileFollower(ReaderGroup group, long fileId, FileLayout layout, LongSupplier lengthPublisher) {
        this.lengthPublisher = lengthPublisher;
        this.group = group;
        this.fileId = fileId;
        this.layout = layout;
    }

    /** Watches an open file before the first wait, which a reader that lags behind the writer may reach much later. */
    void startFollowing() {
        lastUseNanos = group.getLoop().getEventLoop().getNanoTime();
        if (layout.isFileOpen()) {
            startObserver();
        }
    }

    void recordRead() {
        if (observer != null || isIdle) {
            startFollowing();
        }
    }

    void waitForData(long offset, CompletableFuture<Long> result) {
        if (layout.getLength() > offset) {
            startFollowing();
            result.complete(lengthPublisher.getAsLong());
            return;
        }
        lastUseNanos = group.getLoop().getEventLoop().getNanoTime();
        waiters.removeIf(waiter -> waiter.result.isDone());
        waiters.add(new Waiter(offset, getListRequestCount(), result));
        startObserver();
    }

    @Override
    public void onObservation(FileObserver.Observation observation) {
        boolean isFileOpen = observation.status().getIsOpen();
        long nowNanos = group.getLoop().getEventLoop().getNanoTime();
        if (!waiters.isEmpty()) {
            lastUseNanos = nowNanos;
        }
        long listRequestCount = getListRequestCount();
        for (Waiter waiter : List.copyOf(waiters)) {
            // A list that predates the wait may show a close after which an append has become visible.
            boolean isAtEnd = !isFileOpen && waiter.listRequestCount < listRequestCount;
            if (waiter.result.isDone()) {
                waiters.remove(waiter);
            } else if (isAtEnd || layout.getLength() > waiter.offset) {
                waiters.remove(waiter);
                waiter.result.complete(lengthPublisher.getAsLong());
            }
        }
        if (waiters.isEmpty() && (!isFileOpen || nowNanos - lastUseNanos > IDLE_TIMEOUT_NANOS)) {
            stopObserver();
            isIdle = isFileOpen;
        }
    }

    @Override
    public void onFailure(LeaseFsException cause) {
        long listRequestCount = getListRequestCount();
        stopObserver();
        List<Waiter> failedWaiters = List.copyOf(waiters);
        waiters.clear();
        for (Waiter waiter : failedWaiters) {
            // A list that predates the wait may show a deletion after which the file has been restored.
            if (cause instanceof NotFoundException && waiter.listRequestCount == listRequestCount) {
                waitForData(waiter.offset, waiter.result);
            } else {
                waiter.result.completeExceptionally(cause);
            }
        }
    }

    private long getListRequestCount() {
        return observer == null ? 0 : observer.getListRequestCount();
    }

    private void startObserver() {
        isIdle = false;
        if (observer == null) {
            observer = new FileObserver(group, layout, group.createListRequest(fileId), this);
            observer.startFollowing();
        }
    }

    private void stopObserver() {
        if (observer != null) {
            observer.stop();
            observer = null;
        }
    }
}
