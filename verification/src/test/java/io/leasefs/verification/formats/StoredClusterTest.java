package io.leasefs.verification.formats;

import static io.leasefs.verification.formats.StoredCluster.getContent;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import io.leasefs.cli.cluster.LocalCluster;
import io.leasefs.cli.cluster.LocalNode;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.protocol.error.PermissionDeniedException;
import io.leasefs.protocol.security.Token;
import io.leasefs.verification.acceptance.TestCluster;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Starts real servers on the directories that each release wrote. See docs/design/formats/compatibility.md. */
class StoredClusterTest {
    private static final String RELEASE_PROPERTY = "leasefs.freeze";
    private static final Path ARCHIVE_DIRECTORY = Path.of("src/test/resources/stored-clusters");
    private static final List<String> TREE_NAMES = List.of("image", "log");

    @TempDir
    private Path directory;

    static List<Path> listArchives() throws IOException {
        try (Stream<Path> archives = Files.list(ARCHIVE_DIRECTORY)) {
            return archives.sorted().toList();
        }
    }

    @ParameterizedTest
    @MethodSource("listArchives")
    void opensEveryByteAndAcceptsChanges(Path archiveFile) throws Exception {
        try (var stored = StoredCluster.extractArchive(archiveFile, directory)) {
            TestCluster cluster = stored.cluster();
            startAndVerifyCluster(stored);
            verifyReaderToken(stored);

            for (String name : TREE_NAMES) {
                cluster.client().restorePath("/" + name + "/deleted");
                assertThat(cluster.verifyFile("/" + name + "/deleted/file", getContent("/file")))
                        .isEqualTo(400);
                String path = StoredCluster.OPEN_FILE_DIRECTORY + name;
                long length = cluster.client().getStatus(path).length();
                try (OutputStream output = cluster.client().appendFile(path)) {
                    output.write(getContent(path).generateBytes(length, 100_000));
                }
                assertThat(cluster.verifyFile(path, getContent(path))).isEqualTo(length + 100_000);
            }
            List<String> expectedLines = stored.verifyAndDescribeState();
            LocalCluster.killNodes(cluster.nodes().getNodes());
            cluster.nodes().start();

            assertThat(stored.verifyAndDescribeState()).isEqualTo(expectedLines);
        }
    }

    @ParameterizedTest
    @MethodSource("listArchives")
    void restoresBackup(Path archiveFile) throws Exception {
        try (var stored = StoredCluster.extractArchive(archiveFile, directory)) {
            LocalNode server = stored.cluster().nodes().getMetadataServers().getFirst();
            MoreFiles.deleteRecursively(server.getDataDirectory());

            stored.cluster()
                    .commands()
                    .runCommand(
                            "admin", "restore", stored.getBackupFile().toString(), "--config=" + server.getConfigFile())
                    .assertSuccess();

            startAndVerifyCluster(stored);
            stored.cluster().commands().runCommand("admin", "token", "resume").assertSuccess();
            verifyReaderToken(stored);
        }
    }

    @Test
    @EnabledIfSystemProperty(named = RELEASE_PROPERTY, matches = ".+")
    void freezesNewRelease(@TempDir Path clusterDirectory) throws Exception {
        Path archiveFile = ARCHIVE_DIRECTORY.resolve(System.getProperty(RELEASE_PROPERTY) + ".zip");
        assertThat(archiveFile).doesNotExist();

        StoredClusterWriter.writeArchive(clusterDirectory, archiveFile);

        opensEveryByteAndAcceptsChanges(archiveFile);
    }

    private static void startAndVerifyCluster(StoredCluster stored) throws Exception {
        TestCluster cluster = stored.cluster();
        cluster.nodes().start();
        for (String name : TREE_NAMES) {
            cluster.client().recoverLease(StoredCluster.OPEN_FILE_DIRECTORY + name);
        }

        assertThat(stored.verifyAndDescribeState()).isEqualTo(Files.readAllLines(stored.getDescriptionFile()));
        cluster.waitUntilFullyReplicated();
    }

    private static void verifyReaderToken(StoredCluster stored) throws IOException {
        try (LeaseFsClient reader = stored.cluster().client().withToken(Token.readFile(stored.getReaderTokenFile()))) {
            assertThat(reader.getStatus("/image/empty").length()).isZero();
            assertThatThrownBy(() -> reader.getStatus("/log/empty")).isInstanceOf(PermissionDeniedException.class);
            assertThatThrownBy(() -> reader.deletePath("/image/empty", false))
                    .isInstanceOf(PermissionDeniedException.class);
        }
    }
}
