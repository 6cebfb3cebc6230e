package io.leasefs.cli.record;

import io.leasefs.cli.wire.SegmentRecord;
import io.leasefs.cli.wire.SpoolPosition;
import java.util.ArrayDeque;

/** The part of the input that belongs in one file. Only {@link Spool} changes it, under its lock. */
final class Segment {
    /** A boundary at which the file is to be flushed, and the last entry point at or before it. */
    record FlushTarget(long offset, SpoolPosition entryPoint) {}

    final ArrayDeque<FlushTarget> flushTargets = new ArrayDeque<>();

    /** Immutable, so that any thread may read it. */
    volatile SegmentRecord record;

    volatile long acknowledgedOffset;

    /** The input up to here is in an earlier file. The next file repeats it only if later input needs its key frame. */
    volatile long recoveredOffset;

    /** The file holds no input beyond this offset. After a power loss it can hold bytes that the spool lacks. */
    volatile long maxWrittenOffset = Long.MAX_VALUE;

    Segment(SegmentRecord record) {
        this.record = record;
        this.acknowledgedOffset = record.getCheckpoint().getOffset();
    }

    /** Returns the input offset that corresponds to a length of the segment's file. */
    long convertToOffset(long fileLength) {
        SpoolPosition start = record.getStart();
        return Math.min(
                maxWrittenOffset,
                start.getOffset() + fileLength - start.getHeader().size());
    }

    boolean isAcknowledged() {
        return record.hasEndOffset() && Math.max(acknowledgedOffset, recoveredOffset) >= record.getEndOffset();
    }
}
