package io.leasefs.metadata.lifecycle;

import static java.util.Objects.requireNonNull;

import io.leasefs.metadata.log.EditBatcher;
import io.leasefs.metadata.namespace.GrowingFiles;
import io.leasefs.metadata.namespace.LogFormat;
import io.leasefs.metadata.namespace.MetadataState;
import io.leasefs.metadata.report.FlushTracker;
import io.leasefs.metadata.report.FlushTracker.History;
import io.leasefs.metadata.wire.Edit;
import io.leasefs.metadata.wire.RecordGrowth;
import io.leasefs.metadata.work.PacedWork;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.MetadataResponse;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.concurrent.TimeUnit;

/** Logs which open files have been flushed, as heartbeats report it, in one edit per interval for all {@link GrowingFiles}. */
public final class GrowthRecorder {
    private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** Bounds the time to apply an edit. The scan continues once that edit is applied. */
    private static final int MAX_CHANGE_COUNT = 1000;

    private final EventLoop loop;
    private final MetadataState state;
    private final FlushTracker flushes;
    private final EditBatcher editBatcher;
    private final PacedWork fileVisits;
    private RecordGrowth.Builder changes = RecordGrowth.newBuilder();
    private long[] fileIds = LongArrays.EMPTY_ARRAY;
    private int visitedCount;
    private boolean hasGrowth;
    private long scanStartNanoTime;
    private long nextScanNanoTime;

    /** The log has every flush that was reported before this time. */
    private long loggedNanoTime;

    private boolean hasLogged;
    private boolean isScanning;

    public GrowthRecorder(EventLoop loop, MetadataState state, FlushTracker flushes, EditBatcher editBatcher) {
        this.loop = loop;
        this.state = state;
        this.flushes = flushes;
        this.editBatcher = editBatcher;
        fileVisits = new PacedWork(loop, this::visitFiles);
        nextScanNanoTime = loop.getNanoTime() + INTERVAL_NANOS;
    }

    public void runPeriodicWork() {
        long nanoTime = loop.getNanoTime();
        if (isScanning || nanoTime - nextScanNanoTime < 0 || state.getLogFormatVersion() < LogFormat.VERSION_8) {
            return;
        }
        isScanning = true;
        scanStartNanoTime = nanoTime;
        // A file would otherwise seem to stop growing between two heartbeats.
        nextScanNanoTime = nanoTime + INTERVAL_NANOS + flushes.getAddedDelayNanos();
        fileIds = state.getOpenFiles().listAllFileIds();
        visitedCount = 0;
        hasGrowth = false;
        fileVisits.handleItems(Integer.MAX_VALUE);
    }

    public void close() {
        fileVisits.cancelItems();
    }

    /** Returns false once it has proposed an edit or ended the scan. */
    private boolean visitFiles(int fileCount) {
        for (int count = 0; count < fileCount && visitedCount < fileIds.length; count++) {
            long fileId = fileIds[visitedCount++];
            boolean hasGrown = hasGrown(fileId);
            hasGrowth |= hasGrown;
            if (hasGrown && !state.getGrowingFiles().isGrowing(fileId)) {
                changes.addStartedFileIds(fileId);
            } else if (!hasGrown && state.getGrowingFiles().isGrowing(fileId)) {
                changes.addStoppedFileIds(fileId);
            }
        }
        int changeCount = changes.getStartedFileIdsCount() + changes.getStoppedFileIdsCount();
        if (visitedCount < fileIds.length && changeCount < MAX_CHANGE_COUNT) {
            return true;
        }
        if (hasGrowth || changeCount > 0) {
            editBatcher.proposeEdit(Edit.newBuilder().setRecordGrowth(changes).build(), this::continueScan);
            changes = RecordGrowth.newBuilder();
        } else {
            isScanning = false;
        }
        return false;
    }

    private void continueScan(MetadataResponse response) {
        if (response.hasFailure()) {
            isScanning = false;
        } else if (visitedCount < fileIds.length) {
            fileVisits.handleItems(Integer.MAX_VALUE);
        } else {
            isScanning = false;
            loggedNanoTime = scanStartNanoTime;
            hasLogged = true;
        }
    }

    /** A new leader does not know which flushes its predecessor has logged, and so compares their times with the file's. */
    private boolean hasGrown(long fileId) {
        History history = flushes.findHistory(fileId);
        if (history == null || history.isLowerBound()) {
            return false;
        }
        long flushNanoTime = history.last().nanoTime();
        if (hasLogged) {
            return flushNanoTime - loggedNanoTime >= 0;
        }
        long flushTimeMillis =
                loop.getWallClockMillis() - TimeUnit.NANOSECONDS.toMillis(loop.getNanoTime() - flushNanoTime);
        return flushTimeMillis
                > state.getGrowingFiles()
                        .getModificationTimeMillis(
                                requireNonNull(state.getNamespace().findFile(fileId)));
    }
}
