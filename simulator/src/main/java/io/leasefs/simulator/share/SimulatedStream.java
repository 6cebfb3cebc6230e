package io.leasefs.simulator.share;

import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.client.write.AsyncWriter;
import io.leasefs.protocol.error.LeaseFsException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Writes and flushes blocks, once a second as a feed does or as fast as it can, and records the waits. It ends at its first failure. */
final class SimulatedStream {
    private static final long INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

    private final SimulatedCluster cluster;
    private final Supplier<CompletableFuture<AsyncWriter>> opener;
    private final byte[] block;
    private final Queue<Long> dueNanoTimes = new ArrayDeque<>();
    private CompletableFuture<AsyncWriter> writer;
    private long maxWaitNanos;
    private long flushCount;
    private boolean isStopped;
    private @Nullable LeaseFsException failure;

    /** @param opener creates the stream's next file */
    SimulatedStream(SimulatedCluster cluster, Supplier<CompletableFuture<AsyncWriter>> opener, int blockBytes) {
        this.cluster = cluster;
        this.opener = opener;
        this.block = cluster.generateBytes(blockBytes);
        this.writer = opener.get();
    }

    SimulatedStream startPaced() {
        cluster.getScheduler().schedule(cluster.getScheduler().getRandom().nextLong(INTERVAL_NANOS), this::writePaced);
        return this;
    }

    /** Keeps {@code depth} flushes pending, and starts a new file after every {@code blocksPerFile}. */
    SimulatedStream startGreedy(int depth, int blocksPerFile) {
        for (int count = 0; count < depth; count++) {
            writeGreedily(blocksPerFile);
        }
        return this;
    }

    /** Writes without a flush, as fast as the buffer allows. */
    SimulatedStream startUpload() {
        writer.thenCompose(current -> current.write(ByteBuffer.wrap(block)))
                .thenApplyAsync(
                        _ -> startUpload().flushCount,
                        task -> cluster.getScheduler().schedule(0, task))
                .exceptionally(this::recordFailure);
        return this;
    }

    /** Closes the file behind its earlier writes, and continues in the next one. */
    void rollOver() {
        writer = writer.thenCompose(previous -> {
            previous.close().exceptionally(this::recordFailure);
            return opener.get();
        });
    }

    void abort() {
        isStopped = true;
        writer.thenAccept(AsyncWriter::abort);
    }

    /** Returns the longest wait since the previous call, including that of a pending flush. */
    long drainMaxWaitNanos() {
        Long dueNanos = dueNanoTimes.peek();
        long nanos = Math.max(
                maxWaitNanos, dueNanos == null ? 0 : cluster.getScheduler().getNanoTime() - dueNanos);
        maxWaitNanos = 0;
        return nanos;
    }

    long getFlushCount() {
        return flushCount;
    }

    @Nullable
    LeaseFsException getFailure() {
        return failure;
    }

    private void writePaced() {
        if (!isStopped) {
            writeBlock();
            cluster.getScheduler().schedule(INTERVAL_NANOS, this::writePaced);
        }
    }

    private void writeGreedily(int blocksPerFile) {
        writeBlock().thenRun(() -> {
            if (!isStopped) {
                if (flushCount % blocksPerFile == 0) {
                    rollOver();
                }
                writeGreedily(blocksPerFile);
            }
        });
    }

    private CompletableFuture<?> writeBlock() {
        dueNanoTimes.add(cluster.getScheduler().getNanoTime());
        CompletableFuture<Long> flush = writer.thenCompose(current -> {
            current.write(ByteBuffer.wrap(block));
            return current.flush();
        });
        return flush.thenApply(length -> {
                    flushCount++;
                    maxWaitNanos = Math.max(maxWaitNanos, cluster.getScheduler().getNanoTime() - dueNanoTimes.remove());
                    return length;
                })
                .exceptionally(this::recordFailure);
    }

    private long recordFailure(Throwable error) {
        failure = isStopped ? failure : SimulatedClient.unwrapFailure(error);
        isStopped = true;
        return 0;
    }
}
