package io.leasefs.chunkserver.store.packet;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.Objects.requireNonNullElseGet;

import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.disk.TaskAbortedException;
import io.leasefs.chunkserver.store.AppendListener;
import io.leasefs.chunkserver.store.ReplicaHeader;
import io.leasefs.chunkserver.store.ReplicaMarks;
import io.leasefs.chunkserver.store.ReplicaStore;
import io.leasefs.chunkserver.store.SealedReplica;
import io.leasefs.chunkserver.store.StoredReplica;
import io.leasefs.chunkserver.store.StreamShare;
import io.leasefs.chunkserver.store.UnsealedReplica;
import io.leasefs.chunkserver.store.WriteCancelledException;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.Packets;
import io.leasefs.protocol.disk.AttachedDisk;
import io.leasefs.protocol.disk.DiskFullException;
import io.leasefs.protocol.disk.ResourceLimitException;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.Progress;
import io.leasefs.protocol.wire.ReplicaDamage;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The states of an unsealed replica, which are the same in every store. A subclass only stores bytes: the packets as
 * one gapless sequence, the header and the seal. At most one of its operations runs at a time, on the store's loop,
 * and none writes below the end of the durable packets.
 */
public abstract class AbstractUnsealedReplica implements UnsealedReplica {
    private static final Logger LOG = LoggerFactory.getLogger(AbstractUnsealedReplica.class);

    /**
     * The deferral lasts longer than the flush interval of a recording, so that its packets cost only one sync per
     * flush.
     */
    private static final Duration MAX_DEFERRAL = Duration.ofMillis(1500);

    /** A flush on the same disk may wait for one such read of a pending load, which takes a hard disk 20 ms. */
    private static final int LOAD_STEP_BYTES = 2 << 20;

    /** A blocking read of the stored packets. */
    protected interface PacketRead<T> {
        T readFrom(PacketReader reader) throws IOException;
    }

    private final EventLoop loop;
    private final AttachedDisk attachedDisk;
    private final long tagKey;
    private final PacketIndexBuilder indexBuilder = new PacketIndexBuilder();

    /** Is not the store's, from which the failures of other replicas could evict the blocks between two scans. */
    private final FailedBlocks failedBlocks = new FailedBlocks();

    private volatile ReplicaHeader header;
    private volatile PacketIndex index = PacketIndex.EMPTY;
    private volatile Progress durable = Progress.getDefaultInstance();
    private volatile @Nullable ReplicaDamage damage;
    private volatile boolean isFailed;
    private volatile long acknowledgedFlushPoint;

    /** Whether an earlier process wrote the packets, so that the end of the synced bytes is unknown. */
    private boolean isLoaded;

    /** Is cleared after the other results of the load are set. */
    private volatile boolean isLoadPending;

    private volatile boolean hasRestoredIndex;

    /** The time since which every scan has met a device error, or null if the last one met none. */
    private volatile @Nullable Long deviceErrorNanoTime;

    private final AppendQueue queue = new AppendQueue();
    private final StreamShare share = new StreamShare();
    private @Nullable AppendListener appendListener;
    private EventLoop.@Nullable Timer deferralTimer;
    private boolean isWriting;
    private boolean isWriteUrgent;

    /** Null while the replica accepts appends. */
    private @Nullable CompletableFuture<Void> appendsStopped;

    /** @param tagKey a random value that the store keeps for the life of the replica, and never sends */
    protected AbstractUnsealedReplica(EventLoop loop, AttachedDisk attachedDisk, ReplicaHeader header, long tagKey) {
        this.tagKey = tagKey;
        this.loop = loop;
        this.attachedDisk = attachedDisk;
        this.header = header;
    }

    /** Runs {@code read} on the stored bytes. Any thread may call it. Blocks. */
    protected abstract <T> T readStoredPackets(PacketRead<T> read) throws IOException;

    /** Makes {@code packets} durable after the first {@code position} bytes. Never completes inline. */
    protected abstract CompletableFuture<?> storePackets(long position, List<ByteBuffer> packets, boolean isUrgent);

    /** Returns the executor for a read of stored bytes below {@code endPosition} if some are on another device. Any thread may call it. */
    protected @Nullable Executor findReadExecutor(long endPosition) {
        return null;
    }

    /** Starts {@code scan}, which reads all stored packets, now or later. */
    protected <T> CompletableFuture<T> runScan(Supplier<CompletableFuture<T>> scan) {
        return scan.get();
    }

    /** Returns the size from which the queued packets are split over several calls of {@link #storePackets}. */
    protected long getWriteLimitBytes(boolean isUrgent) {
        return Long.MAX_VALUE;
    }

    /** Makes the pending {@link #storePackets} urgent, because urgent packets wait behind it. */
    protected void promoteWrite() {}

    /** Makes the pending {@link #storePackets}, if any, fail with a {@link WriteCancelledException} unless it has begun. */
    protected void cancelWrite() {}

    protected abstract CompletableFuture<?> storeHeader(ReplicaHeader newHeader);

    protected abstract CompletableFuture<SealedReplica> storeSeal(PacketIndex sealedIndex);

    protected abstract CompletableFuture<Void> removeStoredReplica();

    /** Precedes the first read of {@link #completeLoad}. Blocks. */
    protected void prepareLoad() throws IOException {}

    /** Makes durable what an earlier process wrote. Blocks. */
    protected abstract void syncLoadedPackets() throws IOException;

    /** Returns whether the store can prove that an earlier process synced the stored byte at {@code position}. Blocks. */
    protected boolean isSyncProven(long position) throws IOException {
        return false;
    }

    /** Returns whether synced bytes after the stored ones may be lost. Any thread may call it. */
    protected boolean isTailLost() {
        return false;
    }

    /** Runs once, after the last {@link #storePackets} has completed. */
    protected void releaseAppendResources() {}

    @Override
    public final ChunkId getChunkId() {
        return header.chunkId();
    }

    @Override
    public final long getVersion() {
        return header.version();
    }

    @Override
    public final long getPacketEpoch() {
        return header.packetEpoch();
    }

    @Override
    public final long getAcknowledgedFlushPoint() {
        return acknowledgedFlushPoint;
    }

    @Override
    public final ReplicaHeader getHeader() {
        return header;
    }

    @Override
    public final Progress getDurable() {
        return durable;
    }

    @Override
    public final @Nullable ReplicaDamage getDamage() {
        return damage;
    }

    @Override
    public final boolean isEndProvisional() {
        Long startNanoTime = deviceErrorNanoTime;
        ReplicaDamage currentDamage = damage;
        return currentDamage != null
                && currentDamage.getTail() == ReplicaDamage.Tail.DAMAGED
                && (getStore().isInventoryProvisional()
                        || (startNanoTime != null
                                && loop.getNanoTime() - startNanoTime < ReplicaStore.MAX_ERROR_DURATION.toNanos()));
    }

    @Override
    public final boolean hasRestoredIndex() {
        return hasRestoredIndex;
    }

    /** Takes a stored index of synced, intact packets before the load, which then does not read those packets. */
    protected final void restoreIndex(PacketIndex restoredIndex) {
        indexBuilder.restoreIndex(restoredIndex);
        index = restoredIndex;
        hasRestoredIndex = true;
    }

    @Override
    public final boolean isFailed() {
        return isFailed;
    }

    @Override
    public final Progress readExtent() {
        return durable;
    }

    @Override
    public final ReplicaMarks readCaptureMarks() {
        return index.getReplicaMarks();
    }

    @Override
    public final ByteBuf readPackets(long offset, int length) throws IOException {
        // Taken first: the stored bytes only grow, so they cover this index.
        PacketIndex durableIndex = index;
        return readWithOwnFailedBlocks(reader -> reader.readPackets(durableIndex, offset, length));
    }

    @Override
    public final @Nullable Executor findReadExecutor(long offset, int length) {
        PacketIndex.StoredRange range = index.findRange(offset, length);
        return range == null ? null : findReadExecutor(range.position() + range.lengthBytes());
    }

    @Override
    public final void appendPackets(ByteBuf packets, AppendListener listener) {
        queuePackets(packets, true, listener);
    }

    @Override
    public final void deferPackets(ByteBuf packets, AppendListener listener) {
        queuePackets(packets, false, listener);
    }

    @Override
    public final StreamShare getShare() {
        return share;
    }

    @Override
    public final void endDeferral() {
        queue.endDeferral();
        advanceQueue();
    }

    @Override
    public final CompletableFuture<Void> stopAppends() {
        if (appendsStopped == null) {
            appendsStopped = new CompletableFuture<>();
            if (!share.isExempt()) {
                // These packets are unacknowledged. A fence would wait for their turn, or the feeds for all of them.
                share.revokeRate();
                queue.releasePackets();
                cancelWrite();
            }
            queue.makeUrgent();
            advanceQueue();
            if (!isWriting) {
                finishAppends(appendsStopped);
            }
        }
        return appendsStopped;
    }

    @Override
    public final CompletableFuture<Void> verifyPackets() {
        checkLoaded();
        return stopAppends().thenCompose(_ -> {
            if (index.packetBytes() == 0 && damage == null) {
                return CompletableFuture.completedFuture(null);
            }
            return runScan(() -> DiskTasks.submitTask(
                            requireNonNullElse(findReadExecutor(Long.MAX_VALUE), attachedDisk.readExecutor()),
                            loop,
                            () -> scanStoredPackets(new PacketIndexBuilder())))
                    .thenAccept(this::applyScan);
        });
    }

    @Override
    public final CompletableFuture<Void> fenceReplica(long version) {
        ReplicaHeader fencedHeader = header.withFence(version);
        return modifyReplica(() -> storeHeader(fencedHeader).thenRun(() -> header = fencedHeader));
    }

    @Override
    public final CompletableFuture<SealedReplica> sealReplica(long startOffset, long endOffset) {
        return modifyReplica(() -> {
            checkArgument(
                    durable.getStartOffset() <= startOffset
                            && startOffset < endOffset
                            && endOffset <= durable.getEndOffset(),
                    "replica of chunk %s does not cover [%s, %s)",
                    getChunkId(),
                    startOffset,
                    endOffset);
            return storeSeal(index.withExtent(startOffset, endOffset));
        });
    }

    @Override
    public final CompletableFuture<Void> deleteReplica() {
        return stopAppends().thenCompose(_ -> removeStoredReplica());
    }

    /**
     * Verifies the next stored {@code packets} before {@link #loadInto}, which then does not read them. Returns whether
     * all are intact; otherwise no further call may follow. One thread at a time may call it.
     */
    public final boolean preloadPackets(ByteBuffer packets) {
        return PacketReader.addIntactPackets(
                        indexBuilder, Unpooled.wrappedBuffer(packets), getFraming(indexBuilder.getPacketBytes()))
                == packets.remaining();
    }

    /**
     * Finds the intact packets that an earlier process wrote, syncs them, and adds this replica to {@code inventory}. An
     * unreadable replica is damaged, not empty.
     */
    public final CompletableFuture<Void> loadInto(List<StoredReplica> inventory) {
        appendsStopped = CompletableFuture.completedFuture(null);
        isLoaded = true;
        return DiskTasks.submitAction(
                        requireNonNullElse(findReadExecutor(Long.MAX_VALUE), attachedDisk.writeExecutor()),
                        loop,
                        this::loadPackets)
                .thenRun(() -> inventory.add(this));
    }

    /** Replaces {@link #loadInto} for a replica whose packets {@link #completeLoad} finds. */
    protected final void deferLoad() {
        appendsStopped = CompletableFuture.completedFuture(null);
        isLoaded = true;
        isLoadPending = true;
    }

    @Override
    public final boolean isLoadPending() {
        return isLoadPending;
    }

    @Override
    public CompletableFuture<Void> completeLoad(BooleanSupplier isAwaited) {
        checkState(isLoadPending, "replica of chunk %s is loaded", getChunkId());
        Supplier<Executor> diskExecutor =
                () -> isAwaited.getAsBoolean() ? attachedDisk.readExecutor() : attachedDisk.backgroundExecutor();
        return DiskTasks.submitAction(diskExecutor.get(), loop, this::prepareLoad)
                .thenCompose(_ -> scanInSteps(new PacketIndexBuilder(), diskExecutor))
                .thenCompose(scan -> DiskTasks.submitAction(diskExecutor.get(), loop, () -> syncScannedPackets(scan))
                        .thenRun(() -> {
                            applyScan(scan);
                            isLoadPending = false;
                        }));
    }

    /** Returns whether the pending {@link #storePackets} is urgent by now. */
    protected final boolean isWriteUrgent() {
        return isWriteUrgent;
    }

    protected final void markFailed() {
        isFailed = true;
    }

    /** Returns whether {@code packets}, which starts at index 0, consists of intact packets that are stored at {@code position}. */
    protected final boolean verifyStoredPackets(long position, ByteBuf packets) {
        PacketFraming framing = getFraming(position);
        int packetIndex = 0;
        while (framing.isIntact(packets, packetIndex)) {
            packetIndex += Packets.getPacketLength(packets, packetIndex);
        }
        return packetIndex == packets.writerIndex();
    }

    private PacketFraming getFraming(long bufferPosition) {
        return new PacketFraming(getChunkId().fileId(), getPacketEpoch(), tagKey, bufferPosition);
    }

    private <T> T readWithOwnFailedBlocks(PacketRead<T> read) throws IOException {
        return readStoredPackets(reader -> read.readFrom(new PacketReader(
                reader.allocator(), reader.file(), reader.chunkId(), reader.packetEpoch(), tagKey, failedBlocks)));
    }

    private PacketScan scanStoredPackets(PacketIndexBuilder builder) throws IOException {
        var scanner = new PacketScanner(builder);
        try {
            return readWithOwnFailedBlocks(reader -> scanner.scanPackets(
                    reader,
                    isLoaded ? reader.file().getSize() : index.packetBytes(),
                    position -> !isLoaded || isSyncProven(position)));
        } catch (ResourceLimitException e) {
            throw e;
        } catch (IOException e) {
            logError("Cannot read", e);
            return scanner.abortScan(e);
        } finally {
            acknowledgedFlushPoint = Math.max(acknowledgedFlushPoint, builder.getAcknowledgedFlushPoint());
        }
    }

    /** An earlier index that reaches further is kept, because a packet that is unreadable now may be readable later. */
    private void applyScan(PacketScan scan) {
        ReplicaDamage previousDamage = damage;
        boolean isIndexIncomplete = previousDamage != null && previousDamage.getHasReadError();
        ReplicaDamage scanDamage = scan.damage();
        boolean isScanComplete = scanDamage == null
                || (!scanDamage.getHasReadError() && scan.index().packetBytes() == index.packetBytes());
        if (scan.index().hasMorePackets(index) || (isIndexIncomplete && isScanComplete)) {
            index = scan.index();
        }
        deviceErrorNanoTime =
                scan.hasDeviceError() ? requireNonNullElse(deviceErrorNanoTime, loop.getNanoTime()) : null;
        durable = scan.prefix();
        damage = scan.damage();
        if (scan.index().packetBytes() < index.packetBytes() || isTailLost()) {
            // Those packets were synced, so no interrupted write explains their loss.
            damage = requireNonNullElse(scan.damage(), ReplicaDamage.getDefaultInstance()).toBuilder()
                    .setTail(ReplicaDamage.Tail.DAMAGED)
                    .build();
        }
    }

    private void loadPackets() throws IOException {
        PacketScan scan = scanStoredPackets(indexBuilder);
        applyScan(scan);
        syncScannedPackets(scan);
    }

    /** The last step scans the end of the packets, or all that follow the first damage. */
    private CompletableFuture<PacketScan> scanInSteps(PacketIndexBuilder builder, Supplier<Executor> diskExecutor) {
        Executor executor =
                requireNonNullElseGet(findReadExecutor(builder.getPacketBytes() + LOAD_STEP_BYTES), diskExecutor);
        return DiskTasks.submitTask(
                        executor,
                        loop,
                        () -> tryScanStep(builder)
                                ? Optional.<PacketScan>empty()
                                : Optional.of(scanStoredPackets(builder)))
                .thenCompose(scan -> scan.map(CompletableFuture::completedFuture)
                        .orElseGet(() -> scanInSteps(builder, diskExecutor)));
    }

    /** Adds the intact packets of one step to {@code builder}. Returns false if there are none, or the step would be the last. Blocks. */
    private boolean tryScanStep(PacketIndexBuilder builder) {
        long position = builder.getPacketBytes();
        try {
            return readWithOwnFailedBlocks(reader -> reader.file().getSize() - position > LOAD_STEP_BYTES
                    && reader.addNextPackets(builder, LOAD_STEP_BYTES) > 0);
        } catch (IOException _) {
            // The scan of the remaining bytes classifies the error.
            return false;
        }
    }

    private void syncScannedPackets(PacketScan scan) throws ResourceLimitException {
        try {
            if (scan.index().packetBytes() > 0) {
                syncLoadedPackets();
            }
        } catch (ResourceLimitException e) {
            throw e;
        } catch (IOException e) {
            logError("Cannot sync", e);
            isFailed = true;
        }
    }

    private void logError(String action, IOException error) {
        LOG.error(
                "{} the replica of chunk {} on disk {}: {}",
                action,
                getChunkId(),
                attachedDisk.disk().getName(),
                error.toString());
    }

    /** Runs {@code modification} after the appends. Its failure fails the replica, unless only a resource was lacking. */
    private <T extends @Nullable Object> CompletableFuture<T> modifyReplica(
            Supplier<CompletableFuture<T>> modification) {
        checkLoaded();
        return stopAppends()
                .thenCompose(_ -> isFailed
                        ? CompletableFuture.<T>failedFuture(
                                new IOException("replica of chunk " + getChunkId() + " has failed"))
                        : modification.get())
                .whenComplete((_, error) -> {
                    if (error != null) {
                        recordFailure(DiskTasks.unwrapIoException(error));
                    }
                });
    }

    private void checkLoaded() {
        checkState(!isLoadPending, "the load of the replica of chunk %s is pending", getChunkId());
    }

    private void recordFailure(IOException error) {
        if (!(error instanceof DiskFullException || error instanceof ResourceLimitException)) {
            isFailed = true;
        }
    }

    private void queuePackets(ByteBuf packets, boolean isUrgent, AppendListener listener) {
        checkState(appendsStopped == null, "replica of chunk %s accepts no appends", getChunkId());
        appendListener = listener;
        queue.addPackets(packets, isUrgent);
        advanceQueue();
    }

    private void advanceQueue() {
        if (!isWriting && queue.hasDuePackets()) {
            startWrite(requireNonNull(appendListener));
        } else if (isWriting && !isWriteUrgent && (queue.hasUrgentPackets() || appendsStopped != null)) {
            isWriteUrgent = true;
            promoteWrite();
        }
        if (deferralTimer == null && queue.hasDeferredPackets()) {
            deferralTimer = loop.schedule(MAX_DEFERRAL.toNanos(), this::endDeferral);
        } else if (deferralTimer != null && !queue.hasDeferredPackets()) {
            deferralTimer.cancel();
            deferralTimer = null;
        }
    }

    private void startWrite(AppendListener listener) {
        isWriting = true;
        isWriteUrgent = queue.hasUrgentPackets();
        List<ByteBuf> batch = queue.takePackets(getWriteLimitBytes(isWriteUrgent));
        List<ByteBuffer> sources = new ArrayList<>(batch.size());
        long position = indexBuilder.getPacketBytes();
        for (ByteBuf packets : batch) {
            getFraming(position - packets.readerIndex()).setTags(packets);
            position += packets.readableBytes();
            Collections.addAll(sources, packets.nioBuffers());
        }
        DiskTasks.handleResult(
                loop,
                storePackets(indexBuilder.getPacketBytes(), sources, isWriteUrgent),
                _ -> completeWrite(batch, listener),
                error -> failWrite(batch, error, listener));
    }

    private void completeWrite(List<ByteBuf> batch, AppendListener listener) {
        for (ByteBuf packets : batch) {
            for (int packetIndex = packets.readerIndex();
                    packetIndex < packets.writerIndex();
                    packetIndex += Packets.getPacketLength(packets, packetIndex)) {
                checkState(indexBuilder.addPacket(packets, packetIndex), "gap in chunk %s", getChunkId());
            }
            packets.release();
        }
        PacketIndex newIndex = indexBuilder.buildIndex();
        index = newIndex;
        durable = newIndex.extent();
        acknowledgedFlushPoint = indexBuilder.getAcknowledgedFlushPoint();
        isWriting = false;
        if (queue.hasDuePackets()) {
            startWrite(listener);
        } else if (appendsStopped != null) {
            finishAppends(appendsStopped);
        }
        listener.onDurable(newIndex.extent());
    }

    private void failWrite(List<ByteBuf> batch, IOException error, AppendListener listener) {
        boolean isCancelled = error instanceof WriteCancelledException;
        if (!isCancelled) {
            recordFailure(error);
        }
        isWriting = false;
        TaskAbortedException.runAfterTask(error, () -> batch.forEach(ByteBuf::release));
        queue.releasePackets();
        advanceQueue();
        if (appendsStopped == null) {
            appendsStopped = new CompletableFuture<>();
        }
        finishAppends(appendsStopped);
        if (!isCancelled) {
            listener.onAppendFailure(error);
        }
    }

    private void finishAppends(CompletableFuture<Void> stopped) {
        releaseAppendResources();
        stopped.complete(null);
    }
}
