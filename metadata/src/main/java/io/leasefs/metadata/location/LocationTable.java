package io.leasefs.metadata.location;

import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.protocol.ChunkId;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The sealed replicas of all files, at 8 bytes per chunk. Thread-safe.
 *
 * <p>It has an entry for each file with sealed bytes, which refers to the file's immutable extents, so that workers
 * check reports and search for missing replicas without access to the namespace. A deleted file keeps its entry
 * until its last replica is reported as removed.
 *
 * <p>Each {@link LocationRun} is guarded by its own monitor, under which arrays also grow, so no update is lost. A sorted
 * slice takes a monitor once for many replicas, and the loop, which works on recent files, rarely needs a worker's run.
 * The shards only divide a scan into steps.
 */
public final class LocationTable {
    public static final int SHARD_COUNT = 256;

    /** The runs by number. A run gains files, and is removed, only within a {@code compute} of its number. */
    private final List<ConcurrentMap<Long, LocationRun>> shards = Stream.<ConcurrentMap<Long, LocationRun>>generate(
                    ConcurrentHashMap::new)
            .limit(SHARD_COUNT)
            .toList();

    private final Supplier<long[]> slotOwners;

    /** @param slotOwners returns the current storage id of each slot, on any thread */
    public LocationTable(Supplier<long[]> slotOwners) {
        this.slotOwners = slotOwners;
    }

    public void putFile(FileInode file) {
        createOrUpdateFile(file.id(), locations -> locations.setExtents(file.extents(), file.isOpen()));
    }

    public void markFileDeleted(long fileId) {
        visitFile(fileId, FileLocations::markDeleted);
    }

    /** Records a sealed replica if it has the logged version of a nonempty chunk, and returns whether it does. */
    public boolean addReplica(ChunkId chunkId, long version, int slot) {
        LocationRun run = findRun(chunkId.fileId() >>> LocationRun.SHIFT);
        if (run == null) {
            return false;
        }
        synchronized (run) {
            FileLocations locations = run.findFile(chunkId.fileId());
            if (locations == null || version == 0 || version != locations.getVersion(chunkId.chunkIndex())) {
                return false;
            }
            locations.addReplica(chunkId.chunkIndex(), slot, slotOwners.get());
            return true;
        }
    }

    /** Records a replica with any version of a file that the log has deleted. */
    public void addDeletedReplica(ChunkId chunkId, int slot) {
        createOrUpdateFile(chunkId.fileId(), locations -> {
            locations.discardExtents();
            locations.addReplica(chunkId.chunkIndex(), slot, slotOwners.get());
        });
    }

    /** Returns the logged version that all recorded replicas of a nonempty chunk have, or 0 if there is none. */
    public long getVersion(ChunkId chunkId) {
        return readFile(chunkId.fileId(), locations -> locations.getVersion(chunkId.chunkIndex()));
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
        return (int) readFile(fileId, FileLocations::getChunkLimit);
    }

    public long[] listFileIds(int shardIndex) {
        var fileIds = new LongArrayList();
        shards.get(shardIndex).forEach((runNumber, run) -> {
            synchronized (run) {
                run.addFileIds(runNumber, fileIds);
            }
        });
        return fileIds.toLongArray();
    }

    /** Runs {@code visitor} under the run's monitor, if the file has an entry. */
    public void visitFile(long fileId, Consumer<FileLocations> visitor) {
        long runNumber = fileId >>> LocationRun.SHIFT;
        LocationRun run = findRun(runNumber);
        if (run == null) {
            return;
        }
        synchronized (run) {
            FileLocations locations = run.findFile(fileId);
            if (locations != null) {
                visitor.accept(locations);
                run.dropIfObsolete(fileId, locations);
            }
            if (!run.isEmpty()) {
                return;
            }
        }
        getShard(runNumber).computeIfPresent(runNumber, (_, currentRun) -> {
            synchronized (currentRun) {
                return currentRun.isEmpty() ? null : currentRun;
            }
        });
    }

    /** Returns 0 if the file has no entry. */
    private long readFile(long fileId, ToLongFunction<FileLocations> reader) {
        LocationRun run = findRun(fileId >>> LocationRun.SHIFT);
        if (run == null) {
            return 0;
        }
        synchronized (run) {
            FileLocations locations = run.findFile(fileId);
            return locations == null ? 0 : reader.applyAsLong(locations);
        }
    }

    private void createOrUpdateFile(long fileId, Consumer<FileLocations> updater) {
        long runNumber = fileId >>> LocationRun.SHIFT;
        getShard(runNumber).compute(runNumber, (_, currentRun) -> {
            LocationRun run = currentRun == null ? new LocationRun() : currentRun;
            synchronized (run) {
                FileLocations locations = run.getOrCreateFile(fileId);
                updater.accept(locations);
                run.dropIfObsolete(fileId, locations);
                return run.isEmpty() ? null : run;
            }
        });
    }

    /** Returns a run that stays empty if it is removed meanwhile. */
    @Nullable
    LocationRun findRun(long runNumber) {
        return getShard(runNumber).get(runNumber);
    }

    private ConcurrentMap<Long, LocationRun> getShard(long runNumber) {
        return shards.get((int) (HashCommon.murmurHash3(runNumber) & (SHARD_COUNT - 1)));
    }

    long[] getSlotOwners() {
        return slotOwners.get();
    }
}
