package io.leasefs.metadata.report;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Ints;
import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.namespace.MetadataState;
import io.leasefs.metadata.namespace.Namespace;
import io.leasefs.metadata.namespace.StateListener;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.CommittedFlushes;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The flushes of each open file, as heartbeats report them. Every member keeps them, so a new leader knows how long a
 * file has stalled. A recovery also takes them as proof that bytes have reached three servers.
 */
public final class FlushTracker implements StateListener {
    /** A rate is the mean over one to two periods of this length. */
    private static final long RATE_WINDOW_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final int MAX_RECOVERED_FILE_COUNT = 100_000;
    private static final long UNKNOWN_EPOCH = 0;

    /** A reported flush. {@code epoch} is the lease epoch of its writer, or {@link #UNKNOWN_EPOCH}. */
    public record Flush(long nanoTime, long flushPoint, long epoch) {}

    /** The last flush, and two earlier ones for the rate. */
    public record History(Flush last, Flush windowStart, Flush previousWindowStart) {
        History addFlush(Flush flush) {
            return flush.nanoTime - windowStart.nanoTime < RATE_WINDOW_NANOS
                    ? new History(flush, windowStart, previousWindowStart)
                    : new History(flush, flush, windowStart);
        }

        /** Returns whether the file was open before this server started, and has not flushed since. */
        public boolean isLowerBound() {
            return last.flushPoint < 0;
        }

        /** Returns -1 before the second flush. */
        public long computeBytesPerSecond() {
            long nanos = last.nanoTime - previousWindowStart.nanoTime;
            return nanos <= 0 ? -1 : Math.round((last.flushPoint - previousWindowStart.flushPoint) * 1e9 / nanos);
        }
    }

    private final Long2ObjectOpenHashMap<History> historiesByFileId = new Long2ObjectOpenHashMap<>();
    private final Cache<Long, History> historiesByRecoveredFileId = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumSize(MAX_RECOVERED_FILE_COUNT)
            .build();
    private final EventLoop loop;
    private final Namespace namespace;
    private final long startTimeMillis;
    private final History unknownHistory;

    /** Registers itself as a listener of {@code state}. */
    public FlushTracker(EventLoop loop, MetadataState state) {
        this.loop = loop;
        this.namespace = state.getNamespace();
        startTimeMillis = loop.getWallClockMillis();
        var unknownFlush = new Flush(loop.getNanoTime(), -1, UNKNOWN_EPOCH);
        unknownHistory = new History(unknownFlush, unknownFlush, unknownFlush);
        for (long fileId : state.getOpenFiles().listAllFileIds()) {
            historiesByFileId.put(fileId, unknownHistory);
        }
        state.addListener(this);
    }

    public void recordFlushes(CommittedFlushes flushes) {
        long nanoTime = loop.getNanoTime();
        int flushCount = Ints.min(flushes.getFileIdsCount(), flushes.getFlushPointsCount(), flushes.getEpochsCount());
        for (int index = 0; index < flushCount; index++) {
            long fileId = flushes.getFileIds(index);
            long epoch = flushes.getEpochs(index);
            // A late heartbeat may name bytes that the close of an earlier epoch has cut off.
            if (!(namespace.findInode(fileId) instanceof FileInode file)
                    || !file.isOpen()
                    || epoch < getWriterEpoch(file)) {
                continue;
            }
            var flush = new Flush(nanoTime, flushes.getFlushPoints(index), epoch);
            History history = historiesByFileId.get(fileId);
            if (history != null && !history.isLowerBound()) {
                // After a chunk switch, the heartbeats of two heads arrive in any order.
                if (flush.flushPoint > history.last.flushPoint) {
                    historiesByFileId.put(fileId, history.addFlush(flush));
                }
            } else {
                historiesByFileId.put(fileId, new History(flush, flush, flush));
            }
        }
    }

    @Override
    public void onFileChanged(@Nullable FileInode before, @Nullable FileInode after) {
        if (before != null && (after == null || !after.isOpen())) {
            History history = historiesByFileId.remove(before.id());
            if (after != null && before.isRecovering() && history != null) {
                historiesByRecoveredFileId.put(before.id(), history);
            } else {
                historiesByRecoveredFileId.invalidate(before.id());
            }
        } else if (before == null && after != null && after.modificationTimeMillis() < startTimeMillis) {
            // The log is being replayed.
            historiesByFileId.put(after.id(), unknownHistory);
        }
    }

    /** Returns null unless a lease recovery has recently closed the file. */
    @Nullable
    public History findHistoryBeforeRecovery(long fileId) {
        return historiesByRecoveredFileId.getIfPresent(fileId);
    }

    /** Returns the greatest flush point that a head has reported as committed for the last writer of an open file, or 0. */
    public long getCommittedFlushPoint(FileInode file) {
        History history = historiesByFileId.get(file.id());
        return history == null || history.last.epoch != getWriterEpoch(file) ? 0 : history.last.flushPoint;
    }

    /** Returns {@link #getCommittedFlushPoint} by file id, for the files whose logged flush point is lower. */
    public Map<Long, Long> getCommittedFlushPoints() {
        Map<Long, Long> flushPointsByFileId = new HashMap<>();
        for (long fileId : historiesByFileId.keySet()) {
            if (namespace.findInode(fileId) instanceof FileInode file
                    && file.isOpen()
                    && getCommittedFlushPoint(file) > file.flushPoint()) {
                flushPointsByFileId.put(fileId, getCommittedFlushPoint(file));
            }
        }
        return flushPointsByFileId;
    }

    /** Matches no heartbeat of a restored file, because those may be about chunks that the backup lacks. */
    private static long getWriterEpoch(FileInode file) {
        return file.isRecovering() ? file.epoch() - 1 : file.epoch();
    }

    /** Returns null if the file has not flushed since it was opened. */
    @Nullable
    public History findHistory(long fileId) {
        return historiesByFileId.get(fileId);
    }
}
