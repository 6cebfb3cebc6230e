package io.leasefs.metadata.lifecycle;

import com.google.common.collect.Iterables;
import io.leasefs.metadata.config.TrashSettings;
import io.leasefs.metadata.namespace.TrashEditor;
import io.leasefs.metadata.namespace.TrashEntry;
import io.leasefs.metadata.namespace.TrashIndex;
import io.leasefs.protocol.wire.ClusterStatus;
import io.leasefs.protocol.wire.TrashStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses the trash entries to purge, the oldest first: those whose period has ended, and those that are evicted
 * because the cluster is nearly full or the trash holds too many files.
 */
final class TrashPurger {
    private static final Logger LOG = LoggerFactory.getLogger(TrashPurger.class);

    /** The time for chunk servers to delete evicted replicas and report their space. */
    private static final long EVICTION_INTERVAL_MILLIS = 3000;

    /** For this long after an eviction, writers wait for its space instead of failing. */
    private static final long SPACE_RETURN_MILLIS = 20_000;

    private static final long SPACE_CHECK_INTERVAL_MILLIS = 500;
    private static final long WARNING_INTERVAL_MILLIS = Duration.ofHours(1).toMillis();

    private final TrashIndex trash;
    private final TrashSettings settings;
    private final ShortageEstimator estimator;
    private long shortageBytes;
    private long nextSpaceCheckMillis;
    private long spaceReturnEndMillis;
    private long evictedEntryCount;
    private long nextWarningMillis;

    TrashPurger(TrashIndex trash, TrashSettings settings, ShortageEstimator estimator) {
        this.trash = trash;
        this.settings = settings;
        this.estimator = estimator;
    }

    /** The entries of the previous call must have been purged, or their edit must have failed. */
    List<Long> chooseEntries(long clockMillis) {
        if (trash.getEntries().isEmpty()) {
            shortageBytes = 0;
            return List.of();
        }
        if (clockMillis >= nextSpaceCheckMillis) {
            shortageBytes = estimator.estimateShortageBytes(clockMillis);
            if (shortageBytes > 0) {
                spaceReturnEndMillis = clockMillis + SPACE_RETURN_MILLIS;
            }
            nextSpaceCheckMillis =
                    clockMillis + (shortageBytes > 0 ? EVICTION_INTERVAL_MILLIS : SPACE_CHECK_INTERVAL_MILLIS);
        }
        var entryIds = new ArrayList<Long>();
        long newerInodeCount = trash.getInodeCount();
        for (TrashEntry entry : Iterables.limit(trash.getEntries(), TrashEditor.MAX_PURGES_PER_EDIT)) {
            newerInodeCount -= entry.size().getInodeCount();
            if (clockMillis - entry.deletionClockMillis() <= settings.period().toMillis()) {
                if (shortageBytes > 0) {
                    recordEviction(clockMillis, "the cluster was nearly full");
                } else if (newerInodeCount > settings.maxFileCount()) {
                    recordEviction(clockMillis, "the trash exceeded trash.max.files");
                } else {
                    break;
                }
            }
            entryIds.add(entry.id());
            // An entry of unknown size may be enough.
            shortageBytes = entry.size().getIsLowerBound()
                    ? 0
                    : Math.max(0, shortageBytes - entry.size().getByteCount());
        }
        return entryIds;
    }

    boolean isSpaceReturning(long clockMillis) {
        return clockMillis < spaceReturnEndMillis;
    }

    void describeTrash(ClusterStatus.Builder status) {
        status.setTrash(TrashStatus.newBuilder()
                .setEntryCount(trash.getEntries().size())
                .setFileCount(trash.getFileCount())
                .setByteCount(trash.getByteCount())
                .setPeriodMillis(settings.period().toMillis())
                .setEvictedEntryCount(evictedEntryCount));
    }

    private void recordEviction(long clockMillis, String cause) {
        if (clockMillis >= nextWarningMillis) {
            LOG.warn("Purging the oldest trash entries early, because {}", cause);
        }
        evictedEntryCount++;
        nextWarningMillis = clockMillis + WARNING_INTERVAL_MILLIS;
    }
}
