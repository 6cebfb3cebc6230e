package io.leasefs.metadata.report;

import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.report.SliceReader;
import io.leasefs.protocol.wire.ReplicaReport;
import io.leasefs.protocol.wire.ReplicaState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Records the slices of several servers in a {@link LocationTable}, in one pass in file id order.
 *
 * <p>One server's replicas lie several memory pages apart in the table, so a slice by itself costs a TLB miss and two
 * cache misses per replica. Merged slices share each run of files, which is loaded into the cache sequentially.
 */
final class SliceMerger {
    private static final int MAX_REPLICAS_PER_LOCK = 256;
    private static final int MIN_SLICES_FOR_PREFETCH = 8;

    private final LocationTable table;

    /** Never read. The store keeps the compiler from removing the loads that fill the cache. */
    @SuppressWarnings("UnusedVariable")
    private long loadSink;

    SliceMerger(LocationTable table) {
        this.table = table;
    }

    /** Records the replicas of each slice, up to its first malformed one. */
    void applySlices(List<SliceCursor> slices) {
        var slicesByRun = new TreeMap<Long, List<SliceCursor>>();
        Consumer<SliceCursor> enqueuer = slice -> slicesByRun
                .computeIfAbsent(LocationTable.getRunStart(slice.reader.getFileId()), _ -> new ArrayList<>())
                .add(slice);
        slices.stream().filter(slice -> slice.reader.readReplica()).forEach(enqueuer);
        while (!slicesByRun.isEmpty()) {
            Map.Entry<Long, List<SliceCursor>> run = slicesByRun.pollFirstEntry();
            long runStart = run.getKey();
            LocationShard shard = table.getShard(runStart);
            if (run.getValue().size() >= MIN_SLICES_FOR_PREFETCH) {
                synchronized (shard) {
                    loadSink = shard.prefetchFiles(runStart, LocationTable.RUN_LENGTH);
                }
            }
            for (SliceCursor slice : run.getValue()) {
                if (applyRun(slice, shard, runStart)) {
                    enqueuer.accept(slice);
                }
            }
        }
    }

    /** Records the current replica and the following ones of its run. Returns whether the slice has more. */
    private boolean applyRun(SliceCursor slice, LocationShard shard, long runStart) {
        SliceReader reader = slice.reader;
        synchronized (shard) {
            long[] slotOwners = table.getSlotOwners();
            for (int count = 0;
                    count < MAX_REPLICAS_PER_LOCK && LocationTable.getRunStart(reader.getFileId()) == runStart;
                    count++) {
                FileLocations locations = shard.findFile(reader.getFileId());
                int chunkIndex = reader.getChunkIndex();
                if (locations == null || !locations.matchesReplica(chunkIndex, reader.getVersion())) {
                    slice.unmatchedReplicas.add(createSealedReport(reader));
                } else if (locations.addReplica(chunkIndex, slice.slot, slotOwners)) {
                    slice.digestChange ^= ChunkId.computeDigest(reader.getFileId(), chunkIndex);
                }
                if (!reader.readReplica()) {
                    return false;
                }
            }
        }
        return true;
    }

    private static ReplicaReport createSealedReport(SliceReader reader) {
        return ReplicaReport.newBuilder()
                .setFileId(reader.getFileId())
                .setChunkIndex(reader.getChunkIndex())
                .setState(ReplicaState.SEALED)
                .setVersion(reader.getVersion())
                .build();
    }
}
