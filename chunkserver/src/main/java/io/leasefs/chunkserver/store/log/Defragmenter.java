package io.leasefs.chunkserver.store.log;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.store.log.CatalogEntry.Sealed;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongIterator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Rewrites the {@linkplain ExtentMap#isFragment fragments} of sealed replicas as contiguous runs, so that a slow feed
 * is not read with one seek per flush. Oldest replicas first, at the pace of a {@link DefragmentationPacer}. Confined
 * to the store's loop.
 */
final class Defragmenter {
    private static final int MIN_FRAGMENT_COUNT = 8;

    /** Lets the seals of a roll-over form a group, and lets the roll-over finish first. */
    private static final Duration START_DELAY = Duration.ofSeconds(5);

    private final OpenLog log;
    private final DefragmentationPacer pacer;
    private final Runnable releaseListener;

    /** Sorted, because replicas that were created together are interleaved and can share reads. */
    private final LongAVLTreeSet pendingSerialNumbers = new LongAVLTreeSet();

    private boolean isRunning;
    private boolean isMoving;

    /** {@code releaseListener} runs after each group, whose old extents are then dead. */
    Defragmenter(OpenLog log, Runnable releaseListener) {
        this.log = log;
        this.pacer = new DefragmentationPacer(log);
        this.releaseListener = releaseListener;
    }

    /** Returns false while it has no work, or waits for free space or a lower append rate. */
    boolean isMoving() {
        return isMoving;
    }

    void recordAppend() {
        pacer.recordAppend();
    }

    /** Queues the replica if it is fragmented. */
    void addReplica(CatalogEntry entry) {
        if (isFragmented(entry)) {
            pendingSerialNumbers.add(entry.serialNumber());
            scheduleStart();
        }
    }

    void removeReplica(long serialNumber) {
        pendingSerialNumbers.remove(serialNumber);
    }

    private static boolean isFragmented(CatalogEntry entry) {
        return entry instanceof Sealed sealed
                && !sealed.isCorrupt()
                && sealed.seal().getFragmentCount() >= MIN_FRAGMENT_COUNT;
    }

    private void scheduleStart() {
        if (!isRunning && !pendingSerialNumbers.isEmpty()) {
            isRunning = true;
            continueAfter(pacer.waitForStart(START_DELAY));
        }
    }

    private void continueAfter(CompletableFuture<Boolean> canContinue) {
        DiskTasks.handleCompletion(log.loop(), canContinue, () -> {
            isMoving = canContinue.join();
            if (isMoving) {
                continueAfter(defragmentGroup());
            } else {
                isRunning = false;
                scheduleStart();
            }
        });
    }

    /** Returns whether the next group may follow at once. */
    private CompletableFuture<Boolean> defragmentGroup() {
        List<CatalogEntry> entries = selectGroup();
        if (entries.isEmpty()) {
            return completedFuture(false);
        }
        return new GroupMover(log, entries, ExtentMap::isFragment, pacer)
                .moveReplicas()
                .thenCompose(result -> {
                    result.finishedSerialNumbers().forEach(this::removeReplica);
                    releaseListener.run();
                    return result.isDiskFull() ? completedFuture(false) : pacer.waitForNextStep(0, 0);
                });
    }

    private List<CatalogEntry> selectGroup() {
        List<CatalogEntry> entries = new ArrayList<>();
        LongIterator serialNumbers = pendingSerialNumbers.iterator();
        while (serialNumbers.hasNext() && entries.size() < GroupMover.MAX_REPLICA_COUNT) {
            CatalogEntry entry = log.catalog().findEntry(serialNumbers.nextLong());
            if (entry != null && isFragmented(entry)) {
                entries.add(entry);
            } else {
                serialNumbers.remove();
            }
        }
        return entries;
    }
}
