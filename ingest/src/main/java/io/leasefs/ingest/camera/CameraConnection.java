package io.leasefs.ingest.camera;

import io.leasefs.protocol.wire.IngestState;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** One connection to a camera, and the container stream that it yields. No method blocks. */
public interface CameraConnection {
    /**
     * Why a connection has ended.
     *
     * @param message has no secret of the source
     * @param requiredOptions set if the camera's codecs need other options than those of the connection
     */
    record Outcome(
            IngestState state, String message, @Nullable RemuxOptions requiredOptions) {}

    /**
     * Why the frames of a connection that continues are not copied correctly.
     *
     * @param requiredOptions those with which a new connection copies them
     */
    record Defect(String message, RemuxOptions requiredOptions) {}

    /** The kinds of streams that a camera offers. */
    record Tracks(boolean hasVideo, boolean hasAudio) {
        public static final Tracks NONE = new Tracks(false, false);
    }

    /** Moves buffered bytes to {@code target}, and returns their count. */
    int readBytes(ByteBuffer target);

    boolean hasBufferedBytes();

    @Nullable
    Defect findDefect();

    /** Returns null until the camera has described its streams. */
    @Nullable
    Tracks findTracks();

    /** Includes the frames before the first key frame, which the stream omits. */
    long getVideoFrameCount();

    /** Returns whether the frames arrive a segment at a time, as with HLS. */
    boolean isSegmented();

    /** Returns null until the last byte has been buffered. */
    @Nullable
    Outcome findOutcome();

    /** Ends the stream at a frame boundary. */
    void requestStop();

    /** Ends the stream at once. The buffered bytes remain. */
    void abortConnection();
}
