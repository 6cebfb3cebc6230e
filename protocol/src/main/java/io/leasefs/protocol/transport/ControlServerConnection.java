package io.leasefs.protocol.transport;

import com.google.protobuf.Message;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.leasefs.protocol.wire.ErrorCode;
import java.util.concurrent.RejectedExecutionException;

/** The accepting end of a control connection. */
final class ControlServerConnection<Q extends Message, R extends Message> extends ControlConnection<R, Q> {
    private final ServerCall<byte[], byte[]> call;
    private final PeerAuthenticator authenticator;
    private boolean isAuthenticated;

    private ControlServerConnection(
            NettyEventLoop loop, Q requestPrototype, ServerCall<byte[], byte[]> call, PeerAuthenticator authenticator) {
        super(loop, requestPrototype, String.valueOf(call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR)));
        this.call = call;
        this.authenticator = authenticator;
    }

    /** Starts a connection for {@code call}. Runs on gRPC's thread. */
    static <Q extends Message, R extends Message> ServerCall.Listener<byte[]> acceptCall(
            Acceptor<Q, R> acceptor, ServerCall<byte[], byte[]> call, PeerAuthenticator authenticator) {
        var connection = new ControlServerConnection<Q, R>(
                acceptor.pickLoop(), acceptor.protocol().requestPrototype(), call, authenticator);
        call.setOnReadyThreshold(Sockets.HIGH_WATERMARK_BYTES);
        call.sendHeaders(new Metadata());
        call.request(WINDOW_BATCH_COUNT);
        // gRPC calls the listener only after this method returns, so this task precedes every delivery.
        if (!connection.loop.tryExecute(() -> connection.attachListener(acceptor.listenerFactory()))) {
            connection.closeTransport();
        }
        return connection.new CallEvents();
    }

    @Override
    public void markAuthenticated() {
        if (!isAuthenticated) {
            isAuthenticated = true;
            authenticator.markAuthenticated(call);
        }
    }

    @Override
    void sendBatch(byte[] batch) {
        runCallOperation(() -> call.sendMessage(batch));
    }

    @Override
    void requestBatches(int batchCount) {
        runCallOperation(() -> call.request(batchCount));
    }

    @Override
    boolean isCallReady() {
        return call.isReady();
    }

    @Override
    void closeTransport() {
        runCallOperation(() -> call.close(Status.OK, new Metadata()));
    }

    /** The loop may still use the call after {@link SocketNetwork#close} has ended gRPC's threads. */
    private void runCallOperation(Runnable operation) {
        try {
            operation.run();
        } catch (RejectedExecutionException error) {
            receiveClose(ErrorCode.UNAVAILABLE, "the network is closed");
        }
    }

    private final class CallEvents extends ServerCall.Listener<byte[]> {
        @Override
        public void onMessage(byte[] batch) {
            receiveBatch(batch);
        }

        @Override
        public void onReady() {
            receiveReady();
        }

        @Override
        public void onHalfClose() {
            onCancel();
        }

        @Override
        public void onComplete() {
            onCancel();
        }

        @Override
        public void onCancel() {
            receiveClose(ErrorCode.UNAVAILABLE, "closed by the peer");
        }
    }
}
