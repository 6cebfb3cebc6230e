package io.leasefs.chunkserver.store.log;

import com.google.common.collect.Iterables;
import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.store.log.BatchFormat.Batch;
import io.leasefs.chunkserver.store.log.LogLoader.LoadedLog;
import io.leasefs.chunkserver.wire.AppendRecord;
import io.leasefs.chunkserver.wire.BatchTable;
import io.leasefs.chunkserver.wire.LogRecord;
import io.leasefs.protocol.disk.AttachedDisk;
import io.leasefs.protocol.disk.DiskFullException;
import io.leasefs.protocol.runtime.EventLoop;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Group commit: everything that arrives while one batch is written shares the next one, so a disk does one write and
 * one sync for any number of replicas. Confined to the store's loop.
 *
 * <p>Packets that a caller waits for, creations and fences start a batch at once. Other records keep their order with
 * those, but wait briefly to share such a batch. Bulk bytes fill what the {@link BatchBudget} allows.
 *
 * <p>A flush also waits for the next batch: see {@link #commitLastBatch}.
 *
 * <p>A batch is applied to the catalog before its futures complete. A failed batch fails all of them and ends its
 * segment, so a failed sync is never followed by another on the same file.
 */
final class LogWriter {
    /** A batch of this size has amortized its sync, so the next one follows at once. */
    private static final int MAX_PACED_BATCH_BYTES = 4 << 20;

    /** Bulk bytes stay out of a batch with urgent requests, unless they have been left out this many times in a row. */
    private static final int MAX_SKIPPED_SLICE_COUNT = 3;

    /** The queue counts as a backlog if it has more than this many appends that each fill a slice. */
    private static final int MAX_LARGE_APPEND_COUNT = 2;

    /** Charged per request, so that the byte limits bound the table too. */
    private static final int REQUEST_OVERHEAD_BYTES = 256;

    private record Request(
            LogRecord.@Nullable Builder record,
            List<ByteBuffer> payload,
            int payloadBytes,
            boolean isBackground,
            CompletableFuture<Long> result) {
        /** Packets and moved bytes stay out of the spare segment. Records and the indexes of seals may use it. */
        boolean needsFreeSpace() {
            return isBackground || (record != null && record.hasAppend());
        }

        /** A record is stored in two tables, and that of a move can have megabytes. */
        int getChargedBytes() {
            return payloadBytes
                    + REQUEST_OVERHEAD_BYTES
                    + (record != null && record.hasMove() ? 2 * record.getMove().getSerializedSize() : 0);
        }

        boolean isAppendOf(long serialNumber) {
            return record != null && record.hasAppend() && record.getSerialNumber() == serialNumber;
        }

        /** Applies to a request in the foreground queue. */
        boolean isUrgent() {
            return record == null ? payloadBytes == 0 : record.hasAppend() || record.hasHeader();
        }
    }

    private final EventLoop loop;
    private final AttachedDisk attachedDisk;
    private final Catalog catalog;
    private final SegmentAppender appender;
    private final SpareSegment spare;
    private final CommitPacer pacer;
    private final BatchBudget budget;
    private final ArrayDeque<Request> foregroundQueue = new ArrayDeque<>();
    private final ArrayDeque<Request> backgroundQueue = new ArrayDeque<>();
    private Runnable batchListener = () -> {};
    private @Nullable Batch lastBatch;
    private long nextAddress;
    private long writtenBytes;
    private int lastBatchBytes;
    private boolean isBusy;
    private EventLoop.@Nullable Timer lingerTimer;
    private boolean hasLingered;
    private int skippedSliceCount;

    /** While set, only records and indexes are written, into the spare segment. */
    private boolean isDiskFull;

    private boolean isSegmentEndRequested;

    LogWriter(EventLoop loop, AttachedDisk attachedDisk, LoadedLog loadedLog, Catalog catalog, SpareSegment spare) {
        this.loop = loop;
        this.attachedDisk = attachedDisk;
        this.catalog = catalog;
        this.appender = new SegmentAppender(attachedDisk.disk(), loadedLog.format(), spare, loadedLog.writtenMarker());
        this.spare = spare;
        this.pacer = new CommitPacer(loop.getNanoTime());
        this.budget = new BatchBudget(loop.getNanoTime());
        this.nextAddress = loadedLog.nextAddress();
        this.isDiskFull = Addresses.getPosition(nextAddress) > 0;
    }

    void setBatchListener(Runnable listener) {
        batchListener = listener;
    }

    /** Returns the address of the first batch that the catalog does not include. */
    long getNextAddress() {
        return nextAddress;
    }

    /** Returns the size of all batches that this writer has written. */
    long getWrittenBytes() {
        return writtenBytes;
    }

    /** Returns how many bulk bytes the next batch may hold. */
    int getSliceBytes() {
        return budget.getSliceBytes(loop.getNanoTime());
    }

    void recordFlush() {
        budget.recordFlush(loop.getNanoTime());
    }

    /** Moves a replica's queued background packets, if it has any, into the next batch. */
    void promoteAppend(long serialNumber) {
        for (Request request : backgroundQueue) {
            if (request.isAppendOf(serialNumber)) {
                backgroundQueue.removeIf(other -> other.isAppendOf(serialNumber));
                foregroundQueue.add(request);
                scheduleBatch();
                return;
            }
        }
    }

    /** Logs a record without a payload, in the next batch. */
    CompletableFuture<Long> writeRecord(LogRecord.Builder record) {
        return submitRequest(record, List.of(), false);
    }

    /** Logs packets that continue a replica at {@code position}. The buffers must stay valid until completion. */
    CompletableFuture<Long> writePackets(
            long serialNumber, long position, List<ByteBuffer> packets, boolean isBackground) {
        LogRecord.Builder record = LogRecord.newBuilder()
                .setSerialNumber(serialNumber)
                .setAppend(AppendRecord.newBuilder().setPosition(position));
        if (position > 0) {
            pacer.recordContinuation(serialNumber);
        }
        return submitRequest(record, packets, isBackground);
    }

    /**
     * Stores bytes that a later record will refer to, and returns their address. A record in the same batch could
     * survive a power loss that tears the bytes. The caller references them in the segment table at completion.
     */
    CompletableFuture<Long> writeBlob(List<ByteBuffer> bytes, boolean isBackground) {
        return submitRequest(null, bytes, isBackground);
    }

    /**
     * Completes once a later batch is durable, which may be empty. That batch repeats the records of the last one, and so proves
     * to a start that the last one was synced. Without it, a sector that the device has zeroed looks like one that was never written.
     */
    CompletableFuture<Long> commitLastBatch() {
        return submitRequest(null, List.of(), false);
    }

    /** Makes the next batch start a segment, so that the current one can be reclaimed. */
    void endSegment() {
        isSegmentEndRequested = true;
        scheduleBatch();
    }

    private CompletableFuture<Long> submitRequest(
            LogRecord.@Nullable Builder record, List<ByteBuffer> payload, boolean isBackground) {
        int payloadBytes = 0;
        for (ByteBuffer buffer : payload) {
            payloadBytes += buffer.remaining();
        }
        var request = new Request(record, payload, payloadBytes, isBackground, new CompletableFuture<>());
        (isBackground ? backgroundQueue : foregroundQueue).add(request);
        scheduleBatch();
        return request.result();
    }

    /** Defers the batch, so that the other messages of this loop iteration join it. */
    private void scheduleBatch() {
        if (!isBusy) {
            isBusy = true;
            loop.execute(this::startBatch);
        }
    }

    private void startBatch() {
        if (isSegmentEndRequested || Addresses.getPosition(nextAddress) >= spare.segmentBytes()) {
            skipToNextSegment();
            DiskTasks.submitAction(attachedDisk.writeExecutor(), loop, appender::closeSegment)
                    .whenComplete((_, _) -> loop.execute(this::startBatch));
            return;
        }
        long pacingDelayNanos = pacer.computeDelayNanos(loop.getNanoTime());
        if (isDiskFull
                && (!backgroundQueue.isEmpty() || foregroundQueue.stream().anyMatch(Request::needsFreeSpace))) {
            probeFreeSpace();
        } else if (pacingDelayNanos > 0 && lastBatchBytes < MAX_PACED_BATCH_BYTES) {
            loop.schedule(pacingDelayNanos, this::startBatch);
        } else if (tryLinger()) {
            isBusy = false;
        } else {
            writeBatch();
        }
    }

    /** Returns whether the queued requests should wait for an urgent one, and bounds that wait with a timer. */
    private boolean tryLinger() {
        if (hasLingered || foregroundQueue.stream().anyMatch(Request::isUrgent)) {
            return false;
        }
        IntSummaryStatistics payloads = Stream.concat(foregroundQueue.stream(), backgroundQueue.stream())
                .mapToInt(Request::payloadBytes)
                .summaryStatistics();
        long lingerNanos = payloads.getCount() == 0 ? 0 : budget.getLingerNanos(payloads.getSum(), loop.getNanoTime());
        if (lingerNanos > 0 && lingerTimer == null) {
            lingerTimer = loop.schedule(lingerNanos, () -> {
                hasLingered = true;
                scheduleBatch();
            });
        }
        return lingerNanos > 0;
    }

    private void probeFreeSpace() {
        DiskTasks.handleResult(
                loop,
                DiskTasks.submitAction(attachedDisk.writeExecutor(), loop, spare::createSpare),
                _ -> {
                    isDiskFull = false;
                    isSegmentEndRequested = true;
                    startBatch();
                },
                error -> {
                    failPayloadRequests(error);
                    writeBatch();
                });
    }

    private void failPayloadRequests(IOException error) {
        List<Request> requests = Stream.concat(foregroundQueue.stream(), backgroundQueue.stream())
                .filter(Request::needsFreeSpace)
                .toList();
        foregroundQueue.removeIf(Request::needsFreeSpace);
        backgroundQueue.clear();
        loop.execute(() -> requests.forEach(request -> request.result().completeExceptionally(error)));
    }

    private void writeBatch() {
        if (lingerTimer != null) {
            lingerTimer.cancel();
            lingerTimer = null;
        }
        hasLingered = false;
        List<Request> requests = new ArrayList<>();
        takeForegroundRequests(requests);
        if (requests.stream().noneMatch(Request::isUrgent) || ++skippedSliceCount > MAX_SKIPPED_SLICE_COUNT) {
            skippedSliceCount = 0;
            takeRequests(backgroundQueue, getSliceBytes(), requests);
        }
        if (requests.isEmpty()) {
            isBusy = false;
            return;
        }
        BatchTable.Builder table = BatchTable.newBuilder();
        if (lastBatch != null) {
            table.setPrevious(lastBatch.createCopy());
        }
        List<ByteBuffer> payloads = new ArrayList<>(requests.size());
        int payloadBytes = 0;
        for (Request request : requests) {
            LogRecord.Builder record = request.record();
            if (record != null) {
                if (record.hasAppend()) {
                    record.getAppendBuilder().setPayloadOffset(payloadBytes).setLength(request.payloadBytes());
                }
                table.addRecords(record);
            }
            // A batch that finds the disk full is written again.
            request.payload().forEach(buffer -> payloads.add(buffer.duplicate()));
            payloadBytes += request.payloadBytes();
        }
        long startNanos = loop.getNanoTime();
        pacer.recordBatchStart(startNanos);
        lastBatchBytes = payloadBytes;
        long address = nextAddress;
        boolean usesSpare = isDiskFull;
        Batch batch = BatchFormat.createBatch(address, table.build(), payloadBytes);
        DiskTasks.handleResult(
                loop,
                DiskTasks.submitWithResourceRetries(
                        attachedDisk.writeExecutor(),
                        loop,
                        () -> appender.writeBatch(address, batch, payloads, usesSpare)),
                _ -> {
                    budget.recordBatch(batch.payloadBytes(), loop.getNanoTime() - startNanos);
                    completeBatch(batch, requests);
                },
                error -> failBatch(error, requests));
    }

    private void completeBatch(Batch batch, List<Request> requests) {
        catalog.applyBatch(batch);
        lastBatch = batch;
        writtenBytes += batch.getEndAddress() - nextAddress;
        nextAddress = batch.getEndAddress();
        long payloadAddress = batch.payloadAddress();
        for (Request request : requests) {
            request.result().complete(payloadAddress);
            payloadAddress += request.payloadBytes();
        }
        batchListener.run();
        startBatch();
    }

    private void failBatch(IOException error, List<Request> requests) {
        if (!(error instanceof DiskFullException)) {
            requests.forEach(this::retainNamedSegments);
        }
        skipToNextSegment();
        if (error instanceof DiskFullException && !isDiskFull) {
            isDiskFull = true;
            requests.reversed().forEach(foregroundQueue::addFirst);
            failPayloadRequests(error);
        } else {
            requests.forEach(request -> request.result().completeExceptionally(error));
        }
        startBatch();
    }

    /** A failed batch may be durable nevertheless, and a restart then applies its seals and moves. */
    private void retainNamedSegments(Request request) {
        LogRecord.Builder record = request.record();
        if (record != null) {
            for (long address : Iterables.concat(
                    record.getSeal().getFootprintList(), record.getMove().getNewAddressesList())) {
                SegmentTable.Segment segment = catalog.getSegments().findSegment(Addresses.getSegment(address));
                if (segment != null) {
                    segment.failedBatchSegment = Addresses.getSegment(nextAddress);
                }
            }
        }
    }

    private void skipToNextSegment() {
        isSegmentEndRequested = false;
        nextAddress = Addresses.createAddress(Addresses.getSegment(nextAddress) + 1, 0);
    }

    /**
     * Small requests pass the appends that fill a slice, of which a batch takes one. A backlog of those fills the batch
     * instead: otherwise an overload, which makes every append large, would lower the throughput and sustain itself.
     */
    private void takeForegroundRequests(List<Request> requests) {
        int sliceBytes = getSliceBytes();
        ArrayDeque<Request> largeAppends = new ArrayDeque<>();
        long takenBytes = 0;
        while (takenBytes < BatchBudget.MAX_BATCH_BYTES && !foregroundQueue.isEmpty()) {
            Request request = foregroundQueue.remove();
            if (request.isUrgent() && request.payloadBytes() >= sliceBytes) {
                largeAppends.add(request);
            } else {
                requests.add(request);
                takenBytes += request.getChargedBytes();
            }
        }
        boolean hasBacklog = largeAppends.size() > MAX_LARGE_APPEND_COUNT;
        takeRequests(
                largeAppends, hasBacklog ? Math.max(1, BatchBudget.MAX_BATCH_BYTES - (int) takenBytes) : 1, requests);
        largeAppends.reversed().forEach(foregroundQueue::addFirst);
    }

    private static void takeRequests(ArrayDeque<Request> queue, int limitBytes, List<Request> requests) {
        long takenBytes = 0;
        while (takenBytes < limitBytes && !queue.isEmpty()) {
            Request request = queue.remove();
            requests.add(request);
            takenBytes += request.getChargedBytes();
        }
    }
}
