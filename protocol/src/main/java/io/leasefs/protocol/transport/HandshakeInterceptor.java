package io.leasefs.protocol.transport;

import io.grpc.ClientInterceptor;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.grpc.stub.MetadataUtils;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ErrorCode;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;

/** Refuses every gRPC call whose {@link Handshake} header names another cluster or wire version. */
final class HandshakeInterceptor implements ServerInterceptor {
    static final Status.Code REJECTION_CODE = Status.Code.FAILED_PRECONDITION;

    private static final Metadata.Key<byte[]> HEADER_KEY =
            Metadata.Key.of("leasefs-handshake-bin", Metadata.BINARY_BYTE_MARSHALLER);

    private final Handshake handshake;

    HandshakeInterceptor(String clusterId) {
        this.handshake = new Handshake(clusterId, "");
    }

    /** Returns the interceptor that adds the header to a client's calls. */
    ClientInterceptor createClientInterceptor() {
        var headers = new Metadata();
        headers.put(HEADER_KEY, ByteBufUtil.getBytes(handshake.encode()));
        return MetadataUtils.newAttachHeadersInterceptor(headers);
    }

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        try {
            byte[] header = headers.get(HEADER_KEY);
            Handshake peerHandshake = header == null ? null : Handshake.decode(Unpooled.wrappedBuffer(header));
            if (peerHandshake == null) {
                throw LeaseFsException.create(
                        ErrorCode.HANDSHAKE_REJECTED, "header %s is missing or truncated", HEADER_KEY.name());
            }
            handshake.verifyPeer(peerHandshake);
        } catch (LeaseFsException error) {
            return rejectCall(call, error.getFailure().getMessage());
        }
        return next.startCall(call, headers);
    }

    static <Q> ServerCall.Listener<Q> rejectCall(ServerCall<Q, ?> call, String reason) {
        call.close(REJECTION_CODE.toStatus().withDescription(reason), new Metadata());
        return new ServerCall.Listener<>() {};
    }
}
