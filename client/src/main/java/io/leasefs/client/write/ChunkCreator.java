package io.leasefs.client.write;

import io.leasefs.client.runtime.Backoff;
import io.leasefs.client.runtime.Deadline;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.AddChunk;
import io.leasefs.protocol.wire.AllocatePipeline;
import io.leasefs.protocol.wire.CreateReplica;
import io.leasefs.protocol.wire.EditRequest;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.Pipeline;
import io.leasefs.protocol.wire.Progress;
import io.leasefs.protocol.wire.ServerEndpoint;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Creates a writer's chunks one at a time: the leader picks a pipeline, its members create durable empty replicas,
 * and only then is the chunk logged. Confined to the writer's loop.
 */
final class ChunkCreator implements WriterChunk.Listener {
    interface Listener {
        /** Delivers a logged chunk, which is retired if its pipeline broke meanwhile. */
        void onChunkLogged(WriterChunk chunk);

        /** Reports a failed attempt. The creator is idle again after a delay. */
        void onAttemptFailed(LeaseFsException cause);

        void onCreatorIdle();
    }

    private final WriterGroup group;
    private final WriterLease lease;
    private final Listener listener;
    private final EventLoop loop;
    private final Backoff backoff;
    private int nextChunkIndex;
    private long attemptCount;
    private int timeoutCount;
    private long createStartNanos;
    private @Nullable WriterChunk pendingChunk;
    private EventLoop.@Nullable Timer timer;
    private @Nullable CompletableFuture<MetadataResponse> allocation;
    private boolean isBusy;
    private boolean isDelayRequested;
    private boolean isLogging;
    private boolean isStopped;

    ChunkCreator(WriterGroup group, WriterLease lease, int nextChunkIndex, Listener listener) {
        this.group = group;
        this.lease = lease;
        this.listener = listener;
        this.nextChunkIndex = nextChunkIndex;
        this.loop = group.getLoop().getEventLoop();
        this.backoff = new Backoff(loop, Duration.ofMillis(10), Duration.ofSeconds(1));
    }

    boolean isBusy() {
        return isBusy;
    }

    /** Starts an attempt whose pipeline differs from those of {@code usableChunks} where the cluster allows. */
    void createChunk(List<WriterChunk> usableChunks) {
        isBusy = true;
        AllocatePipeline.Builder request = AllocatePipeline.newBuilder()
                .setLease(lease.lease())
                .addAllSuspectStorageIds(group.getSuspects().getStorageIds());
        for (WriterChunk chunk : usableChunks) {
            Pipeline.Builder pipeline = request.addOpenPipelinesBuilder();
            chunk.getMembers().forEach(member -> pipeline.addMembersBuilder().setStorageId(member.getStorageId()));
        }
        allocation = group.getMetadata().callLeader(MetadataRequest.newBuilder().setAllocate(request));
        group.getLoop().handleResult(allocation, response -> createReplicas(response.getPipeline()), this::failAttempt);
    }

    /** Delays the next attempt, for longer each time until {@link #resetBackoff}. */
    void delayNextAttempt() {
        isDelayRequested = isBusy;
        if (!isBusy) {
            isBusy = true;
            timer = backoff.scheduleRetry(() -> {
                isBusy = false;
                listener.onCreatorIdle();
            });
        }
    }

    /** Fails an attempt that waits for {@code lateServer} now, rather than at its own, longer timeout. */
    void avoidServer(ServerEndpoint lateServer) {
        if (pendingChunk != null && !isLogging && pendingChunk.getMembers().contains(lateServer)) {
            failAttempt(LeaseFsException.create(ErrorCode.TIMEOUT, "chunk server %s is late", lateServer.getAddress()));
        }
    }

    void resetBackoff() {
        isDelayRequested = false;
        backoff.reset();
    }

    /** Gives up the current attempt. If it is logged all the same, the file's close or recovery seals it empty. */
    void stop() {
        isStopped = true;
        if (allocation != null) {
            allocation.cancel(false);
        }
        discardAttempt();
    }

    @Override
    public void onCreated(WriterChunk chunk) {
        if (isLogging) {
            return;
        }
        isLogging = true;
        cancelTimer();
        timeoutCount = 0;
        group.getCreateTimeout().recordLatency(loop.getNanoTime() - createStartNanos);
        group.getSuspects().recordResponse(chunk.getMembers());
        AddChunk.Builder edit = AddChunk.newBuilder()
                .setLease(lease.lease())
                .setChunkIndex(chunk.getIndex())
                .setPipelineId(chunk.getPipelineId());
        chunk.getMembers().forEach(member -> edit.addMemberStorageIds(member.getStorageId()));
        group.getLoop()
                .handleResult(
                        group.getMetadata()
                                .applyLeaseEdit(
                                        lease.session(),
                                        EditRequest.newBuilder().setAddChunk(edit),
                                        false),
                        result -> finishAttempt(chunk),
                        this::failAttempt);
    }

    @Override
    public void onAcknowledged(WriterChunk chunk, Progress progress) {
        // Nothing has been sent to a chunk that is not logged.
    }

    @Override
    public void onBroken(WriterChunk chunk, Failure failure) {
        group.recordFailure(chunk, failure);
        // The index may be used again only once AddChunk is known to have failed.
        if (!isLogging) {
            failAttempt(LeaseFsException.fromFailure(failure));
        }
    }

    private void createReplicas(Pipeline pipeline) {
        allocation = null;
        if (isStopped) {
            return;
        }
        CreateReplica replica = CreateReplica.newBuilder()
                .setFileId(lease.lease().getFileId())
                .setChunkIndex(nextChunkIndex)
                .setVersion(lease.lease().getEpoch())
                .setAttempt(++attemptCount)
                .setPipelineId(loop.getRandom().nextLong() | 1)
                .addAllMembers(pipeline.getMembersList())
                .setCapacityBytes(lease.session().getChunkSizeBytes())
                .build();
        var chunk = new WriterChunk(group.getLoop().getPipelinePool(), replica, this);
        pendingChunk = chunk;
        createStartNanos = loop.getNanoTime();
        timer = new Deadline(loop, group.getCreateTimeout().getTimeoutNanos(timeoutCount), () -> {
            timeoutCount++;
            group.getSuspects().recordDelay(chunk.getMembers());
            failAttempt(
                    LeaseFsException.create(ErrorCode.TIMEOUT, "%s was not created in time", chunk.describeChunk()));
        });
    }

    private void finishAttempt(WriterChunk chunk) {
        if (!isStopped) {
            nextChunkIndex++;
            pendingChunk = null;
            isLogging = false;
            isBusy = false;
            if (isDelayRequested) {
                delayNextAttempt();
            }
            listener.onChunkLogged(chunk);
        }
    }

    private void failAttempt(LeaseFsException cause) {
        if (!isStopped) {
            discardAttempt();
            isBusy = false;
            delayNextAttempt();
            listener.onAttemptFailed(cause);
        }
    }

    private void discardAttempt() {
        cancelTimer();
        isLogging = false;
        if (pendingChunk != null) {
            pendingChunk.retire();
            pendingChunk = null;
        }
    }

    private void cancelTimer() {
        if (timer != null) {
            timer.cancel();
            timer = null;
        }
    }
}
