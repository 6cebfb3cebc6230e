package io.leasefs.protocol.pipeline;

import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.runtime.Connection;
import io.leasefs.protocol.runtime.ConnectionListener;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.runtime.Network;
import io.leasefs.protocol.wire.Empty;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.PipelineRequest;
import io.leasefs.protocol.wire.PipelineResponse;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Multiplexes streams over one connection, which it closes when the peer is silent or no stream uses it. */
final class PipelineConnection implements ConnectionListener<PipelineResponse> {
    private static final int MAX_UNUSED_HEARTBEAT_COUNT = 7;
    private static final PipelineRequest HEARTBEAT = PipelineRequest.newBuilder()
            .setHeartbeat(Empty.getDefaultInstance())
            .build();

    interface Observer {
        void onFirstResponse();

        /** Reports the end. {@code isPeerUnreachable} is true if the peer fell silent, or failed before it had responded. */
        void onDisconnect(boolean isPeerUnreachable);
    }

    private final EventLoop loop;
    private final String address;
    private final Observer observer;
    private final Map<Long, PipelineStream> streams = new LinkedHashMap<>();
    private final Set<SendQueue> waitingQueues = new LinkedHashSet<>();
    private final Connection<PipelineRequest> connection;
    private final HeartbeatMonitor monitor;
    private final long connectNanoTime;
    private long lastStreamId;
    private int unusedHeartbeatCount;
    private long probeNanos;
    private boolean isProbeUnanswered;
    private boolean hasResponded;

    PipelineConnection(EventLoop loop, Network network, String address, Observer observer) {
        this.address = address;
        this.loop = loop;
        this.observer = observer;
        this.connectNanoTime = loop.getNanoTime();
        this.connection = network.connect(Protocols.PIPELINE, address, loop, this);
        this.monitor = HeartbeatMonitor.startForPipeline(loop, this::sendHeartbeat, this::handleSilence);
    }

    long allocateStreamId() {
        return ++lastStreamId;
    }

    void openStream(PipelineStream stream, PipelineRequest.Builder request) {
        unusedHeartbeatCount = 0;
        streams.put(stream.streamId, stream);
        send(request.setStreamId(stream.streamId).build(), Unpooled.EMPTY_BUFFER);
    }

    void send(PipelineRequest request, ByteBuf payload) {
        monitor.recordSend();
        connection.send(request, payload);
    }

    /** Sends the messages of {@code queue} in turn with those of other bulk streams, and only while few bytes wait in the transport. */
    void sendWhenWritable(SendQueue queue) {
        waitingQueues.add(queue);
        onWritable();
    }

    @Override
    public void onWritable() {
        while (!waitingQueues.isEmpty() && connection.isWritable()) {
            SendQueue queue = waitingQueues.iterator().next();
            waitingQueues.remove(queue);
            if (queue.sendMessage()) {
                waitingQueues.add(queue);
            }
        }
    }

    boolean sendProbe(PipelineStream stream) {
        if (!isProbeUnanswered) {
            isProbeUnanswered = true;
            probeNanos = loop.getNanoTime();
        }
        // No flow control window limits probes, so none is added to a full send queue.
        if (!connection.isWritable()) {
            return false;
        }
        send(
                PipelineRequest.newBuilder()
                        .setStreamId(stream.streamId)
                        .setProbe(Empty.getDefaultInstance())
                        .build(),
                Unpooled.EMPTY_BUFFER);
        return true;
    }

    /**
     * Any message from the peer counts as the answer to a probe, because the probe's own answer may be queued behind
     * data.
     */
    long getSilenceNanos() {
        return isProbeUnanswered ? loop.getNanoTime() - probeNanos : 0;
    }

    /** Returns whether the stream was open. */
    boolean removeStream(PipelineStream stream) {
        return streams.remove(stream.streamId) != null;
    }

    void closeStream(PipelineStream stream) {
        if (removeStream(stream)) {
            send(
                    PipelineRequest.newBuilder()
                            .setStreamId(stream.streamId)
                            .setClose(Empty.getDefaultInstance())
                            .build(),
                    Unpooled.EMPTY_BUFFER);
        }
    }

    void rejectResponse(PipelineResponse response) {
        onClose(LeaseFsException.createFailure(
                ErrorCode.INVALID_ARGUMENT,
                "chunk server %s sent an unexpected %s on stream %d",
                address,
                response.getBodyCase(),
                response.getStreamId()));
    }

    /** Closes the connection without a call to any listener. */
    void close() {
        streams.values().forEach(PipelineStream::releaseResources);
        streams.clear();
        disconnect(false);
    }

    /** See {@link Protocols#MIN_REFUSED_CONNECTION_AGE}. */
    void closeAfterRefusal() {
        if (streams.isEmpty()
                && loop.getNanoTime() - connectNanoTime > Protocols.MIN_REFUSED_CONNECTION_AGE.toNanos()) {
            close();
        }
    }

    @Override
    public void onMessage(PipelineResponse response, ByteBuf payload) {
        monitor.recordReceive();
        if (!hasResponded) {
            hasResponded = true;
            observer.onFirstResponse();
        }
        isProbeUnanswered = false;
        PipelineStream stream = streams.get(response.getStreamId());
        if (stream == null || response.hasHeartbeat()) {
            return;
        }
        if (response.hasFailure()) {
            removeStream(stream);
            if (response.getFailure().getSuspectStorageId() == stream.peerStorageId) {
                closeAfterRefusal();
            }
            stream.handleFailure(response.getFailure());
        } else {
            stream.handleResponse(response);
        }
    }

    @Override
    public void onClose(Failure cause) {
        disconnect(!hasResponded || cause.getCode() == ErrorCode.TIMEOUT);
        for (PipelineStream stream : List.copyOf(streams.values())) {
            // The listener of an earlier stream may have closed this stream.
            if (removeStream(stream)) {
                stream.handleFailure(cause.toBuilder()
                        .setSuspectStorageId(stream.peerStorageId)
                        .build());
            }
        }
    }

    private void disconnect(boolean isPeerUnreachable) {
        monitor.stop();
        connection.close();
        observer.onDisconnect(isPeerUnreachable);
    }

    private void sendHeartbeat() {
        if (streams.isEmpty() && ++unusedHeartbeatCount > MAX_UNUSED_HEARTBEAT_COUNT) {
            close();
        } else {
            connection.send(HEARTBEAT);
        }
    }

    private void handleSilence() {
        onClose(LeaseFsException.createFailure(
                ErrorCode.TIMEOUT,
                "chunk server %s was silent for %d ms",
                address,
                HeartbeatMonitor.PIPELINE_SILENCE_TIMEOUT.toMillis()));
    }
}
