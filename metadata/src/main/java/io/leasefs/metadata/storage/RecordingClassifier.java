package io.leasefs.metadata.storage;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableSet;
import com.google.common.io.Files;
import io.leasefs.metadata.namespace.DirectoryInode;
import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.namespace.Inode;
import io.leasefs.metadata.namespace.MetadataState;
import io.leasefs.metadata.namespace.Namespace;
import io.leasefs.metadata.wire.FeedRecord;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.Manifests;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.AllocatePipeline;
import io.leasefs.protocol.wire.CreateFile;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes the recordings that their writer cannot: a file that has joined a named feed, and the uploads of an HLS or DASH camera,
 * which are bursts and may each reach another gateway. Such a camera keeps replacing its manifest, which a copy of a finished stream does not.
 */
final class RecordingClassifier {
    /** A feed counts for this long after its last write, which outlasts a stall. */
    static final long FEED_MEMORY_NANOS = Duration.ofMinutes(10).toNanos();

    /** A new leader has seen no manifest yet, so for this long it takes every segment for a camera's. */
    private static final long MANIFEST_DISCOVERY_NANOS = Duration.ofSeconds(30).toNanos();

    /** A camera replaces its manifest after each segment. This allows two for each of 16 renditions that share a manifest. */
    static final int MAX_SEGMENTS_PER_MANIFEST = 32;

    private static final long MAX_SEGMENT_BYTES = 64 << 20;
    private static final int MAX_DIRECTORY_COUNT = 1 << 18;
    private static final ImmutableSet<String> SEGMENT_EXTENSIONS = ImmutableSet.of(
            "ts", "m2ts", "m4s", "mp4", "m4v", "m4a", "cmfv", "cmfa", "cmft", "webm", "aac", "mp3", "ac3", "ec3",
            "vtt");

    /** The latest replacement of a manifest in one directory. */
    private static final class ManifestReplacement {
        private final long nanoTime;
        private long highestFileId;
        private int segmentCount;

        ManifestReplacement(long nanoTime) {
            this.nanoTime = nanoTime;
        }

        /** File ids ascend, so further allocations of an admitted segment do not count again. */
        boolean tryAdmitSegment(long fileId) {
            if (fileId > highestFileId && segmentCount < MAX_SEGMENTS_PER_MANIFEST) {
                highestFileId = fileId;
                segmentCount++;
            }
            return fileId <= highestFileId;
        }
    }

    private final MetadataState state;
    private final long startNanos;
    private final FirstSegments firstSegments;

    /** The oldest first. */
    private final Long2ObjectLinkedOpenHashMap<ManifestReplacement> replacementsByDirectoryId =
            new Long2ObjectLinkedOpenHashMap<>();

    private @Nullable Long lastFeedNanoTime;

    RecordingClassifier(MetadataState state, long nowNanos) {
        this.state = state;
        this.startNanos = nowNanos;
        this.firstSegments = new FirstSegments(state.getNamespace());
    }

    void recordFeedActivity(long nowNanos) {
        lastFeedNanoTime = nowNanos;
    }

    boolean hasRecentFeed(long nowNanos) {
        return lastFeedNanoTime != null && nowNanos - lastFeedNanoTime < FEED_MEMORY_NANOS;
    }

    /** Returns {@code request} without the grounds for a refusal if {@code file} is a recording, and else as its writer has stated it. */
    AllocatePipeline classifyAllocation(FileInode file, AllocatePipeline request, long nowNanos)
            throws LeaseFsException {
        CreateFile publication = file.lease() == null ? null : file.lease().publication();
        boolean isRecording;
        if (publication == null ? isInNamedFeed(file) : publication.getIsInNamedFeed()) {
            recordFeedActivity(nowNanos);
            isRecording = true;
        } else if (file.extents().getLength() >= MAX_SEGMENT_BYTES) {
            isRecording = false;
        } else if (publication != null && Manifests.isManifest(publication.getPath())) {
            recordManifest(FilePath.parse(publication.getPath()), nowNanos);
            isRecording = true;
        } else {
            isRecording =
                    (request.getIsBulk() || request.getIsNewLoad() || request.getUnnamedInputBytesPerSecond() != 0)
                            && isLiveSegment(file, publication, nowNanos);
        }
        return isRecording
                ? request.toBuilder()
                        .clearIsBulk()
                        .clearIsNewLoad()
                        .clearUnnamedInputBytesPerSecond()
                        .build()
                : request;
    }

    /** Returns whether a bulk writer's file is an uploaded segment that {@link FirstSegments} admits into the headroom. */
    boolean tryAdmitFirstSegment(long fileId, double budgetBytes, long chunkSizeBytes, long nowNanos) {
        FileInode file = state.getNamespace().findFile(fileId);
        CreateFile publication =
                file == null || file.lease() == null ? null : file.lease().publication();
        return file != null
                && publication != null
                && publication.getJobId() != 0
                && file.extents().getLength() < MAX_SEGMENT_BYTES
                && isSegmentName(publication.getPath())
                && firstSegments.tryAdmitSegment(file, publication.getPath(), budgetBytes, chunkSizeBytes, nowNanos);
    }

    void recordFreeHeadroom() {
        firstSegments.clearSegments();
    }

    private static boolean isSegmentName(String path) {
        return SEGMENT_EXTENSIONS.contains(Ascii.toLowerCase(Files.getFileExtension(path)));
    }

    private boolean isInNamedFeed(FileInode file) {
        FeedRecord feed = state.getFeeds().findFeed(file.id());
        return feed != null
                && feed.getOpenFileIdsList().contains(file.id())
                && (feed.getHasOwnName() || feed.getRecorderId() != 0);
    }

    private void recordManifest(FilePath path, long nowNanos) {
        Inode existing = state.getNamespace().findPath(path);
        firstSegments.recordManifest(path.toString(), existing instanceof FileInode, nowNanos);
        if (existing instanceof FileInode previousVersion) {
            recordFeedActivity(nowNanos);
            replacementsByDirectoryId.putAndMoveToLast(previousVersion.parentId(), new ManifestReplacement(nowNanos));
            if (replacementsByDirectoryId.size() > MAX_DIRECTORY_COUNT) {
                replacementsByDirectoryId.removeFirst();
            }
        }
    }

    private boolean isLiveSegment(FileInode file, @Nullable CreateFile publication, long nowNanos)
            throws LeaseFsException {
        if (!isSegmentName(publication == null ? file.name() : publication.getPath())) {
            return false;
        }
        if (nowNanos - startNanos < MANIFEST_DISCOVERY_NANOS) {
            return true;
        }
        Namespace namespace = state.getNamespace();
        FilePath path = FilePath.parse(publication == null ? namespace.describeInode(file) : publication.getPath());
        Inode inode = namespace.getInode(Inode.ROOT_ID);
        ManifestReplacement nearestReplacement = null;
        for (int depth = 0; depth < path.names().size() && inode instanceof DirectoryInode directory; depth++) {
            ManifestReplacement replacement = replacementsByDirectoryId.get(directory.id());
            if (replacement != null && nowNanos - replacement.nanoTime < FEED_MEMORY_NANOS) {
                nearestReplacement = replacement;
            }
            inode = namespace.findChild(directory, path.names().get(depth));
        }
        return nearestReplacement != null && nearestReplacement.tryAdmitSegment(file.id());
    }
}
