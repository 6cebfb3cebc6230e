package io.leasefs.recorder;

import static io.leasefs.testkit.Clips.FRAGMENTED_MP4;
import static io.leasefs.testkit.Clips.H264_AND_AAC;
import static io.leasefs.testkit.Clips.MATROSKA;
import static io.leasefs.testkit.Clips.MPEG_TS;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.leasefs.media.scan.InputFormat;
import io.leasefs.protocol.wire.FeedAlert;
import io.leasefs.recorder.RecorderSettings.Role;
import io.leasefs.recorder.runtime.Notice;
import io.leasefs.recorder.split.FileNames;
import io.leasefs.testkit.Clips;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@link #host} is the standby of a recorder that is writing. Each pair has its files at {@link #PATH}. */
class StandbyTest extends SimulatedRecorder {
    private static final String PATH = "/camera";
    private static final ByteString STATUS_LINE = ByteString.copyFromUtf8("Setting pipeline to PAUSED ...\n");

    private static byte[] clip;
    private static List<Integer> frameOffsets;

    private RecorderHost primary;

    @BeforeAll
    static void encodeClip() throws Exception {
        clip = Clips.encodeClip(CLIP_SECONDS, " -an -c:v libx264 -preset ultrafast -threads 1 -g 25 -b:v 2M" + MPEG_TS);
        frameOffsets = Clips.findVideoFrames(clip);
    }

    @BeforeEach
    void createHosts() {
        startCluster(1);
        primary = createHost();
        primary.names = new FileNames(PATH, 0);
        host.names = primary.names;
    }

    static Stream<Arguments> listInputsWithoutKeyFrame() throws Exception {
        ByteString stream = ByteString.copyFrom(Clips.encodeClip(3, H264_AND_AAC + " -pat_period 0.4" + MPEG_TS));
        List<Integer> offsets = Clips.findVideoFrames(stream.toByteArray());
        byte[] mp4 = Clips.encodeClip(2, H264_AND_AAC + FRAGMENTED_MP4);
        ByteString header = ByteString.copyFrom(mp4, 0, Clips.findFragment(mp4, 0));
        ByteString lateVideo = ByteString.copyFrom(Clips.encodeClip(
                6, H264_AND_AAC + " -vf setpts=PTS+4/TB -fps_mode passthrough -max_interleave_delta 0" + MATROSKA));
        return Stream.of(
                        ByteString.EMPTY,
                        STATUS_LINE,
                        generateBytes(0, 100_000),
                        stream.substring(offsets.get(2) - 100, offsets.get(25)),
                        stream.substring(offsets.get(6), offsets.get(25)),
                        STATUS_LINE.concat(header).concat(STATUS_LINE),
                        ByteString.copyFrom(mp4, 0, header.size() + 1000).concat(header),
                        // The first video frame has the version string of the encoder.
                        lateVideo.substring(0, lateVideo.toString(ISO_8859_1).indexOf("x264 - core") / 8 * 7))
                .flatMap(input -> Stream.of(Arguments.of(input, true), Arguments.of(input, false)));
    }

    @ParameterizedTest
    @MethodSource("listInputsWithoutKeyFrame")
    void fencesNobodyWithoutKeyFrameAndStoresItsInput(ByteString input, boolean isSpooled) throws Exception {
        host.isSpooled = isSpooled;
        primary.isSpooled = isSpooled;
        startPrimary();
        startStandby();
        addBytes(input);
        cluster.runFor(Duration.ofSeconds(20));
        host.endInput();

        finishPrimary();
        assertThat(host.listNotices(Notice.Kind.STANDBY_INACTIVE)).hasSize(1);
        List<ByteString> files = readRecordings();
        assertThat(files.getFirst().equals(getFrames(0, 50))).isTrue();
        assertThat(ByteString.copyFrom(files.subList(1, files.size())).size()
                        + readUnparsedBytes().size())
                .isEqualTo(input.size());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void fencesAtFirstKeyFrame(boolean isSpooled) throws Exception {
        host.isSpooled = isSpooled;
        startPrimary();
        startStandby();
        addBytes(getFrames(30, 50));
        cluster.runFor(Duration.ofSeconds(5));
        assertThat(primary.hasExited()).isFalse();

        addBytes(getFrames(50, 100));

        assertThat(primary.waitForExit()).contains("lease lost");
        finishRecording();
        ByteString lastFile = readRecordings().getLast();
        int primaryBytes = isSpooled ? 0 : Math.toIntExact(primary.flushedLengths.getLast());
        assertThat(decodeFrames(lastFile.substring(primaryBytes)))
                .isEqualTo(decodeFrames(clip).subList(50, 100));
    }

    @ParameterizedTest
    @CsvSource({"/camera, RAW, true", "/camera, RAW, false", "/camera.log, AUTO, true", "/camera.log, AUTO, false"})
    void fencesAtFirstByteOfStatedData(String path, InputFormat format, boolean isSpooled) throws Exception {
        primary.names = new FileNames(path, 0);
        host.names = primary.names;
        host.format = format;
        host.isSpooled = isSpooled;
        startPrimary();
        startStandby();
        cluster.runFor(Duration.ofSeconds(5));
        assertThat(primary.hasExited()).isFalse();

        addBytes(STATUS_LINE);

        assertThat(primary.waitForExit()).contains("lease lost");
        finishRecording();
        assertThat(readRecordings().getLast().endsWith(STATUS_LINE)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void fencesNobodyWithVideoThatDoesNotPlay(boolean isSpooled) throws Exception {
        byte[] input = Clips.encodeClip(2, " -c:v mjpeg -pix_fmt yuvj420p -c:a aac" + MPEG_TS);
        host.isSpooled = isSpooled;
        startPrimary();
        startStandby();
        addBytes(ByteBuffer.wrap(input));

        assertThat(host.endInput()).contains("matroska");
        finishPrimary();
        assertThat(ByteString.copyFrom(readRecordings()).size()
                        + readUnparsedBytes().size())
                .isEqualTo(getFrames(0, 50).size() + input.length);
    }

    @ParameterizedTest
    @ValueSource(strings = {FRAGMENTED_MP4, MATROSKA})
    void standbyWithoutSpoolFailsIfItAppendsAnotherHeader(String format) throws Exception {
        host.isSpooled = false;
        startPrimary();
        startStandby();
        addBytes(ByteBuffer.wrap(Clips.encodeClip(2, H264_AND_AAC + format)));

        assertThat(host.endInput()).contains("does not play");
        assertThat(listAlerts()).containsExactly(FeedAlert.Kind.UNPLAYABLE);
    }

    /** The stop ends the file at the key frame with index 50. The next key frames have the indexes 75 and 100. */
    @ParameterizedTest
    @CsvSource({"1073741824, 26", "41943040, 26", "1048576, 26", "0, 26", "1073741824, 24", "1073741824, 0"})
    void keyFrameOfEarlierProcessFencesNobody(long usableBytes, int gapFrameCount) throws Exception {
        restartRecorder();
        addBytes(getFrames(0, 47));
        host.requestStop();
        addBytes(getFrames(47, 56));
        assertThat(host.waitForExit()).isEmpty();
        host.storage.diskBytes = host.storage.getUsedBytes("") + usableBytes;
        startPrimary();

        host.replacePipe();
        startStandby();
        addBytes(getFrames(56 + gapFrameCount, 56 + gapFrameCount + 15));
        cluster.runFor(Duration.ofSeconds(20));

        finishPrimary();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void drainsFullSpoolAndFencesOnlyAtKeyFrame(boolean hasKeyFrame) throws Exception {
        host.spoolBytes = 1 << 20;
        restartRecorder();
        addBytes(getFrames(0, 30));
        cluster.waitUntil(() -> !host.flushedLengths.isEmpty());
        startOutage();
        host.pipe.writeBytes(getFrames(30, 199));
        cluster.waitUntil(() -> !host.listNotices(Notice.Kind.SPOOL_FULL).isEmpty());
        int spooledFrameCount = (int) frameOffsets.stream()
                        .filter(offset -> offset <= host.pipe.consumedCount)
                        .count()
                - 1;
        host.node.crashProcess();
        endOutage();
        primary.role = Role.STANDBY;
        startPrimary();

        host.replacePipe();
        startStandby();
        addBytes(getFrames(155, hasKeyFrame ? 199 : 170));
        finishRecording();

        assertThat(primary.endInput().isEmpty()).isEqualTo(!hasKeyFrame);
        List<String> frames = decodeFrames(clip);
        assertThat(decodeAllFiles())
                .containsAll(frames.subList(0, spooledFrameCount))
                .containsAll(frames.subList(175, hasKeyFrame ? 199 : 175));
    }

    /** No claim of the feed has revoked that lease, and it expires only after 10 s. */
    @Test
    void standbyRevokesItsOwnEarlierLeaseToDrain() throws Exception {
        restartRecorder();
        addBytes(getFrames(0, 60));
        cluster.waitUntil(() -> !host.flushedLengths.isEmpty());

        host.replacePipe();
        startStandby();
        host.pipe.closePipe();
        cluster.runFor(Duration.ofSeconds(3));

        assertThat(host.hasExited()).isTrue();
        assertThat(decodeAllFiles()).isEqualTo(decodeFrames(clip).subList(0, 60));
    }

    private static ByteString getFrames(int startIndex, int endIndex) {
        int startOffset = startIndex == 0 ? 0 : frameOffsets.get(startIndex);
        return ByteString.copyFrom(clip, startOffset, frameOffsets.get(endIndex) - startOffset);
    }

    private void startPrimary() throws IOException {
        primary.restartRecorder();
        primary.addBytes(getFrames(0, 30));
        cluster.waitUntil(() -> !primary.flushedLengths.isEmpty());
    }

    private void startStandby() throws IOException {
        host.role = Role.STANDBY;
        restartRecorder();
    }

    private void finishPrimary() {
        primary.addBytes(getFrames(30, 50));
        assertThat(primary.endInput()).isEmpty();
    }
}
