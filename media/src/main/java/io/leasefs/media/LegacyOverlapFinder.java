package io.leasefs.media;

import io.leasefs.media.SplitListener.Warning;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Withholds the entry point of a key frame until it is known where the previous file must end. A decoder that starts at the key
 * frame omits the <i>leading frames</i> of an open group of pictures, which follow it but are presented before it, and with intra
 * refresh all frames up to the end of the refresh. The previous file then extends beyond the entry point, over those frames.
 */
final class LegacyOverlapFinder {
    /** More frames in a row without a later presentation time indicate a discontinuity. */
    private static final int MAX_REORDERED_FRAME_COUNT = 32;

    private static final int MAX_KEY_FRAME_COUNT = 512;

    /** The second field of a key frame can precede its leading frames. */
    private static final int WATCHED_FRAME_COUNT = 2;

    private static final long UNKNOWN_OFFSET = Long.MAX_VALUE;

    private static final class KeyFrame {
        final long offset;
        final long time;

        /** The previous file ends before the last of this many frames that advance the presentation time. */
        int remainingFrameCount;

        long overlapEndOffset = UNKNOWN_OFFSET;
        boolean needsOverlap;

        /** Null until the key frame is known to be at a boundary. */
        @Nullable
        EntryPoint entryPoint;

        KeyFrame(long offset, long time, int recoveryFrameCount) {
            this.offset = offset;
            this.time = time;
            remainingFrameCount = recoveryFrameCount + 1;
            needsOverlap = recoveryFrameCount > 0;
        }
    }

    private final SplitListener listener;
    private final ArrayDeque<KeyFrame> keyFrames = new ArrayDeque<>();
    private long lastTime;
    private long maxTime;
    private int reorderedFrameCount;
    private boolean hasLeadingFrames;

    /** The last key frame whose entry point is reported. A later leading frame of it is in no file that plays it. */
    private KeyFrame watchedKeyFrame = new KeyFrame(0, 0, 0);

    private int watchedFrameCount;

    LegacyOverlapFinder(SplitListener listener) {
        this.listener = listener;
    }

    /** Adds a frame of the first video stream, in decoding order, and returns whether an overlap ends at {@code offset}. */
    boolean addFrame(long offset, long presentationTime) {
        listener.addVideoFrame(presentationTime);
        if (watchedFrameCount > 0) {
            watchedFrameCount--;
            if (presentationTime < watchedKeyFrame.time) {
                addLeadingFrame();
                listener.addWarning(Warning.DEPENDENT_KEY_FRAME, watchedKeyFrame.offset);
            }
        }
        lastTime = presentationTime;
        boolean isReordered = presentationTime <= maxTime && ++reorderedFrameCount <= MAX_REORDERED_FRAME_COUNT;
        if (!isReordered) {
            maxTime = presentationTime;
            reorderedFrameCount = 0;
        }
        boolean endsOverlap = false;
        for (KeyFrame keyFrame : keyFrames) {
            if (keyFrame.overlapEndOffset != UNKNOWN_OFFSET) {
                continue;
            }
            if (isReordered && presentationTime < keyFrame.time) {
                keyFrame.needsOverlap = true;
                addLeadingFrame();
            } else if (!isReordered && --keyFrame.remainingFrameCount == 0) {
                keyFrame.overlapEndOffset = offset;
                endsOverlap |= keyFrame.needsOverlap;
            }
        }
        return endsOverlap;
    }

    private void addLeadingFrame() {
        predictLeadingFrames();
        listener.addLeadingFrame();
    }

    void predictLeadingFrames() {
        hasLeadingFrames = true;
    }

    /** Declares that the last frame is a key frame, and that its entry point would be {@code offset}. */
    void addKeyFrame(long offset, int recoveryFrameCount) {
        maxTime = lastTime;
        reorderedFrameCount = 0;
        if (keyFrames.size() == MAX_KEY_FRAME_COUNT) {
            keyFrames.removeFirst();
        }
        keyFrames.add(new KeyFrame(offset, lastTime, recoveryFrameCount));
    }

    /** An entry point without a call of {@link #addKeyFrame} is reported at once. */
    void addEntryPoint(EntryPoint entryPoint) {
        for (KeyFrame keyFrame : keyFrames) {
            if (keyFrame.offset == entryPoint.offset()) {
                keyFrame.entryPoint = entryPoint;
                return;
            }
        }
        keyFrames.removeIf(keyFrame -> keyFrame.offset < entryPoint.offset());
        listener.addEntryPoint(entryPoint);
    }

    /** Reports the entry points that are due before the boundary advances from {@code boundary} to {@code nextBoundary}. */
    void reportEntryPoints(long boundary, long nextBoundary) {
        if (keyFrames.isEmpty()) {
            return;
        }
        for (KeyFrame keyFrame : List.copyOf(keyFrames)) {
            EntryPoint entryPoint = keyFrame.entryPoint;
            if (entryPoint == null) {
                if (keyFrame.offset < boundary) {
                    keyFrames.remove(keyFrame);
                }
                continue;
            }
            // A boundary is never delayed, so the earlier key frames predict one whose next frame has not arrived.
            boolean isIndependent = !keyFrame.needsOverlap
                    && boundary <= keyFrame.offset
                    && (keyFrame.overlapEndOffset != UNKNOWN_OFFSET
                            || (nextBoundary > keyFrame.offset && !hasLeadingFrames));
            if (isIndependent || nextBoundary >= keyFrame.overlapEndOffset) {
                keyFrames.removeIf(earlier -> earlier.offset <= keyFrame.offset);
                watchedKeyFrame = keyFrame;
                watchedFrameCount = WATCHED_FRAME_COUNT;
                listener.addEntryPoint(
                        isIndependent
                                ? entryPoint
                                : new EntryPoint(keyFrame.offset, entryPoint.header(), false, nextBoundary, null));
            }
        }
    }

    /** Forgets the key frames, which the next bytes do not continue. */
    void dropKeyFrames() {
        keyFrames.clear();
        watchedFrameCount = 0;
    }
}
