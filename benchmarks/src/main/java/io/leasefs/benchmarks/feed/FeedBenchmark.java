package io.leasefs.benchmarks.feed;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.base.Throwables;
import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import io.leasefs.benchmarks.fault.Fault;
import io.leasefs.benchmarks.measurement.Measurement;
import io.leasefs.benchmarks.measurement.ProcessMonitor;
import io.leasefs.benchmarks.measurement.ProcessMonitor.Usage;
import io.leasefs.benchmarks.measurement.ServerProcesses;
import io.leasefs.benchmarks.measurement.StartTime;
import io.leasefs.benchmarks.measurement.WaitRecorder;
import io.leasefs.benchmarks.measurement.WaitSummary;
import io.leasefs.benchmarks.store.FeedStore;
import io.leasefs.benchmarks.stream.BackgroundReads;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.transport.EventLoopPool;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** One run: prefill, warm-up, measurement under faults, drain, and read-back. */
public final class FeedBenchmark {
    private static final int BULK_CONCURRENCY = 16;
    private static final int MAX_REPORTED_ERROR_COUNT = 10;
    private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(500);
    private static final Duration CALL_TIMEOUT = Duration.ofMinutes(10);
    private static final ThreadFactory THREAD_FACTORY =
            Thread.ofPlatform().name("benchmark-", 0).daemon().factory();

    private record ReadBack(long lengthBytes, OptionalLong chunkCount) {}

    private final FeedStore store;
    private final Workload workload;
    private final List<Fault> faults;
    private final ServerProcesses serverProcesses;
    private final WaitRecorder recorder;
    private final List<Feed> feeds = new ArrayList<>();
    private final List<StallMeter> stallMeters = new ArrayList<>();

    /** Each activity reports its own first errors, so that failed streams do not hide a failed read-back. */
    private final ListMultimap<String, String> errorsByActivity = LinkedListMultimap.create();

    private final ExecutorService bulkExecutor = Executors.newFixedThreadPool(BULK_CONCURRENCY, THREAD_FACTORY);
    private final ExecutorService backgroundExecutor = Executors.newCachedThreadPool(THREAD_FACTORY);

    private FeedBenchmark(
            FeedStore store,
            Workload workload,
            List<Fault> faults,
            ServerProcesses serverProcesses,
            WaitRecorder recorder) {
        this.store = store;
        this.workload = workload;
        this.faults = faults;
        this.serverProcesses = serverProcesses;
        this.recorder = recorder;
    }

    /**
     * Runs in a new directory of {@code store}, prints progress to stderr, and closes the store. The directory is
     * deleted if the run passes, and kept as evidence otherwise.
     */
    public static FeedReport runBenchmark(
            FeedStore store,
            Workload workload,
            StartTime startTime,
            BackgroundReads readLoad,
            List<Fault> faults,
            ServerProcesses serverProcesses,
            WaitRecorder recorder)
            throws IOException, InterruptedException {
        FeedBenchmark benchmark = new FeedBenchmark(store, workload, faults, serverProcesses, recorder);
        String directory = "/bench-" + UUID.randomUUID();
        try (EventLoopPool loops = new EventLoopPool("feeds", workload.threadCount());
                store) {
            store.createDirectory(directory);
            Callable<Measurement> reads = readLoad.prepareReads(
                    store, directory, startTime, workload.warmUpTime(), workload.duration(), recorder.getLog());
            Callable<Measurement> exports = readLoad.prepareExports(
                    store, directory + "/exports", startTime, workload.warmUpTime(), workload.duration());
            benchmark.prepareFeeds(loops.getLoops(), directory);
            FeedReport report = benchmark.measureFeeds(loops.getLoops(), startTime, reads, exports);
            if (report.passed()) {
                store.deletePath(directory);
            }
            return report;
        } finally {
            benchmark.bulkExecutor.shutdownNow();
            benchmark.backgroundExecutor.shutdownNow();
        }
    }

    private void prepareFeeds(List<EventLoop> loops, String directory) throws IOException, InterruptedException {
        List<FeedStore.Client> clients = new ArrayList<>();
        for (int index : workload.listFeedIndexes()) {
            int clientIndex = feeds.size() % workload.clientCount();
            EventLoop loop = loops.get(clientIndex % loops.size());
            if (clientIndex == clients.size()) {
                clients.add(store.openClient(loop));
            }
            feeds.add(new Feed(loop, clients.get(clientIndex), workload, index, directory, recorder));
        }
        long chunkSizeBytes = store.probeChunkSize(directory + "/probe");
        long prefillBytes = IntStream.of(workload.listFeedIndexes())
                .mapToLong(index -> workload.getPrefillBytes(index, chunkSizeBytes))
                .sum();
        System.err.println("Creating %d files and prefilling %d MiB".formatted(feeds.size(), prefillBytes >> 20));
        List<Future<?>> preparations = new ArrayList<>();
        for (Feed feed : feeds) {
            preparations.add(bulkExecutor.submit(() ->
                    callOnLoop(feed, () -> feed.prepareFile(chunkSizeBytes)).get()));
        }
        for (Future<?> preparation : preparations) {
            if (waitForResult("preparing the files", CALL_TIMEOUT, preparation).isEmpty()) {
                throw new IOException(Iterables.getLast(errorsByActivity.values()));
            }
        }
    }

    private FeedReport measureFeeds(
            List<EventLoop> loops,
            StartTime startTime,
            Callable<Measurement> backgroundReads,
            Callable<Measurement> backgroundExports)
            throws IOException, InterruptedException {
        List<Long> serverPids = serverProcesses.listPids();
        List<Future<Histogram>> followers = feeds.stream()
                .filter(feed -> workload.isFollowed(feed.getIndex()))
                .map(feed -> backgroundExecutor.submit(() -> FeedReader.followFeed(store, feed)))
                .toList();
        Future<Measurement> reads = backgroundExecutor.submit(backgroundReads);
        Future<Measurement> exports = backgroundExecutor.submit(backgroundExports);
        long originNanos = startTime.waitForStart() + workload.warmUpTime().toNanos();
        System.err.println("Recording %d feeds: %d s of warm-up, then %d s measured"
                .formatted(
                        feeds.size(),
                        workload.warmUpTime().toSeconds(),
                        workload.duration().toSeconds()));
        loops.forEach(
                loop -> stallMeters.add(new StallMeter(loop, originNanos, workload.duration(), recorder.getLog())));
        stallMeters.forEach(StallMeter::startMeasuring);
        CompletableFuture<Void> allFinished = CompletableFuture.allOf(feeds.stream()
                .map(feed -> callOnLoop(feed, () -> feed.startRecording(originNanos)))
                .toArray(CompletableFuture[]::new));

        sleepUntil(originNanos);
        ProcessMonitor servers = new ProcessMonitor(serverPids);
        ProcessMonitor client = ProcessMonitor.startForCurrentProcess();
        List<Future<Fault>> injections = faults.stream()
                .map(fault ->
                        backgroundExecutor.submit(() -> fault.injectOnSchedule(originNanos, servers, serverProcesses)))
                .toList();
        sampleProcessesUntil(originNanos + workload.duration().toNanos(), List.of(servers, client));
        // Only completed flushes have cost CPU time; under overload there are fewer of them than were due.
        long completedFlushCount = recorder.summarizeTotal().count();
        Usage serverUsage = servers.getUsage(completedFlushCount);
        Usage clientUsage = client.getUsage(completedFlushCount);

        waitForResult("draining the feeds", workload.drainTimeout(), allFinished);
        List<Feed.Result> results = stopFeeds();
        for (Future<Fault> injection : injections) {
            waitForResult("injecting a fault", CALL_TIMEOUT, injection);
        }
        WaitSummary followLatency = waitForFollowers(followers);
        Measurement readResult = waitForReads(reads);
        Measurement exportResult = waitForReads(exports);
        return createReport(
                results, readFilesBack(), readResult, exportResult, followLatency, serverUsage, clientUsage);
    }

    private @Nullable Measurement waitForReads(Future<Measurement> reads) throws InterruptedException {
        return waitForResult("reading in the background", CALL_TIMEOUT, reads)
                .filter(result -> result.threadCount() > 0)
                .orElse(null);
    }

    private static void sampleProcessesUntil(long endNanos, List<ProcessMonitor> monitors) throws InterruptedException {
        while (System.nanoTime() - endNanos < 0) {
            NANOSECONDS.sleep(Math.min(SAMPLE_INTERVAL.toNanos(), endNanos - System.nanoTime()));
            monitors.forEach(ProcessMonitor::takeSample);
        }
    }

    private WaitSummary waitForFollowers(List<Future<Histogram>> followers) throws InterruptedException {
        Histogram latencies = new Histogram(3);
        long deadlineNanos = System.nanoTime() + workload.drainTimeout().toNanos();
        for (Future<Histogram> follower : followers) {
            Duration timeout = Duration.ofNanos(deadlineNanos - System.nanoTime());
            waitForResult("following a feed", timeout, follower).ifPresent(latencies::add);
        }
        return WaitSummary.fromHistogram(latencies);
    }

    private List<Feed.Result> stopFeeds() {
        List<Feed.Result> results = feeds.stream()
                .map(feed -> CompletableFuture.supplyAsync(feed::stopRecording, feed.getLoop())
                        .join())
                .toList();
        results.stream()
                .map(Feed.Result::failure)
                .filter(Objects::nonNull)
                .forEach(errorsByActivity.get("recording")::add);
        return results;
    }

    /** Returns one element per created file, which is empty if the file failed its verification. */
    private List<Optional<ReadBack>> readFilesBack() throws InterruptedException {
        System.err.println("Reading every byte back");
        List<Future<ReadBack>> reads = feeds.stream()
                .flatMap(feed -> feed.getFiles().stream())
                .filter(FeedFile::isCreated)
                .<Callable<ReadBack>>map(
                        file -> () -> new ReadBack(FeedReader.verifyFile(store, file), store.getChunkCount(file.path)))
                .map(bulkExecutor::submit)
                .toList();
        List<Optional<ReadBack>> readBacks = new ArrayList<>();
        for (Future<ReadBack> read : reads) {
            readBacks.add(waitForResult("reading back", CALL_TIMEOUT, read));
        }
        return readBacks;
    }

    private FeedReport createReport(
            List<Feed.Result> results,
            List<Optional<ReadBack>> readBacks,
            @Nullable Measurement backgroundReads,
            @Nullable Measurement exports,
            WaitSummary followLatency,
            Usage servers,
            Usage client) {
        List<ReadBack> verified = readBacks.stream().flatMap(Optional::stream).toList();
        long chunkCount = verified.stream()
                .flatMapToLong(file -> file.chunkCount().stream())
                .sum();
        long bytesPerInterval = IntStream.of(workload.listFeedIndexes())
                .mapToLong(workload::getFlushSizeBytes)
                .sum();
        return new FeedReport(
                errorsByActivity.isEmpty(),
                feeds.size(),
                workload.duration().toMillis() / 1e3,
                bytesPerInterval * 1e9 / workload.flushInterval().toNanos(),
                recorder.summarizeTotal(),
                recorder.summarizeTotalPhases(),
                faults.stream()
                        .map(fault -> new FeedReport.FaultResult(
                                fault.name(),
                                fault.startTime().toMillis() / 1e3,
                                recorder.summarizeFault(fault.startTime()),
                                recorder.summarizeFaultPhases(fault.startTime())))
                        .toList(),
                followLatency,
                backgroundReads,
                exports,
                stallMeters.stream()
                                .mapToLong(StallMeter::getLongestStallNanos)
                                .max()
                                .orElse(0)
                        / 1e6,
                (int) results.stream()
                        .filter(result -> result.failure() != null)
                        .count(),
                results.stream().mapToLong(Feed.Result::incompleteFlushCount).sum(),
                verified.stream().mapToLong(ReadBack::lengthBytes).sum(),
                readBacks.size() - verified.size(),
                chunkCount == 0 ? null : (double) chunkCount / feeds.size(),
                servers,
                client,
                errorsByActivity.asMap().values().stream()
                        .flatMap(errors -> errors.stream().limit(MAX_REPORTED_ERROR_COUNT))
                        .toList());
    }

    /** Returns the result of {@code future}, or adds an error and returns empty. */
    private <T> Optional<T> waitForResult(String activity, Duration timeout, Future<T> future)
            throws InterruptedException {
        try {
            return Optional.ofNullable(future.get(timeout.toNanos(), NANOSECONDS));
        } catch (ExecutionException e) {
            errorsByActivity.put(activity, activity + ": " + Throwables.getRootCause(e));
        } catch (TimeoutException _) {
            errorsByActivity.put(activity, activity + ": timed out");
        }
        return Optional.empty();
    }

    private static CompletableFuture<Feed> callOnLoop(Feed feed, Supplier<CompletableFuture<?>> call) {
        return CompletableFuture.supplyAsync(call, feed.getLoop()).thenCompose(future -> future.thenApply(_ -> feed));
    }

    private static void sleepUntil(long nanoTime) throws InterruptedException {
        NANOSECONDS.sleep(nanoTime - System.nanoTime());
    }
}
