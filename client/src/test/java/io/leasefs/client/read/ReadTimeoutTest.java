package io.leasefs.client.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.protocol.PacketHeader;
import io.leasefs.protocol.Packets;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.read.ReadListener;
import io.leasefs.protocol.read.ReadPool;
import io.leasefs.protocol.read.VerifiedPackets;
import io.leasefs.protocol.runtime.ConnectionListener;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.ReadRequest;
import io.leasefs.protocol.wire.ReadResponse;
import io.leasefs.testkit.Scheduler;
import io.leasefs.testkit.SimulatedNetwork;
import io.leasefs.testkit.SimulatedProcess;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The test decides when, and in which order, a server answers the reads of one connection. */
class ReadTimeoutTest implements ReadListener {
    private final Scheduler scheduler = new Scheduler(1);
    private final SimulatedNetwork network = new SimulatedNetwork(scheduler);
    private final SimulatedProcess server = network.addHost("server").startProcess();
    private final SimulatedProcess client = network.addHost("client").startProcess();
    private final ReadPool pool = new ReadPool(client.createLoop(), client, Duration.ofSeconds(10));
    private final List<Runnable> responseSenders = new ArrayList<>();
    private final List<ErrorCode> errorCodes = new ArrayList<>();
    private int responseCount;

    @BeforeEach
    void startServer() {
        server.listen(Protocols.READ, server::createLoop, connection -> new ConnectionListener<>() {
            @Override
            public void onMessage(ReadRequest request, ByteBuf payload) {
                responseSenders.add(() -> connection.send(
                        ReadResponse.newBuilder()
                                .setRequestId(request.getRequestId())
                                .build(),
                        createPacket()));
            }

            @Override
            public void onClose(Failure cause) {}
        });
    }

    @Test
    void readWaitsBehindReorderedResponsesOnSlowLink() {
        for (int index = 0; index < 8; index++) {
            sendRead();
        }

        while (!responseSenders.isEmpty()) {
            answerNewestRead(Duration.ofSeconds(4));
        }

        assertThat(errorCodes).isEmpty();
        assertThat(responseCount).isEqualTo(8);
    }

    @Test
    void readTimesOutWhileServerAnswersLaterReads() {
        sendRead();

        for (int seconds = 0; seconds < 10; seconds++) {
            sendRead();
            answerNewestRead(Duration.ofSeconds(1));
        }

        assertThat(errorCodes).containsExactly(ErrorCode.TIMEOUT);
        assertThat(responseCount).isEqualTo(10);
    }

    @Override
    public void onPackets(VerifiedPackets packets) {
        responseCount++;
    }

    @Override
    public void onFailure(Failure failure) {
        errorCodes.add(failure.getCode());
    }

    private void sendRead() {
        pool.readPackets(
                server.getHost().getAddress(),
                ReadRequest.newBuilder().setFileId(1).setLength(1),
                this);
        scheduler.runFor(Duration.ofMillis(100));
    }

    private void answerNewestRead(Duration pause) {
        responseSenders.removeLast().run();
        scheduler.runFor(pause);
    }

    private static ByteBuf createPacket() {
        ByteBuf packet = Unpooled.buffer().writeZero(Packets.HEADER_BYTES + 1);
        Packets.setHeader(packet, 0, new PacketHeader(1, 1, 0, 1, true));
        return packet;
    }
}
