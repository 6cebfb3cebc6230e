package io.leasefs.benchmarks.video;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableList;
import io.leasefs.cli.cluster.ProcessSignals;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;

/** Test video in which each frame shows its number as a row of black and white blocks. It needs ffmpeg on the PATH. */
public final class NumberedVideo {
    public static final int FRAME_RATE = 25;

    /** The number of a frame whose blocks contradict each other. */
    public static final int UNREADABLE = -1;

    /** The first 20 blocks are the bits of the number, and the others the complements of its low bits. */
    private static final int BLOCK_COUNT = 32;

    private static final int NUMBER_BITS = 20;

    /** The frames of one file in display order, and whether the decoder reported no error. */
    public record DecodedFile(List<Integer> frameNumbers, boolean isPlayable) {}

    private NumberedVideo() {}

    /**
     * Returns an ffmpeg command without its output options. It encodes frames 0 to {@code frameCount - 1} in real time,
     * as H.264 with B-frames and a key frame every {@code keyFrameInterval} frames, with AAC audio.
     */
    public static List<String> createEncoderCommand(int frameCount, int keyFrameInterval, long bitsPerSecond) {
        String graph = "color=s=32x2:r=25,geq=lum='255*mod(floor(N/pow(2,mod(X,20)))+gte(X,20),2)':cb=128:cr=128,"
                + "scale=320:32:flags=neighbor[blocks];testsrc2=s=320x240:r=25,noise=alls=20:allf=t[picture];"
                + "[picture][blocks]overlay[out0];sine=r=48000[out1]";
        return splitArguments("ffmpeg -nostdin -v error -re -f lavfi -i " + graph + " -t "
                + (double) frameCount / FRAME_RATE
                + " -c:v libx264 -preset ultrafast -threads 1 -bf 2 -sc_threshold 0 -g " + keyFrameInterval
                + " -b:v " + bitsPerSecond + " -c:a aac");
    }

    /** Decodes one file by itself. The decoder's errors go to stderr. It does not close {@code content}. */
    public static DecodedFile decodeFile(InputStream content) throws IOException {
        return decodeFile(content, "");
    }

    /** Like {@link #decodeFile}, but accepts timestamps that step back, as ffmpeg's do at the first sender report of RTSP. */
    public static DecodedFile decodeCameraFile(InputStream content) throws IOException {
        return decodeFile(content, ",setpts=N/TB");
    }

    private static DecodedFile decodeFile(InputStream content, String extraFilters) throws IOException {
        Path file = Files.createTempFile("leasefs-video-", "");
        Path errorFile = Files.createTempFile("leasefs-video-", ".log");
        try {
            Files.copy(content, file, StandardCopyOption.REPLACE_EXISTING);
            Process decoder = new ProcessBuilder(ImmutableList.<String>builder()
                            .addAll(splitArguments("ffmpeg -nostdin -v error -threads 1 -i"))
                            .add(file.toString())
                            .addAll(splitArguments("-an -vsync passthrough -f rawvideo -pix_fmt gray"
                                    + " -vf crop=320:32:0:0,scale=32:1:flags=area" + extraFilters + " -"))
                            .build())
                    .redirectError(errorFile.toFile())
                    .start();
            byte[] blocks = decoder.getInputStream().readAllBytes();
            ProcessSignals.waitForExit(decoder);
            var frameNumbers = new ArrayList<Integer>();
            for (int index = 0; index + BLOCK_COUNT <= blocks.length; index += BLOCK_COUNT) {
                frameNumbers.add(readNumber(blocks, index));
            }
            Files.copy(errorFile, System.err);
            return new DecodedFile(frameNumbers, decoder.exitValue() == 0 && Files.size(errorFile) == 0);
        } finally {
            Files.delete(errorFile);
            Files.deleteIfExists(file);
        }
    }

    private static int readNumber(byte[] blocks, int startIndex) {
        int bits = 0;
        for (int index = 0; index < BLOCK_COUNT; index++) {
            bits |= (Byte.toUnsignedInt(blocks[startIndex + index]) >> 7) << index;
        }
        return (~bits << NUMBER_BITS) >>> NUMBER_BITS == bits >>> NUMBER_BITS
                ? bits & ((1 << NUMBER_BITS) - 1)
                : UNREADABLE;
    }

    private static List<String> splitArguments(String arguments) {
        return Splitter.on(' ').splitToList(arguments);
    }
}
