package io.leasefs.chunkserver.store.log;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.store.log.CatalogEntry.Sealed;
import io.leasefs.chunkserver.store.log.CatalogEntry.Unsealed;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongIterator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Rewrites the {@linkplain ExtentMap#findFragments fragments} of replicas as contiguous runs, so that a slow feed is not
 * read, or verified by a lease recovery, with one seek per flush. Oldest replicas first, at the pace of a {@link
 * DefragmentationPacer}. Confined to the store's loop.
 */
final class Defragmenter {
    private static final int MIN_SEALED_FRAGMENT_COUNT = 8;

    /** An open replica waits for more fragments, which fill whole runs. It is checked once per this many appends. */
    private static final int MIN_OPEN_FRAGMENT_COUNT = 96;

    /** Lets the seals of a roll-over form a group, and lets the roll-over finish first. */
    private static final Duration START_DELAY = Duration.ofSeconds(5);

    private final OpenLog log;
    private final DefragmentationPacer pacer;
    private final Runnable releaseListener;

    /** Sorted, because replicas that were created together are interleaved and can share reads. */
    private final LongAVLTreeSet pendingSerialNumbers = new LongAVLTreeSet();

    private boolean isStarted;
    private boolean isRunning;
    private boolean isMoving;

    /** {@code releaseListener} runs after each group, whose old extents are then dead. */
    Defragmenter(OpenLog log, Runnable releaseListener) {
        this.log = log;
        this.pacer = new DefragmentationPacer(log);
        this.releaseListener = releaseListener;
    }

    /** Until this call, replicas are only queued. */
    void start() {
        isStarted = true;
        scheduleStart();
    }

    /** Returns false while it has no work, or waits for free space or a lower append rate. */
    boolean isMoving() {
        return isMoving;
    }

    /** {@code entry} is the state of the replica before the append. */
    void recordAppend(Unsealed entry) {
        pacer.recordAppend();
        if (entry.extents().getCount() % MIN_OPEN_FRAGMENT_COUNT == 0) {
            addReplica(entry);
        }
    }

    /** Queues the replica if it is fragmented. */
    void addReplica(CatalogEntry entry) {
        if (isFragmented(entry)) {
            pendingSerialNumbers.add(entry.serialNumber());
            scheduleStart();
        }
    }

    /** Queues those of {@code replicas} that are fragmented, and unpacks no other. */
    void addSealedReplicas(List<SealedLogReplica> replicas) {
        var cursor = new PackedLocation.Cursor();
        for (SealedLogReplica replica : replicas) {
            if (cursor.moveTo(replica.getLocation()).getFragmentCount() >= MIN_SEALED_FRAGMENT_COUNT) {
                addReplica(replica.createEntry());
            }
        }
    }

    void removeReplica(long serialNumber) {
        pendingSerialNumbers.remove(serialNumber);
    }

    static boolean isFragmented(CatalogEntry entry) {
        return switch (entry) {
            case Sealed sealed -> !sealed.isCorrupt() && sealed.seal().getFragmentCount() >= MIN_SEALED_FRAGMENT_COUNT;
            case Unsealed unsealed -> unsealed.extents().findFragments().cardinality() >= MIN_OPEN_FRAGMENT_COUNT;
        };
    }

    private void scheduleStart() {
        if (isStarted && !isRunning && !pendingSerialNumbers.isEmpty()) {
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
        List<CatalogEntry> entries = takeGroup();
        if (entries.isEmpty()) {
            return completedFuture(false);
        }
        return new GroupMover(log, entries, extents -> extents.findFragments()::get, pacer)
                .moveReplicas()
                .thenCompose(result -> {
                    entries.stream()
                            .mapToLong(CatalogEntry::serialNumber)
                            .filter(serialNumber ->
                                    !result.finishedSerialNumbers().contains(serialNumber))
                            .forEach(pendingSerialNumbers::add);
                    releaseListener.run();
                    return result.isDiskFull() ? completedFuture(false) : pacer.waitForNextStep(0, 0);
                });
    }

    private List<CatalogEntry> takeGroup() {
        List<CatalogEntry> entries = new ArrayList<>();
        LongIterator serialNumbers = pendingSerialNumbers.iterator();
        while (serialNumbers.hasNext() && entries.size() < GroupMover.MAX_REPLICA_COUNT) {
            CatalogEntry entry = log.catalog().findEntry(serialNumbers.nextLong());
            if (entry != null && isFragmented(entry)) {
                entries.add(entry);
            }
            serialNumbers.remove();
        }
        return entries;
    }
}
