package io.leasefs.client.write;

import io.leasefs.client.metadata.MetadataClient;
import io.leasefs.client.metadata.Session;
import io.leasefs.client.runtime.CappedStopwatch;
import io.leasefs.client.runtime.ClientLoop;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.config.Units;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.LeaseGrant;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves one stream's packets through its chunks. A pipeline is never repaired: when the active chunk is full, broken
 * or late, the writer resends from the first unacknowledged packet into a reserved chunk. Every event ends in {@link
 * #advanceStream}, which derives the next steps from the state. Confined to the group's loop.
 */
final class ChunkWriter implements WriterChunk.Listener, ChunkCreator.Listener, ClientLoop.Operation {
    private static final Logger LOG = LoggerFactory.getLogger(ChunkWriter.class);
    private static final long TICK_NANOS = Duration.ofMillis(40).toNanos();

    /** One full server does not make a full cluster, so other pipelines are tried for this long. */
    private static final long NO_SPACE_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

    /** Each new pipeline can avoid at least one member of the others. A small cluster may not allow even that. */
    private static final int MAX_DIVERSIFYING_CHUNK_COUNT = Protocols.REPLICA_COUNT;

    private static final long DOMAIN_CHECK_INTERVAL_NANOS =
            Duration.ofSeconds(4).toNanos();

    private enum Phase {
        WRITING,
        /** The close edit is queued or in flight, and only its result ends the stream. */
        CLOSING,
        ENDED
    }

    private final WriterGroup group;
    private final EventLoop loop;
    private final WriterLease lease;
    private final String path;
    private final WriteBuffer buffer;
    private final SendWindow window;
    private final OpenChunks chunks;
    private final ChunkCreator creator;
    private final ChunkSealer sealer;
    private final ReservePolicy reservePolicy;
    private final SwitchPolicy switchPolicy;
    private final PipelineMonitor monitor;

    /** Since the active pipeline last acknowledged, or was last given packets while it had none. */
    private final CappedStopwatch pipelineWait;

    /** Since any pipeline last acknowledged, or the stream last began to wait. */
    private final CappedStopwatch streamWait;

    private final CompletableFuture<Long> closeResult = new CompletableFuture<>();
    private @Nullable CompletableFuture<Void> reserveResult;
    private @Nullable Failure lastProblem;

    /** Set while an idle writer has lost a chunk, and lets the writers with a waiting flush go first. */
    private EventLoop.@Nullable Timer deferredReplacements;

    private WriteBuffer.State bufferState;
    private Phase phase = Phase.WRITING;
    private boolean isReserveRequested;
    private int remainingDiversifyingChunkCount;
    private boolean isDomainCheckScheduled;
    private boolean isWaiting;
    private boolean isTickScheduled;

    ChunkWriter(WriterGroup group, Session session, LeaseGrant grant, String path) {
        this.group = group;
        this.loop = group.getLoop().getEventLoop();
        this.lease = new WriterLease(session, grant.getLease());
        this.path = path;
        long chunkSizeBytes = session.getChunkSizeBytes();
        this.buffer =
                new WriteBuffer(group, getFileId(), grant.getLength(), chunkSizeBytes, this::advanceStream, this::fail);
        this.window = new SendWindow(grant.getLength(), buffer::releaseBatch);
        this.chunks = new OpenChunks(group.getSuspects());
        this.creator = new ChunkCreator(group, lease, grant.getNextChunkIndex(), this);
        this.sealer = new ChunkSealer(group, lease, chunks, window, this::advanceStream, this::onAttemptFailed);
        this.reservePolicy = new ReservePolicy(chunkSizeBytes);
        this.switchPolicy = new SwitchPolicy(group.getAcknowledgementTimeout(), loop.getNanoTime());
        this.monitor = new PipelineMonitor(group.getSuspects(), chunks, window, switchPolicy);
        this.pipelineWait = new CappedStopwatch(loop, TICK_NANOS);
        this.streamWait = new CappedStopwatch(loop, TICK_NANOS);
        this.bufferState = new WriteBuffer.State(grant.getLength(), false, false);
    }

    long getFileId() {
        return lease.lease().getFileId();
    }

    WriteBuffer getBuffer() {
        return buffer;
    }

    long getFlushedLength() {
        return window.getFlushedLength();
    }

    CompletableFuture<Long> getCloseResult() {
        return closeResult;
    }

    /** Completes {@code result} once a chunk to write and the minimum reserve are logged and connected. */
    void reserveChunks(CompletableFuture<Void> result) {
        if (reserveResult == null) {
            reserveResult = new CompletableFuture<>();
        }
        (phase == Phase.WRITING ? reserveResult : closeResult).whenComplete((value, error) -> {
            if (error == null) {
                result.complete(null);
            } else {
                result.completeExceptionally(error);
            }
        });
        isReserveRequested = true;
        advanceStream();
    }

    void checkSession() {
        if (lease.session().isExpired()) {
            abort(MetadataClient.createLeaseLost());
        }
    }

    /** Fails the stream, unless its close edit is in flight. */
    void abort(LeaseFsException cause) {
        if (phase == Phase.WRITING) {
            fail(cause);
        }
    }

    /** Ends the stream and abandons its lease, so that recovery closes the file at a flush point. */
    @Override
    public void fail(LeaseFsException cause) {
        if (phase == Phase.ENDED) {
            return;
        }
        LOG.debug("Stream of {} ends at flushed length {}: {}", path, getFlushedLength(), cause.getMessage());
        endStream();
        group.getMetadata().abandonLease(lease.session(), lease.lease());
        buffer.refuseCalls(cause);
        window.releaseBatches();
        buffer.fail(cause);
        if (reserveResult != null) {
            reserveResult.completeExceptionally(cause);
        }
        closeResult.completeExceptionally(cause);
    }

    @Override
    public void onChunkLogged(WriterChunk chunk) {
        chunk.setListener(this);
        chunks.addChunk(chunk);
        if (chunk.isInOneDomain()) {
            scheduleDomainCheck();
        } else if (!chunk.isRetired()) {
            chunks.getUsableChunks().stream().filter(WriterChunk::isInOneDomain).forEach(this::retireChunk);
        }
        remainingDiversifyingChunkCount = Math.max(0, remainingDiversifyingChunkCount - 1);
        if ((lastProblem != null && lastProblem.getCode() == ErrorCode.NO_SPACE) || window.isEmpty()) {
            lastProblem = null;
        }
    }

    private void retireChunk(WriterChunk chunk) {
        if (chunk.equals(chunks.getActiveChunk())) {
            leaveActiveChunk();
        } else {
            chunk.retire();
        }
    }

    /** While a chunk is in one failure domain, asks the leader periodically for a pipeline that spans two. */
    private void scheduleDomainCheck() {
        if (isDomainCheckScheduled) {
            return;
        }
        isDomainCheckScheduled = true;
        loop.schedule(loop.getRandom().nextLong(DOMAIN_CHECK_INTERVAL_NANOS / 2, DOMAIN_CHECK_INTERVAL_NANOS), () -> {
            isDomainCheckScheduled = false;
            if (phase == Phase.WRITING && chunks.getUsableChunks().stream().anyMatch(WriterChunk::isInOneDomain)) {
                if (!creator.isBusy()) {
                    creator.createChunk(chunks.getUsableChunks(), true);
                }
                scheduleDomainCheck();
            }
        });
    }

    @Override
    public void onAttemptFailed(LeaseFsException cause) {
        lastProblem = cause.getFailure();
        if (WriterLease.isFatal(cause)) {
            abort(WriterLease.toStreamFailure(cause));
        }
    }

    @Override
    public void onCreatorIdle() {
        switchIfLate();
        advanceStream();
    }

    @Override
    public void onCreated(WriterChunk chunk) {
        // The creator has already handled this event for a logged chunk.
    }

    @Override
    public void onAcknowledged(WriterChunk chunk) {
        if (chunk.equals(chunks.getActiveChunk()) && applyAcknowledgement(chunk)) {
            switchPolicy.recordAcknowledgement(pipelineWait.getElapsedNanos());
            restartPipelineWait();
            advanceStream();
        }
    }

    /** Applies the active chunk's latest acknowledgement, and returns whether it covers any packet in flight. */
    private boolean applyAcknowledgement(WriterChunk chunk) {
        if (!window.acknowledgePackets(chunk.getLastAcknowledgement())) {
            return false;
        }
        chunk.recordAcknowledgement(window.getAcknowledgedOffset());
        reservePolicy.recordProgress(loop.getNanoTime(), window.getAcknowledgedOffset());
        group.getSuspects().recordResponse(chunk.getMembers());
        creator.resetBackoff();
        streamWait.restart();
        monitor.clearLateness();
        return true;
    }

    @Override
    public void onMemberStatus(WriterChunk chunk) {
        chunk.getProbe().clearAnsweredSuspect(group.getSuspects());
        switchIfLate();
        advanceStream();
    }

    @Override
    public void onBroken(WriterChunk chunk, Failure failure) {
        if (failure.getCode() == ErrorCode.LEASE_LOST) {
            abort(LeaseFsException.fromFailure(failure));
            return;
        }
        // A failed server breaks thousands of chunks in one task, so this formats no text and creates no exception.
        if (LOG.isDebugEnabled()) {
            LOG.debug("Stream of {} lost {}: {}", path, chunk.describeChunk(), failure.getMessage());
        }
        group.recordFailure(failure);
        lastProblem = failure;
        if (chunk.equals(chunks.getActiveChunk())) {
            leaveActiveChunk();
        }
        if (isWaiting) {
            startReplacements();
            advanceStream();
        } else if (deferredReplacements == null) {
            deferredReplacements = loop.schedule(group.drawDeferralNanos(), this::advanceStream);
        }
    }

    private void startReplacements() {
        // A fault that breaks every new pipeline must not consume chunks at full speed.
        creator.delayNextAttempt();
        creator.postponeReplacements();
        remainingDiversifyingChunkCount = MAX_DIVERSIFYING_CHUNK_COUNT;
    }

    private void advanceStream() {
        if (phase != Phase.WRITING) {
            return;
        }
        if (deferredReplacements != null) {
            deferredReplacements.cancel();
            deferredReplacements = null;
            startReplacements();
        }
        bufferState = buffer.drainBatches(window);
        sendPackets();
        buffer.completeFlushes(window.getFlushedLength());
        if (bufferState.isFinished() && window.isEmpty()) {
            if (!sealer.isBusy()) {
                closeFile();
                return;
            }
        } else {
            sealer.sealChunks();
            replenishChunks();
        }
        updateWaitState();
    }

    private void sendPackets() {
        while (!window.isEmpty()) {
            WriterChunk chunk = chunks.getActiveChunk();
            if (chunk == null) {
                chunk = chunks.findBestReserve();
                if (chunk == null) {
                    return;
                }
                chunks.activateChunk(chunk, window.getAcknowledgedOffset());
            }
            if (!window.hasPacketsInFlight()) {
                restartPipelineWait();
            }
            window.sendPackets(chunk);
            if (window.hasPacketsInFlight()) {
                sendToSuccessor(chunk);
                return;
            }
            // All of the chunk's packets are acknowledged, and the next one does not fit.
            WriterChunk successor = chunks.getSuccessor();
            if (successor == null || successor.isRetired()) {
                leaveActiveChunk();
            } else {
                chunks.activateChunk(successor, window.getAcknowledgedOffset());
                window.promoteSuccessor();
                applyAcknowledgement(successor);
                restartPipelineWait();
            }
        }
    }

    /**
     * Keeps a bulk stream's pipelines busy while its full chunk drains. A failure of that chunk then costs the successor
     * too, so a stream that flushes, and needs its reserves for failures, does not do this.
     */
    private void sendToSuccessor(WriterChunk activeChunk) {
        if (chunks.getSuccessor() == null && !bufferState.hasFlushed() && window.canStartSuccessor(activeChunk)) {
            chunks.startSuccessor(activeChunk.getSentOffset());
        }
        WriterChunk successor = chunks.getSuccessor();
        if (successor != null && !successor.isRetired()) {
            window.sendToSuccessor(successor);
        }
    }

    private void restartPipelineWait() {
        pipelineWait.restart();
        chunks.resetProbes();
    }

    private void leaveActiveChunk() {
        chunks.retireActiveChunk();
        window.rewind();
        monitor.clearLateness();
    }

    private void replenishChunks() {
        int reserveCount = chunks.countReserves();
        int activeCount = chunks.getActiveChunk() == null ? 0 : 1;
        if (reserveResult != null && activeCount + reserveCount > ReservePolicy.MIN_RESERVE_COUNT) {
            CompletableFuture<Void> result = reserveResult;
            reserveResult = null;
            result.complete(null);
        }
        if (remainingDiversifyingChunkCount > 0 && !chunks.hasServerInAllUsableChunks()) {
            remainingDiversifyingChunkCount = 0;
        }
        int attemptCount = creator.getAttemptCount();
        boolean needsChunk = !creator.isBusy()
                && chunks.getChunkCount() + attemptCount < Protocols.MAX_OPEN_CHUNKS
                && reserveCount + attemptCount < computeRequiredReserveCount();
        group.getCreationLimiter().setBlocked(this, !window.isEmpty() && activeCount == 0);
        boolean isUrgent = monitor.isActiveChunkLate() || (!window.isEmpty() && activeCount + attemptCount == 0);
        if (needsChunk && (isUrgent || group.getCreationLimiter().tryAdmit(this))) {
            creator.createChunk(chunks.getUsableChunks(), false);
        } else if (!needsChunk && !creator.hasWorkInFlight()) {
            group.getCreationLimiter().release(this);
        }
    }

    /** A stream that has never flushed creates only the chunks that its buffered bytes will fill. */
    private int computeRequiredReserveCount() {
        WriterChunk activeChunk = chunks.getActiveChunk();
        WriterChunk successor = chunks.getSuccessor();
        WriterChunk lastChunk = successor == null || successor.isRetired() ? activeChunk : successor;
        long coveredOffset = lastChunk == null ? window.getAcknowledgedOffset() : lastChunk.getLimitOffset();
        int requiredCount = reservePolicy.countChunks(bufferState.writtenOffset() - coveredOffset);
        if (activeChunk == null && !window.isEmpty()) {
            requiredCount = Math.max(requiredCount, 1);
        }
        if ((bufferState.hasFlushed() || isReserveRequested) && !bufferState.isFinished()) {
            int reserveCount = reservePolicy.getReserveCount()
                    / (creator.areReplacementsPostponed() && reserveResult == null ? 2 : 1);
            requiredCount = Math.max(requiredCount, reserveCount + (activeChunk == null ? 1 : 0));
            if (remainingDiversifyingChunkCount > 0 && window.isEmpty()) {
                // The chunks that survived one server's failure would all be lost with that of another.
                requiredCount = Math.max(requiredCount, chunks.countReserves() + 1);
            }
        }
        return activeChunk == null ? requiredCount : monitor.adjustReserveCount(activeChunk, requiredCount);
    }

    private void updateWaitState() {
        boolean wasWaiting = isWaiting;
        isWaiting = !window.isEmpty() || bufferState.isFinished() || reserveResult != null;
        if (isWaiting && !wasWaiting) {
            streamWait.restart();
        }
        if (isWaiting && !isTickScheduled) {
            isTickScheduled = true;
            loop.schedule(TICK_NANOS, this::handleTick);
        }
    }

    private void handleTick() {
        isTickScheduled = false;
        if (phase != Phase.WRITING || !isWaiting) {
            return;
        }
        long waitNanos = streamWait.getElapsedNanos();
        WriterChunk activeChunk = chunks.getActiveChunk();
        if (waitNanos >= group.getFlushTimeout().toNanos()) {
            fail(createTimeout(activeChunk));
        } else if (lastProblem != null
                && lastProblem.getCode() == ErrorCode.NO_SPACE
                && activeChunk == null
                // Only the leader, whose refusal names no server, knows whether the trash can give up space.
                && lastProblem.getSuspectStorageId() == 0
                && waitNanos >= NO_SPACE_TIMEOUT_NANOS) {
            fail(LeaseFsException.fromFailure(lastProblem));
        } else {
            switchIfLate();
            creator.abandonLateAttempt(
                    monitor.isActiveChunkLate() || (activeChunk == null && !window.isEmpty()),
                    switchPolicy.getSilenceTimeoutNanos());
            advanceStream();
        }
    }

    private void switchIfLate() {
        WriterChunk activeChunk = chunks.getActiveChunk();
        long waitNanos = pipelineWait.getElapsedNanos();
        if (activeChunk == null) {
            return;
        }
        WriterChunk target = monitor.checkPipeline(activeChunk, waitNanos);
        if (target != null && switchPolicy.tryStartSwitch(loop.getNanoTime())) {
            LOG.debug("Stream of {} leaves {} after {} ms", path, activeChunk.describeChunk(), waitNanos / 1_000_000);
            leaveActiveChunk();
            creator.postponeReplacements();
            chunks.activateChunk(target, window.getAcknowledgedOffset());
        }
    }

    private LeaseFsException createTimeout(@Nullable WriterChunk activeChunk) {
        ErrorCode code = ErrorCode.TIMEOUT;
        String cause = "no metadata leader responded";
        if (activeChunk != null && window.hasPacketsInFlight()) {
            cause = activeChunk.describeChunk() + " did not acknowledge";
        } else if (lastProblem != null) {
            code = lastProblem.getCode();
            cause = "the last error was: " + lastProblem.getMessage();
        }
        return LeaseFsException.create(
                code,
                "writing %s made no progress for %s; %s",
                path,
                Units.formatDuration(group.getFlushTimeout()),
                cause);
    }

    private void closeFile() {
        phase = Phase.CLOSING;
        stopCreating();
        if (reserveResult != null) {
            reserveResult.complete(null);
        }
        group.getCloseQueue().submitClose(this::sendClose);
    }

    private void sendClose() {
        group.getLoop()
                .handleResult(
                        sealer.closeFile(),
                        result -> {
                            group.getCloseQueue().finishClose();
                            endStream();
                            closeResult.complete(getFlushedLength());
                        },
                        error -> {
                            group.getCloseQueue().finishClose();
                            fail(error);
                        });
    }

    private void stopCreating() {
        creator.stop();
        group.getCreationLimiter().setBlocked(this, false);
        group.getCreationLimiter().release(this);
    }

    private void endStream() {
        phase = Phase.ENDED;
        stopCreating();
        chunks.retireAllChunks();
        group.removeWriter(this);
    }
}
