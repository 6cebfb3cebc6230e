package io.leasefs.cli.record;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/** Prints lengths on a thread of its own, so that a full stdout pipe costs the oldest lines and never stops an upload. */
final class AcknowledgementPrinter implements AutoCloseable {
    static final int MAX_PENDING_COUNT = 4096;

    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(10);

    private final LongConsumer output;
    private final ThreadPoolExecutor executor = new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(MAX_PENDING_COUNT),
            Thread.ofPlatform().daemon().name("acknowledgement-printer").factory(),
            new ThreadPoolExecutor.DiscardOldestPolicy());

    AcknowledgementPrinter(LongConsumer output) {
        this.output = output;
    }

    void printLength(long length) {
        executor.execute(() -> output.accept(length));
    }

    @Override
    public void close() {
        executor.shutdown();
        var _ = Uninterruptibles.awaitTerminationUninterruptibly(executor, CLOSE_TIMEOUT);
    }
}
