package io.leasefs.chunkserver.read;

import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.store.StoreFailures;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.runtime.Connection;
import io.leasefs.protocol.runtime.ConnectionListener;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.ReadRequest;
import io.leasefs.protocol.wire.ReadResponse;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * One accepted read connection. It starts a read only while its send queue has room, and stops reading requests while
 * many are queued, so a slow reader holds a bounded amount of memory.
 */
final class ReadSession implements ConnectionListener<ReadRequest> {
    private static final int MAX_RUNNING_COUNT = 16;
    private static final int MAX_QUEUED_COUNT = 256;

    /** A reader that accepts no responses for this long is disconnected, which frees its send queue. */
    private static final Duration SEND_TIMEOUT = Duration.ofSeconds(60);

    private final ReadService service;
    private final EventLoop loop;
    private final Connection<ReadResponse> connection;
    private final Queue<ReadRequest> queuedRequests = new ArrayDeque<>();
    private EventLoop.@Nullable Timer sendTimer;
    private int runningCount;
    private boolean isPaused;
    private boolean isClosed;

    ReadSession(ReadService service, Connection<ReadResponse> connection) {
        this.service = service;
        this.loop = connection.getLoop();
        this.connection = connection;
    }

    @Override
    public void onMessage(ReadRequest request, ByteBuf payload) {
        queuedRequests.add(request);
        startReads();
    }

    @Override
    public void onWritable() {
        cancelSendTimer();
        startReads();
    }

    @Override
    public void onClose(Failure cause) {
        close();
    }

    private void startReads() {
        if (isClosed) {
            return;
        }
        while (runningCount < MAX_RUNNING_COUNT && connection.isWritable() && !queuedRequests.isEmpty()) {
            startRead(queuedRequests.remove());
        }
        if (isPaused != (queuedRequests.size() >= MAX_QUEUED_COUNT)) {
            isPaused = !isPaused;
            connection.setReadEnabled(!isPaused);
        }
        if (sendTimer == null && !connection.isWritable()) {
            sendTimer = loop.schedule(SEND_TIMEOUT.toNanos(), this::close);
        }
    }

    private void startRead(ReadRequest request) {
        ReadResponse.Builder response = ReadResponse.newBuilder().setRequestId(request.getRequestId());
        try {
            DiskTasks.handleResult(
                    loop,
                    service.startRead(loop, request),
                    packets -> {
                        connection.send(response.build(), packets);
                        finishRead();
                    },
                    error -> {
                        sendFailure(response, error);
                        finishRead();
                    });
            runningCount++;
        } catch (LeaseFsException e) {
            sendFailure(response, e);
        }
    }

    private void finishRead() {
        runningCount--;
        startReads();
    }

    private void sendFailure(ReadResponse.Builder response, IOException error) {
        connection.send(response.setFailure(StoreFailures.createFailure(error)).build());
    }

    private void cancelSendTimer() {
        if (sendTimer != null) {
            sendTimer.cancel();
            sendTimer = null;
        }
    }

    private void close() {
        isClosed = true;
        cancelSendTimer();
        queuedRequests.clear();
        connection.close();
    }
}
