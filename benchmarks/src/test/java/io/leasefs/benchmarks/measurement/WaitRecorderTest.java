package io.leasefs.benchmarks.measurement;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WaitRecorderTest {
    private static final Duration FIRST_FAULT = Duration.ofSeconds(1);
    private static final Duration SECOND_FAULT = Duration.ofSeconds(2);

    private final WaitRecorder recorder = new WaitRecorder(List.of(FIRST_FAULT, SECOND_FAULT), Duration.ofSeconds(1));

    @Test
    void attributesAFlushToEveryFaultThatItsWaitOverlaps() {
        recordFlush(100, 900);
        recordFlush(999, 1001);
        recordFlush(2500, 2501);
        assertThat(recorder.summarizeFault(FIRST_FAULT)).isEqualTo(new WaitSummary(1, 2, 2, 2, 2));
        assertThat(recorder.summarizeFault(SECOND_FAULT)).isEqualTo(new WaitSummary(1, 1, 1, 1, 1));

        recordFlush(1900, 2100);
        assertThat(recorder.summarizeFault(FIRST_FAULT).maxMillis()).isBetween(100.0, 101.0);
        assertThat(recorder.summarizeFault(SECOND_FAULT).maxMillis()).isBetween(200.0, 201.0);
    }

    @Test
    void writesOneRowPerIntervalAndOmitsTheWarmUp(@TempDir Path directory) throws IOException {
        recordFlush(-5, 500);
        recordFlush(0, 0);
        recordFlush(999, 999);
        recordFlush(1000, 1000);
        recorder.writeTimeSeries(directory.resolve("series.csv"));
        assertThat(Files.readAllLines(directory.resolve("series.csv")))
                .containsExactly(
                        "due_seconds,flush_count,p50_millis,p99_millis,max_millis",
                        "0.000,2,0.000,0.000,0.000",
                        "1.000,1,0.000,0.000,0.000");
    }

    @Test
    void sumsPhasesOfAllFlushesAndOfSlowestPercent() {
        for (int index = 0; index < 198; index++) {
            recorder.recordFlush(0, 1_000_000, new WaitCause(0, Map.of("sync", 1_000_000L), "a:1"));
        }
        recorder.recordFlush(0, 9_000_000, new WaitCause(1, Map.of("sync", 1_000_000L, "network", 8_000_000L), "b:1"));
        recorder.recordFlush(990_000_000, 1_020_000_000, new WaitCause(2, Map.of("leader", 30_000_000L), ""));

        PhaseSummary summary = recorder.summarizeTotalPhases();
        assertThat(summary.totalMillis()).isEqualTo(Map.of("sync", 199.0, "network", 8.0, "leader", 30.0));
        assertThat(summary.slowestPercentMillis()).isEqualTo(Map.of("sync", 1.0, "network", 8.0, "leader", 30.0));
        assertThat(summary.worstFlushes())
                .map(flush -> flush.cause() + " " + flush.server())
                .containsExactly("leader ", "network b:1", "sync a:1", "sync a:1", "sync a:1");
        assertThat(recorder.summarizeFaultPhases(FIRST_FAULT).totalMillis()).isEqualTo(Map.of("leader", 30.0));
    }

    private void recordFlush(long dueMillis, long completeMillis) {
        recorder.recordFlush(dueMillis * 1_000_000, completeMillis * 1_000_000);
    }
}
