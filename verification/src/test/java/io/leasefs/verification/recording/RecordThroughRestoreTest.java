package io.leasefs.verification.recording;

import static io.leasefs.testkit.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.leasefs.cli.cluster.ClusterSettings;
import io.leasefs.cli.cluster.LocalNode;
import io.leasefs.protocol.security.Permission;
import io.leasefs.testkit.SeededContent;
import io.leasefs.verification.acceptance.RunningCommand;
import io.leasefs.verification.acceptance.TestCluster;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A recorder with a camera's token, which was started after the backup, spools through a restore. */
class RecordThroughRestoreTest {
    private static final SeededContent CONTENT = new SeededContent(1);

    @AutoClose
    private TestCluster cluster;

    @Test
    void continuesOnceTokensAreResumed(@TempDir Path directory) throws Exception {
        cluster = TestCluster.startCluster(
                ClusterSettings.DEFAULT.withMetadataServerCount(1).withChunkServerCount(3));
        String token = cluster.client()
                .createToken("gate", Set.of(Permission.RECORD), List.of("/gate"))
                .revealText();
        String config = Files.readString(cluster.nodes().getClientConfigFile()).replaceAll("(?m)^token.*", "");
        String[] arguments = {
            "record",
            "/gate/%s",
            "--segment-time=10000d",
            "--format=raw",
            "--config=" + Files.writeString(cluster.nodes().getDirectory().resolve("gate"), config + "\ntoken=" + token)
        };
        String backup = directory.resolve("backup").toString();
        cluster.commands()
                .runWithInput(CONTENT.generateBytes(0, 1000), arguments)
                .assertSuccess();
        cluster.commands().runCommand("admin", "backup", backup).assertSuccess();
        RunningCommand recorder = cluster.commands().startCommand(arguments);
        recorder.writeInput(CONTENT.generateBytes(1000, 1000));
        recorder.waitForAcknowledgement(1000);

        LocalNode server = cluster.nodes().getMetadataServers().getFirst();
        server.kill();
        MoreFiles.deleteRecursively(server.getDataDirectory(), RecursiveDeleteOption.ALLOW_INSECURE);
        cluster.commands()
                .runCommand("admin", "restore", backup, "--config=" + server.getConfigFile())
                .assertSuccess();
        cluster.nodes().startNode(server);
        waitUntil("the token is refused", () -> recorder.getErrorText().contains("admin token resume"));
        recorder.writeInput(CONTENT.generateBytes(2000, 500));
        cluster.commands().runCommand("admin", "token", "resume").assertSuccess();
        recorder.closeInput();
        recorder.waitForExit().assertSuccess();

        try (InputStream input = cluster.client()
                .openFile(cluster.client().listDirectory("/gate").getLast().path())) {
            assertThat(input.readAllBytes()).isEqualTo(CONTENT.generateBytes(2000, 500));
        }
    }
}
