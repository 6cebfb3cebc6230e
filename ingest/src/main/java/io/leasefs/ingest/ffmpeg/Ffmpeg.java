package io.leasefs.ingest.ffmpeg;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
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

    /** Releases from 7.1 on refuse the first form, and the earlier ones select nothing with the second. */
    private static final String OLD_KNOWN_AUDIO = "0:a:u?";

    private static final String NEW_KNOWN_AUDIO = "0:a:u:?";

    private final String executable;
    private final String knownAudio;

    private Ffmpeg(String executable, String knownAudio) {
        this.executable = executable;
        this.knownAudio = knownAudio;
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
        return new Ffmpeg(
                executable, acceptsSpecifier(executable, OLD_KNOWN_AUDIO) ? OLD_KNOWN_AUDIO : NEW_KNOWN_AUDIO);
    }

    private static boolean acceptsSpecifier(String executable, String specifier) throws IOException {
        Process process = FfmpegCommand.createProcessBuilder(
                        executable,
                        Splitter.on(' ')
                                .splitToList("-v quiet -f u8 -i pipe:0 -map " + specifier + " -c copy -f null -"))
                .start();
        process.getOutputStream().close();
        return process.onExit().join().exitValue() == 0;
    }

    @Override
    public CameraConnection connectCamera(FeedSource source, RemuxOptions options, Runnable wakeUp) {
        var connection = new FfmpegConnection(executable, knownAudio, source, options, wakeUp);
        try {
            Thread.ofPlatform().daemon().name("ffmpeg-output").start(connection::runChild);
        } catch (OutOfMemoryError error) {
            connection.failConnection(error);
        }
        return connection;
    }
}
