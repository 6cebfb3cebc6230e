package io.leasefs.benchmarks.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.benchmarks.fault.Fault;
import io.leasefs.benchmarks.measurement.StartTime;
import io.leasefs.benchmarks.measurement.WaitRecorder;
import io.leasefs.benchmarks.store.FeedData;
import io.leasefs.benchmarks.store.FeedStore;
import io.leasefs.benchmarks.stream.BackgroundReads;
import io.leasefs.protocol.runtime.EventLoop;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Runs two feeds of ten 100-byte flushes against a store in memory that misbehaves on request. */
@Timeout(60)
class FeedBenchmarkTest {
    private static final CompletableFuture<?> DONE = CompletableFuture.completedFuture(true);

    private static final Duration LATE_TIME = Duration.ofMillis(400);

    private final WaitRecorder recorder = new WaitRecorder(List.of(LATE_TIME), LATE_TIME);
    private final MemoryStore store = new MemoryStore();
    private List<RollOver> rollOvers = List.of();
    private Duration drainTimeout = Duration.ofSeconds(30);
    private List<Fault> faults = List.of();
    private Duration flushInterval = Duration.ofMillis(20);
    private int writesPerFlush = 1;
    private int generatorCount = 1;
    private int feedCount = 2;

    @Test
    void pacedWritesAddUpToEachFlushOfThisGeneratorsFeed() throws Exception {
        flushInterval = Duration.ofMillis(200);
        writesPerFlush = 7;
        generatorCount = 2;
        FeedReport report = runBenchmark();
        assertThat(report.errors()).isEmpty();
        assertThat(report.flushWait().count()).isEqualTo(10);
        assertThat(report.verifiedBytes()).isEqualTo(1000);
        assertThat(store.unflushedWriteSizes).containsOnly(14);
    }

    @Test
    void verifiesEveryByteAcrossARollOverThatWasOpenedAhead() throws Exception {
        rollOvers = List.of(new RollOver(Duration.ofMillis(100), Duration.ofMillis(60)));
        FeedReport report = runBenchmark();
        assertThat(report.errors()).isEmpty();
        assertThat(report.flushWait().count()).isEqualTo(20);
        assertThat(report.verifiedBytes()).isEqualTo(2000);
        assertThat(store.lengthsByPath.values()).containsExactly(500, 500, 500, 500);
    }

    @Test
    void opensAheadOnlyTheFileOfTheRollOverThatIsNotInline() throws Exception {
        rollOvers = List.of(
                new RollOver(Duration.ofMillis(160), Duration.ofMillis(60)),
                new RollOver(Duration.ofMillis(40), Duration.ZERO));
        assertThat(runBenchmark().verifiedBytes()).isEqualTo(2000);
        assertThat(store.inlinePaths).hasSize(2).allMatch(path -> path.endsWith(".1"));
        assertThat(store.lengthsByPath).hasSize(6);
    }

    @Test
    void countsAStallForEveryFlushThatWasDueDuringIt() throws Exception {
        store.flushResult = loop -> {
            store.flushResult = _ -> DONE;
            CompletableFuture<Boolean> result = new CompletableFuture<>();
            loop.schedule(Duration.ofMillis(500).toNanos(), () -> result.complete(true));
            return result;
        };
        FeedReport report = runBenchmark();
        assertThat(report.passed()).isTrue();
        assertThat(report.flushWait().maxMillis()).isGreaterThanOrEqualTo(500);
        // All ten flushes of the stalled feed were due long before LATE_TIME, and were still waiting then.
        assertThat(recorder.summarizeFault(LATE_TIME).count()).isGreaterThanOrEqualTo(10);
    }

    @Test
    void countsFlushesThatNeverComplete() throws Exception {
        store.flushResult = _ -> new CompletableFuture<>();
        drainTimeout = Duration.ofMillis(100);
        FeedReport report = runBenchmark();
        assertThat(report.passed()).isFalse();
        assertThat(report.failedStreamCount()).isEqualTo(2);
        assertThat(report.incompleteFlushCount()).isEqualTo(20);
        assertThat(report.flushWait().count()).isEqualTo(20);
        assertThat(report.flushWait().maxMillis()).isGreaterThanOrEqualTo(300);
    }

    @Test
    void failsWhenAStreamFails() throws Exception {
        store.flushResult = _ -> CompletableFuture.failedFuture(new IOException("lease lost"));
        FeedReport report = runBenchmark();
        assertThat(report.failedStreamCount()).isEqualTo(2);
        assertThat(report.errors()).hasSize(2).allMatch(error -> error.endsWith("lease lost"));
    }

    @Test
    void failsWhenAcknowledgedBytesAreMissing() throws Exception {
        store.contentFilter = content -> Arrays.copyOf(content, content.length - 1);
        FeedReport report = runBenchmark();
        assertThat(report.passed()).isFalse();
        assertThat(report.failedVerificationCount()).isEqualTo(2);
    }

    @Test
    void failsWhenAByteIsWrong() throws Exception {
        store.contentFilter = content -> {
            content[777] ^= 1;
            return content;
        };
        assertThat(runBenchmark().errors()).hasSize(2).allMatch(error -> error.endsWith("wrong byte at offset 777"));
    }

    @Test
    void reportsTheReasonOfAFailedReadBackAfterManyFailedStreams() throws Exception {
        feedCount = 12;
        store.flushResult = _ -> CompletableFuture.failedFuture(new IOException("lease lost"));
        store.contentFilter = content -> {
            content[7] ^= 1;
            return content;
        };
        assertThat(runBenchmark().errors()).anyMatch(error -> error.endsWith("wrong byte at offset 7"));
    }

    @Test
    void failsWhenAFaultCommandFails() throws Exception {
        faults = List.of(Fault.parseCommand("0s:broken:exit 3"));
        assertThat(runBenchmark().errors()).singleElement().asString().contains("status 3");
    }

    private FeedReport runBenchmark() throws IOException, InterruptedException {
        Workload workload = new Workload(
                feedCount,
                OptionalLong.of(100),
                1,
                flushInterval,
                Duration.ZERO,
                flushInterval.multipliedBy(10),
                false,
                rollOvers,
                0,
                1,
                1,
                drainTimeout,
                writesPerFlush,
                0,
                generatorCount);
        return FeedBenchmark.runBenchmark(
                store, workload, StartTime.IMMEDIATE, BackgroundReads.NONE, faults, List::of, recorder);
    }

    private static final class MemoryStore implements FeedStore {
        final Map<String, Integer> lengthsByPath = new ConcurrentHashMap<>();
        final Set<Integer> unflushedWriteSizes = ConcurrentHashMap.newKeySet();
        final Set<String> inlinePaths = ConcurrentHashMap.newKeySet();
        Function<EventLoop, CompletableFuture<?>> flushResult = _ -> DONE;
        UnaryOperator<byte[]> contentFilter = content -> content;

        @Override
        public Client openClient(EventLoop loop) {
            return (path, isOpenedAhead) -> {
                if (!isOpenedAhead) {
                    inlinePaths.add(path);
                }
                return createWriter(loop, path);
            };
        }

        private CompletableFuture<Writer> createWriter(EventLoop loop, String path) {
            return CompletableFuture.completedFuture(new Writer() {
                @Override
                public CompletableFuture<?> appendBytes(int lengthBytes, boolean shouldFlush) {
                    lengthsByPath.merge(path, lengthBytes, Integer::sum);
                    if (!shouldFlush) {
                        unflushedWriteSizes.add(lengthBytes);
                        return DONE;
                    }
                    return flushResult.apply(loop);
                }

                @Override
                public CompletableFuture<?> closeFile() {
                    return DONE;
                }
            });
        }

        @Override
        public InputStream openFile(String path) {
            byte[] content = new byte[lengthsByPath.getOrDefault(path, 0)];
            new FeedData(path).fillBuffer(0, content, content.length);
            return new ByteArrayInputStream(contentFilter.apply(content));
        }

        @Override
        public PositionalReader openPositionalReader(String path) {
            throw new UnsupportedOperationException("feeds are read sequentially");
        }

        @Override
        public OutputStream createFile(String path) {
            throw new UnsupportedOperationException("feeds are written through a client");
        }

        @Override
        public InputStream followFile(String path, CompletableFuture<?> closed) {
            closed.join();
            return openFile(path);
        }

        @Override
        public long probeChunkSize(String path) {
            return 1 << 20;
        }

        @Override
        public OptionalLong getChunkCount(String path) {
            return OptionalLong.empty();
        }

        @Override
        public void createDirectory(String path) {}

        @Override
        public void deletePath(String path) {}

        @Override
        public void close() {}
    }
}
