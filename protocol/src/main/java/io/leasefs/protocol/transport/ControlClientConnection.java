package io.leasefs.protocol.transport;

import com.google.common.base.Throwables;
import com.google.protobuf.Message;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.leasefs.protocol.runtime.Protocol;
import io.leasefs.protocol.wire.ErrorCode;
import java.net.ConnectException;
import java.util.function.IntConsumer;

/**
 * The connecting end of a control connection. It has its own channel, and so its own socket: no reconnect back-off
 * or half-open socket of an earlier connection affects it.
 */
final class ControlClientConnection<Q extends Message, R extends Message> extends ControlConnection<Q, R> {
    private final ClientCall<byte[], byte[]> call;
    private final Runnable channelCloser;
    private final IntConsumer timeoutExtender;
    private final boolean hasTls;

    private volatile boolean isEstablished;
    private long sentBytes;

    ControlClientConnection(
            NettyEventLoop loop,
            Protocol<Q, R> protocol,
            String address,
            ManagedChannel channel,
            boolean hasTls,
            IntConsumer timeoutExtender,
            Runnable channelCloser) {
        super(loop, protocol.responsePrototype(), address);
        this.channelCloser = channelCloser;
        this.timeoutExtender = timeoutExtender;
        this.hasTls = hasTls;
        this.call = channel.newCall(
                MessageBatches.createMethod(protocol.name()),
                CallOptions.DEFAULT.withOnReadyThreshold(Sockets.HIGH_WATERMARK_BYTES));
    }

    void startCall() {
        call.start(new CallEvents(), new Metadata());
        call.request(WINDOW_BATCH_COUNT);
    }

    @Override
    public boolean detectsUnreachableHost() {
        return Sockets.supportsDeliveryTimeout();
    }

    @Override
    public void extendDeliveryTimeout(int extraSeconds) {
        timeoutExtender.accept(extraSeconds);
    }

    @Override
    void sendBatch(byte[] batch) {
        sentBytes += batch.length;
        call.sendMessage(batch);
    }

    @Override
    void requestBatches(int batchCount) {
        call.request(batchCount);
    }

    @Override
    boolean isCallReady() {
        // gRPC queues messages while it connects, but reports the call as not ready.
        return isEstablished ? call.isReady() : sentBytes < Sockets.HIGH_WATERMARK_BYTES;
    }

    @Override
    void closeTransport() {
        call.cancel("closed by the client", null);
        channelCloser.run();
    }

    private final class CallEvents extends ClientCall.Listener<byte[]> {
        @Override
        public void onMessage(byte[] batch) {
            receiveBatch(batch);
        }

        @Override
        public void onReady() {
            isEstablished = true;
            receiveReady();
        }

        @Override
        public void onClose(Status status, Metadata trailers) {
            String rejection = status.getCause() == null ? null : TransportSecurity.findRejection(status.getCause());
            if (rejection != null) {
                receiveClose(ErrorCode.HANDSHAKE_REJECTED, rejection);
                return;
            }
            boolean isRejected = status.getCode() == HandshakeInterceptor.REJECTION_CODE
                    || status.getCode() == Status.Code.UNIMPLEMENTED;
            // This error is the only symptom that a plaintext client gets from a server with TLS.
            boolean isClosedBeforeSettings =
                    !hasTls && !isEstablished && !(status.getCause() instanceof ConnectException);
            String problem = status.getCause() != null
                    ? Throwables.getRootCause(status.getCause()).getMessage()
                    : status.getDescription();
            receiveClose(
                    isRejected ? ErrorCode.HANDSHAKE_REJECTED : ErrorCode.UNAVAILABLE,
                    (problem != null ? problem : "closed by the peer")
                            + (isClosedBeforeSettings ? " (a server with TLS needs tls.ca.file)" : ""));
        }
    }
}
