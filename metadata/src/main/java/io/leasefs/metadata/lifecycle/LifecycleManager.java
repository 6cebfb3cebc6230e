package io.leasefs.metadata.lifecycle;

import io.leasefs.metadata.alert.AlertKind;
import io.leasefs.metadata.alert.Alerts;
import io.leasefs.metadata.config.MetadataSettings;
import io.leasefs.metadata.config.TrashSettings;
import io.leasefs.metadata.namespace.HeapLimits;
import io.leasefs.metadata.namespace.MetadataState;
import io.leasefs.metadata.namespace.Namespace;
import io.leasefs.metadata.namespace.Retention;
import io.leasefs.metadata.namespace.TrashEditor;
import io.leasefs.metadata.namespace.TrashEntry;
import io.leasefs.metadata.namespace.TrashIndex;
import io.leasefs.metadata.namespace.TreeMeasurement;
import io.leasefs.metadata.report.ReportTiming;
import io.leasefs.metadata.storage.ClusterSpace;
import io.leasefs.metadata.storage.LeaderContext;
import io.leasefs.metadata.wire.Edit;
import io.leasefs.metadata.wire.InodeIds;
import io.leasefs.metadata.wire.SetTrashEntrySize;
import io.leasefs.metadata.wire.TreeSize;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ClusterStatus;
import io.leasefs.protocol.wire.ListTrash;
import io.leasefs.protocol.wire.RetentionStatus;
import io.leasefs.protocol.wire.TrashPage;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The leader's tasks for retention and the trash. Each runs in bounded steps, with at most one edit in flight. */
public final class LifecycleManager {
    /** A failover loses the time since the last entry, so an idle leader logs the expiry clock this often. */
    private static final long CLOCK_LOG_INTERVAL_MILLIS = 60_000;

    private static final int MEASUREMENT_STEPS_PER_TICK = 2048;

    private final LeaderContext context;
    private final MetadataState state;
    private final Namespace namespace;
    private final Retention retention;
    private final TrashSettings settings;
    private final HeapLimits heapLimits;
    private final ExpiryClock clock;
    private final RetentionScanner scanner;
    private final TrashPurger purger;
    private final Set<Edit.OperationCase> editsInFlight = EnumSet.noneOf(Edit.OperationCase.class);
    private @Nullable TreeMeasurement measurement;
    private long measuredEntryId;

    public LifecycleManager(
            LeaderContext context,
            MetadataState state,
            MetadataSettings settings,
            HeapLimits heapLimits,
            ExpiryClock clock,
            Supplier<@Nullable ClusterSpace> spaceSupplier) {
        this.context = context;
        this.state = state;
        this.namespace = state.getNamespace();
        this.retention = state.getRetention();
        this.settings = settings.trash();
        this.heapLimits = heapLimits;
        this.clock = clock;
        scanner = new RetentionScanner(namespace);
        purger = new TrashPurger(
                state,
                settings.trash(),
                heapLimits,
                new ShortageEstimator(spaceSupplier, settings.chunkSizeBytes()),
                new ReportTiming(state, settings));
    }

    /** Runs at each tick of the lease clock, while the leader serves clients. */
    public void runPeriodicWork() {
        if (!state.getMaintenance().getIsExpirySuspended()) {
            purgeEntries();
            expireFiles();
            expireUploads();
        }
        measureEntry();
        logClock();
    }

    /** Returns whether a full cluster is about to get space from the trash. */
    public boolean canFreeSpace() {
        return purger.isSpaceReturning(clock.getMillis())
                || (namespace.getTrash().getBytes().getTotalWeight() > 0
                        && !state.getMaintenance().getIsExpirySuspended());
    }

    public TrashPage listTrash(ListTrash request) throws LeaseFsException {
        return TrashPages.buildPage(
                namespace, request, clock.getMillis() - settings.period().toMillis());
    }

    public RetentionStatus describeRetention(String path) throws LeaseFsException {
        return retention.describeRetention(FilePath.parse(path), clock.getMillis());
    }

    /** Sets {@code trash} and {@code quotas}, and adds {@code alerts}. */
    public void describeLifecycle(ClusterStatus.Builder status) {
        purger.describeTrash(status, clock.getMillis());
        List<String> fullPaths = namespace.getQuotas().describeQuotas(status);
        if (!fullPaths.isEmpty()) {
            status.addAlerts(
                    Alerts.createAlert(
                            AlertKind.QUOTA_REACHED,
                            "%s%s reached a quota, so new files and bulk writes are refused there. Recordings continue."
                                    .formatted(
                                            fullPaths.getFirst(),
                                            fullPaths.size() > 1 ? " and other directories have" : " has"),
                            "Delete files there, or raise the limit with `leasefs quota set`. `leasefs quota ls` shows the usage."));
        }
        String delayedPath = scanner.findDelayedDirectory();
        if (delayedPath != null) {
            status.addAlerts(
                    Alerts.createAlert(
                            AlertKind.RETENTION_DELAYED,
                            "Expired files in %s are kept, because that directory has used its share of trash.max.files, or the trash its share of the heap."
                                    .formatted(delayedPath),
                            "Check the retention periods. Then run `leasefs trash empty`, shorten trash.period, or raise trash.max.files or the metadata servers' heaps."));
        }
    }

    /** A file's age counts before it gets a retention period, too. */
    private void logClock() {
        if (clock.getMillis() - namespace.getExpiryClockMillis() > CLOCK_LOG_INTERVAL_MILLIS
                && (namespace.getFileCount() > 0
                        || !namespace.getTrash().getEntries().isEmpty())
                && !editsInFlight.contains(Edit.OperationCase.PURGE_TRASH_ENTRIES)) {
            proposeEdit(Edit.newBuilder().setPurgeTrashEntries(InodeIds.getDefaultInstance()), () -> {});
        }
    }

    private void purgeEntries() {
        if (editsInFlight.contains(Edit.OperationCase.PURGE_TRASH_ENTRIES)) {
            return;
        }
        List<Long> entryIds = purger.chooseEntries(clock.getMillis());
        if (!entryIds.isEmpty()) {
            // After a full batch the next one starts at once, so that purges keep up with deletes.
            proposeEdit(
                    Edit.newBuilder().setPurgeTrashEntries(InodeIds.newBuilder().addAllIds(entryIds)),
                    entryIds.size() == TrashEditor.MAX_PURGES_PER_EDIT ? this::purgeEntries : () -> {});
        }
    }

    private void expireFiles() {
        if (editsInFlight.contains(Edit.OperationCase.EXPIRE_FILES)) {
            return;
        }
        List<Long> fileIds;
        long maxHeapBytes =
                heapLimits.getTrashLimitBytes(state, namespace.getTrash().getExpiredFiles());
        try (var budget = new ExpiryBudget(namespace, settings.maxFileCount(), maxHeapBytes)) {
            fileIds = scanner.findExpiredFiles(clock.getMillis(), budget);
        }
        if (!fileIds.isEmpty()) {
            proposeEdit(Edit.newBuilder().setExpireFiles(InodeIds.newBuilder().addAllIds(fileIds)), () -> {});
        }
    }

    private void expireUploads() {
        long clockMillis = clock.getMillis() - settings.multipartTimeout().toMillis();
        if (namespace.getMultipartUploads().hasUploadIdleSince(clockMillis)
                && !editsInFlight.contains(Edit.OperationCase.EXPIRE_UPLOADS_BEFORE_CLOCK_MILLIS)) {
            proposeEdit(Edit.newBuilder().setExpireUploadsBeforeClockMillis(clockMillis), () -> {});
        }
    }

    private void measureEntry() {
        if (editsInFlight.contains(Edit.OperationCase.SET_TRASH_ENTRY_SIZE)) {
            return;
        }
        TrashIndex trash = namespace.getTrash();
        TrashEntry entry = trash.findEntry(measuredEntryId);
        if (measurement == null || entry == null) {
            entry = trash.findUnmeasuredEntry(measuredEntryId);
            if (entry == null) {
                return;
            }
            measuredEntryId = entry.id();
            measurement = new TreeMeasurement(namespace, namespace.getInode(entry.contentId()));
        }
        measurement.measureInodes(MEASUREMENT_STEPS_PER_TICK);
        if (measurement.isFinished()) {
            TreeSize size = measurement.getSize();
            measurement = null;
            if (!size.equals(entry.size())) {
                proposeEdit(
                        Edit.newBuilder()
                                .setSetTrashEntrySize(SetTrashEntrySize.newBuilder()
                                        .setEntryId(entry.id())
                                        .setSize(size)),
                        () -> {});
            }
        }
    }

    private void proposeEdit(Edit.Builder edit, Runnable onSuccess) {
        editsInFlight.add(edit.getOperationCase());
        context.proposeEdit(edit.build(), response -> {
            editsInFlight.remove(edit.getOperationCase());
            if (!response.hasFailure()) {
                onSuccess.run();
            }
        });
    }
}
