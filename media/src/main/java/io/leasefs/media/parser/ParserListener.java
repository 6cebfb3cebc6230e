package io.leasefs.media.parser;

import io.leasefs.media.scan.Problem;
import io.leasefs.media.scan.Replacement;
import io.leasefs.media.time.PrimaryFrame;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.Set;

/** Receives the structure of an input from its parsers. Offsets at or below {@link #getBoundary} have no effect. */
public interface ParserListener {
    /** Without key frames, a parser keeps no header and reports no entry point, so it needs less memory and time. */
    boolean needsKeyFrames();

    /** Returns the size above which a header is skipped instead of parsed. A gateway scans thousands of streams. */
    default int getMaxHeaderBytes() {
        return needsKeyFrames() ? 8 << 20 : 1 << 20;
    }

    long getBoundary();

    /** The bytes up to {@code offset} are complete units. All key frames before it have been reported. */
    void addBoundary(long offset);

    /** The bytes from the last boundary to {@code offset} are incomplete, and the frames after them need a key frame. */
    default void interruptStream(long offset) {}

    /** The remaining bytes of {@code bytes} start at {@code offset}, and belong to no container. */
    default void addForeignBytes(long offset, ByteBuffer bytes) {}

    /** A parser starts at {@code offset}, which ends any foreign bytes. */
    default void startContainer(long offset) {}

    /** The first unit after a stream's own header starts at {@code offset}. */
    default void endHeader(long offset) {}

    /** Replaces the video tracks that the header lists. Each of {@code formats} names the container, and a codec if it can change. */
    default void setVideoTracks(Collection<Long> trackIds, Set<String> formats) {}

    /** Counts the frames of a video track. The key frames of the primary track are the entry points. */
    default void addVideoFrames(long trackId, boolean isPrimary, long frameCount) {}

    default void addKeyFrame(KeyFrame keyFrame) {}

    /** No file can start at the key frames from {@code firstOffset} on. Returns how many entry points that removes. */
    default int withdrawEntryPoints(long firstOffset) {
        return 0;
    }

    /** Returns whether no entry point has been reported since the start or the last interruption. */
    default boolean isAwaitingKeyFrame() {
        return false;
    }

    /** See {@link io.leasefs.media.time.CaptureTimer#startFrame}. Also reported without {@link #needsKeyFrames}. */
    default void startPrimaryFrame(PrimaryFrame frame) {}

    /** See {@link io.leasefs.media.time.CaptureTimer#addUntimedFrame}. */
    default void addUntimedFrame() {}

    /** The last {@link #startPrimaryFrame} has a key frame. Also reported without {@link #needsKeyFrames}, and early in a large frame. */
    default void markKeyFrame(long leadMillis) {}

    /** See {@link io.leasefs.media.time.CaptureTimer#correctDuration}. */
    default void correctDuration(long durationMillis) {}

    default void addReplacement(Replacement replacement) {}

    default void addProblem(Problem problem) {}
}
