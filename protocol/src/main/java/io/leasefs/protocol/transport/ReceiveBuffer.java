package io.leasefs.protocol.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.util.AttributeKey;

/**
 * The received, undecoded bytes of one data connection. As the channel's receive allocator it makes each socket
 * read append to those bytes, so a frame that takes several reads is contiguous without being copied.
 *
 * <p>Only the start of a frame that does not fit in the current buffer is copied. The buffer of a large frame ends
 * {@link #LOOKAHEAD_BYTES} after it, so a run of large frames copies that much per frame. An idle connection holds
 * no buffer. Consumed bytes are never overwritten, since listeners retain slices of them.
 */
final class ReceiveBuffer extends DefaultMaxMessagesRecvByteBufAllocator {
    static final AttributeKey<ReceiveBuffer> ATTRIBUTE = AttributeKey.valueOf(ReceiveBuffer.class, "instance");

    private static final int DEFAULT_CAPACITY_BYTES = 64 << 10;
    private static final int LARGE_FRAME_BYTES = 16 << 10;
    private static final int LOOKAHEAD_BYTES = 256;
    private static final int MAX_READS_PER_EVENT = 16;

    /** A retained payload keeps at most this multiple of its length allocated. */
    private static final int MAX_RETAINED_RATIO = 8;

    private ByteBuf bytes = Unpooled.EMPTY_BUFFER;
    private int frameLength;

    ReceiveBuffer() {
        super(MAX_READS_PER_EVENT);
    }

    /** Returns the buffer, whose readable bytes are the undecoded ones. */
    ByteBuf getBytes() {
        return bytes;
    }

    /** Sets the length of the incomplete frame at the reader index, or 0 if it is unknown. */
    void setFrameLength(int frameLength) {
        this.frameLength = frameLength;
    }

    /** Adds and releases a buffer that the channel's pipeline delivered, and runs {@code decoder} after each part. */
    @SuppressWarnings("ReferenceEquality") // A plaintext socket delivers a second reference to this very buffer.
    void receiveBytes(ByteBuf input, Runnable decoder) {
        if (input == bytes) {
            input.release();
            decoder.run();
            return;
        }
        try {
            while (input.isReadable()) {
                ensureCapacity(input.alloc());
                bytes.writeBytes(input, Math.min(input.readableBytes(), bytes.writableBytes()));
                decoder.run();
            }
        } finally {
            input.release();
        }
    }

    /** Consumes {@code length} bytes. The caller releases the result. */
    ByteBuf readPayload(int length) {
        if (length == 0) {
            return Unpooled.EMPTY_BUFFER;
        }
        if (length < bytes.capacity() / MAX_RETAINED_RATIO) {
            return bytes.alloc().directBuffer(length, length).writeBytes(bytes, length);
        }
        return bytes.readRetainedSlice(length);
    }

    void releaseIfEmpty() {
        if (!bytes.isReadable()) {
            releaseBytes();
        }
    }

    void releaseBytes() {
        bytes.release();
        bytes = Unpooled.EMPTY_BUFFER;
    }

    @Override
    public ExtendedHandle newHandle() {
        return new MaxMessageHandle() {
            @Override
            public ByteBuf allocate(ByteBufAllocator allocator) {
                ensureCapacity(allocator);
                return bytes.retain();
            }

            @Override
            public int guess() {
                return DEFAULT_CAPACITY_BYTES;
            }
        };
    }

    private void ensureCapacity(ByteBufAllocator allocator) {
        if (bytes.isWritable() && bytes.readerIndex() + frameLength <= bytes.capacity()) {
            return;
        }
        int capacity = frameLength >= LARGE_FRAME_BYTES
                ? frameLength + LOOKAHEAD_BYTES
                : bytes.readableBytes() + DEFAULT_CAPACITY_BYTES;
        ByteBuf replacement = allocator.directBuffer(capacity, capacity).writeBytes(bytes);
        bytes.release();
        bytes = replacement;
    }
}
