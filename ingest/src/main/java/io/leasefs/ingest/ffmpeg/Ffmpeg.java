package io.leasefs.ingest.ffmpeg;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import io.leasefs.ingest.camera.CameraConnection;
import io.leasefs.ingest.camera.CameraConnector;
import io.leasefs.ingest.camera.RemuxOptions;
import io.leasefs.protocol.FeedSource;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;

/** Connects to each camera through an {@code ffmpeg -c copy} child. */
public final class Ffmpeg implements CameraConnector {
    public static final String DEFAULT_EXECUTABLE = "ffmpeg";

    /** Releases before 5.0 refuse its second directive. No protocol is allowed for the file, so nothing is opened. */
    private static final String TRIAL_SCRIPT = "ffconcat version 1.0\nfile 'trial'\noption protocol_whitelist none\n";

    private final String executable;

    private Ffmpeg(String executable) {
        this.executable = executable;
    }

    /** Fails unless {@code executable} runs, and applies the options of an input script, on which the safety of a source rests. */
    public static Ffmpeg verifyExecutable(String executable) throws IOException {
        String output;
        try {
            Process process = FfmpegCommand.createProcessBuilder(
                            executable,
                            List.of(
                                    "-v",
                                    "error",
                                    "-f",
                                    "concat",
                                    "-safe",
                                    "0",
                                    "-protocol_whitelist",
                                    "pipe",
                                    "-i",
                                    "pipe:0"))
                    .redirectErrorStream(true)
                    .start();
            try (OutputStream script = process.getOutputStream()) {
                script.write(TRIAL_SCRIPT.getBytes(UTF_8));
            } catch (IOException _) {
                // The process has exited, and its output has the cause.
            }
            output = new String(process.getInputStream().readAllBytes(), UTF_8);
        } catch (IOException error) {
            output = String.valueOf(error.getMessage());
        }
        if (!output.contains("not on whitelist 'none'")) {
            throw new IOException(
                    "an ingest server needs ffmpeg 5.0 or later and util-linux, but a trial of \"%s\" printed: %s"
                            .formatted(executable, Ascii.truncate(output.strip(), 300, "...")));
        }
        return new Ffmpeg(executable);
    }

    @Override
    public CameraConnection connectCamera(FeedSource source, RemuxOptions options, Runnable wakeUp) {
        var connection = new FfmpegConnection(executable, source, options, wakeUp);
        try {
            Thread.ofPlatform().daemon().name("ffmpeg-output").start(connection::runChild);
        } catch (OutOfMemoryError error) {
            connection.failConnection(error);
        }
        return connection;
    }
}
