package io.leasefs.metadata.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.protocol.wire.CreateFile;
import io.leasefs.protocol.wire.EditRequest;
import io.leasefs.protocol.wire.ListRefusedCreations;
import io.leasefs.protocol.wire.RefusedCreationPage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RefusedCreationsTest {
    private static final long JOB_ID = 7;

    private final StateDriver driver = new StateDriver(LogFormat.VERSION_7);

    RefusedCreationsTest() throws IOException {}

    @Test
    void recordsFromVersion8AndUntilThePathHasAnotherFile() throws IOException {
        createTwice("/job/old.ts");
        driver.setFormatVersion(LogFormat.VERSION_8);
        for (String path : List.of("/job/0.ts", "/job/video/0.ts", "/job0/0.ts", "/job.ts")) {
            createTwice(path);
        }
        driver.reloadState();
        assertThat(listPaths("/job")).containsExactly("/job/0.ts", "/job/video/0.ts");

        driver.applyRequest(EditRequest.newBuilder()
                .setCreate(CreateFile.newBuilder().setPath("/job/0.ts").setOverwrite(true)));

        assertThat(listPaths("/job")).containsExactly("/job/video/0.ts");
    }

    @Test
    void dropsTheOldestRecordsBeyondItsLimit() throws IOException {
        driver.setFormatVersion(LogFormat.VERSION_8);
        String directory = ("/" + "d".repeat(250)).repeat(15);
        for (int index = 9999; index >= 7000; index--) {
            createTwice(directory + "/" + index);
        }
        driver.reloadState();

        assertThat(listPaths("/"))
                .hasSizeBetween(2000, 2200)
                .doesNotHaveDuplicates()
                .startsWith(directory + "/7000");
    }

    private void createTwice(String path) throws IOException {
        driver.createFile(path, 0);
        assertThat(driver.applyRequest(EditRequest.newBuilder()
                                .setCreate(
                                        CreateFile.newBuilder().setJobId(JOB_ID).setPath(path)))
                        .hasFailure())
                .isTrue();
    }

    private List<String> listPaths(String directoryPath) throws IOException {
        var paths = new ArrayList<String>();
        ListRefusedCreations.Builder request =
                ListRefusedCreations.newBuilder().setJobId(JOB_ID).setDirectoryPath(directoryPath);
        do {
            RefusedCreationPage page =
                    driver.getState().getNamespace().getRefusedCreations().listPaths(request.build());
            paths.addAll(page.getPathsList());
            request.setStartAfterPath(page.getNextStartAfterPath());
        } while (!request.getStartAfterPath().isEmpty());
        return paths;
    }
}
