package io.leasefs.ingest.ffmpeg;

import static io.leasefs.testkit.Conditions.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.leasefs.ingest.camera.CameraConnection;
import io.leasefs.ingest.camera.CameraConnection.Defect;
import io.leasefs.ingest.camera.CameraConnection.Outcome;
import io.leasefs.ingest.camera.RemuxOptions;
import io.leasefs.protocol.FeedSource;
import io.leasefs.protocol.wire.IngestContainer;
import io.leasefs.testkit.Clips;
import java.io.ByteArrayOutputStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;

/** Runs real children against cameras whose streams end, and decodes their output. */
abstract class FfmpegFixture {
    private static final int MAX_CONNECTION_COUNT = 3;

    /** The result of one connection. */
    record Recording(ByteString bytes, @Nullable Defect defect, Outcome outcome, long videoFrameCount) {
        byte[] getContent() {
            return bytes.toByteArray();
        }

        String getDefectMessage() {
            return defect == null ? "" : defect.message();
        }
    }

    final String executable;

    @TempDir
    Path directory;

    FfmpegFixture(String executable) {
        this.executable = executable;
    }

    /** The variable {@code NEW_FFMPEG} names a second release. */
    static Stream<String> listExecutables() {
        return Stream.concat(Stream.of(Ffmpeg.DEFAULT_EXECUTABLE), Stream.ofNullable(System.getenv("NEW_FFMPEG")));
    }

    /** Returns the first connection whose options suit the camera. */
    Recording recordCamera(String url) throws Exception {
        FeedSource source = FeedSource.parseUrl(url);
        return recordCamera(url, RemuxOptions.createDefault(IngestContainer.MPEG_TS, source));
    }

    Recording recordCamera(String url, RemuxOptions firstOptions) throws Exception {
        FeedSource source = FeedSource.parseUrl(url);
        RemuxOptions options = firstOptions;
        for (int count = 0; count < MAX_CONNECTION_COUNT; count++) {
            Recording recording = recordConnection(source, options);
            if (recording.outcome().requiredOptions() == null) {
                return recording;
            }
            options = recording.outcome().requiredOptions();
        }
        throw new AssertionError("no options suit the camera; the last required ones are " + options);
    }

    /** Returns the checksums of the frames that decode, also if others do not. */
    List<String> decodeFrames(byte[] content) throws Exception {
        return Clips.parseFrames(
                new String(decodeContent(content, "-an -vsync passthrough -autoscale 0 -f framecrc"), UTF_8));
    }

    double measureAudioSeconds(byte[] content) throws Exception {
        return decodeContent(content, "-vn -ac 1 -ar 8000 -f u8").length / 8000.0;
    }

    byte[] decodeContent(byte[] content, String outputOptions) throws Exception {
        Path file = Files.write(directory.resolve("content"), content);
        Process process = Clips.createProcessBuilder("-threads 1 -i " + file + " " + outputOptions + " -")
                .redirectError(Redirect.DISCARD)
                .start();
        byte[] output = process.getInputStream().readAllBytes();
        process.waitFor();
        return output;
    }

    private Recording recordConnection(FeedSource source, RemuxOptions options) throws Exception {
        CameraConnection connection = Ffmpeg.verifyExecutable(executable).connectCamera(source, options, () -> {});
        var content = new ByteArrayOutputStream();
        ByteBuffer block = ByteBuffer.allocate(1 << 20);
        try {
            waitUntil("the connection has ended", () -> {
                boolean hasEnded = connection.findOutcome() != null;
                content.write(block.array(), 0, connection.readBytes(block.clear()));
                return hasEnded;
            });
        } finally {
            connection.abortConnection();
        }
        return new Recording(
                ByteString.copyFrom(content.toByteArray()),
                connection.findDefect(),
                requireNonNull(connection.findOutcome()),
                connection.getVideoFrameCount());
    }
}
