package io.leasefs.chunkserver.volume;

import com.google.common.util.concurrent.Uninterruptibles;
import io.leasefs.chunkserver.disk.LocalDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Finds a hung data directory before a thread without a timeout uses it. */
public final class DirectoryProbe {
    /** A data directory has not answered within {@link VolumeSet#START_TIMEOUT}. */
    public static final class SilentDirectoryException extends IOException {
        SilentDirectoryException(Path directory) {
            super("data directory %s has not answered for %d s"
                    .formatted(directory, VolumeSet.START_TIMEOUT.toSeconds()));
        }
    }

    private DirectoryProbe() {}

    /** Reads the state of each directory. An error counts as an answer. Blocks. */
    public static void checkDirectories(List<Path> directories) throws SilentDirectoryException {
        for (Path directory : directories) {
            Thread probe = Thread.ofPlatform().name("disk-probe").daemon().start(() -> readState(directory));
            Uninterruptibles.joinUninterruptibly(probe, VolumeSet.START_TIMEOUT);
            if (probe.isAlive()) {
                throw new SilentDirectoryException(directory);
            }
        }
    }

    private static void readState(Path directory) {
        try {
            StateFile.readState(new LocalDisk(directory));
        } catch (IOException _) {
            // The caller meets the same error.
        }
    }
}
