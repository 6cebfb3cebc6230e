package io.leasefs.client.metadata;

import com.google.common.primitives.Longs;
import io.leasefs.protocol.ClusterVersions;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.runtime.Connection;
import io.leasefs.protocol.runtime.ConnectionListener;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.runtime.Network;
import io.leasefs.protocol.runtime.PauseTolerantClock;
import io.leasefs.protocol.security.Token;
import io.leasefs.protocol.wire.Empty;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.Membership;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.Pipeline;
import io.leasefs.protocol.wire.ServerEndpoint;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The connection to one metadata server, opened on demand, and what that server last said about itself. Thousands of
 * clients look for a leader at once, so pings are rare, and a connection is kept for as long as it may still work.
 */
final class MetadataPeer implements ConnectionListener<MetadataResponse> {
    private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(5);

    /**
     * The timeout for a silent server whose host still acknowledges the pings at the TCP level. It is finite, because a
     * TCP proxy also acknowledges them for a lost server.
     */
    private static final Duration REACHABLE_SILENCE_TIMEOUT = Duration.ofSeconds(30);

    /** Leaves a writer the time to renew its session on a new connection, with the default lease timeout. */
    private static final int MAX_EXTRA_DELIVERY_SECONDS = 10;

    private static final long MIN_PING_REPEAT_NANOS = Duration.ofMillis(500).toNanos();
    private static final long MAX_PING_REPEAT_NANOS = Duration.ofSeconds(8).toNanos();

    /** A follower announces its own election, so these pings only find new members and broken connections. */
    private static final long FOLLOWER_PING_INTERVAL_NANOS =
            Duration.ofSeconds(1).toNanos();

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
    private final PauseTolerantClock clock;
    private final Listener listener;
    private @Nullable Connection<MetadataRequest> connection;
    private @Nullable Failure connectionFailure;
    private String lastRefusal = "";
    private boolean hasResponded;
    private long pingCallId;
    private long lastPingNanos = Long.MIN_VALUE / 2;
    private long silenceStartNanos;
    private boolean hasNewResponse;
    private boolean isConnecting;

    /** Whether the server refused the last ping on this connection, so that it will announce its election. */
    private boolean isFollower;

    private long requestedPingIntervalNanos;
    private int extraDeliverySeconds;
    private long connectNanos;
    private long failureNanos;
    private double reconnectDelayFactor;

    MetadataPeer(
            EventLoop loop, Network network, String address, Token token, PauseTolerantClock clock, Listener listener) {
        this.clock = clock;
        this.token = token;
        this.loop = loop;
        this.network = network;
        this.address = address;
        this.listener = listener;
        // The first connection to a follower may come hours later, during an outage of the name service.
        network.findIpAddress(address);
    }

    void send(MetadataRequest request) {
        if (connection == null) {
            connection = network.connect(Protocols.METADATA, address, loop, this);
            isConnecting = true;
            connectNanos = clock.getNanos();
        }
        connection.send(request.toBuilder()
                .setSupportedVersion(ClusterVersions.CURRENT_VERSION)
                .build());
    }

    /**
     * Sends a ping if one is due, and closes a connection on which pings stay unanswered. An unanswered ping is
     * repeated, because the loss of a host shows only when more bytes are sent to it.
     */
    void sendPing(long callId, long minIntervalNanos) {
        long nowNanos = clock.getNanos();
        if (pingCallId == 0 || hasNewResponse) {
            silenceStartNanos = nowNanos;
            hasNewResponse = false;
        }
        long silenceNanos = nowNanos - silenceStartNanos;
        Duration timeout =
                connection != null && connection.detectsUnreachableHost() ? REACHABLE_SILENCE_TIMEOUT : SILENCE_TIMEOUT;
        long intervalNanos = Math.max(minIntervalNanos, isFollower ? FOLLOWER_PING_INTERVAL_NANOS : 0);
        if (pingCallId != 0) {
            // The interval doubles, or the repetitions of all clients would keep a slow leader from ever answering.
            intervalNanos = Longs.constrainToRange(
                    Math.max(minIntervalNanos, lastPingNanos - silenceStartNanos),
                    MIN_PING_REPEAT_NANOS,
                    MAX_PING_REPEAT_NANOS);
        }
        if (silenceNanos > timeout.toNanos()) {
            onClose(LeaseFsException.createFailure(ErrorCode.TIMEOUT, "no response for %d s", timeout.toSeconds()));
        } else if (connection == null || nowNanos - lastPingNanos >= intervalNanos) {
            sendPingRequest(callId, nowNanos);
        }
    }

    /** Closes the connection if the previous ping is unanswered, and otherwise sends one. The calls are seconds apart. */
    void checkIdleConnection(long callId) {
        if (pingCallId != 0) {
            onClose(LeaseFsException.createFailure(ErrorCode.TIMEOUT, "no response to a ping"));
        } else {
            silenceStartNanos = clock.getNanos();
            hasNewResponse = false;
            sendPingRequest(callId, silenceStartNanos);
        }
    }

    private void sendPingRequest(long callId, long nowNanos) {
        pingCallId = pingCallId == 0 ? callId : pingCallId;
        lastPingNanos = nowNanos;
        send(MetadataRequest.newBuilder()
                .setCallId(pingCallId)
                .setToken(token.revealBytes())
                .setPing(Empty.getDefaultInstance())
                .build());
    }

    /** Returns for how long this server has sent nothing since an unanswered ping. */
    long getSilenceNanos(long nowNanos) {
        return pingCallId == 0 || hasNewResponse ? 0 : nowNanos - silenceStartNanos;
    }

    boolean hasConnection() {
        return connection != null;
    }

    /** Returns whether a connection that was opened after {@code startNanos} awaits its first response. */
    boolean isConnectingSince(long startNanos) {
        return isConnecting && connectNanos > startNanos;
    }

    /** Returns whether there is no connection, and about {@code delayNanos} have passed since any failure. */
    boolean isConnectDue(long nowNanos, long delayNanos) {
        return connection == null && (!hasFailed() || nowNanos - failureNanos >= delayNanos * reconnectDelayFactor);
    }

    void disconnect() {
        if (connection != null) {
            connection.close();
            connection = null;
        }
        pingCallId = 0;
        extraDeliverySeconds = 0;
        isConnecting = false;
        isFollower = false;
    }

    /** Returns whether the last event on a connection to this server was a response. */
    boolean hasResponded() {
        return hasResponded;
    }

    /** Returns whether this server answered its last ping as the leader. */
    boolean isConnectedLeader() {
        return connection != null && !isConnecting && !isFollower;
    }

    /** Returns whether a search would learn nothing here: the server announces its election, or is down. */
    boolean isFollowerOrDown() {
        return isFollower || hasFailed();
    }

    /** Returns the interval that this server has last asked its clients to keep, or 0. */
    long getRequestedPingIntervalNanos() {
        return requestedPingIntervalNanos;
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
        isConnecting = false;
        hasNewResponse = true;
        if (response.getCallId() != Protocols.ELECTION_CALL_ID
                && response.getCallId() != Protocols.MEMBERSHIP_CALL_ID) {
            requestedPingIntervalNanos = Longs.constrainToRange(
                    Duration.ofMillis(response.getPingIntervalMillis()).toNanos(), 0, MAX_PING_REPEAT_NANOS);
            updateDeliveryTimeout();
        }
        addFallbackAddresses(response.getPipeline());
        addFallbackAddresses(response.getFirstPipeline());
        response.getChunkList()
                .getOpenChunksList()
                .forEach(chunk -> chunk.getMembersList().forEach(this::addFallbackAddress));
        response.getChunkList()
                .getSealedChunksList()
                .forEach(chunk -> chunk.getLocationsList().forEach(this::addFallbackAddress));
        if (response.hasMembership()) {
            listener.onMembership(response.getMembership());
        }
        ErrorCode code = response.getFailure().getCode();
        if (code == ErrorCode.NOT_LEADER || code == ErrorCode.UNAVAILABLE) {
            lastRefusal = response.getFailure().getMessage();
        } else if (response.getCallId() != pingCallId) {
            lastRefusal = "";
        }
        if (response.getCallId() == pingCallId || response.getCallId() == Protocols.ELECTION_CALL_ID) {
            pingCallId = 0;
            isFollower = response.hasFailure();
            listener.onPingResponse(this, response);
        } else {
            listener.onCallResponse(this, response);
        }
    }

    /** A link that many clients fill can lose every retransmission for seconds, and their new connections would keep it full. */
    private void updateDeliveryTimeout() {
        int seconds = (int)
                Math.min(Duration.ofNanos(2 * requestedPingIntervalNanos).toSeconds(), MAX_EXTRA_DELIVERY_SECONDS);
        if (connection != null && seconds != extraDeliverySeconds) {
            extraDeliverySeconds = seconds;
            connection.extendDeliveryTimeout(seconds);
        }
    }

    private void addFallbackAddresses(Pipeline pipeline) {
        pipeline.getMembersList().forEach(this::addFallbackAddress);
        pipeline.getLaterPipelinesList().forEach(this::addFallbackAddresses);
        pipeline.getStandbyPipelinesList().forEach(this::addFallbackAddresses);
    }

    private void addFallbackAddress(ServerEndpoint server) {
        network.addFallbackAddress(server.getAddress(), server.getIpAddress());
    }

    @Override
    public void onClose(Failure cause) {
        // A server that is loading its image knows no tokens yet. It closes each socket after the handshake, so a quick
        // reconnect would only cost it another handshake.
        reconnectDelayFactor = loop.getRandom().nextDouble(0.5, 1) * (isFollower ? 4 : 1);
        failureNanos = clock.getNanos();
        disconnect();
        connectionFailure = cause;
        hasResponded = false;
        listener.onDisconnect(this);
    }
}
