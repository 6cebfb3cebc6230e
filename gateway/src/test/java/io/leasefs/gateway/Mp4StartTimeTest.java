package io.leasefs.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.leasefs.testkit.Clips;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class Mp4StartTimeTest extends EmbeddedGatewayTestCase {
    /** No key frame is the first sample of a later run, because ffmpeg 5.1 does not flag that one as a key frame. */
    @ParameterizedTest
    @CsvSource({
        "/one-run.mp4, default_base_moof+empty_moov",
        "/interleaved.mp4, default_base_moof+empty_moov -frag_interleave 5",
        "/header-samples.mp4, default_base_moof"
    })
    void startsAtKeyFrameInsideFragment(String path, String options, @TempDir Path directory) throws Exception {
        gateway.putFile(
                path, Clips.encodeClip(3, Clips.H264_AND_AAC + " -f mp4 -frag_duration 750000 -movflags " + options));
        List<String> frames = decodeFrames(directory, path);

        assertThat(decodeFrames(directory, path + "?follow&start=0.9")).isEqualTo(frames);
        assertThat(decodeFrames(directory, path + "?follow&start=1.9")).isEqualTo(frames.subList(25, 75));
        assertThat(decodeFrames(directory, path + "?follow&start=end")).isEqualTo(frames.subList(50, 75));
    }

    @ParameterizedTest
    @CsvSource({
        "/audio-first.mp4, -map 0:a -map 0:v, +separate_moof+frag_keyframe",
        "/video-first.mp4, -map 0:v -map 0:a, +separate_moof+frag_keyframe",
        "/long.mp4, -map 0:v -map 0:a, +frag_keyframe -min_frag_duration 1500000",
        "/long-audio-first.mp4, -map 0:a -map 0:v, +separate_moof+frag_keyframe -min_frag_duration 1500000",
        "/long-video-first.mp4, -map 0:v -map 0:a, +separate_moof+frag_keyframe -min_frag_duration 1500000",
        "/short-audio-first.mp4, -map 0:a -map 0:v, +separate_moof -frag_duration 750000"
    })
    void startsAllTracksAtLastKeyFrame(String path, String tracks, String options, @TempDir Path directory)
            throws Exception {
        gateway.putFile(
                path,
                Clips.encodeClip(
                        4,
                        " " + tracks + Clips.H264_AND_AAC + " -f mp4 -movflags default_base_moof+empty_moov"
                                + options));
        List<String> frames = decodeFrames(directory, path);
        Path clip = directory.resolve("clip.mp4");
        int audioBytesPerSecond = countAudioBytes(clip) / 4;

        for (int second = 0; second < 4; second++) {
            assertThat(decodeFrames(directory, path + "?follow&start=" + (second + 0.5)))
                    .isEqualTo(frames.subList(25 * second, 100));
            assertThat(countAudioBytes(clip))
                    .as("audio from second %d", second)
                    .isCloseTo((4 - second) * audioBytesPerSecond, within(audioBytesPerSecond / 5));
        }
    }

    @Test
    void startsVideoThatAnEditListDelaysAtTheTimeOfTheFile(@TempDir Path directory) throws Exception {
        String path = "/late-video.mp4";
        gateway.putFile(
                path,
                Clips.runFfmpeg("-itsoffset 3 -f lavfi -i testsrc2=size=160x120:rate=25 -f lavfi -i anoisesrc -t 8"
                        + " -fps_mode passthrough -c:v libx264 -preset ultrafast -g 25 -c:a aac -f mp4"
                        + " -movflags default_base_moof+delay_moov+frag_keyframe -"));
        List<String> frames = decodeFrames(directory, path);
        assertThat(frames).hasSize(125);

        for (int second = 1; second < 8; second++) {
            assertThat(decodeFrames(directory, path + "?follow&start=" + (second + 0.5)))
                    .isEqualTo(frames.subList(25 * Math.max(0, second - 3), 125));
        }
    }

    @Test
    void startsDelayedVideoWithReorderedFramesBeforeTheTime(@TempDir Path directory) throws Exception {
        String path = "/late-reordered-video.mp4";
        gateway.putFile(
                path,
                Clips.runFfmpeg("-itsoffset 3 -f lavfi -i testsrc2=size=160x120:rate=25 -f lavfi -i anoisesrc -t 8"
                        + " -fps_mode passthrough -c:v libx264 -preset veryfast -bf 3 -g 25 -sc_threshold 0 -c:a aac -f mp4"
                        + " -movflags default_base_moof+delay_moov+frag_keyframe -"));

        assertThat(decodeFrames(directory, path + "?follow&start=4.95").size()).isEqualTo(100);
    }

    /** The key frames are presented at {@code firstSeconds} and at each second after it. */
    @ParameterizedTest
    @CsvSource({
        "/shifted.mp4, 3, 3, +delay_moov+frag_keyframe",
        "/shifted-inner.mp4, 3, 3, +delay_moov -frag_duration 2500000",
        "/shifted-negative.mp4, 3, 3, +delay_moov+frag_keyframe+negative_cts_offsets",
        "/reordered.mp4, 0, 0.08, +empty_moov+frag_keyframe",
        "/reordered-inner.mp4, 0, 0.08, +empty_moov -frag_duration 2500000"
    })
    void comparesStartWithPresentationTime(
            String path, int delaySeconds, double firstSeconds, String flags, @TempDir Path directory)
            throws Exception {
        gateway.putFile(
                path,
                Clips.runFfmpeg(
                        "-itsoffset " + delaySeconds + " -f lavfi -i testsrc2=size=160x120:rate=25 -frames:v 125"
                                + " -fps_mode passthrough -c:v libx264 -preset veryfast -bf 3 -g 25 -sc_threshold 0 -f mp4"
                                + " -movflags default_base_moof" + flags + " -"));

        for (int index = 2; index < 5; index++) {
            String target = path + "?follow&start=%.2f";
            assertThat(decodeFrames(directory, String.format(Locale.ROOT, target, firstSeconds + index - 0.01)))
                    .hasSize(150 - 25 * index);
            assertThat(decodeFrames(directory, String.format(Locale.ROOT, target, firstSeconds + index)))
                    .hasSize(125 - 25 * index);
        }
    }

    @ParameterizedTest
    @CsvSource({"/late-audio.mp4, ''", "/late-audio-separate.mp4, +separate_moof"})
    void keepsAudioThatAnEditListDelays(String path, String flags, @TempDir Path directory) throws Exception {
        gateway.putFile(
                path,
                Clips.runFfmpeg("-f lavfi -i testsrc2=size=160x120:rate=25 -itsoffset 2 -f lavfi -i anoisesrc -t 8"
                        + " -c:v libx264 -preset ultrafast -g 25 -c:a aac -f mp4 -frag_duration 2500000"
                        + " -movflags default_base_moof+delay_moov" + flags + " -"));
        List<String> frames = decodeFrames(directory, path);
        Path clip = directory.resolve("clip.mp4");
        int audioBytesPerSecond = countAudioBytes(clip) / 6;

        for (int second = 1; second < 8; second++) {
            assertThat(decodeFrames(directory, path + "?follow&start=" + (second + 0.5)))
                    .isEqualTo(frames.subList(25 * second, 200));
            assertThat(countAudioBytes(clip))
                    .as("audio from second %d", second)
                    .isCloseTo(Math.min(6, 8 - second) * audioBytesPerSecond, within(audioBytesPerSecond / 5));
        }
    }

    private static int countAudioBytes(Path clip) throws Exception {
        return Clips.runFfmpeg("-i " + clip + " -map 0:a -f s16le -").length;
    }

    private static List<String> decodeFrames(Path directory, String target) throws Exception {
        return Clips.decodeFrames("-i "
                + Files.write(
                        directory.resolve("clip.mp4"), gateway.getPath(target).body()));
    }
}
