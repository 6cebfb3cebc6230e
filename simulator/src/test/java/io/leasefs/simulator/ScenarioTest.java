package io.leasefs.simulator;

import static org.assertj.core.api.Assertions.assertThatCode;

import io.leasefs.testkit.Scheduler;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ScenarioTest {
    private static final int SEED_COUNT = 8;

    @ParameterizedTest
    @EnumSource
    void passesItsChecks(Scenario scenario) {
        for (int seed = 1; seed <= SEED_COUNT; seed++) {
            var scheduler = new Scheduler(seed);
            assertThatCode(() -> scenario.runScenario(scheduler, new RunStatistics()))
                    .as("seed %d", seed)
                    .doesNotThrowAnyException();
        }
    }
}
