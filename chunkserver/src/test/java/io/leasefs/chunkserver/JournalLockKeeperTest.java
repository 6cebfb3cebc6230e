package io.leasefs.chunkserver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leasefs.chunkserver.disk.DirectoryLock;
import io.leasefs.chunkserver.disk.LocalDisk;
import io.leasefs.chunkserver.store.journal.DirectoryMarker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class JournalLockKeeperTest {
    @Test
    void holdsLockOnlyWhileDeviceIsMounted(@TempDir Path parent) throws IOException {
        Path mountPoint = Files.createDirectory(parent.resolve("journal"));
        Path device = parent.resolve("device");
        var disk = new LocalDisk(mountPoint);
        var keeper = new JournalLockKeeper(disk);
        disk.lockDirectory();
        keeper.updateLock();
        assertLocked(mountPoint);
        DirectoryMarker.createMarker(disk);
        keeper.updateLock();

        Files.move(mountPoint, device);
        Files.createDirectory(mountPoint);
        keeper.updateLock();
        keeper.updateLock();

        new DirectoryLock(device).close();
        assertThat(mountPoint).isEmptyDirectory();

        Files.delete(mountPoint);
        Files.move(device, mountPoint);
        keeper.updateLock();

        assertLocked(mountPoint);
        disk.unlockDirectory();
    }

    private static void assertLocked(Path directory) {
        assertThatThrownBy(() -> new DirectoryLock(directory)).isInstanceOf(DirectoryLock.HeldException.class);
    }
}
