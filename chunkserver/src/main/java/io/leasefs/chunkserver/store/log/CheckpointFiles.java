package io.leasefs.chunkserver.store.log;

import io.leasefs.chunkserver.wire.Checkpoint;
import io.leasefs.protocol.Crc32c;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the catalog as {@code u32 checksum, Checkpoint}. It is the inventory of a whole disk, so there are two
 * copies, and one damaged block loses nothing. Methods block.
 */
final class CheckpointFiles {
    static final int FORMAT_VERSION = 1;
    static final int COPY_COUNT = 2;

    private static final Logger LOG = LoggerFactory.getLogger(CheckpointFiles.class);
    private static final String TEMPORARY_PATH = Addresses.DIRECTORY + "/checkpoint.temporary";
    private static final int MAX_FILE_BYTES = 1 << 30;

    private CheckpointFiles() {}

    static void writeCheckpoint(Disk disk, Checkpoint checkpoint) throws IOException {
        ByteBuffer content = ByteBuffer.wrap(checkpoint.toByteArray());
        ByteBuffer checksum = ByteBuffer.allocate(Integer.BYTES).putInt(0, Crc32c.computeChecksum(content));
        for (int copyIndex = 0; copyIndex < COPY_COUNT; copyIndex++) {
            try (DiskFile file = disk.createFile(TEMPORARY_PATH)) {
                file.appendDurably(0, checksum.duplicate(), content.duplicate());
            }
            disk.renameFile(TEMPORARY_PATH, getPath(copyIndex));
            disk.syncDirectory(Addresses.DIRECTORY);
        }
    }

    /** Returns the intact copies, of which there is at least one. */
    static List<Checkpoint> readCheckpoints(Disk disk) throws IOException {
        List<Checkpoint> checkpoints = new ArrayList<>();
        for (int copyIndex = 0; copyIndex < COPY_COUNT; copyIndex++) {
            try (DiskFile file = disk.openFile(getPath(copyIndex))) {
                checkpoints.add(readCheckpoint(file));
            } catch (IOException error) {
                LOG.warn("Cannot read {} on disk {}: {}", getPath(copyIndex), disk.getName(), error.toString());
            }
        }
        if (checkpoints.isEmpty()) {
            throw new IOException("disk " + disk.getName() + " has no intact checkpoint");
        }
        for (Checkpoint checkpoint : checkpoints) {
            if (checkpoint.getFormatVersion() != FORMAT_VERSION) {
                throw new IOException("the checkpoint on disk %s has format version %d, expected %d"
                        .formatted(disk.getName(), checkpoint.getFormatVersion(), FORMAT_VERSION));
            }
        }
        return checkpoints;
    }

    private static Checkpoint readCheckpoint(DiskFile file) throws IOException {
        long sizeBytes = file.getSize();
        if (sizeBytes <= Integer.BYTES || sizeBytes > MAX_FILE_BYTES) {
            throw new IOException("the file has the invalid size " + sizeBytes);
        }
        ByteBuffer bytes = ByteBuffer.allocate((int) sizeBytes);
        file.readBytes(bytes, 0);
        if (bytes.clear().getInt() != Crc32c.computeChecksum(bytes)) {
            throw new IOException("the file fails its CRC32C");
        }
        return Checkpoint.parseFrom(bytes);
    }

    private static String getPath(int copyIndex) {
        return Addresses.DIRECTORY + "/checkpoint." + copyIndex;
    }
}
