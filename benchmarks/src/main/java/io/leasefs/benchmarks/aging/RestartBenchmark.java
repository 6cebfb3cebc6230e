package io.leasefs.benchmarks.aging;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import io.leasefs.benchmarks.aging.SparseDisk.KeptContent;
import io.leasefs.benchmarks.measurement.Report;
import io.leasefs.chunkserver.store.CompactSortedMap;
import io.leasefs.chunkserver.store.StoredReplica;
import io.leasefs.chunkserver.store.UnsealedReplica;
import io.leasefs.protocol.ChunkId;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Fills a modelled hard disk with {@code replicaCount} replicas, and kills and restarts its store while feeds record. */
public record RestartBenchmark(int replicaCount, int restartCount, long seed) {
    private static final int CHUNK_BYTES = 64 << 20;
    private static final int FILL_FLUSH_BYTES = 2 << 20;

    private static final double LIVE_FRACTION = 0.95;

    private static final long SPARE_CAPACITY_BYTES = 100_000_000_000L;

    /** Exceeds the time for which the slowest feed keeps a replica open. */
    private static final Duration RECORDING_TIME = Duration.ofMinutes(40);

    /**
     * One start after a crash.
     *
     * @param diskSeconds the simulated time until the store has loaded
     * @param processorSeconds the real time of that load, in a JVM that has compiled the code
     * @param heapBytesPerReplica the memory of the store and of a table of its replicas by chunk
     */
    public record Restart(double diskSeconds, double processorSeconds, long readBytes, double heapBytesPerReplica) {
        String formatRow() {
            return String.format(
                    Locale.ROOT,
                    "%6.1f %12.1f %8d %14.0f",
                    diskSeconds,
                    processorSeconds,
                    readBytes / 1_000_000,
                    heapBytesPerReplica);
        }
    }

    /** The result of a run. */
    public record RestartReport(List<Restart> restarts, List<String> errors) implements Report {
        @Override
        public String formatText() {
            return "disk s  processor s  read MB  bytes/replica\n"
                    + restarts.stream().map(Restart::formatRow).collect(Collectors.joining("\n"));
        }
    }

    public RestartBenchmark {
        checkArgument(replicaCount > 0, "--replicas must be positive, got %s", replicaCount);
        checkArgument(restartCount > 0, "--restarts must be positive, got %s", restartCount);
    }

    public RestartReport runBenchmark() throws IOException {
        SparseDisk disk = fillDisk();
        List<Restart> restarts = new ArrayList<>();
        List<String> errors = new ArrayList<>();
        for (int index = 0; index < restartCount; index++) {
            recordUntilCrash(disk, index);
            restarts.add(measureRestart(disk, errors));
        }
        return new RestartReport(restarts, errors);
    }

    /** Writes copies, which bypass the journal. */
    private SparseDisk fillDisk() throws IOException {
        long capacityBytes = (long) ((double) replicaCount * CHUNK_BYTES / LIVE_FRACTION) + SPARE_CAPACITY_BYTES;
        ModelledServer server = ModelledServer.formatServer(capacityBytes, seed);
        server.disk().setKeptContent(KeptContent.NONE);
        var feeds = new ModelledFeeds(server, CHUNK_BYTES, (_, _) -> {});
        int groupSize = ModelledFeeds.FLUSH_SIZES_BYTES.size();
        for (int count = 0; count < replicaCount; count += groupSize) {
            List<CompletableFuture<UnsealedReplica>> creations = Stream.generate(
                            () -> server.store().createCopy(feeds.createHeader()))
                    .limit(Math.min(groupSize, replicaCount - count))
                    .toList();
            List<UnsealedReplica> replicas =
                    creations.stream().map(server.loop()::waitFor).toList();
            for (int offset = 0; offset < CHUNK_BYTES; offset += FILL_FLUSH_BYTES) {
                appendAndWait(server, feeds, replicas, FILL_FLUSH_BYTES);
            }
            replicas.stream()
                    .map(replica -> replica.sealReplica(0, CHUNK_BYTES))
                    .toList()
                    .forEach(server.loop()::waitFor);
        }
        server.disk().setKeptContent(KeptContent.METADATA);
        return server.disk();
    }

    private void recordUntilCrash(SparseDisk disk, int index) {
        ModelledServer server = ModelledServer.attachDisk(disk, seed + index + 1);
        server.loop().waitFor(server.store().loadReplicas());
        var feeds = new ModelledFeeds(server, CHUNK_BYTES, (_, _) -> {});
        feeds.enableChecksums();
        disk.setKeptContent(KeptContent.ALL);
        feeds.startFeeds();
        server.loop()
                .runFor(RECORDING_TIME.plusMillis(server.loop().getRandom().nextLong(RECORDING_TIME.toMillis() / 2)));
    }

    private Restart measureRestart(SparseDisk disk, List<String> errors) {
        ModelledServer server = ModelledServer.attachDisk(disk, seed);
        long startHeapBytes = measureHeapBytes();
        long startReadBytes = disk.getReadBytes();
        long startNanos = System.nanoTime();
        var table = new CompactSortedMap<ChunkId, StoredReplica>(StoredReplica::getChunkId);
        disk.setCachingReads(true);
        loadTable(server, table, errors);
        double processorSeconds = (System.nanoTime() - startNanos) / 1e9;
        double diskSeconds = server.loop().getNanoTime() / 1e9;
        long readBytes = disk.getReadBytes() - startReadBytes;
        double heapBytesPerReplica = (double) (measureHeapBytes() - startHeapBytes) / table.getSize();
        List<UnsealedReplica> openReplicas = ImmutableList.copyOf(
                Iterables.filter(table.listValues(null, Integer.MAX_VALUE), UnsealedReplica.class));
        server.loop().waitFor(server.verifyReplicas(openReplicas));
        disk.setCachingReads(false);
        if (openReplicas.stream().anyMatch(replica -> replica.getDamage() != null)) {
            errors.add("the store loaded a damaged open replica");
        }
        openReplicas.stream().map(StoredReplica::deleteReplica).toList().forEach(server.loop()::waitFor);
        return new Restart(diskSeconds, processorSeconds, readBytes, heapBytesPerReplica);
    }

    private void loadTable(ModelledServer server, CompactSortedMap<ChunkId, StoredReplica> table, List<String> errors) {
        List<StoredReplica> replicas = server.loop().waitFor(server.store().loadReplicas());
        replicas.forEach(table::putValue);
        if (replicas.size() < replicaCount) {
            errors.add("the store loaded %d of at least %d replicas".formatted(replicas.size(), replicaCount));
        }
    }

    private static void appendAndWait(
            ModelledServer server, ModelledFeeds feeds, List<UnsealedReplica> replicas, int flushBytes) {
        long offset = replicas.getFirst().getDurable().getEndOffset();
        for (UnsealedReplica replica : replicas) {
            replica.appendPackets(
                    feeds.createPackets(replica.getChunkId().fileId(), offset, flushBytes),
                    ModelledFeeds.IGNORING_LISTENER);
        }
        server.loop()
                .runUntil(() -> replicas.stream()
                        .allMatch(replica -> replica.getDurable().getEndOffset() > offset));
    }

    private static long measureHeapBytes() {
        ManagementFactory.getMemoryMXBean().gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
