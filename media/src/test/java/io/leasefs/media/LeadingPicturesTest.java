package io.leasefs.media;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.leasefs.media.splice.Container;
import io.leasefs.media.splice.Remuxer;
import io.leasefs.media.splice.Transition;
import io.leasefs.testkit.Clips;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The frames that follow the key frame of an open group of pictures, but are shown before it, refer to the previous group. */
class LeadingPicturesTest {
    private static final String OPEN_GROUPS = " -an -c:v libx265 -preset ultrafast"
            + " -x265-params keyint=26:min-keyint=26:scenecut=0:bframes=3:b-adapt=0:log-level=none:pools=none";

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(strings = {Clips.MPEG_TS, Clips.FRAGMENTED_MP4, Clips.MATROSKA})
    void omitsThemAfterGap(String format) throws Exception {
        byte[] first = Clips.encodeClip(2, " -vf vflip" + OPEN_GROUPS + format);
        byte[] source = Clips.encodeClip(2, OPEN_GROUPS + format);
        byte[] second = Clips.runFfmpeg("-i " + Files.write(directory.resolve("source"), source)
                + " -c copy -bsf:v noise=amount=0:drop='not(st(0,ld(0)+key*n))'" + format + " -");
        var output = new ByteArrayOutputStream();
        Remuxer remuxer = parseHeader(first).createRemuxer(output);

        for (byte[] file : List.of(first, second)) {
            remuxer.copyFrames(parseHeader(file), new ByteArrayInputStream(file), 0, Transition.RESTART);
        }

        assertThat(decodeFrames(output.toByteArray()))
                .containsExactlyElementsOf(Iterables.concat(
                        decodeFrames(first), decodeFrames(source).subList(26, 50)));
    }

    private static Container parseHeader(byte[] file) {
        return Objects.requireNonNull(Containers.parseHeader(ByteBuffer.wrap(file)));
    }

    private List<String> decodeFrames(byte[] file) throws Exception {
        return Clips.decodeFrames("-i " + Files.write(directory.resolve("file"), file));
    }
}
