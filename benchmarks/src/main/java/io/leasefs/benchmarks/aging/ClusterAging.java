package io.leasefs.benchmarks.aging;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.util.concurrent.Uninterruptibles;
import io.leasefs.benchmarks.measurement.Report;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.protocol.wire.ChunkServerStatus;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Fills the disks of a running cluster with files, and ages them by writing further files and deleting earlier ones.
 * After that it only deletes, so that another load runs on disks that stay full. Used once.
 */
public final class ClusterAging {
    private static final int FLUSH_BYTES = 1 << 20;
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    /** Writers go on beyond the fill level by this share of the capacity, so that files are deleted while they write. */
    private static final double WRITE_MARGIN_FRACTION = 0.01;

    /**
     * The load.
     *
     * @param usedFraction the share of the live servers' capacity above which files are deleted
     * @param deletedFilesPerSecond the rate of those deletions
     */
    public record Options(
            double usedFraction,
            long fileBytes,
            int threadCount,
            double deletedFilesPerSecond,
            boolean deletesOldest,
            Instant writeEndTime,
            Duration deleteDuration) {
        public Options {
            checkArgument(usedFraction > 0 && usedFraction < 1, "--used must be between 0 and 1, got %s", usedFraction);
            checkArgument(fileBytes > 0, "--file-size must be positive, got %s", fileBytes);
            checkArgument(
                    threadCount > 0 && threadCount <= 1000,
                    "--threads must be between 1 and 1000, got %s",
                    threadCount);
            checkArgument(deletedFilesPerSecond > 0, "--delete-rate must be positive, got %s", deletedFilesPerSecond);
        }
    }

    /** The two fractions are the extremes of the used share after the writes. {@code failureCount} counts failed calls. */
    public record AgingResult(
            long writtenFileCount,
            long deletedFileCount,
            long laterDeletedFileCount,
            double minUsedFraction,
            double maxUsedFraction,
            long failureCount,
            List<String> errors)
            implements Report {
        @Override
        public String formatText() {
            return String.format(
                    Locale.ROOT,
                    "wrote %d files and deleted %d; then deleted %d with the disks %.1f%% to %.1f%% used; %d calls failed",
                    writtenFileCount,
                    deletedFileCount,
                    laterDeletedFileCount,
                    100 * minUsedFraction,
                    100 * maxUsedFraction,
                    failureCount);
        }
    }

    private final LeaseFsClient client;
    private final Options options;
    private final String directory = "/aging-" + UUID.randomUUID();

    /** In the order in which they were closed. Guarded by itself. */
    private final List<String> paths = new ArrayList<>();

    private final AtomicLong writtenFileCount = new AtomicLong();
    private final AtomicLong failureCount = new AtomicLong();
    private volatile double usedFraction;
    private double dueFileCount;

    public ClusterAging(LeaseFsClient client, Options options) {
        this.client = client;
        this.options = options;
    }

    public AgingResult runAging() throws IOException, InterruptedException {
        client.createDirectory(directory, true);
        long deletedFileCount = 0;
        long laterDeletedFileCount = 0;
        var laterFractions = new DoubleSummaryStatistics();
        try (ExecutorService writers = Executors.newFixedThreadPool(options.threadCount())) {
            for (int index = 0; index < options.threadCount(); index++) {
                writers.execute(this::writeFiles);
            }
            while (Instant.now().isBefore(options.writeEndTime())) {
                deletedFileCount += pollAndDelete();
            }
            while (Instant.now().isBefore(options.writeEndTime().plus(options.deleteDuration()))) {
                laterDeletedFileCount += pollAndDelete();
                laterFractions.accept(usedFraction);
            }
        }
        laterFractions.accept(usedFraction);
        List<String> errors = deletedFileCount > 0
                ? List.of()
                : List.of(
                        "the disks did not reach --used %s while files were written".formatted(options.usedFraction()));
        return new AgingResult(
                writtenFileCount.get(),
                deletedFileCount,
                laterDeletedFileCount,
                laterFractions.getMin(),
                laterFractions.getMax(),
                failureCount.get(),
                errors);
    }

    private void writeFiles() {
        var bytes = new byte[FLUSH_BYTES];
        ThreadLocalRandom.current().nextBytes(bytes);
        while (Instant.now().isBefore(options.writeEndTime())) {
            if (usedFraction > options.usedFraction() + WRITE_MARGIN_FRACTION || !writeFile(bytes)) {
                Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
            }
        }
    }

    /** The flushes of concurrent files interleave in the servers' logs, as those of feeds do. */
    private boolean writeFile(byte[] bytes) {
        String path = directory + "/" + writtenFileCount.getAndIncrement();
        try (OutputStream output = client.createFile(path)) {
            for (long offset = 0; offset < options.fileBytes(); offset += bytes.length) {
                output.write(bytes, 0, (int) Math.min(bytes.length, options.fileBytes() - offset));
                output.flush();
            }
            return true;
        } catch (IOException _) {
            failureCount.incrementAndGet();
            return false;
        } finally {
            synchronized (paths) {
                paths.add(path);
            }
        }
    }

    /** Returns the number of files that it has deleted. A fault of the cluster only postpones them. */
    private int pollAndDelete() throws InterruptedException {
        Thread.sleep(POLL_INTERVAL);
        int deletedFileCount = 0;
        try {
            usedFraction = fetchUsedFraction();
            dueFileCount = usedFraction > options.usedFraction() ? dueFileCount + options.deletedFilesPerSecond() : 0;
            for (String path; dueFileCount > 0 && (path = takePath()) != null; dueFileCount--) {
                client.deletePathPermanently(path, false);
                deletedFileCount++;
            }
        } catch (IOException _) {
            failureCount.incrementAndGet();
        }
        return deletedFileCount;
    }

    private @Nullable String takePath() {
        synchronized (paths) {
            return paths.isEmpty()
                    ? null
                    : paths.remove(
                            options.deletesOldest()
                                    ? 0
                                    : ThreadLocalRandom.current().nextInt(paths.size()));
        }
    }

    /** Returns the last result while no server has reported to a new leader. */
    private double fetchUsedFraction() throws IOException {
        List<ChunkServerStatus> servers = client.getClusterStatus().getStorage().getServersList().stream()
                .filter(server -> server.getState() == ChunkServerStatus.State.LIVE)
                .toList();
        long capacityBytes =
                servers.stream().mapToLong(ChunkServerStatus::getCapacityBytes).sum();
        return capacityBytes == 0
                ? usedFraction
                : (double) servers.stream()
                                .mapToLong(ChunkServerStatus::getUsedBytes)
                                .sum()
                        / capacityBytes;
    }
}
