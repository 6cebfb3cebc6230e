package io.leasefs.chunkserver.store.log;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.protobuf.ByteString;
import io.leasefs.chunkserver.store.log.CatalogEntry.Sealed;
import io.leasefs.chunkserver.store.log.CatalogEntry.Unsealed;
import io.leasefs.chunkserver.store.log.LogReader.LoadedIndex;
import io.leasefs.chunkserver.store.packet.PacketIndex;
import io.leasefs.chunkserver.wire.MoveRecord;
import io.leasefs.protocol.ChunkId;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Copies some extents of one replica to the end of the log, in contiguous runs, and then logs their new addresses.
 * Bytes are copied unverified, so damage moves with them and is found where it always is: by a read or a scrub.
 * Appends, a seal, a deletion and another move may happen meanwhile. One thread at a time uses it.
 */
final class ReplicaMover implements ExtentSweep.ExtentConsumer {
    static final int STEP_BYTES = 1 << 20;

    /** Chooses the extents to copy. Any thread may call it. */
    interface ExtentSelector {
        /** Returns a test of the indexes of {@code extents}. */
        IntPredicate selectExtents(ExtentMap extents);
    }

    private final OpenLog log;
    private final CatalogEntry entry;
    private final ExtentMap extents;
    private final @Nullable PacketIndex sealedPackets;
    private final MoveRecord.Builder move = MoveRecord.newBuilder();

    /** The copies, which nothing else references until the move is logged. */
    private final LongArrayList copyFootprint = new LongArrayList();

    /** Grows without copying, and holds no memory between runs. */
    private final ByteString.Output runBytes = ByteString.newOutput();

    private ExtentMap selectedExtents = ExtentMap.EMPTY;
    private int consumedCount;
    private ExtentMap runExtents = ExtentMap.EMPTY;
    private @Nullable IOException readError;

    /** Reads the index of a sealed replica. Blocks. */
    ReplicaMover(OpenLog log, CatalogEntry entry, ExtentSelector selector) throws IOException {
        this.log = log;
        this.entry = entry;
        LoadedIndex sealedIndex = entry instanceof Sealed sealed ? log.reader().getIndex(sealed) : null;
        if (sealedIndex != null && sealedIndex.isRebuilt()) {
            throw new IOException("the index of replica " + entry.serialNumber() + " is damaged");
        }
        this.extents = sealedIndex == null ? log.reader().getExtents(entry) : sealedIndex.extents();
        this.sealedPackets = sealedIndex == null ? null : sealedIndex.packets();
        IntPredicate isSelected = selector.selectExtents(extents);
        for (int index = 0; index < extents.getCount(); index++) {
            if (isSelected.test(index)) {
                selectedExtents = selectedExtents.appendExtent(extents.getAddress(index), extents.getLength(index));
            }
        }
    }

    long getSerialNumber() {
        return entry.serialNumber();
    }

    ExtentMap getSelectedExtents() {
        return selectedExtents;
    }

    int getRunLength() {
        return runBytes.size();
    }

    @Override
    public boolean consumeExtent(ByteBuffer bytes) {
        runExtents = runExtents.appendExtent(selectedExtents.getAddress(consumedCount++), bytes.remaining());
        runBytes.write(bytes.array(), bytes.arrayOffset(), bytes.remaining());
        return true;
    }

    @Override
    public void handleReadError(IOException error) {
        readError = error;
    }

    boolean hasReadAllExtents() {
        return consumedCount == selectedExtents.getCount();
    }

    /** Returns whether {@link #writeRun} is due. */
    boolean isRunComplete() {
        return readError != null || hasReadAllExtents() || getRunLength() >= STEP_BYTES;
    }

    /**
     * Returns whether the replica was deleted, sealed or given another index since this move began. The segments of an
     * old index may be gone, so a new index must never be derived from it. A dedicated file is a
     * replica's last location, so a sealed replica that has one, or is about to, is not moved either.
     */
    boolean isObsolete() {
        return switch (log.catalog().findEntry(entry.serialNumber())) {
            case Sealed current ->
                current.hasDedicatedFile()
                        || log.writeBehindSerialNumbers().contains(entry.serialNumber())
                        || !(entry instanceof Sealed sealed
                                && sealed.seal().getIndexAddress()
                                        == current.seal().getIndexAddress());
            case Unsealed _ -> false;
            case null -> true;
        };
    }

    /**
     * Writes the extents that were consumed since the last call, or fails with the error of a read.
     */
    CompletableFuture<Void> writeRun() {
        if (readError != null) {
            return failedFuture(readError);
        }
        if (runExtents.getCount() == 0) {
            return completedFuture(null);
        }
        ExtentMap step = runExtents;
        List<ByteBuffer> bytes = runBytes.toByteString().asReadOnlyByteBufferList();
        runExtents = ExtentMap.EMPTY;
        runBytes.reset();
        return log.writer().writeBlob(bytes, true).thenAccept(address -> recordCopy(step, address));
    }

    /** Makes the replica use the runs that are written, unless the move is obsolete. Must end every move. */
    CompletableFuture<Long> finishMove() {
        // A sealed replica without a selected extent has only its index in a segment that compaction empties.
        boolean hasChange = !copyFootprint.isEmpty() || (entry instanceof Sealed && selectedExtents.getCount() == 0);
        CompletableFuture<Long> result = hasChange && !isObsolete() ? commitMove() : completedFuture(0L);
        return result.whenComplete((_, _) -> log.catalog().getSegments().addFootprint(copyFootprint.toLongArray(), -1));
    }

    private CompletableFuture<Long> commitMove() {
        if (entry instanceof Sealed sealed) {
            return log.indexCommitter()
                    .commitIndex(
                            entry.serialNumber(),
                            new ChunkId(sealed.seal().getFileId(), sealed.seal().getChunkIndex()),
                            sealed.seal().getVersion(),
                            sealed.seal().getPacketEpoch(),
                            extents.moveExtents(move.build()),
                            requireNonNull(sealedPackets));
        }
        return log.writer().writeRecord(entry.createRecord().setMove(move));
    }

    private void recordCopy(ExtentMap step, long address) {
        for (int index = 0; index < step.getCount(); index++) {
            move.addOldAddresses(step.getAddress(index)).addNewAddresses(address + step.getPosition(index));
        }
        int segment = Addresses.getSegment(address);
        copyFootprint.add(Addresses.createAddress(segment, step.getSizeBytes()));
        log.catalog().getSegments().addLiveBytes(segment, step.getSizeBytes());
    }
}
