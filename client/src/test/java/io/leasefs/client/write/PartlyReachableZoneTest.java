package io.leasefs.client.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.client.simulation.SimulatedClientFixture;
import io.leasefs.testkit.ExpectedFailure;
import io.leasefs.testkit.SimulatedHost;
import io.leasefs.testkit.servers.ClusterOptions;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Two zones have six servers each. The leader reaches all of them, and the writer at least half of each zone. */
class PartlyReachableZoneTest extends SimulatedClientFixture {
    private static final int FILE_COUNT = 30;

    PartlyReachableZoneTest() {
        super(ClusterOptions.DEFAULT.withServerCounts(3, 12).withZoneCount(2));
    }

    @Test
    void chunksSpanBothZonesIfOneServerIsSilent() throws IOException {
        assertChunksSpanBothZones(1);
    }

    @Test
    @ExpectedFailure("silent servers in two racks exclude their whole zone, although only one other zone exists")
    void chunksSpanBothZonesIfHalfOfOneZoneIsSilent() throws IOException {
        assertChunksSpanBothZones(3);
    }

    private void assertChunksSpanBothZones(int silentServerCount) throws IOException {
        List<SimulatedHost> silentHosts = cluster.getChunkServers().stream()
                .filter(server -> server.getZone().equals("zone-1"))
                .limit(silentServerCount)
                .map(SimulatedChunkServer::getHost)
                .toList();
        cluster.getNetwork().partitionHosts(List.of(writerClient.getHost()), silentHosts);

        var flushes = new ArrayList<CompletableFuture<Long>>();
        for (int index = 0; index < FILE_COUNT; index++) {
            flushes.add(writerClient
                    .getAsyncClient()
                    .createFile(PATH + index)
                    .thenCompose(writer -> writeNext(writer, 1000).thenCompose(_ -> writer.flush())));
        }

        for (int index = 0; index < FILE_COUNT; index++) {
            cluster.waitForResult(flushes.get(index));
            assertThat(cluster.getPipeline(PATH + index).stream().map(SimulatedChunkServer::getZone))
                    .as("the zones of the first open chunk of file %d", index)
                    .contains("zone-1", "zone-2");
        }
    }
}
