package io.leasefs.chunkserver.store.file;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.disk.TaskAbortedException;
import io.leasefs.chunkserver.store.DamagedReplicaException;
import io.leasefs.chunkserver.store.ReplicaHeader;
import io.leasefs.chunkserver.store.ReplicaStore;
import io.leasefs.chunkserver.store.journal.Journal;
import io.leasefs.chunkserver.store.journal.JournalExtent;
import io.leasefs.chunkserver.store.journal.ReplayedReplica;
import io.leasefs.protocol.disk.Disk;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * What a journal holds of one replica, and the steps that copy it to the replica's file. Confined to the store's loop.
 *
 * <p>Invariant: a record is retained until the file has been synced after its bytes were written, and the directory after the file got
 * its name. A failed write or sync therefore loses nothing, and the next attempt writes all retained bytes again.
 */
final class Backlog implements Journal.Client {
    /** Unreadable extents that fill the journal for this long count as lost. */
    private static final Duration MAX_BLOCKING_ERROR_DURATION = Duration.ofMinutes(1);

    final UnsealedReplicaFile replica;
    final Journal journal;
    final JournalTail tail;

    /** The time of the oldest retained record, or of the load. */
    long retainedNanoTime;

    private final FileReplicaStore store;
    private final ExtentCache cache;
    private long headerAddress;

    /** The file has the extents below this position, but may not be synced. */
    private long writtenPosition;

    private @Nullable Long readErrorNanoTime;
    private volatile boolean hasDamagedExtent;

    Backlog(FileReplicaStore store, UnsealedReplicaFile replica, Journal journal, ReplayedReplica replayed) {
        this.store = store;
        this.replica = replica;
        this.journal = journal;
        this.tail = new JournalTail(journal, replica.file, replayed.getExtents());
        this.cache = new ExtentCache(store.destager.cacheBudget);
        this.headerAddress = replayed.getHeaderAddress();
        this.retainedNanoTime = store.loop.getNanoTime();
        journal.addClient(this);
        store.destager.addBacklog(this);
    }

    @Override
    public long getRetainedAddress() {
        JournalExtent extent = tail.findFirstExtent();
        return extent == null ? headerAddress : Math.min(headerAddress, extent.batchAddress());
    }

    @Override
    public Journal.Retention describeRetention() {
        long unwrittenBytes = getUnwrittenBytes();
        return new Journal.Retention(
                getRetainedAddress(),
                !replica.mayRepeatHeader(),
                unwrittenBytes,
                unwrittenBytes - unwrittenBytes % Destager.getStepBytes(journal),
                replica.getShare().isAdmitted() ? replica.getShare().getBytesPerSecond() : 0,
                replica.getShare().yieldsToFeeds(),
                !replica.acceptsAppends() && !replica.isIdle());
    }

    @Override
    public void onJournalFailure(IOException cause) {
        replica.failReplica(cause);
    }

    long getHeaderAddress() {
        return headerAddress;
    }

    long getUnwrittenBytes() {
        JournalExtent extent = tail.findFirstExtent();
        return extent == null ? 0 : Math.max(0, tail.getEndPosition() - Math.max(writtenPosition, extent.position()));
    }

    CompletableFuture<Void> appendHeader(ReplicaHeader header, boolean mayUseReserve) {
        return journal.appendHeader(replica.serialNumber, header, mayUseReserve).thenAccept(address -> {
            recordRetention();
            headerAddress = address;
        });
    }

    CompletableFuture<Void> appendPackets(long position, int lengthBytes, List<ByteBuffer> packets, boolean isUrgent) {
        boolean addsSync = tail.findFirstExtent() == null;
        return journal.appendPackets(
                        replica.serialNumber, position, lengthBytes, packets, replica.getShare(), isUrgent, addsSync)
                .thenAccept(extent -> {
                    recordRetention();
                    tail.addExtent(extent);
                    if (!journal.isExternal()) {
                        cache.addExtent(extent, packets);
                    }
                    store.destager.handleAppend(this);
                });
    }

    /** Writes the whole blocks of one step, without a sync. */
    CompletableFuture<Void> writeStep() {
        List<JournalExtent> extents = listStepExtents();
        if (extents.isEmpty()) {
            return completedFuture(null);
        }
        long startPosition = Math.max(writtenPosition, extents.getFirst().position());
        long endPosition = extents.getLast().getEndPosition();
        // A flush may wait for the step. The rest of its last extent costs the next step no second read.
        if (cache.findCopy(extents.getLast()) != null) {
            endPosition = Math.min(endPosition, startPosition + Destager.getStepBytes(journal));
        }
        long blockEndPosition = endPosition / Disk.BLOCK_BYTES * Disk.BLOCK_BYTES;
        return copyExtents(extents, blockEndPosition > startPosition ? blockEndPosition : endPosition, () -> {}, false);
    }

    /** Writes all bytes below {@code endPosition}, and runs {@code lastAction} in the task of the last write. A sync must follow. */
    CompletableFuture<Void> writeSteps(long endPosition, DiskTasks.Action lastAction) {
        return writeSteps(endPosition, lastAction, false);
    }

    /** Writes all bytes below {@code endPosition}, and syncs the file. */
    CompletableFuture<Void> syncSteps(long endPosition) {
        return writeSteps(endPosition, replica.file::syncFile, true);
    }

    /** Follows a failed sync of the file, which may have dropped the unsynced steps. */
    void discardWrittenSteps() {
        writtenPosition = 0;
    }

    boolean hasDamagedExtent() {
        return hasDamagedExtent;
    }

    /** Throws if a step has copied packets that failed their checksums in the journal. Any thread may call it. */
    void checkExtentsIntact() throws DamagedReplicaException {
        if (hasDamagedExtent) {
            throw new DamagedReplicaException("the journal has damaged packets of chunk " + replica.getChunkId(), null);
        }
    }

    /** Follows the syncs of the file up to {@code endPosition}, and of a name that has the header at {@code storedHeaderAddress}. */
    void releaseRecords(long endPosition, long storedHeaderAddress) {
        tail.removeExtents(endPosition);
        if (headerAddress == storedHeaderAddress) {
            headerAddress = Journal.NO_ADDRESS;
        }
        retainedNanoTime = store.loop.getNanoTime();
    }

    /** Ends the replica's use of the journal. The result never fails, and completes once a replay would ignore the replica. */
    CompletableFuture<Void> detachBacklog() {
        tail.removeExtents(Long.MAX_VALUE);
        cache.removeExtents(Long.MAX_VALUE);
        store.destager.removeBacklog(this);
        journal.removeClient(this);
        return store.recordRelease(journal.appendRelease(replica.serialNumber));
    }

    private void recordRetention() {
        if (getRetainedAddress() == Journal.NO_ADDRESS) {
            retainedNanoTime = store.loop.getNanoTime();
        }
    }

    private CompletableFuture<Void> writeSteps(long endPosition, DiskTasks.Action lastAction, boolean isSync) {
        List<JournalExtent> extents = writtenPosition < endPosition ? listStepExtents() : List.of();
        long stepEndPosition =
                extents.isEmpty() ? writtenPosition : extents.getLast().getEndPosition();
        return extents.isEmpty() || stepEndPosition >= endPosition
                ? copyExtents(extents, stepEndPosition, lastAction, isSync)
                : writeStep().thenCompose(_ -> writeSteps(endPosition, lastAction, isSync));
    }

    private List<JournalExtent> listStepExtents() {
        return tail.listGaplessExtents(writtenPosition, Destager.getStepBytes(journal));
    }

    /** A hung journal device must not hold a slot of the data disk's scheduler, so its reads are a task of their own. */
    private CompletableFuture<Void> copyExtents(
            List<JournalExtent> extents, long endPosition, DiskTasks.Action lastAction, boolean isSync) {
        long startPosition = extents.isEmpty()
                ? endPosition
                : Math.max(writtenPosition, extents.getFirst().position());
        int weight = Destager.computeWeight(journal, endPosition - startPosition);
        Executor executor = store.attachedDisk.destageExecutor();
        replica.announceCreation();
        return store.destager.bufferPermits.runOperation(weight, getRetainedAddress(), () -> {
            var step = new Step(extents, mayDiscardUnreadableBlocks());
            CompletableFuture<Void> read = journal.isExternal() && !extents.isEmpty()
                    ? DiskTasks.submitAction(journal.getReadExecutor(), store.loop, step::readExtents)
                    : completedFuture(null);
            return read.thenRun(() -> step.submitNanos = store.loop.getNanoTime())
                    .thenCompose(_ -> DiskTasks.submitAction(executor, store.loop, () -> {
                        step.readExtents();
                        store.spareSpace.runWrite(endPosition - startPosition, () -> {
                            replica.createFile();
                            step.writeExtents(startPosition, endPosition, isSync);
                        });
                        lastAction.run();
                    }))
                    .whenComplete((_, error) -> {
                        if (error == null) {
                            journal.recordDestagingStep(new Journal.DestagingStep(
                                    endPosition - startPosition,
                                    Destager.getStepBytes(journal) / 2,
                                    isSync,
                                    step.submitNanos));
                        }
                        finishStep(step, endPosition, error);
                    });
        });
    }

    private void finishStep(Step step, long endPosition, @Nullable Throwable error) {
        if (error == null) {
            step.releaseBuffers();
            writtenPosition = endPosition;
            cache.removeExtents(endPosition);
            if (journal.isShortOfSpace()) {
                store.directorySyncer.omitNextDelay();
            }
        } else {
            TaskAbortedException.runAfterTask(DiskTasks.unwrapIoException(error), step::releaseBuffers);
            discardWrittenSteps();
        }
        if (step.readError != null && readErrorNanoTime == null) {
            readErrorNanoTime = store.loop.getNanoTime();
        } else if (step.readError == null && error == null && endPosition >= tail.getEndPosition()) {
            readErrorNanoTime = null;
        }
        if (hasDamagedExtent) {
            replica.failReplica(new DamagedReplicaException(
                    "the journal has damaged packets of chunk " + replica.getChunkId(), step.readError));
        }
    }

    private boolean mayDiscardUnreadableBlocks() {
        Duration limit = journal.isBlocked() ? MAX_BLOCKING_ERROR_DURATION : ReplicaStore.MAX_ERROR_DURATION;
        return readErrorNanoTime != null
                && store.loop.getNanoTime() - readErrorNanoTime >= limit.toNanos()
                && (!journal.isFailed() || !journal.isExternal());
    }

    /** The buffers of one step. One task at a time uses them. */
    private final class Step {
        private final List<JournalExtent> extents;
        private final Map<JournalExtent, byte[]> copies = new HashMap<>();
        private final boolean discardsUnreadableBlocks;
        private final List<ByteBuf> buffers = new ArrayList<>();
        private boolean isRead;
        long submitNanos;
        volatile @Nullable IOException readError;

        Step(List<JournalExtent> extents, boolean discardsUnreadableBlocks) {
            this.extents = extents;
            extents.forEach(extent -> copies.computeIfAbsent(extent, cache::findCopy));
            this.discardsUnreadableBlocks = discardsUnreadableBlocks;
        }

        /** Damaged packets are copied too, so that the file shows the same damage. Blocks. */
        void readExtents() throws IOException {
            for (JournalExtent extent : isRead ? List.<JournalExtent>of() : extents) {
                ByteBuf buffer = store.allocator.directBuffer(extent.lengthBytes(), extent.lengthBytes());
                buffers.add(buffer.writerIndex(extent.lengthBytes()));
                try {
                    byte[] copy = copies.get(extent);
                    if (copy == null) {
                        journal.readBytes(buffer.nioBuffer(), extent.address());
                    } else {
                        buffer.setBytes(0, copy);
                    }
                } catch (IOException e) {
                    readError = e;
                    if (!discardsUnreadableBlocks) {
                        throw e;
                    }
                    readBlocks(buffer, extent.address());
                }
                // A pending load will find the same damage in the file.
                if (!replica.isLoadPending()
                        && replica.getDamage() == null
                        && !replica.areIntactPackets(extent.position(), buffer)) {
                    hasDamagedExtent = true;
                }
            }
            isRead = true;
        }

        /** Blocks. */
        void writeExtents(long startPosition, long endPosition, boolean precedesSync) throws IOException {
            if (startPosition < endPosition) {
                List<ByteBuffer> sources =
                        buffers.stream().map(ByteBuf::nioBuffer).toList();
                requireNonNull(sources.getFirst())
                        .position((int) (startPosition - extents.getFirst().position()));
                replica.file.writeBytes(startPosition, endPosition, sources, precedesSync);
            }
        }

        void releaseBuffers() {
            buffers.forEach(ByteBuf::release);
        }

        private void readBlocks(ByteBuf buffer, long address) {
            for (int index = 0; index < buffer.writerIndex(); ) {
                int length = (int)
                        Math.min(buffer.writerIndex() - index, Disk.BLOCK_BYTES - (address + index) % Disk.BLOCK_BYTES);
                try {
                    journal.readBytes(buffer.nioBuffer(index, length), address + index);
                } catch (IOException _) {
                    buffer.setZero(index, length);
                }
                index += length;
            }
        }
    }
}
