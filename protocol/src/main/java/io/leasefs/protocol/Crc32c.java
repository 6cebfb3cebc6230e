package io.leasefs.protocol;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** The checksum of all wire and stored formats. */
public final class Crc32c {
    private Crc32c() {}

    /** Returns the CRC32C of the remaining bytes of all {@code parts}, and leaves their positions unchanged. */
    public static int computeChecksum(ByteBuffer... parts) {
        var checksum = new CRC32C();
        for (ByteBuffer part : parts) {
            int position = part.position();
            checksum.update(part);
            part.position(position);
        }
        return (int) checksum.getValue();
    }
}
