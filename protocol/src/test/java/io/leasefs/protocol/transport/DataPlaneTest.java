package io.leasefs.protocol.transport;

import static io.leasefs.protocol.transport.LoopbackFixture.CLUSTER_ID;
import static io.leasefs.protocol.transport.LoopbackFixture.takeElement;
import static io.leasefs.protocol.transport.LoopbackFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.runtime.ConnectionListener;
import io.leasefs.protocol.runtime.Protocol.Plane;
import io.leasefs.protocol.transport.LoopbackFixture.Endpoint;
import io.leasefs.protocol.transport.LoopbackFixture.Received;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Failure;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.PoolArenaMetric;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Payloads, framing and the handshake. Every test also checks that no pooled buffer leaks. */
final class DataPlaneTest {
    private static final byte[] HANDSHAKE = ByteBufUtil.getBytes(new Handshake(CLUSTER_ID, "test").encode());

    private final Random random = new Random(1);
    private LoopbackFixture fixture;
    private long initialBufferCount;

    @BeforeEach
    void startServer() throws IOException {
        initialBufferCount = countPooledBuffers();
        fixture = new LoopbackFixture(Plane.DATA);
    }

    @AfterEach
    void stopServerAndCheckLeaks() throws InterruptedException {
        // A thread's cached buffers return to the pool when the thread ends.
        fixture.close();
        waitUntil(() -> countPooledBuffers() <= initialBufferCount);
    }

    @Test
    void sendsMappedRangesInOrderAndCountsThemAgainstTheSendQueue(@TempDir Path directory) throws Exception {
        byte[] content = generateBytes(Protocols.MAX_MESSAGE_PAYLOAD_BYTES);
        Path path = Files.write(directory.resolve("file"), content);
        var openCount = new AtomicInteger();
        Endpoint client = fixture.connectClient();
        try (FileChannel file = FileChannel.open(path)) {
            ByteBuffer mapping = file.map(FileChannel.MapMode.READ_ONLY, 0, content.length);
            BiFunction<Integer, Integer, ByteBuf> rangeFactory = (start, end) -> {
                openCount.incrementAndGet();
                return new MappedRange(mapping.slice(start, end - start), file, start, openCount::decrementAndGet);
            };
            client.runOnLoop(() -> {
                client.connection.send(BytesValue.getDefaultInstance(), rangeFactory.apply(0, content.length));
                assertThat(client.connection.isWritable()).isFalse();
                client.connection.send(BytesValue.getDefaultInstance(), rangeFactory.apply(7, 100));
                client.connection.send(
                        BytesValue.getDefaultInstance(),
                        Unpooled.compositeBuffer()
                                .addComponents(
                                        true,
                                        rangeFactory.apply(5, 300_000),
                                        rangeFactory.apply(300_000, 300_010),
                                        rangeFactory.apply(300_010, 900_000)));
            });

            BlockingQueue<LoopbackFixture.Received> messages = takeElement(fixture.acceptedEndpoints).messages;
            for (byte[] expected :
                    List.of(content, Arrays.copyOfRange(content, 7, 100), Arrays.copyOfRange(content, 5, 900_000))) {
                assertThat(Arrays.mismatch(takeElement(messages).payload(), expected))
                        .isNegative();
            }
            waitUntil(() -> openCount.get() == 0);
        }
    }

    @Test
    void keepsRetainedPayloadsIntactAndReleasesSentOnes() throws Exception {
        BlockingQueue<ByteBuf> retainedPayloads = new LinkedBlockingQueue<>();
        var protocol = LoopbackFixture.createProtocol("second", Plane.DATA);
        fixture.serverNetwork.listen(protocol, () -> fixture.clientLoop, connection -> {
            connection.markAuthenticated();
            return new ConnectionListener<>() {
                @Override
                public void onMessage(BytesValue message, ByteBuf payload) {
                    assertThat(NettyEventLoop.castLoop(fixture.clientLoop)
                                    .getIoLoop()
                                    .inEventLoop())
                            .isTrue();
                    retainedPayloads.add(payload.retain());
                }

                @Override
                public void onClose(Failure cause) {}
            };
        });
        List<byte[]> payloads = new ArrayList<>(List.of(generateBytes(Protocols.MAX_MESSAGE_PAYLOAD_BYTES)));
        for (int index = 0; index < 500; index++) {
            payloads.add(generateBytes(1 + random.nextInt(1 << random.nextInt(21))));
        }
        List<ByteBuf> sentBuffers =
                payloads.stream().map(Unpooled::wrappedBuffer).toList();
        Endpoint client = fixture.connectClient(fixture.clientNetwork, protocol, fixture.address);
        client.runOnLoop(
                () -> sentBuffers.forEach(buffer -> client.connection.send(BytesValue.getDefaultInstance(), buffer)));

        waitUntil(() -> retainedPayloads.size() == payloads.size());
        for (byte[] expectedPayload : payloads) {
            ByteBuf payload = retainedPayloads.remove();
            assertThat(Arrays.mismatch(ByteBufUtil.getBytes(payload), expectedPayload))
                    .isNegative();
            client.runOnLoop(payload::release);
        }
        assertThat(sentBuffers).allMatch(buffer -> buffer.refCnt() == 0);
    }

    @Test
    void releasesQueuedPayloadsWhenConnectFails() throws Exception {
        fixture.serverNetwork.close();
        ByteBuf payload = Unpooled.directBuffer(100).writeZero(100);
        var client = new Endpoint(fixture.clientLoop);
        client.runOnLoop(() -> fixture.clientNetwork
                .connect(fixture.protocol, fixture.address, client.loop, client)
                .send(BytesValue.getDefaultInstance(), payload));
        assertThat(takeElement(client.closeCauses).getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(payload.refCnt()).isZero();
    }

    @Test
    void decodesFramesSplitAtAnyByteAndDropsTruncatedFrame() throws Exception {
        for (int trial = 0; trial < 50; trial++) {
            List<Received> frames = new ArrayList<>();
            byte[] stream = HANDSHAKE;
            for (int index = 0; index < 10; index++) {
                frames.add(generateFrame());
                stream = Bytes.concat(stream, encodeFrame(frames.get(index)));
            }
            byte[] lastFrame = encodeFrame(generateFrame());
            stream = Bytes.concat(stream, Arrays.copyOf(lastFrame, random.nextInt(lastFrame.length)));
            try (Socket socket = openSocket(fixture.address)) {
                for (int offset = 0; offset < stream.length; ) {
                    int length = Math.min(stream.length - offset, 1 + random.nextInt(1 << random.nextInt(16)));
                    socket.getOutputStream().write(stream, offset, length);
                    offset += length;
                }
                Endpoint server = takeElement(fixture.acceptedEndpoints);
                socket.shutdownOutput();
                takeElement(server.closeCauses);
                assertThat(server.messages).hasSameSizeAs(frames);
                for (Received expectedFrame : frames) {
                    assertThat(encodeFrame(server.messages.remove())).isEqualTo(encodeFrame(expectedFrame));
                }
            }
        }
    }

    @Test
    void refusesOversizedFrameFromItsPrefixAlone() throws Exception {
        int[][] lengthPairs = {
            {Protocols.MAX_MESSAGE_BYTES + 1, 0},
            {0, Protocols.MAX_MESSAGE_PAYLOAD_BYTES + 1},
            {-1, 1},
            {Integer.MAX_VALUE, Integer.MAX_VALUE}
        };
        for (int[] lengths : lengthPairs) {
            try (Socket socket = openSocket(fixture.address)) {
                byte[] prefix = ByteBuffer.allocate(8)
                        .putInt(lengths[0])
                        .putInt(lengths[1])
                        .array();
                socket.getOutputStream().write(Bytes.concat(HANDSHAKE, prefix));
                assertThat(takeElement(takeElement(fixture.acceptedEndpoints).closeCauses)
                                .getMessage())
                        .contains("oversized frame");
            }
        }
    }

    @Test
    void refusesIncompleteFramesBeyondBudgetOfAllConnections() throws Exception {
        int frameBytes = Protocols.MAX_MESSAGE_BYTES + Protocols.MAX_MESSAGE_PAYLOAD_BYTES;
        byte[] prefix = ByteBuffer.allocate(8)
                .putInt(Protocols.MAX_MESSAGE_BYTES)
                .putInt(Protocols.MAX_MESSAGE_PAYLOAD_BYTES)
                .array();
        List<Endpoint> endpoints = new ArrayList<>();
        try (Closer sockets = Closer.create()) {
            while (endpoints.size() < DataPlane.FRAME_BUDGET_BYTES / frameBytes + 2) {
                sockets.register(openSocket(fixture.address)).getOutputStream().write(Bytes.concat(HANDSHAKE, prefix));
                endpoints.add(takeElement(fixture.acceptedEndpoints));
            }
            waitUntil(() -> endpoints.stream()
                    .flatMap(endpoint -> endpoint.closeCauses.stream())
                    .anyMatch(cause -> cause.getMessage().contains("no receive memory")));
        }
        waitUntil(() -> endpoints.stream().noneMatch(endpoint -> endpoint.closeCauses.isEmpty()));

        Endpoint client = fixture.connectClient();
        ByteBuf payload = Unpooled.wrappedBuffer(new byte[Protocols.MAX_MESSAGE_PAYLOAD_BYTES]);
        client.runOnLoop(() -> client.connection.send(BytesValue.getDefaultInstance(), payload));
        assertThat(takeElement(takeElement(fixture.acceptedEndpoints).messages).payload())
                .hasSize(Protocols.MAX_MESSAGE_PAYLOAD_BYTES);
    }

    @Test
    void survivesCorruptedStreams() throws Exception {
        for (int trial = 0; trial < 500; trial++) {
            byte[] stream = Bytes.concat(HANDSHAKE, encodeFrame(generateFrame()), generateBytes(random.nextInt(64)));
            for (int count = random.nextInt(4); count >= 0; count--) {
                stream[random.nextInt(Math.min(stream.length, 64))] = (byte) random.nextInt();
            }
            try (Socket socket = openSocket(fixture.address)) {
                socket.getOutputStream().write(stream);
                socket.shutdownOutput();
                assertThat(socket.getInputStream().readAllBytes().length).isLessThanOrEqualTo(HANDSHAKE.length);
            } catch (SocketException error) {
                // The server closed the socket with input unread.
                assertThat(error).hasMessageMatching(".*(reset|Broken pipe|not connected).*");
            }
        }
        Endpoint client = fixture.connectClient();
        BytesValue expectedMessage = BytesValue.of(ByteString.copyFromUtf8("after the corrupted streams"));
        client.sendMessage(expectedMessage);
        waitUntil(() -> fixture.acceptedEndpoints.stream()
                .flatMap(server -> server.messages.stream())
                .anyMatch(received -> received.message().equals(expectedMessage)));
    }

    @Test
    void closesSilentConnector() throws Exception {
        try (var network = new SocketNetwork(CLUSTER_ID, LoopbackFixture.LOOPBACK_NODE, 50);
                Socket socket = openSocket(LoopbackFixture.bindFreePort(network::bindDataPlane))) {
            assertThat(socket.getInputStream().read()).isEqualTo(-1);
        }
    }

    @Test
    void answersOtherWireVersionWithRefusal() throws Exception {
        byte[] handshake = HANDSHAKE.clone();
        handshake[5]++;
        try (Socket socket = openSocket(fixture.address)) {
            socket.getOutputStream().write(handshake);
            assertThat(Handshake.decode(
                            Unpooled.wrappedBuffer(socket.getInputStream().readAllBytes())))
                    .isEqualTo(new Handshake(CLUSTER_ID, ""));
        }
        assertThat(fixture.acceptedEndpoints).isEmpty();
    }

    private Received generateFrame() {
        return new Received(
                BytesValue.of(ByteString.copyFrom(generateBytes(random.nextInt(1 << random.nextInt(16))))),
                generateBytes(random.nextInt(1 << random.nextInt(18))));
    }

    private byte[] generateBytes(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }

    private static byte[] encodeFrame(Received frame) {
        byte[] message = frame.message().toByteArray();
        return ByteBuffer.allocate(8 + message.length + frame.payload().length)
                .putInt(message.length)
                .putInt(frame.payload().length)
                .put(message)
                .put(frame.payload())
                .array();
    }

    private static Socket openSocket(String address) throws IOException {
        var socket = new Socket();
        socket.setTcpNoDelay(true);
        socket.setSoTimeout((int) TimeUnit.SECONDS.toMillis(LoopbackFixture.TIMEOUT_SECONDS));
        socket.connect(Sockets.parseAddress(address));
        return socket;
    }

    private static long countPooledBuffers() {
        return PooledByteBufAllocator.DEFAULT.metric().directArenas().stream()
                .mapToLong(PoolArenaMetric::numActiveAllocations)
                .sum();
    }
}
