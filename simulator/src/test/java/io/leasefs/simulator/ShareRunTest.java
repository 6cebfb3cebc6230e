package io.leasefs.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import io.leasefs.simulator.share.ShareRun;
import io.leasefs.testkit.Scheduler;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ShareRunTest {
    @BeforeAll
    static void disableLogs() {
        TraceAppender.routeLogs(new Scheduler(0), Level.OFF);
    }

    @AfterAll
    static void enableLogs() {
        TraceAppender.restoreLogs();
    }

    @ParameterizedTest
    @EnumSource(ShareRun.Load.class)
    void runningFeedsKeepTheirShare(ShareRun.Load load) {
        assertThat(RandomizedRun.runShareSimulation(new Scheduler(1), load).describeFailure())
                .isEmpty();
    }
}
