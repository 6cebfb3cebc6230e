package io.leasefs.simulator.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.simulator.RandomizedRun;
import io.leasefs.testkit.Scheduler;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class IngestRunTest {
    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, 20);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void keepsItsPromises(long seed) {
        assertThat(RandomizedRun.runIngestSimulation(new Scheduler(seed)).describeFailure())
                .isEmpty();
    }

    @Test
    void seedDeterminesTheRun() {
        assertThat(RandomizedRun.runIngestSimulation(new Scheduler(1)).traceHash())
                .isEqualTo(RandomizedRun.runIngestSimulation(new Scheduler(1)).traceHash());
    }
}
