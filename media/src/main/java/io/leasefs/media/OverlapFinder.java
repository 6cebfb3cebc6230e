package io.leasefs.media;

import io.leasefs.media.codec.KeyFrameType;
import io.leasefs.media.parser.KeyFrame;
import io.leasefs.media.scan.EntryPoint;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Withholds an entry point until all later frames of all video tracks decode in a file that starts there. The previous file extends up
 * to that offset. It counts what the {@link KeyFrameType} of each track's first key frame prescribes, and predicts nothing.
 */
final class OverlapFinder {
    /** Once this many entry points are withheld, the overlap of the first one ends. */
    private static final int MAX_ENTRY_POINT_COUNT = 64;

    /** A track without a frame during this many of the primary track has stopped. */
    private static final int MAX_SILENT_FRAME_COUNT = 512;

    /** What a track must still reach: this many key frames, the last of them at or after its frame {@code minFrameCount}. */
    private record Target(int keyFrameCount, long minFrameCount) {
        /** The track's first key frame after the entry point has not arrived. */
        static final Target UNKNOWN = new Target(-1, 0);
    }

    private record Overlap(EntryPoint entryPoint, Map<Long, Target> targetsByTrack) {}

    /** The frames of a track, and those of the primary track at the last of them. */
    private record FrameCounts(long ownCount, long primaryCount) {}

    private final ArrayDeque<Overlap> overlaps = new ArrayDeque<>();

    /** Lacks the tracks that have stopped. */
    private final Map<Long, FrameCounts> countsByTrack = new HashMap<>();

    private long primaryFrameCount;

    void setVideoTracks(Collection<Long> trackIds) {
        countsByTrack.keySet().retainAll(trackIds);
        trackIds.forEach(trackId -> addVideoFrames(trackId, false, 0));
    }

    void addVideoFrames(long trackId, boolean isPrimary, long frameCount) {
        primaryFrameCount += isPrimary ? frameCount : 0;
        countsByTrack.put(trackId, new FrameCounts(getFrameCount(trackId) + frameCount, primaryFrameCount));
    }

    long getFrameCount(long trackId) {
        FrameCounts counts = countsByTrack.get(trackId);
        return counts == null ? 0 : counts.ownCount;
    }

    /** {@code frameCount} is the result of {@link #getFrameCount} when the key frame was parsed. */
    void addKeyFrame(KeyFrame keyFrame, long frameCount, @Nullable EntryPoint entryPoint) {
        if (entryPoint != null) {
            countsByTrack.values().removeIf(counts -> primaryFrameCount - counts.primaryCount > MAX_SILENT_FRAME_COUNT);
            var targets = new HashMap<Long, Target>();
            countsByTrack.keySet().forEach(trackId -> targets.put(trackId, Target.UNKNOWN));
            targets.put(keyFrame.trackId(), Target.UNKNOWN);
            overlaps.forEach(overlap -> overlap.targetsByTrack.keySet().retainAll(targets.keySet()));
            overlaps.add(new Overlap(entryPoint, targets));
        }
        for (Overlap overlap : overlaps) {
            if (keyFrame.offset() >= overlap.entryPoint.offset()) {
                overlap.targetsByTrack.computeIfPresent(
                        keyFrame.trackId(), (trackId, target) -> advanceTarget(target, keyFrame.type(), frameCount));
            }
        }
        if (overlaps.size() > MAX_ENTRY_POINT_COUNT) {
            overlaps.getFirst().targetsByTrack.clear();
        }
    }

    /** Returns the last entry point whose overlap has ended at {@code boundary}, or null, and forgets the earlier ones. */
    @Nullable
    EntryPoint takeEntryPoint(long boundary) {
        EntryPoint result = null;
        boolean isRequired = false;
        while (overlaps.stream().anyMatch(overlap -> overlap.targetsByTrack.isEmpty())) {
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

    /** Returns null if the track has reached its target. */
    private static @Nullable Target advanceTarget(Target target, KeyFrameType type, long frameCount) {
        Target next = target.equals(Target.UNKNOWN)
                ? new Target(type.overlapKeyFrameCount(), frameCount + type.overlapFrameCount())
                : new Target(Math.max(0, target.keyFrameCount - 1), target.minFrameCount);
        return type.equals(KeyFrameType.CLOSED) || (next.keyFrameCount == 0 && frameCount >= next.minFrameCount)
                ? null
                : next;
    }
}
