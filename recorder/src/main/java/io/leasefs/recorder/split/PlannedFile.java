package io.leasefs.recorder.split;

import com.google.protobuf.ByteString;
import io.leasefs.media.scan.Replacement;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.NavigableMap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The content of one file of the cluster: a header, and then a range of the input with some bytes replaced. */
public final class PlannedFile {
    /** While the recorder catches up, one flush covers up to this much. Each flush frees space in the spool. */
    static final int MAX_FLUSH_BYTES = 8 << 20;

    /** A backlog keeps only flush targets that are this far apart, and the last one. */
    static final int MIN_TARGET_DISTANCE_BYTES = 1 << 20;

    private final boolean isUnparsed;
    private final long periodMillis;
    private final ByteString header;
    private final long startOffset;
    private final boolean repeatsFrames;
    private final ArrayDeque<FlushTarget> targets = new ArrayDeque<>();
    private final NavigableMap<Long, Replacement> replacementsByOffset;
    private long acknowledgedOffset;
    private long lastTargetDistance;
    private @Nullable FlushTarget end;
    private @Nullable Replacement endReplacement;

    /** @param replacementsByOffset a live view, which overlapping files share */
    PlannedFile(
            boolean isUnparsed,
            long periodMillis,
            ByteString header,
            long startOffset,
            boolean repeatsFrames,
            NavigableMap<Long, Replacement> replacementsByOffset) {
        this.replacementsByOffset = replacementsByOffset;
        this.isUnparsed = isUnparsed;
        this.periodMillis = periodMillis;
        this.header = header;
        this.startOffset = startOffset;
        this.repeatsFrames = repeatsFrames;
        acknowledgedOffset = startOffset;
    }

    public boolean isUnparsed() {
        return isUnparsed;
    }

    /** Returns the multiple of the segment time, in Unix milliseconds, that names the file. */
    public long getPeriodMillis() {
        return periodMillis;
    }

    public ByteString getHeader() {
        return header;
    }

    public long getStartOffset() {
        return startOffset;
    }

    /** Returns whether the previous file has its first frames too. */
    boolean repeatsFrames() {
        return repeatsFrames;
    }

    public long getAcknowledgedOffset() {
        return acknowledgedOffset;
    }

    public boolean isEnded() {
        return end != null;
    }

    /** Applies the replacements to {@code bytes}, which are the input from {@code offset} on. */
    public void replaceBytes(long offset, ByteBuffer bytes) {
        long firstOffset = Objects.requireNonNullElse(replacementsByOffset.floorKey(offset), offset);
        for (Replacement replacement :
                replacementsByOffset.subMap(firstOffset, offset + bytes.limit()).values()) {
            if (!(replacement.isOnlyAfterSplit() && header.isEmpty())) {
                applyReplacement(replacement, offset, bytes);
            }
        }
        if (endReplacement != null) {
            applyReplacement(endReplacement, offset, bytes);
        }
    }

    /** Sets a replacement that the next file does not share, although it has the same input. */
    void setEndReplacement(@Nullable Replacement replacement) {
        endReplacement = replacement;
    }

    void addTarget(FlushTarget target) {
        long lastOffset =
                targets.isEmpty() ? acknowledgedOffset : targets.getLast().offset();
        if (target.offset() <= lastOffset) {
            return;
        }
        if (!targets.isEmpty() && lastTargetDistance < MIN_TARGET_DISTANCE_BYTES) {
            targets.removeLast();
        } else {
            lastTargetDistance = 0;
        }
        lastTargetDistance += target.offset() - lastOffset;
        targets.add(target);
    }

    boolean hasTarget() {
        return end != null || !targets.isEmpty();
    }

    void endFile(FlushTarget endTarget) {
        targets.removeIf(target -> target.offset() >= endTarget.offset());
        end = endTarget;
    }

    /** Returns the last target within {@link #MAX_FLUSH_BYTES}, or else the first one. {@code lastTarget} follows the added ones. */
    @Nullable
    FlushTarget findTarget(@Nullable FlushTarget lastTarget) {
        FlushTarget finalTarget = end == null ? lastTarget : end;
        long maxOffset = acknowledgedOffset + MAX_FLUSH_BYTES;
        if (finalTarget != null && (targets.isEmpty() || finalTarget.offset() <= maxOffset)) {
            return finalTarget;
        }
        return targets.stream()
                .takeWhile(target -> target.offset() <= maxOffset)
                .reduce((_, later) -> later)
                .orElse(targets.peekFirst());
    }

    /** Returns whether the file is complete then. */
    boolean acknowledgeTarget(FlushTarget target) {
        acknowledgedOffset = target.offset();
        targets.removeIf(candidate -> candidate.offset() <= target.offset());
        return target.equals(end);
    }

    private static void applyReplacement(Replacement replacement, long offset, ByteBuffer bytes) {
        ByteString source = replacement.bytes();
        int startIndex = Math.clamp(offset - replacement.offset(), 0, source.size());
        int endIndex = Math.clamp(offset + bytes.limit() - replacement.offset(), 0, source.size());
        source.substring(startIndex, endIndex)
                .copyTo(bytes.duplicate().position(Math.clamp(replacement.offset() - offset, 0, bytes.limit())));
    }
}
