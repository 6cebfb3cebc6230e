package io.leasefs.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.testkit.Clips;
import io.leasefs.testkit.ExpectedFailure;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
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

    @Test
    @ExpectedFailure("?follow&start omits the audio whose own moof box precedes that of the first video fragment")
    void startsWithAudioOfEarlierMoofBox(@TempDir Path directory) throws Exception {
        String path = "/audio-first.mp4";
        gateway.putFile(
                path,
                Clips.encodeClip(
                        3,
                        " -map 0:a -map 0:v" + Clips.H264_AND_AAC
                                + " -f mp4 -movflags default_base_moof+empty_moov+frag_keyframe+separate_moof"));
        Path clip = Files.write(
                directory.resolve("clip.mp4"),
                gateway.getPath(path + "?follow&start=1.5").body());
        Path wholeClip = Files.write(
                directory.resolve("whole.mp4"), gateway.getPath(path).body());

        assertThat(countAudioBytes(clip)).isGreaterThan(countAudioBytes(wholeClip) / 2);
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
