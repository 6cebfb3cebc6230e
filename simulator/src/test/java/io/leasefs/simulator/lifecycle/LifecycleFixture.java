package io.leasefs.simulator.lifecycle;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.leasefs.chunkserver.ChunkServerSettings;
import io.leasefs.client.AsyncClient;
import io.leasefs.client.CreateOptions;
import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.client.write.AsyncWriter;
import io.leasefs.metadata.config.TrashSettings;
import io.leasefs.protocol.security.Permission;
import io.leasefs.protocol.wire.Alert;
import io.leasefs.protocol.wire.TrashEntryStatus;
import io.leasefs.protocol.wire.TrashPage;
import io.leasefs.testkit.servers.ClusterOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** A simulated cluster with a short trash period, and one client. */
abstract class LifecycleFixture {
    static final Duration TRASH_PERIOD = Duration.ofMinutes(5);
    static final int MAX_TRASH_FILES = 2000;

    final SimulatedCluster cluster = SimulatedCluster.startCluster(
            1,
            ClusterOptions.DEFAULT.withSettings(
                    ClusterOptions.DEFAULT
                            .metadataSettings()
                            .withTrash(new TrashSettings(TRASH_PERIOD, MAX_TRASH_FILES, TRASH_PERIOD)),
                    ChunkServerSettings.DEFAULT));
    final SimulatedClient client = cluster.createClient();
    final AsyncClient asyncClient = client.getAsyncClient();

    @CanIgnoreReturnValue
    byte[] writeFile(String path) throws IOException {
        byte[] bytes = cluster.generateBytes(10_000);
        client.writeFile(path, bytes);
        cluster.waitUntil(() -> cluster.isFullyReplicated(path));
        return bytes;
    }

    @CanIgnoreReturnValue
    List<String> createEmptyFiles(String directory, int fileCount) throws IOException {
        return createEmptyFiles(directory, 0, fileCount);
    }

    @CanIgnoreReturnValue
    List<String> createEmptyFiles(String directory, int firstIndex, int fileCount) throws IOException {
        List<String> paths = IntStream.range(firstIndex, firstIndex + fileCount)
                .mapToObj(index -> directory + "/" + index)
                .toList();
        for (List<String> batch : Lists.partition(paths, 100)) {
            cluster.waitForResult(CompletableFuture.allOf(batch.stream()
                    .map(path -> asyncClient
                            .createFile(path, CreateOptions.DEFAULT.withCreateParents(true))
                            .thenCompose(AsyncWriter::close))
                    .toArray(CompletableFuture[]::new)));
        }
        return paths;
    }

    @CanIgnoreReturnValue
    AsyncClient createClient(String tokenName, Permission permission) throws IOException {
        return asyncClient.withToken(
                cluster.waitForResult(asyncClient.createToken(tokenName, Set.of(permission), List.of("/"))));
    }

    void deletePath(String path) throws IOException {
        cluster.waitForResult(asyncClient.deletePath(path, true));
    }

    void restorePath(String path) throws IOException {
        cluster.waitForResult(asyncClient.restorePath(path, 0, path));
    }

    List<TrashEntryStatus> listTrash(String path) throws IOException {
        var entries = new ArrayList<TrashEntryStatus>();
        TrashPage page;
        do {
            page = cluster.waitForResult(asyncClient.listTrashPage(path, entries.isEmpty() ? null : entries.getLast()));
            entries.addAll(page.getEntriesList());
        } while (page.getHasMore());
        return entries;
    }

    List<String> listAlertKinds() throws IOException {
        return Lists.transform(
                cluster.waitForResult(asyncClient.getClusterStatus()).getAlertsList(), Alert::getKind);
    }

    void shiftWallClocks(Duration offset) {
        cluster.getMetadataServers().forEach(server -> server.getHost().shiftWallClock(offset));
    }
}
