package io.leasefs.chunkserver.store.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.chunkserver.disk.LocalDisk;
import io.leasefs.chunkserver.volume.ReplicaStores;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.disk.DiskFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator's files in the subdirectory {@code log} of a data directory stay as they are. */
final class ForeignFilesTest {
    @ParameterizedTest
    @ValueSource(strings = {"log", "log/smartd.log", "log/spare", "log/replicas/notes.txt"})
    void formatTakesNoOtherFileForALog(String path, @TempDir Path directory) throws IOException {
        Files.createDirectories(directory.resolve(path).getParent());
        Files.createFile(directory.resolve(path));
        var disk = new LocalDisk(directory);

        ReplicaStores.formatStore(disk);

        assertThat(MigratingStore.hasLog(disk)).isFalse();
        assertThat(directory.resolve(path)).exists();
    }

    @Test
    void migrationDeletesOnlyTheFilesOfTheLog() throws IOException {
        var fixture = new MigrationFixture(1, 4, null);
        Disk disk = fixture.disk.mountDisk();
        disk.createDirectory("log/replicas/7");
        disk.syncDirectory("log/replicas");
        List<String> foreignPaths = List.of("log/1.segment.txt", "log/replicas/7/notes.txt", "log/smartd.log");
        for (String path : foreignPaths) {
            try (DiskFile file = disk.createFile(path)) {
                file.sync();
            }
            disk.syncDirectory(path.substring(0, path.lastIndexOf('/')));
        }

        for (int startCount = 0; startCount < 2; startCount++) {
            fixture.restartAndVerify();
            MigrationFixture.waitForMigration(fixture.stores, Duration.ofMinutes(5));
        }

        assertThat(fixture.listPaths("log/"))
                .containsAll(foreignPaths)
                .contains("log/migrated")
                .hasSize(foreignPaths.size() + 1);
    }
}
