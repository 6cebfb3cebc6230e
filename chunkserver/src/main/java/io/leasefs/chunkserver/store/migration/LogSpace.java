package io.leasefs.chunkserver.store.migration;

import com.google.common.primitives.Ints;
import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.protocol.disk.AttachedDisk;
import io.leasefs.protocol.runtime.EventLoop;
import it.unimi.dsi.fastutil.ints.Int2LongAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2LongSortedMap;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The live bytes of the log's files, and the deletion of the files that have none. Confined to the store's loop after the load. */
final class LogSpace {
    private static final Logger LOG = LoggerFactory.getLogger(LogSpace.class);
    private static final Duration RETRY_DELAY = Duration.ofMinutes(1);

    private final EventLoop loop;
    private final AttachedDisk attachedDisk;
    private final int firstReplayedSegment;

    /** Has every segment that the load has listed, and that is not queued for deletion. */
    private final Int2LongSortedMap liveBytesBySegment = new Int2LongAVLTreeMap();

    private final Queue<String> garbagePaths = new ArrayDeque<>();
    private long liveBytes;
    private boolean isStarted;
    private boolean isDeleting;

    LogSpace(EventLoop loop, AttachedDisk attachedDisk, IntSet segments, int firstReplayedSegment) {
        this.loop = loop;
        this.attachedDisk = attachedDisk;
        this.firstReplayedSegment = firstReplayedSegment;
        segments.forEach(segment -> liveBytesBySegment.put(segment, 0));
    }

    /** Returns the bytes of the replicas that are not migrated. */
    long getLiveBytes() {
        return liveBytes;
    }

    /** Returns the live bytes of the segments from {@code firstSegment} on. */
    Int2LongSortedMap listSegments(int firstSegment) {
        return liveBytesBySegment.tailMap(firstSegment);
    }

    /** Adds ({@code sign} 1) or removes ({@code sign} -1) a reference to the bytes of {@code usages}. */
    void addUsages(long[] usages, int sign) {
        for (long usage : usages) {
            int segment = Addresses.getSegment(usage);
            long byteCount = sign * Addresses.getPosition(usage);
            liveBytes += Addresses.isLost(usage) ? 0 : byteCount;
            if (liveBytesBySegment.containsKey(segment)
                    && liveBytesBySegment.mergeLong(segment, byteCount, Long::sum) == 0
                    && isStarted) {
                releaseSegment(segment);
            }
        }
    }

    /** Starts the deletions, which need a catalog that no read error has left incomplete. */
    void start() {
        isStarted = true;
        for (int segment : liveBytesBySegment.keySet().toIntArray()) {
            if (liveBytesBySegment.get(segment) == 0) {
                releaseSegment(segment);
            }
        }
        deleteNextFile();
    }

    /** Deletes the segments up to {@code rank}, which no replica needs any more. */
    void releaseSegmentsUpTo(long rank) {
        for (int segment : liveBytesBySegment
                .headMap(Ints.saturatedCast(rank + 1))
                .keySet()
                .toIntArray()) {
            releaseSegment(segment);
        }
    }

    boolean isDeleting() {
        return isDeleting;
    }

    /** Deletes a file in the background. A later load finds it again if a crash precedes that. */
    void deleteFile(String path) {
        garbagePaths.add(path);
        deleteNextFile();
    }

    private void releaseSegment(int segment) {
        if (segment < firstReplayedSegment) {
            liveBytesBySegment.remove(segment);
            deleteFile(Addresses.getSegmentPath(segment));
        }
    }

    private void deleteNextFile() {
        if (!isStarted || isDeleting || garbagePaths.isEmpty()) {
            return;
        }
        isDeleting = true;
        String path = garbagePaths.remove();
        CompletableFuture<Void> deletion = DiskTasks.submitAction(
                        attachedDisk.backgroundExecutor(),
                        loop,
                        () -> attachedDisk.disk().deleteFile(path))
                .exceptionally(error -> {
                    LOG.warn(
                            "Cannot delete {} on disk {}: {}",
                            path,
                            attachedDisk.disk().getName(),
                            DiskTasks.unwrapIoException(error).toString());
                    loop.schedule(RETRY_DELAY.toNanos(), () -> deleteFile(path));
                    return null;
                });
        DiskTasks.handleCompletion(
                loop,
                deletion,
                () -> loop.schedule(0, () -> {
                    isDeleting = false;
                    deleteNextFile();
                }));
    }
}
