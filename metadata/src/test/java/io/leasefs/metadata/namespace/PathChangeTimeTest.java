package io.leasefs.metadata.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.metadata.wire.Edit;
import io.leasefs.protocol.wire.Delete;
import io.leasefs.protocol.wire.EditRequest;
import io.leasefs.protocol.wire.Rename;
import io.leasefs.protocol.wire.RestoreEntry;
import io.leasefs.protocol.wire.SetModificationTime;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** The driver gives each entry its log index as its time. */
class PathChangeTimeTest {
    private final StateDriver driver = new StateDriver(LogFormat.VERSION_4);

    PathChangeTimeTest() throws IOException {}

    @Test
    void isUnknownForFileThatWasNamedBeforeVersion7() throws IOException {
        driver.createFile("/a/file", 0);
        driver.setFormatVersion(LogFormat.VERSION_7);
        assertThat(getChangeTime("/a/file")).isZero();

        renamePath("/a", "/b");
        assertChangedByLastEdit("/b/file");
    }

    @Test
    void followsEveryEditThatCanChangeThePathsFileOrDate() throws IOException {
        driver.setFormatVersion(LogFormat.VERSION_7);
        driver.createFile("/a/old", 0);
        assertChangedByLastEdit("/a/old");
        renamePath("/a/old", "/a/file");
        assertChangedByLastEdit("/a/file");
        renamePath("/a", "/b");
        assertChangedByLastEdit("/b/file");
        driver.applyRequest(EditRequest.newBuilder()
                .setSetModificationTime(SetModificationTime.newBuilder().setPath("/b/file")));
        assertChangedByLastEdit("/b/file");
        driver.applyRequest(EditRequest.newBuilder()
                .setDelete(Delete.newBuilder().setPath("/b").setRecursive(true)));
        driver.applyRequest(EditRequest.newBuilder()
                .setRestore(RestoreEntry.newBuilder().setPath("/b").setTargetPath("/b")));
        assertChangedByLastEdit("/b/file");
        driver.applyEdit(Edit.newBuilder().setRaiseGeneration(1));
        assertChangedByLastEdit("/b/file");
    }

    @Test
    void ignoresSiblings() throws IOException {
        driver.setFormatVersion(LogFormat.VERSION_7);
        driver.createFile("/a/file", 0);
        long changeTime = getChangeTime("/a/file");

        driver.createFile("/a/sibling", 0);
        renamePath("/a/sibling", "/sibling");

        assertThat(getChangeTime("/a/file")).isEqualTo(changeTime);
    }

    private void assertChangedByLastEdit(String path) throws IOException {
        driver.reloadState();
        assertThat(getChangeTime(path)).isEqualTo(driver.getState().getAppliedIndex());
    }

    private long getChangeTime(String path) throws IOException {
        return driver.getState().getNamespace().getPathChangeTimeMillis(driver.getFile(path));
    }

    private void renamePath(String sourcePath, String targetPath) throws IOException {
        driver.applyRequest(EditRequest.newBuilder()
                .setRename(Rename.newBuilder().setSourcePath(sourcePath).setTargetPath(targetPath)));
    }
}
