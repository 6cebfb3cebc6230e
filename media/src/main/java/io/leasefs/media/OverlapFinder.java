package io.leasefs.media;

import io.leasefs.media.parser.KeyFrame;
import io.leasefs.media.scan.EntryPoint;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Withholds an entry point until all later frames of all video tracks decode in a file that starts there. The previous file extends up
 * to that offset. It counts key frames, as their {@link io.leasefs.media.codec.KeyFrameType} prescribes, and predicts nothing.
 */
final class OverlapFinder {
    /** Once this many entry points are withheld, the first one no longer waits for another video track. */
    private static final int MAX_ENTRY_POINT_COUNT = 64;

    /** A track without a frame during this many of the primary track has stopped. */
    private static final int MAX_SILENT_FRAME_COUNT = 512;

    /** A track's first key frame after the entry point has not arrived. */
    private static final int UNKNOWN_COUNT = -1;

    /** @param remainingCountsByTrack the key frames that each track must still reach */
    private record Overlap(EntryPoint entryPoint, Map<Long, Integer> remainingCountsByTrack) {}

    private final ArrayDeque<Overlap> overlaps = new ArrayDeque<>();

    /** The value of {@code primaryFrameCount} at the last frame of each track that has not stopped. */
    private final Map<Long, Long> lastFrameCountsByTrack = new HashMap<>();

    private long primaryFrameCount;

    void setVideoTracks(Collection<Long> trackIds) {
        lastFrameCountsByTrack.clear();
        trackIds.forEach(trackId -> lastFrameCountsByTrack.put(trackId, primaryFrameCount));
    }

    void addVideoFrames(long trackId, boolean isPrimary, long frameCount) {
        primaryFrameCount += isPrimary ? frameCount : 0;
        lastFrameCountsByTrack.put(trackId, primaryFrameCount);
    }

    void addKeyFrame(KeyFrame keyFrame, @Nullable EntryPoint entryPoint) {
        int keyFrameCount = keyFrame.type().getOverlapKeyFrameCount();
        if (entryPoint != null) {
            lastFrameCountsByTrack.values().removeIf(count -> primaryFrameCount - count > MAX_SILENT_FRAME_COUNT);
            var counts = new HashMap<Long, Integer>();
            lastFrameCountsByTrack.keySet().forEach(trackId -> counts.put(trackId, UNKNOWN_COUNT));
            counts.put(keyFrame.trackId(), UNKNOWN_COUNT);
            overlaps.forEach(overlap -> overlap.remainingCountsByTrack.keySet().retainAll(counts.keySet()));
            overlaps.add(new Overlap(entryPoint, counts));
        }
        for (Overlap overlap : overlaps) {
            if (keyFrame.offset() >= overlap.entryPoint.offset()) {
                overlap.remainingCountsByTrack.computeIfPresent(keyFrame.trackId(), (trackId, count) -> {
                    int remainingCount = count == UNKNOWN_COUNT ? keyFrameCount : Math.min(count - 1, keyFrameCount);
                    return remainingCount == 0 ? null : remainingCount;
                });
            }
        }
        if (overlaps.size() > MAX_ENTRY_POINT_COUNT) {
            overlaps.getFirst().remainingCountsByTrack.clear();
        }
    }

    /** Returns the last entry point whose overlap has ended at {@code boundary}, or null, and forgets the earlier ones. */
    @Nullable
    EntryPoint takeEntryPoint(long boundary) {
        EntryPoint result = null;
        boolean isRequired = false;
        while (overlaps.stream().anyMatch(overlap -> overlap.remainingCountsByTrack.isEmpty())) {
            result = overlaps.removeFirst().entryPoint;
            isRequired |= result.isRequired();
        }
        if (result == null) {
            return null;
        }
        // With an overlap, the previous file needs all frames of the fragment.
        boolean keepsReplacement = boundary == result.previousEndOffset();
        return new EntryPoint(
                result.position(), isRequired, boundary, keepsReplacement ? result.previousEndReplacement() : null);
    }

    /** Forgets the entry points, because the stream ends before their overlap does. */
    void dropEntryPoints() {
        overlaps.clear();
    }
}
