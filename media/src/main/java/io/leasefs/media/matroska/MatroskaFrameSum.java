package io.leasefs.media.matroska;

import io.leasefs.media.splice.FrameSum;
import java.nio.ByteBuffer;

/** Covers the tracks 1 and 2 of a range that starts at an element. */
public final class MatroskaFrameSum extends FrameSum {
    private static final byte FIRST_TRACK_NUMBER = (byte) 0x81;
    private static final int BLOCK_HEADER_BYTES = 1 + MatroskaParser.BLOCK_FIELD_BYTES;

    private long remainingBodyBytes;
    private boolean isInFrame;
    private boolean isInAudioFrame;

    @Override
    public void addBytes(ByteBuffer bytes) {
        do {
            int byteCount = (int) Math.min(remainingBodyBytes, bytes.remaining());
            if (isInFrame) {
                addPayload(bytes.slice(bytes.position(), byteCount));
            } else if (isInAudioFrame) {
                getAudioFrame().putBytes(bytes.slice(bytes.position(), byteCount));
            }
            bytes.position(bytes.position() + byteCount);
            remainingBodyBytes -= byteCount;
        } while (remainingBodyBytes == 0 && tryStartElement(bytes));
    }

    private boolean tryStartElement(ByteBuffer bytes) {
        Element element = Element.parseHeader(bytes, bytes.position());
        if (element == null) {
            return false;
        }
        int id = element.id();
        int bodyIndex = bytes.position() + element.headerBytes();
        boolean isBlock =
                (id == Element.SIMPLE_BLOCK || id == Element.BLOCK) && element.bodyBytes() >= BLOCK_HEADER_BYTES;
        if (isBlock && bytes.limit() - bodyIndex < BLOCK_HEADER_BYTES) {
            return false;
        }
        // The bytes after an invalid element may be frames, so they count as one.
        boolean isContainer = id == Element.SEGMENT || id == Element.CLUSTER || id == Element.BLOCK_GROUP;
        boolean isInvalid = id == 0 || (!isContainer && element.bodyBytes() < 0);
        int blockHeaderBytes = isBlock ? BLOCK_HEADER_BYTES : 0;
        isInFrame = isInvalid || (isBlock && bytes.get(bodyIndex) == FIRST_TRACK_NUMBER);
        isInAudioFrame = isBlock && bytes.get(bodyIndex) == FIRST_TRACK_NUMBER + 1;
        var unused = finishAudioFrame();
        remainingBodyBytes = isInvalid ? Long.MAX_VALUE : isContainer ? 0 : element.bodyBytes() - blockHeaderBytes;
        bytes.position(bodyIndex + blockHeaderBytes);
        if (isInFrame) {
            startFrame();
        }
        return true;
    }
}
