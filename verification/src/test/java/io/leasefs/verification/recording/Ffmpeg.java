package io.leasefs.verification.recording;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.leasefs.verification.acceptance.CommandResult;
import io.leasefs.verification.acceptance.RunningCommand;
import java.io.IOException;
import java.util.List;

/** Runs the installed ffmpeg. Arguments are separated by single spaces. */
public final class Ffmpeg {
    /** Endless video and audio. */
    public static final String SOURCE = "-f lavfi -i testsrc2=size=320x240:rate=25[out0];sine[out1]";

    /** Has B-frames, and a key frame every second. */
    public static final String H264_AND_AAC = " -c:v libx264 -preset veryfast -threads 1 -bf 3 -g 25 -c:a aac";

    public static final String MPEG_TS = " -f mpegts";
    public static final String FRAGMENTED_MP4 = " -f mp4 -movflags frag_keyframe+empty_moov+default_base_moof";

    private Ffmpeg() {}

    public static ProcessBuilder createProcessBuilder(String arguments) {
        return new ProcessBuilder(Splitter.on(' ').splitToList("ffmpeg -nostdin -v error " + arguments));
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
        return "-xerror -err_detect explode -threads 1 " + inputOptions + " -vsync passthrough -f framecrc -";
    }

    public static List<String> parseFrames(CommandResult result) {
        assertThat(result.assertSuccess().stderr()).isEmpty();
        return result.getLines().stream()
                .filter(line -> line.startsWith("0,"))
                .map(line -> line.substring(line.indexOf("0x")))
                .toList();
    }
}
