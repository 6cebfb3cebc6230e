package io.leasefs.metadata.raft.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ObsoleteFileTest {
    enum LinkTime {
        NEVER,
        BEFORE_OPEN,
        AFTER_OPEN
    }

    @ParameterizedTest
    @CsvSource({"true, NEVER, 4", "true, BEFORE_OPEN, 20", "true, AFTER_OPEN, 20", "false, NEVER, 20"})
    void shrinksOnlyAFileThatHasNoNameLeft(
            boolean isDeleted, LinkTime linkTime, long expectedMebibytes, @TempDir Path directory) throws IOException {
        Path path = directory.resolve("image");
        Files.write(path, new byte[20 << 20]);
        if (linkTime == LinkTime.BEFORE_OPEN) {
            Files.createLink(directory.resolve("copy"), path);
        }
        try (var obsoleteFile = new ObsoleteFile(path)) {
            if (linkTime == LinkTime.AFTER_OPEN) {
                Files.createLink(directory.resolve("copy"), path);
            }
            if (isDeleted) {
                Files.delete(path);
            }
            obsoleteFile.freeBlocks(() -> false);
            assertThat(obsoleteFile.getSizeBytes()).isEqualTo(expectedMebibytes << 20);
        }
    }

    @Test
    void keepsADeletedFileThatIsStillBeingCopied(@TempDir Path directory) throws IOException {
        Path path = Files.write(directory.resolve("image"), new byte[20 << 20]);
        try (var obsoleteFile = new ObsoleteFile(path);
                var reader = new RandomAccessFile(path.toFile(), "r")) {
            Files.delete(path);

            obsoleteFile.freeBlocks(() -> false);

            assertThat(reader.length()).isEqualTo(20 << 20);
        }
    }
}
