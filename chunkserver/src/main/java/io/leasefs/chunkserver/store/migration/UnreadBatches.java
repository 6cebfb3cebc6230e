package io.leasefs.chunkserver.store.migration;

import static io.leasefs.chunkserver.store.ReplicaStore.MAX_ERROR_DURATION;

import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.disk.DiskFile;
import io.leasefs.protocol.runtime.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The addresses at which I/O errors have kept a replay from reading records. Such an error does not prove damage, so the
 * catalog is provisional: a migration based on it could destroy intact replicas.
 */
record UnreadBatches(Disk disk, BatchFormat format, List<Long> addresses) {

    private static final Logger LOG = LoggerFactory.getLogger(UnreadBatches.class);
    private static final long MIN_PROBE_DELAY_NANOS = Duration.ofSeconds(1).toNanos();

    /** A disk can take seconds to give up on a sector, and delays flushes meanwhile. */
    private static final long MAX_PROBE_DELAY_NANOS = Duration.ofSeconds(30).toNanos();

    /**
     * Repeats the failed reads, and then runs one of the callbacks.
     *
     * @param damageListener runs once the catalog is final, which is at once if no read has failed
     * @param reloadListener runs if a read succeeds, so that a new load would find more records
     */
    void watchErrors(EventLoop loop, Executor executor, Runnable damageListener, Consumer<IOException> reloadListener) {
        if (addresses.isEmpty()) {
            damageListener.run();
            return;
        }
        LOG.error(
                "Disk {} is not migrated until its unreadable batches are read, or have failed for {} minutes",
                disk.getName(),
                MAX_ERROR_DURATION.toMinutes());
        scheduleProbe(loop, executor, 0, damageListener, reloadListener);
    }

    /** Fails if the whole disk is failing, or if the errors have already ended. Blocks. */
    void checkErrorsPersist() throws IOException {
        if (!addresses.isEmpty()) {
            CheckpointFiles.findCopies(disk, disk.listDirectory(Addresses.DIRECTORY));
            if (isReadable(addresses.getFirst())) {
                throw createReloadCause();
            }
        }
    }

    private void scheduleProbe(
            EventLoop loop,
            Executor executor,
            long elapsedNanos,
            Runnable damageListener,
            Consumer<IOException> reloadListener) {
        long delayNanos = Math.clamp(elapsedNanos / 4, MIN_PROBE_DELAY_NANOS, MAX_PROBE_DELAY_NANOS);
        long address = addresses.get(loop.getRandom().nextInt(addresses.size()));
        Consumer<Boolean> resultHandler = isReadable -> {
            if (isReadable) {
                reloadListener.accept(createReloadCause());
            } else if (elapsedNanos < MAX_ERROR_DURATION.toNanos()) {
                scheduleProbe(loop, executor, elapsedNanos + delayNanos, damageListener, reloadListener);
            } else {
                LOG.error("The unreadable batches on disk {} count as lost", disk.getName());
                damageListener.run();
            }
        };
        loop.schedule(
                delayNanos,
                () -> DiskTasks.handleResult(
                        loop,
                        DiskTasks.submitTask(executor, loop, () -> isReadable(address)),
                        resultHandler,
                        reloadListener));
    }

    private boolean isReadable(long address) {
        try (DiskFile file = disk.openFile(Addresses.getSegmentPath(Addresses.getSegment(address)))) {
            format.readBatch(file, address);
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private IOException createReloadCause() {
        return new IOException("the log on disk " + disk.getName()
                + " must be loaded again, because a batch that could not be read is readable now");
    }
}
