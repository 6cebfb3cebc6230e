package io.leasefs.verification.gateway;

import static io.leasefs.testkit.Conditions.waitUntil;
import static io.leasefs.verification.recording.Ffmpeg.FRAGMENTED_MP4;
import static io.leasefs.verification.recording.Ffmpeg.H264_AND_AAC;
import static io.leasefs.verification.recording.Ffmpeg.LARGE_FRAMES;
import static io.leasefs.verification.recording.Ffmpeg.MPEG_TS;
import static io.leasefs.verification.recording.Ffmpeg.SOURCE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.client.CreateOptions;
import io.leasefs.client.FileStatus;
import io.leasefs.gateway.RawConnection;
import io.leasefs.media.BoundaryScanner;
import io.leasefs.verification.acceptance.CommandResult;
import io.leasefs.verification.acceptance.RunningCommand;
import io.leasefs.verification.recording.Ffmpeg;
import java.io.IOException;
import java.io.OutputStream;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Uploads and downloads with the installed ffmpeg, and recordings that are cut. */
class FfmpegRecordingTest extends GatewayTestCase {
    private static final int FRAME_RATE = 25;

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
        String unparsedPath = path + "/recorder-TERM.unparsed";
        assertThat(gateway.readFile(unparsedPath))
                .isEqualTo(Arrays.copyOfRange(clip.bytes, clip.boundary, clip.bytes.length));
        List<FileStatus> recordings = gateway.cluster.client().listDirectory(path).stream()
                .filter(file -> !file.path().equals(unparsedPath))
                .toList();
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
        assertThat(result.stderr()).contains("stdin ended inside");
        assertThat(gateway.readFile(path + ".unparsed"))
                .isEqualTo(Arrays.copyOfRange(clip.bytes, clip.boundary, clip.bytes.length));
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

    /** Without encoding, ffmpeg closes each connection while most of its segment is still in the kernel's buffer. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "-f segment -segment_time 1 %s/%%03d.ts",
                "-f hls -hls_time 1 -hls_list_size 0 %s/a.m3u8",
                "-f hls -hls_time 1 -hls_list_size 0 -http_persistent 1 -method PUT %s/a.m3u8"
            })
    void storesEverySegmentOfCopiedStreamWhole(String output, @TempDir Path directory) throws Exception {
        Path clip = Files.write(directory.resolve("clip"), Ffmpeg.encodeClip(20, LARGE_FRAMES + MPEG_TS));
        for (String target : List.of(directory.toString(), getUrl(path))) {
            String options = target.startsWith("/") ? output.replace(" -method PUT", "") : output;
            Ffmpeg.runCommand("-i " + clip + " -c copy " + options.formatted(target))
                    .assertSuccess();
        }
        Files.delete(clip);

        try (Stream<Path> files = Files.list(directory)) {
            for (Path file : files.toList()) {
                String storedPath = path + "/" + file.getFileName();
                if (storedPath.endsWith(".m3u8")) {
                    waitForFinalManifest(storedPath, "#EXT-X-ENDLIST");
                }
                assertThat(gateway.readWhenClosed(storedPath))
                        .hasSize((int) Files.size(file))
                        .isEqualTo(Files.readAllBytes(file));
            }
        }
        assertThat(gateway.cluster.client().listDirectory(path)).hasSizeGreaterThanOrEqualTo(20);
    }

    @ParameterizedTest
    @CsvSource({
        "-f hls -hls_time 1 -hls_playlist_type event,/live.m3u8,#EXT-X-ENDLIST",
        "-f dash -seg_duration 1,/live.mpd,type=\"static\""
    })
    void updatesManifestOfLiveStream(String format, String name, String finalText) throws Exception {
        RunningCommand uploader =
                startFfmpeg("-re " + SOURCE + H264_AND_AAC + " " + format + " " + getUrl(path + name));
        gateway.waitForLength(path + name, 1);
        var versions = new HashSet<String>();
        waitUntil("the manifest has had four versions", () -> {
            versions.add(readManifest(path + name));
            return versions.size() == 4;
        });
        uploader.sendSignal("INT");
        uploader.waitForExit();

        waitForFinalManifest(path + name, finalText);
        assertThat(Ffmpeg.decodeFrames("-i " + getUrl(path + name))).hasSizeGreaterThan(3 * FRAME_RATE);
        assertThat(gateway.cluster.client().listTrashPage(path, null).getEntriesList())
                .isEmpty();
    }

    @Test
    void followerResumesAtItsOffsetAfterEachGatewayRestart() throws Exception {
        byte[] clip = Ffmpeg.encodeClip(15, H264_AND_AAC + MPEG_TS);
        RunningCommand follower;
        try (OutputStream output =
                gateway.cluster.client().createFile(path, CreateOptions.DEFAULT.withCreateParents(true))) {
            int partBytes = clip.length / 3;
            output.write(clip, 0, partBytes);
            output.flush();
            follower = startFfmpeg("-v fatal -reconnect 1 -reconnect_on_network_error 1 -analyzeduration 500000 -i "
                    + getUrl(path) + "?follow -flush_packets 1 -vsync passthrough -f framecrc -");
            for (int part = 1; part <= 2; part++) {
                waitUntil(
                        "the gateway has sent a part",
                        () -> gateway.readMetric("sent_bytes_total") > 0 && gateway.readMetric("active_downloads") > 0);
                gateway.node.kill();
                gateway.cluster.nodes().startNode(gateway.node);
                output.write(clip, part * partBytes, part == 1 ? partBytes : clip.length - 2 * partBytes);
                output.flush();
            }
        }
        assertThat(Ffmpeg.parseFrames(follower.waitForExit()))
                .hasSize(15 * FRAME_RATE)
                .isEqualTo(Ffmpeg.decodeFrames("-i " + getUrl(path)));
    }

    private static String readManifest(String path) throws Exception {
        HttpResponse<byte[]> response = gateway.getPath(path);
        assertThat(response.statusCode()).isEqualTo(200);
        return new String(response.body(), UTF_8);
    }

    private static void waitForFinalManifest(String path, String finalText) throws Exception {
        gateway.waitForLength(path, 1);
        waitUntil(path + " has " + finalText, () -> readManifest(path).contains(finalText));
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
        return gateway.getFileUrl(path);
    }
}
