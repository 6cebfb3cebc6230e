package io.leasefs.recorder;

import static io.leasefs.testkit.Clips.FRAGMENTED_MP4;
import static io.leasefs.testkit.Clips.H264_AND_AAC;
import static io.leasefs.testkit.Clips.MATROSKA;
import static io.leasefs.testkit.Clips.MPEG_TS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.leasefs.testkit.Clips;
import io.leasefs.testkit.ExpectedFailure;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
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

    enum Restart {
        END_OF_INPUT,
        DRAIN,
        OTHER_ENCODER
    }

    /** The options of an encoder, and how many frames a roll-over may repeat. */
    static Stream<Arguments> listEncodings() {
        return Stream.of(
                Arguments.of(OPEN_H264 + MPEG_TS, 1),
                Arguments.of(OPEN_H264 + MATROSKA, 1),
                Arguments.of(OPEN_HEVC + MPEG_TS, 1),
                Arguments.of(OPEN_HEVC + MATROSKA, 1),
                Arguments.of(OPEN_HEVC + FRAGMENTED_MP4, 1),
                Arguments.of(OPEN_HEVC + " -f mp4 -movflags empty_moov -frag_duration 700000", 18),
                Arguments.of(OPEN_HEVC + FRAGMENTED_MP4 + " -frag_duration 80000", 2),
                Arguments.of(OPEN_HEVC + " -f mp4 -movflags empty_moov -frag_duration 400000", 10),
                Arguments.of(INTRA_REFRESH + 0 + " -f mp4 -movflags empty_moov -frag_duration 700000", 18),
                Arguments.of(INTRA_REFRESH + 0 + MPEG_TS, 1),
                Arguments.of(INTRA_REFRESH + 2 + MPEG_TS, 25),
                Arguments.of(INTRA_REFRESH + 0 + MATROSKA, 1),
                Arguments.of(INTRA_REFRESH + 0 + FRAGMENTED_MP4, 25));
    }

    @ParameterizedTest
    @MethodSource("listEncodings")
    void playsEveryFrameAcrossRollOvers(String options, int maxRepeatedFrameCount) throws Exception {
        byte[] clip = Clips.encodeClip(CLIP_SECONDS, options);
        for (int step = 0; step < STEP_COUNT; step++) {
            addStep(clip, step);
            uploadSpool();
        }
        finishRecording();

        assertThat(filesById).hasSize(3);
        assertThat(checkEveryFramePlays(clip)).isLessThanOrEqualTo(STEP_COUNT + 2 * maxRepeatedFrameCount);
    }

    @ParameterizedTest
    @MethodSource("listEncodings")
    void playsEveryFrameAcrossCrashesAndStops(String options) throws Exception {
        byte[] clip = Clips.encodeClip(CLIP_SECONDS, options);
        flushSettings = new FlushSchedule.Settings(FlushSchedule.DEFAULT_INTERVAL.dividedBy(10), true);
        restartRecorder();
        for (int step = 0; step < STEP_COUNT; step++) {
            addStep(clip, step);
            uploadSpool();
            if (step == 110) {
                splitter.requestStop();
            }
            if (splitter.isStopped() || step == 170) {
                splitter.suspendInput();
                uploadSpool();
                restartRecorder();
            } else if (step == 80 || step == 97 || step == 102) {
                restartRecorder();
            }
        }
        finishRecording();

        assertThat(checkEveryFramePlays(clip)).isLessThan(3 * STEP_COUNT);
    }

    static Stream<Arguments> listRestartsWithoutContinuation() {
        return Stream.of(OPEN_HEVC + FRAGMENTED_MP4, H264_AND_AAC + FRAGMENTED_MP4, H264_AND_AAC + MATROSKA)
                .flatMap(options -> Stream.of(Restart.values()).map(restart -> Arguments.of(options, restart)));
    }

    /** The read that brings the key frame for the stop also has the rest of the stream. */
    @ParameterizedTest
    @MethodSource("listRestartsWithoutContinuation")
    void storesFramesThatWereReadDuringStop(String options, Restart restart) throws Exception {
        byte[] clip = Clips.encodeClip(3, options);
        splitter.addBytes(ByteBuffer.wrap(clip, 0, clip.length / 2));
        splitter.requestStop();
        splitter.addBytes(ByteBuffer.wrap(clip, clip.length / 2, clip.length - clip.length / 2));
        assertThat(splitter.isStopped()).isTrue();
        finishRecording();

        restartWithoutContinuation(restart, clip);

        assertThat(filesById).hasSize(2);
        assertThat(checkEveryFramePlays(clip)).isLessThanOrEqualTo(76);
    }

    @ParameterizedTest
    @EnumSource
    void storesNoFileForPartialFragmentThatWasReadDuringStop(Restart restart) throws Exception {
        byte[] clip = Clips.encodeClip(3, H264_AND_AAC + FRAGMENTED_MP4);
        int keyFrameOffset = Clips.findFragment(clip, 1);
        splitter.addBytes(ByteBuffer.wrap(clip, 0, keyFrameOffset / 2));
        splitter.requestStop();
        splitter.addBytes(ByteBuffer.wrap(clip, keyFrameOffset / 2, keyFrameOffset - keyFrameOffset / 2 + 5000));
        assertThat(splitter.isStopped()).isTrue();
        finishRecording();

        restartWithoutContinuation(restart, Clips.encodeClip(1, H264_AND_AAC + MATROSKA));

        assertThat(filesById).hasSize(1);
    }

    @ParameterizedTest
    @EnumSource
    void storesNoPartialMp4HeaderAfterCrash(Restart restart) throws Exception {
        byte[] clip = Clips.encodeClip(3, H264_AND_AAC + FRAGMENTED_MP4);
        splitter.addBytes(ByteBuffer.wrap(clip, 0, 446));

        restartWithoutContinuation(restart, clip);

        assertThat(filesById).isEmpty();
        if (restart == Restart.DRAIN) {
            restartRecorder();
            splitter.addBytes(ByteBuffer.wrap(clip, 446, clip.length - 446));
            finishRecording();
            assertThat(decodeAllFiles()).isEqualTo(decodeFrames(ByteString.copyFrom(clip)));
        }
    }

    /** Another encoder's output is {@code nextClip}. Its file is checked, and removed from {@code filesById}. */
    private void restartWithoutContinuation(Restart restart, byte[] nextClip) throws Exception {
        // The second drain must not store the same frames again.
        for (int count = 0; count < (restart == Restart.DRAIN ? 2 : 1); count++) {
            restartRecorder();
            switch (restart) {
                case DRAIN -> splitter.suspendInput();
                case OTHER_ENCODER -> splitter.addBytes(ByteBuffer.wrap(nextClip));
                case END_OF_INPUT -> {}
            }
            finishRecording();
        }
        if (restart == Restart.OTHER_ENCODER) {
            assertThat(filesById.remove(lastFileId)).hasSize(nextClip.length);
        }
    }

    /** x264 counts {@code frame_num} modulo 16, so it is 0 at each recovery point. */
    @Test
    @ExpectedFailure("ffmpeg decodes one refresh period wrongly in a file that starts at a frame_num of 0")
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
        for (int step = 0; step < STEP_COUNT; step++) {
            addStep(clip, step);
            uploadSpool();
        }
        finishRecording();

        checkEveryFramePlays(clip);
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
        byte[] clip = Clips.encodeClip(
                6,
                " -an -c:v libx264 -threads 1 -force_key_frames 4 -forced-idr 1"
                        + " -x264-params keyint=20:open-gop=1:bframes=3:b-adapt=0:scenecut=0"
                        + " -f mp4 -movflags empty_moov+default_base_moof+frag_every_frame");
        int offset = 0;
        for (int frameIndex = 1; frameIndex < 150; frameIndex++) {
            int endOffset = Clips.findFragment(clip, frameIndex);
            splitter.addBytes(ByteBuffer.wrap(clip, offset, endOffset - offset));
            offset = endOffset;
            if (frameIndex == 112 || (frameIndex == 92 && stopsAtIdrFrame)) {
                splitter.requestStop();
            }
            if (splitter.isStopped()) {
                finishRecording();
                restartRecorder();
            }
        }
        splitter.addBytes(ByteBuffer.wrap(clip, offset, clip.length - offset));
        finishRecording();

        assertThat(checkEveryFramePlays(clip)).isLessThan(160);
    }

    /** Returns the number of frames that the files play, with repetitions. */
    private int checkEveryFramePlays(byte[] clip) throws Exception {
        var frames = new ArrayList<String>();
        for (ByteString file : filesById.values()) {
            frames.addAll(decodeAvailableFrames(file));
        }
        // A file that ends between key frames can have a frame, and lack the B-frames that are presented before it.
        assertThat(frames).hasSameElementsAs(decodeFrames(ByteString.copyFrom(clip)));
        return frames.size();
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
