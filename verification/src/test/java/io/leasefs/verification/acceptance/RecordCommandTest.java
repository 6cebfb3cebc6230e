package io.leasefs.verification.acceptance;

import static io.leasefs.testkit.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.cli.cluster.LocalNode;
import io.leasefs.testkit.Clips;
import io.leasefs.testkit.SeededContent;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecordCommandTest {
    private static final SeededContent CONTENT = new SeededContent(1);

    @AutoClose
    private static TestCluster cluster;

    private static CommandRunner commands;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = TestCluster.startCluster(TestCluster.MINIMAL_SETTINGS);
        commands = cluster.commands();
    }

    @Test
    void flushesAtExactMultiplesAndAppends() throws Exception {
        assertThat(commands.runWithInput(
                                CONTENT.generateBytes(0, 5_000_000), "record", "/sized/file", "--flush-bytes", "1.5MiB")
                        .assertSuccess()
                        .getLines())
                .containsExactly("1572864", "3145728", "4718592", "5000000");
        assertThat(commands.runWithInput(
                                CONTENT.generateBytes(5_000_000, 20),
                                "record",
                                "/sized/file",
                                "--append",
                                "--flush-bytes=10")
                        .assertSuccess()
                        .getLines())
                .containsExactly("5000010", "5000020");
        assertThat(cluster.verifyFile("/sized/file", CONTENT)).isEqualTo(5_000_020);
    }

    @Test
    void recordsEmptyInput() throws Exception {
        assertThat(commands.runCommand("record", "/empty").assertSuccess().getLines())
                .containsExactly("0");
        assertThat(cluster.client().getStatus("/empty").isOpen()).isFalse();
    }

    @Test
    void flushesByTimeWhileStdinIsIdle() throws Exception {
        RunningCommand recorder = commands.startCommand("record", "/timed", "--flush-interval", "100ms");
        for (int offset = 0; offset < 30; offset += 10) {
            recorder.writeInput(CONTENT.generateBytes(offset, 10));
            recorder.waitForAcknowledgement(offset + 10);
            assertThat(cluster.verifyFile("/timed", CONTENT)).isEqualTo(offset + 10);
        }
        recorder.closeInput();
        assertThat(recorder.waitForExit().assertSuccess().getLines()).containsExactly("10", "20", "30");
    }

    @Test
    void keepsReadingWhileFlushIsInFlight() throws Exception {
        RunningCommand recorder = commands.startCommand("record", "/stalled", "--flush-bytes", "100000");
        recorder.writeInput(CONTENT.generateBytes(0, 100_000));
        recorder.waitForAcknowledgement(100_000);

        // No flush completes with two servers, and a pipe holds only 64 KiB.
        LocalNode server = cluster.nodes().getChunkServers().getFirst();
        server.pause();
        try {
            recorder.writeInput(CONTENT.generateBytes(100_000, 2_000_000));
            assertThat(recorder.getAcknowledgedLengths()).containsExactly(100_000L);
        } finally {
            server.resume();
        }
        recorder.closeInput();
        assertThat(recorder.waitForExit().assertSuccess().getLines()).hasSize(21);
        assertThat(cluster.verifyFile("/stalled", CONTENT)).isEqualTo(2_100_000);
    }

    @Test
    void sigtermClosesFileWithEverythingThatWasRead() throws Exception {
        RunningCommand recorder = commands.startCommand("record", "/terminated", "--flush-interval", "1h");
        recorder.writeInput(CONTENT.generateBytes(0, 1_234_567));
        waitUntil("stdin is read", () -> recorder.countUnreadInputBytes() == 0);

        recorder.sendSignal("TERM");
        assertThat(recorder.waitForExit().assertSuccess().getLines()).containsExactly("1234567");
        assertThat(recorder.getErrorText()).contains("termination signal", "/terminated");
        assertThat(cluster.client().getStatus("/terminated").isOpen()).isFalse();
        assertThat(cluster.verifyFile("/terminated", CONTENT)).isEqualTo(1_234_567);
    }

    @Test
    void sigtermKeepsCutFrameInTheOnlyFileThatTokenCovers(@TempDir Path directory) throws Exception {
        String token = commands.runCommand("admin", "token", "create", "one", "--allow=record", "--prefix=/one.mkv")
                .assertSuccess()
                .getText();
        Path config = Files.writeString(
                directory.resolve("client.properties"),
                Files.readString(cluster.nodes().getClientConfigFile()).replaceAll("(?m)^token.*", "token=" + token));
        byte[] clip = Clips.encodeClip(3, Clips.H264_AND_AAC + Clips.MATROSKA);
        byte[] input = Arrays.copyOf(clip, clip.length / 2);
        RunningCommand recorder = commands.startCommand("record", "--config=" + config, "/one.mkv");
        recorder.writeInput(input);
        waitUntil("stdin is read", () -> recorder.countUnreadInputBytes() == 0);

        recorder.sendSignal("TERM");

        recorder.waitForExit().assertSuccess();
        assertThat(commands.runCommand("cat", "/one.mkv").stdout().toByteArray())
                .isEqualTo(input);
    }

    /** dd sets the flag on the pipe that the standby inherits. A read then returns no bytes at once. */
    @Test
    void standbyWithEmptyNonBlockingInputFencesNobody() throws Exception {
        RunningCommand recorder = commands.startCommand("record", "/guarded", "--flush-bytes=10");
        recorder.writeInput(CONTENT.generateBytes(0, 10));
        recorder.waitForAcknowledgement(10);
        ProcessBuilder builder = commands.createProcessBuilder("record", "/guarded", "--flush-bytes=10", "--take-over");
        builder.command().addAll(0, List.of("sh", "-c", "dd iflag=nonblock count=0 status=none; exec \"$@\"", "sh"));
        Process process = commands.startProcess(builder);
        var standby = new RunningCommand(process);
        assertThat(process.waitFor(Duration.ofSeconds(4))).isFalse();

        standby.closeInput();

        assertThat(standby.waitForExit().assertSuccess().stderr()).contains("no recorder was fenced");
        recorder.writeInput(CONTENT.generateBytes(10, 10));
        recorder.closeInput();
        recorder.waitForExit().assertSuccess();
    }

    @Test
    void keepsRecordingAfterStdoutCloses() throws Exception {
        Process process =
                commands.startProcess(commands.createProcessBuilder("record", "/unwatched", "--flush-bytes=1000"));
        process.getInputStream().close();
        try (OutputStream input = process.getOutputStream()) {
            input.write(CONTENT.generateBytes(0, 300_000));
        }
        assertThat(process.waitFor()).isZero();
        assertThat(cluster.verifyFile("/unwatched", CONTENT)).isEqualTo(300_000);
    }

    @Test
    void refusesExistingMissingAndOpenFiles() throws Exception {
        try (OutputStream _ = cluster.client().createFile("/held")) {
            commands.runCommand("record", "/held").assertFailure("/held", "--append");
            commands.runCommand("record", "--append", "/held").assertFailure("/held", "recover-lease");
        }
        commands.runCommand("record", "--append", "/missing").assertFailure("/missing");
    }
}
