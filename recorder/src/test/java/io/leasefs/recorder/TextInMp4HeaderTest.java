package io.leasefs.recorder;

import static io.leasefs.testkit.Clips.H264_AND_AAC;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.leasefs.testkit.Clips;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An encoder prints text between the boxes of its header. The clock stands still, so no roll-over is due. */
class TextInMp4HeaderTest extends SimulatedRecorder {
    private static final String STATUS_LINE = "Redistribute latency...\n";

    @ParameterizedTest
    @CsvSource({
        // hasLeadingText, precedingBoxCount, text, repeatCount, isRestarted
        "true, 1, 'New clock|', 1, false",
        "true, 1, 'New clock|', 1, true",
        "true, 1, 'New clock|', 48, false",
        "true, 1, 'New clock|', 100, false",
        "true, 1, '|New clock|', 1, false",
        "true, 1, '|', 1, false",
        "true, 1, 'ok|', 1, false",
        "true, 1, '0:00:00.0', 1, false",
        "true, 2, 'New clock|', 1, false",
        "true, 2, 'New clock|', 1, true",
        "false, 1, '|New clock|', 1, false",
        "false, 2, 'ok|', 1, false"
    })
    void storesEveryByteAndPlaysEveryFrame(
            boolean hasLeadingText, int precedingBoxCount, String text, int repeatCount, boolean isRestarted)
            throws Exception {
        ByteString clip = ByteString.copyFrom(
                Clips.encodeClip(3, H264_AND_AAC + " -f mp4 -movflags frag_keyframe+empty_moov+default_base_moof"));
        ByteBuffer boxes = clip.asReadOnlyByteBuffer();
        int headerBytes = boxes.getInt(0) + boxes.getInt(boxes.getInt(0));
        int textOffset = precedingBoxCount == 1 ? boxes.getInt(0) : headerBytes;
        ByteString prefix = ByteString.copyFromUtf8(hasLeadingText ? STATUS_LINE : "")
                .concat(clip.substring(0, textOffset))
                .concat(ByteString.copyFromUtf8(text.replace('|', '\n').repeat(repeatCount)))
                .concat(clip.substring(textOffset, headerBytes));
        ByteString input = prefix.concat(clip.substring(headerBytes));

        // The first read ends inside the header of the first moof box.
        int firstBytes = prefix.size() + 5;
        addBytes(input.substring(0, firstBytes));
        if (isRestarted) {
            restartRecorder();
        }
        addBytes(input.substring(firstBytes));
        finishRecording();

        List<ByteString> files = List.copyOf(readRecordings());
        assertThat(ByteString.copyFrom(files.subList(0, files.size() - 1)).concat(readUnparsedBytes()))
                .isEqualTo(prefix);
        assertThat(files.getLast().size()).isEqualTo(clip.size());
        assertThat(decodeFrames(files.getLast())).isEqualTo(decodeFrames(clip));
    }
}
