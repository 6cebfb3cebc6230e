package io.leasefs.verification.healing;

import static io.leasefs.testkit.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.leasefs.cli.admin.GroupStatus;
import io.leasefs.cli.cluster.ClusterSettings;
import io.leasefs.cli.cluster.LocalCluster;
import io.leasefs.cli.cluster.LocalNode;
import io.leasefs.testkit.SeededContent;
import io.leasefs.verification.acceptance.CommandResult;
import io.leasefs.verification.acceptance.RunningCommand;
import io.leasefs.verification.acceptance.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/** A multi-process cluster as an operator uses it: through settings files, {@code bin/leasefs} and its alerts. */
final class HealingFixture implements AutoCloseable {
    /** Nothing expires within a test, so every decision is the operator's. */
    static final ClusterSettings SETTINGS = ClusterSettings.DEFAULT
            .withMetadataServerCount(1)
            .withChunkSizeBytes(1 << 20)
            .withLeaseTimeout(Duration.ofHours(1))
            .withDeadServerTimeout(Duration.ofHours(1));

    final LocalCluster nodes;
    final TestCluster cluster;

    /** Writes the settings files, and starts no node. */
    HealingFixture(ClusterSettings settings) throws IOException {
        nodes = LocalCluster.createTemporary(LocalCluster.TEMPORARY_DIRECTORY, settings);
        cluster = TestCluster.connectTo(nodes);
    }

    static void addSetting(List<LocalNode> servers, String line) throws IOException {
        for (LocalNode server : servers) {
            Files.writeString(server.getConfigFile(), line + "\n", StandardOpenOption.APPEND);
        }
    }

    static List<Path> listFiles(Path directory) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            return paths.filter(Files::isRegularFile).sorted().toList();
        }
    }

    static void deleteDirectory(Path directory) throws IOException {
        MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }

    CommandResult runCommand(String... arguments) throws Exception {
        return cluster.commands().runCommand(arguments);
    }

    CommandResult putFile(String path, SeededContent content, int length) throws Exception {
        Path localFile = Files.write(nodes.getDirectory().resolve("upload"), content.generateBytes(0, length));
        return runCommand("put", localFile.toString(), path);
    }

    /** Checks every byte that {@code cat} prints, and returns their count. */
    long verifyFile(String path, SeededContent content) throws Exception {
        return content.verifyStream(
                runCommand("cat", path).assertSuccess().stdout().newInput());
    }

    /** Returns a running recorder that has flushed {@code length} bytes. */
    RunningCommand startRecording(String path, SeededContent content, int length) throws Exception {
        RunningCommand recorder = cluster.commands().startCommand("record", path);
        recorder.writeInput(content.generateBytes(0, length));
        recorder.waitForAcknowledgement(length);
        return recorder;
    }

    /** Leaves an open file whose writer is dead. */
    void abandonRecording(String path, SeededContent content, int length) throws Exception {
        RunningCommand recorder = startRecording(path, content, length);
        recorder.sendSignal("KILL");
        recorder.waitForExit();
    }

    JsonNode getStatus() throws Exception {
        return runCommand("admin", "status", "--json").parseJson();
    }

    /** Waits for an alert whose cause has every fragment, and returns it as {@code admin status} prints it. */
    JsonNode waitForAlert(String kind, String... causeFragments) throws Exception {
        BiPredicate<String, String> matcher = (actualKind, cause) ->
                actualKind.equals(kind) && Stream.of(causeFragments).allMatch(cause::contains);
        waitUntil(
                "alert %s names %s".formatted(kind, List.of(causeFragments)),
                () -> nodes.fetchGroupStatus().getAlerts().stream()
                        .anyMatch(entry -> matcher.test(
                                entry.alert().getKind(), entry.alert().getCause())));
        var match = new AtomicReference<JsonNode>();
        waitUntil("admin status prints " + kind, () -> {
            getStatus()
                    .get("alerts")
                    .valueStream()
                    .filter(alert -> matcher.test(
                            alert.get("kind").asText(), alert.get("cause").asText()))
                    .forEach(match::set);
            return match.get() != null;
        });
        return match.get();
    }

    void waitUntilNoAlerts() throws Exception {
        waitUntil("a leader has a complete view, and no server has an alert", () -> {
            GroupStatus group = nodes.fetchGroupStatus();
            return group.getAlerts().isEmpty()
                    && group.findLeaderStatus()
                            .filter(status -> status.getStorage().getIsViewComplete())
                            .isPresent();
        });
    }

    /** Asserts that the alert's remedy names the command, and runs it. */
    void runRemedy(JsonNode alert, String... arguments) throws Exception {
        assertThat(alert.get("remedy").asText()).contains("`leasefs " + String.join(" ", arguments) + "`");
        runCommand(arguments).assertSuccess();
    }

    @Override
    public void close() throws IOException {
        cluster.close();
    }
}
