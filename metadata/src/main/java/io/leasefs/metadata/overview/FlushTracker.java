package io.leasefs.metadata.overview;

import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.namespace.MetadataState;
import io.leasefs.metadata.namespace.Namespace;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.CommittedFlushes;
import io.leasefs.protocol.wire.CreateFile;
import io.leasefs.protocol.wire.RecordingStatus;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The last flush of each open file, as heartbeats report it during one term. It is displayed, and decides nothing. */
public final class FlushTracker {
    private static final long STALL_THRESHOLD_MILLIS = 10_000;

    private record Flush(long nanoTime, long flushPoint, boolean isLowerBound) {}

    private final Long2ObjectOpenHashMap<Flush> flushesByFileId = new Long2ObjectOpenHashMap<>();
    private final EventLoop loop;
    private final Namespace namespace;

    public FlushTracker(EventLoop loop, MetadataState state) {
        this.loop = loop;
        this.namespace = state.getNamespace();
        var unknownFlush = new Flush(loop.getNanoTime(), 0, true);
        for (long fileId : state.getOpenFiles().listAllFileIds()) {
            flushesByFileId.put(fileId, unknownFlush);
        }
    }

    public void recordFlushes(CommittedFlushes flushes) {
        long nanoTime = loop.getNanoTime();
        for (int index = 0; index < Math.min(flushes.getFileIdsCount(), flushes.getFlushPointsCount()); index++) {
            FileInode file = namespace.findFile(flushes.getFileIds(index));
            if (file == null || !file.isOpen()) {
                continue;
            }
            // After a chunk switch, the heartbeats of two heads arrive in any order.
            Flush previous = flushesByFileId.get(file.id());
            if (previous == null || flushes.getFlushPoints(index) > previous.flushPoint()) {
                flushesByFileId.put(file.id(), new Flush(nanoTime, flushes.getFlushPoints(index), false));
            }
        }
    }

    public void onFileChanged(long fileId, @Nullable FileInode after) {
        if (after == null || !after.isOpen()) {
            flushesByFileId.remove(fileId);
        }
    }

    /** Returns null unless the file is open. */
    @Nullable
    RecordingStatus describeRecording(long fileId) {
        FileInode file = namespace.findFile(fileId);
        if (file == null || file.lease() == null) {
            return null;
        }
        CreateFile publication = file.lease().publication();
        RecordingStatus.Builder recording = RecordingStatus.newBuilder()
                .setPath(publication == null ? namespace.describeInode(file) : publication.getPath())
                .setLength(file.flushPoint());
        Flush flush = flushesByFileId.get(fileId);
        if (flush != null) {
            long ageMillis = TimeUnit.NANOSECONDS.toMillis(loop.getNanoTime() - flush.nanoTime());
            recording
                    .setState(
                            ageMillis > STALL_THRESHOLD_MILLIS
                                    ? RecordingStatus.State.STALLED
                                    : RecordingStatus.State.FLUSHING)
                    .setLength(Math.max(file.flushPoint(), flush.flushPoint()))
                    .setFlushAgeMillis(ageMillis)
                    .setIsLowerBound(flush.isLowerBound());
        }
        if (file.isRecovering()) {
            recording.setState(RecordingStatus.State.RECOVERING);
        }
        return recording.build();
    }
}
