package io.leasefs.metadata.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.metadata.namespace.LogFormat;
import io.leasefs.metadata.namespace.Namespace;
import io.leasefs.metadata.namespace.StateDriver;
import io.leasefs.protocol.wire.EditRequest;
import io.leasefs.protocol.wire.MakeDirectory;
import io.leasefs.protocol.wire.Rename;
import io.leasefs.protocol.wire.RetentionPolicy;
import io.leasefs.protocol.wire.SetRetention;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RetentionScannerTest {
    private static final int FILE_COUNT = 200;

    /** Each rename moves the files 2,001 levels deeper, which only version 8 permits so often. */
    @ParameterizedTest
    @CsvSource({"0, 200", "50, 3"})
    void expiresFewerFilesPerEditTheDeeperTheyAre(int renameCount, int expectedMaxBatchSize) throws IOException {
        var driver = new StateDriver(LogFormat.VERSION_8);
        for (int index = 0; index < FILE_COUNT; index++) {
            driver.closeFile(driver.createFile("/0/" + index, 0), 0);
        }
        String chain = "/d".repeat(2000);
        for (int index = 1; index <= renameCount; index++) {
            driver.applyRequest(EditRequest.newBuilder()
                    .setMakeDirectory(MakeDirectory.newBuilder()
                            .setPath("/" + index + chain)
                            .setCreateParents(true)));
            driver.applyRequest(EditRequest.newBuilder()
                    .setRename(Rename.newBuilder()
                            .setSourcePath("/" + (index - 1))
                            .setTargetPath("/" + index + chain + "/a")));
        }
        driver.applyRequest(EditRequest.newBuilder()
                .setSetRetention(SetRetention.newBuilder()
                        .setPath("/")
                        .setPolicy(RetentionPolicy.newBuilder().setPeriodMillis(1000))));
        Namespace namespace = driver.getState().getNamespace();
        var scanner = new RetentionScanner(namespace);

        List<Long> fileIds = new ArrayList<>();
        int maxBatchSize = 0;
        for (int callIndex = 0; callIndex < 1000 && fileIds.size() < FILE_COUNT; callIndex++) {
            try (var budget = new ExpiryBudget(namespace, 1_000_000, Long.MAX_VALUE)) {
                List<Long> batch = scanner.findExpiredFiles(1_000_000, budget);
                maxBatchSize = Math.max(maxBatchSize, batch.size());
                fileIds.addAll(batch);
            }
        }

        assertThat(fileIds).hasSize(FILE_COUNT).doesNotHaveDuplicates();
        assertThat(maxBatchSize).isEqualTo(expectedMaxBatchSize);
    }
}
