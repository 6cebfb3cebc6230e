package io.leasefs.metadata.report;

import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.wire.ReplicaReport;
import io.leasefs.protocol.wire.ReplicaState;
import io.leasefs.protocol.wire.SealedSlice;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The sealed replicas of all files, at 8 bytes per chunk. Thread-safe.
 *
 * <p>It has an entry for each file with sealed bytes, which refers to the file's immutable extents, so that workers
 * check reports and search for missing replicas without access to the namespace. A deleted file keeps its entry
 * until its last replica is reported as removed.
 *
 * <p>Each shard is guarded by its own monitor, under which arrays also grow, so no update is lost. Consecutive file
 * ids share a shard, and a sorted slice therefore takes a monitor once for many replicas.
 */
final class LocationTable {
    static final int SHARD_COUNT = 256;
    private static final int SHARD_RUN_SHIFT = 10;
    private static final int MAX_REPLICAS_PER_LOCK = 256;

    private final Shard[] shards = new Shard[SHARD_COUNT];
    private final Supplier<long[]> slotOwners;

    /** @param slotOwners returns the current storage id of each slot, on any thread */
    LocationTable(Supplier<long[]> slotOwners) {
        this.slotOwners = slotOwners;
        Arrays.setAll(shards, _ -> new Shard());
    }

    /**
     * The outcome of one slice.
     *
     * @param digestChange the XOR of the digests of the replicas that were new for the slot
     * @param unmatchedReplicas replicas that the logged extents do not confirm, which were not recorded
     */
    record SliceResult(long digestChange, List<ReplicaReport> unmatchedReplicas) {}

    void putFile(FileInode file) {
        Shard shard = getShard(file.id());
        synchronized (shard) {
            FileLocations locations = shard.files.computeIfAbsent(file.id(), _ -> new FileLocations());
            locations.setExtents(file.extents(), file.isOpen());
            shard.dropIfObsolete(file.id(), locations);
        }
    }

    void markFileDeleted(long fileId) {
        visitFile(fileId, FileLocations::markDeleted);
    }

    /** Records a sealed replica if it matches the logged extents, and returns whether it does. */
    boolean addReplica(ChunkId chunkId, long version, int slot) {
        Shard shard = getShard(chunkId.fileId());
        synchronized (shard) {
            FileLocations locations = shard.files.get(chunkId.fileId());
            if (locations == null || !locations.matchesReplica(chunkId.chunkIndex(), version)) {
                return false;
            }
            locations.addReplica(chunkId.chunkIndex(), slot, slotOwners.get());
            return true;
        }
    }

    /** Records a replica of a file that the log has deleted. */
    void addDeletedReplica(ChunkId chunkId, int slot) {
        Shard shard = getShard(chunkId.fileId());
        synchronized (shard) {
            shard.files
                    .computeIfAbsent(chunkId.fileId(), _ -> new FileLocations())
                    .addReplica(chunkId.chunkIndex(), slot, slotOwners.get());
        }
    }

    /** Removes a server's replica, whichever of its streams reported it. */
    void removeReplica(ChunkId chunkId, long storageId) {
        long[] owners = slotOwners.get();
        visitFile(
                chunkId.fileId(),
                locations -> locations.removeReplicas(
                        chunkId.chunkIndex(), slot -> owners[slot] == storageId, new IntArrayList(4)));
    }

    IntList getSlots(ChunkId chunkId) {
        IntList slots = new IntArrayList(4);
        visitFile(chunkId.fileId(), locations -> locations.readSlots(chunkId.chunkIndex(), slots));
        return slots;
    }

    /** Returns an index above every chunk of the file that has or needs a replica, or 0 if there is none. */
    int getChunkLimit(long fileId) {
        Shard shard = getShard(fileId);
        synchronized (shard) {
            FileLocations locations = shard.files.get(fileId);
            return locations == null ? 0 : locations.getChunkLimit();
        }
    }

    /**
     * Records a slice whose columns have equal lengths and whose chunk indexes are not negative.
     *
     * <p>A replica costs five dependent cache misses. A run of replicas therefore passes through three short loops
     * (look up, load, update), in which the misses of different replicas overlap.
     */
    SliceResult applySlice(SealedSlice slice, int slot) {
        List<ReplicaReport> unmatchedReplicas = new ArrayList<>();
        long digestChange = 0;
        long[] fileIds = new long[slice.getFileIdDeltasCount()];
        for (int index = 0; index < fileIds.length; index++) {
            fileIds[index] = (index == 0 ? 0 : fileIds[index - 1]) + slice.getFileIdDeltas(index);
        }
        @Nullable FileLocations[] runFiles = new FileLocations[Math.min(fileIds.length, MAX_REPLICAS_PER_LOCK)];
        for (int runStart = 0, runLength; runStart < fileIds.length; runStart += runLength) {
            runLength = getRunLength(fileIds, runStart);
            Shard shard = getShard(fileIds[runStart]);
            synchronized (shard) {
                for (int offset = 0; offset < runLength; offset++) {
                    runFiles[offset] = shard.files.get(fileIds[runStart + offset]);
                }
                long loadedWords = 0;
                for (int offset = 0; offset < runLength; offset++) {
                    FileLocations locations = runFiles[offset];
                    loadedWords += locations == null ? 0 : locations.getWord(slice.getChunkIndexes(runStart + offset));
                }
                shard.loadSink = loadedWords;
                long[] owners = slotOwners.get();
                for (int offset = 0; offset < runLength; offset++) {
                    FileLocations locations = runFiles[offset];
                    long fileId = fileIds[runStart + offset];
                    int chunkIndex = slice.getChunkIndexes(runStart + offset);
                    long version = slice.getVersions(runStart + offset);
                    if (locations == null || !locations.matchesReplica(chunkIndex, version)) {
                        unmatchedReplicas.add(createSealedReport(fileId, chunkIndex, version));
                    } else if (locations.addReplica(chunkIndex, slot, owners)) {
                        digestChange ^= ChunkId.computeDigest(fileId, chunkIndex);
                    }
                }
            }
        }
        return new SliceResult(digestChange, unmatchedReplicas);
    }

    /** Returns how many file ids from {@code startIndex} on are handled under one acquisition of a monitor. */
    private static int getRunLength(long[] fileIds, int startIndex) {
        int maxLength = Math.min(fileIds.length - startIndex, MAX_REPLICAS_PER_LOCK);
        int length = 1;
        while (length < maxLength && (fileIds[startIndex + length] ^ fileIds[startIndex]) >>> SHARD_RUN_SHIFT == 0) {
            length++;
        }
        return length;
    }

    long[] listFileIds(int shardIndex) {
        Shard shard = shards[shardIndex];
        synchronized (shard) {
            return shard.files.keySet().toLongArray();
        }
    }

    /** Runs {@code visitor} under the shard's monitor, if the file has an entry. */
    void visitFile(long fileId, Consumer<FileLocations> visitor) {
        Shard shard = getShard(fileId);
        synchronized (shard) {
            FileLocations locations = shard.files.get(fileId);
            if (locations != null) {
                visitor.accept(locations);
                shard.dropIfObsolete(fileId, locations);
            }
        }
    }

    private Shard getShard(long fileId) {
        return shards[(int) (HashCommon.murmurHash3(fileId >>> SHARD_RUN_SHIFT) & (SHARD_COUNT - 1))];
    }

    private static ReplicaReport createSealedReport(long fileId, int chunkIndex, long version) {
        return ReplicaReport.newBuilder()
                .setFileId(fileId)
                .setChunkIndex(chunkIndex)
                .setState(ReplicaState.SEALED)
                .setVersion(version)
                .build();
    }

    private static final class Shard {
        final Long2ObjectOpenHashMap<FileLocations> files = new Long2ObjectOpenHashMap<>(2);

        /** Never read. The store keeps the compiler from removing the loads that fill the cache. */
        @SuppressWarnings("UnusedVariable")
        long loadSink;

        void dropIfObsolete(long fileId, FileLocations locations) {
            if (locations.isObsolete()) {
                files.remove(fileId);
            }
        }
    }
}
