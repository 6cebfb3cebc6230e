package io.leasefs.protocol.transport;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Message;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Failure;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * One end of a gRPC stream of {@link MessageBatches}. gRPC's thread calls the {@code receive} methods, which parse
 * and queue; a task on the loop delivers. gRPC may hand over only {@link #WINDOW_BATCH_COUNT} undelivered batches,
 * so HTTP/2 flow control stops the peer when the loop falls behind.
 */
abstract class ControlConnection<S extends Message, R extends Message> extends SocketConnection<S, R> {
    static final int WINDOW_BATCH_COUNT = 8;

    /** Up to this many queued bytes do not count against the window, so gRPC's thread need not be woken to reopen it. */
    private static final int MAX_UNCOUNTED_BYTES = 32 << 10;

    private static final int BATCH_OVERHEAD_BYTES = 64;

    /** {@code uncountedBytes} is 0 if the batch counts against the window. */
    private record ReceivedBatch<M>(List<M> messages, int uncountedBytes) {}

    private final AtomicInteger uncountedBytes = new AtomicInteger();
    private final Queue<ReceivedBatch<R>> receivedBatches = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean isDeliveryScheduled = new AtomicBoolean();
    private final AtomicReference<@Nullable Failure> closeCause = new AtomicReference<>();
    private final List<S> pendingMessages = new ArrayList<>();

    private Iterator<R> undeliveredMessages = Collections.emptyIterator();
    private int consumedBatchCount;
    private int pendingBytes;
    private boolean isReadEnabled = true;
    private boolean isWritableEventExpected;

    ControlConnection(NettyEventLoop loop, R receivedPrototype, String peerAddress) {
        super(loop, receivedPrototype, peerAddress, 0);
    }

    abstract void sendBatch(byte[] batch);

    abstract void requestBatches(int batchCount);

    /** Returns whether gRPC's send queue is below the high watermark. */
    abstract boolean isCallReady();

    @Override
    public final boolean isWritable() {
        boolean isWritable = !isClosed() && isCallReady();
        isWritableEventExpected |= !isWritable;
        return isWritable;
    }

    @Override
    public final void setReadEnabled(boolean isEnabled) {
        if (isEnabled && !isReadEnabled) {
            scheduleDelivery();
        }
        isReadEnabled = isEnabled;
    }

    @Override
    final void writeMessage(S message, ByteBuf payload) {
        payload.release();
        pendingMessages.add(message);
        pendingBytes += CodedOutputStream.computeMessageSizeNoTag(message);
        if (pendingBytes >= MessageBatches.TARGET_BYTES || pendingMessages.size() == MessageBatches.MAX_MESSAGE_COUNT) {
            flushMessages();
        }
    }

    @Override
    final void flushMessages() {
        if (!pendingMessages.isEmpty()) {
            byte[] batch = MessageBatches.encodeBatch(pendingMessages, pendingBytes);
            pendingMessages.clear();
            pendingBytes = 0;
            sendBatch(batch);
            isWritableEventExpected |= !isCallReady();
        }
    }

    final void receiveBatch(byte[] batch) {
        if (closeCause.get() != null) {
            return;
        }
        try {
            int chargedBytes = batch.length + BATCH_OVERHEAD_BYTES;
            boolean isCounted = uncountedBytes.get() + chargedBytes > MAX_UNCOUNTED_BYTES;
            var receivedBatch =
                    new ReceivedBatch<>(MessageBatches.decodeBatch(batch, parser), isCounted ? 0 : chargedBytes);
            uncountedBytes.addAndGet(receivedBatch.uncountedBytes());
            receivedBatches.add(receivedBatch);
            scheduleDelivery();
            if (!isCounted) {
                requestBatches(1);
            }
        } catch (IOException error) {
            receiveClose(ErrorCode.UNAVAILABLE, "received a malformed message: " + error.getMessage());
        }
    }

    final void receiveReady() {
        scheduleDelivery();
    }

    final void receiveClose(ErrorCode code, String problem) {
        closeCause.compareAndSet(null, LeaseFsException.createFailure(code, "%s", problem));
        scheduleDelivery();
    }

    private void scheduleDelivery() {
        if (isDeliveryScheduled.compareAndSet(false, true)) {
            loop.tryExecute(this::deliverEvents);
        }
    }

    private void deliverEvents() {
        isDeliveryScheduled.set(false);
        // Every batch that precedes the close is in the queue by the time the cause is visible.
        Failure cause = closeCause.get();
        while (!isClosed() && (isReadEnabled || cause != null) && hasUndeliveredMessage()) {
            deliverMessage(undeliveredMessages.next(), Unpooled.EMPTY_BUFFER);
        }
        if (cause != null) {
            failConnection(cause.getCode(), cause.getMessage());
        }
        if (isClosed()) {
            receivedBatches.clear();
            return;
        }
        if (consumedBatchCount >= WINDOW_BATCH_COUNT / 2) {
            int batchCount = consumedBatchCount;
            consumedBatchCount = 0;
            requestBatches(batchCount);
        }
        if (isWritableEventExpected && isCallReady()) {
            isWritableEventExpected = false;
            deliverWritable();
        }
    }

    private boolean hasUndeliveredMessage() {
        while (!undeliveredMessages.hasNext()) {
            ReceivedBatch<R> batch = receivedBatches.poll();
            if (batch == null) {
                undeliveredMessages = Collections.emptyIterator();
                return false;
            }
            undeliveredMessages = batch.messages().iterator();
            uncountedBytes.addAndGet(-batch.uncountedBytes());
            consumedBatchCount += batch.uncountedBytes() == 0 ? 1 : 0;
        }
        return true;
    }
}
