package io.leasefs.chunkserver.pipeline;

import io.leasefs.protocol.wire.CommittedFlushes;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.time.Duration;
import java.util.function.LongConsumer;

/** What the write streams record for monitoring. Confined to the server's loop. */
public final class WriteStatistics {
    private static final int RATE_SAMPLE_COUNT = 8;

    private final Long2LongOpenHashMap flushPointsByFileId = new Long2LongOpenHashMap();
    private final Long2LongOpenHashMap epochsByFileId = new Long2LongOpenHashMap();
    private LongConsumer flushObserver = _ -> {};
    long writtenBytes;
    long failedStreamCount;
    private long sampledBytes;
    private long bytesPerSecond;

    WriteStatistics() {}

    /** {@code observer} gets the nanoseconds in which this server, as a head, committed each flush. */
    public void observeFlushes(LongConsumer observer) {
        flushObserver = observer;
    }

    public long getWrittenBytes() {
        return writtenBytes;
    }

    /** Returns the mean rate of {@link #getWrittenBytes} over the last few seconds. */
    public long getBytesPerSecond() {
        return bytesPerSecond;
    }

    public long getFailedStreamCount() {
        return failedStreamCount;
    }

    /** Returns the flushes since the previous call. */
    public CommittedFlushes drainFlushes() {
        CommittedFlushes.Builder flushes = CommittedFlushes.newBuilder();
        flushPointsByFileId
                .long2LongEntrySet()
                .fastForEach(entry -> flushes.addFileIds(entry.getLongKey())
                        .addFlushPoints(entry.getLongValue())
                        .addEpochs(epochsByFileId.get(entry.getLongKey())));
        flushPointsByFileId.clear();
        epochsByFileId.clear();
        return flushes.build();
    }

    /** Must be called once per {@code interval}. */
    public void updateRate(Duration interval) {
        long sample = (writtenBytes - sampledBytes) * 1000 / interval.toMillis();
        bytesPerSecond += Math.floorDiv(sample - bytesPerSecond, RATE_SAMPLE_COUNT);
        sampledBytes = writtenBytes;
    }

    void recordFlush(long fileId, long epoch, long flushPoint, long durationNanos) {
        epochsByFileId.put(fileId, epoch);
        flushPointsByFileId.put(fileId, flushPoint);
        flushObserver.accept(durationNanos);
    }
}
