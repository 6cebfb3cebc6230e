package io.leasefs.chunkserver.store.log;

import io.leasefs.chunkserver.store.log.SegmentTable.Segment;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Allocates the segments that hold only moved replicas, each whole and contiguous. They have no batches, so a restart
 * does not replay them. Confined to the store's loop.
 */
final class MovedSegments {
    static final int FIRST_NUMBER = 1 << 30;

    private final SegmentTable segments;
    private final long segmentBytes;
    private @Nullable Segment currentSegment;
    private int lastNumber;

    MovedSegments(SegmentTable segments, long segmentBytes) {
        this.segments = segments;
        this.segmentBytes = segmentBytes;
        List<Segment> movedSegments = segments.listSegments(FIRST_NUMBER);
        this.lastNumber = movedSegments.isEmpty() ? FIRST_NUMBER : movedSegments.getLast().number;
    }

    /** Returns the segment to append to. It has one live byte more than its replicas, which keeps it from deletion. */
    Segment getCurrentSegment() {
        if (currentSegment != null && currentSegment.sizeBytes >= segmentBytes) {
            endSegment();
        }
        if (currentSegment == null) {
            currentSegment = segments.addSegment(++lastNumber);
            currentSegment.liveBytes++;
        }
        return currentSegment;
    }

    boolean isCurrent(Segment segment) {
        return segment.equals(currentSegment);
    }

    void endSegment() {
        if (currentSegment != null) {
            currentSegment.liveBytes--;
            currentSegment = null;
        }
    }
}
