package io.leasefs.client.playback;

import io.leasefs.client.LeaseFsOutputStream;
import io.leasefs.media.scan.ContainerFormat;
import io.leasefs.media.splice.Container;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.util.List;

/** The footage of a range of time as one playable stream, in the container of its recordings. Close it after use. */
public final class Clip implements Closeable {
    private final RunCatalog catalog;
    private final List<Piece> pieces;
    private final Timeline timeline;
    private final ContainerFormat format;

    Clip(RunCatalog catalog, List<Piece> pieces, TimeRange range, long nowMillis) throws IOException {
        this.catalog = catalog;
        this.pieces = pieces;
        this.timeline = Timeline.fromRuns(pieces.stream().map(Piece::toRun).toList(), range, nowMillis);
        Futures.mapInParallel(pieces, piece -> piece.run().getContainer());
        Container first = pieces.get(0).run().requireContainer();
        for (Piece piece : pieces) {
            PieceWriter.checkContainer(first, piece);
        }
        this.format = first.getFormat();
    }

    /** Returns the capture time of the first frame. */
    public Instant getStart() {
        return Instant.ofEpochMilli(pieces.get(0).start().timeMillis());
    }

    public Instant getEnd() {
        return Instant.ofEpochMilli(pieces.get(pieces.size() - 1).end().timeMillis());
    }

    /** Returns the parts of the requested range that the clip lacks. It plays without a pause there. */
    public List<TimeRange> getGaps() {
        return timeline.gaps();
    }

    /** Returns whether some of its files have no capture times. */
    public boolean isEstimated() {
        return pieces.stream().anyMatch(piece -> piece.run().isEstimated());
    }

    public ContainerFormat getFormat() {
        return format;
    }

    /** Returns the usual extension of its container, without the dot. */
    public String getExtension() {
        return switch (format) {
            case FRAGMENTED_MP4 -> "mp4";
            case MATROSKA -> "mkv";
            default -> "ts";
        };
    }

    /** Writes the whole clip. It neither flushes nor closes {@code output}. */
    public void writeTo(OutputStream output) throws IOException {
        var writer = new PieceWriter(output, false);
        for (Piece piece : pieces) {
            writer.writePiece(piece, false);
        }
    }

    /** Like {@link #writeTo}, and also stores the capture times, unless the clip is estimated. */
    public void saveTo(LeaseFsOutputStream output) throws IOException {
        if (isEstimated()) {
            writeTo(output);
        } else {
            ClipSaver.savePieces(pieces, output);
        }
    }

    @Override
    public void close() {
        catalog.close();
    }
}
