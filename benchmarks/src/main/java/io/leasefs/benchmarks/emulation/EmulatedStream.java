package io.leasefs.benchmarks.emulation;

import io.leasefs.client.metadata.Session;
import io.leasefs.client.write.ChunkAllocation;
import io.leasefs.client.write.ChunkPlacement;
import io.leasefs.client.write.ReservePlanner;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.AddChunks;
import io.leasefs.protocol.wire.AllocatePipeline;
import io.leasefs.protocol.wire.CaptureRun;
import io.leasefs.protocol.wire.EditRequest;
import io.leasefs.protocol.wire.FileLease;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.Pipeline;
import io.leasefs.protocol.wire.SealChunks;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The metadata calls of one open file, as a writer makes them. The writer's own {@link ReservePlanner} decides which chunks
 * to create. Confined to the loop of its ingest server.
 */
final class EmulatedStream {
    /** A feed of 4 Mbit/s flushes this many bytes once per second. */
    static final long FLUSH_BYTES = 500_000;

    /** The time in which three servers create their replicas. */
    private static final long CREATION_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    private static final int MIN_RESERVE_COUNT = 2;
    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** A writer asks its planner at every flush. That would take the generator half a core per 100,000 feeds. */
    private static final long PLANNING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

    final String path;
    final FileLease lease;

    private final EmulatedIngestServer server;
    private final EventLoop loop;
    private final Session session;
    private final ReservePlanner planner;
    private final Consumer<EmulatedStream> changeListener;
    private final long startMillis;
    private final long startNanos;

    /** In index order: the logged chunks, then the created ones, and then those that are being created. */
    private final List<EmulatedChunk> chunks = new ArrayList<>();

    private int loggedChunkLimit;
    private int createdChunkLimit;
    private int nextChunkIndex;
    private @Nullable EmulatedChunk activeChunk;

    /** The first chunk may be shorter, which spreads the chunk switches of feeds that start together. */
    private long nextCapacityBytes;

    private long limitOffset;
    private long writtenLength;
    private long flushedLength;
    private long planningNanos;
    private long retryNanos = Long.MIN_VALUE;
    private boolean hasAllReserves;
    private boolean allowsOverlap = true;
    private boolean isAllocating;
    private boolean isLogging;
    private boolean isSealing;
    private boolean isStopped;
    private @Nullable Runnable closeListener;

    EmulatedStream(
            EmulatedIngestServer server,
            Session session,
            FileLease lease,
            String path,
            long firstCapacityBytes,
            Consumer<EmulatedStream> changeListener) {
        this.server = server;
        this.loop = server.loop;
        this.session = session;
        this.lease = lease;
        this.path = path;
        this.changeListener = changeListener;
        planner = new ReservePlanner(session.getChunkSizeBytes(), loop.getRandom());
        nextCapacityBytes = Math.min(firstCapacityBytes, session.getChunkSizeBytes());
        startMillis = loop.getWallClockMillis();
        startNanos = loop.getNanoTime();
    }

    long getFlushedLength() {
        return flushedLength;
    }

    boolean isFlushPending() {
        return flushedLength < writtenLength;
    }

    /** Returns whether the stream has two reserves, its planner asks for no further one now, and no edit is due. */
    boolean isSettled() {
        return hasAllReserves
                && !isFlushPending()
                && loggedChunkLimit == nextChunkIndex
                && chunks.stream().noneMatch(chunk -> chunk.isRetired);
    }

    /** @param pipeline came with the lease, and may have no members */
    void useFirstPipeline(Pipeline pipeline) {
        ChunkPlacement placement = ChunkPlacement.fromPipeline(pipeline, false);
        if (pipeline.getMembersCount() > 0 && !server.suspectStoppedMembers(placement)) {
            createReplicas(placement);
        }
    }

    void writeFlush() {
        writtenLength += FLUSH_BYTES;
        if (activeChunk != null && writtenLength <= limitOffset && loop.getNanoTime() < planningNanos) {
            commitFlush(activeChunk);
        } else {
            advanceStream();
        }
    }

    /** Retires the logged chunks that have a stopped member, and returns whether there was one. */
    boolean retireBrokenChunks() {
        boolean hasBrokenChunk = false;
        for (EmulatedChunk chunk : chunks) {
            if (!chunk.isRetired && server.suspectStoppedMembers(chunk.placement)) {
                chunk.isRetired = true;
                hasBrokenChunk = true;
                allowsOverlap = false;
                planner.recordLoss(loop.getNanoTime());
            }
        }
        if (hasBrokenChunk
                && chunks.stream().anyMatch(chunk -> !chunk.isRetired)
                && chunks.stream().allMatch(chunk -> chunk.isRetired || chunk.placement.isStandby())) {
            planner.recordZoneLoss(loop.getNanoTime());
        }
        planningNanos = hasBrokenChunk ? Long.MIN_VALUE : planningNanos;
        return hasBrokenChunk;
    }

    /** Closes the file once the edits in flight have ended, and then runs {@code listener}. */
    void closeFile(Runnable listener) {
        closeListener = listener;
        advanceStream();
    }

    /** Ends all flushes and calls, as a crash does. */
    void stopStream() {
        isStopped = true;
        chunks.forEach(chunk -> chunk.isRetired = true);
        chunks.forEach(server.chunkServers::markObsolete);
    }

    private void advanceStream() {
        if (isStopped) {
            return;
        }
        long nowNanos = loop.getNanoTime();
        planningNanos = nowNanos + PLANNING_INTERVAL_NANOS;
        switchChunk();
        if (closeListener != null && !isFlushPending()) {
            sendClose(closeListener);
            return;
        }
        if (planner.isPaused(nowNanos)) {
            planningNanos = nowNanos;
        } else {
            sealChunks();
        }
        if (!isAllocating && nowNanos >= retryNanos) {
            planChunk(nowNanos);
        }
        logChunks();
        changeListener.accept(this);
    }

    private void switchChunk() {
        int reserveCount = (int) chunks.stream()
                .filter(chunk -> isLoggedReserve(chunk) && !chunk.placement.isStandby())
                .count();
        if (planner.allowsGrowth(reserveCount, server.client.isLeaderAbsent(), true, loop.getNanoTime())) {
            limitOffset = Math.max(limitOffset, writtenLength);
        }
        if (activeChunk != null && (activeChunk.isRetired || writtenLength > limitOffset)) {
            activeChunk.isRetired = true;
            activeChunk = null;
        }
        if (activeChunk == null && isFlushPending()) {
            List<EmulatedChunk> reserves =
                    chunks.stream().filter(this::isLoggedReserve).toList();
            if (reserves.isEmpty()) {
                return;
            }
            EmulatedChunk nextChunk = reserves.stream()
                    .filter(chunk -> !chunk.placement.isStandby())
                    .findFirst()
                    .orElse(reserves.getFirst());
            chunks.subList(0, chunks.indexOf(nextChunk)).forEach(chunk -> chunk.isRetired = true);
            if (nextChunk.placement.isStandby()) {
                planner.recordZoneLoss(loop.getNanoTime());
            }
            nextChunk.startOffset = flushedLength;
            limitOffset = Math.max(writtenLength, flushedLength + nextCapacityBytes);
            nextCapacityBytes = session.getChunkSizeBytes();
            activeChunk = nextChunk;
        }
        if (activeChunk != null && isFlushPending()) {
            commitFlush(activeChunk);
        }
    }

    private boolean isLoggedReserve(EmulatedChunk chunk) {
        return !chunk.isRetired && chunk.id.chunkIndex() < loggedChunkLimit && !chunk.equals(activeChunk);
    }

    private void commitFlush(EmulatedChunk chunk) {
        if (flushedLength == 0) {
            planner.recordRollOver(loop.getNanoTime(), loop.getNanoTime() - startNanos);
        }
        flushedLength = writtenLength;
        allowsOverlap = true;
        chunk.endOffset = flushedLength;
        planner.recordFlush(loop.getNanoTime(), flushedLength);
    }

    private void planChunk(long nowNanos) {
        var state = new ReservePlanner.State(
                chunks.stream()
                        .filter(chunk -> !chunk.isRetired)
                        .map(chunk -> new ReservePlanner.Chunk(chunk.placement, !chunk.equals(activeChunk)))
                        .toList(),
                chunks.size(),
                server.getSuspectIds(),
                writtenLength - (activeChunk == null ? flushedLength : limitOffset),
                flushedLength > 0,
                false,
                isFlushPending() && chunks.stream().allMatch(chunk -> chunk.isRetired));
        ReservePlanner.Decision decision = planner.decideCreation(state, nowNanos);
        planningNanos = Math.min(planningNanos, decision.recheckNanos());
        hasAllReserves = decision.action() == ReservePlanner.Action.NONE
                && !planner.isPaused(nowNanos)
                && state.chunks().size() > MIN_RESERVE_COUNT;
        if (decision.action() == ReservePlanner.Action.NONE) {
            return;
        }
        isAllocating = true;
        var plan = new ChunkAllocation(planner, state, decision);
        AllocatePipeline.Builder request = plan.createRequest(allowsOverlap)
                .setLease(lease)
                .addAllSilentStorageIds(state.isUrgent() ? state.suspectIds() : Set.of());
        server.client
                .callLeader(MetadataRequest.newBuilder().setAllocate(request))
                .whenComplete((response, error) -> {
                    isAllocating = false;
                    if (error != null
                            || !createChunks(plan.selectTargets(response.getPipeline(), loop.getNanoTime()))) {
                        allowsOverlap = false;
                        retryNanos = loop.getNanoTime() + RETRY_NANOS;
                        loop.schedule(RETRY_NANOS, this::advanceStream);
                    }
                    advanceStream();
                });
    }

    /** Returns false if there is no target. It also does so at the first target with a stopped member, and omits the rest. */
    private boolean createChunks(List<ChunkAllocation.Target> targets) {
        for (ChunkAllocation.Target target : targets) {
            if (isStopped || server.suspectStoppedMembers(target.placement())) {
                return false;
            }
            createReplicas(target.placement());
        }
        return !targets.isEmpty();
    }

    private void createReplicas(ChunkPlacement placement) {
        var chunk = new EmulatedChunk(lease, nextChunkIndex++, loop.getRandom().nextLong() | 1, placement);
        chunks.add(chunk);
        server.chunkServers.createReplicas(chunk);
        loop.schedule(CREATION_NANOS, () -> {
            createdChunkLimit++;
            advanceStream();
        });
    }

    /** Unless a flush waits, one edit logs a whole series of allocations. */
    private void logChunks() {
        int chunkLimit = createdChunkLimit;
        if (isLogging
                || loggedChunkLimit == chunkLimit
                || ((isAllocating || chunkLimit < nextChunkIndex) && !isFlushPending())) {
            return;
        }
        AddChunks.Builder edit = AddChunks.newBuilder().setLease(lease);
        for (EmulatedChunk chunk : chunks) {
            if (chunk.id.chunkIndex() >= loggedChunkLimit && chunk.id.chunkIndex() < chunkLimit) {
                edit.addChunksBuilder()
                        .setChunkIndex(chunk.id.chunkIndex())
                        .setPipelineId(chunk.pipelineId)
                        .addAllMemberStorageIds(chunk.placement.memberIds());
            }
        }
        isLogging = true;
        long startNanos = loop.getNanoTime();
        applyEdit(EditRequest.newBuilder().setAddChunks(edit), () -> {
            isLogging = false;
            planner.recordLeaderLatency(loop.getNanoTime(), loop.getNanoTime() - startNanos);
            loggedChunkLimit = chunkLimit;
        });
    }

    /** A chunk with bytes is sealed only once the bytes that follow it are flushed. */
    private void sealChunks() {
        if (isSealing || isFlushPending()) {
            return;
        }
        List<EmulatedChunk> retiredChunks = chunks.stream()
                .filter(chunk -> chunk.isRetired && chunk.id.chunkIndex() < loggedChunkLimit)
                .toList();
        if (!retiredChunks.isEmpty()) {
            isSealing = true;
            retiredChunks.forEach(server.chunkServers::markObsolete);
            applyEdit(EditRequest.newBuilder().setSealChunks(createSeals(retiredChunks)), () -> {
                isSealing = false;
                chunks.removeAll(retiredChunks);
            });
        }
    }

    private void sendClose(Runnable listener) {
        if (!isSealing) {
            stopStream();
            List<EmulatedChunk> writtenChunks =
                    chunks.stream().filter(chunk -> chunk.endOffset > 0).toList();
            applyEdit(EditRequest.newBuilder().setClose(createSeals(writtenChunks)), () -> {
                session.removeWriter();
                listener.run();
            });
        }
    }

    private SealChunks.Builder createSeals(List<EmulatedChunk> sealedChunks) {
        SealChunks.Builder edit = SealChunks.newBuilder()
                .setLease(lease)
                .setFlushPoint(flushedLength)
                .addCaptureRuns(CaptureRun.newBuilder()
                        .setEndOffset(flushedLength)
                        .setStartMillis(startMillis)
                        .setEndMillis(Math.max(startMillis, loop.getWallClockMillis())));
        for (EmulatedChunk chunk : sealedChunks) {
            edit.addSealsBuilder()
                    .setChunkIndex(chunk.id.chunkIndex())
                    .setStartOffset(chunk.startOffset)
                    .setEndOffset(chunk.endOffset);
        }
        return edit;
    }

    private void applyEdit(EditRequest.Builder edit, Runnable successHandler) {
        server.client.applyLeaseEdit(session, edit, false).whenComplete((_, error) -> {
            if (error == null) {
                successHandler.run();
                advanceStream();
            } else if (!isStopped || edit.hasClose()) {
                server.progress.recordError(path, error);
            }
        });
    }
}
