package io.leasefs.metadata.lifecycle;

import io.leasefs.metadata.repair.SpaceBudget;
import io.leasefs.metadata.storage.ClusterSpace;
import io.leasefs.protocol.Protocols;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides how many bytes to purge from the trash, early enough that chunk servers free them before recordings need the
 * space.
 */
final class ShortageEstimator {
    private static final double MAX_ROUND_FRACTION = 0.1;

    /** The space that one round frees lasts this long at the recent rate of consumption. */
    private static final double ROUND_MILLIS = 10_000;

    /** A peak of that rate decays in this time. */
    private static final double RATE_DECAY_MILLIS = 30_000;

    private final Supplier<@Nullable ClusterSpace> spaceSupplier;
    private final long chunkSizeBytes;
    private @Nullable ClusterSpace previousSpace;
    private long previousClockMillis;
    private double consumedBytesPerMilli;
    private boolean wasNearlyFull;

    ShortageEstimator(Supplier<@Nullable ClusterSpace> spaceSupplier, long chunkSizeBytes) {
        this.spaceSupplier = spaceSupplier;
        this.chunkSizeBytes = chunkSizeBytes;
    }

    /** Returns the file bytes to purge, or 0 unless the cluster is nearly full. {@code clockMillis} must rise. */
    long estimateShortageBytes(long clockMillis) {
        ClusterSpace space = spaceSupplier.get();
        if (space == null || space.serverCount() < Protocols.REPLICA_COUNT) {
            return 0;
        }
        updateConsumptionRate(space, clockMillis);
        boolean isFirstRound = !wasNearlyFull;
        wasNearlyFull = isNearlyFull(space);
        // No eviction changes the report of a server that cannot delete replicas. If that report alone could start
        // further rounds, they would purge the whole trash.
        if (!wasNearlyFull || !(isFirstRound || isNearlyFull(space.getDeletingSpace()))) {
            return 0;
        }
        // Chunk servers report freed space with a delay. If a round purged the whole deficit, the next round would see
        // the same deficit and purge it again.
        return (long) (Math.max(
                        computeMinHeadroomBytes(space),
                        Math.min(space.capacityBytes() * MAX_ROUND_FRACTION, consumedBytesPerMilli * ROUND_MILLIS))
                / Protocols.REPLICA_COUNT);
    }

    private boolean isNearlyFull(ClusterSpace space) {
        double headroomBytes =
                SpaceBudget.computeMinHeadroomBytes(space.serverCount(), space.capacityBytes(), chunkSizeBytes);
        return space.availableBytes() < Math.max(headroomBytes, space.capacityBytes() * space.repairFraction())
                || space.writableServerCount() < Math.min(space.serverCount(), Protocols.REPLICA_COUNT);
    }

    private double computeMinHeadroomBytes(ClusterSpace space) {
        return SpaceBudget.computeMinHeadroomBytes(space.serverCount(), 0, chunkSizeBytes);
    }

    private void updateConsumptionRate(ClusterSpace space, long clockMillis) {
        if (previousSpace != null) {
            double elapsedMillis = (double) (clockMillis - previousClockMillis);
            consumedBytesPerMilli *= StrictMath.exp(-elapsedMillis / RATE_DECAY_MILLIS);
            // The space that disappears with a lost server or disk does not count toward the rate of consumption. Nor
            // does the first report after a silence, which covers a longer time than elapsedMillis.
            if (space.capacityBytes() >= previousSpace.capacityBytes()
                    && space.getDeletingSpace().serverCount()
                            <= previousSpace.getDeletingSpace().serverCount()) {
                consumedBytesPerMilli = Math.max(
                        consumedBytesPerMilli,
                        (previousSpace.availableBytes() - space.availableBytes()) / elapsedMillis);
            }
        }
        previousSpace = space;
        previousClockMillis = clockMillis;
    }
}
