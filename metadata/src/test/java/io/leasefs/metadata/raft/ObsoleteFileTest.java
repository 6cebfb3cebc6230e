package io.leasefs.metadata.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ObsoleteFileTest {
    @ParameterizedTest
    @CsvSource({"true, false, 4", "true, true, 20", "false, false, 20"})
    void shrinksOnlyAFileThatHasNoNameLeft(
            boolean isDeleted, boolean hasOtherLink, long expectedMebibytes, @TempDir Path directory)
            throws IOException {
        Path path = directory.resolve("image");
        try (var file = new RandomAccessFile(path.toFile(), "rw")) {
            file.setLength(20 << 20);
            if (hasOtherLink) {
                Files.createLink(directory.resolve("copy"), path);
            }
            try (var obsoleteFile = new ObsoleteFile(path)) {
                if (isDeleted) {
                    Files.delete(path);
                }
                obsoleteFile.freeBlocks(() -> false);
            }
            assertThat(file.length()).isEqualTo(expectedMebibytes << 20);
        }
    }
}
