package io.leasefs.metadata.raft.storage;

import io.leasefs.protocol.Crc32c;
import io.leasefs.protocol.io.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** Small files that start with the CRC32C of their payload. */
public final class ChecksummedFiles {
    private static final int MAX_CHECKSUMMED_FILE_BYTES = 1 << 16;

    private ChecksummedFiles() {}

    /** Replaces {@code file} with the CRC32C of {@code payload}, followed by {@code payload}. */
    public static void writeChecksummedFile(Path file, byte[] payload) throws IOException {
        DurableFiles.replaceFile(file, addChecksum(payload));
    }

    static byte[] addChecksum(byte[] payload) {
        ByteBuffer content = ByteBuffer.allocate(Integer.BYTES + payload.length);
        content.putInt(Crc32c.computeChecksum(ByteBuffer.wrap(payload))).put(payload);
        return content.array();
    }

    static byte[] readChecksummedFile(Path file) throws IOException {
        long sizeBytes = Files.size(file);
        if (sizeBytes <= Integer.BYTES || sizeBytes > MAX_CHECKSUMMED_FILE_BYTES) {
            throw new DamagedStateException("%s has an invalid size of %d bytes".formatted(file, sizeBytes));
        }
        byte[] content = Files.readAllBytes(file);
        ByteBuffer buffer = ByteBuffer.wrap(content);
        if (buffer.getInt() != Crc32c.computeChecksum(buffer)) {
            throw new DamagedStateException("%s fails its checksum".formatted(file));
        }
        return Arrays.copyOfRange(content, Integer.BYTES, content.length);
    }
}
