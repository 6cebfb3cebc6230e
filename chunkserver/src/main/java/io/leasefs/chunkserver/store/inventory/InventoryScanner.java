package io.leasefs.chunkserver.store.inventory;

import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.wire.InventoryBatch;
import io.leasefs.protocol.disk.DirectoryListing;
import io.leasefs.protocol.disk.DiskFile;
import io.leasefs.protocol.runtime.EventLoop;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lists the directory of an {@link Inventory} in the background. One scan after a load finds what other programs have changed. Others
 * write a new file when there is none, or it has become long. Confined to the store's loop.
 */
public final class InventoryScanner {
    /** A hard disk lists fewer names in half a second. */
    public static final int DEFAULT_MIN_NAME_COUNT = 8192;

    private static final Logger LOG = LoggerFactory.getLogger(InventoryScanner.class);
    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(5);
    private static final Duration RETRY_DELAY = Duration.ofMinutes(10);

    /** Keeps a scan to a tenth of the disk's time. */
    private static final int PAUSE_FACTOR = 9;

    private static final long MAX_UNSYNCED_BYTES = 1 << 20;

    private final EventLoop loop;
    private final Executor executor;
    private final Inventory inventory;
    private final int minNameCount;
    private final BooleanSupplier mayCreateFile;
    private final Consumer<IOException> reloadListener;

    /**
     * @param loop has timers that end when the disk leaves service
     * @param mayCreateFile false while a release that does not maintain the file may open the disk
     * @param reloadListener runs if the directory differs from what the load has returned
     */
    public InventoryScanner(
            EventLoop loop,
            Executor executor,
            Inventory inventory,
            int minNameCount,
            BooleanSupplier mayCreateFile,
            Consumer<IOException> reloadListener) {
        this.loop = loop;
        this.executor = executor;
        this.inventory = inventory;
        this.minNameCount = minNameCount;
        this.mayCreateFile = mayCreateFile;
        this.reloadListener = reloadListener;
    }

    /** Follows the load. */
    public void startScans() {
        if (inventory.isVerificationDue()) {
            runStep(new Scan());
        } else {
            scheduleCheck(CHECK_INTERVAL);
        }
    }

    private void scheduleCheck(Duration delay) {
        loop.schedule(delay.toNanos(), () -> {
            if (inventory.needsNewFile(minNameCount) && mayCreateFile.getAsBoolean()) {
                runStep(new Scan());
            } else {
                scheduleCheck(CHECK_INTERVAL);
            }
        });
    }

    private void runStep(Scan scan) {
        DiskTasks.handleResult(
                loop,
                DiskTasks.submitTask(executor, loop, scan::runStep),
                isFinished -> {
                    if (!isFinished) {
                        loop.schedule(PAUSE_FACTOR * scan.stepNanos, () -> runStep(scan));
                    } else if (scan.differenceCount > 0) {
                        reloadListener.accept(new IOException("another program has added or removed %d replica files"
                                .formatted(scan.differenceCount)));
                    } else {
                        scheduleCheck(CHECK_INTERVAL);
                    }
                },
                error -> {
                    LOG.warn("Cannot update the inventory of disk {}: {}", inventory.disk.getName(), error.toString());
                    scheduleCheck(RETRY_DELAY);
                });
    }

    /** One task at a time uses it. */
    private final class Scan {
        long stepNanos;
        int differenceCount;
        private @Nullable DirectoryListing listing;

        /** Null if the scan writes a new file. */
        private @Nullable NameVerifier verifier;

        private long listedCount;
        private long writtenBytes;
        private long syncedBytes;

        /** Returns whether the scan has ended. Blocks. */
        boolean runStep() throws IOException {
            long startNanos = loop.getNanoTime();
            boolean isFinished = true;
            try {
                List<String> names = (listing == null ? startScan() : listing).readNames();
                if (names.isEmpty()) {
                    finishScan();
                } else {
                    addNames(names);
                    isFinished = false;
                }
                return isFinished;
            } catch (IOException e) {
                if (verifier == null) {
                    inventory.disk.deleteFile(InventoryFile.TEMPORARY_PATH);
                } else {
                    inventory.deleteFile();
                }
                throw e;
            } finally {
                stepNanos = loop.getNanoTime() - startNanos;
                if (isFinished) {
                    inventory.endScan();
                    if (listing != null) {
                        listing.close();
                    }
                }
            }
        }

        private DirectoryListing startScan() throws IOException {
            verifier = inventory.takeVerifier();
            if (verifier == null) {
                inventory.startScan();
            }
            // An unmounted disk fails here, so its mount point stays blank.
            DirectoryListing newListing = inventory.disk.openListing(inventory.directory);
            listing = newListing;
            if (verifier == null) {
                inventory.disk.createFile(InventoryFile.TEMPORARY_PATH).close();
            }
            return newListing;
        }

        private void addNames(List<String> names) throws IOException {
            if (verifier != null) {
                names.forEach(verifier::addName);
                return;
            }
            ByteBuffer bytes = InventoryFile.encodeBatch(
                    InventoryBatch.newBuilder().addAllPresentNames(names).build(), writtenBytes);
            try (DiskFile file = inventory.disk.openFile(InventoryFile.TEMPORARY_PATH)) {
                file.writeBytes(writtenBytes, bytes);
                writtenBytes += bytes.limit();
                listedCount += names.size();
                if (writtenBytes - syncedBytes >= MAX_UNSYNCED_BYTES) {
                    file.sync();
                    syncedBytes = writtenBytes;
                }
            }
        }

        private void finishScan() throws IOException {
            if (verifier == null) {
                inventory.installFile(writtenBytes, listedCount);
                return;
            }
            differenceCount = verifier.countDifferences(inventory.listChangedNames());
            if (differenceCount > 0) {
                inventory.deleteFile();
            }
        }
    }
}
