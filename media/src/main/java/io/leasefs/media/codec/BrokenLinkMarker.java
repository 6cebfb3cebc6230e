package io.leasefs.media.codec;

import java.nio.ByteBuffer;

/**
 * Turns a clean random access picture of H.265 into a broken link access picture, in place. A decoder would otherwise order it among the
 * frames before a gap. The two differ only in the type of their NAL units.
 */
public final class BrokenLinkMarker {
    private static final byte CLEAN_ACCESS_HEADER = 21 << 1;
    private static final byte BROKEN_LINK_HEADER = 16 << 1;

    private int lastBytes = -1;

    /** Marks the next part of one frame that has start codes. */
    public void markByteStream(ByteBuffer part) {
        for (int index = 0; index < part.limit(); index++) {
            if ((lastBytes & 0xFF_FFFF) == 1) {
                markUnit(part, index);
            }
            lastBytes = lastBytes << Byte.SIZE | Byte.toUnsignedInt(part.get(index));
        }
    }

    /** Marks a frame in which each NAL unit follows its length. */
    public static void markSample(ByteBuffer sample, int lengthBytes) {
        for (long index = 0; lengthBytes > 0 && index + lengthBytes < sample.limit(); ) {
            long unitBytes = 0;
            for (int count = 0; count < lengthBytes; count++) {
                unitBytes = unitBytes << Byte.SIZE | Byte.toUnsignedInt(sample.get((int) index++));
            }
            markUnit(sample, (int) index);
            index += unitBytes;
        }
    }

    private static void markUnit(ByteBuffer bytes, int index) {
        if (bytes.get(index) == CLEAN_ACCESS_HEADER) {
            bytes.put(index, BROKEN_LINK_HEADER);
        }
    }
}
