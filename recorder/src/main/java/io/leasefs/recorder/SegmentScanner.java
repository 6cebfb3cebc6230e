package io.leasefs.recorder;

import com.google.protobuf.ByteString;
import io.leasefs.media.BoundaryScanner;
import io.leasefs.media.ContainerFormat;
import io.leasefs.media.EntryPoint;
import io.leasefs.media.SplitListener;
import io.leasefs.recorder.wire.SegmentRecord;
import io.leasefs.recorder.wire.SpoolPosition;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A {@link BoundaryScanner} that starts at a segment's checkpoint, and reports offsets of the spool. */
final class SegmentScanner implements SplitListener {
    private static final int READ_BYTES = 64 << 10;
    private static final int MAX_GROUP_FRAME_COUNT = 1024;
    private static final int MIN_VERIFIED_ID_BYTES = 4;

    /** A {@code moof} box and a {@code mdat} box. */
    private static final int ELEMENTS_PER_FRAGMENT = 2;

    private final BoundaryScanner scanner = new BoundaryScanner(this);
    private final ByteBuffer buffer = ByteBuffer.allocate(READ_BYTES);
    private final long streamStartOffset;
    private final List<EntryPoint> entryPoints = new ArrayList<>();
    private final Map<Long, ByteString> replacementsByOffset = new LinkedHashMap<>();
    private final Map<Long, ByteString> splitReplacementsByOffset = new LinkedHashMap<>();
    private final Set<Warning> warnings = EnumSet.noneOf(Warning.class);
    private final Set<Long> requiredSplitOffsets = new HashSet<>();
    private final FrameGapDetector gapDetector = new FrameGapDetector();
    private final long startOffset;
    private long offset;
    private long verificationStartOffset = Long.MAX_VALUE;
    private int verifiedIdBytes;
    private boolean isRefuted;
    private boolean hasLeadingFrames;
    private long groupElementCount;
    private long previousGroupElementCount;
    private long gapStreamOffset;
    private long frameCountBeforeGap;

    /** The stream offset of the first fragment or cluster that is not discarded. A checkpoint inside a stream sets it to 0. */
    private long firstMediaOffset = Long.MAX_VALUE;

    SegmentScanner(SegmentRecord segment) {
        streamStartOffset = segment.getStreamStartOffset();
        offset = segment.getCheckpoint().getOffset();
        startOffset = offset;
        if (offset > streamStartOffset) {
            scanner.scanBytes(segment.getCheckpoint().getHeader().asReadOnlyByteBuffer());
            scanner.resumeAtBoundary(offset - streamStartOffset);
            entryPoints.clear();
            warnings.clear();
            firstMediaOffset = 0;
        }
        hasLeadingFrames = segment.getHasLeadingFrames();
        if (hasLeadingFrames) {
            scanner.predictLeadingFrames();
        }
        if (segment.getFollowsGap()) {
            scanner.skipToNextBoundary();
        }
    }

    /** Returns the last position at or before {@code maxOffset} at which a file of {@code segment} can start. */
    static SpoolPosition findEntryPoint(SpoolLog log, SegmentRecord segment, long maxOffset) throws IOException {
        var scanner = new SegmentScanner(segment);
        SpoolPosition position = segment.getCheckpoint();
        while (scanner.getBoundary() <= maxOffset && scanner.scanStoredBytes(log)) {
            for (EntryPoint entryPoint : scanner.drainEntryPoints()) {
                if (entryPoint.getFlushOffset() <= maxOffset) {
                    position = convertToPosition(entryPoint);
                }
            }
        }
        return scanner.needsNoHeader(position)
                ? SpoolPosition.newBuilder().setOffset(maxOffset).build()
                : position;
    }

    /** Returns whether a file can start at any offset after {@code lastEntryPoint}. */
    boolean needsNoHeader(SpoolPosition lastEntryPoint) {
        return getFormat() == ContainerFormat.UNSTRUCTURED
                && lastEntryPoint.getHeader().isEmpty();
    }

    /** Returns the position of a file that starts at the boundary {@code boundary}, which is no entry point. */
    SpoolPosition createPosition(long boundary, SpoolPosition lastEntryPoint) {
        return SpoolPosition.newBuilder()
                .setOffset(boundary)
                .setHeader(scanner.createHeader(lastEntryPoint.getHeader()))
                .build();
    }

    /** Starts to check whether the unscanned bytes have elements at the offsets that the scanned sizes predict. */
    void startVerification() {
        verificationStartOffset = offset;
    }

    /** Warns if the timestamps skip frames after the scanned bytes. Matroska has no other sign of a lost cluster. */
    void checkNextFrameTime() {
        if (getFormat() == ContainerFormat.MATROSKA) {
            gapDetector.startCheck();
        }
    }

    boolean isConfirmed() {
        return verifiedIdBytes >= MIN_VERIFIED_ID_BYTES;
    }

    /** Returns whether an invalid element came before the confirmation. */
    boolean isRefuted() {
        return isRefuted;
    }

    static SpoolPosition convertToPosition(EntryPoint entryPoint) {
        return SpoolPosition.newBuilder()
                .setOffset(entryPoint.offset())
                .setHeader(entryPoint.header())
                .build();
    }

    /** Scans some of the bytes that {@code log} has beyond the scanned ones, and returns false at a gap or the end. */
    boolean scanStoredBytes(SpoolLog log) throws IOException {
        return scanStoredBytes(log, Long.MAX_VALUE);
    }

    /** Like the method above, but also returns false at {@code endOffset}. */
    boolean scanStoredBytes(SpoolLog log, long endOffset) throws IOException {
        scanner.scanBytes(readUnscannedBytes(log, endOffset));
        offset += buffer.remaining();
        return buffer.hasRemaining();
    }

    /** Returns the end of the scanned bytes. */
    long getOffset() {
        return offset;
    }

    List<EntryPoint> drainEntryPoints() {
        List<EntryPoint> result = List.copyOf(entryPoints);
        entryPoints.clear();
        return result;
    }

    /** Returns whether a file must start at {@code entryPoint}. Only the first call for an entry point tells. */
    boolean takeRequiredSplit(EntryPoint entryPoint) {
        return requiredSplitOffsets.remove(entryPoint.offset()) || entryPoint.isStreamStart();
    }

    Set<Warning> drainWarnings() {
        Set<Warning> result = Set.copyOf(warnings);
        warnings.clear();
        return result;
    }

    /** Makes the scanned bytes before {@code endOffset} independent of their offset in a file. */
    void applyReplacements(SpoolLog log, long endOffset) {
        replacementsByOffset.forEach((replacedOffset, replacement) -> {
            if (replacedOffset < endOffset) {
                log.replaceBytes(replacedOffset, replacement);
            }
        });
        replacementsByOffset.clear();
    }

    /** Applies the replacements that {@code segment} needs if its file lacks the start of the stream. */
    void applySplitReplacements(SpoolLog log, SegmentRecord segment) {
        splitReplacementsByOffset.forEach((replacedOffset, replacement) -> {
            if (!segment.getStart().getHeader().isEmpty()
                    && replacedOffset >= segment.getStart().getOffset()
                    && !(segment.hasEndOffset() && replacedOffset >= segment.getEndOffset())) {
                log.replaceBytes(replacedOffset, replacement);
            }
        });
        splitReplacementsByOffset.clear();
    }

    /** See {@link BoundaryScanner#forceBoundary}. */
    void forceBoundary() {
        scanner.forceBoundary();
    }

    long getBoundary() {
        return streamStartOffset + scanner.getBoundary();
    }

    /** If MPEG-TS lacks packets before the unscanned bytes of {@code log}, {@link #hasKeyFrame} needs a key frame after them. */
    void ignoreKeyFramesBeforeGap(SpoolLog log) throws IOException {
        if (scanner.hasGapBefore(readUnscannedBytes(log, Long.MAX_VALUE))) {
            gapStreamOffset = offset - streamStartOffset;
            frameCountBeforeGap = scanner.getFrameCount();
        }
    }

    /** Also returns true for data without key frames, and for video whose key frames are not recognized. */
    boolean hasKeyFrame() {
        return switch (getFormat()) {
            // Text between a header and its first frame is unstructured too.
            case UNSTRUCTURED ->
                firstMediaOffset != Long.MAX_VALUE
                        || scanner.createHeader(ByteString.EMPTY).isEmpty();
            case MPEG_TS ->
                scanner.getLastKeyFrameOffset() >= gapStreamOffset
                        || scanner.getFrameCount() - frameCountBeforeGap > MAX_GROUP_FRAME_COUNT;
            case FRAGMENTED_MP4, MATROSKA -> scanner.getBoundary() > firstMediaOffset;
        };
    }

    /** Returns whether the current or the previous group of pictures of MP4 has more than one fragment. */
    boolean hasMultiFragmentGroup() {
        return Math.max(groupElementCount, previousGroupElementCount) > ELEMENTS_PER_FRAGMENT;
    }

    /** Returns whether the last stream has had leading frames, also before the checkpoint. */
    boolean hasLeadingFrames() {
        return hasLeadingFrames;
    }

    ContainerFormat getFormat() {
        return scanner.getFormat();
    }

    boolean mayEndInsideFrame() {
        return scanner.mayEndInsideFrame();
    }

    boolean isTruncated() {
        return scanner.isTruncated();
    }

    /** Returns whether the unscanned bytes of {@code log} belong to the scanned stream. */
    boolean isContinued(SpoolLog log) throws IOException {
        return scanner.isContinuedBy(readUnscannedBytes(log, Long.MAX_VALUE));
    }

    private ByteBuffer readUnscannedBytes(SpoolLog log, long endOffset) throws IOException {
        long byteCount = Math.min(endOffset, log.getIntactEndOffset(offset)) - offset;
        log.readBytes(offset, buffer.clear().limit(Math.clamp(byteCount, 0, READ_BYTES)));
        return buffer.flip();
    }

    @Override
    public void addEntryPoint(EntryPoint entryPoint) {
        entryPoints.add(entryPoint.shiftOffsets(streamStartOffset));
        previousGroupElementCount = groupElementCount;
        groupElementCount = 0;
        hasLeadingFrames &= !entryPoint.isStreamStart();
        if (entryPoint.isStreamStart() && entryPoint.previousEndOffset() <= firstMediaOffset) {
            firstMediaOffset = Long.MAX_VALUE;
        }
    }

    @Override
    public void addLeadingFrame() {
        hasLeadingFrames = true;
    }

    @Override
    public void requireSplit(long streamOffset) {
        requiredSplitOffsets.add(streamStartOffset + streamOffset);
    }

    @Override
    public boolean allowsOverlap() {
        return true;
    }

    @Override
    public boolean isVerifying() {
        return offset >= verificationStartOffset;
    }

    @Override
    public void addVideoFrame(long presentationTime) {
        if (gapDetector.addFrame(presentationTime)) {
            warnings.add(Warning.SKIPPED_FRAMES);
        }
    }

    @Override
    public void addWarning(Warning warning, long streamOffset) {
        // The scan that found the checkpoint had the frames before it.
        if (streamStartOffset + streamOffset > startOffset) {
            warnings.add(warning);
        }
    }

    @Override
    public void addMediaElement(long streamOffset, int idBytes) {
        groupElementCount++;
        firstMediaOffset = Math.min(firstMediaOffset, streamOffset);
        if (streamStartOffset + streamOffset >= verificationStartOffset && !isRefuted && !isConfirmed()) {
            verifiedIdBytes += idBytes;
        }
    }

    @Override
    public void addInvalidElement() {
        isRefuted |= offset >= verificationStartOffset && !isConfirmed();
    }

    @Override
    public void replaceBytes(long streamOffset, ByteString replacement) {
        replacementsByOffset.put(streamStartOffset + streamOffset, replacement);
    }

    @Override
    public void replaceBytesAfterSplit(long streamOffset, ByteString replacement) {
        splitReplacementsByOffset.put(streamStartOffset + streamOffset, replacement);
    }
}
