package io.leasefs.client.write;

import io.leasefs.client.metadata.MetadataClient;
import io.leasefs.client.metadata.Session;
import io.leasefs.client.runtime.ClientLoop;
import io.leasefs.protocol.config.Units;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.runtime.PauseTolerantClock;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.FileLease;
import io.leasefs.protocol.wire.LeaseGrant;
import java.time.Duration;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One stream, from its lease grant to its close. Every event ends in {@link #advanceStream}, which derives the next steps
 * from the state: sending, creating chunks and sealing them. Confined to the group's loop.
 */
final class ChunkWriter implements WriterChunk.Listener, ClientLoop.Operation {
    private static final Logger LOG = LoggerFactory.getLogger(ChunkWriter.class);
    private static final long NEVER = Long.MAX_VALUE;
    private static final long TICK_NANOS = Duration.ofMillis(25).toNanos();

    /** The leader must refuse every allocation for this long, because a server's free space drops briefly while it reclaims some. */
    private static final long NO_SPACE_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

    /** While all feeds are late together, a new chunk for each would add to their wait. So a late flush asks for one only after this time. */
    private static final long BUSY_CREATION_DELAY_NANOS = Duration.ofSeconds(1).toNanos();

    private enum Phase {
        WRITING,
        /** The close edit is queued or in flight, and only its result ends the stream. */
        CLOSING,
        ENDED
    }

    final WriteBuffer buffer;
    final CompletableFuture<Long> closeResult = new CompletableFuture<>();

    volatile @Nullable FlushTrace lastFlushTrace;

    private final WriterGroup group;
    private final EventLoop loop;
    private final WriterLease lease;
    private final String path;

    private final PaceMeter paceMeter;
    private final SendWindow window;
    private final OpenChunks chunks = new OpenChunks();
    private final PacketSender sender;
    private final ReservePlanner planner;
    private final ChunkCreator creator;
    private final ChunkSealer sealer;
    private final FlushTracer tracer = new FlushTracer();

    /** Measures every wait for a server. It is read once per tick while there is one. */
    private final PauseTolerantClock waitClock;

    private @Nullable CompletableFuture<Void> reserveResult;
    private @Nullable Failure lastProblem;
    private EventLoop.Timer timer = () -> {};
    private long timerNanos = NEVER;

    /** When a packet was last committed, or the stream last began to wait. */
    private long progressNanos = NEVER;

    /** When this writer first saw that the leader is absent. */
    private long outageStartNanos = NEVER;

    /** When the leader first and last answered NO_SPACE or OVERLOADED, since any other result of an attempt. */
    private long firstRefusalNanos = NEVER;

    private long lastRefusalNanos;

    /** How long the first flush has waited for its chunk, until that flush has ended. */
    private long firstCreationNanos;

    /** Whether the file has inherited its pipelines, and its first flush has not ended. */
    private boolean isRollingOver;

    private Phase phase = Phase.WRITING;

    /** Set when the first flush has ended, so that it does not wait behind the reserves when all feeds roll over at once. */
    private boolean needsReserves;

    ChunkWriter(
            WriterGroup group,
            Session session,
            LeaseGrant grant,
            String path,
            WriterRole role,
            PreferredPipelines preferredPipelines) {
        this.group = group;
        this.loop = group.eventLoop;
        this.lease = new WriterLease(session, grant.getLease(), grant.getPacketVersion());
        this.path = path;
        this.isRollingOver = preferredPipelines.followsRollOver();
        this.paceMeter = new PaceMeter(group.feedHistory, role, grant.getLength());
        this.waitClock = new PauseTolerantClock(loop, TICK_NANOS);
        long chunkSizeBytes = session.getChunkSizeBytes();
        this.buffer = new WriteBuffer(
                group,
                getFileId(),
                lease.getPacketEpoch(),
                grant.getLength(),
                chunkSizeBytes,
                this::advanceStream,
                this::fail);
        buffer.setPriority(paceMeter.getBufferPriority());
        this.window = new SendWindow(grant.getLength(), buffer::releaseBatch);
        this.planner = new ReservePlanner(chunkSizeBytes, loop.getRandom());
        this.sender = new PacketSender(group, chunks, window, this::recordHedge);
        this.creator = new ChunkCreator(
                group, lease, grant.getNextChunkIndex(), preferredPipelines, waitClock::getNanos, this);
        this.sealer = new ChunkSealer(group, lease, chunks, window, buffer.captureRuns, this);
    }

    FileLease getLease() {
        return lease.lease();
    }

    long getFileId() {
        return lease.lease().getFileId();
    }

    long getFlushedLength() {
        return window.getFlushedLength();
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
        needsReserves = true;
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
        group.metadata.abandonLease(lease.session(), lease.lease());
        buffer.refuseCalls(cause);
        window.releaseBatches();
        buffer.fail(cause);
        if (reserveResult != null) {
            reserveResult.completeExceptionally(cause);
        }
        closeResult.completeExceptionally(cause);
    }

    @Override
    public PaceMeter getPaceMeter() {
        return paceMeter;
    }

    @Override
    public void onChunkLogged(WriterChunk chunk) {
        chunks.addChunk(chunk);
        firstRefusalNanos = NEVER;
        if ((lastProblem != null && (lastProblem.getCode() == ErrorCode.NO_SPACE || isLeaderRefusal(lastProblem)))
                || window.isEmpty()) {
            lastProblem = null;
        }
    }

    @Override
    public void onEditLogged(int chunkCount, long latencyNanos) {
        chunks.announceChunks(chunkCount);
        if (isRollingOver && firstCreationNanos == 0 && progressNanos != NEVER) {
            firstCreationNanos = waitClock.getNanos() - progressNanos;
        }
        planner.recordLeaderLatency(loop.getNanoTime(), latencyNanos);
    }

    @Override
    public void onAttemptFailed(LeaseFsException cause) {
        LOG.debug("Stream of {} repeats a step: {}", path, cause.getMessage());
        lastProblem = cause.getFailure();
        lastRefusalNanos = loop.getNanoTime();
        firstRefusalNanos = isLeaderRefusal(lastProblem) ? Math.min(firstRefusalNanos, lastRefusalNanos) : NEVER;
        if (cause.getCode() == ErrorCode.NOT_ENOUGH_SERVERS) {
            // Servers that return from an outage are cold, and every writer waits for them.
            creator.queue.extendTimeouts();
        } else if (WriterLease.isFatal(cause)) {
            abort(WriterLease.toStreamFailure(cause));
        }
    }

    @Override
    public void onProbeAnswered(PipelineProbe probe) {
        probe.recordRoundTrip(waitClock.getNanos());
        sender.getHealth().recordAnswer(loop.getNanoTime(), probe.getRoundTripNanos());
    }

    @Override
    public void onBroken(WriterChunk chunk, Failure failure) {
        if (failure.getCode() == ErrorCode.LEASE_LOST) {
            abort(LeaseFsException.fromFailure(failure));
            return;
        }
        LOG.debug("Stream of {} lost {}: {}", path, chunk, failure.getMessage());
        lastProblem = failure;
        creator.recordBreak(chunk, failure);
        creator.queue.recordFailure(loop.getNanoTime(), false);
        planner.recordLoss(loop.getNanoTime());
        if (chunks.hasOnlyStandbys()) {
            planner.recordZoneLoss(loop.getNanoTime());
        }
        // A failed server breaks a chunk of most writers on this loop. Idle ones spread their seals over 1 ms each.
        long spreadNanos = window.isEmpty() ? Math.min(group.getWriterCount(), 1000) * 1_000_000L : 0;
        scheduleWakeUp(loop.getNanoTime() + loop.getRandom().nextLong(spreadNanos + 1));
    }

    @Override
    public void advanceStream() {
        if (phase != Phase.WRITING) {
            return;
        }
        long nowNanos = waitClock.getNanos();
        long previousFlushPoint = window.getFlushedLength();
        if (sender.applyAcknowledgements(nowNanos)) {
            creator.queue.recordCommit();
            progressNanos = NEVER;
        }
        if (window.getFlushedLength() > previousFlushPoint) {
            planner.recordFlush(loop.getNanoTime(), window.getFlushedLength());
        }
        WriteBuffer.State state = buffer.drainBatches(window);
        paceMeter.observeStream(
                state,
                state.isBlocked() ? buffer.getBlockage() : WriteBuffer.Blockage.NONE,
                window.getFlushedLength() > previousFlushPoint,
                loop.getNanoTime());
        buffer.setPriority(paceMeter.getBufferPriority());
        if (paceMeter.lacksLiveSource()) {
            planner.resetRate();
        }
        needsReserves |= state.hasFlushed()
                && (window.getFlushedLength() > previousFlushPoint || state.lastFlushPoint() == previousFlushPoint);
        sender.setMinCreationDelay(
                planner.isPaused(loop.getNanoTime())
                        ? BUSY_CREATION_DELAY_NANOS
                        : Math.min(BUSY_CREATION_DELAY_NANOS, 2 * firstCreationNanos));
        long hedgeDelayNanos = sender.sendPackets(state, hasSpareReserve(), mayGrowChunk(), nowNanos) - nowNanos;
        finishTrace(previousFlushPoint);
        buffer.completeFlushes(window.getFlushedLength());
        long wakeUpNanos = NEVER;
        if (!state.isFinished() || !window.isEmpty()) {
            if (!planner.isPaused(loop.getNanoTime())) {
                sealer.sealChunks();
            }
            creator.advanceAttempts(sender.needsChunk() || reserveResult != null, sender.getHealth());
            wakeUpNanos = Math.min(replenishChunks(state), planner.getResumeNanos(loop.getNanoTime()));
            boolean isSteady = needsReserves && state.writtenOffset() <= sender.getLimitOffset();
            creator.logCreatedChunks(
                    sender.needsChunk()
                            || (!isSteady
                                    && !window.isEmpty()
                                    && chunks.listReserves().isEmpty()),
                    isSteady);
        } else if (!sealer.isBusy()) {
            closeFile();
            return;
        }
        recordFlushPhase();
        boolean isWaiting = !window.isEmpty() || state.isFinished() || reserveResult != null;
        progressNanos = isWaiting ? Math.min(progressNanos, nowNanos) : NEVER;
        if (isWaiting || creator.awaitsReplicas()) {
            wakeUpNanos = Math.min(wakeUpNanos, loop.getNanoTime() + Math.min(TICK_NANOS, hedgeDelayNanos));
        }
        scheduleWakeUp(wakeUpNanos);
        failIfStalled(isWaiting ? nowNanos - progressNanos : 0);
    }

    private void finishTrace(long previousFlushPoint) {
        WriteBuffer.PendingFlush flush = buffer.peekFlush();
        if (flush != null && flush.flushPoint() <= window.getFlushedLength()) {
            WriterChunk winner = flush.flushPoint() > previousFlushPoint ? sender.getFlushWinner() : null;
            FlushTrace trace = tracer.finishTrace(flush.callNanos(), winner, loop.getNanoTime());
            lastFlushTrace = trace;
            if (isRollingOver) {
                isRollingOver = false;
                firstCreationNanos = 0;
                planner.recordRollOver(loop.getNanoTime(), trace.getTotalNanos());
            }
            group.slowFlushLog.recordFlush(path, trace, loop.getNanoTime());
        }
    }

    private void recordFlushPhase() {
        WriteBuffer.PendingFlush flush = buffer.peekFlush();
        if (flush == null) {
            return;
        }
        WriterChunk activeChunk = sender.getActiveChunk();
        FlushPhase flushPhase;
        if (window.isEmpty()) {
            flushPhase = FlushPhase.QUEUE;
        } else if (activeChunk == null || (sender.needsChunk() && creator.isCreating())) {
            flushPhase = creator.awaitsLeader() ? FlushPhase.LEADER : FlushPhase.CREATION;
        } else {
            flushPhase = activeChunk.getSentOffset() < flush.flushPoint() ? FlushPhase.WINDOW : FlushPhase.NETWORK;
        }
        tracer.recordPhase(flushPhase, activeChunk, loop.getNanoTime());
    }

    private void recordHedge(WriterChunk winner) {
        if (winner.placement.isStandby()) {
            planner.recordZoneLoss(loop.getNanoTime());
        }
        planner.recordLoss(loop.getNanoTime());
    }

    private boolean hasSpareReserve() {
        if (!group.metadata.isLeaderAbsent()) {
            outageStartNanos = NEVER;
            return true;
        }
        outageStartNanos = Math.min(outageStartNanos, loop.getNanoTime());
        return planner.hasSpareReserve(chunks.listReserves().size(), loop.getNanoTime() - outageStartNanos);
    }

    /** The leader enforces quotas and the headroom by refusing chunks, so a stream that it has refused keeps to the chunk size. */
    private boolean mayGrowChunk() {
        boolean isLeaderAbsent = group.metadata.isLeaderAbsent();
        return needsReserves
                && planner.allowsGrowth(
                        chunks.countRegularReserves(),
                        isLeaderAbsent,
                        paceMeter.getBufferPriority() == WriteBudget.Priority.RECORDING,
                        loop.getNanoTime())
                && (isLeaderAbsent ? paceMeter.mayHaveLiveSource(loop.getNanoTime()) : !paceMeter.lacksLiveSource())
                && firstRefusalNanos == NEVER;
    }

    /** Starts the creation that the planner asks for, and returns when to ask it again. */
    private long replenishChunks(WriteBuffer.State state) {
        if (reserveResult != null && chunks.countUsableChunks() > ReservePlanner.MIN_RESERVE_COUNT) {
            CompletableFuture<Void> result = reserveResult;
            reserveResult = null;
            result.complete(null);
        }
        if (!creator.canAllocate()) {
            long retryNanos = creator.queue.getRetryNanos();
            return retryNanos > loop.getNanoTime() ? retryNanos : NEVER;
        }
        ReservePlanner.State plannerState = describeState(state);
        ReservePlanner.Decision decision = planner.decideCreation(plannerState, loop.getNanoTime());
        if (decision.action() != ReservePlanner.Action.NONE) {
            creator.createChunks(new ChunkAllocation(planner, plannerState, decision));
        }
        return decision.recheckNanos();
    }

    private ReservePlanner.State describeState(WriteBuffer.State state) {
        var allChunks = new ArrayList<>(chunks.getChunks());
        allChunks.addAll(creator.listChunks());
        var usableChunks = new ArrayList<ReservePlanner.Chunk>();
        for (WriterChunk chunk : allChunks) {
            if (!chunk.isRetired()) {
                usableChunks.add(new ReservePlanner.Chunk(chunk.placement, chunk.isReserved()));
            }
        }
        return new ReservePlanner.State(
                usableChunks,
                allChunks.size(),
                sender.getSuspectIds(),
                state.writtenOffset() - sender.getLimitOffset(),
                needsReserves && !state.isFinished(),
                reserveResult != null,
                sender.needsChunk());
    }

    private void scheduleWakeUp(long wakeUpNanos) {
        if (wakeUpNanos < timerNanos && phase == Phase.WRITING) {
            timer.cancel();
            timerNanos = wakeUpNanos;
            timer = loop.schedule(Math.max(0, wakeUpNanos - loop.getNanoTime()), () -> {
                timerNanos = NEVER;
                advanceStream();
            });
        }
    }

    private void failIfStalled(long waitNanos) {
        WriterChunk activeChunk = sender.getActiveChunk();
        if (paceMeter.isExemptFromOverload() && activeChunk != null && activeChunk.isQueued()) {
            progressNanos = NEVER;
        } else if (waitNanos >= group.flushTimeout.toNanos()) {
            abort(createTimeout(activeChunk));
        } else if (lastProblem != null
                && isLeaderRefusal(lastProblem)
                && activeChunk == null
                && firstRefusalNanos <= lastRefusalNanos - NO_SPACE_TIMEOUT_NANOS
                && waitNanos >= NO_SPACE_TIMEOUT_NANOS) {
            abort(LeaseFsException.fromFailure(lastProblem));
        }
    }

    /** Only the leader, whose refusal names no server, knows whether the trash can be purged to free space. */
    private static boolean isLeaderRefusal(Failure failure) {
        return failure.getCode() == ErrorCode.OVERLOADED
                || (failure.getCode() == ErrorCode.NO_SPACE && failure.getSuspectStorageId() == 0);
    }

    private LeaseFsException createTimeout(@Nullable WriterChunk activeChunk) {
        ErrorCode code = ErrorCode.TIMEOUT;
        String cause = "no metadata leader responded";
        if (activeChunk != null && activeChunk.isQueued()) {
            code = ErrorCode.OVERLOADED;
            cause = "the cluster is overloaded, and " + activeChunk + " serves older feeds first";
        } else if (activeChunk != null && !window.isEmpty()) {
            cause = activeChunk + " did not acknowledge";
        } else if (lastProblem != null) {
            // From a chunk server, ALREADY_EXISTS concerns a replica, and callers would take it for the file.
            code = lastProblem.getCode() == ErrorCode.ALREADY_EXISTS ? ErrorCode.TIMEOUT : lastProblem.getCode();
            cause = "the last error was: " + lastProblem.getMessage();
        }
        return LeaseFsException.create(
                code, "writing %s made no progress for %s; %s", path, Units.formatDuration(group.flushTimeout), cause);
    }

    private void closeFile() {
        phase = Phase.CLOSING;
        creator.stop();
        if (reserveResult != null) {
            reserveResult.complete(null);
        }
        if (needsReserves) {
            group.releasePipelines(new PreferredPipelines(chunks.listReusablePipelines()));
            group.closeQueue.submitClose(() -> sendClose(group.closeQueue::finishClose));
        } else {
            sendClose(() -> {});
        }
    }

    private void sendClose(Runnable responseHandler) {
        group.loop.handleResult(
                sealer.closeFile(),
                result -> {
                    responseHandler.run();
                    endStream();
                    closeResult.complete(getFlushedLength());
                },
                error -> {
                    responseHandler.run();
                    fail(error);
                });
    }

    private void endStream() {
        phase = Phase.ENDED;
        paceMeter.endStream(loop.getNanoTime());
        timer.cancel();
        creator.stop();
        chunks.getChunks().forEach(WriterChunk::retire);
        group.removeWriter(this);
    }
}
