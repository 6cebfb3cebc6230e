package io.leasefs.metadata.storage;

import static java.util.Objects.requireNonNull;

import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.namespace.Namespace;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.Protocols;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Admits into part of the headroom the segments that may be the first of an HLS or DASH camera, which is recognized only when it replaces its
 * manifest. They then no longer count. The segments of a copy keep counting, so all copies together take a bounded part of the headroom.
 */
final class FirstSegments {
    private static final int MAX_SEGMENT_COUNT = 256;
    private static final int MAX_DIRECTORY_COUNT = 1 << 14;

    private final Namespace namespace;
    private final Map<Long, String> directoriesByFileId = new LinkedHashMap<>();

    /** The oldest first. */
    private final LinkedHashMap<String, Long> manifestNanosByDirectory = new LinkedHashMap<>();

    FirstSegments(Namespace namespace) {
        this.namespace = namespace;
    }

    void recordManifest(String path, boolean isReplacement, long nowNanos) {
        String directory = getDirectory(path);
        manifestNanosByDirectory.putLast(directory, nowNanos);
        if (manifestNanosByDirectory.size() > MAX_DIRECTORY_COUNT) {
            manifestNanosByDirectory.pollFirstEntry();
        }
        if (isReplacement) {
            directoriesByFileId.values().removeIf(other -> FilePath.isAtOrBelow(other, directory));
        }
    }

    /** Forgets the admitted segments, once the headroom is free again. */
    void clearSegments() {
        directoriesByFileId.clear();
    }

    /** @param budgetBytes the limit of the admitted segments' replicas, in which each other open segment counts as one more chunk */
    boolean tryAdmitSegment(FileInode segment, String path, double budgetBytes, long chunkSizeBytes, long nowNanos) {
        directoriesByFileId.keySet().removeIf(fileId -> namespace.findFile(fileId) == null);
        String directory = getDirectory(path);
        if (!directoriesByFileId.containsKey(segment.id()) && !hasRoomForSegment(directory, nowNanos)) {
            return false;
        }
        long usedBytes = 0;
        for (long fileId : directoriesByFileId.keySet()) {
            FileInode file = requireNonNull(namespace.findFile(fileId));
            usedBytes += file.extents().getLength() + (file.isOpen() && fileId != segment.id() ? chunkSizeBytes : 0);
        }
        if (Protocols.REPLICA_COUNT * usedBytes >= budgetBytes) {
            return false;
        }
        directoriesByFileId.put(segment.id(), directory);
        return true;
    }

    /** A camera uploads a segment before its first manifest. */
    private boolean hasRoomForSegment(String directory, long nowNanos) {
        int segmentCount = Collections.frequency(directoriesByFileId.values(), directory);
        Long manifestNanos = manifestNanosByDirectory.get(directory);
        return directoriesByFileId.size() < MAX_SEGMENT_COUNT
                && segmentCount < RecordingClassifier.MAX_SEGMENTS_PER_MANIFEST
                && (segmentCount > 0
                        || manifestNanos == null
                        || nowNanos - manifestNanos >= RecordingClassifier.FEED_MEMORY_NANOS);
    }

    private static String getDirectory(String path) {
        return path.substring(0, Math.max(1, path.lastIndexOf('/')));
    }
}
