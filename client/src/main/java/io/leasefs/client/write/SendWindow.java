package io.leasefs.client.write;

import io.leasefs.protocol.Packets;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.wire.Progress;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/**
 * The unacknowledged packets of one stream. A batch's reader index is its first unacknowledged packet. Confined to
 * the writer's loop.
 */
final class SendWindow {
    /** Batches that were sent completely. */
    private final Deque<ByteBuf> sentBatches = new ArrayDeque<>(2);

    private final Deque<ByteBuf> unsentBatches = new ArrayDeque<>(2);
    private final Consumer<ByteBuf> batchReleaser;

    /** Where the first unsent batch continues, if that is after its reader index. */
    private int sendIndex;

    private int bytesInFlight;

    /** The bytes that were sent to the active chunk's successor. They follow the {@code bytesInFlight}. */
    private int successorBytes;

    private long acknowledgedOffset;
    private volatile long flushedLength;

    SendWindow(long startOffset, Consumer<ByteBuf> batchReleaser) {
        this.acknowledgedOffset = startOffset;
        this.flushedLength = startOffset;
        this.batchReleaser = batchReleaser;
    }

    void addBatch(ByteBuf batch) {
        unsentBatches.add(batch);
    }

    boolean isEmpty() {
        return sentBatches.isEmpty() && unsentBatches.isEmpty();
    }

    boolean hasPacketsInFlight() {
        return bytesInFlight > 0;
    }

    long getAcknowledgedOffset() {
        return acknowledgedOffset;
    }

    /** Returns the last acknowledged flush point. Any thread may call it. */
    long getFlushedLength() {
        return flushedLength;
    }

    /** Sends the packets that fit into {@code chunk} and into the protocol's window, one message per batch. */
    void sendPackets(WriterChunk chunk) {
        bytesInFlight += sendBytes(chunk, Protocols.STREAM_WINDOW_BYTES - bytesInFlight, true);
    }

    /** Returns whether the next packet does not fit into {@code activeChunk}, and may be sent to a successor. */
    boolean canStartSuccessor(WriterChunk activeChunk) {
        ByteBuf batch = unsentBatches.peek();
        if (batch == null) {
            return false;
        }
        int index = Math.max(sendIndex, batch.readerIndex());
        return Packets.getEndOffset(batch, index) > activeChunk.getLimitOffset() && !Packets.isFlushPoint(batch, index);
    }

    /**
     * Sends packets up to the next flush point. Readers and recovery take a stored flush point as proof that all earlier
     * chunks are complete, so that packet waits until {@code successor} is active.
     */
    void sendToSuccessor(WriterChunk successor) {
        successorBytes += sendBytes(successor, Protocols.STREAM_WINDOW_BYTES - successorBytes, false);
    }

    /** Makes the successor's packets the ones in flight. All earlier packets must be acknowledged. */
    void promoteSuccessor() {
        bytesInFlight = successorBytes;
        successorBytes = 0;
    }

    private int sendBytes(WriterChunk chunk, int limitBytes, boolean allowsFlushPoints) {
        int sentBytes = 0;
        while (!unsentBatches.isEmpty()) {
            ByteBuf batch = unsentBatches.element();
            int startIndex = Math.max(sendIndex, batch.readerIndex());
            int maxBytes = Math.min(limitBytes - sentBytes, Protocols.MAX_MESSAGE_PAYLOAD_BYTES);
            int index = startIndex;
            long endOffset = 0;
            long flushPoint = 0;
            while (index < batch.writerIndex()
                    && (allowsFlushPoints || !Packets.isFlushPoint(batch, index))
                    && Packets.getEndOffset(batch, index) <= chunk.getLimitOffset()
                    && index + Packets.getPacketLength(batch, index) - startIndex <= maxBytes) {
                endOffset = Packets.getEndOffset(batch, index);
                flushPoint = Packets.isFlushPoint(batch, index) ? endOffset : flushPoint;
                index += Packets.getPacketLength(batch, index);
            }
            if (index == startIndex) {
                break;
            }
            sentBytes += index - startIndex;
            chunk.sendPackets(batch.retainedSlice(startIndex, index - startIndex), endOffset, flushPoint);
            sendIndex = index;
            if (index == batch.writerIndex()) {
                sentBatches.add(unsentBatches.remove());
                sendIndex = 0;
            }
        }
        return sentBytes;
    }

    /** Drops the packets in flight that {@code progress} covers, and returns whether there were any. */
    boolean acknowledgePackets(Progress progress) {
        int previousBytesInFlight = bytesInFlight;
        while (bytesInFlight > 0) {
            ByteBuf batch = sentBatches.isEmpty() ? unsentBatches.element() : sentBatches.element();
            int index = batch.readerIndex();
            long endOffset = Packets.getEndOffset(batch, index);
            boolean isFlushPoint = Packets.isFlushPoint(batch, index);
            // An empty flush packet ends where its predecessor ends, so only the flush point acknowledges it.
            if (endOffset > (isFlushPoint ? progress.getFlushPoint() : progress.getEndOffset())) {
                break;
            }
            acknowledgedOffset = endOffset;
            if (isFlushPoint) {
                flushedLength = endOffset;
            }
            int packetLength = Packets.getPacketLength(batch, index);
            bytesInFlight -= packetLength;
            if (!batch.skipBytes(packetLength).isReadable()) {
                batchReleaser.accept(sentBatches.remove());
            }
        }
        return bytesInFlight < previousBytesInFlight;
    }

    /** Makes every unacknowledged packet unsent again. */
    void rewind() {
        while (!sentBatches.isEmpty()) {
            unsentBatches.addFirst(sentBatches.removeLast());
        }
        sendIndex = 0;
        bytesInFlight = 0;
        successorBytes = 0;
    }

    void releaseBatches() {
        rewind();
        while (!unsentBatches.isEmpty()) {
            batchReleaser.accept(unsentBatches.remove());
        }
    }
}
