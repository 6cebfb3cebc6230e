package io.leasefs.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/** Encodes and decodes clips with the installed ffmpeg. Arguments are separated by single spaces. */
public final class Clips {
    /** Endless video and audio. */
    public static final String SOURCE = "-f lavfi -i testsrc2=size=320x240:rate=25[out0];sine=r=48000[out1]";

    /** Has B-frames, and a key frame every second. */
    public static final String H264_AND_AAC = " -c:v libx264 -preset veryfast -threads 1 -bf 3 -g 25 -c:a aac";

    public static final String MPEG_TS = " -f mpegts";
    public static final String FRAGMENTED_MP4 = " -f mp4 -movflags frag_keyframe+empty_moov+default_base_moof";
    public static final String MATROSKA = " -f matroska";

    private Clips() {}

    public static ProcessBuilder createProcessBuilder(String arguments) {
        return new ProcessBuilder(Splitter.on(' ').splitToList("ffmpeg -nostdin -v error " + arguments));
    }

    public static byte[] encodeClip(int seconds, String outputOptions) throws IOException, InterruptedException {
        return runFfmpeg(SOURCE + " -t " + seconds + outputOptions + " -");
    }

    /** Returns the offset of each video frame in MPEG-TS, in which ffmpeg gives the video the PID 0x100. */
    public static List<Integer> findVideoFrames(byte[] clip) {
        return IntStream.iterate(0, offset -> offset < clip.length, offset -> offset + 188)
                .filter(offset -> ByteBuffer.wrap(clip).getShort(offset + 1) == 0x4100)
                .boxed()
                .toList();
    }

    /** Returns the offset of the fragment with the given index in an MP4. */
    public static int findFragment(byte[] clip, int fragmentIndex) {
        ByteBuffer boxes = ByteBuffer.wrap(clip);
        int remainingCount = fragmentIndex;
        for (int offset = 0; ; offset += boxes.getInt(offset)) {
            if (new String(clip, offset + Integer.BYTES, Integer.BYTES, UTF_8).equals("moof")
                    && remainingCount-- == 0) {
                return offset;
            }
        }
    }

    /** Asserts that the input decodes without an error or a corrupt packet, and returns each video frame's checksum. */
    public static List<String> decodeFrames(String inputOptions) throws IOException, InterruptedException {
        return parseFrames(new String(runFfmpeg(createDecodeArguments(inputOptions)), UTF_8));
    }

    public static boolean hasGstreamer() throws IOException, InterruptedException {
        String command = "gst-inspect-1.0 --exists checksumsink && gst-inspect-1.0 --exists avdec_h264";
        return new ProcessBuilder("sh", "-c", command).start().waitFor() == 0;
    }

    /** Returns a checksum for each frame of the first video stream. */
    public static List<String> decodeWithGstreamer(URI uri) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(Splitter.on(' ')
                        .splitToList("gst-launch-1.0 -q uridecodebin uri=" + uri
                                + " ! videoconvert ! video/x-raw,format=RGBx ! checksumsink sync=false"))
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
        return output.lines()
                .filter(line -> line.matches("[0-9:.]+ [0-9a-f]{40}"))
                .map(line -> line.substring(line.indexOf(' ') + 1))
                .toList();
    }

    public static String createDecodeArguments(String inputOptions) {
        return "-xerror -err_detect explode -threads 1 " + inputOptions + " -vsync passthrough -f framecrc -";
    }

    public static List<String> parseFrames(String output) {
        return output.lines()
                .filter(line -> line.startsWith("0,"))
                .map(line -> line.substring(line.indexOf("0x"), line.indexOf("0x") + 10))
                .toList();
    }

    public static byte[] runFfmpeg(String arguments) throws IOException, InterruptedException {
        Path errorFile = Files.createTempFile("ffmpeg", ".log");
        try {
            Process process = createProcessBuilder(arguments)
                    .redirectError(errorFile.toFile())
                    .start();
            byte[] output = process.getInputStream().readAllBytes();
            int exitCode = process.waitFor();
            assertThat(Files.readString(errorFile)).as("ffmpeg %s", arguments).isEmpty();
            assertThat(exitCode).isZero();
            return output;
        } finally {
            Files.delete(errorFile);
        }
    }
}
