package io.leasefs.chunkserver.store.file;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.store.ReplicaHeader;
import io.leasefs.chunkserver.store.ReplicaStore;
import io.leasefs.chunkserver.store.SealedReplica;
import io.leasefs.chunkserver.store.StoredReplica;
import io.leasefs.chunkserver.store.file.ReplicaFileName.Kind;
import io.leasefs.chunkserver.store.journal.Journal;
import io.leasefs.chunkserver.store.journal.JournalExtent;
import io.leasefs.chunkserver.store.journal.ReplayedReplica;
import io.leasefs.chunkserver.store.packet.AbstractUnsealedReplica;
import io.leasefs.chunkserver.store.packet.IndexFooter;
import io.leasefs.chunkserver.store.packet.PacketIndex;
import io.leasefs.chunkserver.store.packet.PacketReader;
import io.leasefs.protocol.Packets;
import io.leasefs.protocol.disk.DiskFile;
import io.leasefs.protocol.disk.DiskFullException;
import io.leasefs.protocol.wire.ReplicaDamage;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file of packets, whose creation, fences and latest packets may still be only in a journal.
 *
 * <p>Invariant: the file's name has the journal's id until the file is complete and synced. So a load knows exactly which replicas a
 * lost journal may have shortened.
 */
final class UnsealedReplicaFile extends AbstractUnsealedReplica {
    private static final Logger LOG = LoggerFactory.getLogger(UnsealedReplicaFile.class);

    /** A writer that has never flushed bypasses the journal with deferred writes of this size. */
    private static final int MIN_BULK_BYTES = 1 << 20;

    /** Exceeds the first flush of the fastest feed. A shorter file costs fewer syncs of a hard disk in the journal. */
    private static final int MIN_BULK_OFFSET = 16 << 20;

    /** A copy is synced at this interval, so that no sync holds the disk for long. A hard disk takes 45 ms, which a flush may wait for. */
    private static final int MAX_UNSYNCED_COPY_BYTES = 4 << 20;

    /** The interval on a disk whose journal is elsewhere, so that only reads wait. */
    private static final int MAX_UNSYNCED_COPY_BYTES_WITHOUT_FLUSHES = 16 << 20;

    /** The seal of a shorter replica takes its sync's time, and little else. */
    private static final int MAX_SHORT_BYTES = 256 << 10;

    final long serialNumber;
    final ReplicaFile file;

    private final FileReplicaStore store;

    /** Orders the operations that change the file or its name. Journal records do not wait for them. */
    private final AsyncSemaphore fileOperations = new AsyncSemaphore(1);

    /** The name that the file should have. The header is the latest durable one. */
    private volatile ReplicaFileName name;

    private @Nullable ReplicaFileName durableName;
    private volatile @Nullable Backlog backlog;
    private boolean isTailLost;
    private long provenBytes;
    private long unsyncedCopyBytes;
    private int pendingHeaderCount;
    private boolean areAppendsStopped;

    /** Whether the {@link SealThrottle} has applied to every write. */
    private boolean isThrottled;

    /** Whether the file is about to lose the journal's id, after which a replay would ignore a fence record. */
    private boolean isDetaching;

    private @Nullable IOException failure;

    /** Open between direct appends if the store had a permit. */
    private volatile @Nullable DiskFile appendFile;

    /** @param storedName the durable name of the file, or null if it does not exist */
    UnsealedReplicaFile(FileReplicaStore store, ReplicaFileName name, @Nullable ReplicaFileName storedName) {
        super(store.loop, store.attachedDisk, name.header(), name.serialNumber());
        this.store = store;
        this.serialNumber = name.serialNumber();
        this.name = name;
        this.durableName = storedName;
        this.file = new ReplicaFile(store.disk, storedName);
    }

    /** Makes a new replica durable with one record. After a failure the replica is not used. */
    CompletableFuture<Void> createInJournal(Journal journal) {
        var newBacklog = new Backlog(store, this, journal, new ReplayedReplica());
        backlog = newBacklog;
        return appendHeader(newBacklog, getHeader(), false).whenComplete((_, error) -> {
            if (error != null) {
                DiskTasks.handleCompletion(store.loop, detachBacklog(), () -> {});
            }
        });
    }

    /** Precedes {@link #startLoad}. {@code journal} is null unless the name has the id of one that the load could open. */
    void attachRecords(@Nullable Journal journal, ReplayedReplica replayed) {
        areAppendsStopped = true;
        isTailLost = name.journalId() != ReplicaFileName.NO_JOURNAL
                && (journal == null || journal.mayHaveLostEnd(serialNumber, replayed.getExtents()));
        provenBytes = replayed.getSyncedBytes();
        backlog = journal == null ? null : new Backlog(store, this, journal, replayed);
    }

    /** Adds this replica to {@code inventory}. Its load stays pending unless it needs no I/O. */
    CompletableFuture<Void> startLoad(List<StoredReplica> inventory) {
        Backlog current = backlog;
        if (!file.isCreated() && (current == null || current.tail.findFirstExtent() == null)) {
            return loadInto(inventory);
        }
        deferLoad();
        store.pendingLoadCount++;
        inventory.add(this);
        return completedFuture(null);
    }

    @Override
    public CompletableFuture<Void> completeLoad(BooleanSupplier isAwaited) {
        return store.prefetchEnd
                .thenCompose(_ -> super.completeLoad(isAwaited))
                .thenRun(() -> store.pendingLoadCount--);
    }

    @Override
    public ReplicaStore getStore() {
        return store;
    }

    boolean hasPackets() {
        return isLoadPending() || getDurable().getEndOffset() > 0;
    }

    /** Returns whether destaging may start. After lost records, the name that it gives the file depends on the result of the load. */
    boolean isIdle() {
        Backlog current = backlog;
        boolean needsLoad = current != null && current.journal.hasLostRecords();
        return fileOperations.isIdle() && (!isLoadPending() || (store.prefetchEnd.isDone() && !needsLoad));
    }

    /** Returns whether more packets may follow. Otherwise a seal or a deletion usually follows within a second. */
    boolean acceptsAppends() {
        return !areAppendsStopped;
    }

    /** Returns whether {@link #syncBacklog} would release a record or the journal. */
    boolean needsDestaging() {
        Backlog current = backlog;
        return current != null && (isTailComplete(current) || current.getRetainedAddress() != Journal.NO_ADDRESS);
    }

    /** Makes the replica refuse further packets, fences and seals. Its backlog is still destaged. */
    void failReplica(IOException cause) {
        failure = cause;
        markFailed();
    }

    boolean areIntactPackets(long position, ByteBuf packets) {
        return verifyStoredPackets(position, packets);
    }

    /** Creates the file if it does not exist. Only an operation on the file calls it. Blocks. */
    void createFile() throws IOException {
        if (!file.isCreated()) {
            file.storeName(name);
        }
    }

    /** Precedes the task that calls {@link #createFile}. */
    void announceCreation() {
        if (!file.isCreated()) {
            file.announceChange(name);
        }
    }

    CompletableFuture<Void> writeStep() {
        return runFileOperation(() -> backlog == null ? completedFuture(null) : backlog.writeStep());
    }

    /** Returns whether the replica can leave its oldest record without the data disk. A repeated header must not follow a newer one. */
    boolean mayRepeatHeader() {
        Backlog current = requireNonNull(backlog);
        return !current.journal.isFailed()
                && current.tail.findFirstExtent() == null
                && (!areAppendsStopped || (!file.isCreated() && !isDetaching && pendingHeaderCount == 0));
    }

    /** A reserved replica repeats its header instead, also after its stream has ended, because a deletion then follows. */
    CompletableFuture<Void> releaseOldestRecords() {
        Backlog current = requireNonNull(backlog);
        return !mayRepeatHeader()
                ? syncBacklog(() -> {})
                : runFileOperation(() -> appendHeader(current, name.header(), true)
                        .exceptionallyCompose(_ -> syncRecords(current, () -> {})));
    }

    /**
     * Makes the file hold the journal's present records durably, and leaves the journal if no more packets can follow.
     *
     * @param syncListener runs when only the directory's sync remains
     */
    CompletableFuture<Void> syncBacklog(Runnable syncListener) {
        return runFileOperation(() -> backlog == null ? completedFuture(null) : syncRecords(backlog, syncListener));
    }

    @Override
    protected <T> T readStoredPackets(PacketRead<T> read) throws IOException {
        Backlog current = backlog;
        try (PacketReader reader =
                store.openReader(current == null ? file::openFile : current.tail::openBytes, this, serialNumber)) {
            return read.readFrom(reader);
        }
    }

    @Override
    protected @Nullable Executor findReadExecutor(long endPosition) {
        Backlog current = backlog;
        JournalExtent extent = current == null ? null : current.tail.findFirstExtent();
        return current != null && extent != null && current.journal.isExternal() && extent.position() < endPosition
                ? current.journal.getReadExecutor()
                : null;
    }

    /** On the journal's threads, a scan of the file bypasses the disk's scheduler, and destaging needs those threads too. */
    @Override
    protected <T> CompletableFuture<T> runScan(Supplier<CompletableFuture<T>> scan) {
        return file.isCreated() && findReadExecutor(Long.MAX_VALUE) != null
                ? store.destager.scanPermits.runOperation(1, scan)
                : scan.get();
    }

    @Override
    protected long getWriteLimitBytes(boolean isUrgent) {
        Backlog current = backlog;
        if (current == null) {
            return name.kind() == Kind.TEMPORARY ? getMaxUnsyncedCopyBytes() / 2 : Long.MAX_VALUE;
        }
        return !bypassesJournal(isUrgent, getDurable().getEndOffset())
                ? current.journal.getWriteLimitBytes(getShare())
                : 2 * Destager.getStepBytes(current.journal);
    }

    @Override
    protected CompletableFuture<?> storePackets(long position, List<ByteBuffer> packets, boolean isUrgent) {
        isThrottled = (position == 0 || isThrottled) && SealThrottle.isThrottled(getShare());
        if (position > 0 || !isThrottled) {
            return writePackets(position, packets, isUrgent);
        }
        return store.sealThrottle.waitForTurn(getShare()).thenCompose(_ -> writePackets(0, packets, isWriteUrgent()));
    }

    private CompletableFuture<?> writePackets(long position, List<ByteBuffer> packets, boolean isUrgent) {
        IOException cause = failure;
        if (cause != null) {
            return CompletableFuture.runAsync(() -> {}, store.loop).thenCompose(_ -> failedFuture(cause));
        }
        long byteCount = packets.stream().mapToLong(ByteBuffer::remaining).sum();
        if (name.kind() == Kind.TEMPORARY) {
            return appendToCopy(position, byteCount, packets);
        }
        boolean isBulk = byteCount >= MIN_BULK_BYTES && startsLikeBulk(packets, isUrgent);
        // Version 1 has no tags, so only the offset of an earlier packet tells a new packet from one of an earlier
        // pass.
        boolean needsAnchor = position == 0 && getPacketEpoch() == Packets.NO_EPOCH;
        Backlog current = backlog;
        return current == null || isBulk || needsAnchor || byteCount > current.journal.getMaxAppendBytes()
                ? appendDirectly(position, packets, isBulk)
                : current.appendPackets(position, (int) byteCount, packets, isUrgent);
    }

    @Override
    protected void promoteWrite() {
        Backlog current = backlog;
        if (current != null) {
            current.journal.promotePackets(serialNumber);
        }
    }

    @Override
    protected void cancelWrite() {
        store.sealThrottle.cancelWait(getShare());
        Backlog current = backlog;
        if (current != null) {
            current.journal.cancelPackets(getShare());
        }
    }

    /** After a read error only a write to the data disk shows that the disk works. */
    @Override
    protected CompletableFuture<?> storeHeader(ReplicaHeader newHeader) {
        Backlog current = backlog;
        ReplicaDamage damage = getDamage();
        return current == null || isDetaching || (damage != null && damage.getHasReadError())
                ? storeHeaderInName(newHeader)
                : appendHeader(current, newHeader, true).exceptionallyCompose(_ -> storeHeaderInName(newHeader));
    }

    /** The short replicas of a burst yield to the feeds' steps and to flushes, and their syncs share a commit of the file system. */
    @Override
    protected CompletableFuture<SealedReplica> storeSeal(PacketIndex sealedIndex) {
        boolean isShort = sealedIndex.packetBytes() < MAX_SHORT_BYTES;
        file.announceChange(new ReplicaFileName(Kind.SEALED, serialNumber, getHeader()));
        announceCreation();
        CompletableFuture<SealedReplica> seal = runFileOperation(() -> (isShort
                        ? store.shortSealPermits.runOperation(1, () -> writeSeal(sealedIndex, true))
                        : writeSeal(sealedIndex, false))
                .thenCompose(_ -> store.directorySyncer.syncDirectoryLater())
                .thenApply(_ -> {
                    DiskTasks.handleCompletion(store.loop, detachBacklog(), () -> {});
                    return new SealedReplicaFile(store, name);
                }));
        return isThrottled ? store.sealThrottle.trackSeal(seal) : seal;
    }

    /** The file goes first: without its records it would be a short replica that looks complete. */
    @Override
    protected CompletableFuture<Void> removeStoredReplica() {
        file.announceRemoval();
        return runFileOperation(() -> (file.isCreated()
                        ? store.changeDirectory(file::deleteFile)
                        : CompletableFuture.<Void>completedFuture(null))
                .thenCompose(_ -> CompletableFuture.allOf(detachBacklog(), store.waitForReleases())));
    }

    /** The previous process may have ended between a failed sync and its truncation. */
    @Override
    protected void prepareLoad() throws IOException {
        if (file.isCreated()) {
            file.dropCleanPages();
        }
    }

    @Override
    protected void syncLoadedPackets() throws IOException {
        if (file.isCreated()) {
            file.syncFile();
        }
        // Only one sync reports a failed write of the earlier process, and destaging may have made it.
        if (file.hasFailedSync()) {
            throw new IOException("an earlier sync of the file has failed");
        }
    }

    @Override
    protected boolean isSyncProven(long position) {
        return position < provenBytes;
    }

    @Override
    protected boolean isTailLost() {
        return isTailLost;
    }

    @Override
    protected void releaseAppendResources() {
        areAppendsStopped = true;
        DiskFile openFile = appendFile;
        if (openFile != null) {
            appendFile = null;
            // An aborted append may still use the file. This task is then aborted too, and the volume closes the file.
            DiskTasks.handleResult(
                    store.loop,
                    DiskTasks.submitAction(store.attachedDisk.backgroundExecutor(), store.loop, () -> {
                        closeFile(openFile);
                        store.openFilePermits.release();
                    }),
                    _ -> {},
                    _ -> {});
        }
    }

    private <T extends @Nullable Object> CompletableFuture<T> runFileOperation(
            Supplier<CompletableFuture<T>> operation) {
        return fileOperations.runOperation(1, operation);
    }

    /** An idle stream does not notice that its journal has failed, and must not keep that journal from being deleted. */
    private boolean isTailComplete(Backlog current) {
        return areAppendsStopped || current.journal.isStopped();
    }

    private boolean hasFlushed() {
        return getDurable().getFlushPoint() > 0 || getAcknowledgedFlushPoint() > 0;
    }

    /** Returns whether a long write at file offset {@code offset} should go to the file directly. */
    private boolean bypassesJournal(boolean isUrgent, long offset) {
        Backlog current = backlog;
        if (getShare().isBulk() && current != null && !current.journal.isExternal()) {
            // The journal would write the bytes twice to this disk, and keep it busy with batches.
            return offset >= MIN_BULK_OFFSET || current.journal.hasFeeds();
        }
        return offset >= MIN_BULK_OFFSET && !isUrgent && !hasFlushed();
    }

    /** Also considers whether the first packet states a flush to an earlier chunk. */
    private boolean startsLikeBulk(List<ByteBuffer> packets, boolean isUrgent) {
        ByteBuf bytes = Unpooled.wrappedBuffer(packets.toArray(ByteBuffer[]::new));
        return bypassesJournal(
                isUrgent || Packets.getAcknowledgedFlushPoint(bytes, 0) > 0, Packets.getStartOffset(bytes, 0));
    }

    private ReplicaFileName createName(ReplicaHeader header) {
        return new ReplicaFileName(header.isFenced() ? Kind.FENCED : Kind.OPEN, serialNumber, header)
                .withJournal(name.journalId());
    }

    private CompletableFuture<Void> appendHeader(Backlog current, ReplicaHeader header, boolean mayUseReserve) {
        pendingHeaderCount++;
        return current.appendHeader(header, mayUseReserve).whenComplete((_, error) -> {
            pendingHeaderCount--;
            if (error == null) {
                name = createName(header);
            }
        });
    }

    private CompletableFuture<Void> storeHeaderInName(ReplicaHeader header) {
        store.directorySyncer.expediteRequests();
        return runFileOperation(() -> {
            ReplicaFileName newName = createName(header);
            boolean isCopy = name.kind() == Kind.TEMPORARY;
            boolean needsSync = isCopy || durableName == null;
            Executor executor = isCopy ? store.attachedDisk.backgroundExecutor() : store.attachedDisk.writeExecutor();
            return DiskTasks.submitAction(executor, store.loop, () -> {
                        if (needsSync) {
                            createFile();
                            file.syncFile();
                        }
                        file.storeName(newName);
                        name = newName;
                    })
                    .whenComplete((_, error) -> {
                        Backlog current = backlog;
                        if (error != null && current != null) {
                            current.discardWrittenSteps();
                        }
                    })
                    .thenCompose(_ -> store.directorySyncer.syncDirectory())
                    .thenRun(() -> durableName = newName);
        });
    }

    private CompletableFuture<Void> syncRecords(Backlog current, Runnable syncListener) {
        long endPosition = current.tail.getEndPosition();
        boolean isComplete = isTailComplete(current);
        return current.syncSteps(endPosition).thenCompose(_ -> {
            syncListener.run();
            isDetaching = isComplete && pendingHeaderCount == 0;
            // Without the journal's id, a load could take the gap of a lost record for an interrupted write.
            boolean mayLackRecords = isTailLost || (current.journal.hasLostRecords() && getDamage() != null);
            if (isDetaching && !mayLackRecords) {
                name = name.withJournal(
                        current.hasDamagedExtent() ? ReplicaFileName.LOST_JOURNAL : ReplicaFileName.NO_JOURNAL);
            }
            long headerAddress = current.getHeaderAddress();
            return storeName(false).thenRun(() -> {
                current.releaseRecords(endPosition, headerAddress);
                if (isDetaching) {
                    DiskTasks.handleCompletion(store.loop, detachBacklog(), () -> {});
                }
            });
        });
    }

    /** Makes the present name durable. The file must have been synced since its creation, or a directory's sync may omit its inode. */
    private CompletableFuture<Void> storeName(boolean isUrgent) {
        ReplicaFileName newName = name;
        if (newName.equals(durableName)) {
            return completedFuture(null);
        }
        if (!file.hasName(newName)) {
            file.announceChange(newName);
        }
        CompletableFuture<Void> rename = file.hasName(newName)
                ? completedFuture(null)
                : DiskTasks.submitAction(
                        store.attachedDisk.destageExecutor(), store.loop, () -> file.storeName(newName));
        return rename.thenCompose(_ ->
                        isUrgent ? store.directorySyncer.syncDirectory() : store.directorySyncer.syncDirectoryLater())
                .thenRun(() -> durableName = newName);
    }

    private CompletableFuture<Void> detachBacklog() {
        Backlog current = backlog;
        backlog = null;
        return current == null ? completedFuture(null) : current.detachBacklog();
    }

    /** Bypasses the journal. Its earlier extents go first, so that the file has no gap. */
    private CompletableFuture<Void> appendDirectly(long position, List<ByteBuffer> packets, boolean isBulk) {
        Executor executor = isBulk ? store.attachedDisk.backgroundExecutor() : store.attachedDisk.writeExecutor();
        store.directorySyncer.expediteRequests();
        getShare().setQueued(isBulk && !getShare().isExempt(), store.loop.getNanoTime());
        return runFileOperation(() -> {
            Backlog current = backlog;
            CompletableFuture<Void> earlierWrites = current == null || current.tail.findFirstExtent() == null
                    ? completedFuture(null)
                    : current.syncSteps(position);
            long headerAddress = current == null ? Journal.NO_ADDRESS : current.getHeaderAddress();
            return earlierWrites
                    .thenCompose(
                            _ -> DiskTasks.submitAction(executor, store.loop, () -> appendDurably(position, packets)))
                    .thenCompose(_ -> storeName(true))
                    .thenRun(() -> {
                        getShare().setQueued(false, store.loop.getNanoTime());
                        if (current != null) {
                            current.releaseRecords(position, headerAddress);
                        }
                    });
        });
    }

    private void appendDurably(long position, List<ByteBuffer> packets) throws IOException {
        createFile();
        DiskFile openFile = appendFile;
        if (openFile == null) {
            openFile = file.openFile();
            appendFile = store.openFilePermits.tryAcquire() ? openFile : null;
        }
        try {
            openFile.appendDurably(position, packets.toArray(ByteBuffer[]::new));
        } finally {
            if (appendFile == null) {
                closeFile(openFile);
            }
        }
    }

    private int getMaxUnsyncedCopyBytes() {
        Journal journal = store.journals.findActiveJournal();
        return journal != null && journal.isExternal()
                ? MAX_UNSYNCED_COPY_BYTES_WITHOUT_FLUSHES
                : MAX_UNSYNCED_COPY_BYTES;
    }

    private CompletableFuture<Void> appendToCopy(long position, long byteCount, List<ByteBuffer> packets) {
        unsyncedCopyBytes += byteCount;
        boolean needsSync = unsyncedCopyBytes >= getMaxUnsyncedCopyBytes();
        unsyncedCopyBytes = needsSync ? 0 : unsyncedCopyBytes;
        return DiskTasks.submitAction(store.attachedDisk.backgroundExecutor(), store.loop, () -> {
            file.writeBytes(position, position + byteCount, packets, false);
            if (needsSync) {
                file.syncFile();
            }
        });
    }

    private CompletableFuture<Void> writeSeal(PacketIndex sealedIndex, boolean isShort) {
        Backlog current = backlog;
        var hasFooter = new AtomicBoolean();
        DiskTasks.Action write = () -> {
            if (current != null) {
                current.checkExtentsIntact();
            }
            hasFooter.set(tryWriteFooter(sealedIndex));
            file.startWriteback();
        };
        DiskTasks.Action install = () -> {
            try (DiskFile openFile = file.openFile()) {
                // This writes nothing, but removes the footer after a failed sync.
                openFile.appendDurably(sealedIndex.packetBytes());
            }
            var sealedName = new ReplicaFileName(
                    Kind.SEALED, serialNumber, getHeader(), hasFooter.get() ? null : sealedIndex.extent());
            store.spareSpace.runWrite(0, () -> file.storeName(sealedName));
            name = sealedName;
        };
        if (current == null) {
            return DiskTasks.submitAction(store.attachedDisk.backgroundExecutor(), store.loop, () -> {
                write.run();
                install.run();
            });
        }
        long retainedBytes = current.journal.getEndAddress() - current.getRetainedAddress();
        Executor executor = isShort && retainedBytes < current.journal.getSizeBytes() / 4
                ? store.attachedDisk.backgroundExecutor()
                : store.attachedDisk.destageExecutor();
        return current.writeSteps(sealedIndex.packetBytes(), write)
                .thenCompose(_ -> DiskTasks.submitAction(executor, store.loop, install))
                .whenComplete((_, error) -> {
                    if (error != null) {
                        current.discardWrittenSteps();
                    }
                });
    }

    /** Returns false if the disk is full. The file then ends with its last packet. */
    private boolean tryWriteFooter(PacketIndex sealedIndex) throws IOException {
        try (DiskFile openFile = file.openFile()) {
            openFile.truncate(sealedIndex.packetBytes());
            try {
                openFile.writeBytes(
                        sealedIndex.packetBytes(), IndexFooter.encodeFooter(getChunkId(), getVersion(), sealedIndex));
                return true;
            } catch (IOException e) {
                openFile.truncate(sealedIndex.packetBytes());
                if (e instanceof DiskFullException) {
                    return false;
                }
                throw e;
            }
        }
    }

    /** Everything acknowledged is already synced, so a failure loses nothing. */
    private void closeFile(DiskFile openFile) {
        try {
            openFile.close();
        } catch (IOException e) {
            LOG.warn("Cannot close the replica file of chunk {}: {}", getChunkId(), e.toString());
        }
    }
}
