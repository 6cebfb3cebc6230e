package io.leasefs.recorder.spool;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpoolDirectoryTest {
    @Test
    void doesNotReportFullDiskIfStatvfsFails(@TempDir Path parent) throws IOException {
        try (SpoolDirectory directory = SpoolDirectory.openDirectory(parent.resolve("spool"))) {
            assertThat(directory.getUsableBytes()).isLessThan(Long.MAX_VALUE);

            Files.move(Path.of(directory.getLocation()), parent.resolve("renamed"));

            assertThat(directory.getUsableBytes()).isEqualTo(Long.MAX_VALUE);
        }
    }

    @Test
    void continuesDefaultSpoolWithNewestInputAlthoughAnotherWasDrainedLater(@TempDir Path parent) throws Exception {
        SpoolDirectory drained =
                SpoolDirectory.openDefaultDirectories(parent, "cluster", "/a").getFirst();
        drained.close();
        Path livePath = Files.createDirectory(Path.of(drained.getLocation().replaceAll("1$", "2")));
        List<Path> files = List.of(
                Path.of(drained.getLocation(), "data-0"),
                livePath.resolve("data-0"),
                Path.of(drained.getLocation(), "index"));
        for (int index = 0; index < files.size(); index++) {
            Files.setLastModifiedTime(Files.createFile(files.get(index)), FileTime.fromMillis(1000L * (index + 1)));
        }

        List<SpoolDirectory> directories = SpoolDirectory.openDefaultDirectories(parent, "cluster", "/a");

        for (SpoolDirectory openDirectory : directories) {
            openDirectory.close();
        }
        assertThat(directories)
                .extracting(SpoolDirectory::getLocation)
                .containsExactly(livePath.toString(), drained.getLocation());
    }
}
