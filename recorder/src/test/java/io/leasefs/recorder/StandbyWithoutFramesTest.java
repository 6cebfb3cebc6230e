package io.leasefs.recorder;

import static io.leasefs.testkit.Clips.FRAGMENTED_MP4;
import static io.leasefs.testkit.Clips.H264_AND_AAC;
import static io.leasefs.testkit.Clips.MATROSKA;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.leasefs.testkit.Clips;
import io.leasefs.testkit.ExpectedFailure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@link SpooledFeed} fences the other recorder once the splitter reports a new key frame. */
class StandbyWithoutFramesTest extends SimulatedRecorder {
    private static final ByteString STATUS_LINE = ByteString.copyFromUtf8("Setting pipeline to PAUSED ...\n");

    @ParameterizedTest
    @ValueSource(strings = {FRAGMENTED_MP4, MATROSKA})
    void reportsNoKeyFrameForRepeatedHeader(String format) throws Exception {
        byte[] clip = Clips.encodeClip(2, H264_AND_AAC + format);
        ByteString stream = ByteString.copyFrom(clip);
        int headerBytes = format.equals(MATROSKA)
                ? stream.toString(ISO_8859_1).indexOf("\037C\266u")
                : Clips.findFragment(clip, 0);
        ByteString header = stream.substring(0, headerBytes);

        splitter.addBytes(STATUS_LINE.concat(header).concat(STATUS_LINE).asReadOnlyByteBuffer());
        assertThat(splitter.hasNewKeyFrame())
                .as("after a header between status lines")
                .isFalse();
        splitter.addBytes(stream.substring(0, headerBytes + 1000).asReadOnlyByteBuffer());
        splitter.addBytes(header.asReadOnlyByteBuffer());
        assertThat(splitter.hasNewKeyFrame())
                .as("after a partial frame and a header")
                .isFalse();
        splitter.addBytes(stream.substring(headerBytes).asReadOnlyByteBuffer());
        assertThat(splitter.hasNewKeyFrame()).as("after frames").isTrue();
    }

    @Test
    @ExpectedFailure("the first boundary of MP4 or Matroska counts as a key frame")
    void reportsNoKeyFrameForAudioBeforeVideo() throws Exception {
        ByteString stream = ByteString.copyFrom(Clips.encodeClip(
                6, H264_AND_AAC + " -vf setpts=PTS+4/TB -fps_mode passthrough -max_interleave_delta 0" + MATROSKA));
        // The first video frame has the version string of the encoder.
        int keyFrameOffset = stream.toString(ISO_8859_1).indexOf("x264 - core");

        splitter.addBytes(stream.substring(0, keyFrameOffset / 8 * 7).asReadOnlyByteBuffer());

        assertThat(splitter.hasNewKeyFrame()).isFalse();
    }

    @Test
    @ExpectedFailure("status lines cannot be told from a feed of text, which has no key frames")
    void reportsNoKeyFrameForStatusLine() throws Exception {
        splitter.addBytes(STATUS_LINE.asReadOnlyByteBuffer());

        assertThat(splitter.hasNewKeyFrame()).isFalse();
    }
}
