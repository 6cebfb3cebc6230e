package io.leasefs.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.List;
import org.eclipse.jetty.io.AbstractConnection;
import org.eclipse.jetty.io.ByteArrayEndPoint;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.util.thread.ScheduledExecutorScheduler;
import org.junit.jupiter.api.Test;

final class IdleConnectionsTest {
    private final IdleConnections idleConnections =
            new IdleConnections(new PauseDetector(() -> 0, new ScheduledExecutorScheduler()), Duration.ofHours(1), 2);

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
