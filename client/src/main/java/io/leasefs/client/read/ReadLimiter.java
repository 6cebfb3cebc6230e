package io.leasefs.client.read;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Limits the requested bytes of a client to about what it received in the last second. On a saturated link the other reads
 * then wait here, where they neither time out nor cost anything if a hedge makes them unnecessary. Each server may always have
 * one block pending, so that a silent server does not stop the reads of the others. Thread-safe.
 */
final class ReadLimiter<R extends ReadLimiter.Read> {
    private static final long MIN_LIMIT_BYTES = 8 << 20;
    private static final long MIN_SERVER_BYTES = 1 << 20;
    private static final long INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

    interface Read {
        String getAddress();

        int getByteCount();
    }

    private final class Server {
        final LinkedHashSet<R> queuedReads = new LinkedHashSet<>();
        long pendingBytes;
    }

    private final LongSupplier clock;
    private final LinkedHashSet<R> queuedReads = new LinkedHashSet<>();
    private final Map<String, Server> serversByAddress = new HashMap<>();
    private long pendingBytes;
    private long intervalStartNanos;
    private long intervalBytes;
    private long previousIntervalBytes;

    ReadLimiter(LongSupplier nanoClock) {
        this.clock = nanoClock;
        this.intervalStartNanos = nanoClock.getAsLong();
    }

    /** Queues {@code read}, and returns the reads that may start now. */
    synchronized List<R> addRead(R read) {
        advanceInterval();
        Server server = getServer(read);
        queuedReads.add(read);
        server.queuedReads.add(read);
        return admitReads(server);
    }

    /** Ends an admitted read, and returns the reads that may start now. */
    synchronized List<R> finishRead(R read, long receivedBytes) {
        advanceInterval();
        intervalBytes += receivedBytes;
        Server server = getServer(read);
        pendingBytes -= read.getByteCount();
        server.pendingBytes -= read.getByteCount();
        List<R> admittedReads = admitReads(server);
        if (server.pendingBytes == 0 && server.queuedReads.isEmpty()) {
            serversByAddress.remove(read.getAddress());
        }
        return admittedReads;
    }

    /** Removes and returns the queued reads for the server of {@code pendingRead}. */
    synchronized List<R> removeQueuedReads(R pendingRead) {
        Server server = getServer(pendingRead);
        List<R> reads = List.copyOf(server.queuedReads);
        reads.forEach(queuedReads::remove);
        server.queuedReads.clear();
        return reads;
    }

    private List<R> admitReads(Server server) {
        var reads = new ArrayList<R>(1);
        long limitBytes = Math.max(MIN_LIMIT_BYTES + intervalBytes / 2, previousIntervalBytes);
        while (!queuedReads.isEmpty() && pendingBytes < limitBytes) {
            reads.add(admitRead(queuedReads.iterator().next()));
        }
        while (!server.queuedReads.isEmpty() && server.pendingBytes < MIN_SERVER_BYTES) {
            reads.add(admitRead(server.queuedReads.iterator().next()));
        }
        return reads;
    }

    private R admitRead(R read) {
        Server server = getServer(read);
        queuedReads.remove(read);
        server.queuedReads.remove(read);
        pendingBytes += read.getByteCount();
        server.pendingBytes += read.getByteCount();
        return read;
    }

    private Server getServer(R read) {
        return serversByAddress.computeIfAbsent(read.getAddress(), address -> new Server());
    }

    private void advanceInterval() {
        long elapsedNanos = clock.getAsLong() - intervalStartNanos;
        if (elapsedNanos >= INTERVAL_NANOS) {
            previousIntervalBytes = elapsedNanos < 2 * INTERVAL_NANOS ? intervalBytes : 0;
            intervalBytes = 0;
            intervalStartNanos += elapsedNanos;
        }
    }
}
