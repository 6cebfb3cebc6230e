package io.leasefs.simulator.feed;

import io.leasefs.client.AsyncClient;
import io.leasefs.client.write.AsyncWriter;
import io.leasefs.testkit.Scheduler;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;

/** A camera with its own client. It flushes once per second, whether or not earlier flushes are done. */
final class SimulatedFeed {
    private static final long FLUSH_INTERVAL_NANOS = 1_000_000_000;

    private final Scheduler scheduler;
    private final AsyncClient client;
    private final String path;
    private final int framesPerFlush;
    private final byte[] frame;
    private final FlushListener listener;
    private final Deque<Long> pendingDueNanos = new ArrayDeque<>();

    /** Completes once all earlier calls have been made. */
    private CompletableFuture<AsyncWriter> writer;

    private int frameCount;
    private boolean isRollOverDue;

    interface FlushListener {
        void onFlush(long dueNanos);
    }

    SimulatedFeed(
            Scheduler scheduler,
            AsyncClient client,
            String path,
            int bytesPerSecond,
            int framesPerFlush,
            FlushListener listener) {
        this.scheduler = scheduler;
        this.client = client;
        this.path = path;
        this.framesPerFlush = framesPerFlush;
        this.frame = new byte[bytesPerSecond / framesPerFlush];
        this.listener = listener;
        this.writer = client.createFile(path);
    }

    /** Starts with {@code prefillBytes}, which spreads the feeds' chunk boundaries. */
    void startFrames(int prefillBytes) {
        writeBytes(new byte[prefillBytes]);
        writeFrame();
    }

    /** The next flush first closes the file and creates another, and all of that counts as its wait. */
    void requestRollOver() {
        isRollOverDue = true;
    }

    /** Reports the flushes that are still pending as if they ended now. */
    void reportPendingFlushes() {
        pendingDueNanos.forEach(listener::onFlush);
    }

    private void writeFrame() {
        scheduler.schedule(FLUSH_INTERVAL_NANOS / framesPerFlush, this::writeFrame);
        boolean isFlush = ++frameCount % framesPerFlush == 0;
        if (isFlush && isRollOverDue) {
            isRollOverDue = false;
            writer =
                    writer.thenCompose(AsyncWriter::close).thenCompose(_ -> client.createFile(path + "-" + frameCount));
        }
        writeBytes(frame);
        if (isFlush) {
            pendingDueNanos.add(scheduler.getNanoTime());
            writer = writer.thenApply(current -> {
                var _ = current.flush().thenRun(() -> listener.onFlush(pendingDueNanos.remove()));
                return current;
            });
        }
    }

    private void writeBytes(byte[] bytes) {
        writer = writer.thenApply(current -> {
            var _ = current.write(ByteBuffer.wrap(bytes));
            return current;
        });
    }
}
