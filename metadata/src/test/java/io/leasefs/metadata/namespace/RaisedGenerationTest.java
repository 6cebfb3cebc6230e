package io.leasefs.metadata.namespace;

import static io.leasefs.metadata.namespace.StateDriver.createSeal;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.metadata.wire.Edit;
import io.leasefs.metadata.wire.FinishRecovery;
import io.leasefs.protocol.wire.CreateFile;
import io.leasefs.protocol.wire.EditRequest;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What the edits of a restore change in open files, also after the image has been loaded again. */
class RaisedGenerationTest {
    private StateDriver driver;

    @BeforeEach
    void createDriver() throws IOException {
        driver = new StateDriver();
    }

    @Test
    void salvagesOnlyFilesThatWereOpenAtTheRaise() throws IOException {
        driver.createFile("/open", 1);
        assertThat(createRecoveringFile("/recovering").isSalvaging()).isFalse();

        driver.applyEdit(Edit.newBuilder().setRaiseGeneration(2));
        driver.reloadState();
        driver.openSession();

        assertThat(driver.getFile("/open").isSalvaging()).isTrue();
        assertThat(driver.getFile("/recovering").isSalvaging()).isTrue();
        assertThat(createRecoveringFile("/new").isSalvaging()).isFalse();
    }

    @Test
    void keepsUnpublishedFileIfItsDirectoryNameIsTaken() throws IOException {
        driver.setFormatVersion(LogFormat.VERSION_9);
        driver.createFile("/unpublished-1", 0);
        long fileId = driver.applyRequest(EditRequest.newBuilder()
                        .setCreate(CreateFile.newBuilder().setPath("/upload").setPublishOnClose(true)))
                .getEditResult()
                .getLease()
                .getLease()
                .getFileId();

        driver.applyEdit(Edit.newBuilder().setRaiseGeneration(1));

        assertThat(driver.getFile("/unpublished-1-2/" + fileId).id()).isEqualTo(fileId);
    }

    /** A restore by release 0.3.0 logged these edits. */
    @Test
    void chunksThatAVersion7RecoverySealedKeepTheirOwnVersions() throws IOException {
        driver.setFormatVersion(LogFormat.VERSION_7);
        driver.createFile("/open", 3);
        driver.applyEdit(Edit.newBuilder().setRaiseGeneration(1));
        FileInode file = driver.getFile("/open");

        driver.applyEdit(Edit.newBuilder()
                .setFinishRecovery(FinishRecovery.newBuilder()
                        .setFileId(file.id())
                        .setEpoch(file.epoch())
                        .setLength(30)
                        .addSeals(createSeal(0, 0, 10))
                        .addSeals(createSeal(1, 10, 20))
                        .addSeals(createSeal(2, 20, 30))
                        .putAllVersionsByChunkIndex(Map.of(0, 1L, 1, file.epoch() - 1, 2, 1L))));
        driver.reloadState();

        SealedExtents extents = driver.getFile("/open").extents();
        assertThat(extents.getVersion(1)).isEqualTo(file.epoch() - 1);
        assertThat(extents.getVersion(2)).isOne();
        assertThat(extents.getUniformVersion()).isZero();
    }

    private FileInode createRecoveringFile(String path) throws IOException {
        driver.createFile(path, 1);
        driver.applyRequest(EditRequest.newBuilder().setRecoverPath(path));
        return driver.getFile(path);
    }
}
