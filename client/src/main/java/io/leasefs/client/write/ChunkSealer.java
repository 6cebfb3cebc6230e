package io.leasefs.client.write;

import static com.google.common.base.Preconditions.checkState;

import io.leasefs.client.runtime.Backoff;
import io.leasefs.protocol.wire.ChunkSeal;
import io.leasefs.protocol.wire.EditRequest;
import io.leasefs.protocol.wire.EditResult;
import io.leasefs.protocol.wire.SealChunks;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Logs a writer's seals in the background, one edit at a time, and then its close. Confined to the writer's loop. */
final class ChunkSealer {
    private final WriterGroup group;
    private final WriterLease lease;
    private final OpenChunks chunks;
    private final SendWindow window;
    private final FlushedRuns captureRuns;
    private final WriterChunk.Listener listener;
    private final Backoff backoff;
    private long sealedLength;
    private long loggedFlushPoint;
    private boolean isBusy;

    ChunkSealer(
            WriterGroup group,
            WriterLease lease,
            OpenChunks chunks,
            SendWindow window,
            FlushedRuns captureRuns,
            WriterChunk.Listener listener) {
        this.captureRuns = captureRuns;
        this.group = group;
        this.lease = lease;
        this.chunks = chunks;
        this.window = window;
        this.listener = listener;
        this.backoff = new Backoff(group.eventLoop, Duration.ofMillis(100), Duration.ofSeconds(2));
    }

    boolean isBusy() {
        return isBusy;
    }

    /**
     * Seals whatever may be sealed, unless an edit is in flight. It also logs a flush point at the end of the sealed chunks,
     * because only an empty packet in the next chunk marks it, and that chunk may be sealed empty and deleted.
     */
    void sealChunks() {
        List<WriterChunk> sealableChunks = isBusy ? List.of() : chunks.findSealableChunks(window);
        long flushPoint = window.getFlushedLength();
        boolean hasUnloggedFlush = flushPoint == sealedLength && flushPoint > loggedFlushPoint;
        if (isBusy || (sealableChunks.isEmpty() && !hasUnloggedFlush)) {
            return;
        }
        isBusy = true;
        EditRequest.Builder edit = EditRequest.newBuilder().setSealChunks(createEdit(sealableChunks));
        group.loop.handleResult(
                group.metadata.applyLeaseEdit(lease.session(), edit, false),
                result -> {
                    chunks.getChunks().removeAll(sealableChunks);
                    sealedLength = edit.getSealChunks().getSealsList().stream()
                            .filter(seal -> seal.getStartOffset() < seal.getEndOffset())
                            .mapToLong(ChunkSeal::getEndOffset)
                            .reduce(sealedLength, Math::max);
                    loggedFlushPoint = flushPoint;
                    backoff.reset();
                    becomeIdle();
                },
                error -> {
                    backoff.scheduleRetry(this::becomeIdle);
                    listener.onAttemptFailed(error);
                });
    }

    /** Seals every chunk and releases the lease. Every packet must be acknowledged, and no edit in flight. */
    CompletableFuture<EditResult> closeFile() {
        checkState(
                !isBusy && window.isEmpty(),
                "file %s has unfinished work at its close",
                lease.lease().getFileId());
        chunks.getChunks().forEach(WriterChunk::retire);
        List<WriterChunk> writtenChunks = chunks.findSealableChunks(window).stream()
                .filter(WriterChunk::hasExtent)
                .toList();
        return group.metadata.applyLeaseEdit(
                lease.session(), EditRequest.newBuilder().setClose(createEdit(writtenChunks)), true);
    }

    private SealChunks.Builder createEdit(List<WriterChunk> sealableChunks) {
        SealChunks.Builder edit = SealChunks.newBuilder()
                .setLease(lease.lease())
                .setFlushPoint(window.getFlushedLength())
                .addAllCaptureRuns(captureRuns.listRuns(window.getFlushedLength()));
        sealableChunks.forEach(chunk -> edit.addSeals(chunk.createSeal()));
        return edit;
    }

    private void becomeIdle() {
        isBusy = false;
        listener.advanceStream();
    }
}
