package io.leasefs.metadata.recovery;

import static io.leasefs.metadata.namespace.StateDriver.createSeal;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.namespace.StateDriver;
import io.leasefs.metadata.wire.Edit;
import io.leasefs.metadata.wire.FinishRecovery;
import io.leasefs.protocol.wire.EditRequest;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RestoredChunksTest {
    @Test
    void onlyFilesThatWereOpenAtTheRaiseCountAsRestored() throws IOException {
        var driver = new StateDriver();
        driver.createFile("/open", 1);
        assertThat(createRecoveringFile(driver, "/recovering").isRestored()).isFalse();

        driver.applyEdit(Edit.newBuilder().setRaiseGeneration(2));
        driver.reloadState();
        driver.openSession();

        assertThat(driver.getFile("/open").isRestored()).isTrue();
        assertThat(driver.getFile("/recovering").isRestored()).isTrue();
        assertThat(createRecoveringFile(driver, "/new").isRestored()).isFalse();
    }

    @Test
    void recoveredChunksKeepTheirOwnVersions() throws IOException {
        var driver = new StateDriver();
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

        assertThat(driver.getFile("/open").extents().getVersion(1)).isEqualTo(file.epoch() - 1);
        assertThat(driver.getFile("/open").extents().getVersion(2)).isOne();
        assertThat(driver.getFile("/open").extents().getUniformVersion()).isZero();
    }

    private static FileInode createRecoveringFile(StateDriver driver, String path) throws IOException {
        driver.createFile(path, 1);
        driver.applyRequest(EditRequest.newBuilder().setRecoverPath(path));
        return driver.getFile(path);
    }
}
