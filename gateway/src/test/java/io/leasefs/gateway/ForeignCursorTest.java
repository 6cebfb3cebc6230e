package io.leasefs.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leasefs.client.ChangeFeed;
import io.leasefs.client.ClientConfig;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.testkit.embedded.EmbeddedCluster;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class ForeignCursorTest {
    @Test
    void refusesCursorOfAnotherClusterAndAcceptsOneWithoutCluster() throws Exception {
        try (var cluster = new EmbeddedCluster(false);
                LeaseFsClient client = LeaseFsClient.connect(ClientConfig.load(cluster.writeClientConfigFile()))) {
            client.createFile("/a").close();
            List<ChangeFeed.Change> changes = readChanges(client, "0-0");
            assertThat(changes).hasSize(2);
            String cursor = changes.getFirst().cursor();

            assertThat(readChanges(client, cursor)).containsExactly(changes.getLast());
            assertThat(readChanges(client, cursor.replaceFirst("-[0-9a-f]{8}$", "")))
                    .containsExactly(changes.getLast());
            for (String field : List.of("-[0-9a-f]{8}$", "-[0-9a-f]{8}(?=-)")) {
                assertThatThrownBy(() -> readChanges(client, cursor.replaceFirst(field, "-0123abcd")))
                        .hasMessageContaining("not of this cluster");
            }
        }
    }

    @Test
    void refusesCursorOfEarlierClusterWithSameId() throws Exception {
        String cursor;
        try (var cluster = new EmbeddedCluster(false);
                LeaseFsClient client = LeaseFsClient.connect(ClientConfig.load(cluster.writeClientConfigFile()))) {
            client.createFile("/a").close();
            cursor = readChanges(client, "0-0").getFirst().cursor();
        }
        try (var cluster = new EmbeddedCluster(false);
                LeaseFsClient client = LeaseFsClient.connect(ClientConfig.load(cluster.writeClientConfigFile()))) {
            client.createFile("/b").close();

            assertThatThrownBy(() -> readChanges(client, cursor)).hasMessageContaining("not of this cluster");
        }
    }

    private static List<ChangeFeed.Change> readChanges(LeaseFsClient client, String cursor) throws IOException {
        return new ChangeFeed(client.getAsyncClient(), "/", cursor).waitForChanges();
    }
}
