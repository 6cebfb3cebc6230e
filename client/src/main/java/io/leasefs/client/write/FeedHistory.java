package io.leasefs.client.write;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import io.leasefs.protocol.wire.CreateFile;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The feeds whose file has just ended in one client. The next file takes an entry over, so that a roll-over keeps the feed's age and rate.
 * Feeds without a name share the empty one. Thread-safe.
 */
public final class FeedHistory {
    /** Outlasts the creation of the next file through a failover. */
    private static final long EXPIRY_NANOS = Duration.ofSeconds(30).toNanos();

    /** Shared by the feeds whose creation states no name. No feed has it, because it is no path. */
    private static final String UNSTATED_NAME = "*";

    record Entry(long startNanos, long bytesPerSecond, long endNanos) {}

    /** In the order of their ends. */
    private final ListMultimap<String, Entry> entriesByName = LinkedListMultimap.create();

    private int openFeedCount;

    /**
     * Returns the name under which the file of {@code request} is never refused, or the empty string. An HTTP upload of unknown length
     * or of a manifest may be the next segment of a running camera, which does not retry, so it counts as a named feed.
     */
    static String findFeedName(CreateFile request) {
        if (request.hasFeedOwner()) {
            return request.getFeedOwner().getName();
        }
        boolean isLiveUpload =
                request.getReplaceManifest() || (request.getJobId() != 0 && !request.getPublishOnClose());
        return request.getIsInNamedFeed() || isLiveUpload ? UNSTATED_NAME : "";
    }

    synchronized void addOpenFeed() {
        openFeedCount++;
    }

    synchronized void endFeed(String name, @Nullable Entry entry) {
        openFeedCount--;
        if (entry != null) {
            removeExpiredEntries(entry.endNanos);
            entriesByName.put(name, entry);
        }
    }

    synchronized boolean hasOpenFeed() {
        return openFeedCount > 0;
    }

    synchronized boolean hasEntry(String name, long nowNanos) {
        removeExpiredEntries(nowNanos);
        return entriesByName.containsKey(name);
    }

    synchronized @Nullable Entry takeEntry(String name, long nowNanos) {
        removeExpiredEntries(nowNanos);
        List<Entry> entries = entriesByName.get(name);
        return entries.isEmpty() ? null : entries.remove(0);
    }

    private void removeExpiredEntries(long nowNanos) {
        var entries = entriesByName.values().iterator();
        while (entries.hasNext() && nowNanos - entries.next().endNanos > EXPIRY_NANOS) {
            entries.remove();
        }
    }
}
