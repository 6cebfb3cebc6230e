package io.leasefs.chunkserver.store.journal;

import io.leasefs.chunkserver.store.StreamShare;
import io.leasefs.chunkserver.wire.JournalRecord;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The creations and packets that wait for a journal, and the choice of those in its next batch. It performs no I/O and reads no clock.
 *
 * <ol>
 *   <li>Creations come first, and then the flushes within a feed's {@link StreamShare}, oldest feed first.
 *   <li>The rest is served by self-clocked fair queueing, so a short write passes long ones. Beside feeds it gets little of each batch,
 *       and a quota of the journal, so that destaging is never far behind when the feeds need space.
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

    /** Beside feeds, the rest may leave destaging as much work as this share of the journal holds. */
    private static final int BULK_QUOTA_DIVISOR = 8;

    /** A hard disk transfers this many bytes in the time of one sync, which each replica costs. */
    private static final int SYNC_COST_BYTES = 3 << 20;

    /** One record. Only packets have a share that is not exempt. */
    static final class Request {
        final JournalRecord record;
        final List<ByteBuffer> payload;
        final CompletableFuture<JournalExtent> result = new CompletableFuture<>();
        final boolean isControl;
        private StreamShare share = EXEMPT_SHARE;
        private boolean isUrgent;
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

    /** The bytes beyond its share that a replica has had since its last sync. */
    private static final class QuotaUse {
        long totalBytes;
        long unwrittenBytes;
    }

    static final StreamShare EXEMPT_SHARE = new StreamShare();

    final FeedAdmission admission;

    /** The most other bytes that a flush waits for in its own batch, and half of those in the batch before. */
    final long bulkBytesPerBatch;

    private final long sizeBytes;
    private final long quotaBytes;
    private final long syncCostBytes;
    private final List<Request> requests = new ArrayList<>();

    /** The part of the quota that each stream uses. It is never iterated. */
    private final Map<StreamShare, QuotaUse> quotaUses = new HashMap<>();

    private long usedQuotaBytes;
    private long virtualTime;
    private int skippedBatchCount;
    private boolean lacksSpace;

    RecordQueue(long sizeBytes, long nowNanos) {
        this.sizeBytes = sizeBytes;
        this.bulkBytesPerBatch = Math.min(MAX_BULK_BYTES, sizeBytes / 64);
        this.quotaBytes = sizeBytes / BULK_QUOTA_DIVISOR;
        this.syncCostBytes = Math.min(SYNC_COST_BYTES, quotaBytes / 16);
        this.admission = new FeedAdmission(nowNanos);
    }

    boolean isEmpty() {
        return requests.isEmpty();
    }

    void addRequest(Request request, StreamShare share, boolean isUrgent) {
        request.share = share;
        request.isUrgent = isUrgent;
        request.finishTag =
                virtualTime + (isInTurn(share) ? 0 : computeCostBytes(request) * (share.isBulk() ? FEED_WEIGHT : 1));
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

    /** Returns whether the replica of {@code share} should be synced, to make room in the quota. */
    boolean holdsScarceQuota(StreamShare share) {
        return admission.hasFeeds() && usedQuotaBytes > quotaBytes / 2 && quotaUses.containsKey(share);
    }

    /** Returns whether the last {@link #fillBatch} has left a record for lack of space in the journal. */
    boolean lacksSpace() {
        return lacksSpace;
    }

    /** Records what remains to be done for the replica of {@code share}: to write {@code unwrittenBytes}, and perhaps to sync it. */
    void releaseQuota(StreamShare share, long unwrittenBytes, boolean isSynced) {
        QuotaUse use = quotaUses.get(share);
        if (use == null) {
            return;
        }
        long releasedBytes = Math.max(0, use.unwrittenBytes - unwrittenBytes);
        use.unwrittenBytes -= releasedBytes;
        usedQuotaBytes -= releasedBytes;
        if (isSynced && (use.unwrittenBytes == 0 || share.isAdmitted())) {
            usedQuotaBytes -= use.unwrittenBytes + computeSyncCostBytes(use.totalBytes);
            quotaUses.remove(share);
        }
    }

    void updateAdmission(long freeBytes, long nowNanos) {
        admission.updateAdmission(
                freeBytes - sizeBytes / RESERVE_DIVISOR, freeBytes < sizeBytes / BULK_RESERVE_DIVISOR, nowNanos);
    }

    /** Moves records to {@code batch}, for a journal with {@code freeBytes}. */
    void fillBatch(Batch batch, long freeBytes, long nowNanos) {
        lacksSpace = false;
        requests.forEach(request -> admission.recordWaiting(request.share));
        updateAdmission(freeBytes, nowNanos);
        for (Request request : requests) {
            request.isWithinShare = request.share.isExempt() || request.share.hasTokens(nowNanos);
        }
        requests.sort(Comparator.comparing((Request request) -> !request.hasPriority())
                .thenComparingLong(request -> computeRank(request, nowNanos)));
        int firstBulkIndex = 0;
        boolean areFlushesTaken = true;
        for (; firstBulkIndex < requests.size() && requests.get(firstBulkIndex).hasPriority(); firstBulkIndex++) {
            areFlushesTaken = areFlushesTaken
                    && batch.payloadBytes < TARGET_BATCH_BYTES
                    && tryTake(requests.get(firstBulkIndex), batch, freeBytes - sizeBytes / RESERVE_DIVISOR, nowNanos);
        }
        if (areFlushesTaken || ++skippedBatchCount >= MAX_SKIPPED_BATCH_COUNT) {
            skippedBatchCount = 0;
            takeBulk(requests.subList(firstBulkIndex, requests.size()), batch, freeBytes, nowNanos);
        }
        requests.removeIf(request -> request.isTaken);
        requests.forEach(request -> request.share.setQueued(!request.isWithinShare, nowNanos));
    }

    /** A turn lasts until the replica's bytes are worth its sync. With shorter ones, the disk would do little else than sync. */
    private boolean isInTurn(StreamShare share) {
        QuotaUse use = quotaUses.get(share);
        return use != null && use.totalBytes < syncCostBytes;
    }

    private long computeCostBytes(Request request) {
        QuotaUse use = quotaUses.get(request.share);
        long previousBytes = use == null ? 0 : use.totalBytes;
        return request.getLengthBytes()
                + computeSyncCostBytes(previousBytes + request.getLengthBytes())
                - computeSyncCostBytes(previousBytes);
    }

    /** The seals of short replicas share their syncs. */
    private long computeSyncCostBytes(long byteCount) {
        return byteCount == 0 ? 0 : Math.min(syncCostBytes, syncCostBytes / 32 + 8 * byteCount);
    }

    private static long computeRank(Request request, long nowNanos) {
        if (!request.hasPriority()) {
            return request.finishTag;
        }
        return request.share.isExempt() ? Long.MIN_VALUE : request.share.getStartNanos() - nowNanos;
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
            if (request.isWithinShare || !hasFeeds || usedQuotaBytes < quotaBytes || isInTurn(request.share)) {
                long reserveBytes = sizeBytes / BULK_RESERVE_DIVISOR + sizeBytes / RESERVE_DIVISOR;
                if (tryTake(request, batch, freeBytes - reserveBytes, nowNanos)) {
                    virtualTime = Math.max(virtualTime, request.finishTag);
                }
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
                usedQuotaBytes += computeCostBytes(request);
                QuotaUse use = quotaUses.computeIfAbsent(request.share, _ -> new QuotaUse());
                use.totalBytes += request.getLengthBytes();
                use.unwrittenBytes += request.getLengthBytes();
            }
        }
        if (request.isTaken) {
            request.share.setQueued(false, nowNanos);
            admission.recordDeparture(request.share, request.getLengthBytes(), nowNanos);
        }
        return request.isTaken;
    }
}
