package io.leasefs.chunkserver.store.log;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.store.log.SegmentTable.Segment;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.disk.DiskFullException;
import io.leasefs.protocol.runtime.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the segments that nothing references, and starts the checkpoints and compaction rounds that release more. It
 * repeats until no step is left, and then costs nothing until the next deletion or checkpoint.
 */
final class SpaceReclaimer {
    private static final Logger LOG = LoggerFactory.getLogger(SpaceReclaimer.class);
    private static final Duration STEP_DELAY = Duration.ofMillis(500);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(5);

    /**
     * While deletions go on, compaction waits up to this many steps: it would copy replicas that are about to be
     * deleted.
     */
    private static final int MAX_POSTPONEMENT_COUNT = 120;

    /**
     * Compaction waits up to this many steps while the defragmenter moves replicas, which empties the same segments
     * without delaying flushes.
     */
    private static final int MAX_DEFRAGMENTATION_POSTPONEMENT_COUNT = 1200;

    private final OpenLog log;
    private final Disk disk;
    private final Checkpointer checkpointer;
    private final Compactor compactor;
    private final BooleanSupplier isDefragmenting;
    private final DedicatedFiles dedicatedFiles;
    private final SegmentMarker deletedMarker;
    private EventLoop.@Nullable Timer timer;
    private boolean isStarted;
    private boolean isRunning;
    private boolean isCompacting;
    private boolean hasMissedStep;
    private boolean hasNewRequest;
    private boolean hasNewDeletion;
    private int postponementCount;

    SpaceReclaimer(
            OpenLog log,
            Checkpointer checkpointer,
            Compactor compactor,
            DedicatedFiles dedicatedFiles,
            SegmentMarker deletedMarker,
            BooleanSupplier isDefragmenting) {
        this.deletedMarker = deletedMarker;
        this.log = log;
        this.disk = log.attachedDisk().disk();
        this.checkpointer = checkpointer;
        this.compactor = compactor;
        this.dedicatedFiles = dedicatedFiles;
        this.isDefragmenting = isDefragmenting;
    }

    /** Until this call, no checkpoint is written, and no segment or orphan is deleted. */
    void start() {
        isStarted = true;
        checkpointer.start(() -> {
            dedicatedFiles.scanForOrphans(this::requestStep);
            requestStep();
        });
        requestStep();
    }

    void extractEagerly(long serialNumber) {
        if (compactor.addEagerReplica(serialNumber)) {
            hasMissedStep |= isCompacting;
            requestStep();
        }
    }

    void recordDeletion() {
        hasNewDeletion = true;
        requestStep();
    }

    void requestStep() {
        hasNewRequest = true;
        if (isStarted && !isRunning) {
            isRunning = true;
            scheduleStep(STEP_DELAY);
        }
    }

    /** A pause between two rounds would lower the rate at which a nearly full disk regains space. */
    private void startStepNow() {
        if (timer != null) {
            timer.cancel();
        } else if (isRunning) {
            hasNewRequest = true;
            return;
        }
        isRunning = true;
        scheduleStep(Duration.ZERO);
    }

    private void scheduleStep(Duration delay) {
        timer = log.loop().schedule(delay.toNanos(), () -> {
            timer = null;
            DiskTasks.handleResult(log.loop(), fetchSpaceAndRunStep(), this::finishStep, error -> {
                LOG.warn("Cannot reclaim space on disk {}: {}", disk.getName(), error.toString());
                scheduleStep(RETRY_DELAY);
            });
        });
    }

    private CompletableFuture<Boolean> fetchSpaceAndRunStep() {
        return DiskSpace.fetchSpace(log).thenCompose(this::runStep);
    }

    private void finishStep(boolean hasWorked) {
        isRunning = false;
        if (hasWorked || hasNewRequest) {
            requestStep();
        }
    }

    /** Returns whether there was anything to do. */
    private CompletableFuture<Boolean> runStep(DiskSpace space) {
        hasNewRequest = false;
        compactor.recordSpace(space);
        int activeSegment = Addresses.getSegment(log.writer().getNextAddress());
        // An active segment without payload bytes may be the spare one, which a full disk cannot replace.
        List<Segment> deadSegments = log.catalog().getSegments().listSegments().stream()
                .filter(segment -> segment.liveBytes == 0
                        && (segment.payloadBytes > 0 || segment.number != activeSegment || !space.isLow()))
                .toList();
        List<Segment> deletableSegments = deadSegments.stream()
                .filter(segment -> !checkpointer.isReplayed(segment.number))
                .filter(segment -> !checkpointer.isReplayed(segment.failedBatchSegment))
                .toList();
        if (!deletableSegments.isEmpty()) {
            return log.runActionInBackground(() -> markDeletion(deletableSegments.getLast().number))
                    .thenCompose(_ -> deleteSegments(new ArrayDeque<>(deletableSegments)))
                    .thenCompose(_ -> fetchSpaceAndRunStep());
        }
        boolean isDeleting = hasNewDeletion;
        hasNewDeletion = false;
        if (deadSegments.stream().anyMatch(segment -> segment.number != activeSegment)) {
            checkpointer.requestCheckpoint();
        } else if (!deadSegments.isEmpty()) {
            log.writer().endSegment();
            return completedFuture(true);
        }
        if (isCompacting) {
            hasMissedStep |= isDeleting;
            return completedFuture(false);
        }
        if (!dedicatedFiles.isScanComplete()) {
            return completedFuture(false);
        }
        return completedFuture(startCompaction(space, isDeleting));
    }

    /** Lets a start refuse checkpoints that damage has rolled back to before {@code segment}. Blocks. */
    private void markDeletion(int segment) throws IOException {
        try {
            deletedMarker.advanceTo(segment);
            disk.syncDirectory(Addresses.DIRECTORY);
        } catch (DiskFullException _) {
            // The deletion frees the space that the next call needs.
        }
    }

    /** One disk task per segment, so that a flush does not wait for many. */
    private CompletableFuture<Void> deleteSegments(ArrayDeque<Segment> segments) {
        if (segments.isEmpty()) {
            return completedFuture(null);
        }
        int number = segments.remove().number;
        return log.runActionInBackground(() -> disk.deleteFile(Addresses.getSegmentPath(number)))
                .thenCompose(_ -> {
                    log.catalog().getSegments().removeSegment(number);
                    return deleteSegments(segments);
                });
    }

    /** Returns whether a round is needed but has not started. */
    private boolean startCompaction(DiskSpace space, boolean isDeleting) {
        Compactor.Round round = compactor.planRound(space);
        CompletableFuture<Boolean> eagerMove =
                round.isUrgent() && !round.segments().isEmpty() ? null : compactor.extractEagerReplicas(space);
        if (eagerMove != null) {
            awaitCompaction(eagerMove);
            return false;
        }
        if (round.segments().isEmpty()) {
            return false;
        }
        if (!round.isUrgent()
                && ((isDeleting && postponementCount < MAX_POSTPONEMENT_COUNT)
                        || (isDefragmenting.getAsBoolean()
                                && postponementCount < MAX_DEFRAGMENTATION_POSTPONEMENT_COUNT))) {
            postponementCount++;
            return true;
        }
        if (round.segments().contains(Addresses.getSegment(log.writer().getNextAddress()))) {
            log.writer().endSegment();
            return true;
        }
        postponementCount = 0;
        awaitCompaction(compactor.runRound(round));
        return false;
    }

    private void awaitCompaction(CompletableFuture<Boolean> hasMadeProgress) {
        isCompacting = true;
        DiskTasks.handleResult(log.loop(), hasMadeProgress, this::finishRound, _ -> finishRound(false));
    }

    /** A round that empties no segment is not repeated before the next deletion or checkpoint. */
    private void finishRound(boolean hasMadeProgress) {
        isCompacting = false;
        if (hasMadeProgress) {
            startStepNow();
        } else if (hasMissedStep) {
            requestStep();
        }
        hasMissedStep = false;
    }
}
