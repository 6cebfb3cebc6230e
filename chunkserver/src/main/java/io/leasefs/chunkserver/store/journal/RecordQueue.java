package io.leasefs.chunkserver.store.journal;

import io.leasefs.chunkserver.store.StreamShare;
import io.leasefs.chunkserver.wire.JournalRecord;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The creations and packets that wait for a journal, and the choice of those in its next batch. It performs no I/O and reads no clock.
 *
 * <ol>
 *   <li>Creations come first, and then the flushes within a feed's {@link StreamShare}, oldest feed first.
 *   <li>The rest is served by self-clocked fair queueing, so a short write passes long ones. Beside feeds it gets little of each batch,
 *       and only what the {@link SpaceForecast} leaves.
 * </ol>
 */
final class RecordQueue {
    private static final int MAX_BULK_BYTES = 1 << 20;

    private static final int TARGET_BATCH_BYTES = Journal.MAX_BATCH_BYTES / 2;

    /** A new feed, or one that catches up, gets this many times the bytes of a bulk stream. */
    private static final int FEED_WEIGHT = 4;

    /** The rest joins at least one of this many batches, however many flushes wait. */
    private static final int MAX_SKIPPED_BATCH_COUNT = 8;

    /** This share of the journal is kept for fences and releases. */
    private static final int RESERVE_DIVISOR = 16;

    /** The rest also leaves this share, so that uploads neither block flushes nor make their writers move. */
    private static final int BULK_RESERVE_DIVISOR = 4;

    /** One record. Only packets have a share that is not exempt. */
    static final class Request {
        final JournalRecord record;
        final List<ByteBuffer> payload;
        final CompletableFuture<JournalExtent> result = new CompletableFuture<>();
        final boolean isControl;
        private StreamShare share = EXEMPT_SHARE;
        private boolean isUrgent;
        private boolean addsSync;
        private boolean isWithinShare;
        private boolean isTaken;
        private long finishTag;

        Request(JournalRecord record, List<ByteBuffer> payload, boolean isControl) {
            this.record = record;
            this.payload = payload;
            this.isControl = isControl;
        }

        private int getLengthBytes() {
            return record.getAppend().getLength();
        }

        private boolean hasPriority() {
            return isUrgent && isWithinShare;
        }
    }

    /** The records of one write. */
    static final class Batch {
        final List<Request> requests = new ArrayList<>();
        private long payloadBytes;

        /** Adds {@code request} if the batch then fits in {@code limitBytes}. */
        boolean tryAdd(Request request, long limitBytes) {
            long newPayloadBytes = payloadBytes + request.getLengthBytes();
            long maxEncodedBytes = (requests.size() + 2L) * JournalFormat.MAX_RECORD_BYTES;
            if (requests.size() == JournalFormat.MAX_RECORD_COUNT
                    || newPayloadBytes > Journal.MAX_BATCH_BYTES
                    || JournalFormat.computeBatchBytes(maxEncodedBytes, newPayloadBytes) > limitBytes) {
                return false;
            }
            payloadBytes = newPayloadBytes;
            return requests.add(request);
        }
    }

    static final StreamShare EXEMPT_SHARE = new StreamShare();

    final DestagingCosts costs;
    final SpaceForecast forecast;
    final FeedAdmission admission;

    /** The most other bytes that a flush waits for in its own batch, and half of those in the batch before. */
    final long bulkBytesPerBatch;

    private final long sizeBytes;
    private final List<Request> requests = new ArrayList<>();
    private long virtualTime;
    private int skippedBatchCount;
    private boolean lacksSpace;
    private boolean isThrottled;

    RecordQueue(long sizeBytes, long nowNanos) {
        this.sizeBytes = sizeBytes;
        this.bulkBytesPerBatch = Math.min(MAX_BULK_BYTES, sizeBytes / 64);
        this.costs = new DestagingCosts(nowNanos);
        this.forecast = new SpaceForecast(sizeBytes, costs);
        this.admission = new FeedAdmission(costs, forecast, nowNanos);
    }

    boolean isEmpty() {
        return requests.isEmpty();
    }

    /** @param addsSync whether the record is the first packet that its replica retains */
    void addRequest(Request request, StreamShare share, boolean isUrgent, boolean addsSync) {
        request.share = share;
        request.isUrgent = isUrgent;
        request.addsSync = addsSync;
        request.finishTag = virtualTime + (long) request.getLengthBytes() * (share.isBulk() ? FEED_WEIGHT : 1);
        requests.add(request);
    }

    /** Returns whether the replica had a record in the queue. */
    boolean promoteRequests(long serialNumber) {
        boolean isFound = false;
        for (Request request : requests) {
            if (request.record.getSerialNumber() == serialNumber) {
                request.isUrgent = true;
                isFound = true;
            }
        }
        return isFound;
    }

    List<Request> removeRequests(StreamShare share) {
        List<Request> removed =
                requests.stream().filter(request -> request.share.equals(share)).toList();
        requests.removeAll(removed);
        return removed;
    }

    List<Request> removeAll(long nowNanos) {
        List<Request> removed = List.copyOf(requests);
        requests.clear();
        removed.forEach(request -> admission.recordDeparture(request.share, 0, nowNanos));
        return removed;
    }

    /** Returns 0 while destaging keeps up with the feeds, and up to 1 as it falls behind them or admission would slow one. */
    double getDestagingShortage() {
        return admission.exceedsSustainedRate() ? 1 : forecast.getBacklogPressure();
    }

    /** Returns whether the last {@link #fillBatch} has left a record for lack of space in the journal. */
    boolean lacksSpace() {
        return lacksSpace;
    }

    /** Returns whether the last {@link #fillBatch} has left a record that a newer forecast may allow. */
    boolean isThrottled() {
        return isThrottled;
    }

    /** Moves records to {@code batch}, for a journal with {@code freeBytes}. */
    void fillBatch(Batch batch, long freeBytes, long nowNanos) {
        lacksSpace = false;
        isThrottled = false;
        requests.forEach(request -> admission.recordWaiting(request.share));
        admission.updateAdmission(nowNanos);
        for (Request request : requests) {
            request.isWithinShare = request.share.isExempt() || request.share.hasTokens(nowNanos);
        }
        requests.sort(Comparator.comparing((Request request) -> !request.hasPriority())
                .thenComparingLong(request -> computeRank(request, nowNanos)));
        // The forecast is updated between batches, so one must not take much of the journal.
        long targetBytes = admission.hasFeeds()
                ? Math.min(TARGET_BATCH_BYTES, sizeBytes / JournalSet.STEP_DIVISOR)
                : TARGET_BATCH_BYTES;
        int firstBulkIndex = 0;
        boolean areFlushesTaken = true;
        for (; firstBulkIndex < requests.size() && requests.get(firstBulkIndex).hasPriority(); firstBulkIndex++) {
            Request request = requests.get(firstBulkIndex);
            areFlushesTaken = areFlushesTaken
                    && batch.payloadBytes < targetBytes
                    && (tryTakeFlush(request, batch, freeBytes, nowNanos) || request.record.hasHeader());
        }
        if (areFlushesTaken || ++skippedBatchCount >= MAX_SKIPPED_BATCH_COUNT) {
            skippedBatchCount = 0;
            takeBulk(requests.subList(firstBulkIndex, requests.size()), batch, freeBytes, nowNanos);
        }
        requests.removeIf(request -> request.isTaken);
        requests.forEach(request -> request.share.setQueued(!request.isWithinShare, nowNanos));
    }

    private static long computeRank(Request request, long nowNanos) {
        if (!request.hasPriority()) {
            return request.finishTag;
        }
        return request.share.isExempt() ? Long.MIN_VALUE : request.share.getStartNanos() - nowNanos;
    }

    private boolean tryTakeFlush(Request request, Batch batch, long freeBytes, long nowNanos) {
        if (request.share.isFeed()
                && !admission.allowsBurst(request.share, batch.payloadBytes + request.getLengthBytes())) {
            isThrottled = true;
            return false;
        }
        // Streams that wait create many replicas, and a running feed has reserved its next ones.
        int reserveCount = request.record.hasHeader() && admission.hasFeeds() ? 2 : 1;
        return tryTake(request, batch, freeBytes - reserveCount * sizeBytes / RESERVE_DIVISOR, nowNanos);
    }

    private void takeBulk(List<Request> candidates, Batch batch, long freeBytes, long nowNanos) {
        long startBytes = batch.payloadBytes;
        boolean hasFeeds = admission.hasFeeds();
        for (Request request : candidates) {
            long targetBytes = request.isUrgent && !hasFeeds
                    ? TARGET_BATCH_BYTES
                    : startBytes + (startBytes == 0 ? 2 : 1) * (hasFeeds ? bulkBytesPerBatch : MAX_BULK_BYTES);
            if (batch.payloadBytes >= targetBytes) {
                return;
            }
            if (request.isWithinShare || !hasFeeds || forecast.allowsBulk()) {
                long reserveBytes = sizeBytes / BULK_RESERVE_DIVISOR + sizeBytes / RESERVE_DIVISOR;
                if (tryTake(request, batch, freeBytes - reserveBytes, nowNanos)) {
                    virtualTime = Math.max(virtualTime, request.finishTag);
                }
            } else {
                isThrottled = true;
            }
        }
    }

    private boolean tryTake(Request request, Batch batch, long limitBytes, long nowNanos) {
        request.isTaken = batch.tryAdd(request, limitBytes);
        lacksSpace |= !request.isTaken;
        if (request.isTaken && !request.share.isExempt()) {
            if (request.isWithinShare) {
                request.share.spendTokens(request.getLengthBytes());
            } else {
                forecast.chargeBulk(request.getLengthBytes(), request.addsSync);
            }
        }
        if (request.isTaken) {
            request.share.setQueued(false, nowNanos);
            admission.recordDeparture(request.share, request.getLengthBytes(), nowNanos);
        }
        return request.isTaken;
    }
}
