package io.leasefs.benchmarks.aging;

import com.google.common.collect.Iterables;
import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.store.SealedReplica;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Deletes sealed replicas in a {@link DeletionPattern}, so that about {@code targetBytes} stay live. */
final class ModelledRetention {
    private static final int MIXED_GROUP_SIZE = 5;
    private static final double SHORT_UNIT_COUNT = 7;
    private static final double LONG_UNIT_COUNT = 90;
    private static final double MEAN_UNIT_COUNT =
            ((MIXED_GROUP_SIZE - 1) * SHORT_UNIT_COUNT + LONG_UNIT_COUNT) / MIXED_GROUP_SIZE;

    /** A chunk expires with its file, which was closed up to an hour later. The mean lifetime is 24 days. */
    private static final double FILE_DURATION_FRACTION = 1.0 / (24 * 24);

    /** This factor is below 1, so that the live bytes reach their target within 3 fills. */
    private static final double RANDOM_RATE_FACTOR = 0.95;

    private static final int ORDERED_FILL_COUNT = 3;

    record LiveReplica(SealedReplica replica, long lengthBytes) {}

    private final SimulatedLoop loop;
    private final DeletionPattern pattern;
    private final long targetBytes;
    private final List<LiveReplica> randomCandidates = new ArrayList<>();
    private final Set<LiveReplica> liveReplicas = new LinkedHashSet<>();
    private double dueBytes;
    private long addedBytes;
    private long liveBytes;
    private long replicaCount;
    private int longLivedIndex;

    ModelledRetention(SimulatedLoop loop, DeletionPattern pattern, long targetBytes) {
        this.loop = loop;
        this.pattern = pattern;
        this.targetBytes = targetBytes;
    }

    long getLiveBytes() {
        return liveBytes;
    }

    boolean isLive(LiveReplica live) {
        return liveReplicas.contains(live);
    }

    /** Returns a random live replica, or null if there is none. */
    @Nullable
    LiveReplica drawReplica() {
        return liveReplicas.isEmpty()
                ? null
                : Iterables.get(liveReplicas, loop.getRandom().nextInt(liveReplicas.size()));
    }

    void addReplica(SealedReplica replica, long lengthBytes) {
        liveBytes += lengthBytes;
        var live = new LiveReplica(replica, lengthBytes);
        liveReplicas.add(live);
        switch (pattern) {
            case UNIFORM -> scheduleDeletion(live, 1);
            case MIXED -> scheduleDeletion(live, drawUnitCount() / MEAN_UNIT_COUNT);
            case RANDOM -> deleteRandomReplicas(live, lengthBytes * RANDOM_RATE_FACTOR * liveBytes / targetBytes);
            case SUDDEN -> deleteRandomReplicas(live, 0);
            case SHIFTING -> {
                addedBytes += lengthBytes;
                while (addedBytes < ORDERED_FILL_COUNT * targetBytes && liveBytes > targetBytes) {
                    deleteReplica(randomCandidates.removeFirst());
                }
                deleteRandomReplicas(live, 0);
            }
        }
    }

    private void deleteRandomReplicas(LiveReplica newReplica, double byteCount) {
        randomCandidates.add(newReplica);
        dueBytes += byteCount;
        while ((dueBytes > 0 || liveBytes > targetBytes) && !randomCandidates.isEmpty()) {
            int index = loop.getRandom().nextInt(randomCandidates.size());
            Collections.swap(randomCandidates, index, randomCandidates.size() - 1);
            dueBytes -= randomCandidates.getLast().lengthBytes();
            deleteReplica(randomCandidates.removeLast());
        }
    }

    /** Independent draws would make the live share of a small disk vary far more than that of a real one. */
    private double drawUnitCount() {
        int index = (int) (replicaCount++ % MIXED_GROUP_SIZE);
        if (index == 0) {
            longLivedIndex = loop.getRandom().nextInt(MIXED_GROUP_SIZE);
        }
        return index == longLivedIndex ? LONG_UNIT_COUNT : SHORT_UNIT_COUNT;
    }

    private void scheduleDeletion(LiveReplica live, double lifetimeFactor) {
        double jitter = loop.getRandom().nextDouble(-0.5, 0.5) * FILE_DURATION_FRACTION;
        double lifetimeSeconds = (lifetimeFactor + jitter) * targetBytes / ModelledFeeds.BYTES_PER_SECOND;
        loop.schedule((long) (lifetimeSeconds * 1e9), () -> deleteReplica(live));
    }

    private void deleteReplica(LiveReplica live) {
        liveReplicas.remove(live);
        liveBytes -= live.lengthBytes();
        DiskTasks.handleCompletion(loop, live.replica().deleteReplica(), () -> {});
    }
}
