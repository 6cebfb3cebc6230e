package io.leasefs.cli.record;

import static io.leasefs.testkit.Clips.FRAGMENTED_MP4;
import static io.leasefs.testkit.Clips.MATROSKA;
import static io.leasefs.testkit.Clips.MPEG_TS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.leasefs.testkit.Clips;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Video in which a decoder that starts at a key frame omits frames. Each file is decoded by itself. */
class OverlappingFilesTest extends SimulatedRecorder {
    private static final String OPEN_H264 =
            " -c:a aac -c:v libx264 -threads 1 -x264-params keyint=24:open-gop=1:bframes=3:b-adapt=0:scenecut=0";
    private static final String OPEN_HEVC =
            " -c:a aac -c:v libx265 -preset ultrafast -x265-params keyint=24:bframes=3:b-adapt=0:log-level=none:pools=none";
    private static final String INTRA_REFRESH =
            " -c:a aac -c:v libx264 -threads 1 -x264-params keyint=25:intra-refresh=1:scenecut=0:bframes=";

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
