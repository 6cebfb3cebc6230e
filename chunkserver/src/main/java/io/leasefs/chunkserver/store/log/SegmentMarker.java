package io.leasefs.chunkserver.store.log;

import com.google.common.primitives.Ints;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.disk.DiskFullException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Objects;

/**
 * A segment number that only rises, stored as the name of an empty file. A rename is atomic and needs no data block, so
 * a marker advances on a full disk too. Methods block. Thread-safe.
 */
final class SegmentMarker {
    /** The last segment that has had a synced batch. */
    static final String WRITTEN_SUFFIX = ".written";

    /** The last segment that may have been deleted. */
    static final String DELETED_SUFFIX = ".deleted";

    /** The last segment at whose time a full disk made the store delete a dedicated file without a record. */
    static final String UNLOGGED_SUFFIX = ".unlogged";

    private final Disk disk;
    private final String suffix;
    private int segment;

    /** {@code names} is the listing of the log's directory. */
    SegmentMarker(Disk disk, String suffix, List<String> names) {
        this.disk = disk;
        this.suffix = suffix;
        this.segment = names.stream()
                .filter(name -> name.endsWith(suffix))
                .map(name -> Ints.tryParse(name.replace(suffix, "")))
                .filter(Objects::nonNull)
                .reduce(0, Math::max);
    }

    /** Returns 0 if the marker does not exist. */
    synchronized int getSegment() {
        return segment;
    }

    /** Creates the file now, because a full disk may refuse that when the marker must advance. */
    synchronized void createIfPossible() throws IOException {
        try {
            disk.createFile(getPath(segment)).close();
        } catch (DiskFullException _) {
            // advanceTo tries again.
        }
    }

    /** Has no effect unless {@code newSegment} is higher. The change is durable after the next sync of the directory. */
    synchronized void advanceTo(int newSegment) throws IOException {
        if (newSegment <= segment) {
            return;
        }
        try {
            disk.renameFile(getPath(segment), getPath(newSegment));
        } catch (NoSuchFileException _) {
            disk.createFile(getPath(newSegment)).close();
        }
        segment = newSegment;
    }

    private String getPath(int number) {
        return Addresses.DIRECTORY + "/" + number + suffix;
    }
}
