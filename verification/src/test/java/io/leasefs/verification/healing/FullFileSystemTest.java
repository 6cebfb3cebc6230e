package io.leasefs.verification.healing;

import static com.google.common.io.Files.fileTraverser;
import static io.leasefs.testkit.Conditions.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.junit.jupiter.api.Assumptions.abort;

import com.google.common.collect.Streams;
import io.leasefs.cli.cluster.LocalCluster;
import io.leasefs.cli.cluster.LocalNode;
import io.leasefs.testkit.SeededContent;
import io.leasefs.verification.acceptance.CommandResult;
import io.leasefs.verification.acceptance.RunningCommand;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Fills real file systems. It needs the right to mount a tmpfs; {@link FullClusterTest} needs nothing. */
final class FullFileSystemTest {
    private static final SeededContent CONTENT = new SeededContent(1);
    private static final int SERVER_CAPACITY_MIB = 64;
    private static final int FLUSHED_BYTES = 100_000;
    private static final int FILE_BYTES = 12 << 20;
    /** Three replicas of this size fit in the space of one chunk. */
    private static final int SMALL_FILE_BYTES = 256 << 10;

    private final List<Path> mountPoints = new ArrayList<>();
    private HealingFixture fixture;

    @AfterEach
    void removeCluster() throws Exception {
        try (var _ = fixture) {
            LocalCluster.killNodes(fixture.nodes.getNodes());
            for (Path mountPoint : mountPoints) {
                assertThat(runProgram("umount", mountPoint.toString())).isEmpty();
            }
        }
    }

    @ParameterizedTest(name = "shared with the metadata servers: {0}")
    @ValueSource(booleans = {false, true})
    void deleteAndRecoveryWorkAndRecordingResumes(boolean isShared) throws Exception {
        startCluster(isShared);
        List<OptionalLong> pids = listPids();
        fixture.abandonRecording("/abandoned", CONTENT, FLUSHED_BYTES);

        for (int index = 0; index < 4; index++) {
            fixture.cluster.writeFile("/old/" + index, CONTENT, FILE_BYTES);
        }

        long acknowledgedLength = recordUntilFull("/old/last");
        consumeSpaceUntilAlert();
        for (Path mountPoint : mountPoints) {
            fillFileSystem(mountPoint);
        }

        fixture.putFile("/refused", CONTENT, 1).assertFailure("space");
        fixture.runCommand("recover-lease", "/abandoned").assertSuccess();
        fixture.runCommand("recover-lease", "/old/last").assertSuccess();
        assertThat(fixture.verifyFile("/abandoned", CONTENT)).isEqualTo(FLUSHED_BYTES);
        assertThat(fixture.verifyFile("/old/last", CONTENT)).isGreaterThanOrEqualTo(acknowledgedLength);
        waitUntil("the recovered replicas are sealed on the full disks", this::isAbandonedFileSealed);
        fixture.runCommand("rm", "-r", "/old").assertSuccess();

        waitUntil(
                "the deleted files' space returns",
                () -> fixture.nodes.getLeaderStatus().getStorage().getServersList().stream()
                        .allMatch(server -> server.getAvailableBytes() > 3L * FILE_BYTES));
        fixture.waitUntilNoAlerts();
        fixture.cluster
                .commands()
                .runWithInput(CONTENT.generateBytes(0, FILE_BYTES), "record", "/new")
                .assertSuccess();
        assertThat(fixture.verifyFile("/new", CONTENT)).isEqualTo(FILE_BYTES);
        fixture.cluster.waitUntilFullyReplicated();
        assertThat(listPids()).isEqualTo(pids);
    }

    private void startCluster(boolean isShared) throws Exception {
        fixture = new HealingFixture(HealingFixture.SETTINGS
                .withMetadataServerCount(isShared ? 3 : 1)
                .withChunkServerCount(3));
        List<LocalNode> servers = fixture.nodes.getChunkServers();
        if (isShared) {
            mountFileSystem(servers.getFirst().getDataDirectory().getParent(), servers.size() * SERVER_CAPACITY_MIB);
        } else {
            for (LocalNode server : servers) {
                mountFileSystem(server.getDataDirectory(), SERVER_CAPACITY_MIB);
            }
        }
        fixture.nodes.start();
    }

    /** Returns the last length that was acknowledged before the no-space error. */
    private long recordUntilFull(String path) throws Exception {
        Path input = Files.write(
                fixture.nodes.getDirectory().resolve("input"), CONTENT.generateBytes(0, SERVER_CAPACITY_MIB << 20));
        ProcessBuilder builder = fixture.cluster
                .commands()
                .createProcessBuilder("record", path, "--flush-bytes", "256KiB")
                .redirectInput(input.toFile());
        var recorder = new RunningCommand(fixture.cluster.commands().startProcess(builder));
        CommandResult result = recorder.waitForExit();
        result.assertFailure("space");
        return recorder.getAcknowledgedLengths().getLast();
    }

    /** The servers may reclaim space after a no-space error, which correctly clears the alert until it is used. */
    private void consumeSpaceUntilAlert() throws Exception {
        var fileCount = new AtomicInteger();
        waitUntil("admin status prints cluster_full", () -> {
            if (fixture.getStatus().get("alerts").findValuesAsText("kind").contains("cluster_full")) {
                return true;
            }
            CommandResult result =
                    fixture.putFile("/old/small-" + fileCount.getAndIncrement(), CONTENT, SMALL_FILE_BYTES);
            if (result.exitCode() != 0) {
                result.assertFailure("space");
            }
            return false;
        });
    }

    /** Takes the servers' reserves, as another program on the same file system would. */
    private static void fillFileSystem(Path mountPoint) {
        assertThatIOException().isThrownBy(() -> {
            try (OutputStream output = Files.newOutputStream(mountPoint.resolve("filler"))) {
                while (true) {
                    output.write(new byte[4096]);
                }
            }
        });
    }

    /** A seal of {@code /abandoned} must first write its packets, which only the journals hold. */
    private boolean isAbandonedFileSealed() {
        for (LocalNode server : fixture.nodes.getChunkServers()) {
            if (Streams.stream(fileTraverser()
                            .breadthFirst(server.getDataDirectory().toFile()))
                    .noneMatch(file -> file.getName().endsWith(".sealed")
                            && file.length() > FLUSHED_BYTES
                            && file.length() < SMALL_FILE_BYTES / 2)) {
                return false;
            }
        }
        return true;
    }

    private List<OptionalLong> listPids() {
        return fixture.nodes.getNodes().stream().map(LocalNode::findPid).toList();
    }

    private void mountFileSystem(Path mountPoint, int sizeMebibytes) throws Exception {
        Files.createDirectories(mountPoint);
        runProgram("mount", "-t", "tmpfs", "-o", "size=" + sizeMebibytes + "m", "tmpfs", mountPoint.toString())
                .ifPresent(error -> abort("cannot mount a tmpfs: " + error));
        mountPoints.add(mountPoint);
    }

    /** Returns the error, if the program is missing or fails. */
    private static Optional<String> runProgram(String... command) throws InterruptedException {
        try {
            Process process =
                    new ProcessBuilder(command).redirectErrorStream(true).start();
            String output = new String(process.getInputStream().readAllBytes(), UTF_8);
            return process.waitFor() == 0 ? Optional.empty() : Optional.of(output);
        } catch (IOException error) {
            return Optional.of(error.toString());
        }
    }
}
