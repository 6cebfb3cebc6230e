package io.leasefs.chunkserver.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalDiskSpaceTest {
    @Test
    void fullDiskNeedsNoLookupOfItsMountPoint(@TempDir Path directory) throws IOException {
        var fullDirectory = new File(directory.toString()) {
            @Override
            public long getUsableSpace() {
                return 0;
            }
        };

        assertThat(new LocalDisk(directory.resolve("unlisted")).getAvailableBytes(fullDirectory))
                .isZero();
    }

    @Test
    void failedMeasurementIsNotReportedAsFullDisk(@TempDir Path directory) throws IOException {
        Path rootDirectory = Files.createDirectory(directory.resolve("disk"));
        var disk = new LocalDisk(rootDirectory);
        assertThat(disk.getAvailableBytes()).isBetween(1L, disk.getCapacityBytes());

        Files.delete(rootDirectory);

        assertThatThrownBy(disk::getAvailableBytes).isInstanceOf(IOException.class);
        assertThatThrownBy(disk::getCapacityBytes).isInstanceOf(IOException.class);
    }
}
