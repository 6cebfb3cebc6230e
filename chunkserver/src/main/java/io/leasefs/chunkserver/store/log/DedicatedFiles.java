package io.leasefs.chunkserver.store.log;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.primitives.Longs;
import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.store.log.CatalogEntry.Sealed;
import io.leasefs.protocol.disk.Disk;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files that each hold one sealed replica, which compaction or write-behind has taken out of the log. Deleting such a replica frees
 * its space at once, so it is never moved again. The catalog is the inventory: start-up does not wait for a listing, and
 * a file that no entry refers to is an orphan. Confined to the store's loop.
 */
final class DedicatedFiles {
    private static final Logger LOG = LoggerFactory.getLogger(DedicatedFiles.class);
    private static final String DIRECTORY_NAME = "replicas";
    private static final String DIRECTORY = Addresses.DIRECTORY + "/" + DIRECTORY_NAME;
    private static final String SUFFIX = ".replica";

    /** Keeps the listing of one subdirectory near 1,500 names on a full disk. */
    private static final int SUBDIRECTORY_COUNT = 256;

    private static final Duration RETRY_DELAY = Duration.ofSeconds(10);
    private static final Duration MAX_RETRY_DELAY = Duration.ofHours(1);

    private final OpenLog log;
    private final Disk disk;
    private final SegmentMarker unloggedMarker;
    private final LongArrayFIFOQueue pendingDeletions = new LongArrayFIFOQueue();
    private final Long2LongMap retryNanosBySerialNumber = new Long2LongOpenHashMap();
    private final Set<String> durableDirectories = new HashSet<>();

    /** Their files may be referred to after a restart, or wait for their deletion, and must not be written. */
    private final LongSet excludedSerialNumbers = new LongOpenHashSet();

    private boolean isScanStarted;
    private boolean isScanComplete;
    private boolean isDeleting;

    DedicatedFiles(OpenLog log, SegmentMarker unloggedMarker) {
        this.unloggedMarker = unloggedMarker;
        this.log = log;
        this.disk = log.attachedDisk().disk();
    }

    static String getPath(long serialNumber) {
        return getSubdirectory(serialNumber) + "/" + serialNumber + SUFFIX;
    }

    /** Blocks. */
    static boolean hasFiles(Disk disk) throws IOException {
        try {
            for (String subdirectory : disk.listDirectory(DIRECTORY)) {
                if (!disk.listDirectory(DIRECTORY + "/" + subdirectory).isEmpty()) {
                    return true;
                }
            }
            return false;
        } catch (NoSuchFileException _) {
            return false;
        }
    }

    /** Repeats the deletions of {@link #deleteUnloggedFile} in a catalog that is being loaded. Blocks. */
    static void removeEntriesWithoutFile(Disk disk, Catalog catalog) throws IOException {
        var serialNumbers = new LongOpenHashSet();
        // Directories are created with their first file. Only a listing proves an absence, because the disk may be
        // unmounted.
        List<String> subdirectories = disk.listDirectory(Addresses.DIRECTORY).contains(DIRECTORY_NAME)
                ? disk.listDirectory(DIRECTORY)
                : List.of();
        for (int index = 0; index < SUBDIRECTORY_COUNT; index++) {
            if (subdirectories.contains(Integer.toString(index))) {
                disk.listDirectory(getSubdirectory(index)).stream()
                        .map(DedicatedFiles::parseFileName)
                        .filter(Objects::nonNull)
                        .forEach(serialNumber -> serialNumbers.add(serialNumber.longValue()));
            }
        }
        for (SealedLogReplica replica : catalog.listSealedReplicas()) {
            if (!serialNumbers.contains(replica.getSerialNumber())
                    && replica.createEntry().hasDedicatedFile()) {
                catalog.removeEntry(replica.getSerialNumber());
            }
        }
    }

    private static @Nullable Long parseFileName(String name) {
        return name.endsWith(SUFFIX) ? Longs.tryParse(name.replace(SUFFIX, "")) : null;
    }

    static String getSubdirectory(long serialNumber) {
        return DIRECTORY + "/" + Math.floorMod(serialNumber, SUBDIRECTORY_COUNT);
    }

    /**
     * Deletes the orphans of earlier processes, once, and then runs {@code completionListener}. The checkpoint must
     * include the loaded state: until then the directory may have format version 1, and a restart may load a seal
     * record that this process has not seen.
     */
    void scanForOrphans(Runnable completionListener) {
        if (!isScanStarted) {
            isScanStarted = true;
            CompletableFuture<Void> scan =
                    listDirectory(DIRECTORY).thenCompose(names -> scanSubdirectories(new ArrayDeque<>(names)));
            DiskTasks.handleCompletion(log.loop(), scan, () -> {
                isScanComplete = true;
                completionListener.run();
            });
        }
    }

    boolean isScanComplete() {
        return isScanComplete;
    }

    /** No file may be created before the scan for orphans is complete. */
    boolean canCreateFile(long serialNumber) {
        return !excludedSerialNumbers.contains(serialNumber);
    }

    /** Keeps the file of a seal record whose write failed, because the record may be durable nevertheless. */
    void excludeFile(long serialNumber) {
        excludedSerialNumbers.add(serialNumber);
    }

    /** Makes the subdirectory for {@code serialNumber} durable. */
    CompletableFuture<Void> createSubdirectory(long serialNumber) {
        return createDirectory(Addresses.DIRECTORY, DIRECTORY)
                .thenCompose(_ -> createDirectory(DIRECTORY, getSubdirectory(serialNumber)));
    }

    /** Deletes a file in the background. That of a deleted replica is retried, and the next start deletes any other that is left. */
    void deleteFile(long serialNumber) {
        excludedSerialNumbers.add(serialNumber);
        pendingDeletions.enqueue(serialNumber);
        if (!isDeleting) {
            deleteNextFile();
        }
    }

    /**
     * Deletes the file of a replica that has left the catalog, although the disk has no space for that record. A start
     * then compares the catalog with the files, unless its checkpoint is later. Retries until the marker is durable.
     */
    void deleteUnloggedFile(long serialNumber) {
        int segment = Addresses.getSegment(log.writer().getNextAddress());
        DiskTasks.handleResult(
                log.loop(),
                log.runActionInBackground(() -> {
                    unloggedMarker.advanceTo(segment);
                    disk.syncDirectory(Addresses.DIRECTORY);
                }),
                _ -> deleteFile(serialNumber),
                error -> {
                    logFailure("delete", getPath(serialNumber), error);
                    log.loop().schedule(RETRY_DELAY.toNanos(), () -> deleteUnloggedFile(serialNumber));
                });
    }

    /** A replica that still exists may get a new file at the same path, which a retry would delete. */
    private void scheduleRetry(long serialNumber, long delayNanos) {
        if (log.catalog().findEntry(serialNumber) == null) {
            retryNanosBySerialNumber.put(serialNumber, delayNanos);
            log.loop().schedule(delayNanos, () -> deleteFile(serialNumber));
        }
    }

    private void deleteNextFile() {
        isDeleting = !pendingDeletions.isEmpty();
        if (isDeleting) {
            long serialNumber = pendingDeletions.dequeueLong();
            long retryNanos = Math.max(RETRY_DELAY.toNanos(), 2 * retryNanosBySerialNumber.remove(serialNumber));
            CompletableFuture<Void> deletion = log.runActionInBackground(() -> disk.deleteFile(getPath(serialNumber)))
                    .exceptionally(error -> {
                        logFailure("delete", getPath(serialNumber), DiskTasks.unwrapIoException(error));
                        scheduleRetry(serialNumber, Math.min(retryNanos, MAX_RETRY_DELAY.toNanos()));
                        return null;
                    });
            DiskTasks.handleCompletion(log.loop(), deletion, () -> {
                excludedSerialNumbers.remove(serialNumber);
                deleteNextFile();
            });
        }
    }

    private CompletableFuture<Void> createDirectory(String parentPath, String path) {
        if (durableDirectories.contains(path)) {
            return completedFuture(null);
        }
        return log.runActionInBackground(() -> {
                    disk.createDirectory(path);
                    disk.syncDirectory(parentPath);
                })
                .thenRun(() -> durableDirectories.add(path));
    }

    private CompletableFuture<Void> scanSubdirectories(ArrayDeque<String> subdirectories) {
        if (subdirectories.isEmpty()) {
            return completedFuture(null);
        }
        return listDirectory(DIRECTORY + "/" + subdirectories.remove()).thenCompose(names -> {
            for (String name : names) {
                Long serialNumber = parseFileName(name);
                if (serialNumber != null
                        && !(log.catalog().findEntry(serialNumber) instanceof Sealed entry
                                && entry.hasDedicatedFile())) {
                    deleteFile(serialNumber);
                }
            }
            return scanSubdirectories(subdirectories);
        });
    }

    /** Never fails. */
    private CompletableFuture<List<String>> listDirectory(String path) {
        return log.runInBackground(() -> disk.listDirectory(path)).exceptionally(failure -> {
            IOException error = DiskTasks.unwrapIoException(failure);
            if (!(error instanceof NoSuchFileException)) {
                logFailure("list", path, error);
            }
            return List.of();
        });
    }

    private void logFailure(String action, String path, IOException error) {
        LOG.warn("Cannot {} {} on disk {}: {}", action, path, disk.getName(), error.toString());
    }
}
