package io.leasefs.client.playback;

import com.google.common.collect.Iterables;
import io.leasefs.client.FootageClient;
import io.leasefs.client.MemoryBudget;
import io.leasefs.media.scan.ContainerFormat;
import io.leasefs.media.splice.Container;
import io.leasefs.protocol.CaptureMark;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Divides pieces at their key frames. */
final class Segments {
    /** A segment with less of both continues to the next key frame. */
    private static final long MIN_DURATION_MILLIS = 200;

    private static final long MIN_BYTES = 1 << 20;

    /** The heap of a segment, with its group, its future and its list entries. */
    private static final int SEGMENT_HEAP_BYTES = 256;

    /** Memory is reserved for segments of this duration before any read, and for further ones when they are found. */
    private static final long ASSUMED_DURATION_MILLIS = 1000;

    /** The part of {@code piece} from one key frame to the next. */
    private record Group(Piece piece, Cut start, Cut end) {}

    private Segments() {}

    /** Reserves memory for the segments that {@code runs} are assumed to have in {@code range}, and returns their count. */
    static long reserveSegments(List<Run> runs, TimeRange range, MemoryBudget budget) throws IOException {
        long durationMillis = runs.stream()
                .mapToLong(run -> TimeRange.fromMillis(run.startMillis(), Math.max(run.startMillis(), run.endMillis()))
                        .clampTo(range)
                        .getDuration()
                        .toMillis())
                .sum();
        long count = Math.min(durationMillis, Footage.MAX_PLAYLIST_DURATION.toMillis()) / ASSUMED_DURATION_MILLIS;
        budget.reserveBytes(SEGMENT_HEAP_BYTES * count);
        return count;
    }

    /**
     * @param includesLastGroup whether the frames after the last cut of the last piece form a segment
     * @param reservedCount the count of segments that {@code budget} already covers
     */
    static List<Segment> dividePieces(
            List<Piece> pieces, boolean includesLastGroup, MemoryBudget budget, long reservedCount) throws IOException {
        Futures.mapInParallel(pieces, piece -> piece.run().getContainer());
        Iterator<List<CaptureMark>> marks = MarkReader.readMarks(pieces.stream()
                        .map(piece -> new MarkReader.FileRange(
                                piece.run().file(),
                                piece.start().offset(),
                                piece.end().offset()))
                        .toList())
                .iterator();
        var groups = new ArrayList<Group>();
        for (Piece piece : pieces) {
            Cut start = piece.start();
            for (CaptureMark mark : marks.next()) {
                Cut cut = Cut.fromMark(mark);
                if (cut != null
                        && (cut.timeMillis() - start.timeMillis() >= MIN_DURATION_MILLIS
                                || cut.offset() - start.offset() >= MIN_BYTES)) {
                    budget.reserveBytes(groups.size() < reservedCount ? 0 : SEGMENT_HEAP_BYTES);
                    groups.add(new Group(piece, start, cut));
                    start = cut;
                }
            }
            if (piece.end().sampleOffset() > 0) {
                addCutFragment(groups, piece, start);
            } else if (includesLastGroup || !piece.equals(Iterables.getLast(pieces))) {
                groups.add(new Group(piece, start, piece.end()));
            }
        }
        Iterator<Boolean> omissions =
                Futures.mapInParallel(groups, Segments::isTableSuffix).iterator();
        var segments = new ArrayList<Segment>();
        for (Group group : groups) {
            if (!omissions.next()) {
                addSegment(segments, group.piece, group.start, group.end);
            }
        }
        return segments;
    }

    /** The fragment in which {@code piece} ends is a segment of its own, because a player cannot get it as stored. */
    private static void addCutFragment(List<Group> groups, Piece piece, Cut start) throws IOException {
        Cut end = piece.end();
        Cut keyFrame = FootageClient.waitForResult(MarkSearch.findKeyFrame(piece.run(), end.offset()));
        var fragmentStart = new Cut(end.offset(), Math.min(keyFrame.timeMillis(), end.timeMillis()));
        long endOffset = end.offset();
        while (endOffset <= end.sampleOffset() && endOffset < piece.run().endOffset()) {
            ByteBuffer header = FootageClient.waitForResult(piece.run().file().readBytes(endOffset, 2 * Long.BYTES));
            long boxBytes = header.limit() < 2 * Long.BYTES
                    ? 0
                    : header.getInt(0) == 1 ? header.getLong(Long.BYTES) : Integer.toUnsignedLong(header.getInt(0));
            long remainingBytes = piece.run().endOffset() - endOffset;
            endOffset += boxBytes < Long.BYTES ? remainingBytes : Math.min(boxBytes, remainingBytes);
        }
        groups.add(new Group(piece, start, fragmentStart));
        groups.add(new Group(piece, fragmentStart, new Cut(endOffset, end.timeMillis(), false, end.sampleOffset())));
    }

    static List<Segment> resolvePositions(
            List<SegmentPosition> positions, Map<Long, Recording> filesById, List<Segment> knownSegments)
            throws IOException {
        var containersByHeader = new HashMap<List<Long>, Container>();
        knownSegments.forEach(
                known -> containersByHeader.put(List.of(known.fileId(), known.headerOffset()), known.container()));
        List<Optional<Segment>> segments = Futures.mapInParallel(positions, position -> {
            Recording file = filesById.get(position.fileId());
            if (file == null) {
                return CompletableFuture.completedFuture(Optional.empty());
            }
            Container known = containersByHeader.get(List.of(position.fileId(), position.headerOffset()));
            return (known == null
                            ? file.getContainer(position.headerOffset())
                            : CompletableFuture.completedFuture(Optional.of(known)))
                    .thenApply(container -> container.map(header -> position.toSegment(file.getPath(), header)));
        });
        return segments.subList(segments.lastIndexOf(Optional.<Segment>empty()) + 1, segments.size()).stream()
                .map(Optional::orElseThrow)
                .toList();
    }

    static long computeDurationMillis(List<Piece> pieces) {
        return pieces.stream()
                .mapToLong(piece ->
                        Math.max(0, piece.end().timeMillis() - piece.start().timeMillis()))
                .sum();
    }

    private static CompletableFuture<Boolean> isTableSuffix(Group group) {
        Run run = group.piece.run();
        return run.getContainer()
                .thenCompose(container -> container.isPresent()
                                && container.get().getFormat() == ContainerFormat.MPEG_TS
                                && group.start.offset() > group.piece.start().offset()
                        ? Piece.hasOnlyTables(run, group.start, group.end)
                        : CompletableFuture.completedFuture(false));
    }

    private static void addSegment(List<Segment> segments, Piece piece, Cut start, Cut end) throws IOException {
        Recording file = piece.run().file();
        Container container = piece.run().requireContainer();
        long headerOffset = piece.run().headerOffset();
        long startOffset = Math.max(start.offset(), headerOffset + container.getHeaderBytes());
        if (startOffset < end.offset()) {
            boolean isDiscontinuity = start.offset() == piece.start().offset()
                    && !segments.isEmpty()
                    && (!piece.isContinuation() || piece.run().isDiscontinuity());
            segments.add(new Segment(
                    file.getPath(),
                    file.getFileId(),
                    container,
                    headerOffset,
                    startOffset,
                    end.offset(),
                    start.timeMillis(),
                    Math.max(start.timeMillis(), end.timeMillis()),
                    isDiscontinuity,
                    end.sampleOffset()));
        }
    }
}
