package io.leasefs.benchmarks.stream;

import static java.util.Objects.requireNonNull;

import io.leasefs.benchmarks.measurement.Report;
import io.leasefs.client.AsyncClient;
import io.leasefs.client.ClientConfig;
import io.leasefs.client.FeedClient;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.client.runtime.Failures;
import io.leasefs.client.write.AsyncWriter;
import io.leasefs.protocol.wire.ClaimFeed;
import io.leasefs.protocol.wire.FeedOwner;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;

/** Streams that compete with live feeds. Each writes one file after another, deletes it, and starts again after a failure. */
public final class NeighborLoad {
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    /** What a stream does after each write. */
    public enum FlushMode {
        NONE,
        ASYNC,
        SYNC
    }

    /** The failed streams, by error code, are a result, because an overloaded cluster refuses load. */
    public record Result(double bytesPerSecond, double filesPerSecond, Map<String, Integer> failureCounts)
            implements Report {
        @Override
        public List<String> errors() {
            return List.of();
        }

        @Override
        public String formatText() {
            return String.format(
                    Locale.ROOT,
                    "neighbors: %.1f MB/s acknowledged, %.1f files/s, failures %s",
                    bytesPerSecond / 1e6,
                    filesPerSecond,
                    failureCounts);
        }
    }

    private final long fileSizeBytes;
    private final byte[] bytes;
    private final FlushMode flushMode;
    private final Duration writeInterval;
    private final boolean areNamedFeeds;
    private final LongAdder acknowledgedBytes = new LongAdder();
    private final LongAdder fileCount = new LongAdder();
    private final Map<String, Integer> failureCounts = new ConcurrentHashMap<>();

    /** A stream writes once per {@code writeInterval}, or as fast as it can if that is zero. */
    public NeighborLoad(
            long fileSizeBytes,
            int writeSizeBytes,
            FlushMode flushMode,
            Duration writeInterval,
            boolean areNamedFeeds) {
        this.fileSizeBytes = fileSizeBytes;
        this.bytes = new byte[writeSizeBytes];
        this.flushMode = flushMode;
        this.writeInterval = writeInterval;
        this.areNamedFeeds = areNamedFeeds;
        ThreadLocalRandom.current().nextBytes(bytes);
    }

    /** Counts what is acknowledged within {@code duration}, and then deletes the files, open or not. */
    public Result runLoad(ClientConfig config, int clientCount, int streamCount, Duration duration)
            throws IOException, InterruptedException {
        String directory = "/bench-" + UUID.randomUUID();
        List<LeaseFsClient> clients = new ArrayList<>();
        List<Thread> threads = new ArrayList<>();
        try {
            for (int index = 0; index < clientCount; index++) {
                clients.add(LeaseFsClient.connect(config));
            }
            clients.getFirst().createDirectory(directory, false);
            for (int index = 0; index < streamCount; index++) {
                AsyncClient client = clients.get(index % clientCount).getAsyncClient();
                String name = directory + "/" + index;
                threads.add(Thread.ofVirtual().start(() -> runStream(client, name)));
            }
            Thread.sleep(duration);
            double seconds = duration.toNanos() / 1e9;
            var result = new Result(
                    acknowledgedBytes.sum() / seconds, fileCount.sum() / seconds, new TreeMap<>(failureCounts));
            threads.forEach(Thread::interrupt);
            try {
                clients.getFirst().deletePathPermanently(directory, true);
            } catch (IOException e) {
                // An overloaded cluster may not confirm in time that the writers are fenced.
                System.err.println("Deleting " + directory + ": " + e.getMessage());
            }
            return result;
        } finally {
            clients.forEach(LeaseFsClient::close);
        }
    }

    private void runStream(AsyncClient client, String name) {
        try {
            Thread.sleep(Duration.ofNanos(ThreadLocalRandom.current().nextLong(writeInterval.toNanos() + 1)));
            for (int fileIndex = 0; !Thread.interrupted(); fileIndex++) {
                String path = name + "-" + fileIndex;
                try {
                    writeFile((areNamedFeeds ? createFeedFile(client, name, path) : client.createFile(path)).get());
                    fileCount.increment();
                    client.deletePathPermanently(path, false).get();
                } catch (ExecutionException e) {
                    failureCounts.merge(
                            Failures.unwrapError(requireNonNull(e.getCause()))
                                    .getCode()
                                    .name(),
                            1,
                            Integer::sum);
                    Thread.sleep(RETRY_DELAY);
                }
            }
        } catch (InterruptedException _) {
            // The load has ended.
        }
    }

    private static CompletableFuture<AsyncWriter> createFeedFile(AsyncClient client, String name, String path) {
        var feeds = new FeedClient(client);
        FeedOwner owner = FeedOwner.newBuilder().setName(name).setRecorderId(1).build();
        ClaimFeed claim = ClaimFeed.newBuilder()
                .setMode(ClaimFeed.Mode.TAKE_OVER)
                .setRecorderId(owner.getRecorderId())
                .build();
        return feeds.claimFeed(name, claim).thenCompose(_ -> feeds.createFile(owner, path));
    }

    private void writeFile(AsyncWriter writer) throws ExecutionException, InterruptedException {
        long dueNanos = System.nanoTime();
        try {
            for (long offset = 0; offset < fileSizeBytes; offset += bytes.length) {
                writer.write(ByteBuffer.wrap(bytes)).get();
                if (flushMode != FlushMode.NONE) {
                    CompletableFuture<?> flush = writer.flush().thenRun(() -> acknowledgedBytes.add(bytes.length));
                    if (flushMode == FlushMode.SYNC) {
                        flush.get();
                    }
                }
                dueNanos += writeInterval.toNanos();
                Thread.sleep(Duration.ofNanos(dueNanos - System.nanoTime()));
            }
            long lengthBytes = writer.close().get();
            acknowledgedBytes.add(flushMode == FlushMode.NONE ? lengthBytes : 0);
        } finally {
            writer.abort();
        }
    }
}
