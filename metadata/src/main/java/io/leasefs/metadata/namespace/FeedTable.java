package io.leasefs.metadata.namespace;

import static io.leasefs.protocol.wire.ErrorCode.NO_SPACE;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import com.google.common.collect.Streams;
import io.leasefs.metadata.wire.FeedRecord;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.error.LeaseFsException;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The logged feeds, by name and by file. It is bounded: it forgets ended feeds after a time, and when it is full. */
public final class FeedTable {
    private static final int MAX_BYTES = 64 << 20;
    private static final int OVERHEAD_BYTES_PER_FEED = 256;
    private static final int MAX_OPEN_FILES_PER_FEED = 64;

    /** The longest silence of a healthy feed, and the longest gap or overlap between two of its files. */
    public static final long MAX_SILENCE_MILLIS = 10_000;

    /** For how long a feed stays listed after an end that raises no alert. */
    public static final long ENDED_FEED_LIFETIME_MILLIS = Duration.ofDays(1).toMillis();

    /** Before log version 8, a file that starts within this time after a normal end makes its feed a series of files. */
    static final long MAX_SERIES_GAP_MILLIS = Duration.ofMinutes(1).toMillis();

    static final long STOPPED_FEED_LIFETIME_MILLIS = Duration.ofDays(30).toMillis();

    private final NavigableMap<String, FeedRecord> feedsByName = new TreeMap<>();
    private final Long2ObjectOpenHashMap<String> namesByFileId = new Long2ObjectOpenHashMap<>();
    private final TreeSet<FeedRecord> endedFeeds =
            new TreeSet<>(Comparator.comparingLong(FeedTable::getRemovalTime).thenComparing(FeedRecord::getName));
    private final TreeSet<FeedRecord> groupedFeeds = new TreeSet<>(Comparator.comparing(FeedRecord::getGroupName)
            .thenComparingLong(FeedRecord::getChangeTimeMillis)
            .thenComparing(FeedRecord::getName));
    private long chargedBytes;

    /** Returns whether a feed has no open file, although it ended abnormally or should have continued. */
    public static boolean hasStopped(FeedRecord feed) {
        return feed.getOpenFileIdsCount() == 0
                && (feed.getHasEndedAbnormally() || feed.getIsSeries() || feed.getHasSourceEnded());
    }

    /** The table must not change while the iterator is used. */
    public Iterator<FeedRecord> iterateFeedsAfter(String name) {
        return Iterators.unmodifiableIterator(
                feedsByName.tailMap(name, false).values().iterator());
    }

    /** Returns all feeds in name order. */
    public Collection<FeedRecord> getFeeds() {
        return Collections.unmodifiableCollection(feedsByName.values());
    }

    /** Returns an empty record if no feed has {@code name}. */
    FeedRecord getFeed(String name) {
        FeedRecord feed = findFeed(name);
        return feed != null ? feed : FeedRecord.newBuilder().setName(name).build();
    }

    public @Nullable FeedRecord findFeed(String name) {
        return feedsByName.get(name);
    }

    /** Finds the feed of an open file, or of the last file that closed. */
    public @Nullable FeedRecord findFeed(long fileId) {
        String name = namesByFileId.get(fileId);
        return name == null ? null : feedsByName.get(name);
    }

    Collection<String> getNamesBelow(FilePath directory) {
        return IngestTable.getDescendants(feedsByName, directory).keySet();
    }

    List<FeedRecord> listFeedsWithPrefix(String prefix) {
        return feedsByName.tailMap(prefix).values().stream()
                .takeWhile(feed -> feed.getName().startsWith(prefix))
                .toList();
    }

    /** Returns the feeds of a group, the most recently changed one first. */
    Stream<FeedRecord> streamGroup(String groupName) {
        FeedRecord end = FeedRecord.newBuilder()
                .setGroupName(groupName)
                .setChangeTimeMillis(Long.MAX_VALUE)
                .build();
        // The stream of a subset would first count its elements.
        return Streams.stream(groupedFeeds.headSet(end, false).descendingIterator())
                .takeWhile(feed -> feed.getGroupName().equals(groupName));
    }

    /** Estimates the heap of a feed whose record has {@code serializedBytes}. A string may take two bytes per ASCII character. */
    public static long estimateHeapBytes(int serializedBytes) {
        return 2L * (serializedBytes + OVERHEAD_BYTES_PER_FEED);
    }

    long getEstimatedHeapBytes() {
        return 2 * chargedBytes;
    }

    /** Forgets the ended feeds that are due, and further ones while the table is full. */
    void removeEndedFeeds(long timeMillis) {
        while (!endedFeeds.isEmpty() && (chargedBytes > MAX_BYTES || getRemovalTime(endedFeeds.first()) < timeMillis)) {
            removeFeed(endedFeeds.first().getName());
        }
    }

    void checkNotFull() throws LeaseFsException {
        if (chargedBytes > MAX_BYTES) {
            throw LeaseFsException.create(NO_SPACE, "the table of feeds has reached its limit of %d bytes", MAX_BYTES);
        }
    }

    /** Makes room for another file in the feed {@code name}. */
    void reserveCapacity(String name, long timeMillis) throws LeaseFsException {
        removeEndedFeeds(timeMillis);
        FeedRecord feed = feedsByName.get(name);
        if (feed == null) {
            checkNotFull();
        }
        if (feed != null && feed.getOpenFileIdsCount() >= MAX_OPEN_FILES_PER_FEED) {
            throw LeaseFsException.create(NO_SPACE, "feed %s has %d open files", name, MAX_OPEN_FILES_PER_FEED);
        }
    }

    void putFeed(FeedRecord feed) {
        removeFeed(feed.getName());
        feedsByName.put(feed.getName(), feed);
        chargedBytes += feed.getSerializedSize() + OVERHEAD_BYTES_PER_FEED;
        feed.getOpenFileIdsList().forEach(fileId -> namesByFileId.put((long) fileId, feed.getName()));
        if (feed.getLastFileId() != 0) {
            namesByFileId.put(feed.getLastFileId(), feed.getName());
        }
        if (feed.getOpenFileIdsCount() == 0) {
            endedFeeds.add(feed);
        }
        if (!feed.getGroupName().isEmpty()) {
            groupedFeeds.add(feed);
        }
    }

    void removeFeed(String name) {
        FeedRecord feed = feedsByName.remove(name);
        if (feed != null) {
            chargedBytes -= feed.getSerializedSize() + OVERHEAD_BYTES_PER_FEED;
            feed.getOpenFileIdsList().forEach(fileId -> namesByFileId.remove((long) fileId));
            namesByFileId.remove(feed.getLastFileId());
            endedFeeds.remove(feed);
            groupedFeeds.remove(feed);
        }
    }

    /** Leaves each file in one feed, preferably as an open file, and only open files among those. */
    void removeStaleFileIds(LongPredicate isOpen) {
        List<FeedRecord> feeds = List.copyOf(feedsByName.values());
        feeds.forEach(feed -> removeFeed(feed.getName()));
        for (FeedRecord feed : feeds) {
            List<Long> openFileIds = feed.getOpenFileIdsList().stream()
                    .filter(fileId -> isOpen.test(fileId) && findFeed(fileId) == null)
                    .toList();
            putFeed(feed.toBuilder()
                    .clearOpenFileIds()
                    .addAllOpenFileIds(openFileIds)
                    .clearLastFileId()
                    .build());
        }
        for (FeedRecord feed : feeds) {
            FeedRecord owner = findFeed(feed.getLastFileId());
            FeedRecord.Builder changedFeed = requireNonNull(findFeed(feed.getName())).toBuilder();
            if (owner == null || owner.getName().equals(feed.getName())) {
                changedFeed.setLastFileId(feed.getLastFileId());
            } else {
                changedFeed.clearHasEndedAbnormally().clearIsSeries();
            }
            putFeed(changedFeed.build());
        }
    }

    private static long getRemovalTime(FeedRecord feed) {
        return Math.max(
                feed.getRetentionEndMillis(),
                feed.getChangeTimeMillis()
                        + (hasStopped(feed) || feed.getAlertsCount() > 0
                                ? STOPPED_FEED_LIFETIME_MILLIS
                                : MAX_SERIES_GAP_MILLIS));
    }
}
