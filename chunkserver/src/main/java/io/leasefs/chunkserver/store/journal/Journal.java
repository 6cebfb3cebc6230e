package io.leasefs.chunkserver.store.journal;

import static java.util.Objects.requireNonNull;

import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.store.ReplicaHeader;
import io.leasefs.chunkserver.store.StreamShare;
import io.leasefs.chunkserver.store.WriteCancelledException;
import io.leasefs.chunkserver.wire.JournalAppend;
import io.leasefs.chunkserver.wire.JournalDescriptor;
import io.leasefs.chunkserver.wire.JournalRecord;
import io.leasefs.protocol.disk.AttachedDisk;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.FeedLoad;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * A ring that holds the creations, packets and fences of one disk's replicas until their files are synced. A replica uses one
 * journal for its whole life. Confined to the store's loop, unless a method says otherwise.
 *
 * <p>Invariant: the trim address is at most every client's {@link Client#getRetainedAddress}. Otherwise a replay would miss
 * acknowledged bytes that no file has.
 */
public final class Journal {
    public static final long NO_ADDRESS = Long.MAX_VALUE;
    public static final long MIN_SIZE_BYTES = 128 << 10;

    static final int MAX_BATCH_BYTES = 8 << 20;

    /**
     * What destaging must do before a replica releases its records.
     *
     * @param address its first batch, or {@link #NO_ADDRESS}
     * @param needsSync false if it only repeats its header
     * @param overdueBytes the part of {@code unwrittenBytes} that fills whole steps
     * @param bytesPerSecond the rate at which an admitted feed adds to them
     * @param isBulk whether the stream is or was not an admitted feed
     * @param isSealing whether the stream has ended, and its file is being written
     */
    public record Retention(
            long address,
            boolean needsSync,
            long unwrittenBytes,
            long overdueBytes,
            long bytesPerSecond,
            boolean isBulk,
            boolean isSealing) {}

    /**
     * One finished task of destaging.
     *
     * @param sampleBytes the size from which a step shows the rate of the disk
     */
    public record DestagingStep(long byteCount, long sampleBytes, boolean hasSync, long submitNanos) {}

    /** A replica that uses the journal. It retains a record in the task in which that record's future completes. */
    public interface Client {
        /** Returns the first batch that the replica needs, or {@link #NO_ADDRESS}. */
        long getRetainedAddress();

        Retention describeRetention();

        void onJournalFailure(IOException cause);
    }

    private final EventLoop loop;
    private final AttachedDisk device;
    private final JournalDescriptor descriptor;
    private final RingFile ring;
    private final JournalWriter writer;
    private final LostRecords lostRecords;
    private final Set<Client> clients = new LinkedHashSet<>();
    private @Nullable IOException failure;
    private boolean isCheckingPath;
    private boolean isOffline;
    private final AtomicBoolean hasReadFailure = new AtomicBoolean();

    Journal(
            EventLoop loop,
            AttachedDisk device,
            JournalDescriptor descriptor,
            RingFile ring,
            long endAddress,
            LostRecords lostRecords,
            JournalSet owner) {
        this.loop = loop;
        this.device = device;
        this.descriptor = descriptor;
        this.ring = ring;
        this.lostRecords = lostRecords;
        this.writer = new JournalWriter(loop, device, ring, descriptor, endAddress, new JournalWriter.Listener() {
            @Override
            public void onUsedBytesChange() {
                owner.handleUsedBytesChange(Journal.this);
            }

            @Override
            public void onThrottling() {
                owner.checkDestaging();
            }

            @Override
            public void onPersistentFailure(IOException cause) {
                owner.handleWriteFailure(Journal.this, cause);
            }
        });
        if (hasLostRecords()) {
            failure = new IOException("journal " + getName() + " has lost records");
            writer.stopWriting(failure);
        }
    }

    public long getId() {
        return descriptor.getId();
    }

    /** Returns whether the journal is on another device than its replicas. Any thread may call it. */
    public boolean isExternal() {
        return descriptor.getIsExternal();
    }

    public long getSizeBytes() {
        return descriptor.getSizeBytes();
    }

    /** Returns the most bytes of one {@link #appendPackets}. */
    public long getMaxAppendBytes() {
        return Math.min(MAX_BATCH_BYTES / 2, getSizeBytes() / 4);
    }

    /** Returns the end of the synced batches. */
    public long getEndAddress() {
        return writer.getEndAddress();
    }

    /** Returns whether the replay missed records, so that replicas of this journal may lack acknowledged packets. */
    public boolean hasLostRecords() {
        return !lostRecords.isEmpty();
    }

    /** Returns whether the lost records may include the last append or a fence of a replica with {@code extents}. */
    public boolean mayHaveLostEnd(long serialNumber, List<JournalExtent> extents) {
        return lostRecords.mayHideEnd(serialNumber, extents);
    }

    /** Returns whether the journal takes no more records. It may still be readable. */
    public boolean isFailed() {
        return failure != null;
    }

    /** Returns whether the journal has failed, and no batch can still succeed. */
    public boolean isStopped() {
        return isFailed() && writer.isIdle();
    }

    /** Returns whether records wait for space. */
    public boolean isBlocked() {
        return writer.isBlocked();
    }

    /** Returns for how long the journal has been {@linkplain #isBlocked blocked}, or 0. */
    public long getBlockedNanos() {
        return writer.getBlockedNanos();
    }

    /** Returns the executor for tasks that call {@link #readBytes}. Any thread may call it. */
    public Executor getReadExecutor() {
        return device.readExecutor();
    }

    /** Fills {@code target}. The bytes are those of an extent only if it is still retained afterwards. Any thread may call it. Blocks. */
    public void readBytes(ByteBuffer target, long address) throws IOException {
        try {
            ring.readBytes(target, address);
        } catch (IOException e) {
            hasReadFailure.set(true);
            throw e;
        }
    }

    public void addClient(Client client) {
        clients.add(client);
    }

    public void removeClient(Client client) {
        clients.remove(client);
    }

    /**
     * Returns the address of the record's batch.
     *
     * @param mayUseReserve false for a creation, which waits for space as packets do
     */
    public CompletableFuture<Long> appendHeader(long serialNumber, ReplicaHeader header, boolean mayUseReserve) {
        JournalRecord record = JournalRecord.newBuilder()
                .setSerialNumber(serialNumber)
                .setHeader(JournalFormat.encodeHeader(header))
                .build();
        CompletableFuture<JournalExtent> result = mayUseReserve
                ? writer.submitControl(record)
                : writer.submitData(record, List.of(), RecordQueue.EXEMPT_SHARE, true, false);
        writer.announceBatch();
        return result.thenApply(JournalExtent::batchAddress);
    }

    /** Queues packets. {@code addsSync} tells that the replica retains no others. */
    public CompletableFuture<JournalExtent> appendPackets(
            long serialNumber,
            long position,
            int lengthBytes,
            List<ByteBuffer> packets,
            StreamShare share,
            boolean isUrgent,
            boolean addsSync) {
        JournalRecord record = JournalRecord.newBuilder()
                .setSerialNumber(serialNumber)
                .setAppend(JournalAppend.newBuilder().setPosition(position).setLength(lengthBytes))
                .build();
        CompletableFuture<JournalExtent> result = writer.submitData(record, packets, share, isUrgent, addsSync);
        if (isUrgent && (share.isExempt() || !hasFeeds() || share.hasTokens(loop.getNanoTime()))) {
            writer.announceBatch();
        }
        return result;
    }

    /** Returns the most bytes of the next {@link #appendPackets} of {@code share}, so that bulk delays a flush by little. */
    public long getWriteLimitBytes(StreamShare share) {
        boolean isBulkBesideFeeds = !share.isExempt() && !share.hasTokens(loop.getNanoTime()) && hasFeeds();
        return Math.min(
                getMaxAppendBytes() / 2, isBulkBesideFeeds ? writer.dataRequests.bulkBytesPerBatch : Long.MAX_VALUE);
    }

    /** Returns whether a feed has written in the last minute. */
    public boolean hasFeeds() {
        return writer.dataRequests.admission.hasFeeds();
    }

    /** Returns whether writes wait for space, or soon will. */
    public boolean isShortOfSpace() {
        return getDueAddress() > 0 || writer.dataRequests.lacksSpace();
    }

    /** See {@link SpaceForecast#getDueAddress}. */
    public long getDueAddress() {
        return writer.dataRequests.forecast.getDueAddress();
    }

    /** See {@link SpaceForecast#getBulkStepBytes}. */
    public long getBulkStepBytes() {
        return hasFeeds() ? writer.dataRequests.forecast.getBulkStepBytes() : Long.MAX_VALUE;
    }

    /** See {@link DestagingCosts#getPeakBytesPerSecond}. */
    public double getDestagingBytesPerSecond() {
        return writer.dataRequests.costs.getPeakBytesPerSecond();
    }

    public void recordDestagingStep(DestagingStep step) {
        writer.dataRequests.costs.recordStep(step, loop.getNanoTime());
    }

    /** Visits every client. */
    void updateForecast() {
        writer.updateForecast(clients.stream()
                .map(Client::describeRetention)
                .filter(retention -> retention.address() != NO_ADDRESS)
                .sorted(Comparator.comparingLong(Retention::address))
                .toList());
    }

    FeedLoad describeFeedLoad() {
        writer.dataRequests.admission.updateAdmission(loop.getNanoTime());
        return writer.dataRequests.admission.describeLoad();
    }

    /** Fails the queued packets of {@code share} with a {@link WriteCancelledException}, in a later task. */
    public void cancelPackets(StreamShare share) {
        for (RecordQueue.Request request : writer.dataRequests.removeRequests(share)) {
            loop.execute(() -> request.result.completeExceptionally(new WriteCancelledException()));
        }
    }

    /** Makes the queued packets of a replica urgent. */
    public void promotePackets(long serialNumber) {
        writer.promoteRecords(serialNumber);
        writer.announceBatch();
    }

    /** Keeps a replay from creating the replica again. Never fails: without the record it returns as after an interrupted deletion. */
    public CompletableFuture<Void> appendRelease(long serialNumber) {
        JournalRecord record = JournalRecord.newBuilder()
                .setSerialNumber(serialNumber)
                .setIsReleased(true)
                .build();
        return writer.submitControl(record).handle((_, _) -> null);
    }

    String getName() {
        return device.disk().getName() + "/" + RingFile.formatPath(descriptor);
    }

    JournalWriter getWriter() {
        return writer;
    }

    long getUsedBytes() {
        return writer.getEndAddress() - writer.getTrimAddress();
    }

    boolean isUnused() {
        return clients.isEmpty() && writer.isIdle() && !isCheckingPath;
    }

    /** Returns what the data disk should store now. A journal with lost records stays as it is, so that each replay detects the loss. */
    JournalDescriptor describeJournal() {
        if (hasLostRecords()) {
            return descriptor;
        }
        long trimAddress = writer.getEndAddress();
        for (Client client : clients) {
            trimAddress = Math.min(trimAddress, client.getRetainedAddress());
        }
        return writer.summaries
                .describeSummary(descriptor.toBuilder())
                .setTrimAddress(trimAddress)
                .setSyncedAddress(writer.getEndAddress())
                .build();
    }

    void failJournal(IOException cause) {
        if (failure == null) {
            failure = new IOException("journal " + getName() + " has failed: " + cause.getMessage(), cause);
            writer.stopWriting(failure);
            List.copyOf(clients).forEach(client -> client.onJournalFailure(requireNonNull(failure)));
        }
    }

    /** Runs {@link RingFile#checkPath} unless an earlier check still runs. */
    CompletableFuture<Void> checkPath(Executor executor) {
        if (isCheckingPath) {
            return CompletableFuture.completedFuture(null);
        }
        isCheckingPath = true;
        return DiskTasks.submitAction(executor, loop, ring::checkPath).whenComplete((_, _) -> isCheckingPath = false);
    }

    /** Returns whether the last {@link #reopenFile} has failed. */
    boolean isOffline() {
        return isOffline;
    }

    /** Returns whether the journal is offline, or a read has failed since the previous call. */
    boolean takeReadFailure() {
        return hasReadFailure.getAndSet(false) || isOffline;
    }

    /**
     * Replaces the handle of a failed journal, which does not survive an unmount of its device. The result fails while the device is
     * offline or has read errors. It is false if the journal has returned without some of its records, or not at all.
     */
    CompletableFuture<Boolean> reopenFile() {
        JournalDescriptor expected = describeJournal();
        return DiskTasks.submitTask(device.readExecutor(), loop, () -> replaceHandle(expected))
                .whenComplete((_, error) -> isOffline = error != null);
    }

    /** Leaves no handle open while no record is readable, because that would prevent an unmount, and a new mount. Blocks. */
    private boolean replaceHandle(JournalDescriptor expected) throws IOException {
        RingFile otherRing;
        try {
            otherRing = RingFile.openReadOnlyFile(device.disk(), expected);
        } catch (NoSuchFileException _) {
            return false;
        } catch (IOException e) {
            ring.close();
            throw e;
        }
        try (otherRing) {
            JournalReplay replay = JournalReplay.replayFile(otherRing, expected);
            if (!replay.hasReadError && !replay.lostRecords.isEmpty() && !hasLostRecords()) {
                return false;
            }
            ring.exchangeHandles(otherRing);
            if (replay.hasReadError) {
                if (replay.replicas.isEmpty()) {
                    ring.close();
                }
                throw new IOException("journal " + getName() + " has unreadable blocks");
            }
            return true;
        }
    }

    CompletableFuture<Void> closeFile() {
        return DiskTasks.submitAction(device.backgroundExecutor(), loop, ring::close);
    }
}
