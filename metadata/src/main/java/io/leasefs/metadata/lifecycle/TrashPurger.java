package io.leasefs.metadata.lifecycle;

import com.google.common.collect.Iterables;
import io.leasefs.metadata.alert.AlertKind;
import io.leasefs.metadata.alert.Alerts;
import io.leasefs.metadata.config.TrashSettings;
import io.leasefs.metadata.namespace.HeapLimits;
import io.leasefs.metadata.namespace.MetadataState;
import io.leasefs.metadata.namespace.TrashEditor;
import io.leasefs.metadata.namespace.TrashEntry;
import io.leasefs.metadata.namespace.TrashIndex;
import io.leasefs.metadata.namespace.TrashUsage;
import io.leasefs.metadata.report.ReportTiming;
import io.leasefs.protocol.wire.ClusterStatus;
import io.leasefs.protocol.wire.TrashStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses the trash entries to purge: those whose period has ended, and, while the cluster is nearly full or the
 * trash holds too many files or takes too much heap, the oldest ones of the directory that has the most in the trash.
 */
final class TrashPurger {
    private static final Logger LOG = LoggerFactory.getLogger(TrashPurger.class);

    /** The time for chunk servers to delete evicted replicas and report their space. */
    private static final long EVICTION_INTERVAL_MILLIS = 3000;

    /** For this long after an eviction, writers wait for its space instead of failing. */
    private static final long SPACE_RETURN_MILLIS = 20_000;

    private static final long SPACE_CHECK_INTERVAL_MILLIS = 500;
    private static final long WARNING_INTERVAL_MILLIS = Duration.ofHours(1).toMillis();

    private final MetadataState state;
    private final TrashIndex trash;
    private final ReportTiming timing;
    private final HeapLimits heapLimits;
    private final TrashSettings settings;
    private final ShortageEstimator estimator;
    private long shortageBytes;
    private long nextSpaceCheckMillis;
    private long spaceReturnEndMillis;
    private long evictedEntryCount;
    private long nextWarningMillis;
    private long heapAlertEndMillis = Long.MIN_VALUE;

    TrashPurger(
            MetadataState state,
            TrashSettings settings,
            HeapLimits heapLimits,
            ShortageEstimator estimator,
            ReportTiming timing) {
        this.timing = timing;
        this.state = state;
        this.trash = state.getNamespace().getTrash();
        this.heapLimits = heapLimits;
        this.settings = settings;
        this.estimator = estimator;
    }

    /** The entries of the previous call must have been purged, or their edit must have failed. */
    List<Long> chooseEntries(long clockMillis) {
        if (trash.getBytes().getTotalWeight() == 0) {
            shortageBytes = 0;
        } else if (clockMillis >= nextSpaceCheckMillis) {
            shortageBytes = estimator.estimateShortageBytes(clockMillis);
            if (shortageBytes > 0) {
                spaceReturnEndMillis = clockMillis + SPACE_RETURN_MILLIS;
            }
            // The deletes wait for one heartbeat, and the freed space for the next.
            long evictionIntervalMillis =
                    EVICTION_INTERVAL_MILLIS + 2 * TimeUnit.NANOSECONDS.toMillis(timing.getAddedNanos());
            nextSpaceCheckMillis =
                    clockMillis + (shortageBytes > 0 ? evictionIntervalMillis : SPACE_CHECK_INTERVAL_MILLIS);
        }
        var entryIds = new ArrayList<Long>();
        for (TrashEntry entry : Iterables.limit(trash.getEntries(), TrashEditor.MAX_PURGES_PER_EDIT)) {
            if (clockMillis - entry.deletionClockMillis() <= settings.period().toMillis()) {
                break;
            }
            entryIds.add(entry.id());
            reduceShortage(entry);
        }
        if (!entryIds.isEmpty()) {
            return entryIds;
        }
        return shortageBytes > 0 ? evictForSpace(clockMillis) : evictDeletedFiles(clockMillis);
    }

    private List<Long> evictForSpace(long clockMillis) {
        return chooseEvictions(trash.getBytes(), () -> shortageBytes > 0, entry -> {
            recordEviction(clockMillis, "the cluster was nearly full");
            reduceShortage(entry);
        });
    }

    /** The largest tree is not counted, so that one mistaken {@code rm -r} of any size can be undone. */
    private List<Long> evictDeletedFiles(long clockMillis) {
        TrashUsage usage = trash.getDeletedInodes();
        long limitBytes = heapLimits.getTrashLimitBytes(state, usage);
        BooleanSupplier needsEviction =
                () -> usage.getTotalWeight() > settings.maxFileCount() || usage.getEntryHeapBytes() > limitBytes;
        if (!needsEviction.getAsBoolean()) {
            return List.of();
        }
        List<TrashEntry> exemptTrees = trash.listLargestTreeCandidates();
        exemptTrees.forEach(usage::removeEntry);
        boolean exceedsHeapLimit = usage.getEntryHeapBytes() > limitBytes;
        String cause =
                exceedsHeapLimit ? "the trash exceeded its share of the heap" : "the trash exceeded trash.max.files";
        List<Long> entryIds = chooseEvictions(usage, needsEviction, _ -> recordEviction(clockMillis, cause));
        exemptTrees.forEach(usage::addEntry);
        if (exceedsHeapLimit && !entryIds.isEmpty()) {
            heapAlertEndMillis = clockMillis + WARNING_INTERVAL_MILLIS;
        }
        return entryIds;
    }

    /** Each choice sees {@code usage} without the earlier ones, and the call leaves it unchanged. */
    private List<Long> chooseEvictions(TrashUsage usage, BooleanSupplier needsEviction, Consumer<TrashEntry> listener) {
        var entries = new ArrayList<TrashEntry>();
        while (entries.size() < TrashEditor.MAX_PURGES_PER_EDIT && needsEviction.getAsBoolean()) {
            TrashEntry entry = trash.findEntry(usage.findEntryIdToEvict());
            if (entry == null) {
                break;
            }
            usage.removeEntry(entry);
            entries.add(entry);
            listener.accept(entry);
        }
        entries.forEach(usage::addEntry);
        return entries.stream().map(TrashEntry::id).toList();
    }

    /** An entry whose size is not measured yet may cover the whole deficit. */
    private void reduceShortage(TrashEntry entry) {
        shortageBytes = entry.size().getIsLowerBound()
                ? 0
                : Math.max(0, shortageBytes - entry.size().getByteCount());
    }

    boolean isSpaceReturning(long clockMillis) {
        return clockMillis < spaceReturnEndMillis;
    }

    void describeTrash(ClusterStatus.Builder status, long clockMillis) {
        if (clockMillis < heapAlertEndMillis) {
            status.addAlerts(Alerts.createAlert(
                    AlertKind.TRASH_HEAP_FULL,
                    "Deleted files were purged early in the last hour, because the trash has used its share of the metadata leader's heap.",
                    "Give every metadata server a larger heap, or shorten trash.period."));
        }
        status.setTrash(TrashStatus.newBuilder()
                .setEntryCount(trash.getEntries().size())
                .setFileCount(trash.getFileCount())
                .setByteCount(trash.getByteCount())
                .setPeriodMillis(settings.period().toMillis())
                .setEvictedEntryCount(evictedEntryCount));
    }

    private void recordEviction(long clockMillis, String cause) {
        if (clockMillis >= nextWarningMillis) {
            LOG.warn("Purging trash entries early, because {}", cause);
            nextWarningMillis = clockMillis + WARNING_INTERVAL_MILLIS;
        }
        evictedEntryCount++;
    }
}
