package io.leasefs.chunkserver.transfer;

import io.leasefs.protocol.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Runs a server's repair reads one at a time, and pauses after each for as long as it took. Confined to one loop.
 *
 * <p>After the loss of a failure domain all servers repair at once, and their rate limits together can exceed what the
 * network or a shared disk carries. Reads then take longer, so repair slows down and leaves capacity for flushes.
 */
final class RepairReadQueue {
    /** After this time the next read starts anyway, so that a silent source delays the other copies only briefly. */
    private static final long MAX_EXCLUSIVE_NANOS = Duration.ofSeconds(1).toNanos();

    private final EventLoop loop;
    private final Queue<Supplier<CompletableFuture<?>>> queuedReads = new ArrayDeque<>();
    private boolean isBusy;

    RepairReadQueue(EventLoop loop) {
        this.loop = loop;
    }

    /** Queues {@code read}, which starts a read and returns a future that completes on the loop when it has ended. */
    void submitRead(Supplier<CompletableFuture<?>> read) {
        queuedReads.add(read);
        if (!isBusy) {
            startNextRead();
        }
    }

    private void startNextRead() {
        isBusy = !queuedReads.isEmpty();
        if (!isBusy) {
            return;
        }
        long startNanos = loop.getNanoTime();
        EventLoop.Timer timeout = loop.schedule(MAX_EXCLUSIVE_NANOS, this::startNextRead);
        queuedReads.remove().get().thenRun(() -> {
            long readNanos = loop.getNanoTime() - startNanos;
            if (2 * readNanos < MAX_EXCLUSIVE_NANOS) {
                timeout.cancel();
                loop.schedule(readNanos, this::startNextRead);
            }
        });
    }
}
