package io.leasefs.metadata.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.testkit.Scheduler;
import io.leasefs.testkit.SimulatedNetwork;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClientLoadMeterTest {
    private final Scheduler scheduler = new Scheduler(1);
    private final SplittableRandom random = new SplittableRandom(1);
    private final ClientLoadMeter meter = new ClientLoadMeter(
            new SimulatedNetwork(scheduler).addHost("metadata").startProcess().createLoop());

    @ParameterizedTest
    @CsvSource({"2000, 500", "9000, 1500", "9000, 4000", "30000, 5000"})
    void reportsBurstWithin50MillisAndNoneAtSteadyRate(int connectionCount, int requestsPerSecond) {
        List<ClientLoadMeter.Caller> callers = openConnections(connectionCount);
        sendRequests(callers, requestsPerSecond, Duration.ofSeconds(60));
        long burstCount = meter.getLoad().burstCount();

        sendRequests(callers, requestsPerSecond, Duration.ofSeconds(60));
        assertThat(meter.getLoad().burstCount()).isEqualTo(burstCount);

        sendRequests(callers, 2 * requestsPerSecond + 10_000, Duration.ofMillis(50));
        assertThat(meter.getLoad().burstCount()).isGreaterThan(burstCount);
    }

    @Test
    void fewBusyConnectionsAreNoBurst() {
        List<ClientLoadMeter.Caller> callers = openConnections(9000);

        sendRequests(callers.subList(0, 100), 80_000, Duration.ofSeconds(5));

        assertThat(meter.getLoad().burstCount()).isZero();
    }

    @Test
    void pingIntervalFollowsOpenConnections() {
        List<ClientLoadMeter.Caller> callers = openConnections(9000);
        assertThat(meter.getPingIntervalMillis()).isEqualTo(4500);

        callers.subList(400, 9000).forEach(ClientLoadMeter.Caller::close);

        assertThat(meter.getPingIntervalMillis()).isZero();
    }

    private List<ClientLoadMeter.Caller> openConnections(int count) {
        return Stream.generate(() -> meter.new Caller()).limit(count).toList();
    }

    private void sendRequests(List<ClientLoadMeter.Caller> callers, int requestsPerSecond, Duration duration) {
        for (long count = 0; count < requestsPerSecond * duration.toMillis() / 1000; count++) {
            scheduler.runFor(Duration.ofNanos((long) (random.nextExponential() * 1e9 / requestsPerSecond)));
            callers.get(random.nextInt(callers.size())).recordRequest();
        }
    }
}
