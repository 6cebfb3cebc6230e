package io.leasefs.verification.recording;

import static io.leasefs.testkit.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.collect.ObjectArrays;
import io.leasefs.cli.cluster.ClusterSettings;
import io.leasefs.cli.cluster.LocalNode;
import io.leasefs.cli.cluster.ProcessSignals;
import io.leasefs.client.FileStatus;
import io.leasefs.protocol.security.Permission;
import io.leasefs.testkit.Clips;
import io.leasefs.testkit.Conditions;
import io.leasefs.testkit.SeededContent;
import io.leasefs.verification.acceptance.CommandResult;
import io.leasefs.verification.acceptance.RunningCommand;
import io.leasefs.verification.acceptance.TestCluster;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code leasefs record} with a spool. The input has no format, so the files of a feed add up to exactly the input. */
class SpooledRecordCommandTest {
    private static final SeededContent CONTENT = new SeededContent(1);

    @AutoClose
    private static TestCluster cluster;

    private static int feedCount;

    private final String directory = "/feed" + ++feedCount;
    private final String path = directory + "/log.bin";

    @TempDir
    private Path spool;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = TestCluster.startCluster(ClusterSettings.DEFAULT
                .withMetadataServerCount(1)
                .withChunkServerCount(3)
                .withLeaseTimeout(Duration.ofSeconds(5)));
    }

    @Test
    void opensNextFileAheadAndLeavesNoEmptyFile() throws Exception {
        RunningCommand recorder =
                cluster.commands().startCommand("record", directory + "/%s", "--segment-time=2s", "--format=raw");
        int[] length = {0};
        waitUntil("the third file has bytes and the fourth is open", () -> {
            recorder.writeInput(CONTENT.generateBytes(length[0], 100));
            length[0] += 100;
            List<FileStatus> files = recorder.getAcknowledgedLengths().isEmpty() ? List.of() : listFiles();
            return files.size() > 3
                    && files.getLast().isOpen()
                    && files.getLast().length() == 0;
        });
        recorder.closeInput();
        recorder.waitForExit().assertSuccess();

        assertRecorded(length[0]);
        assertThat(listFiles()).allMatch(file -> Long.parseLong(file.getName()) % 2 == 0);
    }

    @Test
    void continuesInNewFileAfterExpiry() throws Exception {
        RunningCommand recorder = startRecorder(1000);
        recorder.sendSignal("STOP");
        recorder.writeInput(CONTENT.generateBytes(1000, 500));
        cluster.waitUntilClosed(path);
        recorder.sendSignal("CONT");
        recorder.closeInput();

        assertThat(recorder.waitForExit().assertSuccess().getLines()).endsWith("1000", "500");
        assertThat(listFiles()).extracting(FileStatus::getName).containsExactly("log.bin", "log_001.bin");
        assertRecorded(1500);
        assertThat(getSpoolBytes("")).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"recover-lease", "rm", "take-over", "take-over after expiry", "revocation"})
    void exitsAndKeepsSpoolWhenFenced(String cause) throws Exception {
        String token = cluster.client()
                .createToken("camera" + feedCount, Set.of(Permission.RECORD), List.of(directory))
                .revealText();
        String config = Files.readString(cluster.nodes().getClientConfigFile()).replaceAll("(?m)^token.*", "");
        Path configFile = Files.writeString(
                cluster.nodes().getDirectory().resolve("camera" + feedCount), config + "\ntoken=" + token);
        RunningCommand recorder = startRecorder(1000, "--config=" + configFile);
        if (cause.equals("rm")) {
            cluster.commands()
                    .runCommand("rm", "--config=" + configFile, path)
                    .assertFailure("lacks the write permission");
        }
        recorder.sendSignal("STOP");
        if (cause.endsWith("expiry")) {
            cluster.waitUntilClosed(path);
        }
        switch (cause) {
            // A command could start later than the paused recorder's lease expires, and a closed file has no writer to
            // fence.
            case "recover-lease" -> cluster.client().recoverLease(path);
            case "rm" -> cluster.client().deletePath(path, false);
            case "revocation" -> cluster.client().revokeToken("camera" + feedCount);
            default ->
                cluster.commands()
                        .runWithInput(
                                new byte[7],
                                "record",
                                path,
                                "--take-over",
                                "--spool-directory=" + spool.resolve("standby"))
                        .assertSuccess();
        }
        recorder.writeInput(CONTENT.generateBytes(1000, 500));
        recorder.sendSignal("CONT");

        CommandResult result = recorder.waitForExit();
        result.assertFailure(spool + " keeps 500 unacknowledged bytes");
        assertThat(result.getLines()).endsWith("1000");
        startCommand("--drain").waitForExit().assertSuccess();
        assertThat(readFile(listFiles().stream()
                        .filter(file -> file.length() == 500)
                        .findAny()
                        .orElseThrow()))
                .isEqualTo(CONTENT.generateBytes(1000, 500));
    }

    @Test
    void refusesFeedOrSpoolThatIsInUse() throws Exception {
        RunningCommand recorder = startRecorder(1000);
        startCommand().waitForExit().assertFailure("another recorder is using the spool directory");
        cluster.commands()
                .runCommand("record", path, "--spool-directory=" + spool.resolve("other"))
                .assertFailure("another recorder is writing", "--take-over");

        recorder.sendSignal("KILL");
        recorder.waitForExit();
        cluster.commands()
                .runCommand("record", "/other", "--spool-directory=" + spool)
                .assertFailure("belongs to " + path);
    }

    @Test
    void boundsSpoolAndCatchesUpAfterOutage() throws Exception {
        RunningCommand recorder = startRecorder(1000, "--spool-size=1MiB");
        LocalNode server = cluster.nodes().getChunkServers().getFirst();
        var producer = new FutureTask<>(() -> {
            recorder.writeInput(CONTENT.generateBytes(1000, 9_000_000));
            recorder.closeInput();
            return true;
        });
        server.pause();
        try {
            Thread.ofPlatform().start(producer);
            waitUntil("the spool is full", () -> recorder.getErrorText().contains("the spool is full"));
            assertThat(getSpoolBytes("")).isBetween(800_000L, 1_100_000L);
            assertThat(recorder.getAcknowledgedLengths()).containsExactly(1000L);
        } finally {
            server.resume();
        }
        producer.get();
        recorder.waitForExit().assertSuccess();
        assertRecorded(9_001_000);
    }

    @Test
    void secondSignalEndsRecorderAndRestartUploadsSpool() throws Exception {
        RunningCommand recorder = startRecorder(1000);
        LocalNode server = cluster.nodes().getChunkServers().getFirst();
        server.pause();
        try {
            recorder.writeInput(CONTENT.generateBytes(1000, 300_000));
            waitUntil("the input is in the spool", () -> getSpoolBytes("data-") == 301_000);
            recorder.sendSignal("TERM");
            waitUntil("the signal is reported", () -> recorder.getErrorText().contains("termination signal"));
            recorder.sendSignal("TERM");
            recorder.waitForExit().assertFailure("second signal");
        } finally {
            server.resume();
        }
        RunningCommand successor = startCommand();
        successor.writeInput(CONTENT.generateBytes(301_000, 50));
        successor.closeInput();
        successor.waitForExit().assertSuccess();
        assertRecorded(301_050);
    }

    @Test
    void signalEndsRecorderInOutageAndKeepsSpool() throws Exception {
        RunningCommand recorder = startRecorder(1000);
        LocalNode server = cluster.nodes().getChunkServers().getFirst();
        server.pause();
        try {
            recorder.writeInput(CONTENT.generateBytes(1000, 500));
            waitUntil("the outage is reported", () -> recorder.getErrorText().contains("the input waits in"));
            recorder.sendSignal("TERM");
            recorder.waitForExit().assertFailure("keeps 500 unacknowledged bytes");
        } finally {
            server.resume();
        }
        RunningCommand successor = startCommand();
        successor.closeInput();
        successor.waitForExit().assertSuccess();
        assertRecorded(1500);
    }

    @Test
    void succeedsIfLeaseExpiresDuringLastClose() throws Exception {
        RunningCommand recorder = startRecorder(1000);
        LocalNode server = cluster.nodes().getMetadataServers().getFirst();
        int indexLength = readIndexLength();
        server.kill();
        try {
            recorder.closeInput();
            // The file leaves the index directly before the close.
            waitUntil("the index names no file", () -> readIndexLength() < indexLength);
            recorder.sendSignal("STOP");
        } finally {
            cluster.nodes().startNodes(List.of(server));
        }
        cluster.waitUntilClosed(path);
        recorder.sendSignal("CONT");

        recorder.waitForExit().assertSuccess();
        assertRecorded(1000);
    }

    @Test
    void losesNoByteOfNamedPipeWhenKilledWhileReading() throws Exception {
        Path pipe = spool.resolve("pipe");
        ProcessBuilder command = createCommandOnNamedPipe(pipe);
        int roundBytes = 4_000_000;
        int roundCount = 4;
        RunningCommand recorder;
        try (var output = new RandomAccessFile(pipe.toFile(), "rw")) {
            for (int round = 0; round < roundCount; round++) {
                byte[] bytes = CONTENT.generateBytes((long) round * roundBytes, roundBytes);
                Process process = cluster.commands().startProcess(command);
                // A write returns while the recorder is busy with the last 64 KiB.
                output.write(bytes);
                process.destroyForcibly().waitFor();
            }
            recorder = new RunningCommand(cluster.commands().startProcess(command));
        }
        recorder.waitForExit().assertSuccess();
        assertRecorded(roundCount * roundBytes);
    }

    @Test
    void restartBetweenTwoFragmentsRepeatsNoFrame() throws Exception {
        byte[] clip = Clips.encodeClip(4, Clips.H264_AND_AAC + Clips.FRAGMENTED_MP4);
        int fragmentOffset = Clips.findFragment(clip, 2);
        RunningCommand recorder = startCommand();
        recorder.writeInput(Arrays.copyOf(clip, fragmentOffset));
        recorder.waitForAcknowledgement(fragmentOffset);
        recorder.sendSignal("KILL");
        recorder.waitForExit();

        RunningCommand successor = startCommand();
        waitUntil("the next file is open", () -> listFiles().size() == 2);
        successor.writeInput(Arrays.copyOfRange(clip, fragmentOffset, clip.length));
        successor.closeInput();
        successor.waitForExit().assertSuccess();
        for (FileStatus file : listFiles()) {
            assertThat(Clips.decodeFrames("-i " + Files.write(spool.resolve("clip"), readFile(file))))
                    .hasSize(50);
        }
    }

    /**
     * The recorder receives 7 s and flushes nothing, as in a partition. The standby has an encoder of its own, which starts
     * at 3 s. It misses {@code gapFrameCount} frames before its frame {@code gapEndIndex}.
     */
    @ParameterizedTest
    @CsvSource({"25, 0", "75, 50", "50, 5"})
    void drainStoresEveryFrameOfSpool(int gapEndIndex, int gapFrameCount, @TempDir Path standbySpool) throws Exception {
        byte[] clip = Clips.encodeClip(10, Clips.H264_AND_AAC + Clips.MPEG_TS);
        Path clipFile = Files.write(standbySpool.resolve("clip"), clip);
        byte[] standbyClip = Clips.runFfmpeg("-i " + clipFile + " -ss 2.5 -c:v copy -c:a aac -f mpegts -");
        RunningCommand recorder = startCommand("--flush-interval=1h");
        recorder.writeInput(Arrays.copyOf(clip, Clips.findVideoFrames(clip).get(175)));
        waitUntil(
                "the recorder has claimed the feed",
                () -> cluster.commands().runCommand("stat", path).exitCode() == 0);
        RunningCommand standby =
                cluster.commands().startCommand("record", path, "--take-over", "--spool-directory=" + standbySpool);
        List<Integer> frameOffsets = Clips.findVideoFrames(standbyClip);
        standby.writeInput(Arrays.copyOf(standbyClip, frameOffsets.get(gapEndIndex - gapFrameCount)));
        standby.writeInput(Arrays.copyOfRange(standbyClip, frameOffsets.get(gapEndIndex), standbyClip.length));
        recorder.waitForExit().assertFailure("was taken over");

        startCommand("--drain").waitForExit().assertSuccess();
        standby.closeInput();
        standby.waitForExit().assertSuccess();
        var frames = new ArrayList<String>();
        for (FileStatus file : listFiles()) {
            frames.addAll(Ffmpeg.parseFrames(Ffmpeg.runCommand("-v fatal -i "
                    + Files.write(spool.resolve("clip"), readFile(file)) + " -vsync passthrough -f framecrc -")));
        }
        assertThat(frames).containsAll(Clips.decodeFrames("-i " + clipFile)).hasSize(350 - gapFrameCount);
    }

    @Test
    void losesNoByteOfSocketWhenKilledWhileReading() throws Exception {
        int roundBytes = 12_000_000;
        int roundCount = 3;
        try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            ProcessBuilder command =
                    cluster.commands().createProcessBuilder("record", path, "--spool-directory=" + spool);
            // The shell keeps the socket open, and restarts the recorder until it succeeds.
            String script =
                    "exec 3<>/dev/tcp/127.0.0.1/%d; until \"$@\" <&3; do :; done".formatted(server.getLocalPort());
            Process shell = cluster.commands()
                    .startProcess(command.command(
                            Stream.concat(Stream.of("bash", "-c", script, "-"), command.command().stream())
                                    .toList()));
            var recorder = new RunningCommand(shell);
            try (Socket socket = server.accept()) {
                for (int round = 0; round < roundCount; round++) {
                    // A round exceeds the socket buffers, so the recorder is busy when the write returns.
                    socket.getOutputStream().write(CONTENT.generateBytes((long) round * roundBytes, roundBytes));
                    shell.children().forEach(ProcessHandle::destroyForcibly);
                }
            }
            recorder.waitForExit().assertSuccess();
        }
        assertRecorded(roundCount * roundBytes);
    }

    @Test
    void failsIfSocketIsReset() throws Exception {
        try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            ProcessBuilder command =
                    cluster.commands().createProcessBuilder("record", path, "--spool-directory=" + spool);
            String script = "exec \"$@\" </dev/tcp/127.0.0.1/" + server.getLocalPort();
            var recorder = new RunningCommand(cluster.commands()
                    .startProcess(command.command(
                            Stream.concat(Stream.of("bash", "-c", script, "-"), command.command().stream())
                                    .toList())));
            try (Socket socket = server.accept()) {
                socket.getOutputStream().write(CONTENT.generateBytes(0, 1000));
                recorder.waitForAcknowledgement(1000);
                socket.setSoLinger(true, 0);
            }
            recorder.waitForExit().assertFailure("cannot read stdin");
        }
        assertRecorded(1000);
    }

    @Test
    void takesOverNumberedFileFromRecorderWithoutSpool() throws Exception {
        String numberedPath = directory + "/camera-1.bin";
        RunningCommand recorder = cluster.commands().startCommand("record", numberedPath);
        recorder.writeInput(CONTENT.generateBytes(0, 1000));
        recorder.waitForAcknowledgement(1000);
        cluster.commands()
                .runCommand("record", numberedPath, "--spool-directory=" + spool)
                .assertFailure("another recorder is writing");

        cluster.commands()
                .runWithInput(
                        CONTENT.generateBytes(1000, 500),
                        "record",
                        numberedPath,
                        "--take-over",
                        "--spool-directory=" + spool)
                .assertSuccess();
        cluster.waitUntilClosed(numberedPath);
        recorder.waitForExit().assertFailure("lease lost");
        assertRecorded(1500);
    }

    @Test
    void reusesNoSuffixBeforeExistingFile() throws Exception {
        cluster.writeFile(directory + "/log_001.bin", CONTENT, 1000);
        cluster.commands()
                .runWithInput(CONTENT.generateBytes(1000, 500), "record", path, "--spool-directory=" + spool)
                .assertSuccess();

        assertRecorded(1500);
    }

    @Test
    void takeOverThatHoldRefusesFencesNobody() throws Exception {
        RunningCommand recorder = cluster.commands().startCommand("record", path);
        recorder.writeInput(CONTENT.generateBytes(0, 1000));
        recorder.waitForAcknowledgement(1000);
        cluster.client().placeHold(directory, "evidence");

        cluster.commands()
                .runWithInput(new byte[1], "record", path, "--take-over")
                .assertFailure("legal hold");
        recorder.writeInput(CONTENT.generateBytes(1000, 500));
        recorder.closeInput();
        recorder.waitForExit().assertSuccess();
        assertRecorded(1500);
    }

    @Test
    void backlogLeavesSpaceOnDiskAndSurvivesFullDisk() throws Exception {
        CommandResult mount = cluster.commands()
                .runCommand(new ProcessBuilder("mount", "-t", "tmpfs", "-o", "size=70m", "tmpfs", spool.toString()));
        assumeTrue(mount.exitCode() == 0, "cannot mount a tmpfs");
        LocalNode server = cluster.nodes().getChunkServers().getFirst();
        try {
            RunningCommand recorder = startRecorder(1000);
            server.pause();
            recorder.writeInput(CONTENT.generateBytes(1000, 1000));
            waitUntil("a flush waits", () -> recorder.getErrorText().contains("the input waits in"));
            var producer = new FutureTask<>(() -> {
                recorder.writeInput(CONTENT.generateBytes(2000, 20_000_000));
                recorder.closeInput();
                return true;
            });
            Thread.ofPlatform().start(producer);
            waitUntil("the disk is full", () -> recorder.getErrorText().contains("the spool is full, or its disk is"));
            assertThat(getSpoolBytes("")).isBetween(5L << 20, 7L << 20);

            assertThatThrownBy(() -> Files.write(spool.resolve("filler"), new byte[70 << 20]))
                    .isInstanceOf(IOException.class);
            server.resume();
            producer.get();
            recorder.waitForExit().assertSuccess();
        } finally {
            server.resume();
            cluster.commands().runCommand(new ProcessBuilder("umount", "--lazy", spool.toString()));
        }
        assertRecorded(20_002_000);
    }

    @Test
    void waitsWhileIndexCannotBeWritten() throws Exception {
        RunningCommand recorder = startRecorder(1000, "--spool-size=1MiB");
        Files.delete(spool.resolve("index.copy"));
        Path obstacle = Files.createDirectory(spool.resolve("index.copy"));
        recorder.writeInput(CONTENT.generateBytes(1000, 150_000));
        waitUntil("the failure is reported", () -> recorder.getErrorText().contains("cannot write to the spool"));
        Files.delete(obstacle);
        recorder.writeInput(CONTENT.generateBytes(151_000, 2_000_000));
        recorder.closeInput();
        recorder.waitForExit().assertSuccess();
        assertRecorded(2_151_000);
    }

    @Test
    void takesOverSingleFileWithOneCommand() throws Exception {
        RunningCommand recorder = cluster.commands().startCommand("record", path, "--take-over");
        recorder.writeInput(CONTENT.generateBytes(0, 1000));
        recorder.waitForAcknowledgement(1000);

        cluster.commands()
                .runWithInput(CONTENT.generateBytes(1000, 500), "record", path, "--take-over")
                .assertSuccess();
        recorder.waitForExit().assertFailure("lease lost");
        assertRecorded(1500);
    }

    @ParameterizedTest
    @ValueSource(strings = {"signal", "no input", "no key frame"})
    void standbyThatCannotRecordFencesNobody(String cause) throws Exception {
        RunningCommand recorder = startRecorder(1000);
        Path standbySpool = spool.resolve("standby");
        RunningCommand standby =
                cluster.commands().startCommand("record", path, "--take-over", "--spool-directory=" + standbySpool);
        if (cause.equals("no key frame")) {
            byte[] clip = Clips.encodeClip(1, Clips.H264_AND_AAC + Clips.MPEG_TS);
            standby.writeInput(
                    Arrays.copyOfRange(clip, Clips.findVideoFrames(clip).get(2), clip.length));
        }
        if (cause.equals("signal")) {
            // The recorder reads input only once it handles signals. One zero byte is too short for a boundary.
            standby.writeInput(new byte[1]);
            waitUntil("the standby reads", () -> Files.exists(standbySpool.resolve("data-" + "0".repeat(18))));
            standby.sendSignal("TERM");
        } else {
            standby.closeInput();
        }
        standby.waitForExit().assertSuccess();

        recorder.writeInput(CONTENT.generateBytes(1000, 500));
        recorder.closeInput();
        assertThat(recorder.waitForExit().assertSuccess().getLines()).endsWith("1500");
    }

    @Test
    void uploadsBacklogOfEveryDefaultSpool() throws Exception {
        String[] arguments = {"record", directory + "/%s", "--segment-time=1000d", "--take-over", "--format=raw"};
        LocalNode server = cluster.nodes().getChunkServers().getFirst();
        RunningCommand first = cluster.commands().startCommand(arguments);
        first.writeInput(CONTENT.generateBytes(0, 1000));
        first.waitForAcknowledgement(1000);
        RunningCommand second = cluster.commands().startCommand(arguments);
        second.writeInput(CONTENT.generateBytes(1000, 1000));
        second.waitForAcknowledgement(1000);
        first.waitForExit().assertFailure("was taken over");
        server.pause();
        try {
            second.writeInput(CONTENT.generateBytes(2000, 500));
            second.sendSignal("TERM");
            second.waitForExit().assertFailure("keeps 500 unacknowledged bytes");
        } finally {
            server.resume();
        }
        arguments[3] = "--drain";
        cluster.commands().runCommand(arguments).assertSuccess();

        assertRecorded(2500);
    }

    @Test
    void keepsBacklogAfterStandbyWithoutSpoolHasAppended() throws Exception {
        RunningCommand recorder = startRecorder(1000);
        recorder.sendSignal("STOP");
        RunningCommand standby = cluster.commands().startCommand("record", path, "--take-over");
        standby.writeInput(new byte[5000]);
        standby.waitForAcknowledgement(6000);
        recorder.writeInput(CONTENT.generateBytes(1000, 500));
        recorder.sendSignal("CONT");
        recorder.waitForExit().assertFailure("keeps 500 unacknowledged bytes");

        RunningCommand successor = startCommand("--take-over");
        successor.writeInput(CONTENT.generateBytes(1500, 100));
        successor.closeInput();
        successor.waitForExit().assertSuccess();
        standby.closeInput();
        standby.waitForExit();
        // The successor has another pipe, so its input starts another file.
        List<FileStatus> files = listFiles();
        assertThat(readFile(files.get(files.size() - 2))).isEqualTo(CONTENT.generateBytes(1000, 500));
        assertThat(readFile(files.getLast())).isEqualTo(CONTENT.generateBytes(1500, 100));
    }

    @ParameterizedTest
    @ValueSource(strings = {"/%H --segment-time=1m", "/%Q --segment-time=1h", "/%s --segment-time=10ms", "/a --drain"})
    void refusesInvalidOptions(String arguments) throws Exception {
        cluster.commands().runCommand(("record " + arguments).split(" ", -1)).assertUsageError();
    }

    @Test
    void recordsAndStopsWhileStderrIsBlocked() throws Exception {
        Process recorder = startWithBlockedOutput("--spool-directory=" + spool);
        recorder.getOutputStream().write(CONTENT.generateBytes(0, 1000));
        recorder.getOutputStream().flush();
        waitForLength(1000);
        ProcessSignals.sendSignal(recorder.pid(), "TERM");

        assertThat(recorder.waitFor(Conditions.TIMEOUT)).isTrue();
        assertThat(recorder.exitValue()).isZero();
        assertRecorded(1000);
    }

    @Test
    void recordsWithoutSpoolWhileStdoutIsBlocked() throws Exception {
        Process recorder = startWithBlockedOutput("--flush-interval=1ms");
        int length = 6000;
        for (int offset = 0; offset < length; offset++) {
            recorder.getOutputStream().write('a');
            recorder.getOutputStream().flush();
            if (offset == 0) {
                waitForLength(1);
            }
            // Each byte gets its own flush, so that more than 4,096 lines are pending.
            Thread.sleep(2);
        }

        waitForLength(length);
        recorder.destroy();
    }

    @Test
    void continuesMp4AfterDrain(@TempDir Path outputDirectory) throws Exception {
        byte[] clip = Clips.encodeClip(4, Clips.H264_AND_AAC + Clips.FRAGMENTED_MP4);
        int crashOffset = Clips.findFragment(clip, 2) + 2000;
        Path pipe = outputDirectory.resolve("pipe");
        ProcessBuilder command = createCommandOnNamedPipe(pipe);
        RunningCommand successor;
        try (var output = new RandomAccessFile(pipe.toFile(), "rw")) {
            var recorder = new RunningCommand(cluster.commands().startProcess(command));
            output.write(clip, 0, crashOffset);
            recorder.waitForAcknowledgement(Clips.findFragment(clip, 2));
            waitUntil("the spool has the input", () -> getSpoolBytes("data-") == crashOffset);
            recorder.sendSignal("KILL");
            recorder.waitForExit();
            startCommand("--drain").waitForExit().assertSuccess();

            successor = new RunningCommand(cluster.commands().startProcess(command));
            output.write(clip, crashOffset, clip.length - crashOffset);
        }
        successor.waitForExit().assertSuccess();

        assertThat(listFiles())
                .extracting(FileStatus::getName)
                .containsExactly("log.bin", "log.bin.unparsed", "log_001.bin");
        var frames = new ArrayList<String>();
        for (FileStatus file : List.of(listFiles().getFirst(), listFiles().getLast())) {
            frames.addAll(Clips.decodeFrames("-i " + Files.write(outputDirectory.resolve("file"), readFile(file))));
        }
        assertThat(frames).hasSize(100);
    }

    private ProcessBuilder createCommandOnNamedPipe(Path pipe) throws Exception {
        cluster.commands()
                .runCommand(new ProcessBuilder("mkfifo", pipe.toString()))
                .assertSuccess();
        return cluster.commands()
                .createProcessBuilder("record", path, "--spool-directory=" + spool)
                .redirectInput(pipe.toFile());
    }

    /** Starts a recorder whose stdout and stderr are one full pipe. */
    private Process startWithBlockedOutput(String option) throws IOException {
        ProcessBuilder builder = cluster.commands().createProcessBuilder("record", path, option);
        var command = new ArrayList<>(List.of("sh", "-c", "head -c 1000000 /dev/zero & exec \"$@\"", "sh"));
        command.addAll(builder.command());
        return cluster.commands().startProcess(builder.command(command).redirectErrorStream(true));
    }

    private int readIndexLength() throws IOException {
        int lengthFieldOffset = 16;
        return ByteBuffer.wrap(Files.readAllBytes(spool.resolve("index"))).getInt(lengthFieldOffset);
    }

    private void waitForLength(long length) throws Exception {
        cluster.client().createDirectory(directory, true);
        waitUntil(
                "the file has " + length + " bytes",
                () -> listFiles().stream().anyMatch(file -> file.length() == length));
    }

    private RunningCommand startRecorder(int length, String... options) throws Exception {
        RunningCommand recorder = startCommand(options);
        recorder.writeInput(CONTENT.generateBytes(0, length));
        recorder.waitForAcknowledgement(length);
        return recorder;
    }

    private RunningCommand startCommand(String... options) throws IOException {
        return cluster.commands()
                .startCommand(ObjectArrays.concat(
                        new String[] {"record", path, "--spool-directory=" + spool}, options, String.class));
    }

    private void assertRecorded(int length) throws IOException {
        var content = new ByteArrayOutputStream();
        for (FileStatus file : listFiles()) {
            assertThat(file.isOpen()).isFalse();
            assertThat(file.length()).isPositive();
            content.writeBytes(readFile(file));
        }
        assertThat(content.toByteArray()).isEqualTo(CONTENT.generateBytes(0, length));
    }

    private static byte[] readFile(FileStatus file) throws IOException {
        try (InputStream input = cluster.client().openFile(file.path())) {
            return input.readAllBytes();
        }
    }

    private List<FileStatus> listFiles() throws IOException {
        return cluster.client().listDirectory(directory);
    }

    private long getSpoolBytes(String namePrefix) throws IOException {
        try (Stream<Path> files = Files.list(spool)) {
            return files.filter(file -> file.getFileName().toString().startsWith(namePrefix))
                    .mapToLong(file -> file.toFile().length())
                    .sum();
        }
    }
}
