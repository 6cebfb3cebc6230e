package io.leasefs.chunkserver.store.log;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.store.log.CatalogEntry.Sealed;
import io.leasefs.chunkserver.wire.MoveRecord;
import io.leasefs.protocol.ChunkId;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;

/**
 * Copies the extents that one replica has in some segments to the end of the log, and then logs their new addresses.
 * Bytes are copied unverified, so damage moves with them and is found where it always is: by a read or a scrub.
 * Appends, a seal and a deletion may happen meanwhile; a record that no longer fits the replica is ignored.
 */
final class ReplicaMover {
    private static final int STEP_BYTES = 1 << 20;

    private final OpenLog log;
    private final CatalogEntry entry;
    private final IntSet sourceSegments;
    private final MoveRecord.Builder move = MoveRecord.newBuilder();

    /** The copies, which nothing else references until the move is logged. */
    private final LongArrayList copyFootprint = new LongArrayList();

    ReplicaMover(OpenLog log, CatalogEntry entry, IntSet sourceSegments) {
        this.log = log;
        this.entry = entry;
        this.sourceSegments = sourceSegments;
    }

    CompletableFuture<Long> moveReplica() {
        CompletableFuture<Long> result;
        if (entry instanceof Sealed sealed) {
            var chunkId = new ChunkId(sealed.seal().getFileId(), sealed.seal().getChunkIndex());
            result = runInBackground(() -> log.reader().getIndex(sealed.seal()))
                    .thenCompose(index -> copyExtents(index.extents(), 0)
                            .thenCompose(_ -> log.indexCommitter()
                                    .commitIndex(
                                            entry.serialNumber(),
                                            chunkId,
                                            sealed.seal().getVersion(),
                                            index.extents().moveExtents(move.build()),
                                            index.packets())));
        } else {
            result = copyExtents(((CatalogEntry.Unsealed) entry).extents(), 0)
                    .thenCompose(
                            _ -> log.writer().writeRecord(entry.createRecord().setMove(move)));
        }
        return result.whenComplete((_, _) -> log.catalog().getSegments().addFootprint(copyFootprint.toLongArray(), -1));
    }

    /** Copies the source extents from {@code startIndex} on, about {@link #STEP_BYTES} at a time. */
    private CompletableFuture<Boolean> copyExtents(ExtentMap extents, int startIndex) {
        ExtentMap selected = ExtentMap.EMPTY;
        int index = startIndex;
        for (; index < extents.getCount() && selected.getSizeBytes() < STEP_BYTES; index++) {
            if (sourceSegments.contains(Addresses.getSegment(extents.getAddress(index)))) {
                selected = selected.appendExtent(extents.getAddress(index), extents.getLength(index));
            }
        }
        if (selected.getCount() == 0) {
            return completedFuture(true);
        }
        ExtentMap step = selected;
        int nextIndex = index;
        return runInBackground(() -> readExtents(step))
                .thenCompose(bytes -> log.writer().writeBlob(bytes, true))
                .thenCompose(address -> {
                    recordCopy(step, address);
                    return copyExtents(extents, nextIndex);
                });
    }

    private void recordCopy(ExtentMap step, long address) {
        for (int index = 0; index < step.getCount(); index++) {
            move.addOldAddresses(step.getAddress(index)).addNewAddresses(address + step.getPosition(index));
        }
        int segment = Addresses.getSegment(address);
        copyFootprint.add(Addresses.createAddress(segment, step.getSizeBytes()));
        log.catalog().getSegments().addLiveBytes(segment, step.getSizeBytes());
    }

    private ByteBuffer readExtents(ExtentMap step) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate((int) step.getSizeBytes());
        try (var reader = new ExtentReader(log.attachedDisk().disk(), step)) {
            reader.readBytes(bytes, 0);
        }
        return bytes.clear();
    }

    private <T> CompletableFuture<T> runInBackground(DiskTasks.Task<T> task) {
        return DiskTasks.submitTask(log.attachedDisk().backgroundExecutor(), log.loop(), task);
    }
}
