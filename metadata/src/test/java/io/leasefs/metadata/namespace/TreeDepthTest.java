package io.leasefs.metadata.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import io.leasefs.metadata.wire.Edit;
import io.leasefs.protocol.wire.Delete;
import io.leasefs.protocol.wire.EditRequest;
import io.leasefs.protocol.wire.MakeDirectory;
import io.leasefs.protocol.wire.Rename;
import io.leasefs.protocol.wire.RestoreEntry;
import java.io.IOException;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class TreeDepthTest {
    private static final String CHAIN = "/d".repeat(2000);

    private final StateDriver driver = new StateDriver(LogFormat.VERSION_8);

    TreeDepthTest() throws IOException {}

    @Test
    void noMoveDeepensTreeBeyondTheLimit() throws IOException {
        driver.setFormatVersion(LogFormat.VERSION_9);
        nestChains(2);
        makeDirectory("/d".repeat(95));
        driver.reloadState();

        // The tree has 4,002 levels.
        assertThat(renamePath("/2", "/d".repeat(95) + "/a")).contains("4096 levels");
        deletePath("/2", false);
        assertThat(restorePath("/2", "/d".repeat(95) + "/a")).contains("4096 levels");
        assertThat(restorePath("/2", "/d".repeat(94) + "/a")).isEmpty();
    }

    @Test
    void deeperTreeOfVersion8CanBeMovedAndRestoredAtItsDepth() throws IOException {
        nestChains(3);
        driver.setFormatVersion(LogFormat.VERSION_9);

        assertThat(renamePath("/3", "/a")).isEmpty();
        deletePath("/a", false);
        assertThat(restorePath("/a", "/b")).isEmpty();
    }

    @Test
    void heightsAgreeWithTraversal() throws IOException {
        var random = new Random(1);
        for (int step = 0; step < 5000; step++) {
            String path = createPath(random);
            switch (random.nextInt(12)) {
                case 0, 1, 2, 3 -> makeDirectory(path + createPath(random));
                case 4, 5, 6 -> renamePath(path, createPath(random));
                case 7 -> deletePath(path, random.nextBoolean());
                case 8 -> restorePath(path, createPath(random));
                case 9 -> driver.createFile(path + "/file", 0);
                case 10 -> driver.applyEdit(Edit.newBuilder().setReclaimInodeCount(3));
                default -> {
                    if (step % 20 == 0) {
                        driver.reloadState();
                    }
                }
            }
            assertHeights(driver.getState().getNamespace().getDirectory(Inode.ROOT_ID));
        }
    }

    /** Returns the height of {@code directory}. */
    private int assertHeights(DirectoryInode directory) {
        Namespace namespace = driver.getState().getNamespace();
        int height = 1
                + Streams.stream(directory.iterateChildIdsAfter(""))
                        .mapToInt(
                                id -> namespace.getInode(id) instanceof DirectoryInode child ? assertHeights(child) : 0)
                        .max()
                        .orElse(0);
        assertThat(namespace.getHeights().getHeight(directory)).isEqualTo(height);
        return height;
    }

    private static String createPath(Random random) {
        return random.ints(1 + random.nextInt(3), 0, 3)
                .mapToObj(name -> "/" + name)
                .collect(Collectors.joining());
    }

    private void nestChains(int chainCount) throws IOException {
        for (int index = 1; index <= chainCount; index++) {
            makeDirectory("/" + index + CHAIN);
            assertThat(index == 1 ? "" : renamePath("/" + (index - 1), "/" + index + CHAIN + "/a"))
                    .isEmpty();
        }
    }

    private void makeDirectory(String path) throws IOException {
        applyRequest(EditRequest.newBuilder()
                .setMakeDirectory(MakeDirectory.newBuilder().setPath(path).setCreateParents(true)));
    }

    private void deletePath(String path, boolean isPermanent) throws IOException {
        applyRequest(EditRequest.newBuilder()
                .setDelete(Delete.newBuilder().setPath(path).setRecursive(true).setPermanent(isPermanent)));
    }

    private String renamePath(String sourcePath, String targetPath) throws IOException {
        return applyRequest(EditRequest.newBuilder()
                .setRename(Rename.newBuilder().setSourcePath(sourcePath).setTargetPath(targetPath)));
    }

    private String restorePath(String path, String targetPath) throws IOException {
        return applyRequest(EditRequest.newBuilder()
                .setRestore(RestoreEntry.newBuilder().setPath(path).setTargetPath(targetPath)));
    }

    /** Returns the message of the failure, or the empty string. */
    private String applyRequest(EditRequest.Builder request) throws IOException {
        return driver.applyRequest(request).getFailure().getMessage();
    }
}
