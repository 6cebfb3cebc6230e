package io.leasefs.chunkserver.store.log;

import static java.util.Objects.requireNonNull;

import io.leasefs.chunkserver.store.ReplicaHeader;
import io.leasefs.chunkserver.store.ReplicaStore;
import io.leasefs.chunkserver.store.SealedReplica;
import io.leasefs.chunkserver.store.log.CatalogEntry.Sealed;
import io.leasefs.chunkserver.store.log.CatalogEntry.Unsealed;
import io.leasefs.chunkserver.store.packet.AbstractUnsealedReplica;
import io.leasefs.chunkserver.store.packet.PacketIndex;
import io.leasefs.chunkserver.store.packet.PacketReader;
import io.leasefs.chunkserver.wire.HeaderRecord;
import io.leasefs.chunkserver.wire.LogRecord;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.disk.DiskFile;
import io.leasefs.protocol.disk.DiskFullException;
import io.leasefs.protocol.disk.ResourceLimitException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** An unsealed replica whose packets are extents of the shared log. */
final class UnsealedLogReplica extends AbstractUnsealedReplica {
    /** Bounds the memory of a replica that gets many tiny flushes. Its writer continues in its next chunk. */
    private static final int MAX_EXTENT_COUNT = 1 << 17;

    private final LogReplicaStore store;
    private final OpenLog log;
    private final long serialNumber;
    private final boolean isCopy;

    UnsealedLogReplica(LogReplicaStore store, long serialNumber, ReplicaHeader header, boolean isCopy) {
        super(
                store.getLog().loop(),
                store.getLog().attachedDisk(),
                header,
                store.getLog().reader().getTagKey());
        this.store = store;
        this.log = store.getLog();
        this.serialNumber = serialNumber;
        this.isCopy = isCopy;
    }

    static UnsealedLogReplica fromEntry(LogReplicaStore store, Unsealed entry) {
        HeaderRecord record = requireNonNull(entry.header());
        var header = new ReplicaHeader(
                new ChunkId(record.getFileId(), record.getChunkIndex()),
                record.getVersion(),
                record.getPacketEpoch(),
                record.getAttempt(),
                record.getPipelineId(),
                record.getIsFenced());
        return new UnsealedLogReplica(store, entry.serialNumber(), header, false);
    }

    /** Takes the index from the checkpoint, if there is one, and returns the extents that the load must verify. */
    ExtentMap restoreCheckpointedIndex() {
        PacketIndex index = log.catalog().findIndex(serialNumber);
        log.catalog().setIndexSource(serialNumber, this::findIntactIndex);
        if (index == null || index.packetBytes() > getExtents().getSizeBytes()) {
            return getExtents();
        }
        restoreIndex(index);
        return getExtents().skipBytes(index.packetBytes());
    }

    @Override
    public ReplicaStore getStore() {
        return store;
    }

    @Override
    protected <T> T readStoredPackets(PacketRead<T> read) throws IOException {
        return log.reader().readReplica(serialNumber, entry -> {
            try (PacketReader packets = log.reader().openPackets(entry, getChunkId(), getPacketEpoch())) {
                return read.readFrom(packets);
            }
        });
    }

    @Override
    protected CompletableFuture<?> storePackets(long position, List<ByteBuffer> packets, boolean isUrgent) {
        if (getExtents().getCount() >= MAX_EXTENT_COUNT) {
            return CompletableFuture.supplyAsync(() -> 0L, log.loop())
                    .thenCompose(_ -> CompletableFuture.failedFuture(new DiskFullException(
                            "replica of chunk %s has reached %d extents".formatted(getChunkId(), MAX_EXTENT_COUNT))));
        }
        if (position == 0) {
            log.catalog().setIndexSource(serialNumber, this::findIntactIndex);
        }
        store.getDefragmenter().recordAppend((Unsealed) getEntry());
        if (!isCopy) {
            store.getWriteBehind().recordAppend(serialNumber, position, packets);
        }
        return log.writer()
                .writePackets(serialNumber, position, packets, isCopy || !isUrgent)
                .thenRun(() -> store.getWriteBehind().writeBufferedBytes(serialNumber));
    }

    /** A large flush takes twice the share of bulk bytes, but no more, because other flushes wait for its batch. */
    @Override
    protected long getWriteLimitBytes(boolean isUrgent) {
        return (isUrgent && !isCopy ? 2L : 1L) * log.writer().getSliceBytes();
    }

    @Override
    protected void promoteWrite() {
        log.writer().promoteAppend(serialNumber);
    }

    @Override
    protected void recordFlush() {
        if (!isCopy) {
            log.writer().recordFlush();
        }
    }

    @Override
    protected CompletableFuture<?> storeHeader(ReplicaHeader header) {
        return log.writer()
                .writeRecord(LogRecord.newBuilder()
                        .setSerialNumber(serialNumber)
                        .setHeader(HeaderRecord.newBuilder()
                                .setFileId(header.chunkId().fileId())
                                .setChunkIndex(header.chunkId().chunkIndex())
                                .setVersion(header.version())
                                .setPacketEpoch(header.packetEpoch())
                                .setAttempt(header.attempt())
                                .setPipelineId(header.pipelineId())
                                .setIsFenced(header.isFenced())));
    }

    @Override
    protected CompletableFuture<SealedReplica> storeSeal(PacketIndex sealedIndex) {
        return log.indexCommitter()
                .commitIndex(serialNumber, getChunkId(), getVersion(), getPacketEpoch(), getExtents(), sealedIndex)
                .thenApply(_ -> {
                    store.getWriteBehind().recordSeal((Sealed) getEntry(), sealedIndex);
                    store.getDefragmenter().addReplica(getEntry());
                    return log.catalog().getSealedReplica(serialNumber);
                });
    }

    @Override
    protected CompletableFuture<Void> removeStoredReplica() {
        return store.deleteReplica(serialNumber);
    }

    /** Loading the log has synced every segment that needed it. The segment table is not modified meanwhile. */
    @Override
    protected void syncLoadedPackets() throws IOException {
        if (log.catalog().getSegments().hasFailedSync(getExtents().computeFootprint())) {
            throw new IOException("the sync of a segment with its packets failed");
        }
    }

    /**
     * A batch repeats the records of the previous one only after the sync of that. A move proves nothing, because it also
     * copies torn bytes.
     */
    @Override
    protected boolean isSyncProven(long position) throws IOException {
        return log.reader().readReplica(serialNumber, entry -> {
            ExtentMap extents = log.reader().getExtents(entry);
            int index = extents.findExtent(position);
            long address = extents.getAddress(index) + position - extents.getPosition(index);
            try (DiskFile file = log.attachedDisk().disk().openFile(Addresses.getFilePath(address, serialNumber))) {
                BatchFormat.Batch nextBatch =
                        log.format().findNextBatch(new ReadAheadFile(file, LogLoader.READ_BYTES), address);
                return nextBatch != null
                        && nextBatch.table().getPrevious().getRecordsList().stream()
                                .anyMatch(record -> record.hasAppend() && record.getSerialNumber() == serialNumber);
            } catch (ResourceLimitException error) {
                throw error;
            } catch (IOException _) {
                // The unreadable bytes are not those of this replica.
                return false;
            }
        });
    }

    private ExtentMap getExtents() {
        return ((Unsealed) getEntry()).extents();
    }

    private CatalogEntry getEntry() {
        return requireNonNull(log.catalog().findEntry(serialNumber));
    }
}
