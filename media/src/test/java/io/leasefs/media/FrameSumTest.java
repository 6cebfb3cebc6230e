package io.leasefs.media;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.media.matroska.MatroskaFrameSum;
import io.leasefs.media.mpegts.TransportFrameSum;
import io.leasefs.media.splice.FrameSum;
import io.leasefs.testkit.Clips;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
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

    private static long sumFrames(Path clip, String options, String format, int blockBytes) throws Exception {
        byte[] bytes = Clips.runFfmpeg("-i " + clip + " -c copy" + options + format + " -");
        FrameSum sum = format.equals(Clips.MPEG_TS) ? new TransportFrameSum() : new MatroskaFrameSum();
        var block = ByteBuffer.allocate(blockBytes);
        for (int offset = 0; offset < bytes.length; block.compact()) {
            int byteCount = Math.min(block.remaining(), bytes.length - offset);
            sum.addBytes(block.put(bytes, offset, byteCount).flip());
            offset += byteCount;
        }
        return sum.finishFrame();
    }
}
