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
final class ChunkWriter implements ChunkCreator.Listener, ClientLoop.Operation {
    private static final Logger LOG = LoggerFactory.getLogger(ChunkWriter.class);
    private static final long NEVER = Long.MAX_VALUE;
    private static final long TICK_NANOS = Duration.ofMillis(25).toNanos();

    /** One full server does not make a full cluster, so other pipelines are tried for this long. */
    private static final long NO_SPACE_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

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
    private final OpenChunks chunks = new OpenChunks();
    private final PacketSender sender;
    private final ReservePlanner planner;
    private final ChunkCreator creator;
    private final ChunkSealer sealer;

    /** Measures every wait for a server. It is read once per tick while there is one. */
    private final PauseTolerantClock waitClock;

    private final CompletableFuture<Long> closeResult = new CompletableFuture<>();
    private @Nullable CompletableFuture<Void> reserveResult;
    private @Nullable Failure lastProblem;
    private EventLoop.@Nullable Timer timer;
    private long timerNanos = NEVER;

    /** When a packet was last committed, or the stream last began to wait. */
    private long progressNanos = NEVER;

    private Phase phase = Phase.WRITING;

    /** Set when the first flush has ended, so that it does not wait behind the reserves when all feeds roll over at once. */
    private boolean needsReserves;

    ChunkWriter(WriterGroup group, Session session, LeaseGrant grant, String path) {
        this.group = group;
        this.loop = group.getLoop().getEventLoop();
        this.lease = new WriterLease(session, grant.getLease());
        this.path = path;
        this.waitClock = new PauseTolerantClock(loop, TICK_NANOS);
        long chunkSizeBytes = session.getChunkSizeBytes();
        this.buffer =
                new WriteBuffer(group, getFileId(), grant.getLength(), chunkSizeBytes, this::advanceStream, this::fail);
        this.window = new SendWindow(grant.getLength(), buffer::releaseBatch);
        this.planner = new ReservePlanner(chunkSizeBytes, loop.getRandom());
        this.sender = new PacketSender(group, chunks, window, () -> planner.recordLoss(loop.getNanoTime()));
        this.creator = new ChunkCreator(group, lease, grant.getNextChunkIndex(), waitClock::getNanos, this);
        this.sealer = new ChunkSealer(group, lease, chunks, window, this::advanceStream, this::onAttemptFailed);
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
        chunks.addChunk(chunk);
        if ((lastProblem != null && lastProblem.getCode() == ErrorCode.NO_SPACE) || window.isEmpty()) {
            lastProblem = null;
        }
    }

    @Override
    public void onAttemptFailed(LeaseFsException cause) {
        lastProblem = cause.getFailure();
        if (WriterLease.isFatal(cause)) {
            abort(WriterLease.toStreamFailure(cause));
        }
    }

    @Override
    public void onBroken(WriterChunk chunk, Failure failure) {
        if (failure.getCode() == ErrorCode.LEASE_LOST) {
            abort(LeaseFsException.fromFailure(failure));
            return;
        }
        if (LOG.isDebugEnabled()) {
            LOG.debug("Stream of {} lost {}: {}", path, chunk.describeChunk(), failure.getMessage());
        }
        lastProblem = failure;
        creator.getQueue().recordFailure(loop.getNanoTime(), false);
        planner.recordLoss(loop.getNanoTime());
        advanceStream();
    }

    @Override
    public void advanceStream() {
        if (phase != Phase.WRITING) {
            return;
        }
        long nowNanos = waitClock.getNanos();
        long previousFlushPoint = window.getFlushedLength();
        if (sender.applyAcknowledgements(nowNanos)) {
            creator.getQueue().recordCommit();
            progressNanos = NEVER;
        }
        if (window.getFlushedLength() > previousFlushPoint) {
            planner.recordFlush(loop.getNanoTime(), window.getFlushedLength());
        }
        WriteBuffer.State state = buffer.drainBatches(window);
        needsReserves |= state.hasFlushed()
                && (window.getFlushedLength() > previousFlushPoint || state.lastFlushPoint() == previousFlushPoint);
        long hedgeDelayNanos = sender.sendPackets(state, creator.isLeaderAbsent(), nowNanos) - nowNanos;
        buffer.completeFlushes(window.getFlushedLength());
        long wakeUpNanos = NEVER;
        if (!state.isFinished() || !window.isEmpty()) {
            sealer.sealChunks();
            creator.advanceAttempts(sender.needsChunk(nowNanos) || reserveResult != null, sender.getMaxCreationNanos());
            wakeUpNanos = replenishChunks(state, nowNanos);
        } else if (!sealer.isBusy()) {
            closeFile();
            return;
        }
        boolean isWaiting = !window.isEmpty() || state.isFinished() || reserveResult != null;
        progressNanos = isWaiting ? Math.min(progressNanos, nowNanos) : NEVER;
        if (isWaiting || creator.awaitsReplicas()) {
            wakeUpNanos = Math.min(wakeUpNanos, loop.getNanoTime() + Math.min(TICK_NANOS, hedgeDelayNanos));
        }
        scheduleWakeUp(wakeUpNanos);
        failIfStalled(isWaiting ? nowNanos - progressNanos : 0);
    }

    /** Starts the creation that the planner asks for, and returns when to ask it again. */
    private long replenishChunks(WriteBuffer.State state, long nowNanos) {
        if (reserveResult != null && chunks.listUsableChunks().size() > ReservePlanner.MIN_RESERVE_COUNT) {
            CompletableFuture<Void> result = reserveResult;
            reserveResult = null;
            result.complete(null);
        }
        if (!creator.canAllocate()) {
            long retryNanos = creator.getQueue().getRetryNanos();
            return retryNanos > loop.getNanoTime() ? retryNanos : NEVER;
        }
        ReservePlanner.State plannerState = describeState(state, nowNanos);
        ReservePlanner.Decision decision = planner.decideCreation(plannerState, loop.getNanoTime());
        if (decision.action() != ReservePlanner.Action.NONE) {
            creator.createChunk(
                    plannerState,
                    candidate -> decision.action() == ReservePlanner.Action.CREATE
                            || planner.isImprovement(plannerState, candidate, loop.getNanoTime()));
        }
        return decision.recheckNanos();
    }

    private ReservePlanner.State describeState(WriteBuffer.State state, long nowNanos) {
        var allChunks = new ArrayList<>(chunks.getChunks());
        allChunks.addAll(creator.listChunks());
        var usableChunks = new ArrayList<ReservePlanner.Chunk>();
        for (WriterChunk chunk : allChunks) {
            if (!chunk.isRetired()) {
                usableChunks.add(
                        new ReservePlanner.Chunk(chunk.getMemberIds(), chunk.isInOneDomain(), chunk.isReserved()));
            }
        }
        return new ReservePlanner.State(
                usableChunks,
                allChunks.size(),
                sender.getSuspectIds(nowNanos),
                state.writtenOffset() - sender.getLimitOffset(),
                needsReserves && !state.isFinished(),
                reserveResult != null,
                sender.needsChunk(nowNanos));
    }

    private void scheduleWakeUp(long wakeUpNanos) {
        if (wakeUpNanos < timerNanos && phase == Phase.WRITING) {
            cancelTimer();
            timerNanos = wakeUpNanos;
            timer = loop.schedule(Math.max(0, wakeUpNanos - loop.getNanoTime()), () -> {
                timerNanos = NEVER;
                timer = null;
                advanceStream();
            });
        }
    }

    private void cancelTimer() {
        if (timer != null) {
            timer.cancel();
        }
    }

    private void failIfStalled(long waitNanos) {
        WriterChunk activeChunk = sender.getActiveChunk();
        if (waitNanos >= group.getFlushTimeout().toNanos()) {
            abort(createTimeout(activeChunk));
        } else if (lastProblem != null
                && lastProblem.getCode() == ErrorCode.NO_SPACE
                && activeChunk == null
                // Only the leader, whose refusal names no server, knows whether the trash can give up space.
                && lastProblem.getSuspectStorageId() == 0
                && waitNanos >= NO_SPACE_TIMEOUT_NANOS) {
            abort(LeaseFsException.fromFailure(lastProblem));
        }
    }

    private LeaseFsException createTimeout(@Nullable WriterChunk activeChunk) {
        ErrorCode code = ErrorCode.TIMEOUT;
        String cause = "no metadata leader responded";
        if (activeChunk != null && !window.isEmpty()) {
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
        creator.stop();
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

    private void endStream() {
        phase = Phase.ENDED;
        cancelTimer();
        creator.stop();
        chunks.getChunks().forEach(WriterChunk::retire);
        group.removeWriter(this);
    }
}
