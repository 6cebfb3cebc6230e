package io.leasefs.media.mp4;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.leasefs.testkit.Clips;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class Mp4FragmentSplitTest {
    private static final int KEY_FRAME_INDEX = 25;

    /** No key frame is the first sample of a later run, because ffmpeg 5.1 does not flag that one as a key frame. */
    @ParameterizedTest
    @ValueSource(ints = {0, 4, 5, 7})
    void dividesInterleavedRunsAtKeyFrame(int samplesPerRun, @TempDir Path directory) throws Exception {
        byte[] clip = Clips.encodeClip(
                2,
                Clips.H264_AND_AAC
                        + " -f mp4 -movflags empty_moov+default_base_moof -frag_duration 750000 -frag_interleave "
                        + samplesPerRun);
        int fragmentOffset = Clips.findFragment(clip, 1);
        Mp4Movie movie = Mp4Movie.parseMovie(copyBox(clip, ByteBuffer.wrap(clip).getInt(0)));
        Mp4Box box = copyBox(clip, fragmentOffset);

        Mp4FragmentSplit split = requireNonNull(
                Mp4FragmentSplit.splitFragment(box, new Mp4Fragment(box, fragmentOffset, movie), 1),
                "the fragment was not divided");

        ByteString source = ByteString.copyFrom(clip, 0, Clips.findFragment(clip, 2));
        ByteString mediaData = source.substring(fragmentOffset + box.bytes().limit());
        ByteString firstFile = source.substring(0, fragmentOffset + Mp4Box.HEADER_BYTES)
                .concat(split.firstBody())
                .concat(mediaData);
        ByteString secondFile = source.substring(0, Clips.findFragment(clip, 0))
                .concat(split.secondBox())
                .concat(mediaData);
        List<String> frames = decodeFrames(directory, source);
        assertThat(decodeFrames(directory, firstFile)).isEqualTo(frames.subList(0, KEY_FRAME_INDEX));
        assertThat(decodeFrames(directory, secondFile)).isEqualTo(frames.subList(KEY_FRAME_INDEX, frames.size()));
    }

    private static Mp4Box copyBox(byte[] clip, int offset) {
        return new Mp4Box(ByteBuffer.wrap(
                Arrays.copyOfRange(clip, offset, offset + ByteBuffer.wrap(clip).getInt(offset))));
    }

    private static List<String> decodeFrames(Path directory, ByteString content) throws Exception {
        return Clips.decodeFrames("-i " + Files.write(directory.resolve("clip.mp4"), content.toByteArray()));
    }
}
