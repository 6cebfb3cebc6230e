package io.leasefs.client.write;

import io.leasefs.client.write.CreationQueue.Stage;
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
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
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
    /** Above a failover. */
    private static final long LEADER_ABSENCE_NANOS = Duration.ofSeconds(1).toNanos();

    interface Listener extends WriterChunk.Listener {
        /** Delivers a logged chunk, which is retired if its pipeline broke meanwhile. */
        void onChunkLogged(WriterChunk chunk);

        void onAttemptFailed(LeaseFsException cause);
    }

    private record Attempt(WriterChunk chunk, long startNanos) {}

    private final WriterGroup group;
    private final WriterLease lease;
    private final Listener listener;
    private final EventLoop loop;
    private final LongSupplier waitClock;
    private final CreationQueue queue = new CreationQueue();

    /** In index order, from {@code nextChunkIndex}. The edit of the first {@code loggingCount} is in flight. */
    private final List<Attempt> attempts = new ArrayList<>(0);

    /** The members of an attempt that timed out without a suspect. Only the next attempt avoids them. */
    private List<Long> avoidedIds = List.of();

    private int loggingCount;
    private int nextChunkIndex;
    private long lastAttemptNumber;
    private long lastCallNanos;
    private @Nullable CompletableFuture<MetadataResponse> allocation;
    private boolean isStopped;

    /** Creates an idle creator, which measures the age of its attempts with {@code waitClock}. */
    ChunkCreator(WriterGroup group, WriterLease lease, int nextChunkIndex, LongSupplier waitClock, Listener listener) {
        this.group = group;
        this.lease = lease;
        this.listener = listener;
        this.nextChunkIndex = nextChunkIndex;
        this.waitClock = waitClock;
        this.loop = group.getLoop().getEventLoop();
    }

    CreationQueue getQueue() {
        return queue;
    }

    /** Returns the chunks that have a pipeline and are not logged yet. */
    List<WriterChunk> listChunks() {
        return attempts.isEmpty()
                ? List.of()
                : attempts.stream().map(Attempt::chunk).toList();
    }

    boolean awaitsReplicas() {
        return attempts.size() > loggingCount;
    }

    boolean isLeaderAbsent() {
        return (allocation != null || loggingCount > 0) && loop.getNanoTime() - lastCallNanos >= LEADER_ABSENCE_NANOS;
    }

    /** Allocations do not overlap, because each must know the pipelines before it. */
    boolean canAllocate() {
        return allocation == null && queue.canAllocate(attempts.size(), loop.getNanoTime());
    }

    /** Requests a pipeline that differs from those of {@code state}, and starts an attempt if {@code filter} accepts it. */
    void createChunk(ReservePlanner.State state, Predicate<ReservePlanner.Chunk> filter) {
        AllocatePipeline.Builder request = AllocatePipeline.newBuilder()
                .setLease(lease.lease())
                .addAllSuspectStorageIds(state.suspectIds())
                .addAllSuspectStorageIds(avoidedIds);
        avoidedIds = List.of();
        for (ReservePlanner.Chunk chunk : state.chunks()) {
            Pipeline.Builder pipeline = request.addOpenPipelinesBuilder();
            chunk.memberIds().forEach(storageId -> pipeline.addMembersBuilder().setStorageId(storageId));
        }
        lastCallNanos = loop.getNanoTime();
        allocation = group.getMetadata()
                .withToken(lease.session().getToken())
                .callLeader(MetadataRequest.newBuilder().setAllocate(request));
        group.getLoop().handleResult(allocation, response -> startAttempt(response.getPipeline(), filter), error -> {
            allocation = null;
            reportFailure(error, true);
        });
    }

    /** Probes, logs and discards attempts. A feed creates chunks so rarely that their observed latency may be stale. */
    void advanceAttempts(boolean isUrgent, long maxBaseTimeoutNanos) {
        if (!awaitsReplicas()) {
            return;
        }
        long baseTimeoutNanos = Math.min(group.getCreateTimeout().getTimeoutNanos(0), maxBaseTimeoutNanos);
        var states = new ArrayList<CreationQueue.Attempt>();
        for (Attempt attempt : attempts) {
            states.add(observeAttempt(attempt, states.size(), queue.getTimeoutNanos(baseTimeoutNanos)));
        }
        CreationQueue.Decision decision = queue.decideSteps(states, baseTimeoutNanos, isUrgent);
        if (decision.keepCount() < attempts.size()) {
            WriterChunk chunk = attempts.get(decision.keepCount()).chunk;
            if (!chunk.isRetired()) {
                avoidedIds = states.get(decision.keepCount()).hasNewSuspect() ? List.of() : chunk.getMemberIds();
                queue.recordFailure(loop.getNanoTime(), true);
                listener.onAttemptFailed(LeaseFsException.create(
                        ErrorCode.TIMEOUT, "%s was not created in time", chunk.describeChunk()));
            }
            discardAttempts(decision.keepCount());
        }
        if (decision.logCount() > 0) {
            logChunks(decision.logCount());
        }
    }

    /** Gives up every attempt. If one is logged all the same, the file's close or recovery seals it empty. */
    void stop() {
        isStopped = true;
        if (allocation != null) {
            allocation.cancel(false);
        }
        discardAttempts(0);
    }

    private CreationQueue.Attempt observeAttempt(Attempt attempt, int index, long timeoutNanos) {
        WriterChunk chunk = attempt.chunk;
        long nowNanos = waitClock.getAsLong();
        long ageNanos = nowNanos - attempt.startNanos;
        if (index < loggingCount || chunk.isRetired() || chunk.isCreated()) {
            Stage stage = index < loggingCount ? Stage.LOGGING : chunk.isRetired() ? Stage.BROKEN : Stage.CREATED;
            return new CreationQueue.Attempt(stage, ageNanos, false);
        }
        if (ageNanos >= timeoutNanos / 2) {
            chunk.probePipeline(attempt.startNanos, nowNanos);
            chunk.suspectSilentMember(attempt.startNanos, nowNanos - timeoutNanos / 3);
        }
        Set<Long> newSuspectIds = group.getSuspects().getSuspectIds(ageNanos);
        return new CreationQueue.Attempt(Stage.CREATING, ageNanos, chunk.hasAnyMember(newSuspectIds));
    }

    private void startAttempt(Pipeline pipeline, Predicate<ReservePlanner.Chunk> filter) {
        allocation = null;
        if (isStopped) {
            return;
        }
        List<Long> memberIds = WriterChunk.listStorageIds(pipeline.getMembersList());
        if (filter.test(new ReservePlanner.Chunk(memberIds, pipeline.getIsInOneDomain(), true))) {
            CreateReplica replica = CreateReplica.newBuilder()
                    .setFileId(lease.lease().getFileId())
                    .setChunkIndex(nextChunkIndex + attempts.size())
                    .setVersion(lease.lease().getEpoch())
                    .setAttempt(++lastAttemptNumber)
                    .setPipelineId(loop.getRandom().nextLong() | 1)
                    .addAllMembers(pipeline.getMembersList())
                    .setGrant(pipeline.getGrant())
                    .setCapacityBytes(lease.session().getChunkSizeBytes())
                    .build();
            var chunk = new WriterChunk(group, replica, pipeline.getIsInOneDomain(), listener);
            attempts.add(new Attempt(chunk, waitClock.getAsLong()));
        } else {
            queue.recordFailure(loop.getNanoTime(), true);
        }
        listener.advanceStream();
    }

    private void logChunks(int chunkCount) {
        loggingCount = chunkCount;
        lastCallNanos = loop.getNanoTime();
        group.getCreateTimeout().recordLatency(waitClock.getAsLong() - attempts.get(chunkCount - 1).startNanos);
        AddChunks.Builder edit = AddChunks.newBuilder().setLease(lease.lease());
        for (Attempt attempt : attempts.subList(0, chunkCount)) {
            edit.addChunksBuilder()
                    .setChunkIndex(attempt.chunk.getIndex())
                    .setPipelineId(attempt.chunk.getPipelineId())
                    .addAllMemberStorageIds(attempt.chunk.getMemberIds());
        }
        EditRequest.Builder request = EditRequest.newBuilder().setAddChunks(edit);
        group.getLoop()
                .handleResult(
                        group.getMetadata().applyLeaseEdit(lease.session(), request, false),
                        result -> finishAttempts(),
                        error -> {
                            discardAttempts(0);
                            reportFailure(error, false);
                        });
    }

    private void finishAttempts() {
        for (; loggingCount > 0; loggingCount--) {
            nextChunkIndex++;
            listener.onChunkLogged(attempts.remove(0).chunk);
        }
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
