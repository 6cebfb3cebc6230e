package io.leasefs.media;

import static io.leasefs.testkit.Clips.H264_AND_AAC;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.testkit.Clips;
import io.leasefs.testkit.ExpectedFailure;
import java.util.Arrays;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

/** An encoder prints a status line just before the tracks of its Matroska header. */
class TextInMatroskaHeaderTest {
    private static final String TRACKS_ID = new String(HexFormat.of().parseHex("1654ae6b"), ISO_8859_1);
    private static final String CODEC_NAME = "V_MPEG4/ISO/AVC";

    @Test
    void laterFilesGetTheTracksWithoutText() throws Exception {
        assertLaterFilesGetTheTracks("");
    }

    @Test
    @ExpectedFailure("the search after invalid bytes resumes at a cluster, so the rest of the header is not collected")
    void laterFilesGetTheTracksAfterText() throws Exception {
        assertLaterFilesGetTheTracks("Redistribute latency...\n");
    }

    private static void assertLaterFilesGetTheTracks(String text) throws Exception {
        byte[] clip = Clips.encodeClip(3, H264_AND_AAC + " -f matroska -live 1 -cluster_time_limit 1000");
        // The seek head has the same id, so this takes the last one before the codec's name.
        String content = new String(clip, ISO_8859_1);
        int tracksOffset = content.lastIndexOf(TRACKS_ID, content.indexOf(CODEC_NAME));
        var stream = new ScannedStream();

        stream.scanBytes(
                Arrays.copyOf(clip, tracksOffset),
                text.getBytes(ISO_8859_1),
                Arrays.copyOfRange(clip, tracksOffset, clip.length));

        assertThat(stream.entryPoints).isNotEmpty();
        assertThat(stream.entryPoints.getLast().header().toString(ISO_8859_1)).contains(CODEC_NAME);
    }
}
