package io.leasefs.metadata.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.metadata.storage.ClusterSpace;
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
}
