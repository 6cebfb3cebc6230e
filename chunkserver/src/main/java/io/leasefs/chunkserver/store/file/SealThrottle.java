package io.leasefs.chunkserver.store.file;

import io.leasefs.chunkserver.store.StreamShare;
import io.leasefs.chunkserver.store.WriteCancelledException;
import io.leasefs.protocol.runtime.EventLoop;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;

/**
 * Bounds the seals that wait for one disk. A close does not wait for its seals, and a journal takes small files far faster than a hard
 * disk syncs them. So beyond {@link #MAX_PENDING_COUNT}, a replica's first write waits for the end of one seal. Feeds neither count nor
 * wait. Confined to the store's loop.
 */
final class SealThrottle {
    /** A hard disk syncs this many files in 5 s. The term of a new leader waits for them. */
    static final int MAX_PENDING_COUNT = 256;

    private final EventLoop loop;

    /** The streams that flush may be new feeds, and precede the bulk ones. */
    private final SequencedMap<StreamShare, CompletableFuture<Void>> flushingWaiters = new LinkedHashMap<>();

    private final SequencedMap<StreamShare, CompletableFuture<Void>> bulkWaiters = new LinkedHashMap<>();
    private int pendingCount;

    SealThrottle(EventLoop loop) {
        this.loop = loop;
    }

    static boolean isThrottled(StreamShare share) {
        return !share.isExempt() && !share.isFeed();
    }

    /** Precedes the first write of a stream that {@link #isThrottled}. */
    CompletableFuture<Void> waitForTurn(StreamShare share) {
        if (pendingCount < MAX_PENDING_COUNT) {
            return CompletableFuture.completedFuture(null);
        }
        var turn = new CompletableFuture<Void>();
        (share.isBulk() ? bulkWaiters : flushingWaiters).put(share, turn);
        share.setQueued(true, loop.getNanoTime());
        return turn;
    }

    /** Fails the wait of {@code share}, if any, with a {@link WriteCancelledException} in a later task. */
    void cancelWait(StreamShare share) {
        CompletableFuture<Void> turn = (bulkWaiters.containsKey(share) ? bulkWaiters : flushingWaiters).remove(share);
        if (turn != null) {
            loop.execute(() -> turn.completeExceptionally(new WriteCancelledException()));
        }
    }

    /** Counts {@code seal} until it ends in any way. */
    <T> CompletableFuture<T> trackSeal(CompletableFuture<T> seal) {
        pendingCount++;
        return seal.whenComplete((_, _) -> {
            pendingCount--;
            boolean hasWaiter;
            do {
                hasWaiter = releaseWaiter();
            } while (hasWaiter && pendingCount < MAX_PENDING_COUNT);
        });
    }

    private boolean releaseWaiter() {
        Map.Entry<StreamShare, CompletableFuture<Void>> waiter =
                (flushingWaiters.isEmpty() ? bulkWaiters : flushingWaiters).pollFirstEntry();
        if (waiter != null) {
            waiter.getKey().setQueued(false, loop.getNanoTime());
            waiter.getValue().complete(null);
        }
        return waiter != null;
    }
}
