package io.leasefs.verification.gateway;

import static io.leasefs.verification.acceptance.Conditions.waitUntil;
import static io.leasefs.verification.recording.Ffmpeg.FRAGMENTED_MP4;
import static io.leasefs.verification.recording.Ffmpeg.H264_AND_AAC;
import static io.leasefs.verification.recording.Ffmpeg.MPEG_TS;
import static io.leasefs.verification.recording.Ffmpeg.SOURCE;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.client.FileStatus;
import io.leasefs.client.recording.BoundaryScanner;
import io.leasefs.verification.acceptance.CommandResult;
import io.leasefs.verification.acceptance.RunningCommand;
import io.leasefs.verification.recording.Ffmpeg;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The recipes of docs/gateway.md, and recordings that are cut, with the installed ffmpeg. */
class FfmpegRecordingTest {
    private static final int FRAME_RATE = 25;

    @AutoClose
    private static GatewayFixture gateway;

    private static int pathCount;

    private final String path = "/cameras/" + ++pathCount;

    /** The start of a clip, which ends inside a frame. */
    private static final class CutClip {
        final byte[] bytes;
        final int boundary;

        CutClip(String format) throws InterruptedException {
            byte[] clip = Ffmpeg.encodeClip(3, H264_AND_AAC + format);
            bytes = Arrays.copyOf(clip, clip.length * 5 / 6 | 1);
            var scanner = new BoundaryScanner();
            scanner.scanBytes(ByteBuffer.wrap(bytes));
            boundary = (int) scanner.getBoundary();
            assertThat(boundary).isLessThan(bytes.length);
        }

        void assertRecordedAt(String path) throws Exception {
            assertThat(gateway.readWhenClosed(path)).isEqualTo(Arrays.copyOf(bytes, boundary));
            assertThat(Ffmpeg.decodeFrames("-i " + getUrl(path))).hasSizeGreaterThanOrEqualTo(2 * FRAME_RATE);
        }
    }

    @BeforeAll
    static void startCluster() throws IOException {
        gateway = new GatewayFixture();
    }

    @ParameterizedTest
    @ValueSource(strings = {MPEG_TS, FRAGMENTED_MP4 + " -method PUT -auth_type basic -send_expect_100 1"})
    void recordsPlaysAndSeeks(String format) throws Exception {
        Ffmpeg.runCommand(SOURCE + " -t 20" + H264_AND_AAC + format + " " + getUrl(path))
                .assertSuccess();
        assertThat(gateway.readWhenClosed(path)).isNotEmpty();

        List<String> frames = Ffmpeg.decodeFrames("-i " + getUrl(path));
        assertThat(frames).hasSize(20 * FRAME_RATE);
        // Without accurate seeking no frame is discarded, so only a real seek shortens the output.
        List<String> lastFrames = Ffmpeg.decodeFrames("-noaccurate_seek -ss 15 -i " + getUrl(path));
        assertThat(lastFrames).hasSizeBetween(4 * FRAME_RATE, 6 * FRAME_RATE);
        assertThat(frames).endsWith(lastFrames.toArray(String[]::new));
    }

    @ParameterizedTest
    @ValueSource(strings = {MPEG_TS, FRAGMENTED_MP4})
    void followsRecordingUntilUploaderIsKilled(String format) throws Exception {
        RunningCommand uploader = startLiveUpload(format);
        RunningCommand follower =
                startFfmpeg(Ffmpeg.createDecodeArguments("-analyzeduration 500000 -i " + getUrl(path) + "?follow"));
        waitUntil("the follower decodes frames", () -> follower.getOutputSize() > 1000);
        gateway.waitForLength(path, gateway.readFile(path).length + 1L);

        uploader.sendSignal("KILL");
        assertThat(Ffmpeg.parseFrames(follower.waitForExit()))
                .isNotEmpty()
                .isEqualTo(Ffmpeg.decodeFrames("-i " + getUrl(path)));
    }

    @ParameterizedTest
    @ValueSource(strings = {MPEG_TS, FRAGMENTED_MP4})
    void cutRecordingsEndAtLastBoundary(String format) throws Exception {
        var clip = new CutClip(format);
        try (RawConnection upload = gateway.startUpload(path + "/disconnected")) {
            upload.writeChunk(clip.bytes);
        }
        for (String signal : List.of("TERM", "KILL")) {
            RunningCommand recorder = gateway.cluster
                    .commands()
                    .startCommand("record", path + "/recorder-" + signal, "--flush-interval=100ms");
            recorder.writeInput(clip.bytes);
            recorder.waitForAcknowledgement(clip.boundary);
            recorder.sendSignal(signal);
            assertThat(recorder.waitForExit().exitCode() == 0).isEqualTo(signal.equals("TERM"));

            try (RawConnection upload = gateway.startUpload(path + "/gateway-" + signal)) {
                upload.writeChunk(clip.bytes);
                gateway.waitForLength(path + "/gateway-" + signal, clip.boundary);
                if (signal.equals("TERM")) {
                    gateway.node.stop();
                } else {
                    gateway.node.kill();
                }
            }
            gateway.cluster.nodes().startNode(gateway.node);
        }
        List<FileStatus> recordings = gateway.cluster.client().listDirectory(path);
        assertThat(recordings).hasSize(5);
        for (FileStatus recording : recordings) {
            if (recording.path().endsWith("KILL")) {
                gateway.cluster.client().startLeaseRecovery(recording.path());
            }
            clip.assertRecordedAt(recording.path());
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {MPEG_TS, FRAGMENTED_MP4})
    void truncatedPipeEndsAtLastBoundary(String format) throws Exception {
        var clip = new CutClip(format);
        CommandResult result = recordFromPipe(clip.bytes);
        assertThat(result.exitCode()).isOne();
        assertThat(result.stderr()).contains("stdin ended inside", "discarded " + (clip.bytes.length - clip.boundary));
        clip.assertRecordedAt(path);
    }

    @ParameterizedTest
    @ValueSource(strings = {MPEG_TS, FRAGMENTED_MP4})
    void completePipeKeepsEveryByte(String format) throws Exception {
        byte[] clip = Ffmpeg.encodeClip(3, H264_AND_AAC + format);
        recordFromPipe(clip).assertSuccess();
        assertThat(gateway.readWhenClosed(path)).isEqualTo(clip);
    }

    @Test
    void uploaderFailsOnLostLeaseAndOnExistingFile() throws Exception {
        RunningCommand uploader = startLiveUpload(MPEG_TS);
        long length = gateway.cluster.client().recoverLease(path);
        assertThat(uploader.waitForExit().exitCode()).isNotZero();

        var secondUpload = Ffmpeg.runCommand(
                SOURCE + " -t 1" + H264_AND_AAC + MPEG_TS + " -auth_type basic -send_expect_100 1 " + getUrl(path));
        assertThat(secondUpload.exitCode()).isNotZero();
        assertThat(secondUpload.stderr()).contains("Server returned 4");
        assertThat(Ffmpeg.runCommand("-re " + SOURCE + H264_AND_AAC + MPEG_TS + " " + getUrl(path))
                        .exitCode())
                .isNotZero();
        assertThat(gateway.readFile(path)).hasSize((int) length);
        assertThat(Ffmpeg.decodeFrames("-i " + getUrl(path))).isNotEmpty();
    }

    @Test
    void rollsOverWithSegmentMuxer() throws Exception {
        Ffmpeg.runCommand(SOURCE + " -t 6" + H264_AND_AAC + " -f segment -segment_time 2 " + getUrl(path) + "/%03d.ts")
                .assertSuccess();

        var frames = new ArrayList<String>();
        for (String name : List.of("/000.ts", "/001.ts", "/002.ts")) {
            assertThat(gateway.readWhenClosed(path + name)).isNotEmpty();
            frames.addAll(Ffmpeg.decodeFrames("-i " + getUrl(path + name)));
        }
        assertThat(frames).hasSize(6 * FRAME_RATE);
    }

    private CommandResult recordFromPipe(byte[] bytes) throws Exception {
        RunningCommand recorder = gateway.cluster.commands().startCommand("record", path);
        recorder.writeInput(bytes);
        recorder.closeInput();
        return recorder.waitForExit();
    }

    private RunningCommand startLiveUpload(String format) throws Exception {
        RunningCommand uploader = startFfmpeg("-re " + SOURCE + H264_AND_AAC + format + " " + getUrl(path));
        gateway.waitForLength(path, 1);
        return uploader;
    }

    private static RunningCommand startFfmpeg(String arguments) throws IOException {
        return new RunningCommand(gateway.cluster.commands().startProcess(Ffmpeg.createProcessBuilder(arguments)));
    }

    private static String getUrl(String path) {
        return "http://camera:" + gateway.token + "@" + gateway.node.getAddress() + "/files" + path;
    }
}
