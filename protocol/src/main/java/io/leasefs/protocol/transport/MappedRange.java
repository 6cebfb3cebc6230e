package io.leasefs.protocol.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.CompositeByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.DefaultFileRegion;
import io.netty.channel.FileRegion;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/**
 * A buffer over a memory-mapped range of a file. It is an ordinary payload, or a component of one, but a data
 * connection sends a large one with {@code sendfile}, which copies nothing.
 */
public final class MappedRange extends CompositeByteBuf {
    private final FileChannel file;
    private final long position;
    private final Runnable releaseHandler;

    /** The mapping and {@code file} must stay open until {@code releaseHandler} runs. */
    public MappedRange(ByteBuffer mappedBytes, FileChannel file, long position, Runnable releaseHandler) {
        super(PooledByteBufAllocator.DEFAULT, true, 1, Unpooled.wrappedBuffer(mappedBytes));
        this.file = file;
        this.position = position;
        this.releaseHandler = releaseHandler;
    }

    /**
     * Returns a copy of {@code payload}, whose mapped ranges are read by system calls. A failed page fault in user space
     * would crash the process. All bytes of a composite {@code payload} must be readable.
     */
    static ByteBuf copyPayload(ByteBuf payload) throws IOException {
        ByteBuf copy = PooledByteBufAllocator.DEFAULT.directBuffer(payload.readableBytes());
        try {
            appendBytes(payload, copy);
            return copy.retain();
        } finally {
            copy.release();
        }
    }

    private static void appendBytes(ByteBuf source, ByteBuf target) throws IOException {
        if (source instanceof MappedRange range) {
            int index = range.readerIndex();
            while (index < range.writerIndex()) {
                int readBytes = target.writeBytes(range.file, range.position + index, range.writerIndex() - index);
                if (readBytes <= 0) {
                    throw new EOFException("the mapped file ends before position " + (range.position + index));
                }
                index += readBytes;
            }
        } else if (source instanceof CompositeByteBuf parts) {
            for (ByteBuf part : parts) {
                appendBytes(part, target);
            }
        } else {
            target.writeBytes(source, source.readerIndex(), source.readableBytes());
        }
    }

    /** Returns the readable bytes as a region that holds its own reference to this buffer. */
    FileRegion createRegion() {
        retain();
        return new DefaultFileRegion(file, position + readerIndex(), readableBytes()) {
            @Override
            protected void deallocate() {
                MappedRange.this.release();
            }
        };
    }

    @Override
    protected void deallocate() {
        super.deallocate();
        releaseHandler.run();
    }
}
