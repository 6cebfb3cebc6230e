package io.leasefs.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import io.leasefs.testkit.Scheduler;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class RandomizedRunTest {
    private static final int SEED_COUNT = 150;
    private static final int REPEATED_SEED_COUNT = 8;

    @BeforeAll
    static void disableLogs() {
        TraceAppender.routeLogs(new Scheduler(0), Level.OFF);
    }

    @AfterAll
    static void enableLogs() {
        TraceAppender.restoreLogs();
    }

    @Test
    void keepsEveryGuaranteeUnderEveryKindOfFault() {
        List<RandomizedRun.Result> results = LongStream.rangeClosed(1, SEED_COUNT)
                .parallel()
                .mapToObj(seed -> RandomizedRun.runSimulation(new Scheduler(seed)))
                .toList();

        var statistics = new RunStatistics();
        for (int index = 0; index < SEED_COUNT; index++) {
            assertThat(results.get(index).describeFailure())
                    .as("bin/simulate --replay %d", index + 1)
                    .isEmpty();
            statistics.addStatistics(results.get(index).statistics());
        }
        assertThat(statistics.getCounts())
                .containsKeys(
                        "edit FINISH_RECOVERY", "edit DECLARE_DEAD_STORAGE_ID", "command copy", "command recovery copy")
                .containsKeys("late fence scenarios")
                .containsKeys("restores", "edit CREATE_SALVAGED_FILE", "edit FINISH_SALVAGE")
                .containsKeys(Arrays.stream(FaultKind.values())
                        .map(kind -> "fault " + kind)
                        .toArray(String[]::new));
    }

    /** The seed deletes a file permanently and restores an earlier backup. A change of the protocol changes its run. */
    @Test
    void keepsSurplusBytesOfFileThatWasDeletedAfterBackup() {
        assertThat(RandomizedRun.runSimulation(new Scheduler(651)).describeFailure())
                .isEmpty();
    }

    @Test
    void tracingDoesNotChangeARun() {
        for (long seed = 1; seed <= 3; seed++) {
            var tracedScheduler = new Scheduler(seed);
            tracedScheduler.setTraceSink(_ -> {});
            assertThat(RandomizedRun.runSimulation(tracedScheduler).traceHash())
                    .isEqualTo(computeTraceHash(seed))
                    .isNotEqualTo(computeTraceHash(seed + 1));
        }
    }

    @Test
    void anotherJvmReproducesTheSameRuns() throws IOException, InterruptedException {
        // Other identity hashes, heap size and core count expose any dependence on them.
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-XX:+UnlockExperimentalVMOptions",
                        "-XX:hashCode=3",
                        "-XX:ActiveProcessorCount=1",
                        "-Xmx300m",
                        "-cp",
                        System.getProperty("java.class.path"),
                        SimulatorCommand.class.getName(),
                        "--seeds=" + REPEATED_SEED_COUNT)
                .redirectErrorStream(true)
                .start();
        try {
            long expectedHash = LongStream.rangeClosed(1, REPEATED_SEED_COUNT)
                    .map(RandomizedRunTest::computeTraceHash)
                    .reduce(0, (first, second) -> first ^ second);

            assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
                    .contains("trace hash %016x".formatted(expectedHash));
            assertThat(process.waitFor()).isZero();
        } finally {
            process.destroyForcibly();
        }
    }

    private static long computeTraceHash(long seed) {
        return RandomizedRun.runSimulation(new Scheduler(seed)).traceHash();
    }
}
