package io.leasefs.client.playback;

import com.google.common.collect.Iterables;
import io.leasefs.media.scan.ContainerFormat;
import io.leasefs.media.splice.Container;
import io.leasefs.protocol.CaptureMark;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/** Divides pieces at their key frames. */
final class Segments {
    /** A segment with less of both continues to the next key frame. */
    private static final long MIN_DURATION_MILLIS = 200;

    private static final long MIN_BYTES = 1 << 20;

    private Segments() {}

    /** @param includesLiveEnd whether the frames after the last key frame of an open file form a segment, which would later grow */
    static List<Segment> dividePieces(List<Piece> pieces, boolean includesLiveEnd) throws IOException {
        Futures.mapInParallel(pieces, piece -> piece.run().file().getContainer());
        Iterator<List<CaptureMark>> marks = MarkReader.readMarks(pieces.stream()
                        .map(piece -> new MarkReader.FileRange(
                                piece.run().file(),
                                piece.start().offset(),
                                piece.end().offset()))
                        .toList())
                .iterator();
        var segments = new ArrayList<Segment>();
        for (Piece piece : pieces) {
            Cut start = piece.start();
            for (CaptureMark mark : marks.next()) {
                Cut cut = Cut.fromMark(mark);
                if (cut != null
                        && (cut.timeMillis() - start.timeMillis() >= MIN_DURATION_MILLIS
                                || cut.offset() - start.offset() >= MIN_BYTES)) {
                    addSegment(segments, piece, start, cut);
                    start = cut;
                }
            }
            if (includesLiveEnd || !piece.toRun().isLive() || !piece.equals(Iterables.getLast(pieces))) {
                addSegment(segments, piece, start, piece.end());
            }
        }
        return segments;
    }

    private static void addSegment(List<Segment> segments, Piece piece, Cut start, Cut end) throws IOException {
        Recording file = piece.run().file();
        Container container = file.requireContainer();
        int headerBytes = container.getHeaderBytes();
        long startOffset = Math.max(start.offset(), headerBytes);
        if (startOffset < end.offset()
                && !(container.getFormat() == ContainerFormat.MPEG_TS
                        && start.offset() > piece.start().offset()
                        && Piece.hasOnlyTables(start, end))) {
            boolean isDiscontinuity = start.equals(piece.start())
                    && !segments.isEmpty()
                    && (!piece.isContinuation() || piece.run().isDiscontinuity());
            segments.add(new Segment(
                    file.getPath(),
                    file.getFileId(),
                    container,
                    startOffset,
                    end.offset(),
                    start.timeMillis(),
                    Math.max(start.timeMillis(), end.timeMillis()),
                    isDiscontinuity));
        }
    }
}
