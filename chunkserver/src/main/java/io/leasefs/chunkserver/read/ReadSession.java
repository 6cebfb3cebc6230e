package io.leasefs.chunkserver.read;

import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.store.ReplicaMarks;
import io.leasefs.chunkserver.store.StoreFailures;
import io.leasefs.protocol.Crc32c;
import io.leasefs.protocol.Packets;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.runtime.Connection;
import io.leasefs.protocol.runtime.ConnectionListener;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.runtime.SharedByteBudget;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.ReadRequest;
import io.leasefs.protocol.wire.ReadResponse;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.CompositeByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * One accepted read connection. It starts a read only while its send queue has room, and stops reading requests while
 * many are queued, so a slow reader holds a bounded amount of memory.
 *
 * <p>A read is charged to the server's budget until its response has left the process. Above half of the budget a
 * connection has one read at a time, and above all of it reads fail, so that readers use other replicas.
 */
final class ReadSession implements ConnectionListener<ReadRequest> {
    private static final int MAX_RUNNING_COUNT = 32;
    private static final int MAX_QUEUED_COUNT = 256;

    /** While memory is short, a reader that accepts no whole response for this long is disconnected, which frees its send queue. */
    private static final Duration SEND_TIMEOUT = Duration.ofSeconds(60);

    /** Otherwise it gets this many timeouts, because its connections may share a slow link. */
    private static final int MAX_SEND_TIMEOUT_COUNT = 10;

    private final ReadService service;
    private final EventLoop loop;
    private final Connection<ReadResponse> connection;
    private final Queue<ReadRequest> queuedRequests = new ArrayDeque<>();
    private EventLoop.@Nullable Timer sendTimer;
    private ReaderConnections.@Nullable Registration registration;
    private SharedByteBudget budget;
    private int runningCount;
    private int chargedCount;
    private long releasedCount;
    private int sendTimeoutCount;
    private boolean isPaused;
    private boolean isClosed;

    ReadSession(ReadService service, SharedByteBudget budget, Connection<ReadResponse> connection) {
        this.service = service;
        this.budget = budget;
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
        while (runningCount < MAX_RUNNING_COUNT
                && connection.isWritable()
                && !queuedRequests.isEmpty()
                && (chargedCount == 0 || !budget.isHalfUsed())) {
            startRead(queuedRequests.remove());
        }
        if (isPaused != (queuedRequests.size() >= MAX_QUEUED_COUNT)) {
            isPaused = !isPaused;
            connection.setReadEnabled(!isPaused);
        }
        if (sendTimer == null && isSending()) {
            long oldReleasedCount = releasedCount;
            sendTimer = loop.schedule(SEND_TIMEOUT.toNanos(), () -> checkProgress(oldReleasedCount));
        }
    }

    private boolean isSending() {
        return chargedCount > runningCount || !connection.isWritable();
    }

    private void checkProgress(long oldReleasedCount) {
        sendTimer = null;
        sendTimeoutCount = isSending() && releasedCount == oldReleasedCount ? sendTimeoutCount + 1 : 0;
        if (sendTimeoutCount >= (budget.isHalfUsed() ? 1 : MAX_SEND_TIMEOUT_COUNT)) {
            close();
        } else {
            startReads();
        }
    }

    private void startRead(ReadRequest request) {
        ReadResponse.Builder response = ReadResponse.newBuilder().setRequestId(request.getRequestId());
        Failure refusal = service.grants.findRefusal(request);
        if (refusal != null) {
            connection.send(response.setFailure(refusal).build());
            return;
        }
        if (registration == null) {
            connection.markAuthenticated();
            budget = request.getPurpose() == ReadRequest.ReadPurpose.CLIENT ? budget : service.copyBudget;
            registration = service.readers.registerConnection(loop, this::close);
        }

        // A response holds whole packets, so it may exceed the range at both ends.
        long chargedBytes =
                Math.clamp(request.getLength(), 0, Protocols.MAX_READ_BYTES) + 2L * Packets.MAX_PAYLOAD_BYTES;
        if (!budget.tryAcquireBytes(chargedBytes)) {
            sendFailure(response, LeaseFsException.create(ErrorCode.UNAVAILABLE, "the server's read buffers are full"));
            return;
        }
        chargedCount++;
        ByteBuf cachedPackets = findCachedPackets(request);
        if (cachedPackets != null) {
            service.sentBytes.add(cachedPackets.readableBytes());
            sendCachedPackets(response.setIsUnverified(true).build(), cachedPackets, chargedBytes);
            return;
        }
        try {
            DiskTasks.handleResult(
                    loop,
                    request.getMarksEndOffset() == 0
                            ? service.startRead(loop, request)
                            : service.startMarkRead(loop, request).thenApply(marks -> encodeMarks(marks, response)),
                    packets -> {
                        service.sentBytes.add(packets.readableBytes());
                        connection.send(response.build(), new ChargedBuffer(packets, chargedBytes));
                        finishRead();
                    },
                    error -> {
                        releaseCharge(chargedBytes);
                        sendFailure(response, error);
                        finishRead();
                    });
            runningCount++;
        } catch (LeaseFsException e) {
            releaseCharge(chargedBytes);
            sendFailure(response, e);
        }
    }

    private static ByteBuf encodeMarks(ReplicaMarks marks, ReadResponse.Builder response) {
        ByteBuffer bytes = marks.marks().encodeMarks();
        response.setMarksEndOffset(marks.extent().getEndOffset()).setMarksChecksum(Crc32c.computeChecksum(bytes));
        return Unpooled.wrappedBuffer(bytes);
    }

    /** Only the kernel may read a mapping, so a connection that encrypts gets a copy of the cached packets. */
    private @Nullable ByteBuf findCachedPackets(ReadRequest request) {
        ByteBuf packets = service.findCachedPackets(request);
        if (packets == null || !connection.copiesPayloads()) {
            return packets;
        }
        try {
            return connection.copyPayload(packets);
        } catch (IOException _) {
            // The disk task that reads the same range reports the error.
            return null;
        } finally {
            packets.release();
        }
    }

    /**
     * Cached packets occupy no buffer, and the transport uses {@code sendfile} only if they are not wrapped. Small
     * responses stay charged, because very many of them fit in the send queue.
     */
    private void sendCachedPackets(ReadResponse response, ByteBuf packets, long chargedBytes) {
        if (packets.readableBytes() < Protocols.MIN_SENDFILE_BYTES || connection.copiesPayloads()) {
            connection.send(response, new ChargedBuffer(packets, chargedBytes));
        } else {
            releaseCharge(chargedBytes);
            connection.send(response, packets);
        }
    }

    private void releaseCharge(long chargedBytes) {
        budget.releaseBytes(chargedBytes);
        chargedCount--;
        releasedCount++;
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
        if (registration != null) {
            registration.unregister();
        }
        cancelSendTimer();
        queuedRequests.clear();
        connection.close();
    }

    /** The payload of a response. The transport releases it on the connection's loop, once it is sent or dropped. */
    private final class ChargedBuffer extends CompositeByteBuf {
        private final long chargedBytes;

        ChargedBuffer(ByteBuf packets, long chargedBytes) {
            super(packets.alloc(), packets.isDirect(), 1, packets);
            this.chargedBytes = chargedBytes;
        }

        @Override
        protected void deallocate() {
            super.deallocate();
            releaseCharge(chargedBytes);
            if (chargedCount == 0 && !queuedRequests.isEmpty()) {
                loop.execute(ReadSession.this::startReads);
            }
        }
    }
}
