package io.leasefs.client.write;

import io.leasefs.protocol.Packets;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.wire.Progress;
import io.netty.buffer.ByteBuf;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The unacknowledged packets of one stream. A <i>position</i> counts the stream's packet bytes, headers included, so
 * unlike a file offset it also orders an empty flush packet. Confined to the writer's loop.
 */
final class SendWindow {
    private final TreeMap<Long, ByteBuf> batchesByPosition = new TreeMap<>();
    private final Consumer<ByteBuf> batchReleaser;
    private long acknowledgedPosition;
    private long endPosition;
    private long acknowledgedOffset;
    private volatile long flushedLength;

    SendWindow(long startOffset, Consumer<ByteBuf> batchReleaser) {
        this.acknowledgedOffset = startOffset;
        this.flushedLength = startOffset;
        this.batchReleaser = batchReleaser;
    }

    /** Adds a batch whose reader index is 0. */
    void addBatch(ByteBuf batch) {
        batchesByPosition.put(endPosition, batch);
        endPosition += batch.writerIndex();
    }

    boolean isEmpty() {
        return batchesByPosition.isEmpty();
    }

    long getAcknowledgedPosition() {
        return acknowledgedPosition;
    }

    long getEndPosition() {
        return endPosition;
    }

    long getAcknowledgedOffset() {
        return acknowledgedOffset;
    }

    /** Returns the last acknowledged flush point. Any thread may call it. */
    long getFlushedLength() {
        return flushedLength;
    }

    /** Returns the file offset of the packet at {@code position}. */
    long getStartOffset(long position) {
        Map.Entry<Long, ByteBuf> entry = batchesByPosition.floorEntry(position);
        return Packets.getStartOffset(entry.getValue(), (int) (position - entry.getKey()));
    }

    /** Returns whether there is a next packet for {@code chunk}, and it does not fit. */
    boolean isChunkFull(WriterChunk chunk) {
        long position = chunk.getSentPosition();
        if (position == endPosition) {
            return false;
        }
        Map.Entry<Long, ByteBuf> entry = batchesByPosition.floorEntry(position);
        return Packets.getEndOffset(entry.getValue(), (int) (position - entry.getKey())) > chunk.getLimitOffset();
    }

    /**
     * Sends the next packets that fit into {@code chunk} and end by {@code limitPosition}, one message per batch. Every
     * message but the last may be deferred, so that the members store all of them with one sync.
     */
    void sendPackets(WriterChunk chunk, long limitPosition, boolean allowsFlushPoints, boolean mayDefer) {
        ByteBuf message = null;
        for (long position = chunk.getSentPosition(); position < endPosition; position += message.readableBytes()) {
            Map.Entry<Long, ByteBuf> entry = batchesByPosition.floorEntry(position);
            ByteBuf batch = entry.getValue();
            int startIndex = (int) (position - entry.getKey());
            long maxBytes = Math.min(limitPosition - position, Protocols.MAX_MESSAGE_PAYLOAD_BYTES);
            int index = startIndex;
            while (index < batch.writerIndex()
                    && (allowsFlushPoints || !Packets.isFlushPoint(batch, index))
                    && Packets.getEndOffset(batch, index) <= chunk.getLimitOffset()
                    && index + Packets.getPacketLength(batch, index) - startIndex <= maxBytes) {
                chunk.countPacket(Packets.getEndOffset(batch, index));
                index += Packets.getPacketLength(batch, index);
            }
            if (index == startIndex) {
                break;
            }
            if (message != null) {
                chunk.sendPackets(message, true);
            }
            message = batch.retainedSlice(startIndex, index - startIndex);
        }
        if (message != null) {
            chunk.sendPackets(message, mayDefer);
        }
    }

    /**
     * Drops the packets that {@code chunk} has acknowledged, adds them to its extent, and returns whether there were any.
     * The chunk's first packet must be at or before the first unacknowledged one.
     */
    boolean acknowledgePackets(WriterChunk chunk) {
        Progress progress = chunk.getLastAcknowledgement();
        long previousPosition = acknowledgedPosition;
        while (acknowledgedPosition < chunk.getSentPosition()) {
            long batchPosition = batchesByPosition.firstKey();
            ByteBuf batch = batchesByPosition.firstEntry().getValue();
            int index = (int) (acknowledgedPosition - batchPosition);
            long endOffset = Packets.getEndOffset(batch, index);
            boolean isFlushPoint = Packets.isFlushPoint(batch, index);
            // An empty flush packet ends where its predecessor ends, so only the flush point acknowledges it.
            if (endOffset > (isFlushPoint ? progress.getFlushPoint() : progress.getEndOffset())) {
                break;
            }
            chunk.extendExtent(acknowledgedOffset, endOffset);
            acknowledgedOffset = endOffset;
            flushedLength = isFlushPoint ? endOffset : flushedLength;
            acknowledgedPosition += Packets.getPacketLength(batch, index);
            if (acknowledgedPosition == batchPosition + batch.writerIndex()) {
                batchReleaser.accept(batchesByPosition.pollFirstEntry().getValue());
            }
        }
        return acknowledgedPosition > previousPosition;
    }

    void releaseBatches() {
        batchesByPosition.values().forEach(batchReleaser);
        batchesByPosition.clear();
    }
}
