package io.leasefs.metadata.raft.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class StoredStateTest {
    @Test
    void restoreKeepsTheOperatorsFiles(@TempDir Path directory) throws IOException {
        Path backupFile = Files.createFile(
                Files.createDirectory(directory.resolve("import")).resolve("cluster.backup"));
        SnapshotMeta position = SnapshotMeta.newBuilder()
                .setLastIncludedIndex(1)
                .setLastIncludedTerm(1)
                .build();

        StoredState.createStateFromImage(directory, position, output -> output.write(1));

        assertThat(backupFile).exists();
        assertThat(directory.resolve("raft/term")).exists();
    }
}
