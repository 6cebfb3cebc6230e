package io.leasefs.recorder.spool;

import com.google.common.hash.Hashing;
import io.leasefs.recorder.wire.SpoolIndex;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;

/**
 * Stores a spool's index in two files that are overwritten in place, one after the other. So one of them is intact after
 * any crash, and a full disk does not prevent the change that frees space. docs/design/formats/spool.md has the format.
 */
final class IndexFiles {
    private static final String INDEX_NAME = "index";
    private static final String COPY_NAME = "index.copy";

    /** The value of {@code unverified_end_offset} in a version 1 index, whose data files have no checksums. */
    private static final long ALL_OFFSETS = Long.MAX_VALUE;

    private static final long MAGIC = 0x4C465353504F4F4CL;
    private static final int VERSION = 4;
    private static final List<Integer> RELEASED_VERSIONS = List.of(1, 3, VERSION);
    private static final int PREAMBLE_BYTES = Long.BYTES + 2 * Integer.BYTES;

    /** The files are this much longer than their content when they grow, as a reserve for a full disk. */
    private static final int RESERVE_BYTES = 32 << 10;

    private final SpoolStorage storage;
    private long allocatedBytes;

    /** The copy may be the only intact file, so it must not be overwritten first. */
    private boolean isIndexDamaged;

    IndexFiles(SpoolStorage storage) {
        this.storage = storage;
    }

    static boolean isIndexFile(String name) {
        return name.equals(INDEX_NAME) || name.equals(COPY_NAME);
    }

    Optional<SpoolIndex> readIndex() throws IOException {
        ByteBuffer indexBytes = storage.readFile(INDEX_NAME);
        ByteBuffer copyBytes = storage.readFile(COPY_NAME);
        allocatedBytes = Math.min(indexBytes.limit(), copyBytes.limit());
        Optional<SpoolIndex> index = parseIndex(indexBytes, INDEX_NAME);
        if (index.isPresent()) {
            return index;
        }
        index = parseIndex(copyBytes, COPY_NAME);
        isIndexDamaged = index.isPresent();
        if (index.isEmpty() && storage.listFiles().contains(INDEX_NAME)) {
            throw new IOException(storage.getLocation() + "/" + INDEX_NAME
                    + " is no spool index, or fails its CRC32C; move the spool directory away to record without it");
        }
        return index;
    }

    void writeIndex(SpoolIndex index) throws IOException {
        int contentBytes = PREAMBLE_BYTES + Integer.BYTES + index.getSerializedSize();
        ByteBuffer bytes = ByteBuffer.allocate(contentBytes)
                .putLong(MAGIC)
                .putInt(VERSION)
                .putInt(0)
                .putInt(index.getSerializedSize())
                .put(index.toByteArray())
                .flip();
        bytes.putInt(
                PREAMBLE_BYTES - Integer.BYTES,
                computeChecksum(bytes.slice(PREAMBLE_BYTES, contentBytes - PREAMBLE_BYTES)));
        if (isIndexDamaged) {
            writeDurably(INDEX_NAME, bytes);
            isIndexDamaged = false;
        }
        writeDurably(COPY_NAME, bytes);
        isIndexDamaged = true;
        writeDurably(INDEX_NAME, bytes);
        isIndexDamaged = false;
        allocatedBytes = Math.max(allocatedBytes, contentBytes);
        if (allocatedBytes - contentBytes < RESERVE_BYTES / 2) {
            tryGrowFiles(contentBytes);
        }
    }

    void deleteFiles() throws IOException {
        storage.deleteFile(COPY_NAME);
        storage.deleteFile(INDEX_NAME);
    }

    private void tryGrowFiles(int contentBytes) {
        try {
            storage.writeFile(COPY_NAME, contentBytes, ByteBuffer.allocate(RESERVE_BYTES));
            storage.writeFile(INDEX_NAME, contentBytes, ByteBuffer.allocate(RESERVE_BYTES));
            allocatedBytes = (long) contentBytes + RESERVE_BYTES;
        } catch (IOException _) {
            // The index is stored, and the next write tries again.
        }
    }

    private void writeDurably(String name, ByteBuffer bytes) throws IOException {
        storage.writeFile(name, 0, bytes);
        storage.syncFile(name);
        if (allocatedBytes == 0) {
            storage.syncDirectory();
        }
    }

    /** Returns nothing if {@code bytes} is damaged. */
    private Optional<SpoolIndex> parseIndex(ByteBuffer bytes, String name) throws IOException {
        if (bytes.limit() < PREAMBLE_BYTES + Integer.BYTES || bytes.getLong() != MAGIC) {
            return Optional.empty();
        }
        int version = bytes.getInt();
        if (!RELEASED_VERSIONS.contains(version)) {
            throw new IOException("%s/%s has format version %d, expected one of %s"
                    .formatted(storage.getLocation(), name, version, RELEASED_VERSIONS));
        }
        int checksum = bytes.getInt();
        if (version > 1) {
            long bodyBytes = Integer.toUnsignedLong(bytes.getInt(PREAMBLE_BYTES));
            bytes.limit((int) Math.min(bytes.limit(), PREAMBLE_BYTES + Integer.BYTES + bodyBytes));
        }
        if (checksum != computeChecksum(bytes.slice())) {
            return Optional.empty();
        }
        return Optional.of(
                version > 1
                        ? SpoolIndex.parseFrom(bytes.position(PREAMBLE_BYTES + Integer.BYTES))
                        : SpoolIndex.parseFrom(bytes).toBuilder()
                                .setUnverifiedEndOffset(ALL_OFFSETS)
                                .build());
    }

    private static int computeChecksum(ByteBuffer bytes) {
        return Hashing.crc32c().hashBytes(bytes).asInt();
    }
}
