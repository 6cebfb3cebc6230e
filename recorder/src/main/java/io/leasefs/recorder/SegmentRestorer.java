package io.leasefs.recorder;

import io.leasefs.media.ContainerFormat;
import io.leasefs.media.EntryPoint;
import io.leasefs.recorder.Segment.FlushTarget;
import io.leasefs.recorder.wire.SegmentRecord;
import io.leasefs.recorder.wire.SpoolPosition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds the segments of a stored index from the intact input. A gap in the input ends a segment at the boundary before
 * it, and another segment starts at the first entry point after it. If the live segment has none yet, a remainder keeps its
 * header for the next input.
 */
final class SegmentRestorer {
    /** The distance between the flush targets of a restored segment. Each flush frees space in the spool. */
    static final int FLUSH_DISTANCE_BYTES = 4 << 20;

    private final SpoolLog log;
    private final List<Segment> segments = new ArrayList<>();

    private SegmentRestorer(SpoolLog log) {
        this.log = log;
    }

    static List<Segment> restoreSegments(SpoolLog log, List<SegmentRecord> records) throws IOException {
        var restorer = new SegmentRestorer(log);
        for (SegmentRecord record : records) {
            for (SegmentRecord part = record; part != null; ) {
                part = restorer.restoreFirstPart(part);
            }
        }
        return restorer.segments;
    }

    /** Restores {@code record} up to its first gap, and returns the record of the input after that gap. */
    private @Nullable SegmentRecord restoreFirstPart(SegmentRecord record) throws IOException {
        long checkpointOffset = record.getCheckpoint().getOffset();
        if (checkpointOffset > log.getEndOffset()) {
            keepHeader(record, record.getCheckpoint(), log.getEndOffset());
            return null;
        }
        long intactEndOffset = log.getIntactEndOffset(checkpointOffset);
        long endOffset = record.hasEndOffset() ? record.getEndOffset() : log.getEndOffset();
        SegmentRecord.Builder part = record.toBuilder();
        if (record.getFileId() != 0) {
            part.setMaxWrittenOffset(Math.min(
                    log.getEndOffset(), record.hasMaxWrittenOffset() ? record.getMaxWrittenOffset() : Long.MAX_VALUE));
        }
        if (!record.hasEndOffset() && intactEndOffset == endOffset) {
            segments.add(new Segment(part.build()));
            return null;
        }
        var segment = new Segment(part.build());
        var scanner = new SegmentScanner(record);
        scanEndedSegment(segment, scanner, endOffset);
        if (!record.getIsRemainder()) {
            segments.add(segment);
        }
        return intactEndOffset < Math.min(endOffset, log.getEndOffset())
                ? findPartAfterGap(part, scanner, intactEndOffset, endOffset)
                : null;
    }

    /** Sets the end and the flush targets of {@code segment}, and the replacements in its input. */
    private void scanEndedSegment(Segment segment, SegmentScanner scanner, long endOffset) throws IOException {
        SpoolPosition entryPoint = segment.record.getCheckpoint();
        long targetOffset = entryPoint.getOffset();
        // The key frame that ends a segment inside a cluster causes a replacement before it.
        while (scanner.getBoundary() < endOffset && scanner.scanStoredBytes(log)) {
            scanner.applyReplacements(log, endOffset);
            for (EntryPoint candidate : scanner.drainEntryPoints()) {
                if (candidate.getFlushOffset() < endOffset
                        && candidate.offset() - targetOffset >= FLUSH_DISTANCE_BYTES) {
                    entryPoint = SegmentScanner.convertToPosition(candidate);
                    targetOffset = candidate.getFlushOffset();
                    segment.flushTargets.add(new FlushTarget(targetOffset, entryPoint));
                }
            }
            if (scanner.needsNoHeader(entryPoint)
                    && scanner.getBoundary() < endOffset
                    && scanner.getBoundary() - targetOffset >= FLUSH_DISTANCE_BYTES) {
                targetOffset = scanner.getBoundary();
                entryPoint = SpoolPosition.newBuilder().setOffset(targetOffset).build();
                segment.flushTargets.add(new FlushTarget(targetOffset, entryPoint));
            }
        }
        scanner.applySplitReplacements(log, segment.record);
        if (!segment.record.getEndReplacement().isEmpty()) {
            log.replaceBytes(segment.record.getEndReplacementOffset(), segment.record.getEndReplacement());
        }
        long survivingEndOffset = scanner.getOffset() >= endOffset
                ? endOffset
                : scanner.getFormat() == ContainerFormat.UNSTRUCTURED ? scanner.getOffset() : scanner.getBoundary();
        segment.record =
                segment.record.toBuilder().setEndOffset(survivingEndOffset).build();
        segment.flushTargets.add(new FlushTarget(survivingEndOffset, entryPoint));
        segment.flushTargets.removeIf(
                target -> target.offset() <= Math.max(segment.acknowledgedOffset, segment.recoveredOffset));
    }

    /**
     * The result keeps the file and the start of {@code record}, so that the recovered length of that file tells how much
     * of it is stored already.
     */
    private @Nullable SegmentRecord findPartAfterGap(
            SegmentRecord.Builder record, SegmentScanner scanner, long gapOffset, long endOffset) throws IOException {
        SpoolPosition header = scanner.createPosition(gapOffset, record.getCheckpoint());
        long lastGapEndOffset = log.getEndOffset();
        for (long offset = log.getIntactStartOffset(gapOffset); offset < Math.min(endOffset, log.getEndOffset()); ) {
            lastGapEndOffset = offset;
            SpoolPosition start = header.toBuilder().setOffset(offset).build();
            if (!header.getHeader().isEmpty()) {
                start = findFirstEntryPoint(
                        record.clone().setCheckpoint(start).setFollowsGap(true).build());
            }
            if (start != null && start.getOffset() < endOffset) {
                System.err.printf(
                        "leasefs: the spool is damaged at offset %d; the next file continues at offset %d%n",
                        gapOffset, start.getOffset());
                return record.setStart(record.getFileId() == 0 ? start : record.getStart())
                        .setCheckpoint(start)
                        .clearFollowsGap()
                        .build();
            }
            offset = log.getIntactStartOffset(log.getIntactEndOffset(offset));
        }
        System.err.printf("leasefs: the spool is damaged at offset %d; skipping to the next key frame%n", gapOffset);
        keepHeader(record.build(), header, lastGapEndOffset);
        return null;
    }

    /** If {@code record} is live, adds a remainder whose search for an entry point starts at {@code gapEndOffset}. */
    private void keepHeader(SegmentRecord record, SpoolPosition header, long gapEndOffset) {
        if (record.hasEndOffset() || header.getHeader().isEmpty() || gapEndOffset == 0) {
            return;
        }
        SpoolPosition start = header.toBuilder().setOffset(gapEndOffset).build();
        segments.add(new Segment(SegmentRecord.newBuilder()
                .setStart(start)
                .setCheckpoint(start)
                .setStreamStartOffset(record.getStreamStartOffset() < gapEndOffset ? record.getStreamStartOffset() : 0)
                .setIsRemainder(true)
                .setFollowsGap(true)
                .build()));
    }

    private @Nullable SpoolPosition findFirstEntryPoint(SegmentRecord record) throws IOException {
        var scanner = new SegmentScanner(record);
        while (scanner.scanStoredBytes(log)) {
            List<EntryPoint> entryPoints = scanner.drainEntryPoints();
            if (!entryPoints.isEmpty()) {
                return SegmentScanner.convertToPosition(entryPoints.getFirst());
            }
        }
        return null;
    }
}
