package io.leasefs.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.runtime.Connection;
import io.leasefs.protocol.runtime.ConnectionListener;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.ReadRequest;
import io.leasefs.protocol.wire.ReadResponse;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SimulatedNetworkTest {
    private static final Duration SECOND = Duration.ofSeconds(1);

    private static final class Recorder<M> implements ConnectionListener<M> {
        final List<M> messages = new ArrayList<>();
        int closeCount;
        int writableCount;

        @Override
        public void onMessage(M message, ByteBuf payload) {
            messages.add(message);
        }

        @Override
        public void onClose(Failure cause) {
            closeCount++;
        }

        @Override
        public void onWritable() {
            writableCount++;
        }
    }

    private static final class Fixture {
        final Scheduler scheduler;
        final SimulatedNetwork network;
        final SimulatedHost clientHost;
        final SimulatedHost serverHost;
        final Recorder<ReadRequest> server = new Recorder<>();
        final Recorder<ReadResponse> client = new Recorder<>();
        final Connection<ReadRequest> connection;

        Fixture(long seed) {
            scheduler = new Scheduler(seed);
            network = new SimulatedNetwork(scheduler);
            clientHost = network.addHost("client");
            serverHost = network.addHost("server");
            SimulatedProcess serverProcess = serverHost.startProcess();
            EventLoop serverLoop = serverProcess.createLoop();
            serverProcess.listen(Protocols.READ, () -> serverLoop, _ -> server);
            SimulatedProcess clientProcess = clientHost.startProcess();
            connection =
                    clientProcess.connect(Protocols.READ, serverHost.getAddress(), clientProcess.createLoop(), client);
            scheduler.runFor(SECOND);
        }

        void sendRequests(int count, int payloadLength) {
            for (int index = 0; index < count; index++) {
                connection.send(
                        ReadRequest.newBuilder().setRequestId(index).build(),
                        Unpooled.wrappedBuffer(new byte[payloadLength]));
            }
        }

        void assertGaplessPrefix() {
            assertThat(server.messages.stream().map(ReadRequest::getRequestId))
                    .containsExactlyElementsOf(
                            LongStream.range(0, server.messages.size()).boxed().toList());
        }
    }

    @Test
    void resetLosesOnlyASuffixAndClosesBothEnds() {
        var deliveredCounts = new ArrayList<Integer>();
        for (long seed = 0; seed < 20; seed++) {
            var fixture = new Fixture(seed);
            fixture.network.setStalls(0.1, Duration.ofMillis(100));
            fixture.sendRequests(50, 0);
            fixture.network.resetConnections(fixture.clientHost, fixture.serverHost);
            fixture.scheduler.runFor(SECOND);

            fixture.assertGaplessPrefix();
            assertThat(List.of(fixture.client.closeCount, fixture.server.closeCount))
                    .containsOnly(1);
            deliveredCounts.add(fixture.server.messages.size());
        }
        assertThat(deliveredCounts).contains(50).anyMatch(count -> count < 50);
    }

    @Test
    void partitionDelaysMessagesAndPushesBack() {
        var fixture = new Fixture(1);
        fixture.network.partitionOneWay(List.of(fixture.clientHost), List.of(fixture.serverHost));
        fixture.sendRequests(20, 64 << 10);
        fixture.scheduler.runFor(SECOND);
        assertThat(fixture.server.messages).isEmpty();
        assertThat(fixture.connection.isWritable()).isFalse();

        fixture.network.removePartitions();
        fixture.scheduler.runFor(SECOND);
        assertThat(fixture.server.messages).hasSize(20);
        fixture.assertGaplessPrefix();
        assertThat(fixture.client.writableCount).isEqualTo(1);
    }

    @Test
    void powerLossIsSilentUntilTheHostRestarts() {
        var fixture = new Fixture(1);
        fixture.serverHost.cutPower();
        fixture.sendRequests(1, 0);
        fixture.scheduler.runFor(SECOND);
        assertThat(fixture.client.closeCount).isZero();

        fixture.serverHost.startProcess();
        fixture.scheduler.runFor(SECOND);
        assertThat(fixture.client.closeCount).isEqualTo(1);
        assertThat(fixture.server.messages).isEmpty();
    }

    @Test
    void heldMessageBlocksThoseBehindIt() {
        var fixture = new Fixture(1);
        MessageRule rule = fixture.network.holdMessages(
                Envelope.matchMessage(ReadRequest.class, request -> request.getRequestId() == 2));
        fixture.sendRequests(5, 0);
        fixture.scheduler.runFor(SECOND);
        assertThat(fixture.server.messages).hasSize(2);

        rule.removeRule();
        fixture.scheduler.runFor(SECOND);
        assertThat(fixture.server.messages).hasSize(5);
    }

    @Test
    void pauseDefersMessagesAndTimers() {
        var fixture = new Fixture(1);
        var firedTimes = new ArrayList<Long>();
        fixture.serverHost.getProcess().scheduleTask(1000, () -> firedTimes.add(fixture.scheduler.getNanoTime()));
        fixture.serverHost.pauseProcess();
        fixture.sendRequests(3, 0);
        fixture.scheduler.runFor(SECOND);
        assertThat(fixture.server.messages).isEmpty();

        fixture.serverHost.resumeProcess();
        fixture.scheduler.runFor(SECOND);
        assertThat(fixture.server.messages).hasSize(3);
        assertThat(firedTimes).containsExactly(2 * SECOND.toNanos());
    }

    @Test
    void rejectsOversizedPayload() {
        assertThatThrownBy(() -> new Fixture(1).sendRequests(1, Protocols.MAX_MESSAGE_PAYLOAD_BYTES + 1))
                .hasMessageContaining("connection-contract");
    }
}
