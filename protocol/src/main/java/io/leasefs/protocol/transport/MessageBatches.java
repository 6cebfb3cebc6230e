package io.leasefs.protocol.transport;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.ExtensionRegistryLite;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.grpc.Drainable;
import io.grpc.KnownLength;
import io.grpc.MethodDescriptor;
import io.leasefs.protocol.Protocols;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/**
 * The gRPC message of a control connection: up to {@link #MAX_MESSAGE_COUNT} protobuf messages, each after its length
 * as a varint. With batches, the cost of gRPC's framing, flow control and thread switch occurs only once per loop
 * iteration.
 */
final class MessageBatches implements MethodDescriptor.Marshaller<byte[]> {
    static final String SERVICE_NAME = "leasefs.Control";
    static final int MAX_MESSAGE_COUNT = 1024;

    /** A sender ends a batch once it has this size. */
    static final int TARGET_BYTES = 64 << 10;

    static final int MAX_BYTES = TARGET_BYTES + Protocols.MAX_MESSAGE_BYTES + Long.BYTES;

    private MessageBatches() {}

    static MethodDescriptor<byte[], byte[]> createMethod(String protocolName) {
        var marshaller = new MessageBatches();
        return MethodDescriptor.newBuilder(marshaller, marshaller)
                .setType(MethodDescriptor.MethodType.BIDI_STREAMING)
                .setFullMethodName(MethodDescriptor.generateFullMethodName(SERVICE_NAME, protocolName))
                .build();
    }

    /** Encodes {@code messages}; {@code length} is the sum of their {@code computeMessageSizeNoTag}. */
    static byte[] encodeBatch(List<? extends Message> messages, int length) {
        byte[] batch = new byte[length];
        CodedOutputStream output = CodedOutputStream.newInstance(batch);
        try {
            for (Message message : messages) {
                output.writeMessageNoTag(message);
            }
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
        return batch;
    }

    static <M extends Message> List<M> decodeBatch(byte[] batch, Parser<M> parser) throws IOException {
        CodedInputStream input = CodedInputStream.newInstance(batch);
        List<M> messages = new ArrayList<>();
        while (!input.isAtEnd()) {
            if (messages.size() == MAX_MESSAGE_COUNT) {
                throw new IOException("batch has more than " + MAX_MESSAGE_COUNT + " messages");
            }
            int startIndex = input.getTotalBytesRead();
            messages.add(input.readMessage(parser, ExtensionRegistryLite.getEmptyRegistry()));
            int length = input.getTotalBytesRead() - startIndex;
            if (length > Protocols.MAX_MESSAGE_BYTES + Integer.BYTES) {
                throw new IOException("message of " + length + " bytes exceeds " + Protocols.MAX_MESSAGE_BYTES);
            }
        }
        return messages;
    }

    @Override
    public InputStream stream(byte[] batch) {
        return new BatchStream(batch);
    }

    /** gRPC would copy any other stream through a new buffer of 8 KiB, however short the batch is. */
    private static final class BatchStream extends ByteArrayInputStream implements Drainable {
        BatchStream(byte[] batch) {
            super(batch);
        }

        @Override
        public int drainTo(OutputStream target) throws IOException {
            int byteCount = count - pos;
            target.write(buf, pos, byteCount);
            pos = count;
            return byteCount;
        }
    }

    @Override
    public byte[] parse(InputStream stream) {
        try {
            return stream instanceof KnownLength ? stream.readNBytes(stream.available()) : stream.readAllBytes();
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }
}
