package io.leasefs.verification.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import io.leasefs.testkit.Clips;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An MP4 stream has a status line after its {@code ftyp} box, and no spool splits it into several files. */
class UnspooledTextInMp4HeaderTest {
    private static final int CLIP_SECONDS = 3;
    private static final int FRAME_COUNT = 25 * CLIP_SECONDS;

    @AutoClose
    private static GatewayFixture gateway;

    private static byte[] clip;
    private static byte[] input;

    @TempDir
    private Path directory;

    @BeforeAll
    static void storeStreams(@TempDir Path spoolDirectory) throws Exception {
        clip = Clips.encodeClip(CLIP_SECONDS, Clips.H264_AND_AAC + Clips.FRAGMENTED_MP4);
        int fileTypeBytes = ByteBuffer.wrap(clip).getInt();
        input = Bytes.concat(
                Arrays.copyOf(clip, fileTypeBytes),
                "Redistribute latency...\n".getBytes(UTF_8),
                Arrays.copyOfRange(clip, fileTypeBytes, clip.length));
        gateway = new GatewayFixture(false);
        gateway.cluster
                .commands()
                .runWithInput(input, "record", "/recorded.mp4")
                .assertFailure("does not play", "--spool-directory");
        gateway.cluster
                .commands()
                .runWithInput(input, "record", "/spooled.mp4", "--spool-directory=" + spoolDirectory)
                .assertSuccess();
        assertThat(gateway.putFile("/uploaded.mp4", input).statusCode()).isEqualTo(201);
    }

    @Test
    void storesEveryByte() throws Exception {
        assertThat(gateway.readFile("/recorded.mp4")).isEqualTo(input);
        assertThat(gateway.readFile("/uploaded.mp4")).isEqualTo(input);
    }

    @Test
    void playsStreamWithoutText() throws Exception {
        assertThat(decodeFrames(clip)).hasSize(FRAME_COUNT);
    }

    @Test
    void playsFileRecordedWithSpool() throws Exception {
        assertThat(decodeFrames(gateway.readFile("/spooled.mp4"))).hasSize(FRAME_COUNT);
    }

    @Test
    void uploadedFilePlaysOnceTheTextIsRemoved() throws Exception {
        byte[] file = gateway.readFile("/uploaded.mp4");
        int textOffset = ByteBuffer.wrap(file).getInt();

        assertThat(decodeFrames(Bytes.concat(
                        Arrays.copyOf(file, textOffset),
                        Arrays.copyOfRange(file, textOffset + input.length - clip.length, file.length))))
                .hasSize(FRAME_COUNT);
    }

    private List<String> decodeFrames(byte[] file) throws Exception {
        return Clips.decodeFrames("-i " + Files.write(directory.resolve("file.mp4"), file));
    }
}
