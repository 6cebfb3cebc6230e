package io.leasefs.media;

import static io.leasefs.testkit.Clips.H264_AND_AAC;
import static io.leasefs.testkit.Clips.MPEG_TS;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.testkit.Clips;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.TreeSet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** MPEG-TS with two video streams whose closed key frames coincide, and two audio streams. */
class TwoVideoStreamsTest {
    private static final int READ_BYTES = 11;

    private ClipPlayers players;
    private byte[] clip;

    @BeforeEach
    void encodeClip(@TempDir Path directory) throws Exception {
        players = new ClipPlayers(directory);
        clip = Clips.encodeClip(3, H264_AND_AAC + MPEG_TS + " -map 0:v -map 0:v -map 0:a -map 0:a");
    }

    @Test
    void decodesWhenCutAtBoundary() throws Exception {
        var scanner = new BoundaryScanner();
        var boundarySet = new TreeSet<Long>();
        for (int index = 0; index < clip.length; index += READ_BYTES) {
            scanner.scanBytes(ByteBuffer.wrap(clip, index, Math.min(READ_BYTES, clip.length - index)));
            boundarySet.add(scanner.getBoundary());
        }
        List<Long> boundaries = List.copyOf(boundarySet.tailSet(1L));
        List<String> allFrames = players.decodeStrictly(clip);

        assertThat(boundaries).hasSizeGreaterThanOrEqualTo(70);
        assertThat(scanner.isTruncated()).isFalse();
        for (int index = 3; index < boundaries.size(); index += Math.ceilDiv(boundaries.size(), 3)) {
            assertThat(players.decodeStrictly(
                            Arrays.copyOf(clip, boundaries.get(index).intValue())))
                    .isNotEmpty()
                    .isSubsetOf(allFrames);
        }
    }

    /** The previous file continues until the second video stream has reached its key frame. */
    @Test
    void repeatsAtMostOneFramePerSplit() throws Exception {
        List<byte[]> files = ScannedInput.scanAll(clip).splitAtEntryPoints();

        assertThat(files).hasSize(3);
        assertThat(players.decodeAllStrictly(files))
                .containsSubsequence(players.decodeStrictly(clip))
                .hasSizeLessThanOrEqualTo(75 + 2);
    }
}
