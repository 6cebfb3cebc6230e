package io.leasefs.media.parser;

import com.google.protobuf.ByteString;
import io.leasefs.media.codec.KeyFrameType;
import io.leasefs.media.scan.Problem;
import java.nio.ByteBuffer;

/**
 * Reads a stream of elements that each have a header with their size. A size never causes an allocation: a body is skipped, or
 * collected as it arrives. It also tracks whether the first file can start with the stream's own header.
 */
public abstract class ElementParser implements ContainerParser {
    /** Bounds the bytes that stay unflushed because of a corrupt element size. */
    protected static final long MAX_UNCONFIRMED_BYTES = 256 << 20;

    /** After an interruption, a file starts without video once this many units have had none. */
    private static final int MAX_UNIT_COUNT_WITHOUT_VIDEO = 256;

    protected final ParserListener listener;

    private final int maxUnitCountBeforeVideo;
    private final ByteString.Output collectedBytes = ByteString.newOutput();
    private long offset;
    private long elementEndOffset;
    private long collectionStartOffset;
    private long collectionEndOffset;

    /** The offset of the stream's own header, or -1 once a video frame or an interruption has followed it. */
    private long ownHeaderOffset = -1;

    private int unitCountWithoutVideo;
    private boolean isMissingHeaderReported;

    /** Players reject a file without a video frame, so the first boundary waits {@code maxUnitCountBeforeVideo} units for one. */
    protected ElementParser(ParserListener listener, int maxUnitCountBeforeVideo) {
        this.listener = listener;
        this.maxUnitCountBeforeVideo = maxUnitCountBeforeVideo;
    }

    @Override
    public void startParsing(long startOffset, boolean isStreamStart) {
        moveTo(startOffset);
        ownHeaderOffset = isStreamStart ? startOffset : -1;
    }

    @Override
    public void resumeAtBoundary(long boundary, long streamStartOffset) {
        moveTo(boundary);
        ownHeaderOffset = -1;
    }

    @Override
    public final boolean parseBytes(ByteBuffer bytes) {
        while (bytes.hasRemaining()) {
            if (!isInsideElement()) {
                Match match = parseHeader(bytes.slice());
                if (match != Match.YES) {
                    return match != Match.NO;
                }
            }
            consumeElement(bytes);
            if (!isInsideElement()) {
                ByteString element = collectedBytes.toByteString();
                collectedBytes.reset();
                endElement(element);
            }
        }
        return true;
    }

    /** Validates the header at the start of {@code bytes}, and calls {@link #readElement} if the result is {@link Match#YES}. */
    protected abstract Match parseHeader(ByteBuffer bytes);

    protected abstract void endElement(ByteString collectedPart);

    /** Skips {@code elementBytes}, and collects up to {@code collectedByteCount} of them from {@code collectionIndex} on. */
    protected final void readElement(long elementBytes, long collectionIndex, long collectedByteCount) {
        elementEndOffset = offset + elementBytes;
        collectionStartOffset = offset + collectionIndex;
        collectionEndOffset = collectionStartOffset + collectedByteCount;
    }

    protected final long getOffset() {
        return offset;
    }

    protected final boolean isInsideElement() {
        return offset < elementEndOffset;
    }

    /** Returns whether the stream's own header is followed by no frame at which a file could end. */
    protected final boolean isBeforeFirstFrame() {
        return ownHeaderOffset >= 0;
    }

    /** Reports a key frame of the primary track. A file starts at it with {@code header}, or with the stream's own header. */
    protected final void addKeyFrame(long trackId, KeyFrameType type, long frameOffset, ByteString header) {
        long startOffset = isBeforeFirstFrame() ? ownHeaderOffset : frameOffset;
        if (!header.isEmpty()) {
            listener.addKeyFrame(new KeyFrame(
                    trackId,
                    type,
                    startOffset,
                    KeyFrame.createEntryPoint(
                            startOffset,
                            isBeforeFirstFrame() ? ByteString.EMPTY : header,
                            getStreamStartOffset(),
                            false)));
        }
        endVideoUnit();
    }

    protected final void endVideoUnit() {
        ownHeaderOffset = -1;
        unitCountWithoutVideo = 0;
    }

    /** Counts a unit without a frame of the primary track, and returns whether it must count as a key frame because that track is silent. */
    protected final boolean addUnitWithoutVideo() {
        unitCountWithoutVideo = Math.min(unitCountWithoutVideo + 1, MAX_UNIT_COUNT_WITHOUT_VIDEO);
        return isBeforeFirstFrame()
                ? unitCountWithoutVideo >= maxUnitCountBeforeVideo
                : unitCountWithoutVideo == MAX_UNIT_COUNT_WITHOUT_VIDEO && listener.isAwaitingKeyFrame();
    }

    protected final void reportMissingHeader(long unitOffset, String message) {
        if (!isMissingHeaderReported) {
            isMissingHeaderReported = true;
            listener.addProblem(new Problem(Problem.Kind.MISSING_HEADER, unitOffset, message));
        }
    }

    private void moveTo(long nextOffset) {
        offset = nextOffset;
        elementEndOffset = nextOffset;
        collectedBytes.reset();
    }

    private void consumeElement(ByteBuffer bytes) {
        int byteCount = (int) Math.min(bytes.remaining(), elementEndOffset - offset);
        long copyOffset = Math.max(offset, collectionStartOffset);
        long copyBytes = Math.min(offset + byteCount, collectionEndOffset) - copyOffset;
        if (copyBytes > 0) {
            byte[] copy = new byte[(int) copyBytes];
            bytes.get(bytes.position() + (int) (copyOffset - offset), copy);
            collectedBytes.write(copy, 0, copy.length);
        }
        bytes.position(bytes.position() + byteCount);
        offset += byteCount;
    }
}
