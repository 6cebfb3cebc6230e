package io.leasefs.chunkserver.store.migration;

import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.store.ReplicaHeader;
import io.leasefs.chunkserver.store.ReplicaStore;
import io.leasefs.chunkserver.store.SealedBounds;
import io.leasefs.chunkserver.store.SealedReplica;
import io.leasefs.chunkserver.store.StoredReplica;
import io.leasefs.chunkserver.store.file.ReplicaFileImport;
import io.leasefs.chunkserver.store.migration.CatalogEntry.Unsealed;
import io.leasefs.chunkserver.store.migration.LogReader.LoadedIndex;
import io.leasefs.chunkserver.store.packet.AbstractUnsealedReplica;
import io.leasefs.chunkserver.store.packet.PacketIndex;
import io.leasefs.chunkserver.store.packet.PacketReader;
import io.leasefs.protocol.disk.DiskFile;
import io.leasefs.protocol.disk.ResourceLimitException;
import io.leasefs.protocol.wire.ReplicaDamage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** An unsealed replica of the log. It takes no packets. Its changes are markers, or after its migration renames of its file. */
final class UnsealedLogReplica extends AbstractUnsealedReplica implements LogReplica {
    private final MigratingStore store;
    private final Unsealed entry;
    private final BatchFormat format;
    private final boolean hasFailedSync;

    /** Guarded by this object's monitor, which only disk tasks take, so that no open falls within a rename. */
    private String path;

    /** 0 until the file is installed. */
    private volatile long fileSerialNumber;

    UnsealedLogReplica(
            MigratingStore store, Unsealed entry, ReplicaHeader header, BatchFormat format, boolean hasFailedSync) {
        super(store.loop, store.attachedDisk, header, 0);
        this.store = store;
        this.entry = entry;
        this.format = format;
        this.hasFailedSync = hasFailedSync;
        this.path = ReplicaFileImport.getPendingPath(entry.serialNumber());
    }

    /** Takes the index from the checkpoint, if there is one, and returns the extents that the load must verify. */
    ExtentMap restoreCheckpointedIndex(@Nullable PacketIndex index) {
        if (index == null || index.packetBytes() > entry.extents().getSizeBytes()) {
            return entry.extents();
        }
        restoreIndex(index);
        return entry.extents().skipBytes(index.packetBytes());
    }

    @Override
    public ReplicaStore getStore() {
        return store;
    }

    @Override
    public long getSerialNumber() {
        return entry.serialNumber();
    }

    @Override
    public StoredReplica asStoredReplica() {
        return this;
    }

    @Override
    public CatalogEntry createEntry() {
        return entry;
    }

    @Override
    public ExtentMap readExtents(boolean skipsErrors) {
        return entry.extents();
    }

    /** A replica file does not record which bytes were synced, so a recovery would take their damage for an interrupted write. */
    @Override
    public boolean isInstallable() {
        ReplicaDamage damage = getDamage();
        return damage == null
                || (damage.getTail() != ReplicaDamage.Tail.DAMAGED
                        && damage.getUnsyncedHoleCount() == damage.getLaterExtentsCount());
    }

    @Override
    public void installFile(long newSerialNumber, boolean skipsErrors) throws IOException {
        if (!isInstalled()) {
            renameFile(newSerialNumber, getHeader());
            fileSerialNumber = newSerialNumber;
        }
    }

    @Override
    public boolean isInstalled() {
        return fileSerialNumber != 0;
    }

    @Override
    protected <T> T readStoredPackets(PacketRead<T> read) throws IOException {
        try (PacketReader packets = store.reader.openPackets(entry, entry.extents(), this::openFile)) {
            return read.readFrom(packets);
        }
    }

    @Override
    protected CompletableFuture<?> storePackets(long position, List<ByteBuffer> packets, boolean isUrgent) {
        throw new IllegalStateException("a loaded replica of chunk " + getChunkId() + " accepts no appends");
    }

    @Override
    protected CompletableFuture<?> storeHeader(ReplicaHeader header) {
        return store.runExclusively(
                getSerialNumber(),
                () -> isInstalled()
                        ? store.changeFiles(
                                store.attachedDisk.writeExecutor(), () -> renameFile(fileSerialNumber, header))
                        : store.markers.markFenced(getSerialNumber(), header.version()));
    }

    @Override
    protected CompletableFuture<SealedReplica> storeSeal(PacketIndex index) {
        return store.runExclusively(getSerialNumber(), () -> isInstalled() ? sealFile(index) : markSealed(index));
    }

    @Override
    protected CompletableFuture<Void> removeStoredReplica() {
        return store.runExclusively(
                getSerialNumber(),
                () -> isInstalled()
                        ? store.changeFiles(store.attachedDisk.backgroundExecutor(), this::deleteFile)
                        : store.removeReplica(this));
    }

    /** Loading the log has synced every segment that needed it. */
    @Override
    protected void syncLoadedPackets() throws IOException {
        if (hasFailedSync) {
            throw new IOException("the sync of a segment with its packets failed");
        }
    }

    /**
     * A batch repeats the records of the previous one only after the sync of that. A move proves nothing, because it also
     * copies torn bytes. Once the migration has deleted the segment, the bytes count as synced, which can only cost a wait.
     */
    @Override
    protected boolean isSyncProven(long position) throws IOException {
        long address = entry.extents().findAddress(position);
        try (DiskFile file = store.attachedDisk.disk().openFile(Addresses.getFilePath(address, getSerialNumber()))) {
            BatchFormat.Batch nextBatch = format.findNextBatch(new ReadAheadFile(file, LogLoader.READ_BYTES), address);
            return nextBatch != null
                    && nextBatch.table().getPrevious().getRecordsList().stream()
                            .anyMatch(record -> record.hasAppend() && record.getSerialNumber() == getSerialNumber());
        } catch (ResourceLimitException error) {
            throw error;
        } catch (NoSuchFileException _) {
            return true;
        } catch (IOException _) {
            // The unreadable bytes are not those of this replica.
            return false;
        }
    }

    private CompletableFuture<SealedReplica> markSealed(PacketIndex index) {
        return store.markers.markSealed(getSerialNumber(), index.extent()).thenApply(_ -> {
            var sealed = new SealedLogReplica(store, entry, getVersion(), index.extent());
            store.reader.indexCache.put(
                    getSerialNumber(),
                    new LoadedIndex(entry.extents(), index, SealedBounds.fromStoredExtent(index.extent()), false));
            store.replicas.putValue(sealed);
            return sealed;
        });
    }

    private CompletableFuture<SealedReplica> sealFile(PacketIndex index) {
        return DiskTasks.submitTask(store.attachedDisk.backgroundExecutor(), store.loop, () -> {
                    synchronized (this) {
                        store.fileImport.writeFooter(path, getHeader(), index);
                        SealedReplica sealed =
                                store.fileImport.installSealedFile(path, fileSerialNumber, getHeader(), false);
                        path = ReplicaFileImport.getSealedPath(fileSerialNumber, getHeader());
                        return sealed;
                    }
                })
                .thenCompose(file -> store.fileImport.syncDirectory().thenApply(_ -> file));
    }

    private synchronized DiskFile openFile() throws IOException {
        return store.attachedDisk.disk().openFile(path);
    }

    private synchronized void renameFile(long serialNumber, ReplicaHeader header) throws IOException {
        path = store.fileImport.installUnsealedFile(path, serialNumber, header);
    }

    private synchronized void deleteFile() throws IOException {
        store.attachedDisk.disk().deleteFile(path);
    }
}
