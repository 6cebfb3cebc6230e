package io.leasefs.testkit;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.CompositeByteBuf;
import io.netty.buffer.UnpooledHeapByteBuf;

/** Allocates heap buffers, also when asked for direct ones, and counts those that have not been released. */
public final class TrackingAllocator extends AbstractByteBufAllocator {
    private int liveBufferCount;
    private long liveBytes;
    private long peakBytes;

    /** Returns the highest sum of the initial capacities of the live buffers. */
    public long getPeakBytes() {
        return peakBytes;
    }

    public int getLiveBufferCount() {
        return liveBufferCount;
    }

    @Override
    public boolean isDirectBufferPooled() {
        return false;
    }

    @Override
    public CompositeByteBuf compositeHeapBuffer(int maxComponentCount) {
        return new CompositeByteBuf(this, false, maxComponentCount);
    }

    @Override
    public CompositeByteBuf compositeDirectBuffer(int maxComponentCount) {
        return compositeHeapBuffer(maxComponentCount);
    }

    @Override
    protected ByteBuf newHeapBuffer(int initialCapacity, int maxCapacity) {
        liveBufferCount++;
        liveBytes += initialCapacity;
        peakBytes = Math.max(peakBytes, liveBytes);
        return new UnpooledHeapByteBuf(this, initialCapacity, maxCapacity) {
            @Override
            protected void deallocate() {
                liveBufferCount--;
                liveBytes -= initialCapacity;
                super.deallocate();
            }
        };
    }

    @Override
    protected ByteBuf newDirectBuffer(int initialCapacity, int maxCapacity) {
        return newHeapBuffer(initialCapacity, maxCapacity);
    }
}
