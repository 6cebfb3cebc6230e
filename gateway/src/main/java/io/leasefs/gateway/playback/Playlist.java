package io.leasefs.gateway.playback;

import io.leasefs.client.playback.Segment;
import io.leasefs.client.playback.SegmentPosition;
import io.leasefs.client.playback.TimeRange;
import io.leasefs.client.playback.UnplayableFootageException;
import io.leasefs.media.scan.ContainerFormat;
import io.leasefs.media.splice.Container;
import java.io.IOException;
import java.io.Writer;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * An HLS media playlist (RFC 8216) whose segments are byte ranges of stored files.
 *
 * @param firstSequence the count of segments that a live playlist has dropped
 * @param droppedDiscontinuityCount the count of discontinuities among those
 * @param lastSegment the position of a live playlist, also if that segment has been dropped
 * @param targetSeconds the rounded duration of the longest segment that it has had, so that it changes as rarely as RFC 8216 allows
 * @param version counts the reloads that have changed a live playlist, at all gateways
 */
record Playlist(
        List<Segment> segments,
        long firstSequence,
        long droppedDiscontinuityCount,
        @Nullable SegmentPosition lastSegment,
        long targetSeconds,
        long version) {
    static final String CONTENT_TYPE = "application/vnd.apple.mpegurl";

    /** A player needs three segments to start. */
    private static final int MIN_KEPT_SEGMENT_COUNT = 6;

    Playlist(List<Segment> segments, long firstSequence) {
        this(segments, firstSequence, 0, null, computeTargetSeconds(segments), 0);
    }

    /** Drops the segments up to the last one in {@code fileIds}. Numbers are consecutive, so none can be dropped from the middle. */
    Playlist dropFiles(Set<Long> fileIds) {
        int keptIndex = segments.size();
        while (keptIndex > 0 && !fileIds.contains(segments.get(keptIndex - 1).fileId())) {
            keptIndex--;
        }
        return dropSegments(segments, keptIndex);
    }

    /** Adds those of {@code recentSegments} that follow the last segment, and drops the ones that have left {@code window}. */
    Playlist appendSegments(List<Segment> recentSegments, Duration window) {
        var joined = new ArrayList<>(segments);
        joined.addAll(lastSegment == null ? recentSegments : selectNewSegments(lastSegment, recentSegments));
        int keptIndex = joined.size();
        for (long keptMillis = 0;
                keptIndex > 0
                        && (keptMillis < window.toMillis() || joined.size() - keptIndex < MIN_KEPT_SEGMENT_COUNT); ) {
            Segment segment = joined.get(--keptIndex);
            keptMillis += segment.endMillis() - segment.startMillis();
        }
        return dropSegments(joined, keptIndex);
    }

    Playlist withNextVersion() {
        return new Playlist(
                segments, firstSequence, droppedDiscontinuityCount, lastSegment, targetSeconds, version + 1);
    }

    long getEndSequence() {
        return firstSequence + segments.size();
    }

    private static long computeTargetSeconds(List<Segment> segments) {
        return segments.stream()
                .mapToLong(segment -> Math.round((segment.endMillis() - segment.startMillis()) / 1000.0))
                .reduce(1, Math::max);
    }

    private Playlist dropSegments(List<Segment> allSegments, int keptIndex) {
        if (keptIndex == 0 && allSegments.size() == segments.size()) {
            return this;
        }
        List<Segment> keptSegments = List.copyOf(allSegments.subList(keptIndex, allSegments.size()));
        return new Playlist(
                keptSegments,
                firstSequence + keptIndex,
                droppedDiscontinuityCount
                        + allSegments.subList(0, keptIndex).stream()
                                .filter(Segment::isDiscontinuity)
                                .count(),
                allSegments.getLast().getPosition(),
                Math.max(targetSeconds, computeTargetSeconds(keptSegments)),
                version);
    }

    /**
     * Refuses footage whose later part a player would not decode.
     *
     * @param canPlayerReset whether the player resets its decoders for each header of fragmented MP4, as those of browsers do
     */
    void checkFormats(boolean canPlayerReset) throws UnplayableFootageException {
        Container first = segments.getFirst().container();
        if (first.getFormat() == ContainerFormat.MATROSKA) {
            throw new UnplayableFootageException(
                    "an HLS playlist needs MPEG-TS or fragmented MP4; use ?clip for Matroska");
        }
        Container previous = first;
        for (Segment segment : segments) {
            Container container = segment.container();
            if (container.equals(previous)) {
                continue;
            }
            previous = container;
            String conflict = first.describeConflict(container);
            if (conflict == null && !canPlayerReset && first.hasOtherParameterSets(container)) {
                throw createRefusal(
                        segment,
                        "the resolution or another parameter of the video changes",
                        ", use ?clip, or add &decoder-reset for a player that supports that, such as hls.js");
            }
            if (conflict != null) {
                throw createRefusal(segment, conflict, "");
            }
        }
    }

    private static UnplayableFootageException createRefusal(Segment segment, String conflict, String alternatives) {
        return new UnplayableFootageException(
                "%s at %s, in %s, so a player would stop there; request each part by itself%s"
                        .formatted(
                                conflict,
                                TimeRange.formatTime(Instant.ofEpochMilli(segment.startMillis())),
                                segment.path(),
                                alternatives));
    }

    /** {@code uriFormatter} gives the URI of a file's path. */
    void writeTo(Writer text, UnaryOperator<String> uriFormatter, boolean isLive, boolean isEnded) throws IOException {
        text.write("#EXTM3U\n#EXT-X-VERSION:6\n#EXT-X-TARGETDURATION:" + targetSeconds + "\n");
        text.write("#EXT-X-MEDIA-SEQUENCE:" + firstSequence + "\n");
        text.write(
                isLive
                        ? "#EXT-X-DISCONTINUITY-SEQUENCE:" + droppedDiscontinuityCount + "\n"
                        : "#EXT-X-PLAYLIST-TYPE:VOD\n");
        long fileId = 0;
        long headerOffset = 0;
        String uri = "";
        for (Segment segment : segments) {
            if (segment.isDiscontinuity()) {
                text.write("#EXT-X-DISCONTINUITY\n");
            }
            if (segment.fileId() != fileId || segment.headerOffset() != headerOffset) {
                headerOffset = segment.headerOffset();
                fileId = segment.fileId();
                uri = uriFormatter.apply(segment.path());
                if (segment.getHeaderBytes() > 0) {
                    text.write("#EXT-X-MAP:URI=\"" + uri + "\",BYTERANGE=\"" + segment.getHeaderBytes() + "@"
                            + headerOffset + "\"\n");
                }
            }
            text.write("#EXT-X-PROGRAM-DATE-TIME:" + TimeRange.formatTime(Instant.ofEpochMilli(segment.startMillis()))
                    + "\n");
            text.write("#EXTINF:" + BigDecimal.valueOf(Math.max(1, segment.endMillis() - segment.startMillis()), 3)
                    + ",\n");
            text.write("#EXT-X-BYTERANGE:" + (segment.endOffset() - segment.startOffset()) + "@" + segment.startOffset()
                    + "\n" + uri + (segment.endSampleOffset() > 0 ? CutFragment.formatQuery(segment) : "") + "\n");
        }
        if (isEnded) {
            text.write("#EXT-X-ENDLIST\n");
        }
    }

    /** A takeover can have replaced {@code last} with a segment of another file. Then the times decide, which differ slightly between two recorders. */
    private static List<Segment> selectNewSegments(SegmentPosition last, List<Segment> recentSegments) {
        for (int index = recentSegments.size() - 1; index >= 0; index--) {
            Segment segment = recentSegments.get(index);
            if (segment.fileId() == last.fileId()
                    && segment.startOffset() < last.endOffset()
                    && segment.endOffset() >= last.endOffset()) {
                return recentSegments.subList(index + 1, recentSegments.size());
            }
        }
        var newSegments = new ArrayList<>(recentSegments.stream()
                .filter(segment -> segment.fileId() != last.fileId() || segment.startOffset() >= last.endOffset())
                .dropWhile(segment -> (segment.startMillis() + segment.endMillis()) / 2 <= last.endMillis())
                .toList());
        if (!newSegments.isEmpty()) {
            newSegments.set(0, newSegments.getFirst().withDiscontinuity());
        }
        return newSegments;
    }
}
