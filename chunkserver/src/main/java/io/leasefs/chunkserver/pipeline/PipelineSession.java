package io.leasefs.chunkserver.pipeline;

import io.leasefs.chunkserver.read.ReaderConnections;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.pipeline.HeartbeatMonitor;
import io.leasefs.protocol.runtime.Connection;
import io.leasefs.protocol.runtime.ConnectionListener;
import io.leasefs.protocol.wire.Empty;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.PipelineRequest;
import io.leasefs.protocol.wire.PipelineResponse;
import io.leasefs.protocol.wire.QueryReplica;
import io.leasefs.protocol.wire.ReplicaView;
import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import org.jspecify.annotations.Nullable;

/** One accepted pipeline connection, from a writer, a reader or an upstream server. */
final class PipelineSession implements ConnectionListener<PipelineRequest> {
    /** This limit applies to all connections of the server together. */
    private static final int MAX_STREAM_COUNT = 1 << 17;

    /** A peer that leaves this many responses above the send queue's high watermark is disconnected. */
    private static final int MAX_BACKLOG_COUNT = 1 << 17;

    private final PipelineService service;
    private final Connection<PipelineResponse> connection;
    private final Long2ObjectMap<SessionStream> streams = new Long2ObjectLinkedOpenHashMap<>();
    private HeartbeatMonitor monitor;
    private ReaderConnections.@Nullable Registration registration;
    private long lastReceivePeriod = -1;
    private int backlogCount;
    private boolean isPaused;
    private boolean isClosed;

    PipelineSession(PipelineService service, Connection<PipelineResponse> connection) {
        this.service = service;
        this.connection = connection;
        this.monitor = startMonitor();
    }

    @Override
    public void onMessage(PipelineRequest request, ByteBuf payload) {
        monitor.recordReceive();
        lastReceivePeriod = service.activityPeriod;
        long streamId = request.getStreamId();
        SessionStream stream = streams.get(streamId);
        if (request.hasPace() && stream instanceof ReplicaWriteStream writeStream) {
            writeStream.updatePace(request.getPace());
        }
        if (request.getLaterChunksCount() > 0 && stream instanceof ReplicaWriteStream writeStream) {
            writeStream.announceChunks(request.getLaterChunksList());
        }
        switch (request.getBodyCase()) {
            case APPEND -> {
                if (stream instanceof ReplicaWriteStream writeStream) {
                    writeStream.appendPackets(payload, request.getMayDefer());
                }
            }
            case PROBE -> {
                if (stream instanceof ReplicaWriteStream writeStream) {
                    writeStream.answerProbe();
                }
            }
            case END_DEFERRAL -> {
                if (stream instanceof ReplicaWriteStream writeStream) {
                    writeStream.endDeferral();
                }
            }
            case CLOSE -> {
                if (stream != null) {
                    stream.close();
                }
            }
            case CREATE, QUERY -> openStream(request);
            case HEARTBEAT, BODY_NOT_SET -> {}
        }
    }

    @Override
    public void onClose(Failure cause) {
        close();
    }

    void sendResponse(long streamId, PipelineResponse.Builder response) {
        if (isClosed) {
            return;
        }
        monitor.recordSend();
        connection.send(response.setStreamId(streamId).build());
        if (connection.isWritable()) {
            backlogCount = 0;
        } else if (++backlogCount == MAX_BACKLOG_COUNT) {
            service.loop.execute(this::close);
        }
    }

    boolean hasReceivedInPeriod() {
        return lastReceivePeriod == service.activityPeriod;
    }

    void removeStream(long streamId) {
        if (streams.remove(streamId) != null) {
            service.streamCount--;
        }
    }

    /** Returns false if reading is already paused. */
    boolean pauseReading() {
        if (isPaused) {
            return false;
        }
        isPaused = true;
        connection.setReadEnabled(false);
        return true;
    }

    void resumeReading() {
        isPaused = false;
        if (!isClosed) {
            monitor.recordReceive();
            connection.setReadEnabled(true);
        }
    }

    private void openStream(PipelineRequest request) {
        long streamId = request.getStreamId();
        SessionStream stream = streams.get(streamId);
        Failure refusal = request.hasQuery()
                ? service.grants.findRefusal(request.getQuery())
                : service.grants.findRefusal(request.getCreate());
        if (refusal == null) {
            connection.markAuthenticated();
            updateRegistration(request.hasCreate());
        }
        if (stream != null) {
            stream.close();
            rejectStream(streamId, ErrorCode.INVALID_ARGUMENT, "is already open");
        } else if (refusal != null) {
            sendResponse(streamId, PipelineResponse.newBuilder().setFailure(refusal));
        } else if (service.streamCount >= MAX_STREAM_COUNT) {
            rejectStream(streamId, ErrorCode.UNAVAILABLE, "exceeds the limit of " + MAX_STREAM_COUNT);
        } else if (request.hasQuery()) {
            answerQuery(streamId, request.getQuery());
        } else {
            var writeStream =
                    new ReplicaWriteStream(service, this, streamId, request.getCreate(), request.getObeysWindow());
            addStream(streamId, writeStream);
            writeStream.createReplicas();
        }
    }

    /** A connection counts as a reader's until it opens a write stream. */
    private void updateRegistration(boolean isWriting) {
        if (registration == null) {
            registration = service.readers.registerConnection(service.loop, this::close);
        }
        if (isWriting) {
            registration.unregister();
        }
    }

    private void addStream(long streamId, SessionStream stream) {
        streams.put(streamId, stream);
        service.streamCount++;
    }

    private void answerQuery(long streamId, QueryReplica query) {
        var chunkId = new ChunkId(query.getFileId(), query.getChunkIndex());
        ReplicaView view = service.table.describeView(chunkId, query.getPipelineId());
        if (query.getWatch() && view.getState() == ReplicaView.State.CONTINUOUS) {
            addStream(streamId, service.watches.addWatch(this, streamId, query, view));
        }
        sendResponse(streamId, PipelineResponse.newBuilder().setReplicaView(view));
    }

    private void rejectStream(long streamId, ErrorCode code, String problem) {
        Failure failure = LeaseFsException.createFailure(code, "stream %d %s", streamId, problem);
        sendResponse(streamId, PipelineResponse.newBuilder().setFailure(failure));
    }

    private HeartbeatMonitor startMonitor() {
        HeartbeatMonitor newMonitor = HeartbeatMonitor.startForPipeline(
                service.loop,
                () -> sendResponse(0, PipelineResponse.newBuilder().setHeartbeat(Empty.getDefaultInstance())),
                this::handleSilence);
        newMonitor.observeInput(connection::getInputCounter);
        return newMonitor;
    }

    /** While this side does not read, silence says nothing about the peer. */
    private void handleSilence() {
        if (isPaused) {
            monitor = startMonitor();
        } else {
            close();
        }
    }

    private void close() {
        isClosed = true;
        if (registration != null) {
            registration.unregister();
        }
        monitor.stop();
        connection.close();
        new ArrayList<>(streams.values()).forEach(SessionStream::close);
    }
}
