package io.leasefs.verification.formats;

import static io.leasefs.testkit.Conditions.waitUntil;
import static io.leasefs.verification.formats.StoredCluster.OPEN_FILE_DIRECTORY;
import static io.leasefs.verification.formats.StoredCluster.getContent;

import io.leasefs.cli.cluster.ClusterSettings;
import io.leasefs.cli.cluster.LocalCluster;
import io.leasefs.cli.cluster.LocalNode;
import io.leasefs.client.CreateOptions;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.client.LeaseFsOutputStream;
import io.leasefs.protocol.security.Permission;
import io.leasefs.protocol.wire.RetentionPolicy;
import io.leasefs.verification.acceptance.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;

/** Fills a new cluster with each kind of stored state, kills its processes, and archives its directory. */
final class StoredClusterWriter {
    private static final int CHUNK_BYTES = 64 << 10;
    private static final int FLUSH_BYTES = 1009;
    private static final CreateOptions CREATE_OPTIONS = CreateOptions.DEFAULT.withCreateParents(true);

    private final TestCluster cluster;
    private final LeaseFsClient client;

    private StoredClusterWriter(TestCluster cluster) {
        this.cluster = cluster;
        this.client = cluster.client();
    }

    static void writeArchive(Path directory, Path archiveFile) throws Exception {
        // The Raft log holds the member's address, so an archive always starts on the ports that it was written on.
        LocalCluster nodes = LocalCluster.create(
                directory,
                ClusterSettings.DEFAULT
                        .withBasePort(21_900)
                        .withMetadataServerCount(1)
                        .withChunkServerCount(3)
                        .withChunkSizeBytes(CHUNK_BYTES));
        try {
            nodes.start();
            try (var stored = StoredCluster.connectCluster(nodes)) {
                new StoredClusterWriter(stored.cluster()).writeState(stored);
                LocalCluster.killNodes(nodes.getNodes());
                PathUtils.deleteDirectory(directory.resolve("logs"));
                PathUtils.deleteDirectory(directory.resolve("run"));
                Files.delete(directory.resolve("data/metadata-1/reserve"));
                stored.writeArchive(archiveFile);
            }
        } finally {
            LocalCluster.killNodes(nodes.getNodes());
        }
    }

    private void writeState(StoredCluster stored) throws Exception {
        Files.writeString(
                stored.getReaderTokenFile(),
                client.createToken("reader", Set.of(Permission.READ), List.of("/image"))
                        .revealText());
        writeTree("image");
        forceImage();
        writeTree("log");
        cluster.waitUntilFullyReplicated();
        cluster.commands()
                .runCommand("admin", "backup", stored.getBackupFile().toString())
                .assertSuccess();
        Files.write(stored.getDescriptionFile(), stored.verifyAndDescribeState());
    }

    private void writeTree(String name) throws IOException {
        String directory = "/" + name;
        writeFile(directory + "/empty", 0);
        writeFile(directory + "/two-chunks", CHUNK_BYTES + 100);
        writeFile(directory + "/kept/Tür 門.ts", 300);
        writeFlushes(directory + "/flushed", 5).close();

        writeFile(directory + "/source/moved", 200);
        client.renamePath(directory + "/source", directory + "/target", false);

        String recoveredPath = directory + "/recovered-and-appended";
        writeFlushes(recoveredPath, 2);
        long recoveredLength = client.recoverLease(recoveredPath);
        try (LeaseFsOutputStream output = client.appendFile(recoveredPath)) {
            output.write(getContent(recoveredPath).generateBytes(recoveredLength, 500));
        }

        writeFile(directory + "/deleted/file", 400);
        client.deletePath(directory + "/deleted", true);
        writeFile(directory + "/purged", 600);
        client.deletePathPermanently(directory + "/purged", false);

        client.setRetention(
                directory,
                RetentionPolicy.newBuilder()
                        .setPeriodMillis(Duration.ofDays(30).toMillis())
                        .build());
        client.setRetention(
                directory + "/kept",
                RetentionPolicy.newBuilder().setKeepsForever(true).build());
        client.createToken(name, Set.of(Permission.WRITE), List.of(directory));
        client.createToken("revoked", Set.of(Permission.WRITE), List.of(directory));
        client.revokeToken("revoked");

        writeFlushes(OPEN_FILE_DIRECTORY + name, 3);
    }

    /** Leaves all earlier edits in an image, and all later ones in the log alone. */
    private void forceImage() throws Exception {
        LocalNode server = cluster.nodes().getMetadataServers().getFirst();
        String config = Files.readString(server.getConfigFile());
        restartServer(server, config + "image.threshold=1KiB\n");
        waitUntil("an image exists", () -> {
            client.createDirectory("/empty-directory", true);
            try (Stream<Path> images = Files.list(server.getDataDirectory().resolve("raft/images"))) {
                return images.anyMatch(image -> image.getFileName().toString().startsWith("snapshot_"));
            }
        });
        restartServer(server, config);
    }

    private void restartServer(LocalNode server, String config) throws IOException {
        server.stop();
        Files.writeString(server.getConfigFile(), config);
        cluster.nodes().startNode(server);
    }

    private void writeFile(String path, int length) throws IOException {
        cluster.writeFile(path, getContent(path), length);
    }

    private LeaseFsOutputStream writeFlushes(String path, int flushCount) throws IOException {
        LeaseFsOutputStream output = client.createFile(path, CREATE_OPTIONS);
        for (long index = 0; index < flushCount; index++) {
            output.write(getContent(path).generateBytes(index * FLUSH_BYTES, FLUSH_BYTES));
            output.flush();
        }
        return output;
    }
}
