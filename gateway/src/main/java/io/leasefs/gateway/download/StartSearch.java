package io.leasefs.gateway.download;

import io.leasefs.client.LeaseFsInputStream;
import io.leasefs.client.playback.Footage;
import io.leasefs.client.playback.Segment;
import io.leasefs.client.playback.TimeRange;
import io.leasefs.client.playback.Timeline;
import io.leasefs.gateway.mp4.Mp4Index;
import io.leasefs.gateway.mp4.Mp4Indexer;
import io.leasefs.media.scan.ContainerFormat;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Finds the fragments around a presentation time by the file's capture times, so that a long recording needs no scan. */
final class StartSearch {
    /** Covers the drift between a camera's timestamps and the capture times, and the fragments of other tracks. */
    private static final Duration MARGIN = Duration.ofSeconds(10);

    private final Mp4Indexer indexer;
    private final Footage footage;
    private final LeaseFsInputStream input;

    StartSearch(Mp4Indexer indexer, RequestedPath target, LeaseFsInputStream input) throws IOException {
        this.indexer = indexer;
        this.footage = new Footage(target.client(), target.path());
        this.input = input;
    }

    /** Returns nothing if the file has no capture times, or if they do not lead to the last key frame at or before {@code seconds}. */
    Optional<Mp4Index> findIndex(double seconds) throws IOException {
        List<Timeline.Span> spans = footage.getTimeline(TimeRange.ALL).spans();
        if (spans.isEmpty() || spans.getLast().isEstimated()) {
            return Optional.empty();
        }
        long endMillis = spans.getLast().end().toEpochMilli();
        Optional<Mp4Index> lastIndex = scanAround(endMillis, true);
        double lastSeconds = lastIndex
                .map(index -> index.findLastKeyFrameSeconds().orElse(Double.NaN))
                .orElse(Double.NaN);
        if (Double.isNaN(lastSeconds) || hasKeyFrameUntil(lastIndex.orElseThrow(), seconds)) {
            return Double.isNaN(lastSeconds) ? Optional.empty() : lastIndex;
        }
        return scanAround(Math.max(0, endMillis - (long) ((lastSeconds - seconds) * 1000)), false)
                .filter(index -> hasKeyFrameUntil(index, seconds)
                        && index.findLastKeyFrameSeconds().orElseThrow() > seconds);
    }

    private Optional<Mp4Index> scanAround(long timeMillis, boolean includesEnd) throws IOException {
        List<Segment> segments = footage.listSegments(
                TimeRange.fromMillis(Math.max(0, timeMillis - MARGIN.toMillis()), timeMillis + MARGIN.toMillis()),
                true);
        if (segments.isEmpty()
                || segments.getFirst().fileId() != input.getFileId()
                || segments.getFirst().getFormat() != ContainerFormat.FRAGMENTED_MP4) {
            return Optional.empty();
        }
        long length = input.resolveLength();
        return indexer.findPartialIndex(
                segments.getFirst().startOffset(),
                includesEnd ? length : Math.min(length, segments.getLast().endOffset()),
                input::read);
    }

    private static boolean hasKeyFrameUntil(Mp4Index index, double seconds) {
        return index.findOffset(seconds) > index.getHeaderLength();
    }
}
