package io.leasefs.client.read;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReadAheadWindowTest {
    private long nowNanos;

    @ParameterizedTest
    @CsvSource({"1, 32, 8", "50, 32, 20", "125, 32, 32", "125, 2, 2", "2000, 32, 8"})
    void growsOnlyAtTheRateOfADisk(int mebibytesPerSecond, long maxMebibytes, long expectedMebibytes) {
        var window = new ReadAheadWindow(() -> nowNanos, maxMebibytes << 20);

        for (int index = 0; index < 32; index++) {
            nowNanos += 1_000_000_000L / mebibytesPerSecond;
            window.recordConsumption(1 << 20);
        }

        assertThat(window.getSizeBytes()).isEqualTo(expectedMebibytes << 20);
    }
}
