package io.leasefs.media;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.media.scan.Span;
import io.leasefs.testkit.Clips;
import io.leasefs.testkit.ExpectedFailure;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

/** Valid streams in which only a decoder can tell where a frame ends, or where a file can start. */
class UnknownFrameBoundaryTest {
    private static final int PACKET_BYTES = 188;

    @Test
    @ExpectedFailure("the last frame of MPEG-TS from a pipe is unparsed if it fills its last packet")
    void keepsLastFrameThatFillsItsPacket() throws Exception {
        byte[] clip = Clips.encodeClip(1, " -an -c:v libx264 -preset ultrafast -threads 1" + Clips.MPEG_TS);
        int packetOffset = clip.length - PACKET_BYTES;
        if ((clip[packetOffset + 3] & 0x20) != 0) {
            // Zero bytes after the last slice replace the stuffing.
            int stuffingBytes = 1 + Byte.toUnsignedInt(clip[packetOffset + 4]);
            System.arraycopy(
                    clip, packetOffset + 4 + stuffingBytes, clip, packetOffset + 4, PACKET_BYTES - 4 - stuffingBytes);
            Arrays.fill(clip, clip.length - stuffingBytes, clip.length, (byte) 0);
            clip[packetOffset + 3] ^= 0x20;
        }

        assertThat(ScannedInput.scanAll(clip).getRunKinds()).doesNotContain(Span.Kind.PARTIAL);
    }

    @Test
    @ExpectedFailure("H.265 with intra refresh never rolls over")
    void startsFileAtRefreshPeriodOfHevc() throws Exception {
        byte[] clip = Clips.encodeClip(
                4,
                " -an -c:v libx265 -preset ultrafast -x265-params"
                        + " keyint=25:intra-refresh=1:bframes=0:log-level=none:pools=none" + Clips.MPEG_TS);

        assertThat(ScannedInput.scanAll(clip).entryPoints).hasSizeGreaterThan(1);
    }
}
