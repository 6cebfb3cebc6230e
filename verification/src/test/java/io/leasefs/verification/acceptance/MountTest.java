package io.leasefs.verification.acceptance;

import static io.leasefs.verification.acceptance.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leasefs.cli.cluster.LocalCluster;
import io.leasefs.cli.cluster.LocalNode;
import io.leasefs.client.CreateOptions;
import io.leasefs.client.LeaseFsOutputStream;
import io.leasefs.testkit.SeededContent;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ordinary programs on a mount of a cluster with TLS. Files over 10 MiB bypass the page cache. */
class MountTest {
    private static final CreateOptions WITH_PARENTS = CreateOptions.DEFAULT.withCreateParents(true);

    private static TestCluster cluster;
    private static RunningCommand mountCommand;
    private static Path mount;

    @TempDir
    Path localDirectory;

    @BeforeAll
    static void mountCluster() throws Exception {
        cluster = TestCluster.startCluster(TestCluster.ACCEPTANCE_SETTINGS.withTls(true));
        mount = Files.createDirectory(cluster.nodes().getDirectory().resolve("mount"));
        mountCommand = startMount(mount, "/");
    }

    @AfterAll
    static void unmountCluster() throws Exception {
        try (TestCluster _ = cluster) {
            runProgram("fusermount3", "-u", "-z", mount.toString());
            mountCommand.waitForExit().assertSuccess();
        }
    }

    @Test
    void copiesTreeWhileLeaderAndChunkServerFail() throws Exception {
        List<String> names = List.of("empty", "a b/12:00", "a b/c/large", "one");
        List<Integer> lengths = List.of(0, 70_001, 30_000_003, 1);
        for (int index = 0; index < names.size(); index++) {
            cluster.writeFile("/tree/" + names.get(index), new SeededContent(index), lengths.get(index));
        }
        List<LocalNode> killedNodes = List.of(
                cluster.nodes().waitForLeader(),
                cluster.findReplicaServers("/tree/a b/c/large", 20_000_000).getFirst());
        try (InputStream input = Files.newInputStream(mount.resolve("tree/a b/c/large"))) {
            assertThat(input.readNBytes(1000)).isEqualTo(new SeededContent(2).generateBytes(0, 1000));
            LocalCluster.killNodes(killedNodes);
            runProgram("cp", "-r", mount.resolve("tree").toString(), localDirectory.toString());
            assertThat(input.readAllBytes()).isEqualTo(new SeededContent(2).generateBytes(1000, lengths.get(2) - 1000));
        } finally {
            cluster.nodes().startNodes(killedNodes);
        }
        try (Stream<Path> copies = Files.walk(localDirectory).filter(Files::isRegularFile)) {
            assertThat(copies.map(MountTest::readFile))
                    .containsExactlyInAnyOrderElementsOf(IntStream.range(0, names.size())
                            .mapToObj(index -> new SeededContent(index).generateBytes(0, lengths.get(index)))
                            .toList());
        }
    }

    @Test
    void tailFollowsLiveRecordingThroughFailuresAndRename() throws Exception {
        var content = new SeededContent(5);
        int flushBytes = 1_500_001;
        RunningCommand tail;
        try (LeaseFsOutputStream output = cluster.client().createFile("/live/feed", WITH_PARENTS)) {
            Path file = mount.resolve("live/feed");
            output.write(content.generateBytes(0, flushBytes));
            assertThat(Files.size(file)).as("length before the first flush").isZero();
            output.flush();
            assertThat(Files.size(file)).isEqualTo(flushBytes);
            var builder = new ProcessBuilder("tail", "-f", "-s", "0.1", "-c", "+1", file.toString());
            tail = new RunningCommand(cluster.commands().startProcess(builder));
            waitUntil("tail has the first flush", () -> tail.getOutputSize() == flushBytes);

            cluster.client().renamePath("/live/feed", "/live/renamed", false);
            List<LocalNode> killedNodes = List.of(
                    cluster.nodes().waitForLeader(),
                    cluster.findReplicaServers("/live/renamed", 0).getFirst());
            LocalCluster.killNodes(killedNodes);
            for (int count = 1; count < 5; count++) {
                output.write(content.generateBytes((long) count * flushBytes, flushBytes));
                output.flush();
                int expectedSize = (count + 1) * flushBytes;
                waitUntil("tail has flush " + count, () -> tail.getOutputSize() == expectedSize);
            }
            cluster.nodes().startNodes(killedNodes);
        }
        tail.sendSignal("TERM");
        assertThat(content.verifyStream(tail.waitForExit().stdout().newInput())).isEqualTo(5L * flushBytes);
    }

    @Test
    void ffprobeAndFfmpegSeekInFileWhoseIndexIsAtItsEnd() throws Exception {
        String original = localDirectory.resolve("clip.mp4").toString();
        runProgram(
                "ffmpeg", "-v", "error", "-f", "lavfi", "-i", "testsrc2=d=20", "-q:v", "1", "-c:v", "mpeg4", original);
        cluster.commands().runCommand("put", original, "/clip.mp4").assertSuccess();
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
        LeaseFsOutputStream output = cluster.client().createFile("/" + name);
        output.write(oldContent.generateBytes(0, 3_000_000));
        output.flush();
        if (!isLive) {
            output.close();
        }
        try (FileChannel oldFile = FileChannel.open(mount.resolve(name))) {
            oldFile.read(ByteBuffer.allocate(1000), 0);
            cluster.client().renamePath("/" + name, "/" + name + ".old", false);
            cluster.writeFile("/" + name, newContent, 2_000_000);

            assertThat(mount.resolve(name)).hasBinaryContent(newContent.generateBytes(0, 2_000_000));
            assertThat(oldFile.size()).isEqualTo(3_000_000);
            assertThat(oldContent.verifyStream(Channels.newInputStream(oldFile)))
                    .isEqualTo(3_000_000);
        }
        output.close();
    }

    @Test
    void openSeesAnAppendAtOnce() throws Exception {
        var content = new SeededContent(8);
        cluster.writeFile("/appended", content, 5000);
        assertThat(mount.resolve("appended")).hasBinaryContent(content.generateBytes(0, 5000));
        try (LeaseFsOutputStream output = cluster.client().appendFile("/appended")) {
            output.write(content.generateBytes(5000, 5000));
        }
        assertThat(mount.resolve("appended")).hasBinaryContent(content.generateBytes(0, 10_000));
    }

    @Test
    void listsEveryEntryOfSeveralPages() throws Exception {
        List<String> names =
                IntStream.range(0, 2500).mapToObj("entry-%04d"::formatted).toList();
        names.stream()
                .map(name -> cluster.client().getAsyncClient().createDirectory("/wide/" + name, true))
                .toList()
                .forEach(CompletableFuture::join);
        assertThat(runProgram("ls", mount.resolve("wide").toString()).lines()).containsExactlyElementsOf(names);
    }

    @Test
    void refusesEveryWriteAndNamesMissingFiles() throws Exception {
        cluster.writeFile("/kept", new SeededContent(9), 10);
        Path file = mount.resolve("kept");
        String expectedMessage = "Read-only file system";
        assertThatThrownBy(() -> Files.writeString(file, "x")).hasMessageContaining(expectedMessage);
        assertThatThrownBy(() -> Files.delete(file)).hasMessageContaining(expectedMessage);
        assertThatThrownBy(() -> Files.createDirectory(mount.resolve("new"))).hasMessageContaining(expectedMessage);
        assertThatThrownBy(() -> Files.size(mount.resolve("absent"))).isInstanceOf(NoSuchFileException.class);
        assertThatThrownBy(() -> Files.size(mount.resolve("n".repeat(256)))).hasMessageContaining("too long");
        assertThat(cluster.verifyFile("/kept", new SeededContent(9))).isEqualTo(10);
    }

    @ParameterizedTest
    @ValueSource(strings = {"TERM", "KILL"})
    void mountOfSubdirectoryEndsWithItsProcess(String signalName) throws Exception {
        cluster.writeFile("/part-" + signalName + "/file", new SeededContent(10), 10);
        RunningCommand command = startMount(localDirectory, "/part-" + signalName);
        assertThat(runProgram("ls", localDirectory.toString())).isEqualTo("file\n");
        command.sendSignal(signalName);
        waitUntil(
                "the directory is unmounted",
                () -> !Files.readString(Path.of("/proc/mounts")).contains(localDirectory.toString()));
        assertThat(command.waitForExit().exitCode()).isEqualTo(signalName.equals("TERM") ? 0 : 137);
        assertThat(localDirectory).isEmptyDirectory();
    }

    @Test
    void namesTheCauseIfItCannotMount() throws Exception {
        cluster.writeFile("/plain", new SeededContent(11), 1);
        cluster.commands().runCommand("mount", localDirectory + "/absent").assertFailure("is not a local directory");
        cluster.commands()
                .runCommand("mount", localDirectory.toString(), "--path", "/plain")
                .assertFailure("/plain is not a directory");
    }

    private static RunningCommand startMount(Path directory, String path) throws Exception {
        RunningCommand command = cluster.commands()
                .startCommand("mount", directory.toString(), "--path", path, "--cache-limit", "10MiB");
        waitUntil("mount has printed a line", () -> command.getErrorText().endsWith("\n"));
        assertThat(command.getErrorText()).contains("is mounted on");
        return command;
    }

    private static String hashFrames(String file, String position) throws Exception {
        return runProgram(
                "ffmpeg", "-v", "error", "-ss", position, "-i", file, "-frames:v", "5", "-f", "framemd5", "-");
    }

    private static String runProgram(String... arguments) throws Exception {
        return cluster.commands()
                .runCommand(new ProcessBuilder(arguments))
                .assertSuccess()
                .stdout()
                .toStringUtf8();
    }

    private static byte[] readFile(Path file) {
        try {
            return Files.readAllBytes(file);
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }
}
