package io.leasefs.metadata.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.metadata.storage.ClusterSpace;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class ShortageEstimatorTest {
    private static final double CAPACITY_BYTES = 1e12;

    private double freeFraction;

    @Test
    void findsNoShortageAboveOnePercentAtAnyWriteRate() {
        var estimator = new ShortageEstimator(
                () -> new ClusterSpace(3, 3, freeFraction * CAPACITY_BYTES, CAPACITY_BYTES), 1 << 20);
        long clockMillis = 0;
        for (double fraction : new double[] {0.094, 0.07, 0.011}) {
            freeFraction = fraction;
            clockMillis += 500;
            assertThat(estimator.estimateShortageBytes(clockMillis)).isZero();
        }

        freeFraction = 0.009;
        assertThat(estimator.estimateShortageBytes(clockMillis + 500)).isPositive();
    }

    @Test
    void repeatsRoundsOnlyWhileTheDeletingServersAreNearlyFull() {
        var space = new AtomicReference<>(createSpaceWithSilentServer(0.005));
        var estimator = new ShortageEstimator(space::get, 1 << 20);
        assertThat(estimator.estimateShortageBytes(3000)).isPositive();
        assertThat(estimator.estimateShortageBytes(6000)).isPositive();

        space.set(createSpaceWithSilentServer(0.0105));
        assertThat(estimator.estimateShortageBytes(9000)).isZero();

        space.set(new ClusterSpace(10, 9, 0.0095 * CAPACITY_BYTES, CAPACITY_BYTES));
        assertThat(estimator.estimateShortageBytes(12_000)).isPositive();
    }

    @Test
    void firstReportAfterSilenceDoesNotEnlargeTheRound() {
        var space = new AtomicReference<>(
                new ClusterSpace(3, 3, 0.02 * CAPACITY_BYTES, CAPACITY_BYTES, 0, new ClusterSpace(0, 0, 0, 0)));
        var estimator = new ShortageEstimator(space::get, 1 << 20);
        assertThat(estimator.estimateShortageBytes(500)).isZero();

        space.set(new ClusterSpace(3, 3, 0.009 * CAPACITY_BYTES, CAPACITY_BYTES));

        assertThat(estimator.estimateShortageBytes(1000)).isEqualTo(8 << 20);
    }

    /** Returns ten servers, of which one is full and silent. */
    private static ClusterSpace createSpaceWithSilentServer(double deletingFreeFraction) {
        double deletingCapacityBytes = 0.9 * CAPACITY_BYTES;
        double availableBytes = deletingFreeFraction * deletingCapacityBytes;
        return new ClusterSpace(
                10,
                9,
                availableBytes,
                CAPACITY_BYTES,
                0,
                new ClusterSpace(9, 9, availableBytes, deletingCapacityBytes));
    }
}
