package io.leasefs.verification.healing;

import static io.leasefs.testkit.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.leasefs.cli.cluster.LocalCluster;
import io.leasefs.cli.cluster.LocalNode;
import io.leasefs.metadata.image.ImageWriter;
import io.leasefs.metadata.wire.ImageHeader;
import io.leasefs.testkit.SeededContent;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class MetadataRefillTest {
    private static final SeededContent CONTENT = new SeededContent(1);
    private static final int IMAGE_VERSION = 10;
    private static final int OLDEST_IMAGE_VERSION = 4;
    private static final int IMAGE_VERSION_POSITION = 11;

    private static HealingFixture fixture;
    private static List<LocalNode> servers;
    private static int directoryCount;

    @BeforeAll
    static void startCluster() throws Exception {
        fixture = new HealingFixture(
                HealingFixture.SETTINGS.withMetadataServerCount(3).withChunkServerCount(3));
        servers = fixture.nodes.getMetadataServers();
        HealingFixture.addSetting(servers, "image.threshold=4KiB");
        fixture.nodes.start();
        fixture.putFile("/file", CONTENT, 1000).assertSuccess();
    }

    @AfterAll
    static void stopCluster() throws IOException {
        fixture.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {".log", "/image"})
    void refillsDamagedServerFromItsPeers(String fileSuffix) throws Exception {
        LocalNode server = stopServerWithImage();
        Path file = findLargestFile(server, fileSuffix);
        flipBits(file, (int) Files.size(file) / 2, 2);

        fixture.nodes.startNode(server);
        waitUntilRefilled(server);
        assertThat(server.getDataDirectory().resolve("damaged")).isDirectory();
        HealingFixture.deleteDirectory(server.getDataDirectory().resolve("damaged"));

        assertServesAloneAfterOverride(server);
    }

    @Test
    void refusesToStartOnImageOfUnknownVersion() throws Exception {
        LocalNode server = stopServerWithImage();
        Path image = findLargestFile(server, "/image");
        byte[] intactImage = Files.readAllBytes(image);
        for (int version : List.of(OLDEST_IMAGE_VERSION - 1, IMAGE_VERSION + 1)) {
            Files.write(image, createEmptyImage(version));

            fixture.runCommand(
                            "metadata-server",
                            "--config",
                            server.getConfigFile().toString())
                    .assertFailure("format version %d, expected one of".formatted(version));

            assertThat(server.getDataDirectory().resolve("damaged")).doesNotExist();
        }
        Files.write(image, intactImage);
        fixture.nodes.startNode(server);
        fixture.waitUntilNoAlerts();
    }

    @Test
    void refillsServerWithDamagedImageVersionField() throws Exception {
        LocalNode server = stopServerWithImage();
        flipBits(findLargestFile(server, "/image"), IMAGE_VERSION_POSITION, 0x10);

        fixture.nodes.startNode(server);

        waitUntilRefilled(server);
        assertThat(server.getDataDirectory().resolve("damaged")).isDirectory();
        HealingFixture.deleteDirectory(server.getDataDirectory().resolve("damaged"));
    }

    private static byte[] createEmptyImage(int version) throws IOException {
        var output = new ByteArrayOutputStream();
        ImageHeader header =
                ImageHeader.newBuilder().setLogFormatVersion(version - 1).build();
        ImageWriter.writeImage(header, Collections.emptyIterator(), Collections.emptyIterator(), output);
        byte[] image = output.toByteArray();
        image[IMAGE_VERSION_POSITION] = (byte) version;
        return image;
    }

    /** Wipes the other servers, so that whatever is served afterwards comes from {@code survivor}. */
    private static void assertServesAloneAfterOverride(LocalNode survivor) throws Exception {
        List<LocalNode> others =
                servers.stream().filter(server -> !server.equals(survivor)).toList();
        createDirectory();
        waitUntil(
                "every server has applied the whole log",
                () -> fixture.getStatus().findValuesAsText("applied_index").stream()
                                .distinct()
                                .count()
                        == 1);
        LocalCluster.killNodes(others);
        for (LocalNode server : others) {
            HealingFixture.deleteDirectory(server.getDataDirectory());
        }
        fixture.nodes.startNodes(others);

        String address = others.getFirst().getAddress();
        JsonNode alert = fixture.waitForAlert("vote_gate_closed", address + " does not vote", "has no state");
        fixture.runRemedy(alert, "admin", "override-vote-gate", address);

        assertThat(fixture.verifyFile("/file", CONTENT)).isEqualTo(1000);
        assertThat(fixture.runCommand("ls", "/").assertSuccess().getLines()).hasSize(directoryCount + 1);
        for (LocalNode server : others) {
            waitUntilRefilled(server);
        }
    }

    private static LocalNode stopServerWithImage() throws Exception {
        LocalNode server = servers.getFirst();
        Path images = server.getDataDirectory().resolve("raft/images");
        waitUntil("an image exists", () -> {
            createDirectory();
            return String.join(" ", images.toFile().list()).contains("snapshot_");
        });
        server.stop();
        return server;
    }

    private static void createDirectory() throws IOException {
        fixture.cluster.client().createDirectory("/" + "d".repeat(200) + directoryCount++, false);
    }

    private static void waitUntilRefilled(LocalNode server) throws Exception {
        Path directory = server.getDataDirectory().resolve("raft");
        fixture.waitUntilNoAlerts();
        waitUntil(
                server + " is refilled",
                () -> Files.exists(directory) && !Files.exists(directory.resolve("incomplete")));
    }

    private static Path findLargestFile(LocalNode server, String suffix) throws IOException {
        return HealingFixture.listFiles(server.getDataDirectory().resolve("raft")).stream()
                .filter(file ->
                        file.toString().endsWith(suffix) && !file.getParent().endsWith("temp"))
                .max(Comparator.comparingLong(file -> file.toFile().length()))
                .orElseThrow();
    }

    private static void flipBits(Path file, int position, int mask) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[position] ^= (byte) mask;
        Files.write(file, bytes);
    }
}
