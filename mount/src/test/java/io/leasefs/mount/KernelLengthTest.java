package io.leasefs.mount;

import static io.leasefs.mount.fuse.FuseOperations.ROOT_NODE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.client.ClientConfig;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.client.LeaseFsOutputStream;
import io.leasefs.mount.fuse.FuseOperations.KernelFile;
import io.leasefs.protocol.FilePath;
import io.leasefs.testkit.ExpectedFailure;
import io.leasefs.testkit.embedded.EmbeddedCluster;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Checks the order of the replies and notifications for a live file, because a test cannot suspend a reader inside the kernel. */
class KernelLengthTest {
    private static final int FLUSH_BYTES = 100;

    private final List<String> notifications = new ArrayList<>();
    private final KernelFile kernelFile = new KernelFile() {
        @Override
        public void dropPages() {
            notifications.add("drop");
        }

        @Override
        public void raiseLength(long length, @Nullable Byte lastByte) throws IOException {
            notifications.add("store " + length);
            if (growsDuringStore) {
                growsDuringStore = false;
                appendBytes();
                lookUpLength();
            }
        }
    };

    private EmbeddedCluster cluster;
    private LeaseFsClient client;
    private LeaseFsOutputStream output;
    private ClusterFileSystem fileSystem;
    private long nodeId;
    private boolean growsDuringStore;

    @BeforeEach
    void openLiveFileAndExtendIt() throws Exception {
        cluster = new EmbeddedCluster(false);
        client = LeaseFsClient.connect(ClientConfig.load(cluster.writeClientConfigFile()));
        fileSystem = new ClusterFileSystem(client, FilePath.ROOT, Long.MAX_VALUE, false);
        output = client.createFile("/live");
        appendBytes();
        nodeId = fileSystem.lookUpName(ROOT_NODE_ID, "live").nodeId();
        fileSystem.openFile(nodeId, kernelFile);
        notifications.clear();
        appendBytes();
    }

    @AfterEach
    void stopCluster() throws Exception {
        try (EmbeddedCluster _ = cluster;
                LeaseFsClient _ = client) {
            output.close();
        }
    }

    @Test
    void getattrDropsPaddedPageBeforeItRaisesTheLength() throws IOException {
        assertThat(fileSystem.getAttributes(nodeId, kernelFile).length()).isEqualTo(200);
        assertThat(notifications).endsWith("drop", "store 200");
    }

    @Test
    void lookupLeavesLengthOfOpenFileToTheOpen() throws IOException {
        assertThat(lookUpLength()).isEqualTo(100);

        fileSystem.openFile(nodeId, kernelFile);

        assertThat(notifications).endsWith("drop", "store 200");
        assertThat(lookUpLength()).isEqualTo(200);
    }

    @Test
    void getattrReturnsStoredLengthIfLookupFindsLongerOne() throws IOException {
        growsDuringStore = true;

        long length = fileSystem.getAttributes(nodeId, kernelFile).length();

        assertThat(notifications).contains("store " + length);
    }

    /** Performs the steps of the kernel's {@code filemap_splice_read}, with a preemption between the two. */
    @Test
    @ExpectedFailure(
            "sendfile of a live file can read zeros if it is preempted between obtaining a page and reading the length")
    void pageOfPreemptedSpliceHasNoPaddingBelowTheLength() throws IOException {
        long handleId = fileSystem.openFile(nodeId, kernelFile).handleId();
        ByteBuffer page = ByteBuffer.allocate(4096);
        fileSystem.readFile(handleId, 0, page);

        appendBytes();
        long length = fileSystem.getAttributes(nodeId, kernelFile).length();

        assertThat((long) page.position()).isGreaterThanOrEqualTo(length);
    }

    private long lookUpLength() throws IOException {
        return fileSystem.lookUpName(ROOT_NODE_ID, "live").length();
    }

    private void appendBytes() throws IOException {
        output.write(new byte[FLUSH_BYTES]);
        output.flush();
    }
}
