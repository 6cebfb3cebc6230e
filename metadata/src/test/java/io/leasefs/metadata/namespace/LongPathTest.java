package io.leasefs.metadata.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.wire.EditRequest;
import io.leasefs.protocol.wire.MakeDirectory;
import io.leasefs.protocol.wire.Rename;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class LongPathTest {
    @Test
    void describesPathThatRenamesHaveLengthenedInBoundedLength() throws IOException {
        var driver = new StateDriver();
        long fileId = driver.createFile("/0/file", 0).getFileId();
        String chain = ("/" + "d".repeat(250)).repeat(15);
        for (int index = 1; index <= 100; index++) {
            driver.applyRequest(EditRequest.newBuilder()
                    .setMakeDirectory(MakeDirectory.newBuilder()
                            .setPath("/" + index + chain)
                            .setCreateParents(true)));
            driver.applyRequest(EditRequest.newBuilder()
                    .setRename(Rename.newBuilder()
                            .setSourcePath("/" + (index - 1))
                            .setTargetPath("/" + index + chain + "/a")));
        }
        Namespace namespace = driver.getState().getNamespace();

        assertThat(namespace.describeInode(namespace.getInode(fileId)))
                .hasSizeBetween(FilePath.MAX_PATH_BYTES + 1, FilePath.MAX_PATH_BYTES + 3 * FilePath.MAX_NAME_BYTES)
                .startsWith("/100" + chain + "/a/")
                .endsWith("/.../file");
    }
}
