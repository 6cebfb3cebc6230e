package io.leasefs.metadata.rpc;

import io.leasefs.metadata.log.EditLog;
import io.leasefs.protocol.runtime.Connection;
import io.leasefs.protocol.runtime.ConnectionListener;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import io.netty.buffer.ByteBuf;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** One client's connection. It stops reading while too many calls are pending or the client does not read. */
public final class ClientConnection implements ConnectionListener<MetadataRequest> {
    private static final int MAX_PENDING_CALLS = 4096;

    private final Connection<MetadataResponse> connection;
    private final EditLog editLog;
    private final BiConsumer<MetadataRequest, Consumer<MetadataResponse>> requestHandler;
    private int pendingCallCount;
    private boolean isReadEnabled = true;

    /** {@code requestHandler} answers each request exactly once, inline or later. */
    public ClientConnection(
            Connection<MetadataResponse> connection,
            EditLog editLog,
            BiConsumer<MetadataRequest, Consumer<MetadataResponse>> requestHandler) {
        this.connection = connection;
        this.editLog = editLog;
        this.requestHandler = requestHandler;
    }

    @Override
    public void onMessage(MetadataRequest request, ByteBuf payload) {
        long callId = request.getCallId();
        pendingCallCount++;
        requestHandler.accept(request, response -> sendResponse(callId, response));
        updateReadState();
    }

    @Override
    public void onWritable() {
        updateReadState();
    }

    /** A session outlives its connections, and the connection drops the responses of the pending calls. */
    @Override
    public void onClose(Failure cause) {}

    private void sendResponse(long callId, MetadataResponse response) {
        MetadataResponse.Builder message = response.toBuilder().setCallId(callId);
        if (response.getFailure().getCode() == ErrorCode.NOT_LEADER) {
            message.setLeaderAddress(editLog.getLeaderAddress());
        }
        connection.send(message.build());
        pendingCallCount--;
        updateReadState();
    }

    private void updateReadState() {
        boolean shouldRead = pendingCallCount < MAX_PENDING_CALLS && connection.isWritable();
        if (shouldRead != isReadEnabled) {
            isReadEnabled = shouldRead;
            connection.setReadEnabled(shouldRead);
        }
    }
}
