package io.leasefs.client.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.testkit.Scheduler;
import io.leasefs.testkit.SimulatedNetwork;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AdaptiveTimeoutTest {
    /** A read of a chunk without any location has made no request, and passes -1. A delay of 0 would spin its loop. */
    @ParameterizedTest
    @CsvSource({"-1, 50", "0, 50", "2, 200", "64, 10000"})
    void staysBetweenMinimumAndMaximum(int backoffCount, long expectedMillis) {
        EventLoop loop = new SimulatedNetwork(new Scheduler(1))
                .addHost("client")
                .startProcess()
                .createLoop();

        long timeoutNanos = new AdaptiveTimeout(loop, Duration.ofMillis(50)).getTimeoutNanos(backoffCount);

        assertThat(Duration.ofNanos(timeoutNanos)).hasMillis(expectedMillis);
    }
}
