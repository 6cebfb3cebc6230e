package io.leasefs.metadata.repair;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CopyWindowTest {
    private static final int SERVER_COUNT = 2500;
    private static final int MAX_COPY_COUNT = 2 * SERVER_COUNT;

    private final CopyWindow window = new CopyWindow();
    private final long[] commitNanos = new long[SERVER_COUNT];

    @BeforeEach
    void learnBaseline() {
        runSeconds(5, 0, _ -> 20);
    }

    @Test
    void startsSmallAndOpensFullyIfFlushesAreUnaffected() {
        assertThat(runSeconds(1, MAX_COPY_COUNT, _ -> 20)).isLessThan(SERVER_COUNT / 32);
        assertThat(runSeconds(15, MAX_COPY_COUNT, _ -> 20)).isEqualTo(MAX_COPY_COUNT);
    }

    @Test
    void staysNearTheCopyCountThatDelaysFlushes() {
        IntUnaryOperator latency = copyCount -> copyCount > 400 ? 200 : 20;
        runSeconds(10, MAX_COPY_COUNT, latency);

        for (int second = 0; second < 600; second++) {
            assertThat(runSeconds(1, MAX_COPY_COUNT, latency)).isBetween(200, 600);
        }
    }

    @Test
    void opensAgainUnderLatencyThatCopiesDoNotCause() {
        assertThat(runSeconds(60, MAX_COPY_COUNT, _ -> 500)).isEqualTo(MAX_COPY_COUNT);
    }

    @Test
    void startsSmallAgainForTheNextRepair() {
        runSeconds(20, MAX_COPY_COUNT, _ -> 20);
        runSeconds(60, 0, _ -> 20);

        assertThat(runSeconds(1, MAX_COPY_COUNT, _ -> 20)).isLessThan(SERVER_COUNT / 32);
    }

    /** Returns the number of copies in the last second. */
    private int runSeconds(int secondCount, int requestedCount, IntUnaryOperator latencyMillisByCopyCount) {
        int copyCount = 0;
        for (int second = 0; second < secondCount; second++) {
            copyCount = 0;
            while (copyCount < requestedCount && window.tryAdmitCopy(copyCount)) {
                copyCount++;
            }
            Arrays.fill(commitNanos, latencyMillisByCopyCount.applyAsInt(copyCount) * 1_000_000L);
            window.updateSize(commitNanos);
        }
        return copyCount;
    }
}
