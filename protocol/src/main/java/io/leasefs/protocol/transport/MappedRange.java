package io.leasefs.protocol.transport;

import io.netty.buffer.CompositeByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.DefaultFileRegion;
import io.netty.channel.FileRegion;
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
