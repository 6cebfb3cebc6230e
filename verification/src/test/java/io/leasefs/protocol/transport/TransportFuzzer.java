package io.leasefs.protocol.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Suppliers;
import com.google.protobuf.CodedOutputStream;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.runtime.ConnectionListener;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.ReadRequest;
import io.leasefs.protocol.wire.ReadResponse;
import io.leasefs.verification.fuzz.FuzzInput;
import io.leasefs.verification.fuzz.MessageMutator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/** Sends mutated handshakes and frames to its own loopback server, and decodes mutated control batches. */
public final class TransportFuzzer {
    private static final String CLUSTER_ID = "fuzz";
    private static final String HOST = "127.0.0.1";
    private static final int CLOSE_TIMEOUT_MILLIS = 60_000;
    private static final int MAX_BIND_ATTEMPT_COUNT = 100;
    private static final Queue<Throwable> UNCAUGHT_EXCEPTIONS = new ConcurrentLinkedQueue<>();
    private static final Supplier<Integer> SERVER_PORT = Suppliers.memoize(TransportFuzzer::startServer);

    private TransportFuzzer() {}

    public static void runInput(FuzzInput input) throws IOException {
        if (input.readChance(4)) {
            decodeBatch(input);
        } else {
            sendStream(input);
        }
    }

    private static void decodeBatch(FuzzInput input) {
        MetadataRequest request = MessageMutator.mutateMessage(MetadataRequest.getDefaultInstance(), input);
        int length = 2 * CodedOutputStream.computeMessageSizeNoTag(request);
        byte[] batch = MessageBatches.encodeBatch(List.of(request, request), length);
        mutateStream(batch, input);
        try {
            assertThat(MessageBatches.decodeBatch(batch, MetadataRequest.parser()))
                    .hasSizeLessThanOrEqualTo(MessageBatches.MAX_MESSAGE_COUNT);
        } catch (IOException error) {
            assertThat(error).hasMessageNotContaining("Exception");
        }
    }

    /** The server must close the connection at the end of the stream, or before. */
    private static void sendStream(FuzzInput input) throws IOException {
        ByteBuf stream = Unpooled.buffer().writeBytes(new Handshake(CLUSTER_ID, Protocols.READ.name()).encode());
        for (int count = input.readIndex(4); count > 0; count--) {
            byte[] message = MessageMutator.mutateMessage(ReadRequest.getDefaultInstance(), input)
                    .toByteArray();
            int payloadLength = input.readIndex(1 << input.readIndex(18));
            stream.writeInt(message.length).writeInt(payloadLength);
            stream.writeBytes(message).writeZero(payloadLength);
        }
        byte[] bytes = ByteBufUtil.getBytes(stream);
        mutateStream(bytes, input);
        int splitIndex = input.readIndex(bytes.length);
        try (var socket = new Socket(InetAddress.ofLiteral(HOST), SERVER_PORT.get())) {
            socket.setSoTimeout(CLOSE_TIMEOUT_MILLIS);
            socket.setTcpNoDelay(true);
            try {
                socket.getOutputStream().write(bytes, 0, splitIndex);
                socket.getOutputStream().write(bytes, splitIndex, bytes.length - splitIndex);
                socket.shutdownOutput();
                socket.getInputStream().transferTo(OutputStream.nullOutputStream());
            } catch (SocketException _) {
                // A close with unread input resets the connection.
            }
        }
        assertThat(UNCAUGHT_EXCEPTIONS).isEmpty();
    }

    private static void mutateStream(byte[] bytes, FuzzInput input) {
        for (int count = input.readIndex(3); count > 0; count--) {
            input.mutateBytes(bytes, 0, input.readChance(4) ? bytes.length : Math.min(bytes.length, 64));
        }
    }

    private static int startServer() {
        var pool = new EventLoopPool("fuzz", 1, (_, error) -> UNCAUGHT_EXCEPTIONS.add(error));
        var network = new SocketNetwork(CLUSTER_ID, TransportSecurity.LOOPBACK_CLIENT);
        network.listen(Protocols.READ, pool.getLoops()::getFirst, connection -> new ConnectionListener<>() {
            @Override
            public void onMessage(ReadRequest request, ByteBuf payload) {
                connection.markAuthenticated();
                connection.send(ReadResponse.getDefaultInstance(), payload.retainedDuplicate());
            }

            @Override
            public void onClose(Failure cause) {}
        });
        for (int attempt = 1; ; attempt++) {
            int port = ThreadLocalRandom.current().nextInt(12_500, 13_000);
            try {
                network.bindDataPlane(HOST + ":" + port);
                return port;
            } catch (IOException error) {
                assertThat(attempt).as("attempts to bind: %s", error).isLessThan(MAX_BIND_ATTEMPT_COUNT);
            }
        }
    }
}
