package io.leasefs.simulator.share;

import static io.leasefs.testkit.InvariantViolation.checkInvariant;

import io.leasefs.chunkserver.ChunkServerSettings;
import io.leasefs.client.FeedClient;
import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.metadata.config.MetadataSettings;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.Alert;
import io.leasefs.protocol.wire.ClaimFeed;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.FeedOwner;
import io.leasefs.testkit.Scheduler;
import io.leasefs.testkit.servers.ClusterOptions;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Two feeds run on disks of a limited rate, with a journal device, while other writers compete for the disks' time or space. The
 * sizes are about a fortieth of real ones, except for the journal, which is smaller still.
 */
public final class ShareRun {
    private static final int DISK_BYTES_PER_SECOND = 4_000_000;
    private static final int CHUNK_BYTES = 2 << 20;
    private static final int JOURNAL_BYTES = 4 << 20;
    private static final int FEED_BYTES_PER_SECOND = 40_000;
    private static final int NEW_FEED_BYTES_PER_SECOND = 200_000;
    private static final Duration MAX_WAIT = Duration.ofMillis(100);

    /** Admitted new feeds can fill so small a journal, and a flush then waits for a few steps of destaging. */
    private static final Duration MAX_OVERLOAD_WAIT = Duration.ofMillis(500);

    /** What competes with the feeds. */
    public enum Load {
        FLUSHING_BULK,
        SMALL_FILES,
        GREEDY_NAMED_FEEDS,
        NEW_FEEDS,
        SLOW_MOMENT,
        FILLING_BULK
    }

    private final SimulatedCluster cluster;
    private final SplittableRandom random;
    private final Consumer<String> eventCounter;
    private final List<SimulatedStream> feeds = new ArrayList<>();
    private final List<SimulatedStream> neighbors = new ArrayList<>();
    private Duration maxWait = MAX_WAIT;
    private int fileCount;

    public ShareRun(Scheduler scheduler, Consumer<String> eventCounter) {
        this.eventCounter = eventCounter;
        random = scheduler.getRandom();
        cluster = new SimulatedCluster(
                scheduler,
                ClusterOptions.DEFAULT
                        .withServerCounts(1, random.nextInt(3, 5))
                        .withJournalDisk(true)
                        .withSettings(
                                new MetadataSettings(
                                        CHUNK_BYTES,
                                        Duration.ofSeconds(30),
                                        Duration.ofMinutes(5),
                                        Duration.ofHours(1)),
                                new ChunkServerSettings(Duration.ofDays(21), 1 << 10, 1 << 20, 4 << 20, 16_384)
                                        .withJournalBytes(JOURNAL_BYTES)));
    }

    public void runLoad(Load load) throws LeaseFsException {
        cluster.getScheduler().writeTrace("LOAD %s", load);
        eventCounter.accept("load " + load);
        if (load == Load.FILLING_BULK) {
            cluster.getChunkServers()
                    .forEach(server -> server.getDisks().getFirst().setCapacityBytes(96 << 20));
        }
        cluster.startServers();
        setDiskRate(DISK_BYTES_PER_SECOND);
        // A running cluster has measured its disks.
        cluster.createClient().writeFile("/archive", cluster.generateBytes(4 * CHUNK_BYTES));
        // Greedy streams that are older than the feeds must not outrank them.
        boolean startsEarly = random.nextBoolean() && (load == Load.FLUSHING_BULK || load == Load.GREEDY_NAMED_FEEDS);
        if (startsEarly) {
            startNeighbors(load);
            cluster.runFor(Duration.ofSeconds(3));
        }
        feeds.add(createStream(cluster.createClient(), FEED_BYTES_PER_SECOND).startPaced());
        feeds.add(
                createNamedStream(cluster.createClient(), FEED_BYTES_PER_SECOND).startPaced());
        cluster.runFor(Duration.ofSeconds(startsEarly ? 12 : 5));
        feeds.forEach(SimulatedStream::drainMaxWaitNanos);
        if (!startsEarly) {
            startNeighbors(load);
        }
        switch (load) {
            case NEW_FEEDS -> checkOverload();
            case SLOW_MOMENT -> checkSlowMoment();
            case FILLING_BULK -> checkHeadroom();
            case FLUSHING_BULK, SMALL_FILES, GREEDY_NAMED_FEEDS -> checkBulkLoad();
        }
    }

    private void startNeighbors(Load load) throws LeaseFsException {
        SimulatedClient client = cluster.createClient(
                config -> config.withStreamBufferBytes(load == Load.FILLING_BULK ? 1 << 20 : 8 << 20));
        int streamCount = switch (load) {
            case FLUSHING_BULK, GREEDY_NAMED_FEEDS -> random.nextInt(4, 12);
            case SMALL_FILES -> random.nextInt(16, 48);
            case NEW_FEEDS -> cluster.getChunkServers().size() * DISK_BYTES_PER_SECOND / NEW_FEED_BYTES_PER_SECOND;
            case SLOW_MOMENT, FILLING_BULK -> 2;
        };
        int depth = random.nextBoolean() ? 1 : 64;
        for (int count = 0; count < streamCount; count++) {
            neighbors.add(
                    switch (load) {
                        case FLUSHING_BULK -> createStream(client, 256 << 10).startGreedy(depth, 1 << 20);
                        case FILLING_BULK -> createStream(client, 256 << 10).startUpload();
                        case GREEDY_NAMED_FEEDS ->
                            createNamedStream(client, 256 << 10).startGreedy(depth, 1 << 20);
                        case SMALL_FILES -> createStream(client, 64 << 10).startGreedy(1, 2);
                        case NEW_FEEDS, SLOW_MOMENT ->
                            createStream(client, NEW_FEED_BYTES_PER_SECOND).startPaced();
                    });
        }
    }

    private void checkBulkLoad() throws LeaseFsException {
        runFeeds(8);
        feeds.forEach(SimulatedStream::rollOver);
        long flushCount = sumNeighborFlushes();
        runFeeds(10);
        checkNewWriter(null, "beside bulk load");
        checkInvariant(sumNeighborFlushes() > flushCount, "share-liveness", "the neighbors made no progress");
        neighbors.forEach(stream -> checkFailure(stream, null, "a bulk stream"));
    }

    private void checkOverload() throws LeaseFsException {
        maxWait = MAX_OVERLOAD_WAIT;
        for (int seconds = 0; !hasAlert("cluster_overloaded"); seconds++) {
            checkInvariant(seconds < 40, "share-admission", "a threefold overload raised no alert");
            runFeeds(1);
        }
        feeds.forEach(SimulatedStream::rollOver);
        SimulatedStream takeover =
                createNamedStream(cluster.createClient(), 10_000).startPaced();
        checkNewWriter(ErrorCode.OVERLOADED, "in an overload");
        for (int seconds = 0; takeover.getFlushCount() == 0; seconds++) {
            checkFailure(takeover, null, "a named feed");
            checkInvariant(seconds < 30, "share-liveness", "a new named feed made no progress");
            runFeeds(1);
        }
        neighbors.forEach(SimulatedStream::abort);
        runFeeds(5);
        checkNewWriter(null, "after an overload");
    }

    /** The waits of this moment are the disks' own. */
    private void checkSlowMoment() throws LeaseFsException {
        runFeeds(8);
        setDiskRate(DISK_BYTES_PER_SECOND / 8);
        List<SimulatedStream> streams = new ArrayList<>(feeds);
        for (int seconds = 0; seconds < 20; seconds++) {
            if (seconds == 5) {
                setDiskRate(DISK_BYTES_PER_SECOND);
            }
            streams.add(createStream(cluster.createClient(), 1000).startPaced());
            cluster.runFor(Duration.ofSeconds(1));
            checkInvariant(!hasAlert("cluster_overloaded"), "share-admission", "5 s of slow disks raised an alert");
        }
        streams.forEach(stream -> checkFailure(stream, null, "a writer on briefly slow disks"));
    }

    private void checkHeadroom() {
        for (int seconds = 0; neighbors.stream().anyMatch(stream -> stream.getFailure() == null); seconds++) {
            checkInvariant(seconds < 120, "share-liveness", "bulk streams neither filled the cluster nor failed");
            runFeeds(1);
        }
        neighbors.forEach(stream -> checkFailure(stream, ErrorCode.NO_SPACE, "a bulk stream in a full cluster"));
        checkNewWriter(null, "in a cluster that bulk streams have filled");
    }

    private void runFeeds(int seconds) {
        cluster.runFor(Duration.ofSeconds(seconds));
        for (SimulatedStream feed : feeds) {
            checkFailure(feed, null, "a running feed");
            long waitMillis = feed.drainMaxWaitNanos() / 1_000_000;
            checkInvariant(
                    waitMillis <= maxWait.toMillis(), "share-wait", "a running feed waited for %d ms", waitMillis);
        }
    }

    private void checkNewWriter(@Nullable ErrorCode expectedCode, String situation) {
        SimulatedStream stream = createStream(cluster.createClient(), 1000).startPaced();
        for (int seconds = 0; stream.getFlushCount() == 0 && stream.getFailure() == null; seconds++) {
            checkInvariant(seconds < 20, "share-liveness", "a new writer %s got no answer", situation);
            runFeeds(1);
        }
        checkFailure(stream, expectedCode, "a new writer " + situation);
        stream.abort();
    }

    private static void checkFailure(SimulatedStream stream, @Nullable ErrorCode expectedCode, String subject) {
        LeaseFsException failure = stream.getFailure();
        checkInvariant(
                (failure == null ? null : failure.getCode()) == expectedCode,
                "share-admission",
                "%s ended with %s, expected %s",
                subject,
                String.valueOf(failure),
                String.valueOf(expectedCode));
    }

    private long sumNeighborFlushes() {
        return neighbors.stream().mapToLong(SimulatedStream::getFlushCount).sum();
    }

    private boolean hasAlert(String kind) throws LeaseFsException {
        SimulatedClient client = cluster.getClients().getFirst();
        return cluster.waitForResult(client.getAsyncClient().getClusterStatus()).getAlertsList().stream()
                .map(Alert::getKind)
                .anyMatch(kind::equals);
    }

    private SimulatedStream createStream(SimulatedClient client, int blockBytes) {
        return new SimulatedStream(cluster, () -> client.getAsyncClient().createFile("/" + fileCount++), blockBytes);
    }

    private SimulatedStream createNamedStream(SimulatedClient client, int blockBytes) throws LeaseFsException {
        var feedClient = new FeedClient(client.getAsyncClient());
        FeedOwner owner = FeedOwner.newBuilder()
                .setName("/camera-" + fileCount++)
                .setRecorderId(1)
                .build();
        cluster.waitForResult(feedClient.claimFeed(
                owner.getName(),
                ClaimFeed.newBuilder()
                        .setMode(ClaimFeed.Mode.START)
                        .setRecorderId(1)
                        .build()));
        return new SimulatedStream(cluster, () -> feedClient.createFile(owner, "/" + fileCount++), blockBytes);
    }

    private void setDiskRate(int bytesPerSecond) {
        for (SimulatedChunkServer server : cluster.getChunkServers()) {
            server.getDisks().getFirst().setServiceTime(Duration.ofMillis(2));
            server.getDisks().getFirst().setWriteRate(bytesPerSecond);
        }
    }
}
