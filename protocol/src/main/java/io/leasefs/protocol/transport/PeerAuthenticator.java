package io.leasefs.protocol.transport;

import io.grpc.Attributes;
import io.grpc.ClientInterceptor;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.stub.MetadataUtils;
import io.leasefs.protocol.runtime.Protocol;
import io.leasefs.protocol.security.NodeRole;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Admits a gRPC call only from the role that its method requires. An unlisted method requires a metadata server. */
final class PeerAuthenticator implements ServerInterceptor {
    private static final Metadata.Key<byte[]> NODE_SECRET_KEY =
            Metadata.Key.of("leasefs-node-secret-bin", Metadata.BINARY_BYTE_MARSHALLER);

    private final TransportSecurity security;
    private final UnauthenticatedSockets unauthenticatedSockets;
    private final Map<String, Protocol<?, ?>> protocolsByMethodName = new HashMap<>();

    PeerAuthenticator(
            TransportSecurity security, UnauthenticatedSockets unauthenticatedSockets, List<Acceptor<?, ?>> acceptors) {
        this.security = security;
        this.unauthenticatedSockets = unauthenticatedSockets;
        for (Acceptor<?, ?> acceptor : acceptors) {
            protocolsByMethodName.put(
                    MessageBatches.createMethod(acceptor.protocol().name()).getFullMethodName(), acceptor.protocol());
        }
    }

    /** Returns the interceptor with which a node without TLS presents its secret. */
    static ClientInterceptor createClientInterceptor(TransportSecurity security) {
        var headers = new Metadata();
        if (!security.getNodeSecret().isEmpty()) {
            headers.put(NODE_SECRET_KEY, security.getNodeSecret().toByteArray());
        }
        return MetadataUtils.newAttachHeadersInterceptor(headers);
    }

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        Attributes attributes = call.getAttributes();
        Predicate<NodeRole> hasRole = role -> security.isPeerNode(
                role, attributes.get(Grpc.TRANSPORT_ATTR_SSL_SESSION), headers.get(NODE_SECRET_KEY));
        Protocol<?, ?> protocol =
                protocolsByMethodName.get(call.getMethodDescriptor().getFullMethodName());
        if (protocol == null || !protocol.admitsClients()) {
            NodeRole requiredRole = protocol == null ? NodeRole.METADATA_SERVER : protocol.peerRole();
            if (!hasRole.test(requiredRole)) {
                return HandshakeInterceptor.rejectCall(
                        call, "the caller lacks the credentials of a " + requiredRole + " of this cluster");
            }
            markAuthenticated(call);
        } else if (hasRole.test(NodeRole.GATEWAY)) {
            markAuthenticated(call);
        } else if (!unauthenticatedSockets.admitCall(
                attributes.get(Grpc.TRANSPORT_ATTR_LOCAL_ADDR), attributes.get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR))) {
            return HandshakeInterceptor.rejectCall(
                    call, "a socket may have only one call until it has presented a valid token");
        }
        return next.startCall(call, headers);
    }

    void markAuthenticated(ServerCall<?, ?> call) {
        Attributes attributes = call.getAttributes();
        unauthenticatedSockets.markAuthenticated(
                attributes.get(Grpc.TRANSPORT_ATTR_LOCAL_ADDR), attributes.get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR));
    }
}
