package io.leasefs.chunkserver;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leasefs.protocol.credentials.ListenerConfig;
import io.leasefs.protocol.credentials.NodeCredentials;
import io.leasefs.protocol.security.Token;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

final class ChunkServerNodeTest {
    @TempDir
    Path rootDirectory;

    @Test
    void keepsStorageIdAcrossFormatRestartAndMissingDirectory() throws IOException {
        ChunkServerConfig config = createConfig("cluster", "nested/first", "second");
        ChunkServerNode.formatStorage(config);
        long storageId = readStorageId(config);

        ChunkServerNode.formatStorage(config);
        Files.move(rootDirectory.resolve("nested"), rootDirectory.resolve("unmounted"));

        assertThat(readStorageId(config)).isNotZero().isEqualTo(storageId);
    }

    @Test
    @Timeout(120)
    void formatsOnlyTheReplacedDirectoryOfRunningServer() throws Exception {
        ChunkServerConfig config = createConfig("cluster", "first", "second", "third");
        ChunkServerNode.formatStorage(config);
        Path directory = rootDirectory.resolve("first");
        Path unmountedDirectory = rootDirectory.resolve("second");

        try (var node = startNode(config)) {
            Files.move(directory, rootDirectory.resolve("removed"));
            Files.move(unmountedDirectory, rootDirectory.resolve("unmounted"));
            Files.createDirectory(unmountedDirectory);
            waitForFailedDiskCount(node, 2);
            Map.of("first", "does not exist", "third", "is in use", "removed", "is not in data.directories")
                    .forEach((name, message) -> assertThatIOException()
                            .isThrownBy(
                                    () -> ChunkServerNode.formatReplacementDisk(config, rootDirectory.resolve(name)))
                            .withMessageContaining(message));

            ChunkServerNode.formatReplacementDisk(config, Files.createDirectory(directory));

            waitForFailedDiskCount(node, 1);
            assertThat(unmountedDirectory).isEmptyDirectory();
        }
        assertThatIOException()
                .isThrownBy(() -> ChunkServerNode.formatReplacementDisk(config, directory))
                .withMessageContaining("is already formatted");
        assertThatIOException()
                .isThrownBy(() ->
                        ChunkServerNode.formatReplacementDisk(createConfig("cluster", "second"), unmountedDirectory))
                .withMessageContaining("no other data directory");
    }

    @Test
    @Timeout(120)
    void takesBackAndLocksDirectoryThatMountsLateOrIsMountedAgain() throws Exception {
        ChunkServerConfig config = createConfig("cluster", "first", "second");
        ChunkServerNode.formatStorage(config);
        Path directory = rootDirectory.resolve("first");
        Path unmounted = Files.move(directory, rootDirectory.resolve("unmounted"));

        try (var node = startNode(config)) {
            waitForFailedDiskCount(node, 1);
            Files.move(unmounted, directory);
            waitForFailedDiskCount(node, 0);
            assertThatIOException()
                    .isThrownBy(() -> startNode(createConfig("cluster", "first")))
                    .withMessageContaining("is in use");

            // Another file system over the directory would have another lock file too.
            Files.move(Files.createFile(directory.resolve("other")), directory.resolve("lock"), ATOMIC_MOVE);
            waitForFailedDiskCount(node, 1);
            waitForFailedDiskCount(node, 0);
        }
    }

    @Test
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void startsWithoutDirectoryWhoseLockCannotBeOpened() throws Exception {
        ChunkServerConfig config = createConfig("cluster", "first", "second");
        ChunkServerNode.formatStorage(config);
        Path lockPath = rootDirectory.resolve("second/lock");
        Files.delete(lockPath);
        // Opening a FIFO for writing blocks until it has a reader.
        assertThat(new ProcessBuilder("mkfifo", lockPath.toString()).start().waitFor())
                .isZero();

        try (var node = startNode(config)) {
            int failedDiskCount = node.fetchStatistics().join().usage().getFailedDisksCount();
            try (var _ = new RandomAccessFile(lockPath.toFile(), "rw")) {
                Files.delete(lockPath);
            }
            assertThat(failedDiskCount).isOne();
            waitForFailedDiskCount(node, 0);
        }
    }

    @Test
    void refusesUnformattedDirectory() {
        assertThatIOException()
                .isThrownBy(() -> startNode(createConfig("cluster", "")))
                .withMessageContaining("is not formatted");
    }

    @Test
    void waitsForItsOnlyDisk() throws Exception {
        ChunkServerNode.formatStorage(createConfig("cluster", "unmounted"));
        ChunkServerConfig config = createConfig("cluster", "data");
        var start = new FutureTask<>(() ->
                ChunkServerNode.startOnceDiskIsUsable(config, ChunkServerSettings.DEFAULT, createListener(config)));
        Thread.ofVirtual().start(start);
        assertThatThrownBy(() -> start.get(1, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);

        Files.move(rootDirectory.resolve("unmounted"), rootDirectory.resolve("data"), ATOMIC_MOVE);

        try (ChunkServerNode node = start.get(60, TimeUnit.SECONDS)) {
            waitForFailedDiskCount(node, 0);
        }
    }

    @Test
    void refusesDirectoryOfAnotherCluster() throws IOException {
        ChunkServerNode.formatStorage(createConfig("cluster", "data"));
        ChunkServerConfig otherConfig = createConfig("other", "data");

        assertThatIOException()
                .isThrownBy(() -> startNode(otherConfig))
                .withMessageContaining("belongs to cluster cluster");
        assertThatIOException()
                .isThrownBy(() -> ChunkServerNode.formatStorage(otherConfig))
                .withMessageContaining("belongs to cluster cluster");
    }

    @Test
    void refusesDirectoryInUse() throws IOException {
        ChunkServerConfig config = createConfig("cluster", "data");
        ChunkServerNode.formatStorage(config);

        try (var _ = startNode(config)) {
            assertThatIOException().isThrownBy(() -> startNode(config)).withMessageContaining("is in use");
        }
    }

    @Test
    void refusesToFormatOverReplicasWithoutStateFile() throws IOException {
        Files.createFile(
                Files.createDirectories(rootDirectory.resolve("data/replicas")).resolve("1_0_1_1.sealed"));

        assertThatIOException()
                .isThrownBy(() -> ChunkServerNode.formatStorage(createConfig("cluster", "data")))
                .withMessageContaining("holds replica files");
    }

    private static void waitForFailedDiskCount(ChunkServerNode node, int expectedCount) throws InterruptedException {
        while (node.fetchStatistics().join().usage().getFailedDisksCount() != expectedCount) {
            Thread.sleep(10);
        }
    }

    private static long readStorageId(ChunkServerConfig config) throws IOException {
        try (var node = startNode(config)) {
            return node.getStorageId();
        }
    }

    private ChunkServerConfig createConfig(String clusterId, String... directoryNames) {
        List<Path> directories =
                Stream.of(directoryNames).map(rootDirectory::resolve).toList();
        return new ChunkServerConfig(clusterId, "chunk-1", "127.0.0.1:0", "rack", List.of(), directories, null);
    }

    private static ChunkServerNode startNode(ChunkServerConfig config) throws IOException {
        return ChunkServerNode.start(config, ChunkServerSettings.DEFAULT, createListener(config));
    }

    private static ListenerConfig createListener(ChunkServerConfig config) {
        return new ListenerConfig(
                config.address(), NodeCredentials.createLoopback(Token.generateToken(), Token.generateToken()));
    }
}
