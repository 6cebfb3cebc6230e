package io.leasefs.simulator.feed;

import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.metadata.config.MetadataSettings;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.PipelineRequest;
import io.leasefs.testkit.Envelope;
import io.leasefs.testkit.Scheduler;
import io.leasefs.testkit.SimulatedDisk;
import io.leasefs.testkit.servers.ClusterOptions;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Paced recordings on hard disks through one fault, in simulated time. Each disk serves one task at a time in 20 ms, and
 * is busy with reads for a quarter of the time. Bytes take no time, so rates and chunks are scaled down together.
 */
final class FeedSimulation {
    static final Duration SYNC_TIME = Duration.ofMillis(20);

    private static final int SCALE = 256;
    private static final int CHUNK_BYTES = 64 << 20;
    private static final int FRAMES_PER_FLUSH = 25;
    private static final double LINK_BYTES_PER_SECOND = 45e6;
    private static final Duration CAPPED_SYNC_TIME = Duration.ofMillis(3);
    private static final Duration JOURNAL_SYNC_TIME = Duration.ofMillis(1);
    private static final long MAX_STALL_NANOS = 150_000_000;
    private static final long STALL_INTERVAL_NANOS = 800_000_000;
    static final double FEEDS_PER_SERVER = 3.6;
    private static final Duration WARM_UP = Duration.ofSeconds(15);

    /** 20 MB/s in reads of 1 MiB. */
    private static final long READ_INTERVAL_NANOS = 52_000_000;

    private static final long READ_NANOS = 13_000_000;

    /** The mix of the feed benchmark: each rate in Mbit/s is used up to this percentile of the feeds. */
    private static final double[] RATES = {0.3, 1, 2, 4, 8, 15, 25, 50, 100};

    private static final int[] RATE_PERCENTILES = {8, 20, 38, 60, 82, 92, 96, 99, 100};

    /**
     * The cluster and its load.
     *
     * @param hasVirtualMachines whether disks are token buckets, which are fast but stall often, and the network has delays and stalls
     * @param hasJournal whether syncs take 1 ms and wait for no read, as on a journal device. Virtual machines still stall.
     * @param isBurst whether a feed writes each second's bytes at once
     * @param hasOnlyFastestFeed whether the load is one feed of 100 Mbit/s at full size, on links whose bytes take time
     */
    record Options(
            int serverCount,
            int zoneCount,
            int replicaSetsPerServer,
            double loadFactor,
            boolean hasVirtualMachines,
            boolean hasJournal,
            boolean isBurst,
            boolean hasOnlyFastestFeed) {}

    /** What happened from the start of the fault. Sums over runs are formed with {@link #addResult}. */
    static final class Result {
        final List<Long> waitNanos = new ArrayList<>();
        double feedHours;
        long writtenBytes;
        long storedBytes;
        long chunkCount;
        long leaderCallCount;

        void addResult(Result other) {
            waitNanos.addAll(other.waitNanos);
            feedHours += other.feedHours;
            writtenBytes += other.writtenBytes;
            storedBytes += other.storedBytes;
            chunkCount += other.chunkCount;
            leaderCallCount += other.leaderCallCount;
        }

        Duration getWait(double quantile) {
            waitNanos.sort(null);
            return Duration.ofNanos(waitNanos.get((int) (quantile * (waitNanos.size() - 1))));
        }
    }

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final Options options;
    private final int scale;
    private final Result result = new Result();
    private long startNanos = Long.MAX_VALUE;

    private FeedSimulation(long seed, Options options) {
        this.options = options;
        scale = options.hasOnlyFastestFeed ? 1 : SCALE;
        var settings = new MetadataSettings(
                CHUNK_BYTES / scale, Duration.ofSeconds(30), Duration.ofSeconds(300), Duration.ofSeconds(600));
        cluster = SimulatedCluster.startCluster(
                seed,
                ClusterOptions.DEFAULT
                        .withServerCounts(3, options.serverCount)
                        .withLayout(1, 6)
                        .withZoneCount(options.zoneCount)
                        .withSettings(
                                settings.withReplicaSetsPerServer(options.replicaSetsPerServer),
                                ClusterOptions.DEFAULT.chunkServerSettings()));
        scheduler = cluster.getScheduler();
    }

    static Result runSimulation(long seed, Options options, FeedFault fault) {
        int feedCount =
                options.hasOnlyFastestFeed ? 1 : (int) (options.serverCount * FEEDS_PER_SERVER * options.loadFactor);
        return new FeedSimulation(seed, options).runFeeds(feedCount, fault);
    }

    private Result runFeeds(int feedCount, FeedFault fault) {
        cluster.getLogGroup().setMaxCommitDelay(options.hasJournal ? CAPPED_SYNC_TIME : SYNC_TIME);
        for (SimulatedChunkServer server : cluster.getChunkServers()) {
            SimulatedDisk disk = server.getDisks().getFirst();
            disk.setServiceTime(
                    options.hasJournal ? JOURNAL_SYNC_TIME : options.hasVirtualMachines ? CAPPED_SYNC_TIME : SYNC_TIME);
            if (options.hasVirtualMachines) {
                scheduleStall(disk);
            } else if (!options.hasJournal) {
                scheduleRead(disk);
            }
        }
        if (options.hasVirtualMachines) {
            cluster.getNetwork().setLatency(Duration.ofNanos(1_000_000), Duration.ofNanos(1_600_000));
            cluster.getNetwork().setStalls(0.002, Duration.ofMillis(100));
        }
        cluster.getLogGroup().setImageInterval(Integer.MAX_VALUE);
        var feeds = new ArrayList<SimulatedFeed>();
        for (int index = 0; index < feedCount; index++) {
            int bytesPerSecond = computeBytesPerSecond(options.hasOnlyFastestFeed ? 0.999 : (index + 0.5) / feedCount);
            result.writtenBytes += bytesPerSecond * fault.getDuration().toSeconds();
            var feed = new SimulatedFeed(
                    scheduler,
                    cluster.createClient().getAsyncClient(),
                    "/" + index,
                    bytesPerSecond,
                    options.isBurst ? 1 : FRAMES_PER_FLUSH,
                    this::recordFlush);
            int prefillBytes =
                    options.hasOnlyFastestFeed ? 0 : scheduler.getRandom().nextInt(CHUNK_BYTES / scale);
            scheduler.schedule(scheduler.getRandom().nextLong(1_000_000_000), () -> feed.startFrames(prefillBytes));
            feeds.add(feed);
        }
        if (options.hasOnlyFastestFeed) {
            cluster.getNetwork().getHosts().forEach(host -> host.setLinkRate(LINK_BYTES_PER_SECOND));
        }
        cluster.runFor(options.hasOnlyFastestFeed ? WARM_UP.dividedBy(3) : WARM_UP);
        startNanos = scheduler.getNanoTime() + fault.getOutage().toNanos();
        cluster.getNetwork().observeSends(this::recordMessage);
        fault.injectFault(
                cluster,
                options.hasOnlyFastestFeed
                        ? cluster.getPipeline("/0").getLast()
                        : cluster.getChunkServers().getFirst());
        if (fault.rollsOver()) {
            feeds.forEach(SimulatedFeed::requestRollOver);
        }
        cluster.runFor(fault.getDuration());
        feeds.forEach(SimulatedFeed::reportPendingFlushes);
        result.feedHours = feedCount * fault.getDuration().toSeconds() / 3600.0;
        return result;
    }

    private int computeBytesPerSecond(double quantile) {
        int index = 0;
        while (100 * quantile >= RATE_PERCENTILES[index]) {
            index++;
        }
        return (int) (RATES[index] * 1e6 / 8 / scale);
    }

    private void scheduleRead(SimulatedDisk disk) {
        long delayNanos = (long) (scheduler.getRandom().nextExponential() * (READ_INTERVAL_NANOS - READ_NANOS));
        scheduler.schedule(
                delayNanos, () -> scheduler.schedule(disk.occupyDevice(READ_NANOS), () -> scheduleRead(disk)));
    }

    private void scheduleStall(SimulatedDisk disk) {
        long delayNanos = (long) (scheduler.getRandom().nextExponential() * STALL_INTERVAL_NANOS);
        scheduler.schedule(
                delayNanos,
                () -> scheduler.schedule(
                        disk.occupyDevice(scheduler.getRandom().nextLong(MAX_STALL_NANOS)), () -> scheduleStall(disk)));
    }

    private void recordFlush(long dueNanos) {
        if (scheduler.getNanoTime() >= startNanos) {
            result.waitNanos.add(scheduler.getNanoTime() - Math.max(dueNanos, startNanos));
        }
    }

    private void recordMessage(Envelope envelope) {
        if (envelope.protocol().equals(Protocols.PIPELINE) && envelope.message() instanceof PipelineRequest) {
            result.storedBytes += envelope.payloadLength();
        } else if (envelope.message() instanceof MetadataRequest request && !request.hasPing()) {
            result.leaderCallCount++;
            result.chunkCount += request.getEdit().getAddChunks().getChunksCount();
        }
    }
}
