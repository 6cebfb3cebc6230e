package io.leasefs.verification.recording;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.testkit.Clips;
import io.leasefs.verification.acceptance.CommandResult;
import io.leasefs.verification.acceptance.RunningCommand;
import java.io.IOException;
import java.util.List;

/** Runs the installed ffmpeg. Arguments are separated by single spaces. */
public final class Ffmpeg {
    /** Endless video and audio. */
    public static final String SOURCE = Clips.SOURCE;

    /** Has B-frames, and a key frame every second. */
    public static final String H264_AND_AAC = Clips.H264_AND_AAC;

    public static final String MPEG_TS = Clips.MPEG_TS;
    public static final String FRAGMENTED_MP4 = Clips.FRAGMENTED_MP4;

    /** About 1 MB per second. */
    public static final String LARGE_FRAMES =
            " -vf noise=alls=30:allf=t -c:v libx264 -preset ultrafast -g 25 -b:v 8M -c:a aac";

    private Ffmpeg() {}

    public static ProcessBuilder createProcessBuilder(String arguments) {
        return Clips.createProcessBuilder(arguments);
    }

    public static CommandResult runCommand(String arguments) throws InterruptedException {
        try {
            return new RunningCommand(createProcessBuilder(arguments).start()).waitForExit();
        } catch (IOException error) {
            throw new AssertionError("This test needs ffmpeg on PATH. On Debian: apt-get install ffmpeg", error);
        }
    }

    public static byte[] encodeClip(int seconds, String outputOptions) throws InterruptedException {
        return runCommand(SOURCE + " -t " + seconds + outputOptions + " -")
                .assertSuccess()
                .stdout()
                .toByteArray();
    }

    /** Asserts that the input decodes without an error or a corrupt packet, and returns each video frame's checksum. */
    public static List<String> decodeFrames(String inputOptions) throws InterruptedException {
        return parseFrames(runCommand(createDecodeArguments(inputOptions)));
    }

    public static String createDecodeArguments(String inputOptions) {
        return Clips.createDecodeArguments(inputOptions);
    }

    public static List<String> parseFrames(CommandResult result) {
        assertThat(result.assertSuccess().stderr()).isEmpty();
        return Clips.parseFrames(result.getText());
    }
}
