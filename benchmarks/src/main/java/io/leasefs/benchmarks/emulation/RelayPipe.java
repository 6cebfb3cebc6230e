package io.leasefs.benchmarks.emulation;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.Message;
import io.leasefs.protocol.runtime.EventLoop;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.function.Consumer;

/** The frames between a {@link RelayedNetwork} and its {@link SocketRelay}. Any thread may send. */
final class RelayPipe {
    enum Kind {
        /** The body is the address. */
        CONNECT,
        /** The body has the messages that one loop iteration has sent, so that they share a packet as they would without a relay. */
        MESSAGES,
        /** The body is one byte: the seconds. */
        EXTEND_DELIVERY_TIMEOUT,
        /** The body is empty from the client, and a {@code Failure} from the relay. */
        CLOSE
    }

    interface FrameHandler {
        void handleFrame(int connectionId, Kind kind, byte[] body) throws IOException;
    }

    private final DataOutputStream output;

    RelayPipe(OutputStream output) {
        this.output = new DataOutputStream(new BufferedOutputStream(output));
    }

    synchronized void sendFrame(int connectionId, Kind kind, byte[] body) {
        try {
            output.writeInt(connectionId);
            output.writeUTF(kind.name());
            output.writeInt(body.length);
            output.write(body);
            output.flush();
        } catch (IOException _) {
            // The other process has ended, which the reader of its frames notices.
        }
    }

    /** Returns at the end of {@code stream}. {@code handler} must not block. */
    static void readFrames(InputStream stream, FrameHandler handler) throws IOException {
        var input = new DataInputStream(new BufferedInputStream(stream));
        try {
            while (true) {
                handler.handleFrame(input.readInt(), Kind.valueOf(input.readUTF()), input.readNBytes(input.readInt()));
            }
        } catch (EOFException _) {
            // The other process has ended.
        }
    }

    @SuppressWarnings("unchecked") // The parser of a generated message returns that message's class.
    static <M extends Message> void parseMessages(byte[] body, M prototype, Consumer<M> consumer) {
        var input = new ByteArrayInputStream(body);
        try {
            while (input.available() > 0) {
                consumer.accept((M) requireNonNull(prototype.getParserForType().parseDelimitedFrom(input)));
            }
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    /** The messages of one connection that wait for the end of the loop iteration. Confined to that loop. */
    final class Batch {
        private final int connectionId;
        private final EventLoop loop;
        private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();

        Batch(int connectionId, EventLoop loop) {
            this.connectionId = connectionId;
            this.loop = loop;
        }

        void addMessage(Message message) {
            if (bytes.size() == 0) {
                loop.execute(this::flushMessages);
            }
            try {
                message.writeDelimitedTo(bytes);
            } catch (IOException error) {
                throw new UncheckedIOException(error);
            }
        }

        void sendClose(byte[] body) {
            flushMessages();
            sendFrame(connectionId, Kind.CLOSE, body);
        }

        private void flushMessages() {
            if (bytes.size() > 0) {
                sendFrame(connectionId, Kind.MESSAGES, bytes.toByteArray());
                bytes.reset();
            }
        }
    }
}
