package io.leasefs.media;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.media.matroska.MatroskaFrameSum;
import io.leasefs.media.mpegts.TransportFrameSum;
import io.leasefs.media.splice.FrameSum;
import io.leasefs.testkit.Clips;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FrameSumTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(strings = {Clips.MPEG_TS, Clips.MATROSKA})
    void dependsOnlyOnVideoFrames(String format) throws Exception {
        Path clip = Files.write(directory.resolve("clip"), Clips.encodeClip(3, Clips.H264_AND_AAC + format));
        long expectedSum = sumFrames(clip, "", format, 1 << 20);

        assertThat(sumFrames(clip, " -an -output_ts_offset 1000", format, 1 << 20))
                .isEqualTo(expectedSum);
        assertThat(sumFrames(clip, "", format, 257)).isEqualTo(expectedSum);
        assertThat(sumFrames(clip, " -bsf:v noise=amount=0:drop=eq(n\\,30)", format, 1 << 20))
                .isNotEqualTo(expectedSum);
    }

    /** A stream that starts later has other audio frames in each PES packet. */
    @ParameterizedTest
    @CsvSource({"aac, mpegts", "mp2, mpegts", "ac3, mpegts", "pcm_mulaw, matroska"})
    void listsAudioFramesIndependentlyOfMuxer(String codec, String muxer) throws Exception {
        String format = muxer.equals("mpegts") ? Clips.MPEG_TS : Clips.MATROSKA;
        Path clip = Files.write(
                directory.resolve("clip"),
                Clips.runFfmpeg("-f lavfi -i testsrc2=s=64x64:d=3 -f lavfi -i anoisesrc=d=3 -c:v libx264 -c:a " + codec
                        + format + " -"));
        List<Long> hashes = addFrames(clip, "", format, 1 << 20).finishAudioFrame();

        assertThat(hashes).hasSizeGreaterThan(50);
        List<Long> laterHashes = addFrames(clip, " -bsf:a noise=amount=0:drop=lt(n\\,3)", format, 257)
                .finishAudioFrame();
        assertThat(hashes).endsWith(laterHashes.toArray(Long[]::new)).hasSizeGreaterThan(laterHashes.size());
    }

    private static long sumFrames(Path clip, String options, String format, int blockBytes) throws Exception {
        return addFrames(clip, options, format, blockBytes).finishFrame();
    }

    private static FrameSum addFrames(Path clip, String options, String format, int blockBytes) throws Exception {
        byte[] bytes = Clips.runFfmpeg("-i " + clip + " -c copy" + options + format + " -");
        FrameSum sum = format.equals(Clips.MPEG_TS) ? new TransportFrameSum() : new MatroskaFrameSum();
        var block = ByteBuffer.allocate(blockBytes);
        for (int offset = 0; offset < bytes.length; block.compact()) {
            int byteCount = Math.min(block.remaining(), bytes.length - offset);
            sum.addBytes(block.put(bytes, offset, byteCount).flip());
            offset += byteCount;
        }
        return sum;
    }
}
