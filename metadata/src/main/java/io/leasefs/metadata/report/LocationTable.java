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

    /** Records a slice whose columns have equal lengths and whose chunk indexes are not negative. */
    SliceResult applySlice(SealedSlice slice, int slot) {
        List<ReplicaReport> unmatchedReplicas = new ArrayList<>();
        long digestChange = 0;
        int replicaCount = slice.getFileIdDeltasCount();
        long fileId = 0;
        int index = 0;
        while (index < replicaCount) {
            long runFileId = fileId + slice.getFileIdDeltas(index);
            int runEnd = Math.min(replicaCount, index + MAX_REPLICAS_PER_LOCK);
            Shard shard = getShard(runFileId);
            synchronized (shard) {
                long[] owners = slotOwners.get();
                for (; index < runEnd; index++) {
                    long nextFileId = fileId + slice.getFileIdDeltas(index);
                    if ((nextFileId ^ runFileId) >>> SHARD_RUN_SHIFT != 0) {
                        break;
                    }
                    fileId = nextFileId;
                    int chunkIndex = slice.getChunkIndexes(index);
                    FileLocations locations = shard.files.get(fileId);
                    if (locations == null || !locations.matchesReplica(chunkIndex, slice.getVersions(index))) {
                        unmatchedReplicas.add(createSealedReport(fileId, chunkIndex, slice.getVersions(index)));
                    } else if (locations.addReplica(chunkIndex, slot, owners)) {
                        digestChange ^= ChunkId.computeDigest(fileId, chunkIndex);
                    }
                }
            }
        }
        return new SliceResult(digestChange, unmatchedReplicas);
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

        void dropIfObsolete(long fileId, FileLocations locations) {
            if (locations.isObsolete()) {
                files.remove(fileId);
            }
        }
    }
}
