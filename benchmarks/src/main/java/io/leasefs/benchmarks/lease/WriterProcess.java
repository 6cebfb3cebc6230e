package io.leasefs.benchmarks.lease;

import com.google.common.base.Throwables;
import io.leasefs.benchmarks.lease.WriterTable.Column;
import io.leasefs.benchmarks.store.FeedStore;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.transport.EventLoopPool;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * One process's share of a {@link LeaseWorkload}: the sessions whose index is {@code processIndex} modulo
 * {@code processCount}. Each is a client of its own, with its own connections. The parent passes this record as JSON.
 */
public record WriterProcess(LeaseWorkload workload, String tableFile, int processIndex, int processCount) {
    private static final int MAX_STARTING_SESSIONS = 32;

    /** Starts the sessions, and returns when the parent closes stdin. */
    public void runSessions(FeedStore store) throws IOException, InterruptedException {
        var table = new WriterTable(Path.of(tableFile), workload.countSessions());
        List<EventLoop> loops = new EventLoopPool("writer", 2).getLoops();
        var startPermits = new Semaphore(MAX_STARTING_SESSIONS);
        for (int index = processIndex; index < workload.countSessions(); index += processCount) {
            var session = new Session(workload, table, index, loops.get(index / processCount % loops.size()));
            FeedStore.Client client = store.openClient(session.loop());
            startPermits.acquire();
            session.loop().execute(() -> session.startSession(client).whenComplete((_, _) -> startPermits.release()));
        }
        System.in.readAllBytes();
    }

    private record Session(LeaseWorkload workload, WriterTable table, int index, EventLoop loop) {
        CompletableFuture<?> startSession(FeedStore.Client client) {
            return client.createFile(workload.getPath(index), isWriter())
                    .thenCompose(writer -> isWriter() ? startFlushes(writer) : CompletableFuture.completedFuture(null))
                    .thenRun(() -> table.setValue(index, Column.IS_READY, 1))
                    .whenComplete((_, error) -> recordFailure(error));
        }

        private boolean isWriter() {
            return index < workload.writerCount();
        }

        private CompletableFuture<Void> startFlushes(FeedStore.Writer writer) {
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
            return writer.appendAndFlush(workload.flushSizeBytes())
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
