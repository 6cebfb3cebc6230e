package io.leasefs.chunkserver.store.journal;

import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.disk.TaskAbortedException;
import io.leasefs.chunkserver.wire.JournalBatch;
import io.leasefs.chunkserver.wire.JournalDescriptor;
import io.leasefs.chunkserver.wire.JournalRecord;
import io.leasefs.protocol.disk.AttachedDisk;
import io.leasefs.protocol.disk.DiskFullException;
import io.leasefs.protocol.disk.ResourceLimitException;
import io.leasefs.protocol.runtime.EventLoop;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The group commit of one journal: one batch is written at a time, and holds the records that arrived during the one before.
 * A failed batch is overwritten by the next one. Confined to the store's loop.
 */
final class JournalWriter {
    /** The most deferred bytes that a flush waits for in its own batch, and half of those in the batch before. */
    private static final int MAX_DEFERRED_BYTES = 1 << 20;

    /** This share of the journal is kept for fences and releases. */
    private static final int RESERVE_DIVISOR = 16;

    /** Deferred packets leave this share, so that uploads neither block flushes nor make their writers move. */
    private static final int DEFERRED_RESERVE_DIVISOR = 4;

    /** A release waits this long for a batch to join. */
    private static final long MAX_RELEASE_DELAY_NANOS = Duration.ofMillis(250).toNanos();

    /** By then the writers have been told of the delay, and those with another pipeline have moved. */
    private static final long MAX_BLOCKED_NANOS = Duration.ofSeconds(5).toNanos();

    /** In the order in which they enter a batch. */
    enum Priority {
        /** May use the reserve. */
        CONTROL,
        URGENT,
        DEFERRED
    }

    /** What the writer tells its journal. */
    interface Listener {
        /** Runs after each batch, and when records start to wait for space. */
        void onUsedBytesChange();

        /** Runs when two consecutive batches have failed, or the disk is full, or the device has left service. */
        void onPersistentFailure(IOException cause);
    }

    private record Request(
            JournalRecord record,
            List<ByteBuffer> payload,
            Priority priority,
            CompletableFuture<JournalExtent> result) {}

    private final EventLoop loop;
    private final AttachedDisk device;
    private final RingFile ring;
    private final long salt;
    private final long sizeBytes;
    private final boolean isExternal;
    private final Listener listener;
    private final CommitPacer pacer;
    private final Deque<Request> controlRequests = new ArrayDeque<>();
    private final Deque<Request> urgentRequests = new ArrayDeque<>();
    private final Deque<Request> deferredRequests = new ArrayDeque<>();
    private long trimAddress;
    private long endAddress;
    private boolean hasSyncedBatch;
    private boolean hasDueControlRequest;
    private boolean isReleaseTimerRunning;
    private boolean isBusy;
    private int failedBatchCount;
    private long lastBatchNanos;
    private @Nullable Long blockedNanoTime;
    private @Nullable IOException failure;

    /** Not null from the arrival of a flush until the next batch starts. */
    private @Nullable Runnable announcementEnd;

    JournalWriter(
            EventLoop loop,
            AttachedDisk device,
            RingFile ring,
            JournalDescriptor descriptor,
            long endAddress,
            Listener listener) {
        this.loop = loop;
        this.device = device;
        this.ring = ring;
        this.isExternal = descriptor.getIsExternal();
        this.salt = descriptor.getSalt();
        this.sizeBytes = descriptor.getSizeBytes();
        this.trimAddress = descriptor.getTrimAddress();
        this.endAddress = endAddress;
        this.listener = listener;
        this.pacer = new CommitPacer(loop.getNanoTime());
    }

    long getTrimAddress() {
        return trimAddress;
    }

    /** Returns the end of the synced batches. */
    long getEndAddress() {
        return endAddress;
    }

    long getLastBatchNanos() {
        return lastBatchNanos;
    }

    boolean isBlocked() {
        return blockedNanoTime != null;
    }

    boolean isIdle() {
        return !isBusy && controlRequests.isEmpty() && urgentRequests.isEmpty() && deferredRequests.isEmpty();
    }

    /** Never completes inline. */
    CompletableFuture<JournalExtent> submitRecord(JournalRecord record, List<ByteBuffer> payload, Priority priority) {
        var request = new Request(record, payload, priority, new CompletableFuture<>());
        switch (priority) {
            case CONTROL -> controlRequests.add(request);
            case URGENT -> urgentRequests.add(request);
            case DEFERRED -> deferredRequests.add(request);
        }
        if (record.getAppend().getPosition() > 0) {
            pacer.recordContinuation(record.getSerialNumber());
        }
        if (!record.getIsReleased()) {
            hasDueControlRequest |= priority == Priority.CONTROL;
            scheduleBatch();
        } else if (!isReleaseTimerRunning) {
            isReleaseTimerRunning = true;
            loop.schedule(MAX_RELEASE_DELAY_NANOS, () -> {
                isReleaseTimerRunning = false;
                hasDueControlRequest = !controlRequests.isEmpty();
                scheduleBatch();
            });
        }
        return request.result();
    }

    void promoteRecords(long serialNumber) {
        deferredRequests.removeIf(
                request -> request.record().getSerialNumber() == serialNumber && urgentRequests.add(request));
    }

    /** Keeps the device free for the next batch, for which a flush waits. */
    void announceBatch() {
        if (announcementEnd == null && isBusy) {
            announcementEnd = device.writeAnnouncer().get();
        }
    }

    /** Permits the reuse of the space below {@code address}, which the data disk must have stored as the trim address. */
    void trimJournal(long address) {
        if (address > trimAddress) {
            trimAddress = address;
            blockedNanoTime = null;
            scheduleBatch();
        }
    }

    /** Fails the queued records and all later ones. */
    void stopWriting(IOException cause) {
        failure = cause;
        scheduleBatch();
    }

    /** Runs periodically, and refuses the records that have waited too long for space. */
    void checkBlockedRecords() {
        if (blockedNanoTime != null && loop.getNanoTime() - blockedNanoTime >= MAX_BLOCKED_NANOS) {
            blockedNanoTime = null;
            failRequests(createFullError(), List.of(urgentRequests, deferredRequests));
        }
    }

    /** The batch starts in a later task, so the messages of one read from a socket share it. */
    private void scheduleBatch() {
        if (isBusy) {
            return;
        }
        isBusy = true;
        long delayNanos = pacer.computeDelayNanos(loop.getNanoTime());
        if (delayNanos > 0) {
            loop.schedule(delayNanos, this::startBatch);
        } else {
            loop.execute(this::startBatch);
        }
    }

    private void startBatch() {
        Runnable end = announcementEnd;
        announcementEnd = null;
        fillAndWriteBatch();
        if (end != null) {
            end.run();
        }
    }

    private void fillAndWriteBatch() {
        isBusy = false;
        if (failure != null) {
            failRequests(failure, List.of(controlRequests, urgentRequests, deferredRequests));
            return;
        }
        long freeBytes = trimAddress + sizeBytes - endAddress;
        long dataLimitBytes = freeBytes - sizeBytes / RESERVE_DIVISOR;
        var batch = new Batch();
        batch.takeRequests(controlRequests, freeBytes, Long.MAX_VALUE);
        int controlCount = batch.requests.size();
        batch.takeRequests(urgentRequests, dataLimitBytes, Journal.MAX_BATCH_BYTES / 2);
        if (urgentRequests.isEmpty()) {
            batch.takeRequests(
                    deferredRequests,
                    freeBytes - sizeBytes / DEFERRED_RESERVE_DIVISOR,
                    batch.requests.isEmpty() ? 2 * MAX_DEFERRED_BYTES : MAX_DEFERRED_BYTES);
        }
        boolean hasData = batch.requests.size() > controlCount;
        if (hasData || (hasDueControlRequest && controlCount > 0) || failedBatchCount == 1) {
            writeBatch(batch.requests, hasData);
        } else {
            batch.requests.reversed().forEach(controlRequests::addFirst);
        }
        hasDueControlRequest = hasDueControlRequest && !controlRequests.isEmpty();
        if (freeBytes == 0) {
            hasDueControlRequest = false;
            failRequests(createFullError(), List.of(controlRequests));
        }
        if (!hasData && controlCount < JournalFormat.MAX_RECORD_COUNT && hasQueuedData() && blockedNanoTime == null) {
            blockedNanoTime = loop.getNanoTime();
            listener.onUsedBytesChange();
        } else if (hasData) {
            blockedNanoTime = null;
        }
    }

    private boolean hasQueuedData() {
        return !urgentRequests.isEmpty() || !deferredRequests.isEmpty();
    }

    private void writeBatch(List<Request> requests, boolean hasData) {
        isBusy = true;
        long startNanos = loop.getNanoTime();
        pacer.recordBatchStart(startNanos);
        long address = endAddress;
        JournalBatch.Builder table = JournalBatch.newBuilder().setIsPreviousSynced(hasSyncedBatch);
        requests.forEach(request -> table.addRecords(request.record()));
        ByteBuffer encodedTable = JournalFormat.encodeTable(salt, address, table.build());
        long payloadAddress = address + encodedTable.limit();
        long payloadBytes = JournalFormat.sumPayloadBytes(table.getRecordsList());
        long batchBytes = JournalFormat.computeBatchBytes(encodedTable.limit(), payloadBytes);
        List<ByteBuffer> sources = new ArrayList<>(List.of(encodedTable));
        requests.forEach(request -> sources.addAll(request.payload()));
        sources.add(RingFile.getZeros((int) (batchBytes - payloadBytes - 2L * encodedTable.limit())));
        sources.add(JournalFormat.encodeTrailer(encodedTable));
        DiskTasks.handleResult(
                loop,
                DiskTasks.submitAction(
                        device.writeExecutor(), loop, () -> ring.writeDurably(address, sources, hasData)),
                _ -> {
                    lastBatchNanos = loop.getNanoTime() - startNanos;
                    endAddress = address + batchBytes;
                    // A pause after a full batch would limit the rate of the journal itself.
                    if (!isExternal && batchBytes < Journal.MAX_BATCH_BYTES / 2) {
                        pacer.recordLocalBatchEnd(loop.getNanoTime(), (double) (endAddress - trimAddress) / sizeBytes);
                    }
                    completeBatch(requests, address, payloadAddress);
                },
                error -> failBatch(requests, hasData, error));
    }

    private void completeBatch(List<Request> requests, long batchAddress, long payloadAddress) {
        hasSyncedBatch = true;
        failedBatchCount = 0;
        long address = payloadAddress;
        for (Request request : requests) {
            int lengthBytes = request.record().getAppend().getLength();
            request.result()
                    .complete(new JournalExtent(
                            request.record().getAppend().getPosition(), lengthBytes, address, batchAddress));
            address += lengthBytes;
        }
        isBusy = false;
        if (hasDueControlRequest || hasQueuedData() || failure != null || announcementEnd != null) {
            scheduleBatch();
        }
        listener.onUsedBytesChange();
    }

    /** After a first failure a batch follows even without records, so that a replay does not find those of the failed one. */
    private void failBatch(List<Request> requests, boolean hasData, IOException error) {
        failedBatchCount++;
        boolean retriesControl = hasData && error instanceof DiskFullException;
        for (Request request : requests.reversed()) {
            if (retriesControl && request.priority() == Priority.CONTROL) {
                controlRequests.addFirst(request);
                hasDueControlRequest = true;
            } else {
                request.result().completeExceptionally(error);
            }
        }
        isBusy = false;
        scheduleBatch();
        if (failedBatchCount > 1 || error instanceof DiskFullException || error instanceof TaskAbortedException) {
            listener.onPersistentFailure(error);
        }
    }

    private IOException createFullError() {
        return new ResourceLimitException("the journal is full: %d of %d bytes wait for destaging"
                .formatted(endAddress - trimAddress, sizeBytes));
    }

    private static void failRequests(IOException error, List<Deque<Request>> queues) {
        List<Request> requests = new ArrayList<>();
        for (Deque<Request> queue : queues) {
            requests.addAll(queue);
            queue.clear();
        }
        requests.forEach(request -> request.result().completeExceptionally(error));
    }

    private static final class Batch {
        final List<Request> requests = new ArrayList<>();
        long payloadBytes;

        /** Takes requests while the batch fits in {@code limitBytes}, until its payloads have reached {@code targetBytes}. */
        void takeRequests(Deque<Request> queue, long limitBytes, long targetBytes) {
            while (!queue.isEmpty() && requests.size() < JournalFormat.MAX_RECORD_COUNT && payloadBytes < targetBytes) {
                long newPayloadBytes =
                        payloadBytes + queue.getFirst().record().getAppend().getLength();
                long maxEncodedBytes = (requests.size() + 2L) * JournalFormat.MAX_RECORD_BYTES;
                if (JournalFormat.computeBatchBytes(maxEncodedBytes, newPayloadBytes) > limitBytes) {
                    return;
                }
                payloadBytes = newPayloadBytes;
                requests.add(queue.removeFirst());
            }
        }
    }
}
