package io.leasefs.simulator;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What the writers and readers of one file have done and seen. The byte at an offset is a function of the file, the
 * lease epoch and the offset, so the tail that a recovery cut off differs from what the next writer appends.
 */
final class FileModel {
    static final long NOT_CLOSED = -1;

    /** The part of the file that one lease wrote. */
    final class Segment {
        final long epoch;
        final long startOffset;
        final LongOpenHashSet flushPoints = new LongOpenHashSet();
        long acknowledgedLength;

        long finalLength = NOT_CLOSED;

        private Segment(long epoch, long startOffset) {
            this.epoch = epoch;
            this.startOffset = startOffset;
            flushPoints.add(startOffset);
        }

        FileModel getFile() {
            return FileModel.this;
        }

        byte getByte(long offset) {
            long hash = (offset + (fileId << 44) + (epoch << 32)) * 0x9E3779B97F4A7C15L;
            return (byte) (((hash ^ (hash >>> 29)) * 0xD6E8FEB86659FD93L) >>> 56);
        }

        byte[] generateBytes(long offset, int length) {
            var bytes = new byte[length];
            for (int index = 0; index < length; index++) {
                bytes[index] = getByte(offset + index);
            }
            return bytes;
        }

        @Override
        public String toString() {
            return "epoch " + epoch + " of file " + fileId;
        }
    }

    private final long fileId;
    private final List<Segment> segments = new ArrayList<>();
    private final TreeMap<Long, Long> visibleLengthsByTime = new TreeMap<>(Map.of(-1L, 0L));

    FileModel(long fileId) {
        this.fileId = fileId;
    }

    long getFileId() {
        return fileId;
    }

    List<Segment> getSegments() {
        return segments;
    }

    void addSegment(long epoch, long startOffset) {
        segments.add(new Segment(epoch, startOffset));
    }

    Segment getSegment(long epoch) {
        return segments.stream()
                .filter(segment -> segment.epoch == epoch)
                .findFirst()
                .orElseThrow();
    }

    boolean wasClosedAt(long length) {
        return segments.stream().anyMatch(segment -> segment.finalLength == length);
    }

    /** Returns the segment that holds the byte at {@code offset}, or would hold it if the file were long enough. */
    Segment getSegmentAt(long offset) {
        for (Segment segment : segments.reversed()) {
            if (segment.startOffset <= offset) {
                return segment;
            }
        }
        return segments.getFirst();
    }

    /** Returns the greatest length that was acknowledged, seen or logged before {@code timeNanos}. */
    long getVisibleLengthBefore(long timeNanos) {
        return visibleLengthsByTime.lowerEntry(timeNanos).getValue();
    }

    long getVisibleLength() {
        return visibleLengthsByTime.lastEntry().getValue();
    }

    void raiseVisibleLength(long timeNanos, long length) {
        if (length > getVisibleLength()) {
            visibleLengthsByTime.put(timeNanos, length);
        }
    }
}
