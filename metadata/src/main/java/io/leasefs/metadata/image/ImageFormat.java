package io.leasefs.metadata.image;

import com.google.common.primitives.Longs;
import io.leasefs.metadata.wire.ImageHeader;
import io.leasefs.protocol.Crc32c;
import java.nio.ByteBuffer;

/**
 * The framing of an image: {@code u64 MAGIC, u32 VERSION}, then blocks of {@code u32 length, u32 checksum, bytes}.
 * The bytes are an {@code ImageBlock}, and an empty block ends the image. Integers are big-endian.
 */
final class ImageFormat {
    /** "LFSIMAGE" in ASCII. */
    static final long MAGIC = 0x4C46_5349_4D41_4745L;

    static final int VERSION = 5;

    /** The version of a state whose log has had only entries of the previous version. */
    static final int PREVIOUS_VERSION = 4;

    /** Above the largest record: a file with the most chunks, or a session with the most recorded responses. */
    static final int MAX_BLOCK_BYTES = 512 << 20;

    private ImageFormat() {}

    static int getVersion(ImageHeader header) {
        return header.getIsLogFormatCurrent() ? VERSION : PREVIOUS_VERSION;
    }

    /** Covers the block's position too, so that a missing, repeated or moved block is detected. */
    static int computeChecksum(long blockIndex, byte[] buffer, int length) {
        return Crc32c.computeChecksum(
                ByteBuffer.wrap(Longs.toByteArray(blockIndex)), ByteBuffer.wrap(buffer, 0, length));
    }
}
