package io.leasefs.protocol.read;

import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.runtime.Connection;
import io.leasefs.protocol.runtime.ConnectionListener;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.runtime.Network;
import io.leasefs.protocol.runtime.PauseTolerantClock;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.ReadRequest;
import io.leasefs.protocol.wire.ReadResponse;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Matches read responses to requests. On a slow link a response waits behind others, and a server reorders the reads that it
 * has at one time. A read therefore times out only if the input stops, or if a much later read has overtaken it.
 */
final class ReadConnection implements ConnectionListener<ReadResponse> {
    private static final long TICK_NANOS = Duration.ofMillis(500).toNanos();
    private static final long MAX_UNUSED_NANOS = Duration.ofSeconds(30).toNanos();

    private record PendingRead(ReadRequest request, long sendNanos, ReadListener listener) {}

    private final EventLoop loop;
    private final String address;
    private final Duration timeout;
    private final Runnable closeHandler;
    private final Map<Long, PendingRead> pendingReads = new LinkedHashMap<>();
    private final Connection<ReadRequest> connection;
    private final PauseTolerantClock clock;
    private EventLoop.Timer timer;
    private long lastSendNanos;
    private long lastReceiveNanos;
    private long lastRequestId;
    private long inputCounter;

    /** The latest send time of a read that has been answered. */
    private long answeredSendNanos = Long.MIN_VALUE;

    ReadConnection(EventLoop loop, Network network, String address, Duration timeout, Runnable closeHandler) {
        this.loop = loop;
        this.clock = new PauseTolerantClock(loop, TICK_NANOS);
        this.address = address;
        this.timeout = timeout;
        this.closeHandler = closeHandler;
        this.connection = network.connect(Protocols.READ, address, loop, this);
        this.timer = loop.schedule(TICK_NANOS, this::handleTick);
    }

    void sendRead(ReadRequest.Builder requestBuilder, ReadListener listener) {
        ReadRequest request = requestBuilder.setRequestId(++lastRequestId).build();
        lastSendNanos = clock.getNanos();
        pendingReads.put(request.getRequestId(), new PendingRead(request, lastSendNanos, listener));
        connection.send(request);
    }

    /** Closes the connection without a call to any listener. */
    void close() {
        pendingReads.clear();
        timer.cancel();
        connection.close();
        closeHandler.run();
    }

    @Override
    public void onMessage(ReadResponse response, ByteBuf payload) {
        lastReceiveNanos = clock.getNanos();
        PendingRead read = pendingReads.remove(response.getRequestId());
        if (read == null) {
            return;
        }
        answeredSendNanos = Math.max(answeredSendNanos, read.sendNanos);
        if (response.hasFailure()) {
            if (response.getFailure().getCode() == ErrorCode.REPLICA_UNAVAILABLE
                    && pendingReads.isEmpty()
                    && clock.getNanos() > Protocols.MIN_REFUSED_CONNECTION_AGE.toNanos()) {
                close();
            }
            read.listener.onFailure(response.getFailure());
            return;
        }

        VerifiedPackets packets;
        try {
            packets = read.request.getMarksEndOffset() != 0
                    ? VerifiedPackets.verifyMarks(payload, response, read.request)
                    : VerifiedPackets.verifyPackets(payload, read.request.getFileId(), read.request.getOffset());
        } catch (LeaseFsException error) {
            if (response.getIsUnverified() && read.request.getAcceptsUnverified()) {
                sendRead(read.request.toBuilder().setAcceptsUnverified(false), read.listener);
            } else {
                read.listener.onFailure(error.getFailure());
            }
            return;
        }
        read.listener.onPackets(packets);
    }

    @Override
    public void onClose(Failure cause) {
        List<PendingRead> failedReads = List.copyOf(pendingReads.values());
        close();
        failedReads.forEach(read -> read.listener.onFailure(cause));
    }

    private void handleTick() {
        long nowNanos = clock.getNanos();
        if (pendingReads.isEmpty() && nowNanos - lastSendNanos > MAX_UNUSED_NANOS) {
            close();
            return;
        }
        timer = loop.schedule(TICK_NANOS, this::handleTick);
        if (inputCounter != connection.getInputCounter()) {
            inputCounter = connection.getInputCounter();
            lastReceiveNanos = nowNanos;
        }
        while (!pendingReads.isEmpty()) {
            PendingRead oldestRead = pendingReads.values().iterator().next();
            boolean isOvertaken = answeredSendNanos >= oldestRead.sendNanos + timeout.toNanos() / 2;
            if (!hasTimedOut(oldestRead.sendNanos) || !(isOvertaken || hasTimedOut(lastReceiveNanos))) {
                return;
            }
            Failure failure = LeaseFsException.createFailure(
                    ErrorCode.TIMEOUT, "chunk server %s did not answer a read in %d ms", address, timeout.toMillis());
            if (hasTimedOut(lastReceiveNanos)) {
                onClose(failure);
                return;
            }
            pendingReads.remove(oldestRead.request.getRequestId());
            oldestRead.listener.onFailure(failure);
        }
    }

    private boolean hasTimedOut(long startNanos) {
        return clock.getNanos() - startNanos >= timeout.toNanos();
    }
}
