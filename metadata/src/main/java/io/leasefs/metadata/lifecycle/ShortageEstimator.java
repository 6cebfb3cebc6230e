package io.leasefs.metadata.lifecycle;

import io.leasefs.metadata.storage.ClusterSpace;
import io.leasefs.protocol.Protocols;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides how many bytes to purge from the trash, early enough that chunk servers free them before recordings need the
 * space.
 */
final class ShortageEstimator {
    private static final int MIN_HEADROOM_CHUNKS_PER_SERVER = 8;
    private static final double MIN_HEADROOM_FRACTION = 0.01;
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
        double minHeadroomBytes = (double) (chunkSizeBytes * MIN_HEADROOM_CHUNKS_PER_SERVER * space.serverCount());
        double headroomBytes = Math.max(minHeadroomBytes, space.capacityBytes() * MIN_HEADROOM_FRACTION);
        if (space.availableBytes() >= headroomBytes && space.writableServerCount() >= Protocols.REPLICA_COUNT) {
            return 0;
        }
        // Chunk servers report freed space with a delay. If a round purged the whole deficit, the next round would see
        // the same deficit and purge it again.
        return (long) (Math.max(
                        minHeadroomBytes,
                        Math.min(space.capacityBytes() * MAX_ROUND_FRACTION, consumedBytesPerMilli * ROUND_MILLIS))
                / Protocols.REPLICA_COUNT);
    }

    private void updateConsumptionRate(ClusterSpace space, long clockMillis) {
        // The space that disappears with a lost server or disk does not count toward the rate of consumption.
        if (previousSpace != null && space.capacityBytes() >= previousSpace.capacityBytes()) {
            double elapsedMillis = (double) (clockMillis - previousClockMillis);
            consumedBytesPerMilli = Math.max(
                    (previousSpace.availableBytes() - space.availableBytes()) / elapsedMillis,
                    consumedBytesPerMilli * StrictMath.exp(-elapsedMillis / RATE_DECAY_MILLIS));
        }
        previousSpace = space;
        previousClockMillis = clockMillis;
    }
}
