package io.leasefs.protocol.transport;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.runtime.SharedByteBudget;
import io.leasefs.protocol.wire.ErrorCode;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.CompositeByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * One end of a data connection. After the {@link Handshake}, each direction is a sequence of frames:
 *
 * <pre>
 * u32  message length, at most Protocols.MAX_MESSAGE_BYTES
 * u32  payload length, at most Protocols.MAX_MESSAGE_PAYLOAD_BYTES
 *      the protobuf message, then the payload
 * </pre>
 */
final class DataConnection<S extends Message, R extends Message> extends SocketConnection<S, R> {
    private static final int PREFIX_BYTES = 8;
    private static final int HEADER_BUFFER_BYTES = 1024;

    /** The limit on a frame before authentication, which exceeds the size of every request that carries a grant. */
    private static final int MAX_UNAUTHENTICATED_FRAME_BYTES = 4096;

    /** Bounds the error responses that wait in the send queue of a peer that does not read. */
    private static final int MAX_UNAUTHENTICATED_FRAME_COUNT = 256;

    private final Channel channel;
    private final ReceiveBuffer receiveBuffer;
    private final boolean hasTls;

    /** What the peer's handshake must match; null once it has been verified. */
    private @Nullable Handshake expectedHandshake;

    /** Encoded frames that the channel has not been given yet. Only the last may have a payload. */
    private @Nullable ByteBuf pendingHeaders;

    /** Null on the connecting side, whose own requests bound what it receives. */
    private @Nullable FrameReservation reservation;

    /** Null on the connecting side, and once the peer is authenticated. */
    private @Nullable Runnable authenticationHandler;

    private int unauthenticatedFrameCount;
    private boolean isDecodingSuspended;
    private final AtomicLong inputCounter = new AtomicLong();

    /** Wraps {@code channel}, which is registered with {@code loop} and need not be connected yet. */
    DataConnection(
            NettyEventLoop loop,
            R receivedPrototype,
            String peerAddress,
            Channel channel,
            @Nullable Handshake expectedHandshake) {
        super(loop, receivedPrototype, peerAddress, Protocols.MAX_MESSAGE_PAYLOAD_BYTES);
        this.channel = channel;
        this.receiveBuffer = channel.attr(ReceiveBuffer.ATTRIBUTE).get();
        this.hasTls = channel.pipeline().get(SslHandler.class) != null;
        this.expectedHandshake = expectedHandshake;
        channel.pipeline().addLast(new ChannelEvents());
    }

    /**
     * Accepts only small frames until {@link #markAuthenticated} runs {@code authenticationHandler}. Then charges
     * incomplete frames to {@code budget}, and fails the connection if it is exhausted.
     */
    void limitFrames(SharedByteBudget budget, Runnable authenticationHandler) {
        this.authenticationHandler = authenticationHandler;
        reservation = new FrameReservation(
                budget,
                loop,
                channel.config()::isAutoRead,
                () -> failConnection(ErrorCode.UNAVAILABLE, "the peer does not complete its frame"));
    }

    @Override
    public void markAuthenticated() {
        if (authenticationHandler != null) {
            authenticationHandler.run();
            authenticationHandler = null;
        }
    }

    @Override
    public boolean copiesPayloads() {
        return hasTls;
    }

    @Override
    public ByteBuf copyPayload(ByteBuf payload) throws IOException {
        return MappedRange.copyPayload(payload);
    }

    @Override
    public long getInputCounter() {
        return inputCounter.get();
    }

    @Override
    public boolean isWritable() {
        return channel.isWritable();
    }

    @Override
    public void setReadEnabled(boolean isEnabled) {
        if (!isClosed()) {
            channel.config().setAutoRead(isEnabled);
            if (isEnabled && isDecodingSuspended) {
                isDecodingSuspended = false;
                loop.tryExecute(this::decodeFrames);
            }
        }
    }

    @Override
    void writeMessage(S message, ByteBuf payload) {
        int messageLength = message.getSerializedSize();
        ByteBuf headers = reserveHeaderBytes(PREFIX_BYTES + messageLength);
        headers.writeInt(messageLength).writeInt(payload.readableBytes());
        try {
            var output = CodedOutputStream.newInstance(headers.internalNioBuffer(headers.writerIndex(), messageLength));
            message.writeTo(output);
            output.flush();
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
        headers.writerIndex(headers.writerIndex() + messageLength);
        if (payload.isReadable()) {
            writePendingHeaders();
            writePayload(payload);
        }
        payload.release();
    }

    private void writePayload(ByteBuf payload) {
        if (hasTls && reservation != null) {
            // A server charges a response to its memory budget until the payload is released, so the release
            // must wait until the ciphertext is sent.
            payload.retain();
            channel.write(payload.retainedSlice()).addListener(write -> payload.release());
            return;
        }
        if (!hasTls && payload.readableBytes() >= Protocols.MIN_SENDFILE_BYTES) {
            if (payload instanceof MappedRange range) {
                channel.write(range.createRegion(), channel.voidPromise());
                return;
            }
            if (payload instanceof CompositeByteBuf parts
                    && parts.readableBytes() == parts.capacity()
                    && parts.internalComponent(0) instanceof MappedRange) {
                parts.forEach(this::writePayload);
                return;
            }
        }
        // The channel advances the reader index, and the caller may hold another reference to the payload.
        channel.write(payload.retainedSlice(), channel.voidPromise());
    }

    @Override
    void flushMessages() {
        writePendingHeaders();
        if (channel.isActive()) {
            channel.flush();
        }
    }

    @Override
    void closeTransport() {
        ReferenceCountUtil.release(pendingHeaders);
        pendingHeaders = null;
        releaseFrame();
        channel.close();
    }

    /** Returns whether a socket or its peer caused {@code error}. The TLS handler wraps what it throws on bad input. */
    static boolean isPeerFailure(Throwable error) {
        return error instanceof IOException || error instanceof DecoderException;
    }

    /** Delivers every complete frame in the receive buffer. */
    void decodeFrames() {
        try {
            boolean hasProgress = verifyHandshake();
            while (hasProgress && !isClosed()) {
                // The owner may be about to authenticate the peer, which lifts the limits on the next frames.
                isDecodingSuspended =
                        authenticationHandler != null && !channel.config().isAutoRead();
                hasProgress = !isDecodingSuspended && decodeFrame();
            }
        } catch (LeaseFsException error) {
            failConnection(error);
        } catch (InvalidProtocolBufferException error) {
            failConnection(ErrorCode.UNAVAILABLE, "received a malformed message: " + error.getMessage());
        }
        if (isClosed()) {
            receiveBuffer.releaseBytes();
        } else {
            receiveBuffer.releaseIfEmpty();
        }
    }

    private boolean verifyHandshake() throws LeaseFsException {
        if (expectedHandshake != null) {
            Handshake peerHandshake = Handshake.decode(receiveBuffer.getBytes());
            if (peerHandshake == null) {
                return false;
            }
            expectedHandshake.verifyPeer(peerHandshake);
            expectedHandshake = null;
        }
        return true;
    }

    private boolean decodeFrame() throws LeaseFsException, InvalidProtocolBufferException {
        ByteBuf input = receiveBuffer.getBytes();
        receiveBuffer.setFrameLength(0);
        if (input.readableBytes() < PREFIX_BYTES) {
            return false;
        }
        long messageLength = input.getUnsignedInt(input.readerIndex());
        long payloadLength = input.getUnsignedInt(input.readerIndex() + Integer.BYTES);
        if (messageLength > Protocols.MAX_MESSAGE_BYTES
                || payloadLength > Protocols.MAX_MESSAGE_PAYLOAD_BYTES
                || (authenticationHandler != null && messageLength + payloadLength > MAX_UNAUTHENTICATED_FRAME_BYTES)) {
            throw LeaseFsException.create(
                    ErrorCode.UNAVAILABLE,
                    "received an oversized frame: messageLength %d, payloadLength %d",
                    messageLength,
                    payloadLength);
        }
        int frameLength = (int) (PREFIX_BYTES + messageLength + payloadLength);
        if (input.readableBytes() < frameLength) {
            if (reservation != null && !reservation.tryReserveFrame(frameLength)) {
                throw LeaseFsException.create(
                        ErrorCode.UNAVAILABLE, "no receive memory is left for a frame of %d bytes", frameLength);
            }
            receiveBuffer.setFrameLength(frameLength);
            return false;
        }
        releaseFrame();
        if (authenticationHandler != null && ++unauthenticatedFrameCount > MAX_UNAUTHENTICATED_FRAME_COUNT) {
            throw LeaseFsException.create(
                    ErrorCode.UNAVAILABLE, "received %d frames without a valid grant", unauthenticatedFrameCount);
        }
        R message = parser.parseFrom(input.internalNioBuffer(input.readerIndex() + PREFIX_BYTES, (int) messageLength));
        input.skipBytes(PREFIX_BYTES + (int) messageLength);
        ByteBuf payload = receiveBuffer.readPayload((int) payloadLength);
        deliverMessage(message, payload);
        payload.release();
        return true;
    }

    private void releaseFrame() {
        if (reservation != null) {
            reservation.releaseFrame();
        }
    }

    private ByteBuf reserveHeaderBytes(int length) {
        if (pendingHeaders != null && pendingHeaders.isWritable(length)) {
            return pendingHeaders;
        }
        writePendingHeaders();
        pendingHeaders = channel.alloc().directBuffer(Math.max(length, HEADER_BUFFER_BYTES));
        return pendingHeaders;
    }

    private void writePendingHeaders() {
        ByteBuf headers = pendingHeaders;
        if (headers != null) {
            pendingHeaders = null;
            channel.write(headers, channel.voidPromise());
        }
    }

    private final class ChannelEvents extends ChannelInboundHandlerAdapter {
        private final Runnable frameDecoder = DataConnection.this::decodeFrames;

        @Override
        public void channelActive(ChannelHandlerContext context) {
            flushMessages();
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object buffer) {
            inputCounter.incrementAndGet();
            receiveBuffer.receiveBytes((ByteBuf) buffer, frameDecoder);
        }

        @Override
        public void channelReadComplete(ChannelHandlerContext context) {
            receiveBuffer.releaseIfEmpty();
        }

        @Override
        public void channelWritabilityChanged(ChannelHandlerContext context) {
            // Netty fires this inside a flush, where a listener's sends would not be flushed with the others.
            if (channel.isWritable()) {
                loop.tryExecute(() -> {
                    if (channel.isWritable()) {
                        deliverWritable();
                    }
                });
            }
        }

        @Override
        public void channelUnregistered(ChannelHandlerContext context) {
            failConnection(ErrorCode.UNAVAILABLE, "closed by the peer");
            receiveBuffer.releaseBytes();
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
            if (!isPeerFailure(error)) {
                loop.reportException(error);
            }
            failConnection(error);
        }
    }
}
