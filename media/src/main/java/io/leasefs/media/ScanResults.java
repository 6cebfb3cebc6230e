package io.leasefs.media;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** Collects a parser's boundaries, and passes its entry points to the listener. */
final class ScanResults {
    /** A key frame that is not at a boundary becomes an entry point after this many in a row were skipped. */
    private static final int MAX_SKIPPED_KEY_FRAME_COUNT = 4;

    private static final int MAX_UNCONFIRMED_KEY_FRAME_COUNT = 256;

    private final @Nullable SplitListener listener;

    /** The key frames after the boundary that become entry points unless the next packet of another stream refutes them. */
    private final ArrayDeque<EntryPoint> unconfirmedKeyFrames = new ArrayDeque<>();

    private final @Nullable LegacyOverlapFinder overlapFinder;
    private long boundary;
    private long lastStreamStartOffset;
    private int skippedKeyFrameCount;
    private long lastKeyFrameOffset = -1;
    private long frameCount;
    private long minRequiredSplitOffset = Long.MAX_VALUE;

    ScanResults(@Nullable SplitListener listener) {
        this.listener = listener;
        this.overlapFinder = listener != null && listener.allowsOverlap() ? new LegacyOverlapFinder(listener) : null;
    }

    /** Without a listener, a parser need not keep headers or find key frames. */
    boolean hasListener() {
        return listener != null;
    }

    /** Returns the size above which a header is skipped instead of parsed. A gateway scans thousands of streams. */
    int getMaxHeaderBytes() {
        return hasListener() ? 8 << 20 : 1 << 20;
    }

    long getBoundary() {
        return boundary;
    }

    void addBoundary(long offset) {
        while (!unconfirmedKeyFrames.isEmpty()
                && unconfirmedKeyFrames.getFirst().offset() <= offset) {
            addEntryPoint(unconfirmedKeyFrames.removeFirst());
        }
        long nextBoundary = Math.max(boundary, offset);
        if (overlapFinder != null) {
            overlapFinder.reportEntryPoints(boundary, nextBoundary);
        }
        boundary = nextBoundary;
    }

    /** See {@link SplitListener#isVerifying}. */
    boolean isVerifying() {
        return listener != null && listener.isVerifying();
    }

    boolean allowsOverlap() {
        return overlapFinder != null;
    }

    /** See {@link LegacyOverlapFinder#addFrame}. */
    @CanIgnoreReturnValue
    boolean addVideoFrame(long offset, long presentationTime) {
        if (overlapFinder == null) {
            return false;
        }
        boolean endsOverlap = overlapFinder.addFrame(offset, presentationTime);
        overlapFinder.reportEntryPoints(boundary, boundary);
        return endsOverlap;
    }

    /** Precedes {@link #addKeyFrame} if the last video frame is a key frame that later frames may bypass with their references. */
    void expectOverlap(long offset, int recoveryFrameCount) {
        if (overlapFinder != null) {
            overlapFinder.addKeyFrame(offset, recoveryFrameCount);
        }
    }

    void predictLeadingFrames() {
        if (overlapFinder != null) {
            overlapFinder.predictLeadingFrames();
        }
    }

    /** See {@link LegacyOverlapFinder#dropKeyFrames}. */
    void dropKeyFrames() {
        if (overlapFinder != null) {
            overlapFinder.dropKeyFrames();
        }
    }

    void addWarning(SplitListener.Warning warning, long offset) {
        if (listener != null) {
            listener.addWarning(warning, offset);
        }
    }

    long getLastStreamStartOffset() {
        return lastStreamStartOffset;
    }

    long getLastKeyFrameOffset() {
        return lastKeyFrameOffset;
    }

    long getFrameCount() {
        return frameCount;
    }

    void addFrame() {
        frameCount++;
    }

    void addKeyFrame(long offset, ByteString header) {
        addKeyFrame(offset, header, false);
    }

    /** @param mayBecomeBoundary whether a key frame after the boundary only awaits the next packets of other streams */
    void addKeyFrame(long offset, ByteString header, boolean mayBecomeBoundary) {
        lastKeyFrameOffset = offset;
        var entryPoint = new EntryPoint(offset, header, false);
        if (offset == boundary || (offset > boundary && skippedKeyFrameCount >= MAX_SKIPPED_KEY_FRAME_COUNT)) {
            unconfirmedKeyFrames.clear();
            addEntryPoint(entryPoint);
        } else if (offset > boundary
                && mayBecomeBoundary
                && unconfirmedKeyFrames.size() < MAX_UNCONFIRMED_KEY_FRAME_COUNT) {
            unconfirmedKeyFrames.add(entryPoint);
        } else if (offset > boundary) {
            skippedKeyFrameCount++;
        }
    }

    /** Another stream has a partial frame at all offsets from {@code firstOffset} on. */
    void refuteKeyFrames(long firstOffset) {
        while (!unconfirmedKeyFrames.isEmpty() && unconfirmedKeyFrames.getLast().offset() >= firstOffset) {
            unconfirmedKeyFrames.removeLast();
            skippedKeyFrameCount++;
        }
    }

    /** The boundary may have passed {@code offset} by a part of the signature. */
    void addStreamStart(long offset, long previousEndOffset) {
        dropKeyFrames();
        minRequiredSplitOffset = Long.MAX_VALUE;
        if (listener != null && offset > lastStreamStartOffset) {
            listener.addEntryPoint(new EntryPoint(offset, ByteString.EMPTY, true, previousEndOffset, null));
        }
        lastStreamStartOffset = offset;
        addBoundary(offset);
    }

    void replaceBytes(long offset, ByteString replacement) {
        if (listener != null) {
            listener.replaceBytes(offset, replacement);
        }
    }

    void replaceBytesAfterSplit(long offset, ByteString replacement) {
        if (listener != null) {
            listener.replaceBytesAfterSplit(offset, replacement);
        }
    }

    void addMediaElement(long offset, int idBytes) {
        if (listener != null) {
            listener.addMediaElement(offset, idBytes);
        }
    }

    void addInvalidElement() {
        if (listener != null) {
            listener.addInvalidElement();
        }
    }

    /** See {@link SplitListener#requireSplit}. */
    void addRequiredEntryPoint(EntryPoint entryPoint) {
        if (listener != null) {
            listener.requireSplit(entryPoint.offset());
            addEntryPoint(entryPoint);
        }
    }

    /** Requires a split at the first entry point at or after {@code offset}. */
    void requireSplitFrom(long offset) {
        minRequiredSplitOffset = Math.min(minRequiredSplitOffset, offset);
    }

    void addEntryPoint(EntryPoint entryPoint) {
        if (listener != null && entryPoint.offset() >= boundary) {
            if (entryPoint.offset() >= minRequiredSplitOffset) {
                minRequiredSplitOffset = Long.MAX_VALUE;
                listener.requireSplit(entryPoint.offset());
            }
            if (overlapFinder == null) {
                listener.addEntryPoint(entryPoint);
            } else {
                overlapFinder.addEntryPoint(entryPoint);
                overlapFinder.reportEntryPoints(boundary, entryPoint.getFlushOffset());
            }
            boundary = entryPoint.getFlushOffset();
            skippedKeyFrameCount = 0;
        }
    }
}
