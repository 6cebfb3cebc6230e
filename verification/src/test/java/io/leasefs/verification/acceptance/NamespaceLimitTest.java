package io.leasefs.verification.acceptance;

import static io.leasefs.testkit.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leasefs.cli.cluster.LocalCluster;
import io.leasefs.cli.cluster.LocalNode;
import io.leasefs.client.CreateOptions;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.protocol.error.NoSpaceException;
import io.leasefs.protocol.security.Permission;
import io.leasefs.protocol.wire.Alert;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NamespaceLimitTest {
    @Test
    void countsParentsThatACloseWillCreate(@TempDir Path directory) throws Exception {
        try (var cluster =
                TestCluster.connectTo(LocalCluster.createTemporary(directory, TestCluster.MINIMAL_SETTINGS))) {
            startWithSmallHeap(cluster);
            var options = CreateOptions.DEFAULT.withCreateParents(true).withPublishOnClose(true);
            var outputs = new ArrayList<OutputStream>();

            assertThatThrownBy(() -> {
                        for (int index = 0; index < 300; index++) {
                            outputs.add(cluster.client().createFile("/" + index + "/a".repeat(2030), options));
                        }
                    })
                    .isInstanceOf(NoSpaceException.class)
                    .hasMessageContaining("heap");

            for (OutputStream output : outputs) {
                output.close();
            }
        }
    }

    @Test
    void refusesGrowthBeforeTheHeapIsExhausted(@TempDir Path directory) throws Exception {
        try (var cluster =
                TestCluster.connectTo(LocalCluster.createTemporary(directory, TestCluster.MINIMAL_SETTINGS))) {
            startWithSmallHeap(cluster);
            LeaseFsClient client = cluster.client();

            assertThatThrownBy(() -> {
                        for (int index = 0; index < 1000; index++) {
                            client.createDirectory("/deep/" + index + "/a".repeat(2030), true);
                        }
                    })
                    .isInstanceOf(NoSpaceException.class)
                    .hasMessageContaining("heap");
            client.withToken(client.createToken("camera", Set.of(Permission.RECORD), List.of("/")))
                    .createDirectory("/other", false);
            LocalCluster.killNodes(cluster.nodes().getMetadataServers());
            cluster.nodes().start();
            assertThat(client.getClusterStatus().getAlertsList())
                    .extracting(Alert::getKind)
                    .contains("namespace_full");

            client.deletePathPermanently("/deep", true);
            waitUntil(
                    "the alert has ended",
                    () -> client.getClusterStatus().getAlertsList().stream()
                            .noneMatch(alert -> alert.getKind().equals("namespace_full")));
            client.createDirectory("/new", false);
        }
    }

    private static void startWithSmallHeap(TestCluster cluster) throws Exception {
        LocalNode server = cluster.nodes().getMetadataServers().getFirst();
        Files.createDirectories(server.getJvmOptionsFile().getParent());
        Files.writeString(server.getJvmOptionsFile(), "-Xmx256m");
        cluster.nodes().start();
    }
}
