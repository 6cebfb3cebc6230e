package io.leasefs.ingest.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A start deletes each spool that has no index, so it must take no other directory for one. */
final class SpoolNamesTest {
    @Test
    void listsOnlyDirectoriesThatTheServerHasNamed(@TempDir Path directory) throws IOException {
        for (String name : List.of("spool-0123456789abcdef", "spool-0123456789abcdef.old", "spool-backup")) {
            Files.createDirectory(directory.resolve(name));
        }

        assertThat(IngestNode.listSpoolNames(directory)).containsExactly("0123456789abcdef");
    }
}
