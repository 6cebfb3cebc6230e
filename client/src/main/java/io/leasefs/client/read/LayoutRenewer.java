package io.leasefs.client.read;

import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.AccessGrant;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Renews a reader's grant, and lists the chunks ahead of its position, before the reader needs either. Chunk servers
 * postpone the expiry of grants while they hear from no leader, so the reader outlasts an outage of the metadata
 * servers. A failed renewal changes nothing: a read after the expiry reports the cause. Confined to the group's loop.
 */
final class LayoutRenewer {
    /** A period without a new grant is followed by a renewal, so a grant is at most 20 s old. It is valid for 30 s. */
    private static final long PERIOD_NANOS = Duration.ofSeconds(10).toNanos();

    /**
     * Renewals stop after 10 minutes without a read. This bounds the cost of a reader that is idle, or was dropped
     * without a close.
     */
    private static final int MAX_IDLE_PERIOD_COUNT = 60;

    private final ReaderGroup group;
    private final long fileId;
    private final FileLayout layout;
    private EventLoop.@Nullable Timer timer;
    private @Nullable CompletableFuture<MetadataResponse> call;
    private long readOffset;
    private int idlePeriodCount;
    private final AtomicInteger pendingFetchCount = new AtomicInteger();
    private int skippedPeriodCount;
    private boolean isStopped;

    LayoutRenewer(ReaderGroup group, long fileId, FileLayout layout) {
        this.group = group;
        this.fileId = fileId;
        this.layout = layout;
    }

    /** Starts or continues the renewals, which list from {@code offset} on. */
    void recordRead(long offset) {
        readOffset = offset;
        idlePeriodCount = 0;
        if (timer == null && !isStopped) {
            schedulePeriod();
        }
    }

    /** Like {@link #recordRead}. The reader is not idle until {@code fetch} ends, which can take long on a slow link. */
    void recordFetch(long offset, CompletableFuture<?> fetch) {
        recordRead(offset);
        pendingFetchCount.incrementAndGet();
        fetch.whenComplete((block, error) -> pendingFetchCount.decrementAndGet());
    }

    void stopRenewals() {
        isStopped = true;
        if (timer != null) {
            timer.cancel();
        }
        if (call != null) {
            call.cancel(false);
        }
    }

    private void schedulePeriod() {
        AccessGrant grant = layout.getGrant();
        timer = group.getLoop().getEventLoop().schedule(PERIOD_NANOS, () -> {
            timer = null;
            idlePeriodCount = pendingFetchCount.get() > 0 ? 0 : idlePeriodCount + 1;
            if (idlePeriodCount <= MAX_IDLE_PERIOD_COUNT) {
                // A follower's lists renew the grant too, but start at the end of the file.
                if ((grant.equals(layout.getGrant()) || ++skippedPeriodCount > 1) && (call == null || call.isDone())) {
                    renewLayout();
                }
                schedulePeriod();
            }
        });
    }

    private void renewLayout() {
        skippedPeriodCount = 0;
        long knownLength = layout.getLength();
        call = group.getMetadata()
                .callLeader(MetadataRequest.newBuilder()
                        .setListChunks(group.createListRequest(fileId).setOffset(readOffset)));
        group.getLoop()
                .handleResult(
                        call, response -> layout.addSealedChunks(response.getChunkList(), knownLength), error -> {});
    }
}
