package io.leasefs.media.parser;

import com.google.protobuf.ByteString;
import io.leasefs.media.codec.KeyFrameType;
import io.leasefs.media.scan.EntryPoint;
import io.leasefs.media.scan.ScanPosition;
import io.leasefs.media.scan.ScanPosition.State;
import org.jspecify.annotations.Nullable;

/**
 * A key frame whose first bytes have been inspected.
 *
 * @param entryPoint null if no file can start here. Its {@code previousEndOffset} does not include an overlap yet.
 */
public record KeyFrame(
        long trackId,
        KeyFrameType type,
        long offset,
        @Nullable EntryPoint entryPoint) {
    /** Returns the entry point of a key frame at a boundary. An empty {@code header} means that the stream's own header is there. */
    public static EntryPoint createEntryPoint(
            long offset, ByteString header, long streamStartOffset, boolean isRequired) {
        var position = header.isEmpty()
                ? new ScanPosition(offset, State.SEARCHING, header, offset)
                : new ScanPosition(offset, State.IN_FILE, header, streamStartOffset);
        return new EntryPoint(position, isRequired, offset, null);
    }
}
