package io.leasefs.benchmarks.namespace;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Throwables;
import io.leasefs.benchmarks.store.FeedStore;
import io.leasefs.benchmarks.store.NamespaceClient;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.transport.EventLoopPool;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import org.HdrHistogram.Histogram;

/** Namespace clients, spread over a few event loops. */
final class ClientPool implements AutoCloseable {
    static final Duration NO_TIME_LIMIT = Duration.ofDays(365);

    /** A client, and the loop to which it is confined. */
    record Member(EventLoop loop, NamespaceClient client) {}

    /** One operation of a closed loop. */
    @FunctionalInterface
    interface Operation {
        CompletableFuture<?> startOperation(NamespaceClient client, int index);
    }

    private final EventLoopPool loops;
    private final List<Member> members = new ArrayList<>();

    ClientPool(FeedStore store, int clientCount) throws IOException {
        int loopCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, clientCount);
        loops = new EventLoopPool("namespace-load", loopCount);
        for (int index = 0; index < clientCount; index++) {
            EventLoop loop = loops.getLoops().get(index % loopCount);
            members.add(new Member(loop, store.openNamespaceClient(loop)));
        }
    }

    List<Member> getMembers() {
        return members;
    }

    /**
     * Keeps {@code concurrency} operations outstanding, until {@code maxCount} have started or {@code maxDuration} has
     * passed. Their indexes are consecutive from 0.
     *
     * @return the latencies in microseconds
     */
    Histogram runClosedLoop(int concurrency, int maxCount, Duration maxDuration, Operation operation)
            throws IOException, InterruptedException {
        var run = new ClosedLoop(
                operation,
                new AtomicInteger(),
                maxCount,
                System.nanoTime() + maxDuration.toNanos(),
                new AtomicInteger(concurrency),
                new CompletableFuture<>());
        List<Histogram> latencies = members.stream().map(_ -> new Histogram(3)).toList();
        for (int index = 0; index < concurrency; index++) {
            Member member = members.get(index % members.size());
            Histogram memberLatencies = latencies.get(index % members.size());
            member.loop().execute(() -> run.startNextOperation(member.client(), memberLatencies));
        }
        waitForResult(run.completion());
        var total = new Histogram(3);
        latencies.forEach(total::add);
        return total;
    }

    static void waitForResult(CompletableFuture<?> result) throws IOException, InterruptedException {
        try {
            result.get();
        } catch (ExecutionException e) {
            throw new IOException(Throwables.getRootCause(e).toString(), e);
        }
    }

    /** Fails unless the file at {@code path} has {@code expectedFileId}. */
    static CompletableFuture<?> checkFileId(NamespaceClient client, String path, long expectedFileId) {
        return client.getFileId(path)
                .thenAccept(fileId -> checkState(
                        fileId == expectedFileId, "%s has file id %s, expected %s", path, fileId, expectedFileId));
    }

    @Override
    public void close() {
        members.stream().map(member -> member.client().closeSession()).toList().forEach(CompletableFuture::join);
        loops.close();
    }

    private record ClosedLoop(
            Operation operation,
            AtomicInteger nextIndex,
            int maxCount,
            long endNanos,
            AtomicInteger runningCount,
            CompletableFuture<Boolean> completion) {
        void startNextOperation(NamespaceClient client, Histogram latencies) {
            long startNanos = System.nanoTime();
            int index = startNanos - endNanos >= 0 || completion.isDone() ? maxCount : nextIndex.getAndIncrement();
            if (index >= maxCount) {
                if (runningCount.decrementAndGet() == 0) {
                    completion.complete(true);
                }
                return;
            }
            operation.startOperation(client, index).whenComplete((_, error) -> {
                if (error != null) {
                    completion.completeExceptionally(error);
                    return;
                }
                latencies.recordValue((System.nanoTime() - startNanos) / 1000);
                startNextOperation(client, latencies);
            });
        }
    }
}
