package io.leasefs.chunkserver;

import io.leasefs.chunkserver.disk.DirectoryLock;
import io.leasefs.chunkserver.disk.LocalDisk;
import io.leasefs.chunkserver.store.journal.DirectoryMarker;
import io.leasefs.protocol.disk.ResourceLimitException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds the lock of {@code journal.directory} only while its file system works. The lock is an open file, which would prevent the unmount
 * of a failed device. One thread at a time uses it.
 */
final class JournalLockKeeper {
    private static final Logger LOG = LoggerFactory.getLogger(JournalLockKeeper.class);

    private final LocalDisk disk;
    private boolean wasFormatted;
    private boolean isConflictLogged;

    JournalLockKeeper(LocalDisk disk) {
        this.disk = disk;
    }

    /** Runs periodically. Blocks. */
    void updateLock() {
        try {
            disk.checkDevice(DirectoryMarker.PATH, false);
            wasFormatted = true;
            if (!disk.isLocked()) {
                disk.lockDirectory();
                isConflictLogged = false;
            }
        } catch (ResourceLimitException _) {
            // The next run decides.
        } catch (DirectoryLock.HeldException e) {
            if (!isConflictLogged) {
                isConflictLogged = true;
                LOG.error("Cannot lock journal directory {}: {}", disk.getName(), e.toString());
            }
        } catch (IOException e) {
            // A directory is locked before its first use formats it.
            if (wasFormatted || !(e instanceof NoSuchFileException)) {
                disk.unlockDirectory();
            }
        }
    }
}
