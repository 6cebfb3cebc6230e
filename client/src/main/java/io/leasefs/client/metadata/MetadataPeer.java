package io.leasefs.client.metadata;

import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.runtime.Connection;
import io.leasefs.protocol.runtime.ConnectionListener;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.runtime.Network;
import io.leasefs.protocol.security.Token;
import io.leasefs.protocol.wire.Empty;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.Membership;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The connection to one metadata server, opened on demand, and what that server last said about itself. */
final class MetadataPeer implements ConnectionListener<MetadataResponse> {
    private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(5);
    private static final long PING_REPEAT_NANOS = Duration.ofMillis(500).toNanos();

    interface Listener {
        void onPingResponse(MetadataPeer peer, MetadataResponse response);

        void onCallResponse(MetadataPeer peer, MetadataResponse response);

        void onDisconnect(MetadataPeer peer);

        void onMembership(Membership membership);
    }

    private final EventLoop loop;
    private final Network network;
    private final String address;
    private final Token token;
    private final Listener listener;
    private @Nullable Connection<MetadataRequest> connection;
    private @Nullable Failure connectionFailure;
    private String lastRefusal = "";
    private boolean hasResponded;
    private long pingCallId;
    private long lastPingNanos;
    private long silenceStartNanos;
    private boolean hasNewResponse;

    MetadataPeer(EventLoop loop, Network network, String address, Token token, Listener listener) {
        this.token = token;
        this.loop = loop;
        this.network = network;
        this.address = address;
        this.listener = listener;
    }

    void send(MetadataRequest request) {
        if (connection == null) {
            connection = network.connect(Protocols.METADATA, address, loop, this);
        }
        connection.send(request);
    }

    /**
     * Sends a ping unless one was just sent, and closes a connection on which pings stay unanswered. An unanswered ping
     * is repeated, because a host that has lost power resets the connection only when more bytes reach it.
     */
    void sendPing(long callId, long nowNanos) {
        if (pingCallId == 0 || hasNewResponse) {
            silenceStartNanos = nowNanos;
            hasNewResponse = false;
        }
        if (nowNanos - silenceStartNanos > SILENCE_TIMEOUT.toNanos()) {
            onClose(LeaseFsException.createFailure(
                    ErrorCode.TIMEOUT, "no response for %d s", SILENCE_TIMEOUT.toSeconds()));
        } else if (pingCallId == 0 || nowNanos - lastPingNanos >= PING_REPEAT_NANOS) {
            pingCallId = pingCallId == 0 ? callId : pingCallId;
            lastPingNanos = nowNanos;
            send(MetadataRequest.newBuilder()
                    .setCallId(pingCallId)
                    .setToken(token.revealBytes())
                    .setPing(Empty.getDefaultInstance())
                    .build());
        }
    }

    /** Returns for how long this server has sent nothing since an unanswered ping. */
    long getSilenceNanos(long nowNanos) {
        return pingCallId == 0 || hasNewResponse ? 0 : nowNanos - silenceStartNanos;
    }

    void disconnect() {
        if (connection != null) {
            connection.close();
            connection = null;
        }
        pingCallId = 0;
    }

    /** Returns whether the last event on a connection to this server was a response. */
    boolean hasResponded() {
        return hasResponded;
    }

    boolean hasFailed() {
        return connectionFailure != null;
    }

    boolean hasRejectedHandshake() {
        return connectionFailure != null && connectionFailure.getCode() == ErrorCode.HANDSHAKE_REJECTED;
    }

    String describeState() {
        String state = connectionFailure != null ? connectionFailure.getMessage() : lastRefusal;
        return address + " (" + (state.isEmpty() ? "no response" : state) + ")";
    }

    @Override
    public void onMessage(MetadataResponse response, ByteBuf payload) {
        connectionFailure = null;
        hasResponded = true;
        hasNewResponse = true;
        if (response.hasMembership()) {
            listener.onMembership(response.getMembership());
        }
        ErrorCode code = response.getFailure().getCode();
        if (code == ErrorCode.NOT_LEADER || code == ErrorCode.UNAVAILABLE) {
            lastRefusal = response.getFailure().getMessage();
        } else if (response.getCallId() != pingCallId) {
            lastRefusal = "";
        }
        if (response.getCallId() == pingCallId) {
            pingCallId = 0;
            listener.onPingResponse(this, response);
        } else {
            listener.onCallResponse(this, response);
        }
    }

    @Override
    public void onClose(Failure cause) {
        disconnect();
        connectionFailure = cause;
        hasResponded = false;
        listener.onDisconnect(this);
    }
}
