package io.leasefs.recorder.split;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;

/**
 * The part of a {@link KeyFrameMatcher} that concerns audio. Two muxers place a key frame between different audio frames, so the
 * writer's {@link Mark} at a key frame is searched among all recent own audio frames.
 *
 * <p>Invariant: the audio between two frames is proven only if the writer has reported the marks of both, and the sum of the hashes
 * between them is equal for the two receivers.
 */
final class AudioMatcher {
    /**
     * A position in the audio.
     *
     * @param digest of the last two frames before it
     * @param sum of the hashes of all frames before it
     */
    record Mark(long digest, long sum) {}

    /** @param groupOffset that of the key frame before it */
    private record Frame(long groupOffset, Mark endMark) {}

    /** A mark stays the same during a pause of the audio, so the last frames are kept however old they are. */
    private static final int MIN_FRAME_COUNT = 256;

    private static final int MAX_FRAME_COUNT = 16 << 10;

    private final ArrayDeque<Frame> frames = new ArrayDeque<>();
    private Mark mark = new Mark(0, 0);
    private long lastHash;

    /** The writer's sum minus the own one. */
    private OptionalLong sumDifference = OptionalLong.empty();

    /** Returns the position after the added frames. */
    Mark getMark() {
        return mark;
    }

    /** A run of equal frames, which is silence, counts once, because no position within it can be recognized. */
    void addFrames(long groupOffset, List<Long> hashes) {
        for (long hash : hashes) {
            if (hash != lastHash) {
                mark = new Mark(Long.rotateLeft(lastHash, 1) ^ hash, mark.sum() + hash);
                lastHash = hash;
                frames.add(new Frame(groupOffset, mark));
            }
            if (frames.size() > MAX_FRAME_COUNT) {
                frames.removeFirst();
            }
        }
    }

    void removeFramesBefore(long offset) {
        while (frames.size() > MIN_FRAME_COUNT && frames.getFirst().groupOffset() < offset) {
            frames.removeFirst();
        }
    }

    void clearAnchor() {
        sumDifference = OptionalLong.empty();
    }

    /**
     * Starts the proof at the last own frame before {@code startOffset} that one of {@code writerMarks} follows. Nothing precedes the
     * start of the input, so there the proof starts at the first such frame.
     */
    void findAnchor(long startOffset, Collection<Mark> writerMarks) {
        if (sumDifference.isPresent()) {
            return;
        }
        var sumsByDigest = new HashMap<Long, Long>();
        writerMarks.forEach(writerMark -> sumsByDigest.put(writerMark.digest(), writerMark.sum()));
        for (Frame frame : startOffset == 0 ? frames : frames.reversed()) {
            Long writerSum = sumsByDigest.get(frame.endMark().digest());
            if (writerSum != null && (startOffset == 0 || frame.groupOffset() < startOffset)) {
                sumDifference = OptionalLong.of(writerSum - frame.endMark().sum());
                return;
            }
        }
    }

    /** Returns the offset of the key frame before which the writer has all audio from {@code startOffset} on, or a larger value. */
    long findProvenEndOffset(long startOffset, Collection<Mark> writerMarks) {
        var ownSums = new HashSet<Long>();
        sumDifference.ifPresent(difference -> writerMarks.forEach(each -> ownSums.add(each.sum() - difference)));
        long endOffset = Long.MAX_VALUE;
        for (Frame frame : frames.reversed()) {
            if (frame.groupOffset() < startOffset
                    || ownSums.contains(frame.endMark().sum())) {
                return endOffset;
            }
            endOffset = frame.groupOffset();
        }
        return frames.isEmpty() ? Long.MAX_VALUE : startOffset;
    }
}
