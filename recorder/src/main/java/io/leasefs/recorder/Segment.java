package io.leasefs.recorder;

import com.google.common.primitives.Longs;
import io.leasefs.recorder.wire.SegmentRecord;
import io.leasefs.recorder.wire.SpoolPosition;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** The part of the input that belongs in one file. Only {@link Spool} changes it, under its lock. */
final class Segment {
    /**
     * A boundary at which the file is to be flushed, and the last entry point at or before it.
     *
     * @param fallback the position at {@code offset}, if {@code entryPoint} is so far back that the spool may have to release it
     */
    record FlushTarget(
            long offset, SpoolPosition entryPoint, @Nullable SpoolPosition fallback) {
        FlushTarget(long offset, SpoolPosition entryPoint) {
            this(offset, entryPoint, null);
        }
    }

    final ArrayDeque<FlushTarget> flushTargets = new ArrayDeque<>();

    /** Immutable, so that any thread may read it. */
    volatile SegmentRecord record;

    volatile long acknowledgedOffset;

    /** The fallback of the last acknowledged flush target. It becomes the checkpoint if the spool needs the space before it. */
    @Nullable
    SpoolPosition fallbackCheckpoint;

    /** The distance of the last acknowledged flush target from its entry point. */
    long acknowledgedGroupBytes;

    /**
     * The input below this offset is stored in an earlier file. The next file repeats some of it only if later frames
     * depend on a key frame in it.
     */
    volatile long recoveredOffset;

    Segment(SegmentRecord record) {
        this.record = record;
        this.recoveredOffset = record.getPreviousEndOffset();
        this.acknowledgedOffset = record.getCheckpoint().getOffset();
    }

    /** Returns the input offset that corresponds to a length of the segment's file. */
    long convertToOffset(long fileLength) {
        SpoolPosition start = record.getStart();
        return Longs.min(
                record.hasMaxWrittenOffset() ? record.getMaxWrittenOffset() : Long.MAX_VALUE,
                record.hasEndOffset() ? record.getEndOffset() : Long.MAX_VALUE,
                start.getOffset() + fileLength - start.getHeader().size());
    }

    boolean isAcknowledged() {
        return record.hasEndOffset() && Math.max(acknowledgedOffset, recoveredOffset) >= record.getEndOffset();
    }
}
