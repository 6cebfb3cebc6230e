package io.leasefs.recorder;

import static io.leasefs.testkit.Clips.FRAGMENTED_MP4;
import static io.leasefs.testkit.Clips.H264_AND_AAC;
import static io.leasefs.testkit.Clips.MATROSKA;
import static io.leasefs.testkit.Clips.MPEG_TS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.leasefs.recorder.split.FileNames;
import io.leasefs.testkit.Clips;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Video in which a decoder that starts at a key frame omits frames. Each file is decoded by itself. */
class OverlappingFilesTest extends SimulatedRecorder {
    private static final String OPEN_H264 =
            " -c:a aac -c:v libx264 -threads 1 -x264-params keyint=24:open-gop=1:bframes=3:b-adapt=0:scenecut=0";
    private static final String OPEN_HEVC =
            " -c:a aac -c:v libx265 -preset ultrafast -x265-params keyint=24:bframes=3:b-adapt=0:log-level=none:pools=none";
    private static final String INTRA_REFRESH =
            " -c:a aac -c:v libx264 -threads 1 -x264-params keyint=25:intra-refresh=1:scenecut=0:bframes=";

    /** Half of such a clip fits into one read. */
    private static final String SMALL_STREAM = " -s 160x120 -b:a 32k";

    enum Restart {
        END_OF_INPUT,
        DRAIN,
        OTHER_ENCODER
    }

    /** The options of an encoder, and how many frames a roll-over may repeat: the overlap, and the rest of its last fragment. */
    static Stream<Arguments> listEncodings() {
        return Stream.of(
                Arguments.of(OPEN_H264 + MPEG_TS, 24),
                Arguments.of(OPEN_H264 + MATROSKA, 24),
                Arguments.of(OPEN_HEVC + MPEG_TS, 24),
                Arguments.of(OPEN_HEVC + MATROSKA, 24),
                Arguments.of(OPEN_HEVC + FRAGMENTED_MP4, 24),
                Arguments.of(OPEN_HEVC + " -f mp4 -movflags empty_moov -frag_duration 700000", 24 + 18),
                Arguments.of(OPEN_HEVC + FRAGMENTED_MP4 + " -frag_duration 80000", 24 + 2),
                Arguments.of(OPEN_HEVC + " -f mp4 -movflags empty_moov -frag_duration 400000", 24 + 10),
                Arguments.of(INTRA_REFRESH + 0 + " -f mp4 -movflags empty_moov -frag_duration 700000", 75 + 18),
                Arguments.of(INTRA_REFRESH + 0 + MPEG_TS, 75),
                Arguments.of(INTRA_REFRESH + 2 + MPEG_TS, 75),
                Arguments.of(INTRA_REFRESH + 0 + MATROSKA, 75),
                Arguments.of(INTRA_REFRESH + 0 + FRAGMENTED_MP4, 75));
    }

    @ParameterizedTest
    @MethodSource("listEncodings")
    void playsEveryFrameAcrossRollOvers(String options, int maxRepeatedFrameCount) throws Exception {
        // The clip must outlast the overlap of its second roll-over, which is three periods of intra refresh.
        int seconds = options.contains("intra-refresh") ? 4 * CLIP_SECONDS : CLIP_SECONDS;
        byte[] clip = Clips.encodeClip(seconds, SMALL_STREAM + options);
        addSteps(clip, 0, STEP_COUNT);
        finishRecording();

        assertThat(readRecordings()).hasSize(3);
        assertThat(checkEveryFramePlays(clip)).isLessThanOrEqualTo(25 * seconds + 2 * maxRepeatedFrameCount);
    }

    @ParameterizedTest
    @MethodSource("listEncodings")
    void playsEveryFrameAcrossCrashesAndStops(String options) throws Exception {
        byte[] clip = Clips.encodeClip(CLIP_SECONDS, options);
        host.flushInterval = Duration.ofMillis(100);
        host.mayFlushBetweenKeyFrames = true;
        restartRecorder();
        for (int step = 0; step < STEP_COUNT; step++) {
            addStep(clip, step);
            if (step == 110) {
                host.requestStop();
            }
            if (host.hasExited() || step == 170) {
                host.runDrain();
                restartRecorder();
            } else if (step == 80 || step == 97 || step == 102) {
                restartRecorder();
            }
        }
        finishRecording();

        assertThat(checkEveryFramePlays(clip)).isLessThan((options.contains("intra-refresh") ? 4 : 3) * STEP_COUNT);
    }

    static Stream<Arguments> listRestartsWithoutContinuation() {
        return Stream.of(OPEN_HEVC + FRAGMENTED_MP4, H264_AND_AAC + FRAGMENTED_MP4, H264_AND_AAC + MATROSKA)
                .flatMap(options -> Stream.of(Restart.values()).map(restart -> Arguments.of(options, restart)));
    }

    /** The read that brings the key frame for the stop also has the rest of the stream. */
    @ParameterizedTest
    @MethodSource("listRestartsWithoutContinuation")
    void storesFramesThatWereReadDuringStop(String options, Restart restart) throws Exception {
        byte[] clip = Clips.encodeClip(3, SMALL_STREAM + options);
        addBytes(ByteBuffer.wrap(clip, 0, clip.length / 2));
        host.requestStop();
        addBytes(ByteBuffer.wrap(clip, clip.length / 2, clip.length - clip.length / 2));
        assertThat(host.waitForExit()).isEmpty();

        assertThat(restartWithoutContinuation(restart, clip)).hasSize(2);
        assertThat(checkEveryFramePlays(clip))
                .isLessThanOrEqualTo(
                        (restart == Restart.OTHER_ENCODER ? 150 : 75) + (options.startsWith(OPEN_HEVC) ? 24 : 0));
    }

    @ParameterizedTest
    @EnumSource
    void storesNoFileForPartialFragmentThatWasReadDuringStop(Restart restart) throws Exception {
        byte[] clip = Clips.encodeClip(3, H264_AND_AAC + FRAGMENTED_MP4);
        int keyFrameOffset = Clips.findFragment(clip, 1);
        addBytes(ByteBuffer.wrap(clip, 0, keyFrameOffset / 2));
        host.requestStop();
        addBytes(ByteBuffer.wrap(clip, keyFrameOffset / 2, keyFrameOffset - keyFrameOffset / 2 + 5000));
        assertThat(host.waitForExit()).isEmpty();

        assertThat(restartWithoutContinuation(restart, Clips.encodeClip(1, H264_AND_AAC + MATROSKA)))
                .hasSize(1);
        assertThat(readUnparsedBytes()).isEqualTo(ByteString.copyFrom(clip, keyFrameOffset, 5000));
    }

    @ParameterizedTest
    @EnumSource
    void storesNoPartialMp4HeaderAfterCrash(Restart restart) throws Exception {
        byte[] clip = Clips.encodeClip(3, H264_AND_AAC + FRAGMENTED_MP4);
        addBytes(ByteBuffer.wrap(clip, 0, 446));

        assertThat(restartWithoutContinuation(restart, clip)).isEmpty();
        assertThat(readUnparsedBytes()).isEqualTo(ByteString.copyFrom(clip, 0, 446));
        if (restart == Restart.DRAIN) {
            restartRecorder();
            addBytes(ByteBuffer.wrap(clip, 446, clip.length - 446));
            finishRecording();
            assertThat(decodeAllFiles()).isEqualTo(decodeFrames(clip));
        }
    }

    /** Returns the recordings, without that of another encoder, whose output is {@code nextClip}. */
    @CanIgnoreReturnValue
    private List<ByteString> restartWithoutContinuation(Restart restart, byte[] nextClip) throws Exception {
        if (restart == Restart.DRAIN) {
            // The second drain must not store the same frames again.
            host.runDrain();
            host.runDrain();
            return readRecordings();
        }
        host.replacePipe();
        restartRecorder();
        if (restart == Restart.OTHER_ENCODER) {
            addBytes(ByteBuffer.wrap(nextClip));
        }
        finishRecording();
        var files = new ArrayList<>(readRecordings());
        if (restart == Restart.OTHER_ENCODER) {
            assertThat(files.removeLast().size()).isEqualTo(nextClip.length);
        }
        return files;
    }

    /** x264 counts {@code frame_num} modulo 16, so it is 0 at each recovery point. */
    @Test
    void playsEveryFrameOfIntraRefreshAtFrameNumberZero() throws Exception {
        checkRollOversWithIntraRefresh(32);
    }

    @Test
    void playsEveryFrameOfIntraRefreshAtOtherFrameNumbers() throws Exception {
        checkRollOversWithIntraRefresh(33);
    }

    private void checkRollOversWithIntraRefresh(int refreshFrameCount) throws Exception {
        String options = INTRA_REFRESH.replace("keyint=25", "keyint=" + refreshFrameCount) + 0 + MPEG_TS;
        byte[] clip = Clips.encodeClip(CLIP_SECONDS, options);
        addSteps(clip, 0, STEP_COUNT);
        finishRecording();

        // At a frame_num of 0, ffmpeg shows wrong pictures for the first refresh period, which the previous file has
        // too.
        assertThat(decodeAvailableFrames()).containsAll(decodeFrames(clip));
    }

    /** The first stop is at the IDR frame 100, and the second one at the next key frame, which has leading frames. */
    @Test
    void playsEveryFrameAfterRestartAtIdrFrame() throws Exception {
        checkStopsInOpenGroups(true);
    }

    @Test
    void playsEveryFrameAfterIdrFrameWithoutRestart() throws Exception {
        checkStopsInOpenGroups(false);
    }

    private void checkStopsInOpenGroups(boolean stopsAtIdrFrame) throws Exception {
        host.names = new FileNames(NAMES.pattern(), 0);
        restartRecorder();
        byte[] clip = Clips.encodeClip(
                6,
                " -an -c:v libx264 -threads 1 -force_key_frames 4 -forced-idr 1"
                        + " -x264-params keyint=20:open-gop=1:bframes=3:b-adapt=0:scenecut=0"
                        + " -f mp4 -movflags empty_moov+default_base_moof+frag_every_frame");
        int offset = 0;
        for (int frameIndex = 1; frameIndex < 150; frameIndex++) {
            int endOffset = Clips.findFragment(clip, frameIndex);
            addBytes(ByteBuffer.wrap(clip, offset, endOffset - offset));
            offset = endOffset;
            cluster.runFor(STEP_DURATION);
            if (frameIndex == 112 || (frameIndex == 92 && stopsAtIdrFrame)) {
                host.requestStop();
            }
            restartIfStopped();
        }
        addBytes(ByteBuffer.wrap(clip, offset, clip.length - offset));
        finishRecording();

        assertThat(checkEveryFramePlays(clip)).isLessThanOrEqualTo(150 + 20);
    }

    /** Returns the number of frames that the files play, with repetitions. */
    private int checkEveryFramePlays(byte[] clip) throws Exception {
        List<String> frames = decodeAvailableFrames();
        // A file that ends between key frames can have a frame, and lack the B-frames that are presented before it.
        assertThat(frames).hasSameElementsAs(decodeFrames(clip));
        return frames.size();
    }

    private List<String> decodeAvailableFrames() throws Exception {
        var frames = new ArrayList<String>();
        for (ByteString file : readRecordings()) {
            frames.addAll(decodeAvailableFrames(file));
        }
        return frames;
    }

    /** A decoder complains about the frames that it omits, and a file that ends within a refresh has no other. */
    private List<String> decodeAvailableFrames(ByteString file) throws Exception {
        Path path = Files.write(directory.resolve("file"), file.toByteArray());
        Process process = Clips.createProcessBuilder("-threads 1 -i " + path + " -an -vsync passthrough -f framecrc -")
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        return Clips.parseFrames(new String(process.getInputStream().readAllBytes(), UTF_8));
    }
}
