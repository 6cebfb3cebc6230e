package io.leasefs.chunkserver.store.log;

import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.disk.DiskFile;
import io.leasefs.protocol.disk.DiskFullException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A file of zeros that becomes the next segment when another program has filled the disk. Overwriting it needs no
 * space, so fences and deletions are still logged. Methods block.
 */
record SpareSegment(Disk disk, long segmentBytes) {
    private static final String NAME = "spare";
    private static final String PATH = Addresses.DIRECTORY + "/" + NAME;
    private static final String TEMPORARY_PATH = PATH + ".temporary";
    private static final int MAX_SPARE_BYTES = 4 << 20;

    /**
     * Returns whether the spare file has become the segment of {@code address}, and has only zeros from there on.
     *
     * @param names the listing of the log's directory
     */
    static boolean canContinueAt(Disk disk, List<String> names, long address) {
        long position = Addresses.getPosition(address);
        if (position == 0 || names.contains(NAME)) {
            return false;
        }
        try (DiskFile file = disk.openFile(Addresses.getSegmentPath(Addresses.getSegment(address)))) {
            if (file.getSize() <= position || file.getSize() > MAX_SPARE_BYTES) {
                return false;
            }
            ByteBuffer unusedBytes = ByteBuffer.allocate((int) (file.getSize() - position));
            file.readBytes(unusedBytes, position);
            return unusedBytes.flip().equals(ByteBuffer.allocate(unusedBytes.capacity()));
        } catch (IOException _) {
            return false;
        }
    }

    /** Creates the file, unless it exists or the disk is full. */
    void createIfPossible() throws IOException {
        try {
            if (!exists()) {
                createSpare();
            }
        } catch (DiskFullException _) {
            // The log creates it after its next write fails and space has returned.
        }
    }

    /** Creates or replaces the file. Success shows that the disk has space. */
    void createSpare() throws IOException {
        try (DiskFile file = disk.createFile(TEMPORARY_PATH)) {
            file.appendDurably(0, ByteBuffer.allocate((int) Math.min(segmentBytes, MAX_SPARE_BYTES)));
        }
        disk.renameFile(TEMPORARY_PATH, PATH);
    }

    /** Renames the file to {@code segmentPath} and opens it, or returns null if there is none. */
    @Nullable
    DiskFile takeSpare(String segmentPath) throws IOException {
        if (!exists()) {
            return null;
        }
        disk.renameFile(PATH, segmentPath);
        return disk.openFile(segmentPath);
    }

    /** Does not list the directory, which has over 20,000 names on a full disk. A file that cannot be opened is replaced. */
    private boolean exists() {
        try {
            disk.openFile(PATH).close();
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
