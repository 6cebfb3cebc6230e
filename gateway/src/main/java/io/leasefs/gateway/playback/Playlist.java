package io.leasefs.gateway.playback;

import io.leasefs.client.playback.Segment;
import io.leasefs.client.playback.TimeRange;
import java.io.IOException;
import java.io.Writer;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * An HLS media playlist (RFC 8216) whose segments are byte ranges of stored files.
 *
 * @param firstSequence the count of segments that a live playlist has dropped
 * @param droppedDiscontinuityCount the count of discontinuities among those
 */
record Playlist(List<Segment> segments, long firstSequence, long droppedDiscontinuityCount) {
    static final String CONTENT_TYPE = "application/vnd.apple.mpegurl";

    /** A player needs three segments to start. */
    private static final int MIN_KEPT_SEGMENT_COUNT = 6;

    /** Adds those of {@code recentSegments} that follow the last segment, and drops the ones that have left {@code window}. */
    Playlist appendSegments(List<Segment> recentSegments, Duration window) {
        var joined = new ArrayList<>(segments);
        joined.addAll(segments.isEmpty() ? recentSegments : selectNewSegments(segments.getLast(), recentSegments));
        int keptIndex = joined.size();
        for (long keptMillis = 0;
                keptIndex > 0
                        && (keptMillis < window.toMillis() || joined.size() - keptIndex < MIN_KEPT_SEGMENT_COUNT); ) {
            Segment segment = joined.get(--keptIndex);
            keptMillis += segment.endMillis() - segment.startMillis();
        }
        return new Playlist(
                List.copyOf(joined.subList(keptIndex, joined.size())),
                firstSequence + keptIndex,
                droppedDiscontinuityCount
                        + joined.subList(0, keptIndex).stream()
                                .filter(Segment::isDiscontinuity)
                                .count());
    }

    /** {@code uriFormatter} gives the URI of a file's path. */
    void writeTo(Writer text, UnaryOperator<String> uriFormatter, boolean isLive, boolean isEnded) throws IOException {
        long maxMillis = segments.stream()
                .mapToLong(segment -> segment.endMillis() - segment.startMillis())
                .max()
                .orElse(0);
        text.write("#EXTM3U\n#EXT-X-VERSION:6\n#EXT-X-TARGETDURATION:" + Math.max(1, Math.round(maxMillis / 1000.0))
                + "\n");
        text.write("#EXT-X-MEDIA-SEQUENCE:" + firstSequence + "\n");
        text.write(
                isLive
                        ? "#EXT-X-DISCONTINUITY-SEQUENCE:" + droppedDiscontinuityCount + "\n"
                        : "#EXT-X-PLAYLIST-TYPE:VOD\n");
        long fileId = 0;
        String uri = "";
        for (Segment segment : segments) {
            if (segment.isDiscontinuity()) {
                text.write("#EXT-X-DISCONTINUITY\n");
            }
            if (segment.fileId() != fileId) {
                fileId = segment.fileId();
                uri = uriFormatter.apply(segment.path());
                if (segment.headerBytes() > 0) {
                    text.write("#EXT-X-MAP:URI=\"" + uri + "\",BYTERANGE=\"" + segment.headerBytes() + "@0\"\n");
                }
            }
            text.write("#EXT-X-PROGRAM-DATE-TIME:" + TimeRange.formatTime(Instant.ofEpochMilli(segment.startMillis()))
                    + "\n");
            text.write("#EXTINF:" + BigDecimal.valueOf(Math.max(1, segment.endMillis() - segment.startMillis()), 3)
                    + ",\n");
            text.write("#EXT-X-BYTERANGE:" + (segment.endOffset() - segment.startOffset()) + "@" + segment.startOffset()
                    + "\n" + uri + "\n");
        }
        if (isEnded) {
            text.write("#EXT-X-ENDLIST\n");
        }
    }

    /** A takeover can have replaced {@code last} with a segment of another file. Then the times decide. */
    private static List<Segment> selectNewSegments(Segment last, List<Segment> recentSegments) {
        for (int index = recentSegments.size() - 1; index >= 0; index--) {
            Segment segment = recentSegments.get(index);
            if (segment.fileId() == last.fileId()
                    && segment.startOffset() < last.endOffset()
                    && segment.endOffset() >= last.endOffset()) {
                return recentSegments.subList(index + 1, recentSegments.size());
            }
        }
        var newSegments = new ArrayList<>(recentSegments.stream()
                .dropWhile(segment -> segment.endMillis() <= last.endMillis())
                .toList());
        if (!newSegments.isEmpty()) {
            newSegments.set(0, newSegments.getFirst().withDiscontinuity());
        }
        return newSegments;
    }
}
