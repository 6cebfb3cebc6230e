package io.leasefs.mount;

import static io.leasefs.testkit.Programs.runProgram;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leasefs.client.ClientConfig;
import io.leasefs.client.CreateOptions;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.client.LeaseFsInputStream;
import io.leasefs.client.LeaseFsOutputStream;
import io.leasefs.mount.fuse.ErrnoException;
import io.leasefs.testkit.Conditions;
import io.leasefs.testkit.SeededContent;
import io.leasefs.testkit.embedded.EmbeddedCluster;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SecureDirectoryStream;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ordinary programs on a mount of an embedded cluster with TLS. Files over 10 MiB bypass the page cache. */
class MountTest {
    private static EmbeddedCluster cluster;
    private static LeaseFsClient client;
    private static MountProcess mountProcess;
    private static Path mount;

    @TempDir
    Path localDirectory;

    @BeforeAll
    static void mountCluster() throws Exception {
        cluster = new EmbeddedCluster(true, 3);
        client = LeaseFsClient.connect(ClientConfig.load(cluster.writeClientConfigFile()));
        mountProcess = new MountProcess(cluster, 10 << 20, _ -> {});
        mount = mountProcess.getMountPoint();
    }

    @AfterAll
    static void unmountCluster() throws Exception {
        try (EmbeddedCluster _ = cluster;
                LeaseFsClient _ = client) {
            mountProcess.close();
        }
        assertThat(mountProcess.getErrors())
                .as("errors that the mount command would print")
                .isEmpty();
    }

    @Test
    void ffprobeAndFfmpegSeekInFileWhoseIndexIsAtItsEnd() throws Exception {
        String original = localDirectory.resolve("clip.mp4").toString();
        runProgram(
                "ffmpeg", "-v", "error", "-f", "lavfi", "-i", "testsrc2=d=20", "-q:v", "1", "-c:v", "mpeg4", original);
        writeFile("/clip.mp4", Files.readAllBytes(Path.of(original)));
        String mounted = mount.resolve("clip.mp4").toString();

        assertThat(runProgram("ffprobe", "-v", "error", "-show_entries", "format=duration", "-of", "csv=p=0", mounted))
                .startsWith("20.0");
        for (String position : List.of("17.3", "2", "11")) {
            assertThat(hashFrames(mounted, position)).isEqualTo(hashFrames(original, position));
        }
    }

    @ParameterizedTest(name = "isLive = {0}")
    @ValueSource(booleans = {false, true})
    void replacedFileIsNeverMixedWithItsSuccessor(boolean isLive) throws Exception {
        String name = "replaced-" + isLive;
        var oldContent = new SeededContent(6);
        var newContent = new SeededContent(7);
        LeaseFsOutputStream output = client.createFile("/" + name);
        output.write(oldContent.generateBytes(0, 3_000_000));
        output.flush();
        if (!isLive) {
            output.close();
        }
        try (FileChannel oldFile = FileChannel.open(mount.resolve(name))) {
            oldFile.read(ByteBuffer.allocate(1000), 0);
            client.renamePath("/" + name, "/" + name + ".old", false);
            writeFile("/" + name, newContent.generateBytes(0, 2_000_000));

            assertThat(mount.resolve(name)).hasBinaryContent(newContent.generateBytes(0, 2_000_000));
            assertThat(oldFile.size()).isEqualTo(3_000_000);
            assertThat(oldContent.verifyStream(Channels.newInputStream(oldFile)))
                    .isEqualTo(3_000_000);
        }
        output.close();
    }

    @Test
    void openGetsTheSuccessorAfterStatOfTheRenamedFile() throws Exception {
        writeFile("/rotation/current", new byte[] {0});
        for (int generation = 1; generation <= 5; generation++) {
            Files.size(mount.resolve("rotation/current"));
            client.renamePath("/rotation/current", "/rotation/archive-" + generation, false);
            writeFile("/rotation/current", new byte[] {(byte) generation});
            Files.size(mount.resolve("rotation/archive-" + generation));

            assertThat(Files.readAllBytes(mount.resolve("rotation/current"))).containsExactly(generation);
        }
    }

    @Test
    void changeTimeFollowsRename() throws Exception {
        writeFile("/times/a", new byte[1]);
        client.setModificationTime("/times/a", 1000);
        var oldTime = (FileTime) Files.getAttribute(mount.resolve("times/a"), "unix:ctime");
        Conditions.waitUntil("the clock has advanced", () -> System.currentTimeMillis() > oldTime.toMillis());

        client.renamePath("/times/a", "/times/b", false);

        assertThat((FileTime) Files.getAttribute(mount.resolve("times/b"), "unix:ctime"))
                .isGreaterThan(oldTime);
        assertThat(Files.getLastModifiedTime(mount.resolve("times/b")).toMillis())
                .isEqualTo(1000);
    }

    @Test
    void filesAreNotExecutable() throws Exception {
        writeFile("/modes/clip", new byte[1]);

        assertThat(mount.resolve("modes")).isExecutable();
        assertThat(Files.isExecutable(mount.resolve("modes/clip"))).isFalse();
    }

    @Test
    void capacityIsInBytesOfFiles() throws Exception {
        long rawBytes = client.getClusterStatus().getStorage().getServersList().stream()
                .mapToLong(server -> server.getCapacityBytes())
                .sum();
        FileStore store = Files.getFileStore(mount);

        assertThat(store.getTotalSpace()).isBetween(rawBytes / 3 - 8192, rawBytes / 3);
        assertThat(store.getUsableSpace()).isPositive().isLessThanOrEqualTo(store.getTotalSpace());
    }

    @Test
    void directoryDescriptorKeepsItsDirectoryAfterRename() throws Exception {
        writeFile("/days/today/clip", new byte[] {1});
        try (DirectoryStream<Path> entries = Files.newDirectoryStream(mount.resolve("days/today"))) {
            var directory = (SecureDirectoryStream<Path>) entries;
            client.renamePath("/days/today", "/days/yesterday", false);
            writeFile("/days/today/clip", new byte[] {2});
            writeFile("/days/today/other", new byte[] {2});

            try (InputStream input = Channels.newInputStream(directory.newByteChannel(Path.of("clip"), Set.of()))) {
                assertThat(input.readAllBytes()).containsExactly(1);
            }
            assertThat(directory.iterator()).toIterable().containsExactly(mount.resolve("days/today/clip"));
            assertThat(Files.readAllBytes(mount.resolve("days/today/clip"))).containsExactly(2);
        }
    }

    @Test
    void mountPointShowsTheCurrentModificationTime() throws Exception {
        for (long timeMillis = 5000; timeMillis < 10_000; timeMillis += 1000) {
            client.setModificationTime("/", timeMillis);
            assertThat(mount.toFile().lastModified()).isEqualTo(timeMillis);
        }
    }

    @Test
    void descriptorOfOverwrittenLiveFileReadsToItsEnd() throws Exception {
        var content = new SeededContent(13);
        LeaseFsOutputStream output = client.createFile("/overwritten");
        output.write(content.generateBytes(0, 1000));
        output.flush();
        try (FileChannel file = FileChannel.open(mount.resolve("overwritten"))) {
            output.write(content.generateBytes(1000, 1000));
            output.flush();
            client.createFile("/overwritten", CreateOptions.DEFAULT.withOverwrite(true))
                    .close();

            assertThat(content.verifyStream(Channels.newInputStream(file))).isEqualTo(2000);
            assertThat(file.size()).isEqualTo(2000);
        } finally {
            output.abort();
        }
    }

    @Test
    void scanOfDirectoryGetsTheCurrentFilesInsteadOfPrefetchedOnes() throws Exception {
        for (int index = 10; index < 50; index++) {
            writeFile("/scan/" + index, new SeededContent(index).generateBytes(0, 5000));
        }
        assertThat(runProgram("ls", mount.resolve("scan").toString()).lines()).hasSize(40);

        for (int index = 10; index < 50; index++) {
            String path = "/scan/" + index;
            byte[] expectedBytes = new SeededContent(index).generateBytes(0, 5000);
            if (index % 8 == 1) {
                expectedBytes = new SeededContent(100 + index).generateBytes(0, 5000);
                client.deletePath(path, false);
                writeFile(path, expectedBytes);
            } else if (index % 8 == 5) {
                expectedBytes = new SeededContent(index).generateBytes(0, 6000);
                try (OutputStream output = client.appendFile(path)) {
                    output.write(expectedBytes, 5000, 1000);
                }
            }
            try (InputStream input = Files.newInputStream(mount.resolve("scan/" + index))) {
                assertThat(input.readAllBytes()).as(path).isEqualTo(expectedBytes);
            }
        }
    }

    @Test
    void handleServesReadsThatArriveOutOfOrder() throws Exception {
        var content = new SeededContent(12);
        writeFile("/unordered", content.generateBytes(0, 2_000_000));
        try (LeaseFsInputStream input = client.openFile("/unordered")) {
            var file = new OpenFile(new Node(2, 1, client.getStatus("/unordered"), 0), input, ByteBuffer.allocate(0));
            for (int offset : List.of(0, 300_000, 100_000, 200_000, 250_000, 1_900_000, 50_000)) {
                ByteBuffer target = ByteBuffer.allocate(100_000);
                file.readBytes(offset, target);
                assertThat(target.array()).isEqualTo(content.generateBytes(offset, 100_000));
                if (offset == 200_000) {
                    assertThat(input.getPosition())
                            .as("the stream has not moved back")
                            .isEqualTo(400_000);
                }
            }
        }
    }

    /** A restore can shorten a file that a node still describes. */
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void handleFailsIfItsFileEndsEarly() throws Exception {
        writeFile("/short", new byte[100]);
        try (LeaseFsInputStream input = client.openFile("/short")) {
            var file = new OpenFile(new Node(2, 1, client.getStatus("/short"), 0), input, ByteBuffer.allocate(0));

            assertThatThrownBy(() -> file.readBytes(0, ByteBuffer.allocate(200)))
                    .isInstanceOfSatisfying(
                            ErrnoException.class,
                            error -> assertThat(error.getErrno()).isEqualTo(ErrnoException.ESTALE));
        }
    }

    @Test
    void openSeesAnAppendAtOnce() throws Exception {
        var content = new SeededContent(8);
        writeFile("/appended", content.generateBytes(0, 5000));
        assertThat(mount.resolve("appended")).hasBinaryContent(content.generateBytes(0, 5000));
        try (LeaseFsOutputStream output = client.appendFile("/appended")) {
            output.write(content.generateBytes(5000, 5000));
        }
        assertThat(mount.resolve("appended")).hasBinaryContent(content.generateBytes(0, 10_000));
    }

    @Test
    void listsEveryEntryOfSeveralPages() throws Exception {
        List<String> names =
                IntStream.range(0, 2500).mapToObj("entry-%04d"::formatted).toList();
        names.stream()
                .map(name -> client.getAsyncClient().createDirectory("/wide/" + name, true))
                .toList()
                .forEach(CompletableFuture::join);
        assertThat(runProgram("ls", mount.resolve("wide").toString()).lines()).containsExactlyElementsOf(names);
    }

    @Test
    void refusesEveryWriteAndNamesMissingFiles() throws Exception {
        writeFile("/kept", new SeededContent(9).generateBytes(0, 10));
        Path file = mount.resolve("kept");
        String expectedMessage = "Read-only file system";
        assertThatThrownBy(() -> Files.writeString(file, "x")).hasMessageContaining(expectedMessage);
        assertThatThrownBy(() -> Files.delete(file)).hasMessageContaining(expectedMessage);
        assertThatThrownBy(() -> Files.createDirectory(mount.resolve("new"))).hasMessageContaining(expectedMessage);
        assertThatThrownBy(() -> Files.size(mount.resolve("absent"))).isInstanceOf(NoSuchFileException.class);
        assertThatThrownBy(() -> Files.size(mount.resolve("n".repeat(256)))).hasMessageContaining("too long");
        try (InputStream input = client.openFile("/kept")) {
            assertThat(new SeededContent(9).verifyStream(input)).isEqualTo(10);
        }
    }

    private static String hashFrames(String file, String position) throws Exception {
        return runProgram(
                "ffmpeg", "-v", "error", "-ss", position, "-i", file, "-frames:v", "5", "-f", "framemd5", "-");
    }

    private static void writeFile(String path, byte[] bytes) throws IOException {
        try (OutputStream output = client.createFile(path, CreateOptions.DEFAULT.withCreateParents(true))) {
            output.write(bytes);
        }
    }
}
