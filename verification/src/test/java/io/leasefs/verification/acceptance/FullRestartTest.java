package io.leasefs.verification.acceptance;

import static io.leasefs.testkit.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.cli.cluster.LocalCluster;
import io.leasefs.client.FileStatus;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.client.LeaseFsOutputStream;
import io.leasefs.testkit.SeededContent;
import java.io.IOException;
import java.util.ArrayList;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class FullRestartTest {
    private static final int RECORDER_COUNT = 3;
    private static final int FLUSH_BYTES = 100_003;

    /** Each round is: make a directory, write two files in it, rename one and delete the other. */
    private final AtomicLong acknowledgedRoundCount = new AtomicLong();

    @AutoClose
    private TestCluster cluster;

    @Test
    void acknowledgedBytesAndEditsSurviveKillOfEveryProcess() throws Exception {
        cluster = TestCluster.startCluster(TestCluster.ACCEPTANCE_SETTINGS);
        cluster.writeFile("/closed", new SeededContent(-1), 10_000_000);
        var recorders = new ArrayList<RunningCommand>();
        for (int index = 0; index < RECORDER_COUNT; index++) {
            RunningCommand recorder =
                    cluster.commands().startCommand("record", "/live/" + index, "--flush-bytes=" + FLUSH_BYTES);
            recorders.add(recorder);
            // It ends with the broken pipe of its killed recorder.
            Feed.startFeed(new SeededContent(index), 130_000, recorder::writeInput);
        }
        try (LeaseFsClient editor = TestCluster.connectClient(cluster.nodes())) {
            Thread editorThread = Thread.ofPlatform().start(() -> editUntilFailure(editor));
            for (RunningCommand recorder : recorders) {
                recorder.waitForAcknowledgement(50L * FLUSH_BYTES);
            }
            waitUntil("edits are acknowledged", () -> acknowledgedRoundCount.get() >= 20);
            assertThat(editorThread.isAlive()).as("the editor has not failed").isTrue();

            LocalCluster.killNodes(cluster.nodes().getNodes());
            for (RunningCommand recorder : recorders) {
                recorder.sendSignal("KILL");
                recorder.waitForExit();
            }
            editorThread.interrupt();
            editorThread.join();
        }
        cluster.commands()
                .runCommand(
                        "cluster",
                        "start",
                        "--dir",
                        cluster.nodes().getDirectory().toString())
                .assertSuccess();

        assertThat(cluster.verifyFile("/closed", new SeededContent(-1))).isEqualTo(10_000_000);
        for (long round = 0; round < acknowledgedRoundCount.get(); round++) {
            assertThat(cluster.client().listDirectory("/edits/" + round))
                    .extracting(FileStatus::getName)
                    .containsExactly("renamed");
            assertThat(cluster.verifyFile("/edits/" + round + "/renamed", new SeededContent(round)))
                    .isEqualTo(1000);
        }
        for (int index = 0; index < RECORDER_COUNT; index++) {
            cluster.waitUntilClosed("/live/" + index);
            long length = cluster.verifyFile("/live/" + index, new SeededContent(index));
            assertThat(length)
                    .isGreaterThanOrEqualTo(
                            recorders.get(index).getAcknowledgedLengths().getLast());
            assertThat(length % FLUSH_BYTES).as("offset from a flush point").isZero();
        }
        cluster.waitUntilFullyReplicated();
    }

    private void editUntilFailure(LeaseFsClient editor) {
        try {
            for (long round = 0; ; round = acknowledgedRoundCount.incrementAndGet()) {
                String directory = "/edits/" + round;
                editor.createDirectory(directory, true);
                editor.createFile(directory + "/deleted").close();
                LeaseFsOutputStream output = editor.createFile(directory + "/written");
                output.write(new SeededContent(round).generateBytes(0, 1000));
                output.close();
                editor.renamePath(directory + "/written", directory + "/renamed", false);
                editor.deletePath(directory + "/deleted", false);
            }
        } catch (IOException error) {
            System.err.println("The editor stopped: " + error);
        }
    }
}
