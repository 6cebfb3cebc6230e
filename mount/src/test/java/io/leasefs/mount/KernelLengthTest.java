package io.leasefs.mount;

import static io.leasefs.mount.fuse.FuseOperations.ROOT_NODE_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leasefs.client.ClientConfig;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.client.LeaseFsOutputStream;
import io.leasefs.mount.fuse.ErrnoException;
import io.leasefs.mount.fuse.FuseOperations.KernelFile;
import io.leasefs.protocol.FilePath;
import io.leasefs.testkit.embedded.EmbeddedCluster;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Checks the replies and notifications for a live file, because a test cannot suspend a reader inside the kernel. */
class KernelLengthTest {
    private static final int FLUSH_BYTES = 100;

    private final List<String> notifications = new ArrayList<>();
    private final KernelFile kernelFile = length -> notifications.add("store " + length);

    private EmbeddedCluster cluster;
    private LeaseFsClient client;
    private LeaseFsOutputStream output;
    private ClusterFileSystem fileSystem;
    private long nodeId;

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
    void getattrStoresTheLengthThatItReturns() throws IOException {
        assertThat(fileSystem.getAttributes(nodeId, kernelFile).length()).isEqualTo(200);
        assertThat(notifications).containsExactly("store 200");
    }

    @Test
    void openStoresTheLengthOfItsLookup() throws IOException {
        assertThat(lookUpLength()).isEqualTo(200);

        fileSystem.openFile(nodeId, kernelFile);

        assertThat(notifications).containsExactly("store 200");
    }

    /** The kernel's {@code filemap_splice_read} obtains a page and then reads the length, which may have grown meanwhile. */
    @Test
    void pageCacheGetsNoPageOfLiveFile() throws IOException {
        long handleId = fileSystem.openFile(nodeId, kernelFile).handleId();
        ByteBuffer page = ByteBuffer.allocate(4096);

        assertThatThrownBy(() -> fileSystem.readFile(handleId, 0, page, true))
                .isInstanceOfSatisfying(
                        ErrnoException.class,
                        error -> assertThat(error.getErrno()).isEqualTo(ErrnoException.EINVAL));

        fileSystem.readFile(handleId, 0, page, false);
        assertThat(page.position()).isEqualTo(200);
    }

    private long lookUpLength() throws IOException {
        return fileSystem.lookUpName(ROOT_NODE_ID, "live").length();
    }

    private void appendBytes() throws IOException {
        output.write(new byte[FLUSH_BYTES]);
        output.flush();
    }
}
