package io.leasefs.verification.healing;

import static io.leasefs.testkit.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import io.leasefs.cli.cluster.LocalCluster;
import io.leasefs.cli.cluster.LocalNode;
import io.leasefs.testkit.SeededContent;
import io.leasefs.verification.acceptance.RunningCommand;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
final class ReplicaHealingTest {
    private static final int FILE_BYTES = 400_000;
    private static final int MARKER_BYTES = 32;

    private static HealingFixture fixture;

    private record Location(Path file, int position) {}

    @BeforeAll
    static void startCluster() throws IOException {
        fixture = new HealingFixture(
                HealingFixture.SETTINGS.withChunkServerCount(4).withDiskCount(2));
        fixture.nodes.start();
    }

    @AfterAll
    static void stopCluster() throws IOException {
        fixture.close();
    }

    /** Runs before the scrubber is enabled. Each replica is damaged in another packet, so reads find all three. */
    @Test
    @Order(1)
    void readFindsAndRepairsCorruptReplicas() throws Exception {
        var content = new SeededContent(1);
        List<LocalNode> holders = putSealedFile("/read", content);
        List<byte[]> markers = List.of(1000, 140_000, 280_000).stream()
                .map(offset -> content.generateBytes(offset, MARKER_BYTES))
                .toList();
        for (int index = 0; index < holders.size(); index++) {
            damageMarker(holders.get(index), markers.get(index));
        }

        waitUntil("every packet is intact on three servers", () -> {
            assertThat(fixture.verifyFile("/read", content)).isEqualTo(FILE_BYTES);
            return markers.stream().allMatch(marker -> countIntactCopies(marker) >= 3);
        });
        fixture.cluster.waitUntilFullyReplicated();
    }

    @Test
    @Order(2)
    void recordingOutlivesItsDiskAndReplicasAreReplaced() throws Exception {
        var content = new SeededContent(2);
        RunningCommand recorder = fixture.startRecording("/recording", content, FILE_BYTES);
        byte[] marker = content.generateBytes(1000, MARKER_BYTES);
        LocalNode server = fixture.cluster.findReplicaServers("/recording", 0).getFirst();
        Path file = findMarker(server, marker).orElseThrow().file();
        Path disk = server.getDataDirectory()
                .resolve(server.getDataDirectory().relativize(file).getName(0));
        long pid = server.findPid().orElseThrow();

        HealingFixture.deleteDirectory(
                Files.move(disk, fixture.nodes.getDirectory().resolve("lost-disk")));
        recorder.writeInput(content.generateBytes(FILE_BYTES, FILE_BYTES));
        recorder.waitForAcknowledgement(2 * FILE_BYTES);
        fixture.waitForAlert("disk_failed", disk.getFileName() + " of " + server.getName());
        recorder.writeInput(content.generateBytes(2 * FILE_BYTES, 8 * FILE_BYTES));
        recorder.closeInput();
        recorder.waitForExit().assertSuccess();
        waitUntil("the recording's replica is replaced", () -> countIntactCopies(marker) >= 3);
        waitUntil(
                "every chunk of the recording has three replicas",
                () -> fixture.runCommand("fsck", "/recording").exitCode() == 0);
        // The disk may also have held a sealed replica of an earlier test, which waits for the disk's return.
        fixture.runCommand("admin", "declare-dead").assertSuccess();
        fixture.cluster.waitUntilFullyReplicated();
        assertThat(countIntactCopies(marker)).isGreaterThanOrEqualTo(3);
        assertThat(fixture.verifyFile("/recording", content)).isEqualTo(10 * FILE_BYTES);
        assertThat(server.findPid()).hasValue(pid);

        server.stop();
        fixture.nodes.startNode(server);
        fixture.waitUntilNoAlerts();
    }

    @Test
    @Order(3)
    void scrubberRepairsDamageThatNobodyReads() throws Exception {
        LocalCluster.stopNodes(fixture.nodes.getChunkServers());
        HealingFixture.addSetting(fixture.nodes.getChunkServers(), "scrub.period=1s\ncopy.rate=8MiB");
        fixture.nodes.start();
        var content = new SeededContent(3);
        byte[] marker = content.generateBytes(300_000, MARKER_BYTES);

        damageMarker(putSealedFile("/unread", content).getFirst(), marker);

        waitUntil("the packet is intact on three servers", () -> countIntactCopies(marker) >= 3);
        fixture.cluster.waitUntilFullyReplicated();
        assertThat(fixture.verifyFile("/unread", content)).isEqualTo(FILE_BYTES);
    }

    private static List<LocalNode> putSealedFile(String path, SeededContent content) throws Exception {
        fixture.putFile(path, content, FILE_BYTES).assertSuccess();
        fixture.cluster.waitUntilFullyReplicated();
        return fixture.cluster.findReplicaServers(path, 0);
    }

    private static void damageMarker(LocalNode server, byte[] marker) throws IOException {
        Location location = findMarker(server, marker).orElseThrow();
        try (var file = new RandomAccessFile(location.file().toFile(), "rws")) {
            file.seek(location.position());
            file.write(marker[0] ^ 1);
        }
    }

    private static long countIntactCopies(byte[] marker) {
        return fixture.nodes.getChunkServers().stream()
                .filter(server -> findMarker(server, marker).isPresent())
                .count();
    }

    /** Searches the raw files, so it needs no knowledge of the store. Starts again if a file is renamed meanwhile. */
    private static Optional<Location> findMarker(LocalNode server, byte[] marker) {
        try {
            for (Path file : HealingFixture.listFiles(server.getDataDirectory())) {
                int position = Bytes.indexOf(Files.readAllBytes(file), marker);
                if (position >= 0) {
                    return Optional.of(new Location(file, position));
                }
            }
            return Optional.empty();
        } catch (IOException | UncheckedIOException error) {
            if (error instanceof NoSuchFileException || error.getCause() instanceof NoSuchFileException) {
                return findMarker(server, marker);
            }
            throw new AssertionError(error);
        }
    }
}
