package io.leasefs.metadata.image;

import com.google.common.primitives.Longs;
import io.leasefs.metadata.namespace.LogFormat;
import io.leasefs.metadata.wire.ImageHeader;
import io.leasefs.protocol.Crc32c;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The framing of an image: {@code u64 MAGIC, u32 VERSION}, then blocks of {@code u32 length, u32 checksum, bytes}.
 * The bytes are an {@code ImageBlock}, and an empty block ends the image. Integers are big-endian.
 */
final class ImageFormat {
    /** "LFSIMAGE" in ASCII. */
    static final long MAGIC = 0x4C46_5349_4D41_4745L;

    /** An image's version is one above the highest version of the entries that it covers. */
    static final List<Integer> READABLE_VERSIONS =
            LogFormat.READABLE_VERSIONS.stream().map(version -> version + 1).toList();

    static final int OLDEST_VERSION = LogFormat.VERSION_3 + 1;

    /** Above the largest record: a file with the most chunks, or a session with the most recorded responses. */
    static final int MAX_BLOCK_BYTES = 512 << 20;

    private ImageFormat() {}

    static int getVersion(ImageHeader header) {
        return LogFormat.getVersion(header) + 1;
    }

    /** Covers the block's position too, so that a missing, repeated or moved block is detected. */
    static int computeChecksum(long blockIndex, byte[] buffer, int length) {
        return Crc32c.computeChecksum(
                ByteBuffer.wrap(Longs.toByteArray(blockIndex)), ByteBuffer.wrap(buffer, 0, length));
    }
}
