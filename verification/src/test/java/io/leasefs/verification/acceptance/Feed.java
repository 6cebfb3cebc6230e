package io.leasefs.verification.acceptance;

import io.leasefs.testkit.Conditions;
import io.leasefs.testkit.SeededContent;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** A thread that writes seeded content to a sink, a block every 100 ms, until it is stopped or fails. */
final class Feed implements AutoCloseable {
    private static final Duration BLOCK_INTERVAL = Duration.ofMillis(100);

    interface Sink {
        void writeBlock(byte[] block) throws IOException;
    }

    private final AtomicLong writtenBytes = new AtomicLong();
    private final CountDownLatch stopRequest = new CountDownLatch(1);
    private final CompletableFuture<Long> result = new CompletableFuture<>();

    private Feed() {}

    static Feed startFeed(SeededContent content, int blockBytes, Sink sink) {
        var feed = new Feed();
        Thread.ofPlatform().daemon().start(() -> feed.writeBlocks(content, blockBytes, sink));
        return feed;
    }

    /** Returns the bytes that the sink has accepted, or throws the sink's failure. */
    long getWrittenBytes() {
        return result.getNow(writtenBytes.get());
    }

    /** Stops after the current block, and returns the final byte count. */
    long stopWriting() throws Exception {
        stopRequest.countDown();
        return result.get(Conditions.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    }

    @Override
    public void close() {
        stopRequest.countDown();
    }

    private void writeBlocks(SeededContent content, int blockBytes, Sink sink) {
        try {
            do {
                sink.writeBlock(content.generateBytes(writtenBytes.get(), blockBytes));
                writtenBytes.addAndGet(blockBytes);
            } while (!stopRequest.await(BLOCK_INTERVAL.toMillis(), TimeUnit.MILLISECONDS));
            result.complete(writtenBytes.get());
        } catch (IOException | InterruptedException | RuntimeException error) {
            result.completeExceptionally(error);
        }
    }
}
