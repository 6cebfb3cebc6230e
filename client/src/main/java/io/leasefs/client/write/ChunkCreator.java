package io.leasefs.client.write;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.leasefs.client.write.CreationQueue.Stage;
import io.leasefs.client.write.SuspectServers.Cause;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.AddChunks;
import io.leasefs.protocol.wire.AllocatePipeline;
import io.leasefs.protocol.wire.CreateReplica;
import io.leasefs.protocol.wire.EditRequest;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.Pipeline;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Creates a writer's chunks as its {@link CreationQueue} decides: the leader picks a pipeline, its members create durable
 * empty replicas, and only then is the chunk logged. Confined to the writer's loop.
 */
final class ChunkCreator {

    /** @param formerSuspectIds those that the leader was asked to avoid, and used only for lack of others */
    private record Attempt(WriterChunk chunk, long startNanos, Set<Long> formerSuspectIds) {}

    final CreationQueue queue = new CreationQueue();

    private final WriterGroup group;
    private final WriterLease lease;
    private final WriterChunk.Listener listener;
    private final EventLoop loop;
    private final LongSupplier waitClock;

    /** In index order, from {@code nextChunkIndex}. The edit of the first {@code loggingCount} is in flight. */
    private final List<Attempt> attempts = new ArrayList<>(0);

    private final PreferredPipelines preferredPipelines;

    /** The leading attempts that {@link #advanceAttempts} has found ready to be logged. */
    private int createdCount;

    private int loggingCount;
    private int nextChunkIndex;
    private long lastAttemptNumber;

    private @Nullable CompletableFuture<MetadataResponse> allocation;
    private boolean hasLoggedChunk;
    private boolean isStopped;

    /** Creates an idle creator, which measures the age of its attempts with {@code waitClock}. */
    ChunkCreator(
            WriterGroup group,
            WriterLease lease,
            int nextChunkIndex,
            PreferredPipelines preferredPipelines,
            LongSupplier waitClock,
            WriterChunk.Listener listener) {
        this.group = group;
        this.lease = lease;
        this.listener = listener;
        this.nextChunkIndex = nextChunkIndex;
        this.preferredPipelines = preferredPipelines;
        this.waitClock = waitClock;
        this.loop = group.eventLoop;
    }

    /** Returns the chunks that have a pipeline and are not logged yet. */
    List<WriterChunk> listChunks() {
        return Lists.transform(attempts, Attempt::chunk);
    }

    boolean awaitsReplicas() {
        return attempts.size() > loggingCount;
    }

    boolean isCreating() {
        return allocation != null || !attempts.isEmpty();
    }

    /** Returns whether the next chunk waits for an answer of the leader. */
    boolean awaitsLeader() {
        return loggingCount > 0 || (attempts.isEmpty() && allocation != null);
    }

    /** Allocations do not overlap, because each must know the pipelines before it. */
    boolean canAllocate() {
        return allocation == null && queue.canAllocate(attempts.size(), loop.getNanoTime());
    }

    /**
     * Requests a pipeline that differs from those of {@code state}, and starts an attempt if {@code filter} accepts it.
     *
     * @param omittedZone a zone that the pipeline should do without, or the empty string
     */
    void createChunk(ReservePlanner.State state, String omittedZone, Predicate<ChunkPlacement> filter) {
        Optional<Pipeline> allocatedPipeline = preferredPipelines.takeAllocatedPipeline(loop.getNanoTime());
        allocation = allocatedPipeline.isPresent()
                ? CompletableFuture.completedFuture(MetadataResponse.newBuilder()
                        .setPipeline(allocatedPipeline.get())
                        .build())
                : requestPipeline(state, omittedZone);
        group.loop.handleResult(
                allocation,
                response -> startAttempt(response.getPipeline(), !omittedZone.isEmpty(), state, filter),
                error -> {
                    allocation = null;
                    reportFailure(error, true);
                });
    }

    private CompletableFuture<MetadataResponse> requestPipeline(ReservePlanner.State state, String omittedZone) {
        AllocatePipeline.Builder request = AllocatePipeline.newBuilder()
                .setLease(lease.lease())
                .setOmittedZone(omittedZone)
                .addAllSuspectStorageIds(state.suspectIds());
        if (omittedZone.isEmpty()) {
            request.addAllPreferredStorageIds(preferredPipelines.takeMemberIds());
        }
        if (state.isUrgent()) {
            request.addAllSilentStorageIds(group.suspects.getSuspectIds(Cause.CONNECTION));
        }
        for (ReservePlanner.Chunk chunk : state.chunks()) {
            if (!chunk.isReserved() || chunk.isRegularReserve()) {
                Pipeline.Builder pipeline = request.addOpenPipelinesBuilder();
                chunk.placement()
                        .memberIds()
                        .forEach(storageId -> pipeline.addMembersBuilder().setStorageId(storageId));
            }
        }
        listener.getPaceMeter().describeLoad(request, hasLoggedChunk, loop.getNanoTime());
        return group.metadata
                .withToken(lease.session().getToken())
                .callLeader(MetadataRequest.newBuilder().setAllocate(request));
    }

    /** Probes and discards attempts. {@link #logCreatedChunks} must follow. */
    void advanceAttempts(boolean isUrgent, PipelineHealth health) {
        if (!awaitsReplicas()) {
            return;
        }

        var states = new ArrayList<CreationQueue.Attempt>();
        for (Attempt attempt : attempts) {
            states.add(observeAttempt(attempt, states.size(), health));
        }
        CreationQueue.Decision decision = queue.decideSteps(states, health, isUrgent);
        if (decision.keepCount() < attempts.size()) {
            WriterChunk chunk = attempts.get(decision.keepCount()).chunk;
            if (!chunk.isRetired()) {
                queue.recordFailure(loop.getNanoTime(), true);
                listener.onAttemptFailed(
                        LeaseFsException.create(ErrorCode.TIMEOUT, "%s was not created in time", chunk));
            }
            discardAttempts(decision.keepCount());
        }
        createdCount = decision.logCount();
    }

    /** Logs the created chunks in one edit. Unless one {@code isNeeded}, that waits for the last allocation of a series. */
    void logCreatedChunks(boolean isNeeded) {
        if (createdCount > 0 && !isStopped && (isNeeded || allocation == null)) {
            logChunks(createdCount);
        }
        createdCount = 0;
    }

    /** Abandons every attempt. If one is nevertheless logged, the file's close or recovery seals it empty. */
    void stop() {
        isStopped = true;
        if (allocation != null) {
            allocation.cancel(false);
        }
        discardAttempts(0);
    }

    private CreationQueue.Attempt observeAttempt(Attempt attempt, int index, PipelineHealth health) {
        WriterChunk chunk = attempt.chunk;
        long nowNanos = waitClock.getAsLong();
        long ageNanos = nowNanos - attempt.startNanos;
        if (index < loggingCount || chunk.isRetired() || chunk.isCreated()) {
            Stage stage = index < loggingCount ? Stage.LOGGING : chunk.isRetired() ? Stage.BROKEN : Stage.CREATED;
            return new CreationQueue.Attempt(stage, ageNanos, false);
        }
        if (ageNanos >= health.getLongProbeDelayNanos()) {
            chunk.probePipeline(health.getLongProbeDelayNanos(), nowNanos - ageNanos / 2, 0, nowNanos);
            chunk.suspectSilentMember(nowNanos);
        }
        Set<Long> newSuspectIds = Sets.difference(group.suspects.getSuspectIds(Cause.DISK), attempt.formerSuspectIds);
        boolean hasSuspect = chunk.hasAnyMember(newSuspectIds) || nowNanos >= chunk.probe.getDeadlineNanos();
        return new CreationQueue.Attempt(Stage.CREATING, ageNanos, hasSuspect);
    }

    private void startAttempt(
            Pipeline pipeline, boolean omitsZone, ReservePlanner.State state, Predicate<ChunkPlacement> filter) {
        allocation = null;
        if (isStopped) {
            return;
        }
        ChunkPlacement placement = ChunkPlacement.fromPipeline(pipeline, omitsZone);
        if (filter.test(placement)) {
            CreateReplica replica = CreateReplica.newBuilder()
                    .setFileId(lease.lease().getFileId())
                    .setChunkIndex(nextChunkIndex + attempts.size())
                    .setVersion(lease.lease().getEpoch())
                    .setPacketVersion(lease.packetVersion())
                    .setAttempt(++lastAttemptNumber)
                    .setPipelineId(loop.getRandom().nextLong() | 1)
                    .addAllMembers(pipeline.getMembersList())
                    .setGrant(pipeline.getGrant())
                    .setCapacityBytes(lease.session().getChunkSizeBytes())
                    .build();
            var chunk = new WriterChunk(group, replica, placement, listener);
            attempts.add(new Attempt(chunk, waitClock.getAsLong(), state.suspectIds()));
        } else {
            queue.recordFailure(loop.getNanoTime(), true);
        }
        listener.advanceStream();
    }

    private void logChunks(int chunkCount) {
        loggingCount = chunkCount;

        AddChunks.Builder edit = AddChunks.newBuilder().setLease(lease.lease());
        for (Attempt attempt : attempts.subList(0, chunkCount)) {
            edit.addChunksBuilder()
                    .setChunkIndex(attempt.chunk.getIndex())
                    .setPipelineId(attempt.chunk.replica.getPipelineId())
                    .addAllMemberStorageIds(attempt.chunk.memberIds);
        }
        EditRequest.Builder request = EditRequest.newBuilder().setAddChunks(edit);
        long startNanos = loop.getNanoTime();
        group.loop.handleResult(
                group.metadata.applyLeaseEdit(lease.session(), request, false),
                result -> finishAttempts(startNanos),
                error -> {
                    discardAttempts(0);
                    reportFailure(error, false);
                });
    }

    private void finishAttempts(long editStartNanos) {
        hasLoggedChunk = true;
        for (; loggingCount > 0; loggingCount--) {
            nextChunkIndex++;
            listener.onChunkLogged(attempts.remove(0).chunk);
        }
        listener.onEditLogged(loop.getNanoTime() - editStartNanos);
        listener.advanceStream();
    }

    private void reportFailure(LeaseFsException cause, boolean isRefusal) {
        if (!isStopped) {
            queue.recordFailure(loop.getNanoTime(), isRefusal);
            listener.onAttemptFailed(cause);
            listener.advanceStream();
        }
    }

    private void discardAttempts(int startIndex) {
        List<Attempt> discarded = attempts.subList(startIndex, attempts.size());
        discarded.forEach(attempt -> attempt.chunk.retire());
        discarded.clear();
        loggingCount = Math.min(loggingCount, startIndex);
    }
}
