package io.leasefs.chunkserver.store.log;

import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.store.log.ReplicaMover.ExtentSelector;
import io.leasefs.protocol.disk.DiskFullException;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Moves extents of several replicas in one {@link ExtentSweep}. It runs one step at a time: a read, or a write, of
 * about {@link ReplicaMover#STEP_BYTES}. A replica that fails is skipped, and a full disk ends the move. Used once.
 */
final class GroupMover {
    /** Each replica of a group buffers one run. */
    static final int MAX_REPLICA_COUNT = 32;

    /** Bounds the heap of a group. Beyond it, the longest run is written before it is complete. */
    private static final int MAX_BUFFERED_BYTES = 8 << 20;

    private static final Logger LOG = LoggerFactory.getLogger(GroupMover.class);

    /** Decides when the next step starts. */
    interface StepPacer {
        /** Follows each step. Never fails; a result of false ends the move, which keeps the runs that it has written. */
        CompletableFuture<Boolean> waitForNextStep(int byteCount, long stepNanos);
    }

    /** The {@code finishedSerialNumbers} are those of the replicas that were moved completely, or cannot be moved. */
    record Result(LongList finishedSerialNumbers, boolean isDiskFull) {}

    private final OpenLog log;
    private final ExtentSelector selector;
    private final StepPacer pacer;
    private final ExtentSweep sweep;
    private final ArrayDeque<CatalogEntry> unloadedEntries;
    private final List<ReplicaMover> movers = new ArrayList<>();
    private final List<CompletableFuture<?>> commits = new ArrayList<>();
    private final LongList finishedSerialNumbers = new LongArrayList();
    private final CompletableFuture<Result> result = new CompletableFuture<>();
    private boolean isDiskFull;

    GroupMover(OpenLog log, List<CatalogEntry> entries, ExtentSelector selector, StepPacer pacer) {
        this.log = log;
        this.selector = selector;
        this.pacer = pacer;
        this.sweep = new ExtentSweep(log.attachedDisk().disk(), ReplicaMover.STEP_BYTES);
        this.unloadedEntries = new ArrayDeque<>(entries);
    }

    /** Never fails. */
    CompletableFuture<Result> moveReplicas() {
        continueMove(true);
        return result;
    }

    private void continueMove(boolean shouldContinue) {
        for (ReplicaMover mover : List.copyOf(movers)) {
            if (!shouldContinue || mover.isObsolete()) {
                finishMover(mover);
            }
        }
        if (!shouldContinue || (movers.isEmpty() && unloadedEntries.isEmpty())) {
            DiskTasks.handleCompletion(
                    log.loop(),
                    CompletableFuture.allOf(commits.toArray(CompletableFuture[]::new)),
                    () -> result.complete(new Result(finishedSerialNumbers, isDiskFull)));
            return;
        }
        long startNanos = log.loop().getNanoTime();
        CompletableFuture<Boolean> pause = runStep()
                .thenCompose(
                        byteCount -> pacer.waitForNextStep(byteCount, log.loop().getNanoTime() - startNanos));
        DiskTasks.handleCompletion(log.loop(), pause, () -> continueMove(pause.join() && !isDiskFull));
    }

    /** Returns the number of bytes transferred. Never fails. */
    private CompletableFuture<Integer> runStep() {
        if (!unloadedEntries.isEmpty()) {
            return loadMover(unloadedEntries.remove());
        }
        if (movers.stream().anyMatch(ReplicaMover::isRunComplete)) {
            return writeRuns();
        }
        if (movers.stream().mapToLong(ReplicaMover::getRunLength).sum() >= MAX_BUFFERED_BYTES) {
            ReplicaMover mover = Collections.max(movers, Comparator.comparingInt(ReplicaMover::getRunLength));
            int byteCount = mover.getRunLength();
            return writeRun(mover).thenApply(_ -> byteCount);
        }
        return log.runInBackground(sweep::readNextRange);
    }

    private CompletableFuture<Integer> loadMover(CatalogEntry entry) {
        return log.runInBackground(() -> new ReplicaMover(log, entry, selector)).handle((mover, error) -> {
            if (error == null) {
                movers.add(mover);
                sweep.addConsumer(mover.getSelectedExtents(), mover);
            } else if (entry.equals(log.catalog().findEntry(entry.serialNumber()))) {
                recordFailure(entry.serialNumber(), error);
            }
            return 0;
        });
    }

    private CompletableFuture<Integer> writeRuns() {
        List<CompletableFuture<?>> writes = new ArrayList<>();
        int byteCount = 0;
        for (ReplicaMover mover : List.copyOf(movers)) {
            if (mover.isRunComplete() && byteCount < ReplicaMover.STEP_BYTES) {
                byteCount += mover.getRunLength();
                writes.add(writeRun(mover));
            }
        }
        int writtenBytes = byteCount;
        return CompletableFuture.allOf(writes.toArray(CompletableFuture[]::new)).thenApply(_ -> writtenBytes);
    }

    private CompletableFuture<?> writeRun(ReplicaMover mover) {
        return catchFailure(mover, mover.writeRun()).thenAccept(isWritten -> {
            if (isWritten && mover.hasReadAllExtents() && !mover.isObsolete()) {
                finishedSerialNumbers.add(mover.getSerialNumber());
            }
            if (!isWritten || mover.hasReadAllExtents()) {
                finishMover(mover);
            }
        });
    }

    private void finishMover(ReplicaMover mover) {
        movers.remove(mover);
        sweep.removeConsumer(mover);
        commits.add(catchFailure(mover, mover.finishMove()));
    }

    /** Returns whether {@code operation} succeeded. */
    private CompletableFuture<Boolean> catchFailure(ReplicaMover mover, CompletableFuture<?> operation) {
        return operation.handle((_, error) -> {
            if (error != null && !mover.isObsolete()) {
                recordFailure(mover.getSerialNumber(), error);
            }
            return error == null;
        });
    }

    private void recordFailure(long serialNumber, Throwable failure) {
        IOException error = DiskTasks.unwrapIoException(failure);
        // The other mover may have emptied a segment of an open replica. Any read reports one that is really missing.
        LOG.atLevel(error instanceof NoSuchFileException ? Level.DEBUG : Level.WARN)
                .log(
                        "Cannot move a replica on disk {}: {}",
                        log.attachedDisk().disk().getName(),
                        error.toString());
        if (error instanceof DiskFullException) {
            isDiskFull = true;
        } else {
            finishedSerialNumbers.add(serialNumber);
        }
    }
}
