package io.leasefs.benchmarks.lease;

import com.google.common.base.Throwables;
import io.leasefs.benchmarks.lease.WriterTable.Column;
import io.leasefs.benchmarks.store.FeedStore;
import io.leasefs.benchmarks.store.LeaseFsStore;
import io.leasefs.client.AsyncClient;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.security.Token;
import io.leasefs.protocol.transport.EventLoopPool;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * One process's share of a {@link LeaseWorkload}: the sessions whose index is {@code processIndex} modulo
 * {@code processCount}. The parent passes this record as one line of JSON on stdin.
 *
 * @param extraTokens each gives one more idle session per connection, because a client has one session per token
 */
public record WriterProcess(
        LeaseWorkload workload, String tableFile, int processIndex, int processCount, List<String> extraTokens) {
    private static final int MAX_STARTING_SESSIONS = 32;

    /** Starts the sessions, which then run on daemon threads. */
    public void startSessions(LeaseFsStore store) throws IOException, InterruptedException {
        var table = new WriterTable(Path.of(tableFile), workload.countSessions());
        List<EventLoop> loops = new EventLoopPool("writer", 2).getLoops();
        var startPermits = new Semaphore(MAX_STARTING_SESSIONS);
        Queue<AsyncClient> idleClients = new ArrayDeque<>();
        for (int index = processIndex; index < workload.countSessions(); index += processCount) {
            var session = new Session(workload, table, index, loops.get(index / processCount % loops.size()));
            startPermits.acquire();
            CompletableFuture<?> start = index < workload.writerCount()
                    ? store.openClient(session.loop())
                            .createFile(workload.getPath(index), true)
                            .thenComposeAsync(session::startFlushes, session.loop())
                    : takeIdleClient(store, session.loop(), idleClients).createFile(workload.getPath(index));
            start.thenRun(session::markReady).whenComplete((_, error) -> {
                session.recordFailure(error);
                startPermits.release();
            });
        }
    }

    private AsyncClient takeIdleClient(LeaseFsStore store, EventLoop loop, Queue<AsyncClient> idleClients) {
        if (idleClients.isEmpty()) {
            AsyncClient client = store.openAsyncClient(loop);
            idleClients.add(client);
            extraTokens.forEach(token -> idleClients.add(client.withToken(Token.fromText(token))));
        }
        return idleClients.remove();
    }

    private record Session(LeaseWorkload workload, WriterTable table, int index, EventLoop loop) {
        void markReady() {
            table.setValue(index, Column.IS_READY, 1);
        }

        CompletableFuture<Void> startFlushes(FeedStore.Writer writer) {
            return appendAndFlush(writer)
                    .thenRun(() -> scheduleFlush(
                            writer, loop.getNanoTime() + loop.getRandom().nextLong(workload.flushIntervalNanos())));
        }

        private void scheduleFlush(FeedStore.Writer writer, long dueNanos) {
            loop.schedule(
                    dueNanos - loop.getNanoTime(),
                    () -> appendAndFlush(writer)
                            .thenRun(() -> {
                                long waitMicros = (loop.getNanoTime() - dueNanos) / 1000;
                                if (waitMicros > table.getValue(index, Column.WORST_WAIT_MICROS)) {
                                    table.setValue(index, Column.WORST_WAIT_MICROS, waitMicros);
                                }
                                scheduleFlush(writer, dueNanos + workload.flushIntervalNanos());
                            })
                            .whenComplete((_, error) -> recordFailure(error)));
        }

        private CompletableFuture<Void> appendAndFlush(FeedStore.Writer writer) {
            long length = table.getValue(index, Column.ATTEMPTED_LENGTH) + workload.flushSizeBytes();
            table.setValue(index, Column.ATTEMPTED_LENGTH, length);
            return writer.appendBytes(workload.flushSizeBytes(), true)
                    .thenRun(() -> table.setValue(index, Column.ACKNOWLEDGED_LENGTH, length));
        }

        private void recordFailure(@Nullable Throwable error) {
            if (error != null) {
                table.setValue(index, Column.HAS_FAILED, 1);
                System.err.println(workload.getPath(index) + ": " + Throwables.getRootCause(error));
            }
        }
    }
}
