package io.leasefs.verification.acceptance;

import static io.leasefs.testkit.Conditions.waitUntil;
import static io.leasefs.testkit.Programs.runProgram;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import io.leasefs.cli.cluster.LocalCluster;
import io.leasefs.cli.cluster.LocalNode;
import io.leasefs.cli.common.ProcessStat;
import io.leasefs.client.CreateOptions;
import io.leasefs.client.LeaseFsOutputStream;
import io.leasefs.testkit.SeededContent;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The mount command on a cluster with TLS, while processes fail. */
class MountCommandTest {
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
        mountCommand = startMount(mount, "/", "10MiB");
    }

    @AfterAll
    static void unmountCluster() throws Exception {
        try (TestCluster _ = cluster) {
            runProgram("fusermount3", "-u", "-z", mount.toString());
            // A mount namespace that another process has created meanwhile keeps a copy until the mount point is
            // removed.
            Files.delete(mount);
            mountCommand.waitForExit().assertSuccess();
        }
    }

    @ParameterizedTest(name = "--cache-limit {0}")
    @ValueSource(strings = {"10MiB", "1GiB"})
    void copiesTreeWhileLeaderAndChunkServerFail(String cacheLimit, @TempDir Path treeMount) throws Exception {
        String directory = "/" + cacheLimit;
        List<String> names = List.of("empty", "a b/12:00", "a b/c/large", "one");
        List<Integer> lengths = List.of(0, 70_001, 30_000_003, 1);
        for (int index = 0; index < names.size(); index++) {
            cluster.writeFile(directory + "/tree/" + names.get(index), new SeededContent(index), lengths.get(index));
        }
        RunningCommand command = startMount(treeMount, directory, cacheLimit);
        List<LocalNode> killedNodes = List.of(
                cluster.nodes().waitForLeader(),
                cluster.findReplicaServers(directory + "/tree/a b/c/large", 20_000_000)
                        .getFirst());
        CommandResult result;
        try (InputStream input = Files.newInputStream(treeMount.resolve("tree/a b/c/large"))) {
            assertThat(input.readNBytes(1000)).isEqualTo(new SeededContent(2).generateBytes(0, 1000));
            LocalCluster.killNodes(killedNodes);
            runProgram("cp", "-r", treeMount.resolve("tree").toString(), localDirectory.toString());
            assertThat(input.readAllBytes()).isEqualTo(new SeededContent(2).generateBytes(1000, lengths.get(2) - 1000));
        } finally {
            command.sendSignal("TERM");
            result = command.waitForExit();
            cluster.nodes().startNodes(killedNodes);
        }
        result.assertSuccess();
        try (Stream<Path> copies = Files.walk(localDirectory).filter(Files::isRegularFile)) {
            assertThat(copies.map(MountCommandTest::readFile))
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

    @ParameterizedTest
    @ValueSource(strings = {"TERM", "KILL"})
    void mountOfSubdirectoryEndsWithItsProcess(String signalName) throws Exception {
        cluster.writeFile("/part-" + signalName + "/file", new SeededContent(10), 10);
        RunningCommand command = startMount(localDirectory, "/part-" + signalName, "10MiB");
        assertThat(runProgram("ls", localDirectory.toString())).isEqualTo("file\n");
        command.sendSignal(signalName);
        waitUntil(
                "the directory is unmounted",
                () -> !Files.readString(Path.of("/proc/mounts")).contains(localDirectory.toString()));
        assertThat(command.waitForExit().exitCode()).isEqualTo(signalName.equals("TERM") ? 0 : 137);
        assertThat(localDirectory).isEmptyDirectory();
    }

    /** The kernel closes the descriptors of a killed process one at a time, and can be preempted between them. */
    @Test
    void killUnmountsIfTheDeviceIsClosedLast(@TempDir Path directory) throws Exception {
        RunningCommand command = startMount(directory, "/", "10MiB");
        try {
            try (var _ = ForeignDescriptor.duplicateDescriptor(command.getPid(), Path.of("/dev/fuse"))) {
                command.sendSignal("KILL");
                command.waitForExit();
                Thread.sleep(1000);
            }

            waitUntil(
                    "the directory is unmounted",
                    () -> !Files.readString(Path.of("/proc/mounts")).contains(directory.toString()));
        } finally {
            new ProcessBuilder("fusermount3", "-uzq", directory.toString())
                    .start()
                    .waitFor();
        }
    }

    @Test
    void killKeepsLaterMountWhoseRootCannotBeOpened(@TempDir Path directory) throws Exception {
        cluster.writeFile("/earlier/file", new SeededContent(10), 10);
        cluster.writeFile("/later/file", new SeededContent(10), 10);
        RunningCommand earlier = startMount(directory, "/earlier", "10MiB");
        List<ProcessHandle> children =
                ProcessHandle.of(earlier.getPid()).orElseThrow().children().toList();
        assertThat(children).isNotEmpty();
        // The open file keeps the earlier process alive after its mount is detached.
        try (var _ = new RandomAccessFile(directory.resolve("file").toFile(), "r")) {
            runProgram("fusermount3", "-uz", directory.toString());
            startMount(directory, "/later", "10MiB");
            cluster.client().renamePath("/later", "/renamed-later", false);

            earlier.sendSignal("KILL");
            waitUntil(
                    "the children of the earlier process have exited",
                    () -> children.stream()
                            .allMatch(child -> ProcessStat.readStat(child.pid())
                                    .map(ProcessStat::isZombie)
                                    .orElse(true)));

            assertThat(Files.readString(Path.of("/proc/mounts"))).contains(directory.toString());
        } finally {
            new ProcessBuilder("fusermount3", "-uzq", directory.toString())
                    .start()
                    .waitFor();
        }
    }

    @Test
    void prefixMountFollowsTheProvenLengthThroughPauses() throws Exception {
        RunningCommand command = startMount(localDirectory, "/", "10MiB", "--prefix");
        Path file = localDirectory.resolve("prefix");
        try (LeaseFsOutputStream output = cluster.client().createFile("/prefix")) {
            output.write(new byte[1000]);
            output.flush();
            try (FileChannel earlyFile = FileChannel.open(file)) {
                FileChannel lateFile;
                try {
                    for (LocalNode server : cluster.nodes().getChunkServers()) {
                        server.pause();
                    }
                    assertThat(earlyFile.size()).isLessThanOrEqualTo(1000);
                    lateFile = FileChannel.open(file);
                } finally {
                    for (LocalNode server : cluster.nodes().getChunkServers()) {
                        server.resume();
                    }
                }
                try (lateFile) {
                    output.write(new byte[1000]);
                    output.flush();
                    output.close();
                    assertThat(lateFile.read(ByteBuffer.allocate(1000), 1000)).isEqualTo(1000);
                    assertThat(lateFile.size()).isEqualTo(2000);
                }
            }
        } finally {
            command.sendSignal("TERM");
            command.waitForExit();
        }
    }

    @Test
    void namesTheCauseIfItCannotMount() throws Exception {
        cluster.writeFile("/plain", new SeededContent(11), 1);
        cluster.commands().runCommand("mount", localDirectory + "/absent").assertFailure("is not a local directory");
        cluster.commands()
                .runCommand("mount", localDirectory.toString(), "--path", "/plain")
                .assertFailure("/plain is not a directory");
    }

    @Test
    void signalToDetachedMountKeepsItsSuccessor(@TempDir Path directory) throws Exception {
        RunningCommand detached = startMount(directory, "/", "10MiB");
        // The working directory of this process keeps the detached mount's process running.
        Process user = new ProcessBuilder("cat").directory(directory.toFile()).start();
        try {
            runProgram("fusermount3", "-uz", directory.toString());
            startMount(directory, "/", "10MiB");

            detached.sendSignal("TERM");
            detached.waitForExit();

            assertThat(Files.readString(Path.of("/proc/mounts"))).contains(directory.toString());
        } finally {
            user.destroyForcibly();
            new ProcessBuilder("fusermount3", "-uzq", directory.toString())
                    .start()
                    .waitFor();
        }
    }

    private static RunningCommand startMount(Path directory, String path, String cacheLimit, String... options)
            throws Exception {
        String[] arguments = {"mount", directory.toString(), "--path", path, "--cache-limit", cacheLimit};
        RunningCommand command = cluster.commands().startCommand(ObjectArrays.concat(arguments, options, String.class));
        waitUntil("mount has printed a line", () -> command.getErrorText().endsWith("\n"));
        assertThat(command.getErrorText()).contains("is mounted on");
        return command;
    }

    private static byte[] readFile(Path file) {
        try {
            return Files.readAllBytes(file);
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }
}
