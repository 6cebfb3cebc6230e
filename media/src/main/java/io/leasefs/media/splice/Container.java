package io.leasefs.media.splice;

import io.leasefs.media.scan.ContainerFormat;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The header of one stored stream, which describes the frames at any offset of that stream. Immutable. */
public interface Container {
    /** A frame, fragment or cluster starts at {@code index} of some bytes, with this timestamp. */
    record Timestamp(int index, long timeMillis) {}

    ContainerFormat getFormat();

    /** Returns the length of the start of the file that a player needs before any segment. MPEG-TS repeats its header instead. */
    int getHeaderBytes();

    /** Returns the timestamps in {@code bytes}, which can start at any offset of the file. */
    List<Timestamp> listTimestamps(ByteBuffer bytes);

    /**
     * Returns the video frames of {@code bytes} before which a range can end, which include the key frames with a mark.
     *
     * @param offset that of a key frame's mark, at which {@code bytes} start
     */
    List<FrameDigest> listFrameDigests(ByteBuffer bytes, long offset);

    FrameScanner createFrameScanner();

    /**
     * Removes the video frame at {@code sampleOffset} of the file, and the later samples of all tracks, from an MP4 fragment. Its length
     * stays the same.
     *
     * @param bytes start with the whole {@code moof} box at {@code offset} of the file, which is changed in place
     * @return false if that box has no such frame
     */
    default boolean cutFragment(ByteBuffer bytes, long offset, long sampleOffset) {
        return false;
    }

    /** Returns the time from one timestamp to a later one. */
    default long subtractTimestamps(long timeMillis, long earlierMillis) {
        return timeMillis - earlierMillis;
    }

    /** Returns why the frames of {@code next} cannot follow this header in one file, or null. Both have the same format. */
    @Nullable
    String findConflict(Container next);

    /** Like {@link #findConflict}, for any format. */
    default @Nullable String describeConflict(Container next) {
        return next.getFormat() == getFormat() ? findConflict(next) : "the container changes";
    }

    /** Returns whether the frames of {@code next} need parameter sets that only its header has. Both have the same format. */
    boolean hasOtherParameterSets(Container next);

    /** Starts a stream with this header. */
    Remuxer createRemuxer(OutputStream output) throws IOException;
}
