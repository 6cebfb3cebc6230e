package io.leasefs.verification.acceptance;

import static io.leasefs.testkit.Conditions.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import io.leasefs.cli.cluster.ClusterSettings;
import io.leasefs.cli.cluster.LocalNode;
import io.leasefs.testkit.SeededContent;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MetadataDamageTest {
    private static final SeededContent CONTENT = new SeededContent(1);
    private static final int FILE_COUNT = 20;
    private static final String DAMAGED_NAME = "file-10";

    @AutoClose
    private TestCluster cluster;

    @ParameterizedTest
    @ValueSource(strings = {"log", "images"})
    void memberWithFlippedBitLeadsOnlyWithWholeNamespaceAndDeletesNoChunk(String directoryName) throws Exception {
        cluster = TestCluster.startCluster(ClusterSettings.DEFAULT.withChunkServerCount(3));
        LocalNode firstLeader = cluster.nodes().waitForLeader();
        LocalNode member = cluster.nodes().getMetadataServers().stream()
                .filter(server -> !server.getName().equals(firstLeader.getName()))
                .findFirst()
                .orElseThrow();
        if (directoryName.equals("images")) {
            member.kill();
            Files.writeString(member.getConfigFile(), "\nimage.threshold=1KiB\n", StandardOpenOption.APPEND);
            cluster.nodes().startNode(member);
        }
        for (int index = 0; index < FILE_COUNT; index++) {
            cluster.writeFile("/file-" + index, CONTENT, 1000);
        }
        Path directory = member.getDataDirectory().resolve("raft").resolve(directoryName);
        waitUntil("the member has stored the edit", () -> {
            member.pause();
            boolean isStored = !findFilesWithName(directory).isEmpty();
            if (!isStored) {
                member.resume();
            }
            return isStored;
        });
        member.kill();
        for (Path file : findFilesWithName(directory)) {
            byte[] bytes = Files.readAllBytes(file);
            bytes[findName(bytes)] ^= 1;
            Files.write(file, bytes);
        }

        cluster.nodes().startNode(member);
        waitUntil("the member leads", () -> {
            LocalNode leader = cluster.nodes().waitForLeader();
            boolean isLeader = leader.getName().equals(member.getName());
            if (!isLeader) {
                leader.kill();
                cluster.nodes().startNode(leader);
            }
            return isLeader;
        });

        cluster.waitUntilFullyReplicated();
        assertThat(member.getDataDirectory().resolve("damaged")).isDirectory();
        assertThat(cluster.client().getClusterStatus().getStorage().getIssuedDeleteCount())
                .isZero();
        for (int index = 0; index < FILE_COUNT; index++) {
            assertThat(cluster.verifyFile("/file-" + index, CONTENT)).isEqualTo(1000);
        }
    }

    /** Returns the log segments or finished images that contain {@link #DAMAGED_NAME}. */
    private static List<Path> findFilesWithName(Path directory) throws IOException {
        List<Path> matches = new ArrayList<>();
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path path : paths.filter(Files::isRegularFile).toList()) {
                if (!path.startsWith(directory.resolve("temp")) && findName(Files.readAllBytes(path)) >= 0) {
                    matches.add(path);
                }
            }
        }
        return matches;
    }

    private static int findName(byte[] bytes) {
        return Bytes.indexOf(bytes, DAMAGED_NAME.getBytes(UTF_8));
    }
}
