package io.leasefs.recorder;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpoolDirectoryTest {
    @Test
    void doesNotReportFullDiskIfStatvfsFails(@TempDir Path parent) throws IOException {
        try (SpoolDirectory directory = SpoolDirectory.openDirectory(parent.resolve("spool"))) {
            assertThat(directory.getUsableBytes()).isLessThan(Long.MAX_VALUE);

            Files.move(directory.getPath(), parent.resolve("renamed"));

            assertThat(directory.getUsableBytes()).isEqualTo(Long.MAX_VALUE);
        }
    }
}
