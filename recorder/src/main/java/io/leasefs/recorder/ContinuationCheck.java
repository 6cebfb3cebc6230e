package io.leasefs.recorder;

import io.leasefs.media.ContainerFormat;
import io.leasefs.media.EntryPoint;
import io.leasefs.recorder.wire.SegmentRecord;
import io.leasefs.recorder.wire.SpoolPosition;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the input after a restart continues a restored stream, continues it after a gap, or is another stream. The
 * body of a fragment or block can have any bytes, so the decision waits for the next headers. It changes nothing in the spool.
 */
final class ContinuationCheck {
    /**
     * @param nextStart the start of the next segment, or null if the input continues the restored one. Its header is empty if
     *     it starts another stream.
     */
    record Decision(@Nullable SpoolPosition nextStart) {
        static final Decision CONTINUATION = new Decision(null);

        static Decision createNewStream(long offset) {
            return new Decision(SpoolPosition.newBuilder().setOffset(offset).build());
        }
    }

    /** The parsers take a larger fragment or cluster for damage. */
    private static final long MAX_UNDECIDED_BYTES = 256 << 20;

    /** Text that contradicts the stored sizes can be part of a frame after a gap, so it waits this long for other bytes. */
    private static final long TEXT_TIMEOUT_MILLIS = 2000;

    /** Compressed frames contain shorter text by chance. */
    private static final int MIN_SIGNIFICANT_TEXT_BYTES = 256;

    private static final int TEXT_READ_BYTES = 4096;
    private static final String TEXT_CONTROL_CHARACTERS = "\b\t\n\f\r\033";

    private final SpoolLog log;
    private final long restartOffset;
    private final long startMillis;
    private final SpoolPosition searchStart;
    private final boolean followsGap;

    /** Parses the input as if no byte were missing. */
    private final SegmentScanner verifier;

    /** Parses the input from its first fragment or cluster on. */
    private final SegmentScanner searcher;

    private long textEndOffset;
    private boolean hasLineBreak;

    /**
     * @param segment the restored segment, with its last entry point as the checkpoint
     * @param restartPosition the end of the restored input, and the header of its stream
     */
    ContinuationCheck(SpoolLog log, SegmentRecord segment, SpoolPosition restartPosition, long nowMillis)
            throws IOException {
        this.log = log;
        restartOffset = restartPosition.getOffset();
        startMillis = nowMillis;
        textEndOffset = restartOffset;
        followsGap = segment.getFollowsGap();
        searchStart = followsGap ? segment.getCheckpoint() : restartPosition;
        searcher = new SegmentScanner(segment.toBuilder()
                .setCheckpoint(searchStart)
                .setFollowsGap(true)
                .build());
        verifier = new SegmentScanner(segment);
        while (verifier.scanStoredBytes(log, restartOffset)) {
            verifier.drainEntryPoints();
        }
        verifier.startVerification();
    }

    /** Returns the end of the examined input. */
    long getOffset() {
        return verifier.getOffset();
    }

    /**
     * Examines the new input, and returns null if the decision needs more. An exception loses no state.
     *
     * @param isSpoolFull whether more input can arrive only after a decision
     */
    @Nullable
    Decision examineInput(long nowMillis, boolean isSpoolFull, boolean hasInputEnded) throws IOException {
        scanText();
        List<EntryPoint> entryPoints = List.of();
        for (boolean hasScanned = true; hasScanned && entryPoints.isEmpty(); ) {
            boolean hasVerifierScanned = verifier.scanStoredBytes(log);
            hasScanned = searcher.scanStoredBytes(log) || hasVerifierScanned;
            entryPoints = searcher.drainEntryPoints();
        }
        EntryPoint entryPoint = entryPoints.isEmpty() ? null : entryPoints.getFirst();
        boolean isStreamStart = entryPoint != null && entryPoint.isStreamStart();
        boolean isRefuted = followsGap || verifier.isRefuted();
        long endOffset = log.getEndOffset();
        boolean isFinal = isSpoolFull || hasInputEnded || endOffset - restartOffset > MAX_UNDECIDED_BYTES;
        if (hasLineBreak && textEndOffset >= (entryPoint == null ? endOffset : entryPoint.offset())) {
            boolean isSignificant = textEndOffset - restartOffset >= MIN_SIGNIFICANT_TEXT_BYTES;
            boolean fitsStoredSizes =
                    !isRefuted && (isStreamStart ? hasStreamStartAtBoundary() : verifier.getBoundary() == endOffset);
            if (fitsStoredSizes && (!isSignificant || isStreamStart || hasInputEnded)) {
                return Decision.CONTINUATION;
            }
            if (entryPoint == null && !isFinal) {
                // A stream can pause at any offset, so the timeout alone proves nothing.
                return !followsGap && verifier.isRefuted() && nowMillis - startMillis >= TEXT_TIMEOUT_MILLIS
                        ? Decision.createNewStream(restartOffset)
                        : null;
            }
            if (isStreamStart || (entryPoint == null && (hasInputEnded || isSignificant))) {
                return Decision.createNewStream(restartOffset);
            }
        }
        if (!isRefuted
                && (verifier.isConfirmed()
                        || isStreamStart
                        || verifier.getBoundary() == endOffset
                        || (entryPoint == null && isFinal))) {
            return Decision.CONTINUATION;
        }
        if (entryPoint != null) {
            return new Decision(SegmentScanner.convertToPosition(entryPoint));
        }
        if (!isFinal) {
            return null;
        }
        return searcher.getFormat() == ContainerFormat.UNSTRUCTURED
                ? Decision.createNewStream(restartOffset)
                : new Decision(
                        searcher.createPosition(hasInputEnded ? endOffset : searcher.getBoundary(), searchStart));
    }

    /** Returns whether {@code verifier} has found the start of another stream directly after a complete fragment or cluster. */
    private boolean hasStreamStartAtBoundary() {
        return verifier.drainEntryPoints().stream()
                .filter(EntryPoint::isStreamStart)
                .limit(1)
                .anyMatch(start -> start.offset() > restartOffset && start.previousEndOffset() == start.offset());
    }

    /** Advances {@code textEndOffset} to the first byte that text lacks, or to the end of the log. */
    private void scanText() throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(TEXT_READ_BYTES);
        while (textEndOffset < log.getEndOffset()) {
            log.readStoredBytes(
                    textEndOffset,
                    bytes.clear().limit(Math.clamp(log.getEndOffset() - textEndOffset, 0, TEXT_READ_BYTES)));
            for (bytes.flip(); bytes.hasRemaining(); textEndOffset++) {
                int value = Byte.toUnsignedInt(bytes.get());
                if (value < ' ' && TEXT_CONTROL_CHARACTERS.indexOf(value) < 0) {
                    return;
                }
                hasLineBreak |= value == '\n';
            }
        }
    }
}
