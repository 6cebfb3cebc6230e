package io.leasefs.verification.recording;

import static io.leasefs.testkit.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.cli.cluster.ClusterSettings;
import io.leasefs.cli.cluster.LocalNode;
import io.leasefs.testkit.Clips;
import io.leasefs.verification.acceptance.CommandResult;
import io.leasefs.verification.acceptance.RunningCommand;
import io.leasefs.verification.acceptance.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A recorder fills its spool in an outage and is killed. It returns with {@code --take-over}, but gets no key frame. */
class StandbyWithFullSpoolTest {
    @AutoClose
    private static TestCluster cluster;

    @TempDir
    private Path directory;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = TestCluster.startCluster(
                ClusterSettings.DEFAULT.withMetadataServerCount(1).withChunkServerCount(3));
    }

    @Test
    void standbyWithSpaceInSpoolFencesNobodyWithoutKeyFrame() throws Exception {
        assertThat(runStandbyWithoutKeyFrame("/large/clip.ts", "64MiB").exitCode())
                .isZero();
    }

    @Test
    void standbyWithFullSpoolFencesNobodyWithoutKeyFrame() throws Exception {
        CommandResult result = runStandbyWithoutKeyFrame("/small/clip.ts", "1MiB");
        assertThat(result.exitCode()).as("%s", result).isZero();
    }

    /** Returns the result of the recorder that owned the feed when the standby started. */
    private CommandResult runStandbyWithoutKeyFrame(String path, String spoolSize) throws Exception {
        byte[] clip = Clips.encodeClip(10, Clips.H264_AND_AAC + Clips.MPEG_TS);
        List<Integer> frameOffsets = Clips.findVideoFrames(clip);
        fillSpool(path);
        RunningCommand owner = cluster.commands()
                .startCommand("record", path, "--take-over", "--spool-directory=" + directory.resolve("owner"));
        owner.writeInput(clip);
        waitUntil(
                "a flush is acknowledged", () -> !owner.getAcknowledgedLengths().isEmpty());

        RunningCommand standby = startRecorder(path, spoolSize);
        standby.writeInput(Arrays.copyOfRange(clip, frameOffsets.get(30), frameOffsets.get(35)));
        standby.closeInput();
        standby.waitForExit();

        owner.closeInput();
        return owner.waitForExit();
    }

    private void fillSpool(String path) throws Exception {
        byte[] clip = Clips.encodeClip(10, Clips.H264_AND_AAC + " -b:v 2M" + Clips.MPEG_TS);
        int firstLength = Clips.findVideoFrames(clip).get(30);
        RunningCommand recorder = startRecorder(path, "1MiB");
        recorder.writeInput(Arrays.copyOf(clip, firstLength));
        waitUntil(
                "a flush is acknowledged",
                () -> !recorder.getAcknowledgedLengths().isEmpty());
        LocalNode server = cluster.nodes().getChunkServers().getFirst();
        server.pause();
        try {
            var producer = new FutureTask<>(() -> {
                recorder.writeInput(Arrays.copyOfRange(clip, firstLength, clip.length));
                return true;
            });
            Thread.ofPlatform().start(producer);
            waitUntil("the spool is full", () -> recorder.getErrorText().contains("the spool is full"));
            recorder.sendSignal("KILL");
            recorder.waitForExit();
        } finally {
            server.resume();
        }
    }

    private RunningCommand startRecorder(String path, String spoolSize) throws IOException {
        return cluster.commands()
                .startCommand(
                        "record",
                        path,
                        "--take-over",
                        "--spool-directory=" + directory.resolve("standby"),
                        "--spool-size=" + spoolSize);
    }
}
