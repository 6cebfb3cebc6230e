package io.leasefs.chunkserver.store.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.chunkserver.store.CompactionMode;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;

/** The decisions for a disk of 24 TB, whose replicas the benchmark's small disk cannot hold. */
final class WriteBehindPolicyTest {
    private static final long CAPACITY_BYTES = 24_000_000_000_000L;
    private static final long REPLICA_BYTES = 64 << 20;
    private static final int REPLICAS_PER_DAY = 14_000;
    private static final int NO_DELETION = -1;

    private final WriteBehindPolicy policy = new WriteBehindPolicy(CompactionMode.LAZY);
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void writesBehindWhileLargeDiskGrowsOrLosesRandomReplicas() {
        assertThat(runDays(0.2, () -> NO_DELETION)).isZero();
        assertThat(runDays(0.6, () -> NO_DELETION)).isOne();
        assertThat(runDays(0.95, () -> drawExpiryAge(24))).isOne();
        runDays(0.2, () -> drawExpiryAge(24));
        assertThat(runDays(0.2, () -> drawExpiryAge(24))).isZero();
        runDays(0.2, () -> drawRandomAge());
        assertThat(runDays(0.2, () -> drawRandomAge())).isOne();
    }

    @Test
    void takesSeveralRetentionPeriodsForExpiries() {
        int[] periodsInDays = {7, 14, 30, 90, 365};

        assertThat(runDays(0.2, () -> drawExpiryAge(periodsInDays[random.nextInt(periodsInDays.length)])))
                .isZero();
    }

    @Test
    void doesNotAlternateIfFilesExpireOnceADay() {
        for (int index = 0; index < 10 * REPLICAS_PER_DAY; index++) {
            for (int count = 0; index % REPLICAS_PER_DAY == 0 && count < REPLICAS_PER_DAY; count++) {
                policy.recordDeletion(24L * REPLICAS_PER_DAY + random.nextInt(REPLICAS_PER_DAY), REPLICA_BYTES);
            }
            assertThat(writeReplica(0.2)).as("replica %d", index).isFalse();
        }
    }

    /** Returns the share of three days' replicas that were written behind. */
    private double runDays(double liveFraction, LongSupplier deletedAges) {
        int activeCount = 0;
        for (int index = 0; index < 3 * REPLICAS_PER_DAY; index++) {
            long age = deletedAges.getAsLong();
            if (age != NO_DELETION) {
                policy.recordDeletion(age, REPLICA_BYTES);
            }
            activeCount += writeReplica(liveFraction) ? 1 : 0;
        }
        return activeCount / (3.0 * REPLICAS_PER_DAY);
    }

    private boolean writeReplica(double liveFraction) {
        long liveBytes = (long) (liveFraction * CAPACITY_BYTES);
        policy.recordAppend(REPLICA_BYTES);
        policy.recordUsage(CAPACITY_BYTES, liveBytes, true);
        return policy.isActive();
    }

    /** A chunk expires with its file of one hour. */
    private long drawExpiryAge(int periodInDays) {
        return (long) periodInDays * REPLICAS_PER_DAY + random.nextInt(REPLICAS_PER_DAY / 24);
    }

    private long drawRandomAge() {
        return (long) (random.nextExponential() * 24 * REPLICAS_PER_DAY);
    }
}
