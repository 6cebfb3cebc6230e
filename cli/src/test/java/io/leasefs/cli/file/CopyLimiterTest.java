package io.leasefs.cli.file;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CopyLimiterTest extends Ticker {
    private static final int MAX_COPY_COUNT = 128;

    private long nowNanos;

    @Override
    public long read() {
        return nowNanos;
    }

    /** The link completes the oldest copy at its rate. */
    @ParameterizedTest
    @CsvSource({"200000, 2, 16, 20", "200000, 1000, 128, 128", "4000, 2, 128, 128"})
    void runsManyCopiesOnlyIfTheLinkCarriesThem(int fileBytes, int megabitsPerSecond, int minCount, int maxCount) {
        var limiter = new CopyLimiter(this);
        int runningCount = 0;
        int peakCount = 0;

        for (int index = 0; index < 200; index++) {
            for (; runningCount < MAX_COPY_COUNT && limiter.hasRoom(); runningCount++) {
                limiter.acquireBytes(fileBytes);
            }
            peakCount = Math.max(peakCount, runningCount);
            nowNanos += 8000L * fileBytes / megabitsPerSecond;
            limiter.releaseBytes(fileBytes);
            runningCount--;
        }

        assertThat(peakCount).isBetween(minCount, maxCount);
    }
}
