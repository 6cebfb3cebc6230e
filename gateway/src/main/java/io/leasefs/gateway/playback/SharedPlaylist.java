package io.leasefs.gateway.playback;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.leasefs.client.playback.Footage;
import io.leasefs.client.playback.Segment;
import io.leasefs.client.playback.SegmentPosition;
import io.leasefs.client.playback.TimeRange;
import io.leasefs.protocol.wire.PlaylistState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Converts a live playlist to and from the state that gateways share. That is a series of varints: a header, and then the newest segments
 * from the last one back, each relative to its successor. A gateway lists any earlier segments itself, and numbers them backward.
 */
final class SharedPlaylist {
    /** Is part of each key, so that gateways with another encoding share no state. */
    static final int FORMAT_VERSION = 1;

    static final int MAX_SEGMENT_COUNT = 4096;

    /** A request to the leader has at most 64 KiB. */
    private static final int MAX_BYTES = 48 << 10;

    private static final SegmentPosition ORIGIN = new SegmentPosition(0, 0, 0, 0, 0, 0, false, 0);

    private SharedPlaylist() {}

    static PlaylistState encodePlaylist(ByteString key, Playlist playlist) throws IOException {
        ByteString.Output bytes = ByteString.newOutput();
        CodedOutputStream output = CodedOutputStream.newInstance(bytes);
        SegmentPosition last = playlist.lastSegment();
        if (last != null) {
            List<Segment> segments = playlist.segments();
            writeValues(
                    output,
                    playlist.getEndSequence(),
                    playlist.droppedDiscontinuityCount() + countDiscontinuities(segments),
                    playlist.targetSeconds(),
                    segments.size(),
                    segments.isEmpty() ? 0 : segments.getFirst().startMillis());
            writePosition(output, last, ORIGIN);
            for (int index = segments.size() - 2;
                    index >= Math.max(0, segments.size() - MAX_SEGMENT_COUNT)
                            && output.getTotalBytesWritten() < MAX_BYTES;
                    index--) {
                writePosition(
                        output,
                        segments.get(index).getPosition(),
                        segments.get(index + 1).getPosition());
            }
        }
        output.flush();
        return PlaylistState.newBuilder()
                .setKey(key)
                .setVersion(playlist.version())
                .setContent(bytes.toByteString())
                .build();
    }

    /** Returns the playlist of another gateway. {@code own} supplies the headers and the earlier segments that it has. */
    static Playlist decodePlaylist(PlaylistState state, Playlist own, Footage footage) throws IOException {
        CodedInputStream input = state.getContent().newCodedInput();
        long endSequence = input.readSInt64();
        long discontinuityCount = input.readSInt64();
        long targetSeconds = input.readSInt64();
        int segmentCount = (int) input.readSInt64();
        long startMillis = input.readSInt64();
        var newestFirst = new ArrayList<>(List.of(readPosition(input, ORIGIN)));
        while (!input.isAtEnd()) {
            newestFirst.add(readPosition(input, newestFirst.getLast()));
        }
        List<SegmentPosition> positions = segmentCount == 0 ? List.of() : Lists.reverse(newestFirst);
        var segments = new ArrayList<>(footage.resolveSegments(positions, own.segments()));
        if (segments.size() == positions.size() && segments.size() < segmentCount) {
            List<Segment> earlier = listEarlierSegments(
                    positions.getFirst(), endSequence - positions.size(), startMillis, own, footage);
            segments.addAll(
                    0, earlier.subList(Math.max(0, earlier.size() + segments.size() - segmentCount), earlier.size()));
        }
        return new Playlist(
                List.copyOf(segments),
                endSequence - segments.size(),
                Math.max(0, discontinuityCount - countDiscontinuities(segments)),
                newestFirst.getFirst(),
                targetSeconds,
                state.getVersion());
    }

    /** Returns the segments from {@code startMillis} on that precede {@code first}, which has the number {@code sequence}. */
    private static List<Segment> listEarlierSegments(
            SegmentPosition first, long sequence, long startMillis, Playlist own, Footage footage) throws IOException {
        if (sequence >= own.firstSequence() && sequence < own.getEndSequence()) {
            int index = (int) (sequence - own.firstSequence());
            if (own.segments().get(index).getPosition().equals(first)) {
                return own.segments().subList(0, index);
            }
        }
        long minMillis = first.startMillis() - PlaylistSender.MAX_COUNTED_DURATION.toMillis();
        return startMillis >= first.startMillis()
                ? List.of()
                : footage
                        .listSegments(TimeRange.fromMillis(Math.max(startMillis, minMillis), first.startMillis()), true)
                        .stream()
                        .takeWhile(segment ->
                                segment.fileId() != first.fileId() || segment.endOffset() <= first.startOffset())
                        .toList();
    }

    private static long countDiscontinuities(List<Segment> segments) {
        return segments.stream().filter(Segment::isDiscontinuity).count();
    }

    private static void writePosition(CodedOutputStream output, SegmentPosition position, SegmentPosition next)
            throws IOException {
        writeValues(
                output,
                position.fileId() - next.fileId(),
                position.headerOffset() - next.headerOffset(),
                position.endOffset() - next.startOffset(),
                position.endOffset() - position.startOffset(),
                position.endMillis() - next.startMillis(),
                position.endMillis() - position.startMillis(),
                2 * position.endSampleOffset() + (position.isDiscontinuity() ? 1 : 0));
    }

    private static SegmentPosition readPosition(CodedInputStream input, SegmentPosition next) throws IOException {
        long fileId = next.fileId() + input.readSInt64();
        long headerOffset = next.headerOffset() + input.readSInt64();
        long endOffset = next.startOffset() + input.readSInt64();
        long startOffset = endOffset - input.readSInt64();
        long endMillis = next.startMillis() + input.readSInt64();
        long startMillis = endMillis - input.readSInt64();
        long flags = input.readSInt64();
        return new SegmentPosition(
                fileId, headerOffset, startOffset, endOffset, startMillis, endMillis, flags % 2 == 1, flags / 2);
    }

    private static void writeValues(CodedOutputStream output, long... values) throws IOException {
        for (long value : values) {
            output.writeSInt64NoTag(value);
        }
    }
}
