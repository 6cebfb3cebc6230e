package io.leasefs.client.playback;

import com.google.common.io.ByteStreams;
import io.leasefs.client.LeaseFsInputStream;
import io.leasefs.media.splice.Container;
import io.leasefs.media.splice.Remuxer;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** Passes pieces through one {@link Remuxer}. */
final class PieceWriter {
    private static final int BUFFER_BYTES = 256 << 10;

    private final OutputStream output;
    private @Nullable Container firstContainer;
    private @Nullable Remuxer remuxer;

    /** A flush of {@code target} may be expensive, so it happens only if {@code flushesTarget}. */
    PieceWriter(OutputStream target, boolean flushesTarget) {
        this.output = new BufferedOutputStream(target, BUFFER_BYTES) {
            @Override
            public synchronized void flush() throws IOException {
                if (count > 0) {
                    target.write(buf, 0, count);
                    count = 0;
                }
                if (flushesTarget) {
                    target.flush();
                }
            }
        };
    }

    /** Returns the container of {@code piece}, if its frames can follow the header {@code first}. */
    static Container checkContainer(Container first, Piece piece) throws IOException {
        Container container = piece.run().requireContainer();
        String conflict = first.describeConflict(container);
        if (conflict != null) {
            throw new UnplayableFootageException(
                    "%s at %s, in %s, so one file cannot hold both parts; request each part by itself"
                            .formatted(
                                    conflict,
                                    TimeRange.formatTime(
                                            Instant.ofEpochMilli(piece.start().timeMillis())),
                                    piece.run().file().getPath()));
        }
        return container;
    }

    /**
     * Returns the offset up to which the file was read.
     *
     * @param isFollowing whether the piece extends to the end of its file, once that is closed
     */
    long writePiece(Piece piece, boolean isFollowing) throws IOException {
        long sampleOffset = piece.end().sampleOffset();
        long endOffset =
                sampleOffset > 0 ? piece.run().endOffset() : piece.end().offset();
        try (LeaseFsInputStream input = piece.run().file().openStream(endOffset)) {
            if (firstContainer == null || remuxer == null) {
                firstContainer = piece.run().requireContainer();
                remuxer = firstContainer.createRemuxer(output);
            }
            Container container = checkContainer(firstContainer, piece);
            input.seek(piece.start().offset());
            InputStream source = input;
            if (isFollowing) {
                input.setFollowing(true);
            } else {
                input.setExpectedEndOffset(Math.max(sampleOffset, piece.end().offset()));
                source = ByteStreams.limit(input, endOffset - piece.start().offset());
                if (sampleOffset > 0) {
                    remuxer.stopBeforeSample(sampleOffset);
                }
            }
            // Each read can wait for a disk or for the camera, so the frames before it are sent first.
            var flushingSource = new FilterInputStream(source) {
                @Override
                public int read(byte[] bytes, int offset, int length) throws IOException {
                    output.flush();
                    return super.read(bytes, offset, length);
                }
            };
            remuxer.copyFrames(
                    container,
                    new BufferedInputStream(flushingSource, BUFFER_BYTES),
                    piece.start().offset(),
                    piece.transition());
            output.flush();
            return input.getPosition();
        }
    }
}
