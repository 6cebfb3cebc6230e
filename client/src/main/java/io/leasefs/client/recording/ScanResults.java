package io.leasefs.client.recording;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/** Collects a parser's boundaries, and passes its entry points to the listener. */
final class ScanResults {
    /** A key frame that is not at a boundary becomes an entry point after this many in a row were skipped. */
    private static final int MAX_SKIPPED_KEY_FRAME_COUNT = 4;

    private final @Nullable SplitListener listener;
    private long boundary;
    private int skippedKeyFrameCount;
    private long firstKeyFrameOffset = -1;
    private long frameCount;

    ScanResults(@Nullable SplitListener listener) {
        this.listener = listener;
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
        boundary = Math.max(boundary, offset);
    }

    long getFirstKeyFrameOffset() {
        return firstKeyFrameOffset;
    }

    long getFrameCount() {
        return frameCount;
    }

    void addFrame() {
        frameCount++;
    }

    void addKeyFrame(long offset, ByteString header) {
        if (firstKeyFrameOffset < 0) {
            firstKeyFrameOffset = offset;
        }
        if (offset == boundary || (offset > boundary && ++skippedKeyFrameCount > MAX_SKIPPED_KEY_FRAME_COUNT)) {
            skippedKeyFrameCount = 0;
            addEntryPoint(new EntryPoint(offset, header, false));
        }
    }

    void addStreamStart(long offset) {
        addEntryPoint(new EntryPoint(offset, ByteString.EMPTY, true));
    }

    void replaceBytes(long offset, ByteString replacement) {
        if (listener != null) {
            listener.replaceBytes(offset, replacement);
        }
    }

    private void addEntryPoint(EntryPoint entryPoint) {
        if (listener != null && entryPoint.offset() >= boundary) {
            listener.addEntryPoint(entryPoint);
            boundary = entryPoint.offset();
        }
    }
}
