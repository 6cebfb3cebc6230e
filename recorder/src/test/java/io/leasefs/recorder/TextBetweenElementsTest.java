package io.leasefs.recorder;

import static io.leasefs.testkit.Clips.FRAGMENTED_MP4;
import static io.leasefs.testkit.Clips.H264_AND_AAC;
import static io.leasefs.testkit.Clips.MATROSKA;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.leasefs.testkit.Clips;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An encoder prints a status line after its header. The clock stands still, so no roll-over is due. */
class TextBetweenElementsTest extends SimulatedRecorder {
    private static final String CLUSTER_ID = "\037C\266u";
    private static final ByteString STATUS_LINE = ByteString.copyFromUtf8("Got EOS from element \"pipeline0\".\n");

    @ParameterizedTest
    @ValueSource(
            strings = {"New clock: GstSystemClock\n", "Setting pipeline to PLAYING ...\n", "0:00:01.0 / 0:00:03.0\r"})
    void storesClustersAfterText(String text) throws Exception {
        ByteString clip =
                ByteString.copyFrom(Clips.encodeClip(3, " -an -c:v libx264 -s 32x32 -b:v 8k -g 25" + MATROSKA));

        assertStoresEveryByte(clip, clip.toString(ISO_8859_1).indexOf(CLUSTER_ID), text);
    }

    @Test
    void storesFragmentsAfterTextThatStartsWithLineBreak() throws Exception {
        byte[] clip = Clips.encodeClip(3, H264_AND_AAC + FRAGMENTED_MP4);

        assertStoresEveryByte(ByteString.copyFrom(clip), Clips.findFragment(clip, 1), "\nRedistribute latency...\n");
    }

    @Test
    void keepsRestoredClusterBeforeText() throws Exception {
        ByteString clip = ByteString.copyFrom(Clips.encodeClip(2, H264_AND_AAC + MATROSKA));

        recordWithRestart(clip, 2000, STATUS_LINE);

        assertThat(ByteString.copyFrom(readRecordings()).size()).isGreaterThanOrEqualTo(clip.size());
    }

    @Test
    void keepsRestoredFragmentBeforeText() throws Exception {
        byte[] clip = Clips.encodeClip(3, H264_AND_AAC + FRAGMENTED_MP4);
        ByteString stream = ByteString.copyFrom(clip, 0, Clips.findFragment(clip, 2));

        recordWithRestart(stream, 2000, STATUS_LINE);

        assertThat(ByteString.copyFrom(readRecordings()).size()).isGreaterThanOrEqualTo(stream.size());
    }

    @Test
    void startsFileAtHeaderAfterRestoredPackets() throws Exception {
        ByteString nextStream = ByteString.copyFrom(Clips.encodeClip(2, H264_AND_AAC + MATROSKA));

        recordWithRestart(ByteString.copyFrom(Clips.encodeClip(2, H264_AND_AAC + Clips.MPEG_TS)), 300, nextStream);

        assertThat(readRecordings().getLast().size()).isEqualTo(nextStream.size());
    }

    @Test
    void storesSamplesOfMovieBoxAfterHeaderText() throws Exception {
        ByteString clip = ByteString.copyFrom(Clips.encodeClip(3, H264_AND_AAC + " -f mp4 -movflags frag_keyframe"));
        int textOffset = clip.asReadOnlyByteBuffer().getInt(0);

        addBytes(clip.substring(0, textOffset).concat(STATUS_LINE).concat(clip.substring(textOffset)));
        finishRecording();

        // The moov box lists the first second by offsets that the text has made wrong.
        assertThat(decodeAllFiles()).endsWith(decodeFrames(clip).subList(25, 75).toArray(String[]::new));
        assertThat(readUnparsedBytes().size()
                        + ByteString.copyFrom(readRecordings()).size())
                .isGreaterThan(clip.size());
    }

    private void recordWithRestart(ByteString stream, int pendingBytes, ByteString suffix) throws Exception {
        int restartOffset = stream.size() - pendingBytes;
        addBytes(stream.substring(0, restartOffset));
        restartRecorder();
        addBytes(stream.substring(restartOffset).concat(suffix));
        finishRecording();
    }

    private void assertStoresEveryByte(ByteString clip, int textOffset, String text) throws Exception {
        ByteString input = clip.substring(0, textOffset)
                .concat(ByteString.copyFromUtf8(text))
                .concat(clip.substring(textOffset));

        addBytes(input);

        finishRecording();

        assertThat(readUnparsedBytes().toString(ISO_8859_1)).contains(text);
        assertThat(decodeAllFiles()).isEqualTo(decodeFrames(clip));
    }
}
