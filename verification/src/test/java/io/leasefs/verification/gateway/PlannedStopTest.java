package io.leasefs.verification.gateway;

import static io.leasefs.testkit.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.client.FileStatus;
import io.leasefs.verification.acceptance.RunningCommand;
import io.leasefs.verification.recording.Ffmpeg;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PlannedStopTest {
    private static final String DIRECTORY = "/cameras/door";

    /** The clip is longer than a segment, so the recording changes its gateway. */
    @Test
    void plainFfmpegLosesNoFrameWithDefaultSettings(@TempDir Path directory) throws Exception {
        Path clip = directory.resolve("camera.nut");
        Ffmpeg.runCommand(Ffmpeg.SOURCE
                        + " -t 64 -s 160x120 -c:v libx264 -preset ultrafast -g 25 -c:a pcm_mulaw -ar 8000 " + clip)
                .assertSuccess();
        try (var gateway = new GatewayFixture(true);
                var recipes = new RecipeRunner(gateway, directory)) {
            gateway.useDefaultDrainTimeout();
            gateway.client.createDirectory(DIRECTORY, true);
            recipes.variables.put("CAMERA", "-re -i " + clip);
            recipes.startProxy();
            RunningCommand ffmpeg = recipes.startRecipe("With plain ffmpeg");
            waitUntil(
                    "the recording grows",
                    () -> gateway.client.listDirectory(DIRECTORY).stream().anyMatch(file -> file.length() > 0));

            (gateway.readMetric("received_bytes_total") > 0
                            ? gateway.node
                            : gateway.cluster.nodes().getGateways().getLast())
                    .stop();
            ffmpeg.waitForExit().assertSuccess();

            var frames = new ArrayList<String>();
            List<FileStatus> files = gateway.client.listDirectory(DIRECTORY);
            for (FileStatus file : files) {
                Path copy = Files.write(directory.resolve(file.getName()), gateway.readWhenClosed(file.path()));
                frames.addAll(
                        Ffmpeg.parseFrames(Ffmpeg.runCommand("-i " + copy + " -vsync passthrough -f framecrc -")));
            }
            assertThat(files).hasSizeGreaterThan(1);
            assertThat(frames).isEqualTo(Ffmpeg.decodeFrames("-i " + clip));
        }
    }
}
