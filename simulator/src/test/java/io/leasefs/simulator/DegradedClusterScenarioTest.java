package io.leasefs.simulator;

import static org.assertj.core.api.Assertions.assertThatCode;

import io.leasefs.testkit.Scheduler;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DegradedClusterScenarioTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void feedsContinueAndRepairFinishes(long seed) {
        assertThatCode(() -> DegradedClusterScenario.runScenario(new Scheduler(seed)))
                .doesNotThrowAnyException();
    }
}
