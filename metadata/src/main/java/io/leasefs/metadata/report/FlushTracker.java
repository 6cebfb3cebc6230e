package io.leasefs.metadata.report;

import static java.util.Objects.requireNonNull;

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

    /** The last flush, and an earlier one for the rate. */
    public record History(Flush last, Flush previousWindowStart) {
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

    /** A {@link History} that changes in place. New objects for 100,000 flushes per second would all survive a young collection. */
    private static final class Entry {
        /** The lowest epoch whose flushes count. */
        long writerEpoch;

        long nanoTime;
        long flushPoint = -1;
        long epoch = UNKNOWN_EPOCH;
        long windowNanoTime;
        long windowFlushPoint = -1;
        long previousWindowNanoTime;
        long previousWindowFlushPoint = -1;

        Entry(FileInode file, long nanoTime) {
            writerEpoch = getWriterEpoch(file);
            this.nanoTime = nanoTime;
            windowNanoTime = nanoTime;
            previousWindowNanoTime = nanoTime;
        }

        void addFlush(long newNanoTime, long newFlushPoint, long newEpoch) {
            boolean isFirst = flushPoint < 0;
            if (isFirst || newNanoTime - windowNanoTime >= RATE_WINDOW_NANOS) {
                previousWindowNanoTime = isFirst ? newNanoTime : windowNanoTime;
                previousWindowFlushPoint = isFirst ? newFlushPoint : windowFlushPoint;
                windowNanoTime = newNanoTime;
                windowFlushPoint = newFlushPoint;
            }
            nanoTime = newNanoTime;
            flushPoint = newFlushPoint;
            epoch = newEpoch;
        }

        History createHistory() {
            return new History(
                    new Flush(nanoTime, flushPoint, epoch),
                    new Flush(previousWindowNanoTime, previousWindowFlushPoint, UNKNOWN_EPOCH));
        }
    }

    /** Has only open files. */
    private final Long2ObjectOpenHashMap<Entry> entriesByFileId = new Long2ObjectOpenHashMap<>();

    private final Cache<Long, History> historiesByRecoveredFileId = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumSize(MAX_RECOVERED_FILE_COUNT)
            .build();
    private final EventLoop loop;
    private final Namespace namespace;
    private final ReportTiming timing;
    private final long startTimeMillis;
    private final long startNanoTime;

    /** Registers itself as a listener of {@code state}. */
    public FlushTracker(EventLoop loop, MetadataState state, ReportTiming timing) {
        this.timing = timing;
        this.loop = loop;
        this.namespace = state.getNamespace();
        startTimeMillis = loop.getWallClockMillis();
        startNanoTime = loop.getNanoTime();
        for (long fileId : state.getOpenFiles().listAllFileIds()) {
            entriesByFileId.put(fileId, new Entry(requireNonNull(namespace.findFile(fileId)), startNanoTime));
        }
        state.addListener(this);
    }

    /** Returns how much later than in a small cluster a flush may be reported. */
    public long getAddedDelayNanos() {
        return timing.getAddedNanos();
    }

    public void recordFlushes(CommittedFlushes flushes) {
        long nanoTime = loop.getNanoTime();
        int flushCount = Ints.min(flushes.getFileIdsCount(), flushes.getFlushPointsCount(), flushes.getEpochsCount());
        for (int index = 0; index < flushCount; index++) {
            long fileId = flushes.getFileIds(index);
            long epoch = flushes.getEpochs(index);
            long flushPoint = flushes.getFlushPoints(index);
            Entry entry = entriesByFileId.get(fileId);
            if (entry == null
                    && namespace.findInode(fileId) instanceof FileInode file
                    && file.isOpen()
                    && epoch >= getWriterEpoch(file)) {
                entry = new Entry(file, nanoTime);
                entriesByFileId.put(fileId, entry);
            }
            // A late heartbeat may name bytes that the close of an earlier epoch has cut off. After a chunk switch, the
            // heartbeats of two heads arrive in any order.
            if (entry != null && epoch >= entry.writerEpoch && flushPoint > entry.flushPoint) {
                entry.addFlush(nanoTime, flushPoint, epoch);
            }
        }
    }

    @Override
    public void onFileChanged(@Nullable FileInode before, @Nullable FileInode after) {
        if (before != null && (after == null || !after.isOpen())) {
            Entry entry = entriesByFileId.remove(before.id());
            if (after != null && before.isRecovering() && entry != null) {
                historiesByRecoveredFileId.put(before.id(), entry.createHistory());
            } else {
                historiesByRecoveredFileId.invalidate(before.id());
            }
        } else if (before == null
                && after != null
                && after.isOpen()
                && after.modificationTimeMillis() < startTimeMillis) {
            // The log is being replayed.
            entriesByFileId.put(after.id(), new Entry(after, startNanoTime));
        } else if (before != null && after != null && getWriterEpoch(before) != getWriterEpoch(after)) {
            Entry entry = entriesByFileId.get(after.id());
            if (entry != null) {
                entry.writerEpoch = getWriterEpoch(after);
            }
        }
    }

    /** Returns null unless a lease recovery has recently closed the file. */
    @Nullable
    public History findHistoryBeforeRecovery(long fileId) {
        return historiesByRecoveredFileId.getIfPresent(fileId);
    }

    /** Returns the greatest flush point that a head has reported as committed for the last writer of an open file, or 0. */
    public long getCommittedFlushPoint(FileInode file) {
        Entry entry = entriesByFileId.get(file.id());
        return entry == null || entry.epoch != getWriterEpoch(file) ? 0 : entry.flushPoint;
    }

    /** Returns {@link #getCommittedFlushPoint} by file id, for the files whose logged flush point is lower. */
    public Map<Long, Long> getCommittedFlushPoints() {
        Map<Long, Long> flushPointsByFileId = new HashMap<>();
        for (long fileId : entriesByFileId.keySet()) {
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
        Entry entry = entriesByFileId.get(fileId);
        return entry == null ? null : entry.createHistory();
    }
}
