package io.leasefs.client.write;

import io.leasefs.client.metadata.MetadataClient;
import io.leasefs.client.runtime.ClientLoop;
import io.leasefs.client.runtime.Deadline;
import io.leasefs.client.runtime.Failures;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.security.Token;
import io.leasefs.protocol.wire.EditRequest;
import io.leasefs.protocol.wire.MetadataRequest;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/** The writers of one loop, and what they share. The budget and the suspects are shared with the other loops too. */
public final class WriterGroup {
    private static final long RECLAIM_INTERVAL_NANOS = Duration.ofMillis(20).toNanos();

    /** A recording ends its own batch with each flush, so only one that has stopped flushing needs this. */
    private static final int RECORDING_RECLAIM_INTERVAL_COUNT = 100;

    /** Outlasts a close during a mass roll-over, and ends before an unused connection does. */
    private static final long ROLL_OVER_NANOS = Duration.ofSeconds(10).toNanos();

    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);

    final ClientLoop loop;
    final EventLoop eventLoop;
    final MetadataClient metadata;
    final WriteBudget budget;
    final SuspectServers suspects;
    final FeedHistory feedHistory;
    final long streamBufferBytes;
    final Duration flushTimeout;
    final PipelineHealth sharedHealth = new PipelineHealth();
    final TransitLimit transitLimit = new TransitLimit();

    final SlowFlushLog slowFlushLog = new SlowFlushLog();
    final CloseQueue closeQueue;

    /** The pipelines of each recording that has just closed. A new file takes them over, and with them their connections. */
    private final Queue<PreferredPipelines> releasedPipelines = new ConcurrentLinkedQueue<>();

    private final AtomicInteger writerCount = new AtomicInteger();
    private final Runnable exhaustionHandler;
    private final Set<ChunkWriter> writers = new LinkedHashSet<>();
    private final AtomicBoolean isReclaiming = new AtomicBoolean();
    private long reclaimCount;

    /** Creates a group that runs {@code exhaustionHandler}, on any thread, when a writer waits for {@code budget}. */
    public WriterGroup(
            ClientLoop loop,
            MetadataClient metadata,
            WriteBudget budget,
            SuspectServers suspects,
            FeedHistory feedHistory,
            long streamBufferBytes,
            Duration flushTimeout,
            Runnable exhaustionHandler) {
        this.loop = loop;
        this.eventLoop = loop.getEventLoop();
        this.closeQueue = new CloseQueue(eventLoop);

        this.metadata = metadata;
        this.budget = budget;
        this.suspects = suspects;
        this.feedHistory = feedHistory;
        this.streamBufferBytes = streamBufferBytes;
        this.flushTimeout = flushTimeout;
        this.exhaustionHandler = exhaustionHandler;
    }

    /** Counts the writers that are open or being opened. Any thread may call it. */
    public int getWriterCount() {
        return writerCount.get();
    }

    /** Applies a create or append edit, and returns the writer of the lease that it grants. */
    public CompletableFuture<AsyncWriter> openWriter(
            Token token, String path, EditRequest.Builder edit, WriterRole role) {
        writerCount.incrementAndGet();
        var result = new CompletableFuture<AsyncWriter>();
        MetadataRequest.Builder request = MetadataRequest.newBuilder().setEdit(edit);
        PreferredPipelines pipelines = takeReleasedPipelines(request, role);
        CompletableFuture<MetadataClient.EditOutcome> outcome =
                metadata.withToken(token).applyEdit(request.build());
        outcome.whenComplete((value, error) -> {
            if (error != null) {
                writerCount.decrementAndGet();
                result.completeExceptionally(error);
            } else if (!loop.trySubmit(() -> startWriter(path, role, value, pipelines, result))) {
                result.completeExceptionally(Failures.createClientClosed());
            }
        });
        result.whenComplete((writer, error) -> outcome.cancel(false));
        return result;
    }

    /** Fails the writers whose session has expired. Any thread may call it. */
    public void checkSessions() {
        loop.trySubmit(() -> List.copyOf(writers).forEach(ChunkWriter::checkSession));
    }

    /**
     * Sends unfinished batches until nobody waits for the budget. Otherwise streams that are written but not flushed
     * could hold all of it forever. Any thread may call it.
     */
    public void startReclaiming() {
        if (isReclaiming.compareAndSet(false, true)) {
            loop.trySubmit(this::scheduleReclaim);
        }
    }

    /** Aborts the writers that are open, and waits briefly for those that are closing. Any thread may call it. */
    public CompletableFuture<Void> closeWriters() {
        return loop.submit(result -> {
            for (ChunkWriter writer : List.copyOf(writers)) {
                if (!writer.buffer.isClosed()) {
                    writer.abort(Failures.createClientClosed());
                }
            }
            var deadline = new Deadline(eventLoop, CLOSE_TIMEOUT.toNanos(), () -> result.complete(null));
            CompletableFuture.allOf(
                            writers.stream().map(writer -> writer.closeResult).toArray(CompletableFuture[]::new))
                    .whenComplete((value, error) -> {
                        deadline.cancel();
                        result.complete(null);
                    });
        });
    }

    /** Acquires {@code byteCount} and returns true, or runs {@code grantHandler} on the loop once it is acquired. */
    boolean acquireOrWait(WriteBuffer buffer, long byteCount, Runnable grantHandler) {
        if (budget.acquireOrWait(buffer, byteCount, () -> loop.trySubmit(grantHandler))) {
            return true;
        }
        exhaustionHandler.run();
        return false;
    }

    void releasePipelines(PreferredPipelines pipelines) {
        releasedPipelines.add(pipelines);
        eventLoop.schedule(ROLL_OVER_NANOS, () -> releasedPipelines.remove(pipelines));
    }

    void removeWriter(ChunkWriter writer) {
        writerCount.decrementAndGet();
        writers.remove(writer);
        loop.removeOperation(writer);
    }

    /** If a recording has just closed, makes {@code request} allocate the first of its pipelines, and returns the others. */
    private PreferredPipelines takeReleasedPipelines(MetadataRequest.Builder request, WriterRole role) {
        // The leader admits this allocation as a recording's.
        PreferredPipelines pipelines =
                role.kind() == WriterRole.Kind.UNPUBLISHED_FILE ? null : releasedPipelines.poll();
        if (pipelines == null) {
            return new PreferredPipelines(List.of());
        }
        request.getFirstAllocationBuilder()
                .addAllPreferredStorageIds(pipelines.takeMemberIds())
                .addAllSuspectStorageIds(suspects.getSuspectIds(SuspectServers.Cause.DISK));
        return pipelines;
    }

    private void startWriter(
            String path,
            WriterRole role,
            MetadataClient.EditOutcome outcome,
            PreferredPipelines pipelines,
            CompletableFuture<AsyncWriter> result) {
        pipelines.recordAllocation(outcome.firstPipeline(), eventLoop.getNanoTime());
        var writer = new ChunkWriter(this, outcome.session(), outcome.result().getLease(), path, role, pipelines);
        writers.add(writer);
        writer.closeResult.whenComplete((value, error) -> outcome.session().removeWriter());
        loop.addOperation(writer);
        writer.checkSession();
        var asyncWriter = new AsyncWriter(loop, writer);
        if (!result.complete(asyncWriter)) {
            asyncWriter.abort();
        }
    }

    private void scheduleReclaim() {
        eventLoop.schedule(RECLAIM_INTERVAL_NANOS, () -> {
            isReclaiming.set(false);
            if (budget.hasWaiters()) {
                boolean includesRecordings = ++reclaimCount % RECORDING_RECLAIM_INTERVAL_COUNT == 0
                        || !budget.hasRoom(WriteBudget.Priority.RECORDING);
                for (ChunkWriter writer : List.copyOf(writers)) {
                    if (includesRecordings || writer.buffer.getPriority() != WriteBudget.Priority.RECORDING) {
                        writer.buffer.finishOpenBatch();
                        writer.advanceStream();
                    }
                }
                startReclaiming();
            }
        });
    }
}
