package io.leasefs.chunkserver.store.journal;

import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.disk.TaskAbortedException;
import io.leasefs.chunkserver.store.StreamShare;
import io.leasefs.chunkserver.store.journal.RecordQueue.Request;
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
    /** A release waits this long for a batch to join. */
    private static final long MAX_RELEASE_DELAY_NANOS = Duration.ofMillis(250).toNanos();

    /** By then the writers have been told of the delay, and those with another pipeline have moved. */
    private static final long MAX_BLOCKED_NANOS = Duration.ofSeconds(5).toNanos();

    /** While records wait for a newer forecast, it is updated at this interval, and less often as it has more replicas to visit. */
    private static final long MIN_FORECAST_INTERVAL_NANOS =
            Duration.ofMillis(10).toNanos();

    private static final long FORECAST_NANOS_PER_REPLICA = 50_000;

    /** What the writer tells its journal. */
    interface Listener {
        /** Runs after each batch, and when records start to wait for space. */
        void onUsedBytesChange();

        /** Runs repeatedly while records wait for a newer forecast. */
        void onThrottling();

        /** Runs when two consecutive batches have failed, or the disk is full, or the device has left service. */
        void onPersistentFailure(IOException cause);
    }

    final RecordQueue dataRequests;
    final TableSummaries summaries;

    private final EventLoop loop;
    private final AttachedDisk device;
    private final RingFile ring;
    private final long salt;
    private final long sizeBytes;
    private final boolean isExternal;
    private final Listener listener;
    private final CommitPacer pacer;
    private final Deque<Request> controlRequests = new ArrayDeque<>();
    private long trimAddress;
    private long endAddress;

    /** The fields of the next table that describe the last batch which this process has synced. */
    private JournalBatch previousDescription = JournalBatch.getDefaultInstance();

    private boolean hasDueControlRequest;
    private boolean isReleaseTimerRunning;
    private boolean isForecastTimerRunning;
    private int retentionCount;
    private boolean isBusy;
    private int failedBatchCount;

    /** Whether a batch follows even without records. */
    private boolean isEmptyBatchDue;

    private long firstFailureNanoTime;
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
        this.summaries = new TableSummaries(descriptor, endAddress);
        this.dataRequests = new RecordQueue(sizeBytes, loop.getNanoTime());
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

    long getBlockedNanos() {
        return blockedNanoTime == null ? 0 : loop.getNanoTime() - blockedNanoTime;
    }

    /** Returns the time since the first of the consecutive batches that have failed. Valid after a failed batch. */
    long getFailingNanos() {
        return loop.getNanoTime() - firstFailureNanoTime;
    }

    /** Writes a batch even without records, so that a handle which no longer reaches the device fails the journal. */
    void testWrite() {
        isEmptyBatchDue = true;
        scheduleBatch();
    }

    boolean isIdle() {
        return !isBusy && controlRequests.isEmpty() && dataRequests.isEmpty();
    }

    /** Queues a creation or packets. Never completes inline. */
    CompletableFuture<JournalExtent> submitData(
            JournalRecord record, List<ByteBuffer> payload, StreamShare share, boolean isUrgent, boolean addsSync) {
        var request = new Request(record, payload, false);
        dataRequests.addRequest(request, share, isUrgent, addsSync);
        if (record.getAppend().getPosition() > 0) {
            pacer.recordContinuation(record.getSerialNumber());
        }
        scheduleBatch();
        return request.result;
    }

    /** Queues a record that precedes all data, and may use the journal's reserve. Never completes inline. */
    CompletableFuture<JournalExtent> submitControl(JournalRecord record) {
        var request = new Request(record, List.of(), true);
        controlRequests.add(request);
        if (!record.getIsReleased()) {
            hasDueControlRequest = true;
            scheduleBatch();
        } else if (!isReleaseTimerRunning) {
            isReleaseTimerRunning = true;
            loop.schedule(MAX_RELEASE_DELAY_NANOS, () -> {
                isReleaseTimerRunning = false;
                hasDueControlRequest = !controlRequests.isEmpty();
                scheduleBatch();
            });
        }
        return request.result;
    }

    void promoteRecords(long serialNumber) {
        if (dataRequests.promoteRequests(serialNumber)) {
            scheduleBatch();
        }
    }

    /** See {@link SpaceForecast#updateForecast}. */
    void updateForecast(List<Journal.Retention> retentions) {
        retentionCount = retentions.size();
        dataRequests.forecast.updateForecast(
                retentions, trimAddress, endAddress, dataRequests.admission.getSustainedBytesPerSecond());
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
        if (hasQueuedData()) {
            scheduleBatch();
        }
        if (blockedNanoTime != null && loop.getNanoTime() - blockedNanoTime >= MAX_BLOCKED_NANOS) {
            blockedNanoTime = null;
            failDataRequests(createFullError());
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
            IOException cause = failure;
            failControlRequests(cause);
            failDataRequests(cause);
            return;
        }
        long freeBytes = trimAddress + sizeBytes - endAddress;
        var batch = new RecordQueue.Batch();
        while (!controlRequests.isEmpty() && batch.tryAdd(controlRequests.getFirst(), freeBytes)) {
            controlRequests.removeFirst();
        }
        int controlCount = batch.requests.size();
        dataRequests.fillBatch(batch, freeBytes, loop.getNanoTime());
        if (dataRequests.isThrottled()) {
            scheduleForecast();
        }
        boolean hasData = batch.requests.size() > controlCount;
        if (hasData || (hasDueControlRequest && controlCount > 0) || (isEmptyBatchDue && freeBytes > 0)) {
            writeBatch(batch.requests, hasData);
        } else {
            batch.requests.reversed().forEach(controlRequests::addFirst);
        }
        hasDueControlRequest = hasDueControlRequest && !controlRequests.isEmpty();
        if (freeBytes == 0) {
            hasDueControlRequest = false;
            failControlRequests(createFullError());
        }
        if (!hasData
                && controlCount < JournalFormat.MAX_RECORD_COUNT
                && dataRequests.lacksSpace()
                && blockedNanoTime == null) {
            blockedNanoTime = loop.getNanoTime();
            listener.onUsedBytesChange();
        } else if (hasData || dataRequests.isEmpty()) {
            blockedNanoTime = null;
        }
    }

    private void scheduleForecast() {
        if (!isForecastTimerRunning) {
            isForecastTimerRunning = true;
            loop.schedule(MIN_FORECAST_INTERVAL_NANOS + retentionCount * FORECAST_NANOS_PER_REPLICA, () -> {
                isForecastTimerRunning = false;
                listener.onThrottling();
                scheduleBatch();
            });
        }
    }

    private boolean hasQueuedData() {
        return !dataRequests.isEmpty();
    }

    private void writeBatch(List<Request> requests, boolean hasData) {
        isBusy = true;
        isEmptyBatchDue = false;
        long startNanos = loop.getNanoTime();
        pacer.recordBatchStart(startNanos);
        long address = endAddress;
        JournalBatch.Builder table = previousDescription.toBuilder();
        requests.forEach(request -> table.addRecords(request.record));
        ByteBuffer encodedTable = JournalFormat.encodeTable(salt, address, table.build());
        long payloadAddress = address + encodedTable.limit();
        long payloadBytes = JournalFormat.sumPayloadBytes(table.getRecordsList());
        long batchBytes = JournalFormat.computeBatchBytes(encodedTable.limit(), payloadBytes);
        List<ByteBuffer> sources = new ArrayList<>(List.of(encodedTable));
        requests.forEach(request -> sources.addAll(request.payload));
        sources.add(RingFile.getZeros((int) (batchBytes - payloadBytes - 2L * encodedTable.limit())));
        sources.add(JournalFormat.encodeTrailer(encodedTable));
        DiskTasks.handleResult(
                loop,
                DiskTasks.submitAction(
                        device.writeExecutor(), loop, () -> ring.writeDurably(address, sources, hasData)),
                _ -> {
                    lastBatchNanos = loop.getNanoTime() - startNanos;
                    endAddress = address + batchBytes;
                    previousDescription = JournalBatch.newBuilder()
                            .setIsPreviousSynced(true)
                            .setPreviousAddress(address)
                            .setPreviousFilter(LostRecords.encodeFilter(table.build()))
                            .build();
                    // A pause after a full batch would limit the rate of the journal itself.
                    if (!isExternal && batchBytes < Journal.MAX_BATCH_BYTES / 2) {
                        pacer.recordLocalBatchEnd(
                                loop.getNanoTime(),
                                (double) (endAddress - trimAddress) / sizeBytes,
                                dataRequests.getDestagingShortage());
                    }
                    Request summary = summaries.recordBatch(encodedTable, endAddress, hasData);
                    if (summary != null) {
                        controlRequests.add(summary);
                        hasDueControlRequest = true;
                    }
                    completeBatch(requests, address, payloadAddress);
                },
                error -> failBatch(requests, hasData, error));
    }

    private void completeBatch(List<Request> requests, long batchAddress, long payloadAddress) {
        failedBatchCount = 0;
        long address = payloadAddress;
        for (Request request : requests) {
            int lengthBytes = request.record.getAppend().getLength();
            request.result.complete(
                    new JournalExtent(request.record.getAppend().getPosition(), lengthBytes, address, batchAddress));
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
        if (++failedBatchCount == 1) {
            isEmptyBatchDue = true;
            firstFailureNanoTime = loop.getNanoTime();
        }
        boolean retriesControl = hasData && error instanceof DiskFullException;
        for (Request request : requests.reversed()) {
            if (retriesControl && request.isControl) {
                controlRequests.addFirst(request);
                hasDueControlRequest = true;
            } else {
                request.result.completeExceptionally(error);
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

    private void failControlRequests(IOException error) {
        List<Request> requests = List.copyOf(controlRequests);
        controlRequests.clear();
        requests.forEach(request -> request.result.completeExceptionally(error));
    }

    private void failDataRequests(IOException error) {
        dataRequests.removeAll(loop.getNanoTime()).forEach(request -> request.result.completeExceptionally(error));
    }
}
