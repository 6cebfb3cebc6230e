package io.leasefs.chunkserver.store.journal;

import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.disk.DiskFile;
import java.io.IOException;
import java.nio.file.NoSuchFileException;

/** The empty file that distinguishes a formatted {@code journal.directory} from the mount point of an absent device. Methods block. */
public final class DirectoryMarker {
    public static final String PATH = "formatted";

    private DirectoryMarker() {}

    /** From now on, a journal that is not in the directory counts as destroyed. */
    public static void createMarker(Disk disk) throws IOException {
        if (!disk.listDirectory("").contains(PATH)) {
            try (DiskFile file = disk.createFile(PATH)) {
                file.sync();
            }
            disk.syncDirectory("");
        }
    }

    /** Never throws {@link NoSuchFileException}, which would mean that a journal is destroyed. */
    public static void checkMarker(Disk disk) throws IOException {
        try {
            disk.openReadOnlyFile(PATH).close();
        } catch (NoSuchFileException e) {
            throw new IOException(
                    "journal directory %s is not formatted. Mount its device, or start with --format if that is new"
                            .formatted(disk.getName()),
                    e);
        }
    }
}
