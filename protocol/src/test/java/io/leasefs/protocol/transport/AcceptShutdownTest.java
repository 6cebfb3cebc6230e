package io.leasefs.protocol.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import io.leasefs.protocol.runtime.Protocol.Plane;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.logging.Logger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

final class AcceptShutdownTest {
    private static final String PROTOCOL_NAME = "blocking";

    private final Logger bootstrapLogger = Logger.getLogger(ServerBootstrap.class.getName());
    private final Semaphore loopStops = new Semaphore(0);
    private final Semaphore loopResumptions = new Semaphore(0);

    /** Each handshake blocks the accepting loop. The second one precedes a new connection in one round of that loop. */
    @Test
    @Timeout(LoopbackFixture.TIMEOUT_SECONDS)
    void logsNothingForConnectionThatArrivesDuringClose() throws Exception {
        List<String> messages = new CopyOnWriteArrayList<>();
        bootstrapLogger.setFilter(logRecord -> messages.add(logRecord.getMessage()));
        try (var fixture = new LoopbackFixture(Plane.DATA);
                Socket secondSocket = openSocket(fixture);
                Socket firstSocket = openSocket(fixture)) {
            fixture.serverNetwork.listen(
                    LoopbackFixture.createProtocol(PROTOCOL_NAME, Plane.DATA),
                    () -> {
                        loopStops.release();
                        loopResumptions.acquireUninterruptibly();
                        return fixture.serverLoop;
                    },
                    connection -> new LoopbackFixture.Endpoint(fixture.serverLoop));
            sendHandshake(firstSocket);
            loopStops.acquire();
            sendHandshake(secondSocket);
            openSocket(fixture).close();
            loopResumptions.release();
            loopStops.acquire();

            var closingThread = new Thread(fixture.serverNetwork::close);
            closingThread.start();
            LoopbackFixture.waitUntil(() -> closingThread.getState() == Thread.State.TIMED_WAITING);
            loopResumptions.release();
            closingThread.join();
        } finally {
            bootstrapLogger.setFilter(null);
        }

        assertThat(messages).isEmpty();
    }

    private static Socket openSocket(LoopbackFixture fixture) throws IOException {
        HostAndPort address = HostAndPort.fromString(fixture.address);
        return new Socket(address.getHost(), address.getPort());
    }

    private static void sendHandshake(Socket socket) throws IOException {
        socket.getOutputStream()
                .write(ByteBufUtil.getBytes(new Handshake(LoopbackFixture.CLUSTER_ID, PROTOCOL_NAME).encode()));
    }
}
