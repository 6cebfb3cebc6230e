package io.leasefs.benchmarks.feed;

import io.leasefs.benchmarks.store.FeedStore.Writer;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;

/** One file of a feed. The feed's loop updates it, and the follower and the read-back inspect it. */
final class FeedFile {
    final String path;
    /** Cancelled if the feed ends without creating the file. */
    final CompletableFuture<Writer> created = new CompletableFuture<>();
    /** Cancelled if the feed ends without closing the file. */
    final CompletableFuture<Boolean> closed = new CompletableFuture<>();
    /** The acknowledgement time of each measured flush by its end offset. Filled only for a followed feed. */
    final NavigableMap<Long, Long> acknowledgementNanosByOffset = new ConcurrentSkipListMap<>();

    volatile long sentLength;
    volatile long acknowledgedLength;

    FeedFile(String path) {
        this.path = path;
    }

    boolean isCreated() {
        return created.state() == CompletableFuture.State.SUCCESS;
    }
}
