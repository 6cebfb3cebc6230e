package io.leasefs.client.write;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The feeds whose file has just ended in one client. The next file takes an entry over, so that a roll-over keeps the feed's age and rate.
 * {@link WriterRole} gives the names. Thread-safe.
 */
public final class FeedHistory {
    /** Outlasts the creation of the next file through a failover. */
    private static final long EXPIRY_NANOS = Duration.ofSeconds(30).toNanos();

    record Entry(long startNanos, long bytesPerSecond, long endNanos) {}

    /** In the order of their ends. */
    private final ListMultimap<String, Entry> entriesByName = LinkedListMultimap.create();

    private int openFeedCount;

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
