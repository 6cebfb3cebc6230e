package io.leasefs.protocol.runtime;

import com.google.common.base.Preconditions;
import com.google.protobuf.Message;
import io.leasefs.protocol.security.NodeRole;

/**
 * The message types of one kind of {@link Connection}.
 *
 * @param name identifies the protocol in the handshake
 * @param plane selects the transport
 * @param requestPrototype the default instance of what the connecting side sends
 * @param responsePrototype the default instance of what the accepting side sends
 * @param admitsClients whether requests carry tokens or grants, which the listener checks. Otherwise the transport
 *     accepts only nodes of {@code peerRole}.
 */
public record Protocol<Q extends Message, R extends Message>(
        String name, Plane plane, Q requestPrototype, R responsePrototype, boolean admitsClients, NodeRole peerRole) {

    public Protocol(String name, Plane plane, Q requestPrototype, R responsePrototype, boolean admitsClients) {
        this(name, plane, requestPrototype, responsePrototype, admitsClients, NodeRole.CHUNK_SERVER);
    }

    public Protocol {
        Preconditions.checkArgument(
                admitsClients || plane == Plane.CONTROL, "only the control plane checks a peer's role");
    }

    /** The transport of a protocol. */
    public enum Plane {
        /** A gRPC stream to a metadata server. Messages have no payload. */
        CONTROL,
        /** A TCP connection to a chunk server. */
        DATA
    }
}
