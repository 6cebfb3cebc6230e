package io.leasefs.recorder;

import static io.leasefs.testkit.Clips.FRAGMENTED_MP4;
import static io.leasefs.testkit.Clips.H264_AND_AAC;
import static io.leasefs.testkit.Clips.MATROSKA;
import static io.leasefs.testkit.Clips.MPEG_TS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.leasefs.media.scan.InputFormat;
import io.leasefs.protocol.wire.FeedAlert;
import io.leasefs.recorder.runtime.Notice;
import io.leasefs.recorder.split.FileNames;
import io.leasefs.testkit.Clips;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Input that is no supported container, in a series and in single files. */
class UnparsedInputTest extends SimulatedRecorder {
    private static final ByteString STATUS_LINE = ByteString.copyFromUtf8("Setting pipeline to PAUSED ...\n");

    @ParameterizedTest
    @ValueSource(strings = {MPEG_TS, FRAGMENTED_MP4, MATROSKA})
    void recordsContainerAfterBinaryData(String format) throws Exception {
        byte[] clip = Clips.encodeClip(3, H264_AND_AAC + format);
        ByteString prefix = ByteString.copyFrom(new byte[100]).concat(generateBytes(0, 5000));
        addBytes(prefix.concat(ByteString.copyFrom(clip)));
        finishRecording();

        assertThat(listPaths()).containsExactly("/0000.unparsed", "/0000_001");
        assertThat(readUnparsedBytes()).isEqualTo(prefix);
        assertThat(decodeAllFiles()).isEqualTo(decodeFrames(clip));
        assertThat(listAlerts()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {MPEG_TS, FRAGMENTED_MP4, MATROSKA})
    void keepsStatusLinesOutOfFilesWithMediaExtension(String format) throws Exception {
        byte[] clip = Clips.encodeClip(3, H264_AND_AAC + format);
        restartAsSeries("/%M.mp4");
        addBytes(STATUS_LINE);
        cluster.runFor(Duration.ofSeconds(3));
        addBytes(ByteString.copyFrom(clip).concat(STATUS_LINE));
        finishRecording();

        assertThat(listPaths()).containsExactly("/00.mp4.unparsed", "/00_001.mp4", "/00_001.mp4.unparsed");
        assertThat(decodeAllFiles()).isEqualTo(decodeFrames(clip));
    }

    @Test
    void failsIfSeriesWithMediaExtensionGetsOnlyText() throws Exception {
        restartAsSeries("/%M.ts");
        addBytes(STATUS_LINE);

        assertThat(host.endInput()).contains("--format raw");
        assertThat(readUnparsedBytes()).isEqualTo(STATUS_LINE);
        assertThat(listAlerts()).contains(FeedAlert.Kind.UNPLAYABLE);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                H264_AND_AAC + " -f flv",
                " -c:v mpeg2video -c:a mp2 -f vob",
                " -an -c:v libx264 -f h264",
                " -an -c:v mjpeg -pix_fmt yuvj420p -f mjpeg",
                " -c:v mjpeg -pix_fmt yuvj420p -c:a aac" + MPEG_TS
            })
    void reportsStreamThatDoesNotPlayAtOnceAndStoresIt(String options) throws Exception {
        byte[] clip = Clips.encodeClip(CLIP_SECONDS, options);
        addSteps(clip, 0, 50);
        assertThat(host.listNotices(Notice.Kind.INPUT_PROBLEM))
                .singleElement()
                .asString()
                .contains("-f ");
        assertThat(listAlerts()).containsExactly(FeedAlert.Kind.UNPLAYABLE);
        addSteps(clip, 50, STEP_COUNT);

        assertThat(host.endInput()).contains("-f ");
        assertThat(ByteString.copyFrom(readRecordings()).size()
                        + readUnparsedBytes().size())
                .isGreaterThanOrEqualTo(clip.length);
    }

    @Test
    void failsIfEncoderRestartsWithFormatThatCannotBeCut() throws Exception {
        ByteString flv = ByteString.copyFrom(Clips.encodeClip(3, H264_AND_AAC + " -f flv"));
        addBytes(ByteBuffer.wrap(Clips.encodeClip(2, H264_AND_AAC + MPEG_TS)));
        addBytes(flv);

        assertThat(host.endInput()).isNotEmpty();
        assertThat(readUnparsedBytes().endsWith(flv)).isTrue();
        assertThat(listAlerts()).contains(FeedAlert.Kind.UNPLAYABLE);
    }

    @ParameterizedTest
    @CsvSource({
        MPEG_TS + ", -c:v mpeg2video, true",
        MPEG_TS + ", -c:v libx264 -mpegts_start_pid 300, true",
        FRAGMENTED_MP4 + ", -c:v libx264, true",
        MPEG_TS + ", -c:v libx264, false"
    })
    void failsWithoutSpoolIfOtherVideoFollows(String firstFormat, String nextEncoding, boolean shouldFail)
            throws Exception {
        restartAsSingleFile("/one.ts", false);
        addBytes(ByteBuffer.wrap(Clips.encodeClip(2, H264_AND_AAC + " " + firstFormat)));
        addBytes(ByteBuffer.wrap(Clips.encodeClip(2, " " + nextEncoding + " -c:a aac" + MPEG_TS)));

        assertThat(host.endInput().contains("does not play")).isEqualTo(shouldFail);
        assertThat(listAlerts().contains(FeedAlert.Kind.UNPLAYABLE)).isEqualTo(shouldFail);
    }

    @Test
    void nextRecorderClearsAlertWithFileThatPlays() throws Exception {
        addBytes(generateBytes(0, 10_000));
        cluster.runFor(Duration.ofSeconds(2));
        host.requestStop();
        assertThat(host.waitForExit()).contains("--format raw");
        assertThat(listAlerts()).containsExactly(FeedAlert.Kind.UNPLAYABLE);

        host.replacePipe();
        restartRecorder();
        addBytes(ByteBuffer.wrap(Clips.encodeClip(2, H264_AND_AAC + MPEG_TS)));
        finishRecording();

        assertThat(listAlerts()).isEmpty();
    }

    @Test
    void statedContainerRefusesOthers() throws Exception {
        ByteString clip = ByteString.copyFrom(Clips.encodeClip(2, H264_AND_AAC + MATROSKA));
        host.format = InputFormat.MPEGTS;
        restartRecorder();
        addBytes(clip);

        assertThat(host.endInput()).isNotEmpty();
        assertThat(readUnparsedBytes()).isEqualTo(clip);
    }

    @Test
    void raisesAlertForDamageAndResumes() throws Exception {
        byte[] clip = Clips.encodeClip(4, H264_AND_AAC + MPEG_TS);
        int offset = Clips.findVideoFrames(clip).get(40) + 50;
        addBytes(ByteBuffer.wrap(clip, 0, offset));
        addBytes(generateBytes(0, 1000));
        addBytes(ByteBuffer.wrap(clip, offset, clip.length - offset));
        finishRecording();

        assertThat(listPaths()).containsExactly("/0000", "/0000.unparsed", "/0000_001");
        assertThat(decodeAllFiles()).hasSizeGreaterThan(85).isSubsetOf(decodeFrames(clip));
        assertThat(listAlerts()).containsExactly(FeedAlert.Kind.UNPARSED_INPUT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void separatesLastFrameOfTransportStreamThatIsCutBetweenPackets(boolean isSpooled) throws Exception {
        byte[] clip = Clips.encodeClip(3, " -an -c:v libx264 -g 25 -bf 0" + MPEG_TS);
        ByteString input =
                ByteString.copyFrom(clip, 0, Clips.findVideoFrames(clip).get(25) + 188);
        restartAsSingleFile("/camera.ts", isSpooled);
        addBytes(input);

        assertThat(host.endInput()).contains("stdin ended inside");
        assertThat(listPaths()).containsExactly("/camera.ts", "/camera.ts.unparsed");
        assertThat(readRecordings().getFirst().concat(readUnparsedBytes())).isEqualTo(input);
        assertThat(decodeAllFiles()).hasSize(25);
        assertThat(listAlerts()).containsExactly(FeedAlert.Kind.UNPARSED_INPUT);
    }

    /** The limit that the manual states: only a decoder knows that stuffing does not end a frame. */
    @Test
    void takesStuffingInsideFrameForItsEnd() throws Exception {
        byte[] clip = Clips.encodeClip(3, " -an -c:v libx264 -g 25 -bf 0" + MPEG_TS);
        int packetOffset = Clips.findVideoFrames(clip).get(25) + 188;
        ByteString stuffedPacket = ByteString.copyFrom(
                        new byte[] {0x47, 1, 0, (byte) (clip[packetOffset + 3] | 0x30), 3, 0, -1, -1})
                .concat(ByteString.copyFrom(clip, packetOffset + 4, 180));
        ByteString input = ByteString.copyFrom(clip, 0, packetOffset).concat(stuffedPacket);
        addBytes(input);
        finishRecording();

        assertThat(readRecordings()).containsExactly(input);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsLastFrameOfRegularFileWithoutSignOfItsEnd(boolean isSpooled) throws Exception {
        byte[] clip = Clips.encodeClip(3, " -an -c:v libx264 -g 25 -bf 0" + MPEG_TS);
        ByteString input =
                ByteString.copyFrom(clip, 0, Clips.findVideoFrames(clip).get(25) + 188);
        host.pipe.isRegularFile = true;
        restartAsSingleFile("/camera.ts", isSpooled);
        addBytes(input);
        finishRecording();

        assertThat(readRecordings()).containsExactly(input);
    }

    @ParameterizedTest
    @CsvSource({"series", "spooled", "unspooled"})
    void storesArchiveOfClipsUnchanged(String mode) throws Exception {
        ByteString mp4 = ByteString.copyFrom(Clips.encodeClip(3, H264_AND_AAC + FRAGMENTED_MP4));
        ByteString matroska = ByteString.copyFrom(Clips.encodeClip(3, H264_AND_AAC + MATROSKA));
        ByteString entryHeader = ByteString.copyFromUtf8("clip" + "\0".repeat(508));
        ByteString archive = ByteString.copyFrom(
                List.of(entryHeader, mp4.substring(0, mp4.size() / 2), entryHeader, matroska, entryHeader, mp4));
        if (mode.equals("series")) {
            host.format = InputFormat.RAW;
            restartRecorder();
        } else {
            restartAsSingleFile("/clips.tar", mode.equals("spooled"));
        }
        addBytes(archive);
        finishRecording();

        assertThat(readRecordings()).containsExactly(archive);
    }

    @ParameterizedTest
    @CsvSource({"false, -faststart", "true, -faststart", "false, +faststart", "true, +faststart"})
    void singleFileStoresMp4WithoutFragmentsUnchanged(boolean isSpooled, String flag) throws Exception {
        Path file = directory.resolve("movie.mp4");
        Clips.runFfmpeg(Clips.SOURCE + " -t 2" + H264_AND_AAC + " -movflags " + flag + " " + file);
        ByteString movie = ByteString.copyFrom(Files.readAllBytes(file));
        host.pipe.maxReadBytes = 1000;
        restartAsSingleFile("/movie.mp4", isSpooled);
        addBytes(movie);
        finishRecording();

        assertThat(readRecordings()).containsExactly(movie);
    }

    @Test
    void singleFileFlushesEachWriteOfRandomDataWhole() throws Exception {
        host.flushInterval = Duration.ofMillis(100);
        restartAsSingleFile("/data", false);
        for (long length = 10; length <= 3000; length += 10) {
            addBytes(generateBytes(length - 10, 10));
            cluster.runFor(Duration.ofMillis(200));
            assertThat(host.flushedLengths).hasSize((int) length / 10).endsWith(length);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void raisesAlertWhileAudioArrivesWithoutVideo(int videoSeconds) throws Exception {
        byte[] clip = Clips.encodeClip(45, H264_AND_AAC + " -s 96x64" + MPEG_TS);
        int videoEndOffset = Clips.findVideoFrames(clip).get(25 * videoSeconds);
        for (int offset = 0; offset < clip.length; offset += 188) {
            if (offset < videoEndOffset || (ByteBuffer.wrap(clip).getShort(offset + 1) & 0x1FFF) != 0x100) {
                addBytes(ByteBuffer.wrap(clip, offset, 188));
            }
            cluster.runFor(Duration.ofSeconds(45).dividedBy(clip.length / 188));
        }
        assertThat(listAlerts()).contains(FeedAlert.Kind.UNPLAYABLE);

        addBytes(ByteBuffer.wrap(clip));
        finishRecording();
        assertThat(listAlerts()).doesNotContain(FeedAlert.Kind.UNPLAYABLE);
    }

    /** Each prefix of random data can look like the start of a container. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void singleFileAcknowledgesEveryByteOfRandomData(boolean isSpooled) throws Exception {
        for (int index = 0; index < 300; index++) {
            host.replacePipe();
            restartAsSingleFile("/" + index, isSpooled);
            int length = 1 + index * 7;
            ByteString input =
                    ByteString.copyFrom(new byte[] {(byte) index}).concat(generateBytes(index * 10_000L, length - 1));
            addBytes(input);
            cluster.waitUntil(() -> host.flushedLengths.contains((long) length), Duration.ofSeconds(5));
            finishRecording();
            assertThat(ByteString.copyFrom(reader.readFile("/" + index))).isEqualTo(input);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {MPEG_TS, " -f mp4 -movflags frag_keyframe+empty_moov", MATROSKA, " -f flv"})
    void fileWithoutSpoolEqualsInput(String format) throws Exception {
        byte[] clip = Clips.encodeClip(CLIP_SECONDS, H264_AND_AAC + format);
        restartAsSingleFile("/camera", false);
        addSteps(clip, 0, STEP_COUNT);
        finishRecording();

        assertThat(readRecordings()).containsExactly(ByteString.copyFrom(clip));
        assertThat(host.flushedLengths).hasSizeBetween(7, 10).isSorted().endsWith((long) clip.length);
    }

    @Test
    void stopWithoutSpoolSeparatesPartialFragment() throws Exception {
        byte[] clip = Clips.encodeClip(3, H264_AND_AAC + FRAGMENTED_MP4);
        int boundary = Clips.findFragment(clip, 2);
        restartAsSingleFile("/camera.mp4", false);
        addBytes(ByteBuffer.wrap(clip, 0, boundary + 3000));
        host.requestStop();

        assertThat(host.waitForExit()).isEmpty();
        assertThat(readRecordings()).containsExactly(ByteString.copyFrom(clip, 0, boundary));
        assertThat(readUnparsedBytes()).isEqualTo(ByteString.copyFrom(clip, boundary, 3000));
        assertThat(listAlerts()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 4})
    void fileWithoutSpoolFailsAtTextInMp4(int precedingBoxCount) throws Exception {
        ByteString clip = ByteString.copyFrom(Clips.encodeClip(3, H264_AND_AAC + FRAGMENTED_MP4));
        int offset = 0;
        for (int index = 0; index < precedingBoxCount; index++) {
            offset += clip.asReadOnlyByteBuffer().getInt(offset);
        }
        ByteString input = clip.substring(0, offset).concat(STATUS_LINE).concat(clip.substring(offset));
        restartAsSingleFile("/camera.mp4", false);
        addBytes(input);
        cluster.runFor(Duration.ofSeconds(1));
        assertThat(listAlerts()).containsExactly(FeedAlert.Kind.UNPLAYABLE);

        assertThat(host.endInput()).contains("does not play", "--spool-directory");
        assertThat(readRecordings()).containsExactly(input);
    }

    private void restartAsSeries(String pattern) throws IOException {
        host.names = FileNames.createSeries(pattern, Duration.ofMinutes(1));
        restartRecorder();
    }

    private void restartAsSingleFile(String path, boolean isSpooled) throws IOException {
        host.names = new FileNames(path, 0);
        host.isSpooled = isSpooled;
        restartRecorder();
    }
}
