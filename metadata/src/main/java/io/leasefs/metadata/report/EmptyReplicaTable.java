package io.leasefs.metadata.report;

import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.wire.Progress;
import io.leasefs.protocol.wire.ReplicaChanges;
import io.leasefs.protocol.wire.ReplicaReport;
import io.leasefs.protocol.wire.ReplicaState;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The unsealed and stale replicas that were reported without packets, at 24 bytes each. A replica is not reported while its
 * writer fills it, so that is nearly every replica of an open chunk: about 20 per feed.
 *
 * <p>Each file has one array without references, which the collector never scans. Its first word counts the entries. An
 * entry is a header with the chunk index, flags and a stream number, then the pipeline id, and then the version.
 */
final class EmptyReplicaTable {
    /** Bounds the linear search of a file. */
    private static final int MAX_REPLICAS_PER_FILE = 1024;

    private static final int ENTRY_WORD_COUNT = 3;
    private static final int INITIAL_ENTRY_COUNT = 3;

    /** One step of growth covers the reserves of a typical feed. */
    private static final int GROWTH_ENTRY_COUNT = 24;

    private static final int STREAM_NUMBER_MASK = (1 << 28) - 1;
    private static final long STALE_FLAG = 1L << 28;
    private static final long WRITER_VERSION_FLAG = 1L << 29;
    private static final long DURABLE_FIELD_FLAG = 1L << 30;
    private static final long DUPLICATES_FIELD_FLAG = 1L << 31;

    /** Tests an entry without creating its report. */
    interface EntryFilter {
        boolean matches(int chunkIndex, boolean isStale, long pipelineId, long version, ReportStream stream);
    }

    private final Long2ObjectOpenHashMap<long[]> entriesByFileId = new Long2ObjectOpenHashMap<>();

    /** A stream has a number while an entry refers to it. Unlike a slot, the number outlasts the stream's retirement. */
    private final List<@Nullable ReportStream> streamsByNumber = new ArrayList<>();

    private final IntArrayList freeStreamNumbers = new IntArrayList();
    private int replicaCount;

    int getReplicaCount() {
        return replicaCount;
    }

    long[] listFileIds() {
        return entriesByFileId.keySet().toLongArray();
    }

    boolean hasFile(long fileId) {
        return entriesByFileId.containsKey(fileId);
    }

    /** Adds the replica, unless an entry cannot represent its report or its file has too many. */
    boolean tryAddReplica(TrackedReplica replica) {
        ReplicaReport report = replica.report();
        long header = (long) report.getChunkIndex() << Integer.SIZE
                | (report.getState() == ReplicaState.STALE ? STALE_FLAG : 0)
                | (report.getHasWriterVersion() ? WRITER_VERSION_FLAG : 0)
                | (report.hasDurable() ? DURABLE_FIELD_FLAG : 0)
                | (report.hasDuplicates() ? DUPLICATES_FIELD_FLAG : 0);
        if (!report.equals(createReport(report.getFileId(), header, report.getPipelineId(), report.getVersion()))) {
            return false;
        }
        long[] entries = entriesByFileId.get(report.getFileId());
        int offset = entries == null ? 1 : getEndOffset(entries);
        if (offset > MAX_REPLICAS_PER_FILE * ENTRY_WORD_COUNT) {
            return false;
        }
        if (entries == null || offset == entries.length) {
            entries = entries == null
                    ? new long[1 + INITIAL_ENTRY_COUNT * ENTRY_WORD_COUNT]
                    : Arrays.copyOf(entries, offset + GROWTH_ENTRY_COUNT * ENTRY_WORD_COUNT);
            entriesByFileId.put(report.getFileId(), entries);
        }
        entries[0]++;
        entries[offset] = header | retainStream(replica.stream());
        entries[offset + 1] = report.getPipelineId();
        entries[offset + 2] = report.getVersion();
        replicaCount++;
        return true;
    }

    /** Appends the replicas of a chunk to {@code replicas}, in the order of their addition. */
    void readReplicas(ChunkId chunkId, List<TrackedReplica> replicas) {
        long[] entries = entriesByFileId.get(chunkId.fileId());
        for (int offset = 1; entries != null && offset < getEndOffset(entries); offset += ENTRY_WORD_COUNT) {
            if (getChunkIndex(entries[offset]) == chunkId.chunkIndex()) {
                replicas.add(createReplica(chunkId.fileId(), entries, offset));
            }
        }
    }

    /** Returns the chunk index of each matching entry of a file. */
    IntList listChunkIndexes(long fileId, EntryFilter filter) {
        var chunkIndexes = new IntArrayList();
        long[] entries = entriesByFileId.get(fileId);
        for (int offset = 1; entries != null && offset < getEndOffset(entries); offset += ENTRY_WORD_COUNT) {
            long header = entries[offset];
            if (filter.matches(
                    getChunkIndex(header),
                    (header & STALE_FLAG) != 0,
                    entries[offset + 1],
                    entries[offset + 2],
                    getStream(header))) {
                chunkIndexes.add(getChunkIndex(header));
            }
        }
        return chunkIndexes;
    }

    void removeReplicas(ChunkId chunkId, Predicate<TrackedReplica> filter) {
        long[] entries = entriesByFileId.get(chunkId.fileId());
        if (entries == null) {
            return;
        }
        for (int offset = getEndOffset(entries) - ENTRY_WORD_COUNT; offset > 0; offset -= ENTRY_WORD_COUNT) {
            if (getChunkIndex(entries[offset]) == chunkId.chunkIndex()
                    && filter.test(createReplica(chunkId.fileId(), entries, offset))) {
                releaseStream(getStream(entries[offset]));
                entries[0]--;
                replicaCount--;
                System.arraycopy(entries, offset + ENTRY_WORD_COUNT, entries, offset, getEndOffset(entries) - offset);
            }
        }
        if (entries[0] == 0) {
            entriesByFileId.remove(chunkId.fileId());
        }
    }

    private int retainStream(ReportStream stream) {
        if (stream.emptyReplicaCount++ == 0) {
            if (freeStreamNumbers.isEmpty()) {
                freeStreamNumbers.add(streamsByNumber.size());
                streamsByNumber.add(null);
            }
            stream.emptyReplicaStreamNumber = freeStreamNumbers.popInt();
            streamsByNumber.set(stream.emptyReplicaStreamNumber, stream);
        }
        return stream.emptyReplicaStreamNumber;
    }

    private void releaseStream(ReportStream stream) {
        if (--stream.emptyReplicaCount == 0) {
            streamsByNumber.set(stream.emptyReplicaStreamNumber, null);
            freeStreamNumbers.add(stream.emptyReplicaStreamNumber);
        }
    }

    private ReportStream getStream(long header) {
        return Objects.requireNonNull(streamsByNumber.get((int) header & STREAM_NUMBER_MASK));
    }

    private TrackedReplica createReplica(long fileId, long[] entries, int offset) {
        return new TrackedReplica(
                getStream(entries[offset]),
                createReport(fileId, entries[offset], entries[offset + 1], entries[offset + 2]));
    }

    private static ReplicaReport createReport(long fileId, long header, long pipelineId, long version) {
        ReplicaReport.Builder report = ReplicaReport.newBuilder()
                .setFileId(fileId)
                .setChunkIndex(getChunkIndex(header))
                .setState((header & STALE_FLAG) != 0 ? ReplicaState.STALE : ReplicaState.UNSEALED)
                .setPipelineId(pipelineId)
                .setVersion(version)
                .setHasWriterVersion((header & WRITER_VERSION_FLAG) != 0);
        if ((header & DURABLE_FIELD_FLAG) != 0) {
            report.setDurable(Progress.getDefaultInstance());
        }
        if ((header & DUPLICATES_FIELD_FLAG) != 0) {
            report.setDuplicates(ReplicaChanges.getDefaultInstance());
        }
        return report.build();
    }

    private static int getChunkIndex(long header) {
        return (int) (header >>> Integer.SIZE);
    }

    private static int getEndOffset(long[] entries) {
        return 1 + (int) entries[0] * ENTRY_WORD_COUNT;
    }
}
