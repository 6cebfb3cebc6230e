package io.leasefs.chunkserver.store.log;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.store.log.SegmentTable.Segment;
import io.leasefs.protocol.disk.Disk;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the background work of a log, one step at a time: deletes the segments that nothing references, writes
 * checkpoints and compacts. It repeats until no step is left, and then costs nothing until the next deletion.
 */
final class SpaceReclaimer {
    private static final Logger LOG = LoggerFactory.getLogger(SpaceReclaimer.class);
    private static final Duration STEP_DELAY = Duration.ofMillis(500);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(5);

    /** While deletions go on, compaction waits up to this many steps: it would copy replicas that are about to go. */
    private static final int MAX_POSTPONEMENT_COUNT = 120;

    /** The same while the defragmenter moves replicas, which empties the same segments without delaying flushes. */
    private static final int MAX_DEFRAGMENTATION_POSTPONEMENT_COUNT = 1200;

    private final OpenLog log;
    private final Disk disk;
    private final Checkpointer checkpointer;
    private final Compactor compactor;
    private final BooleanSupplier isDefragmenting;
    private boolean isRunning;
    private boolean hasNewDeletion;
    private int postponementCount;

    SpaceReclaimer(OpenLog log, Checkpointer checkpointer, Compactor compactor, BooleanSupplier isDefragmenting) {
        this.log = log;
        this.disk = log.attachedDisk().disk();
        this.checkpointer = checkpointer;
        this.compactor = compactor;
        this.isDefragmenting = isDefragmenting;
    }

    void start() {
        log.writer().setBatchListener(() -> {
            if (checkpointer.isDue()) {
                requestStep();
            }
        });
        requestStep();
    }

    void recordDeletion() {
        hasNewDeletion = true;
        requestStep();
    }

    private void requestStep() {
        if (!isRunning) {
            isRunning = true;
            scheduleStep(STEP_DELAY);
        }
    }

    private void scheduleStep(Duration delay) {
        log.loop()
                .schedule(
                        delay.toNanos(),
                        () -> DiskTasks.handleResult(log.loop(), runStep(), this::finishStep, error -> {
                            LOG.warn("Cannot reclaim space on disk {}: {}", disk.getName(), error.toString());
                            scheduleStep(RETRY_DELAY);
                        }));
    }

    private void finishStep(boolean hasWorked) {
        isRunning = false;
        if (hasWorked || hasNewDeletion) {
            requestStep();
        }
    }

    /** Returns whether there was anything to do. */
    private CompletableFuture<Boolean> runStep() {
        boolean isDeleting = hasNewDeletion;
        hasNewDeletion = false;
        int activeSegment = Addresses.getSegment(log.writer().getNextAddress());
        // A segment without payload bytes is worth no checkpoint of its own.
        List<Segment> deadSegments = log.catalog().getSegments().listSegments().stream()
                .filter(segment -> segment.liveBytes == 0
                        && (segment.payloadBytes > 0 || !checkpointer.isReplayed(segment.number)))
                .toList();
        List<Segment> deletableSegments = deadSegments.stream()
                .filter(segment -> !checkpointer.isReplayed(segment.number))
                .toList();
        if (!deletableSegments.isEmpty()) {
            return deleteSegments(deletableSegments);
        }
        if (checkpointer.isDue() || deadSegments.stream().anyMatch(segment -> segment.number != activeSegment)) {
            return checkpointer.writeCheckpoint().thenApply(_ -> true);
        }
        if (!deadSegments.isEmpty()) {
            log.writer().endSegment();
            return completedFuture(true);
        }
        return DiskSpace.fetchSpace(log).thenCompose(space -> compactSegments(space, isDeleting));
    }

    private CompletableFuture<Boolean> deleteSegments(List<Segment> segments) {
        return DiskTasks.submitAction(log.attachedDisk().backgroundExecutor(), log.loop(), () -> {
                    for (Segment segment : segments) {
                        disk.deleteFile(Addresses.getSegmentPath(segment.number));
                    }
                })
                .thenApply(_ -> {
                    segments.forEach(segment -> log.catalog().getSegments().removeSegment(segment.number));
                    return true;
                });
    }

    private CompletableFuture<Boolean> compactSegments(DiskSpace space, boolean isDeleting) {
        boolean isSpaceLow = space.isLow();
        IntSet segments = compactor.selectSegments(space.availableBytes(), isSpaceLow);
        if (segments.isEmpty()) {
            return completedFuture(false);
        }
        if ((isDeleting && !isSpaceLow && postponementCount < MAX_POSTPONEMENT_COUNT)
                || (isDefragmenting.getAsBoolean() && postponementCount < MAX_DEFRAGMENTATION_POSTPONEMENT_COUNT)) {
            postponementCount++;
            return completedFuture(true);
        }
        if (segments.contains(Addresses.getSegment(log.writer().getNextAddress()))) {
            log.writer().endSegment();
            return completedFuture(true);
        }
        postponementCount = 0;
        // A round that empties no segment is not repeated before the next deletion or checkpoint.
        return compactor
                .emptySegments(segments)
                .thenApply(_ -> log.catalog().getSegments().listSegments().stream()
                        .anyMatch(segment -> segment.liveBytes == 0 && segments.contains(segment.number)));
    }
}
