package io.leasefs.metadata.location;

import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.protocol.ChunkId;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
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
public final class LocationTable {
    public static final int SHARD_COUNT = 256;
    static final int SHARD_RUN_SHIFT = 10;

    private final LocationShard[] shards = new LocationShard[SHARD_COUNT];
    private final Supplier<long[]> slotOwners;

    /** @param slotOwners returns the current storage id of each slot, on any thread */
    public LocationTable(Supplier<long[]> slotOwners) {
        this.slotOwners = slotOwners;
        Arrays.setAll(shards, _ -> new LocationShard());
    }

    public void putFile(FileInode file) {
        LocationShard shard = getShard(file.id());
        synchronized (shard) {
            FileLocations locations = shard.getOrCreateFile(file.id());
            locations.setExtents(file.extents(), file.isOpen());
            shard.dropIfObsolete(file.id(), locations);
        }
    }

    public void markFileDeleted(long fileId) {
        visitFile(fileId, FileLocations::markDeleted);
    }

    /** Records a sealed replica if it has the logged version of a nonempty chunk, and returns whether it does. */
    public boolean addReplica(ChunkId chunkId, long version, int slot) {
        LocationShard shard = getShard(chunkId.fileId());
        synchronized (shard) {
            FileLocations locations = shard.findFile(chunkId.fileId());
            if (locations == null || version == 0 || version != locations.getVersion(chunkId.chunkIndex())) {
                return false;
            }
            locations.addReplica(chunkId.chunkIndex(), slot, slotOwners.get());
            return true;
        }
    }

    /** Records a replica with any version of a file that the log has deleted. */
    public void addDeletedReplica(ChunkId chunkId, int slot) {
        LocationShard shard = getShard(chunkId.fileId());
        synchronized (shard) {
            FileLocations locations = shard.getOrCreateFile(chunkId.fileId());
            locations.discardExtents();
            locations.addReplica(chunkId.chunkIndex(), slot, slotOwners.get());
        }
    }

    /** Returns the logged version that all recorded replicas of a nonempty chunk have, or 0 if there is none. */
    public long getVersion(ChunkId chunkId) {
        LocationShard shard = getShard(chunkId.fileId());
        synchronized (shard) {
            FileLocations locations = shard.findFile(chunkId.fileId());
            return locations == null ? 0 : locations.getVersion(chunkId.chunkIndex());
        }
    }

    /** Removes a server's replica, whichever of its streams reported it. */
    public void removeReplica(ChunkId chunkId, long storageId) {
        long[] owners = slotOwners.get();
        visitFile(
                chunkId.fileId(),
                locations -> locations.removeReplicas(
                        chunkId.chunkIndex(), slot -> owners[slot] == storageId, new IntArrayList(4)));
    }

    public IntList getSlots(ChunkId chunkId) {
        IntList slots = new IntArrayList(4);
        visitFile(chunkId.fileId(), locations -> locations.readSlots(chunkId.chunkIndex(), slots));
        return slots;
    }

    /** Returns an index above every chunk of the file that has or needs a replica, or 0 if there is none. */
    public int getChunkLimit(long fileId) {
        LocationShard shard = getShard(fileId);
        synchronized (shard) {
            FileLocations locations = shard.findFile(fileId);
            return locations == null ? 0 : locations.getChunkLimit();
        }
    }

    public long[] listFileIds(int shardIndex) {
        LocationShard shard = shards[shardIndex];
        synchronized (shard) {
            return shard.listFileIds();
        }
    }

    /** Runs {@code visitor} under the shard's monitor, if the file has an entry. */
    public void visitFile(long fileId, Consumer<FileLocations> visitor) {
        LocationShard shard = getShard(fileId);
        synchronized (shard) {
            FileLocations locations = shard.findFile(fileId);
            if (locations != null) {
                visitor.accept(locations);
                shard.dropIfObsolete(fileId, locations);
            }
        }
    }

    LocationShard getShard(long fileId) {
        return shards[(int) (HashCommon.murmurHash3(fileId >>> SHARD_RUN_SHIFT) & (SHARD_COUNT - 1))];
    }

    long[] getSlotOwners() {
        return slotOwners.get();
    }
}
