package io.leasefs.chunkserver.pipeline;

import io.leasefs.protocol.wire.CommittedFlushes;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.function.LongConsumer;

/** What the write streams record for monitoring. Confined to the server's loop. */
public final class WriteStatistics {
    private final Long2LongOpenHashMap flushPointsByFileId = new Long2LongOpenHashMap();
    private LongConsumer flushObserver = _ -> {};
    long writtenBytes;
    long failedStreamCount;

    WriteStatistics() {}

    /** {@code observer} gets the nanoseconds in which this server, as a head, committed each flush. */
    public void observeFlushes(LongConsumer observer) {
        flushObserver = observer;
    }

    public long getWrittenBytes() {
        return writtenBytes;
    }

    public long getFailedStreamCount() {
        return failedStreamCount;
    }

    /** Returns the flushes since the previous call. */
    public CommittedFlushes drainFlushes() {
        CommittedFlushes.Builder flushes = CommittedFlushes.newBuilder();
        flushPointsByFileId
                .long2LongEntrySet()
                .fastForEach(entry -> flushes.addFileIds(entry.getLongKey()).addFlushPoints(entry.getLongValue()));
        flushPointsByFileId.clear();
        return flushes.build();
    }

    void recordFlush(long fileId, long flushPoint, long durationNanos) {
        flushPointsByFileId.put(fileId, flushPoint);
        flushObserver.accept(durationNanos);
    }
}
