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
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.Pipeline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Creates a writer's chunks as its {@link CreationQueue} decides: the leader picks a pipeline, its members create durable
 * empty replicas, and only then is the chunk logged. Confined to the writer's loop.
 */
final class ChunkCreator {
    /** One slow server must not leave a recording without the reserves that are ready. */
    private static final long MAX_SERIES_NANOS = Duration.ofMillis(250).toNanos();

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
    private boolean omitsGrowth;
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

    /** Requests the pipelines of {@code plan}, and starts an attempt on each that it accepts. */
    void createChunks(ChunkAllocation plan) {
        Optional<Pipeline> allocatedPipeline = preferredPipelines.takeAllocatedPipeline(loop.getNanoTime());
        allocation = allocatedPipeline.isPresent()
                ? CompletableFuture.completedFuture(MetadataResponse.newBuilder()
                        .setPipeline(allocatedPipeline.get())
                        .build())
                : requestPipelines(plan);
        group.loop.handleResult(allocation, response -> startAttempts(plan, response.getPipeline()), error -> {
            allocation = null;
            reportFailure(error, true);
        });
    }

    private CompletableFuture<MetadataResponse> requestPipelines(ChunkAllocation plan) {
        AllocatePipeline.Builder request =
                plan.createRequest(queue.allowsOverlap()).setLease(lease.lease());
        for (int index = 0; request.getOmittedZone().isEmpty() && index <= request.getLaterPipelineCount(); index++) {
            request.addAllPreferredStorageIds(preferredPipelines.takeMemberIds());
        }
        if (plan.state().isUrgent()) {
            request.addAllSilentStorageIds(group.suspects.getSuspectIds(Cause.CONNECTION));
        }
        listener.getPaceMeter().describeLoad(request, hasLoggedChunk, loop.getNanoTime());
        return group.metadata
                .withToken(lease.session().getToken())
                .callLeader(MetadataRequest.newBuilder().setAllocate(request));
    }

    /** A server of release 0.4.0 ignores {@code expected_bytes}, and may lack only the space for a chunk's growth. */
    void recordBreak(WriterChunk chunk, Failure failure) {
        omitsGrowth |= !chunk.isCreated() && failure.getCode() == ErrorCode.NO_SPACE;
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

    /**
     * Logs the created chunks in one edit. Unless one {@code isNeeded}, that waits briefly for the last allocation of a series,
     * and if the stream {@code isSteady}, also for the other attempts.
     */
    void logCreatedChunks(boolean isNeeded, boolean isSteady) {
        if (createdCount > 0 && !isStopped) {
            boolean isSeriesComplete = allocation == null && (!isSteady || createdCount == attempts.size());
            if (isNeeded
                    || isSeriesComplete
                    || waitClock.getAsLong() - attempts.get(0).startNanos >= MAX_SERIES_NANOS) {
                logChunks(createdCount);
            }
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

    private void startAttempts(ChunkAllocation plan, Pipeline response) {
        allocation = null;
        if (isStopped) {
            return;
        }
        List<ChunkAllocation.Target> targets = plan.selectTargets(response, loop.getNanoTime());
        long chunkSizeBytes = lease.session().getChunkSizeBytes();
        for (ChunkAllocation.Target target : targets) {
            CreateReplica replica = CreateReplica.newBuilder()
                    .setFileId(lease.lease().getFileId())
                    .setChunkIndex(nextChunkIndex + attempts.size())
                    .setVersion(lease.lease().getEpoch())
                    .setPacketVersion(lease.packetVersion())
                    .setAttempt(++lastAttemptNumber)
                    .setPipelineId(loop.getRandom().nextLong() | 1)
                    .addAllMembers(target.pipeline().getMembersList())
                    .setGrant(target.pipeline().getGrant())
                    .setExpectedBytes(chunkSizeBytes)
                    .setCapacityBytes(
                            omitsGrowth ? chunkSizeBytes : plan.planner().getMaxChunkBytes())
                    .build();
            var chunk = new WriterChunk(group, replica, target.placement(), listener);
            attempts.add(new Attempt(chunk, waitClock.getAsLong(), plan.state().suspectIds()));
        }
        if (targets.isEmpty()) {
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
        omitsGrowth = false;
        int chunkCount = loggingCount;
        for (; loggingCount > 0; loggingCount--) {
            nextChunkIndex++;
            listener.onChunkLogged(attempts.remove(0).chunk);
        }
        listener.onEditLogged(chunkCount, loop.getNanoTime() - editStartNanos);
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
