package io.leasefs.simulator.object;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.simulator.RandomizedRun;
import io.leasefs.testkit.Scheduler;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ObjectRunTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void keepsObjectsQuotasAndEventsConsistent(long seed) {
        assertThat(RandomizedRun.runObjectSimulation(new Scheduler(seed)).describeFailure())
                .isEmpty();
    }
}
