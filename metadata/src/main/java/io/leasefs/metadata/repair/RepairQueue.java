package io.leasefs.metadata.repair;

import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.Protocols;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The sealed chunks that do not have exactly the replicas they need, by priority. A chunk stays queued until it is
 * settled. Levels 0 to 2 are replica counts; {@link #WATCH_LEVEL} holds chunks that need no copy now.
 *
 * <p>Each level is bounded. A chunk that does not fit is counted, and a later sweep finds it again.
 */
final class RepairQueue {
    /** Chunks whose three replicas share a failure domain. They may wait indefinitely, so they must not fill level 2. */
    static final int SINGLE_DOMAIN_LEVEL = Protocols.REPLICA_COUNT;

    /** Chunks with two replicas and a third on a disk that may return soon. They must not fill level 2 either. */
    static final int OFFLINE_DISK_LEVEL = SINGLE_DOMAIN_LEVEL + 1;

    /** Chunks whose last bytes a recovery found on two servers only. Two losses would be their first, so they precede level 2. */
    static final int RECOVERED_LEVEL = OFFLINE_DISK_LEVEL + 1;

    /** Chunks that have three replicas only with those on decommissioned servers. */
    static final int DRAIN_LEVEL = RECOVERED_LEVEL + 1;

    /** Chunks with a surplus, with replicas that are about to be sealed, or that were sealed just now. */
    static final int WATCH_LEVEL = DRAIN_LEVEL + 1;

    static final List<Integer> LEVELS_BY_PRIORITY =
            List.of(0, 1, RECOVERED_LEVEL, 2, SINGLE_DOMAIN_LEVEL, DRAIN_LEVEL, OFFLINE_DISK_LEVEL, WATCH_LEVEL);

    private final int levelCapacity;
    private final List<LinkedHashMap<ChunkId, Entry>> levels = new ArrayList<>();
    private final long[] overflowCounts = new long[WATCH_LEVEL + 1];

    /** The state of one queued chunk. */
    static final class Entry {
        final long queuedNanos;
        final CopyAttempts copyAttempts = new CopyAttempts();

        /** Until then the chunk is only watched, because reports of its replicas may be on their way. */
        long graceEndNanos;

        private int level;

        private Entry(long queuedNanos) {
            this.queuedNanos = queuedNanos;
        }
    }

    RepairQueue(int levelCapacity) {
        this.levelCapacity = levelCapacity;
        for (int level = 0; level <= WATCH_LEVEL; level++) {
            levels.add(new LinkedHashMap<>());
        }
    }

    @Nullable
    Entry findEntry(ChunkId chunkId) {
        for (Map<ChunkId, Entry> entries : levels) {
            Entry entry = entries.get(chunkId);
            if (entry != null) {
                return entry;
            }
        }
        return null;
    }

    /** Adds a chunk or moves it to {@code level}. Returns null, with the chunk not queued, if that level is full. */
    @Nullable
    Entry putChunk(ChunkId chunkId, int level, long nowNanos) {
        Entry entry = findEntry(chunkId);
        if (entry == null) {
            entry = new Entry(nowNanos);
        } else if (entry.level == level) {
            return entry;
        } else {
            levels.get(entry.level).remove(chunkId);
        }
        if (countOverflowIfFull(level)) {
            return null;
        }
        entry.level = level;
        levels.get(level).put(chunkId, entry);
        return entry;
    }

    /** Returns whether {@code level} is full, and counts one more chunk that does not fit if it is. */
    boolean countOverflowIfFull(int level) {
        boolean isFull = levels.get(level).size() >= levelCapacity;
        overflowCounts[level] += isFull ? 1 : 0;
        return isFull;
    }

    void removeChunk(ChunkId chunkId) {
        for (Map<ChunkId, Entry> entries : levels) {
            entries.remove(chunkId);
        }
    }

    /** Returns up to {@code maxCount} chunks of a level, those first that were returned least recently. */
    List<ChunkId> rotateChunks(int level, int maxCount) {
        LinkedHashMap<ChunkId, Entry> entries = levels.get(level);
        List<ChunkId> chunkIds = listChunks(level, maxCount);
        chunkIds.forEach(chunkId -> entries.putLast(chunkId, entries.get(chunkId)));
        return chunkIds;
    }

    /** Returns the number of chunks of a level, including those that did not fit since the last sweep began. */
    long countChunks(int level) {
        return levels.get(level).size() + overflowCounts[level];
    }

    int getMaxLevelSize() {
        return levels.stream().mapToInt(Map::size).max().orElseThrow();
    }

    /** Returns whether a level that overflowed has room again. */
    boolean needsRefill() {
        for (int level = 0; level <= WATCH_LEVEL; level++) {
            if (overflowCounts[level] > 0 && levels.get(level).size() <= levelCapacity / 2) {
                return true;
            }
        }
        return false;
    }

    void resetOverflowCounts() {
        Arrays.fill(overflowCounts, 0);
    }

    List<ChunkId> listChunks(int level, int maxCount) {
        return levels.get(level).keySet().stream().limit(maxCount).toList();
    }
}
