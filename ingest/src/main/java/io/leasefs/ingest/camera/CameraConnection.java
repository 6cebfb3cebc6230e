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

    /** Moves buffered bytes to {@code target}, and returns their count. */
    int readBytes(ByteBuffer target);

    boolean hasBufferedBytes();

    /** Returns whether the camera's timestamps have stepped back, after which the frames of this connection get wrong ones. */
    boolean hasTimestampReset();

    /** Returns null until the last byte has been buffered. */
    @Nullable
    Outcome findOutcome();

    /** Ends the stream at a frame boundary. */
    void requestStop();

    /** Ends the stream at once. The buffered bytes remain. */
    void abortConnection();
}
