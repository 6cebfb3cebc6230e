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
import io.leasefs.protocol.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/** Logs which open files have been flushed, as heartbeats report it, in one edit per interval for all {@link GrowingFiles}. */
public final class GrowthRecorder {
    private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** Bounds the size of an edit. The remaining files follow in the next one, without the interval. */
    private static final int MAX_CHANGE_COUNT = 10_000;

    private final EventLoop loop;
    private final MetadataState state;
    private final FlushTracker flushes;
    private final EditBatcher editBatcher;
    private long nextScanNanoTime;

    /** The log has every flush that was reported before this time. */
    private long loggedNanoTime;

    private boolean hasLogged;
    private boolean isEditInFlight;

    public GrowthRecorder(EventLoop loop, MetadataState state, FlushTracker flushes, EditBatcher editBatcher) {
        this.loop = loop;
        this.state = state;
        this.flushes = flushes;
        this.editBatcher = editBatcher;
        nextScanNanoTime = loop.getNanoTime() + INTERVAL_NANOS;
    }

    public void runPeriodicWork() {
        long nanoTime = loop.getNanoTime();
        if (isEditInFlight || nanoTime - nextScanNanoTime < 0 || state.getLogFormatVersion() < LogFormat.VERSION_8) {
            return;
        }
        RecordGrowth.Builder growth = RecordGrowth.newBuilder();
        boolean hasGrowth = false;
        int changeCount = 0;
        for (long fileId : state.getOpenFiles().listAllFileIds()) {
            boolean hasGrown = hasGrown(fileId, nanoTime);
            hasGrowth |= hasGrown;
            if (hasGrown != state.getGrowingFiles().isGrowing(fileId) && ++changeCount <= MAX_CHANGE_COUNT) {
                if (hasGrown) {
                    growth.addStartedFileIds(fileId);
                } else {
                    growth.addStoppedFileIds(fileId);
                }
            }
        }
        boolean isComplete = changeCount <= MAX_CHANGE_COUNT;
        nextScanNanoTime = isComplete ? nanoTime + INTERVAL_NANOS : nanoTime;
        if (hasGrowth || changeCount > 0) {
            isEditInFlight = true;
            editBatcher.proposeEdit(Edit.newBuilder().setRecordGrowth(growth).build(), response -> {
                isEditInFlight = false;
                if (isComplete && !response.hasFailure()) {
                    loggedNanoTime = nanoTime;
                    hasLogged = true;
                }
            });
        }
    }

    /** A new leader does not know which flushes its predecessor has logged, and so compares their times with the file's. */
    private boolean hasGrown(long fileId, long nanoTime) {
        History history = flushes.findHistory(fileId);
        if (history == null || history.isLowerBound()) {
            return false;
        }
        long flushNanoTime = history.last().nanoTime();
        if (hasLogged) {
            return flushNanoTime - loggedNanoTime >= 0;
        }
        long flushTimeMillis = loop.getWallClockMillis() - TimeUnit.NANOSECONDS.toMillis(nanoTime - flushNanoTime);
        return flushTimeMillis
                > state.getGrowingFiles()
                        .getModificationTimeMillis(
                                requireNonNull(state.getNamespace().findFile(fileId)));
    }
}
