package io.leasefs.metadata.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.leasefs.metadata.wire.Edit;
import io.leasefs.metadata.wire.InodeIds;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.wire.CreateFile;
import io.leasefs.protocol.wire.Delete;
import io.leasefs.protocol.wire.DeleteObject;
import io.leasefs.protocol.wire.EditRequest;
import io.leasefs.protocol.wire.MakeDirectory;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.ObjectCreation;
import io.leasefs.protocol.wire.ObjectEdit;
import io.leasefs.protocol.wire.Rename;
import io.leasefs.protocol.wire.RetentionPolicy;
import io.leasefs.protocol.wire.SetRetention;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The directories that an expiry or an S3 deletion removes without having been asked to. */
class DirectoryRemovalTest {
    /** The allocated bytes measure an edit's work independently of the machine's speed. */
    private static final long MAX_ALLOCATED_BYTES_PER_DIRECTORY = 4096;

    private final StateDriver driver = new StateDriver(LogFormat.VERSION_8);

    DirectoryRemovalTest() throws IOException {}

    @ParameterizedTest
    @ValueSource(ints = {LogFormat.VERSION_8, LogFormat.VERSION_9})
    void deletesDeepKeyWithLinearWork(int version) throws IOException {
        driver.setFormatVersion(version);
        makeDirectory("/bucket");
        for (int depth : List.of(2, 2030)) {
            String path = "/bucket" + "/a".repeat(depth) + "/x";
            putObject(path);
            long startBytes = getAllocatedBytes();
            editObject(path, ObjectEdit.newBuilder().setDeleteObject(DeleteObject.getDefaultInstance()));
            // The first deletion loads the classes.
            assertThat(depth == 2 ? 0 : (getAllocatedBytes() - startBytes) / depth)
                    .isLessThan(MAX_ALLOCATED_BYTES_PER_DIRECTORY);
        }
        assertThat(listExistingPaths("/bucket", "/bucket/a")).containsExactly("/bucket");
    }

    @ParameterizedTest
    @ValueSource(ints = {LogFormat.VERSION_8, LogFormat.VERSION_9})
    void expiresFileBelowNestedDatesWithLinearWork(int version) throws IOException {
        String chain = "/2027-01".repeat(250);
        int renameCount = 20;
        long fileId = createFile("/0/2027-01/file");
        for (int index = 1; index <= renameCount; index++) {
            String placeholderPath = "/" + index + chain + "/placeholder";
            createFile(placeholderPath);
            applyRequest(EditRequest.newBuilder()
                    .setDelete(Delete.newBuilder().setPath(placeholderPath).setPermanent(true)));
            applyRequest(EditRequest.newBuilder()
                    .setRename(Rename.newBuilder()
                            .setSourcePath("/" + (index - 1) + "/2027-01")
                            .setTargetPath("/" + index + chain + "/2027-01")));
        }
        driver.setFormatVersion(version);
        expireFiles(createFile("/warm-up/2027-01/file"));

        long startBytes = getAllocatedBytes();
        expireFiles(fileId);

        assertThat((getAllocatedBytes() - startBytes) / (250L * renameCount))
                .isLessThan(MAX_ALLOCATED_BYTES_PER_DIRECTORY);
        assertThat(listExistingPaths("/20", "/20/2027-01")).containsExactly("/20");
    }

    /** Version 8 matched the pattern against a description of the path, which omits the ancestors beyond the length limit. */
    @Test
    void replaysExpiryOfVersion8BeyondThePathLimit() throws IOException {
        long firstFileId = createFile("/a/2027/01/file");
        long secondFileId = createFile("/b/2027/01/file");
        String parentPath = ("/" + "d".repeat(254)).repeat(16);
        makeDirectory(parentPath);
        Namespace namespace = driver.getState().getNamespace();
        long firstDirectoryId = namespace.getInode(firstFileId).parentId();
        long secondDirectoryId = namespace.getInode(secondFileId).parentId();
        // The paths of the directories named 2027 get 4,096 and 4,097 characters.
        for (String name : List.of("a".repeat(10), "b".repeat(11))) {
            applyRequest(EditRequest.newBuilder()
                    .setRename(Rename.newBuilder()
                            .setSourcePath("/" + name.charAt(0))
                            .setTargetPath(parentPath + "/" + name)));
        }

        expireFiles(firstFileId, secondFileId);

        assertThat(namespace.findInode(firstDirectoryId)).isNull();
        assertThat(namespace.findInode(secondDirectoryId)).isNotNull();
    }

    @Test
    void expiryKeepsBucketsAndRequestedDirectories() throws IOException {
        driver.setFormatVersion(LogFormat.VERSION_9);
        makeDirectory("/camera/2027-01-08");
        editObject("/camera/2027-01-09", ObjectEdit.newBuilder().setPutDirectory(true));
        String[] paths = {"/logs-2027-01", "/camera/2027-01-08", "/camera/2027-01-09", "/camera/2027-01-10"};
        var fileIds = new Long[paths.length];
        for (int index = 0; index < paths.length; index++) {
            fileIds[index] = createFile(paths[index] + "/file");
        }
        driver.reloadState();

        expireFiles(fileIds);

        assertThat(listExistingPaths(paths))
                .containsExactly("/logs-2027-01", "/camera/2027-01-08", "/camera/2027-01-09");
    }

    @Test
    void deletionOfDirectoryKeyKeepsRequestedSubdirectories() throws IOException {
        driver.setFormatVersion(LogFormat.VERSION_9);
        makeDirectory("/bucket");
        for (String path : List.of("/bucket/a", "/bucket/a/c/d")) {
            editObject(path, ObjectEdit.newBuilder().setPutDirectory(true));
        }

        editObject("/bucket/a", ObjectEdit.newBuilder().setDeleteDirectory(true));
        assertThat(listExistingPaths("/bucket/a/c/d")).isNotEmpty();

        editObject("/bucket/a/c/d", ObjectEdit.newBuilder().setDeleteDirectory(true));
        assertThat(listExistingPaths("/bucket", "/bucket/a")).containsExactly("/bucket");
    }

    @Test
    void deletionOfDirectoryKeyRemovesEmptyImplicitSubdirectories() throws IOException {
        driver.setFormatVersion(LogFormat.VERSION_9);
        makeDirectory("/bucket/a");
        putObject("/bucket/a/b/c/x");
        applyRequest(EditRequest.newBuilder().setDelete(Delete.newBuilder().setPath("/bucket/a/b/c/x")));

        editObject("/bucket/a", ObjectEdit.newBuilder().setDeleteDirectory(true));

        assertThat(listExistingPaths("/bucket", "/bucket/a")).containsExactly("/bucket");
    }

    private static long getAllocatedBytes() {
        return ((ThreadMXBean) ManagementFactory.getThreadMXBean()).getCurrentThreadAllocatedBytes();
    }

    private List<String> listExistingPaths(String... paths) throws IOException {
        var existingPaths = new ArrayList<String>();
        for (String path : paths) {
            if (driver.getState().getNamespace().findPath(FilePath.parse(path)) != null) {
                existingPaths.add(path);
            }
        }
        return existingPaths;
    }

    private void expireFiles(Long... fileIds) throws IOException {
        // Each entry advances the expiry clock by 100 ms.
        for (int index = 0; index < 11; index++) {
            applyRequest(EditRequest.newBuilder()
                    .setSetRetention(SetRetention.newBuilder()
                            .setPath("/")
                            .setPolicy(RetentionPolicy.newBuilder().setPeriodMillis(1000))));
        }
        driver.applyEdit(Edit.newBuilder().setExpireFiles(InodeIds.newBuilder().addAllIds(List.of(fileIds))));
    }

    private long createFile(String path) throws IOException {
        var lease = driver.createFile(path, 0);
        driver.closeFile(lease, 0);
        return lease.getFileId();
    }

    private void putObject(String path) throws IOException {
        MetadataResponse response = applyRequest(EditRequest.newBuilder()
                .setCreate(CreateFile.newBuilder()
                        .setPath(path)
                        .setCreateParents(true)
                        .setPublishOnClose(true)
                        .setObject(ObjectCreation.getDefaultInstance())));
        driver.closeFile(response.getEditResult().getLease().getLease(), 0);
    }

    private void editObject(String path, ObjectEdit.Builder edit) throws IOException {
        applyRequest(EditRequest.newBuilder().setObject(edit.setPath(path)));
    }

    private void makeDirectory(String path) throws IOException {
        applyRequest(EditRequest.newBuilder()
                .setMakeDirectory(MakeDirectory.newBuilder().setPath(path).setCreateParents(true)));
    }

    private MetadataResponse applyRequest(EditRequest.Builder request) throws IOException {
        MetadataResponse response = driver.applyRequest(request);
        assertThat(response.getFailure().getMessage()).isEmpty();
        return response;
    }
}
