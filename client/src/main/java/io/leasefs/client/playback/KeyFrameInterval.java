package io.leasefs.client.playback;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.leasefs.media.splice.Frame;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Detects a lost key frame in any codec. An encoder that pauses makes its next key frame after the usual count of frames, or at once. A
 * group of pictures that lasts exactly several usual intervals, and has another count of frames, therefore consists of parts of two groups.
 */
final class KeyFrameInterval {
    /** Measures the primary frames from the first key frame to the next one, which it accepts. */
    private static final class Group implements Predicate<Frame> {
        private final long gapOffset;
        private long startMillis;
        private int countBeforeGap;
        private int frameCount;

        /** Is 0 unless the next key frame was found. */
        private long durationMillis;

        private long endOffset;

        Group(long gapOffset) {
            this.gapOffset = gapOffset;
        }

        @Override
        public boolean test(Frame frame) {
            if (!frame.isPrimary() || (frameCount == 0 && !frame.isKeyFrame())) {
                return false;
            }
            if (frameCount == 0) {
                startMillis = frame.timeMillis();
            } else if (frame.isKeyFrame()) {
                durationMillis = frame.timeMillis() - startMillis;
                endOffset = frame.offset();
                return true;
            }
            frameCount++;
            countBeforeGap += frame.offset() < gapOffset ? 1 : 0;
            return false;
        }

        boolean joinsTwoGroupsLike(Group usual) {
            long intervalCount = Math.round((double) durationMillis / usual.durationMillis);
            return intervalCount >= 2
                    && 2 * Math.abs(durationMillis - intervalCount * usual.durationMillis)
                            < usual.durationMillis / usual.frameCount
                    && frameCount != usual.frameCount
                    && Math.max(countBeforeGap, frameCount - countBeforeGap) <= usual.frameCount;
        }
    }

    private KeyFrameInterval() {}

    /** Returns whether a key frame was lost between the one at {@code keyFrameOffset} and the start of {@code run}. */
    static CompletableFuture<Boolean> lacksKeyFrame(Run run, long keyFrameOffset) {
        Run stream = run.withRange(new Cut(run.headerOffset(), 0), run.getEnd());
        return measureGroup(stream, keyFrameOffset, run.startOffset())
                .thenCompose(joined -> joined.durationMillis <= 0 || joined.frameCount == joined.countBeforeGap
                        ? completedFuture(false)
                        : measureNeighbor(stream, keyFrameOffset, joined.endOffset)
                                .thenApply(usual -> usual.durationMillis > 0 && joined.joinsTwoGroupsLike(usual)));
    }

    /** Measures the group at {@code endOffset} if it is complete, and otherwise that before {@code startOffset}. */
    private static CompletableFuture<Group> measureNeighbor(Run stream, long startOffset, long endOffset) {
        return MarkSearch.findKeyFrameBefore(stream, endOffset + 1)
                .thenCompose(start -> measureGroup(
                        stream,
                        start.filter(cut -> cut.offset() > startOffset)
                                .orElse(stream.getEnd())
                                .offset(),
                        0))
                .thenCompose(next -> next.durationMillis > 0
                        ? completedFuture(next)
                        : MarkSearch.findKeyFrameBefore(stream, startOffset)
                                .thenCompose(start -> measureGroup(
                                        stream, start.orElse(stream.getEnd()).offset(), 0)));
    }

    private static CompletableFuture<Group> measureGroup(Run stream, long startOffset, long gapOffset) {
        var group = new Group(gapOffset);
        return FrameReader.findFrame(stream, startOffset, group).thenApply(search -> group);
    }
}
