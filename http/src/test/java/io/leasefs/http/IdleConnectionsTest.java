package io.leasefs.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.eclipse.jetty.io.AbstractConnection;
import org.eclipse.jetty.io.ByteArrayEndPoint;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.util.thread.ScheduledExecutorScheduler;
import org.junit.jupiter.api.Test;

final class IdleConnectionsTest {
    private long nowNanos;
    private final List<Runnable> scheduledChecks = new ArrayList<>();
    private final PauseDetector detector = new PauseDetector(() -> nowNanos, new ScheduledExecutorScheduler() {
        @Override
        public Task schedule(Runnable check, long delay, TimeUnit unit) {
            scheduledChecks.add(check);
            return () -> scheduledChecks.remove(check);
        }
    });
    private final IdleConnections idleConnections = new IdleConnections(detector, Duration.ofSeconds(5), 2);

    @Test
    void closesTheFirstAcceptedConnectionWhateverTheOrderOfOpening() throws Exception {
        try (var first = SocketChannel.open();
                var second = SocketChannel.open();
                var third = SocketChannel.open()) {
            List.of(first, second, third).forEach(idleConnections::onAccepting);

            List<EndPoint> endPoints = List.of(openConnection(third), openConnection(first), openConnection(second));

            assertThat(endPoints).map(EndPoint::isOpen).containsExactly(true, false, true);
        }
    }

    @Test
    void closesSilentConnectionAfterOnePause() throws IOException {
        assertTimeoutWithPauses(100);
    }

    @Test
    void closesSilentConnectionBetweenRepeatedPauses() throws IOException {
        assertTimeoutWithPauses(16);
    }

    /** Runs 100 ticks of the detector. The first of every {@code pauseIntervalTicks} is a pause. */
    private void assertTimeoutWithPauses(int pauseIntervalTicks) throws IOException {
        try (var channel = SocketChannel.open()) {
            EndPoint endPoint = openConnection(channel);

            for (int tick = 0; tick < 100 && endPoint.isOpen(); tick++) {
                nowNanos += TimeUnit.MILLISECONDS.toNanos(tick % pauseIntervalTicks == 0 ? 1200 : 250);
                scheduledChecks.removeFirst().run();
            }

            assertThat(endPoint.isOpen())
                    .as("is open after 25 s of running time")
                    .isFalse();
        }
    }

    private EndPoint openConnection(SocketChannel channel) {
        var endPoint = new ByteArrayEndPoint() {
            @Override
            public Object getTransport() {
                return channel;
            }
        };
        idleConnections.onOpened(new AbstractConnection(endPoint, Runnable::run) {
            @Override
            public void onFillable() {}
        });
        return endPoint;
    }
}
