package io.leasefs.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.protocol.wire.ReportCommand;
import io.leasefs.protocol.wire.ReportMessage;
import io.leasefs.testkit.servers.ClusterOptions;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RepairWindowTest {
    private int activeCopyCount;
    private int maxActiveCopyCount;

    @ParameterizedTest
    @CsvSource({"false, 40, 100", "true, 12, 18"})
    void repairOfDomainSpeedsUpUnlessItDelaysFlushes(boolean hasFeed, int expectedMinCount, int expectedMaxCount)
            throws IOException {
        SimulatedCluster cluster = SimulatedCluster.startCluster(
                1, ClusterOptions.DEFAULT.withServerCounts(3, 60).withLayout(1, 6));
        SimulatedClient client = cluster.createClient();
        client.writeFile("/file", cluster.generateBytes(32 << 20));
        SimulatedClient.BlockingWriter feed = client.createFile("/feed");
        cluster.getNetwork().observeSends(envelope -> {
            if (envelope.message() instanceof ReportCommand command && command.getCopiesCount() > 0) {
                activeCopyCount += command.getCopiesCount();
                maxActiveCopyCount = Math.max(maxActiveCopyCount, activeCopyCount);
                cluster.getNetwork().setLatency(Duration.ofMillis(100), Duration.ofMillis(110));
            } else if (envelope.message() instanceof ReportMessage report && report.hasCopyResult()) {
                activeCopyCount--;
            }
        });

        cluster.getChunkServers().stream()
                .filter(server -> server.getFailureDomain().equals("rack-1"))
                .forEach(SimulatedChunkServer::destroyHost);
        for (int repairSeconds = 0; repairSeconds < 6; repairSeconds += maxActiveCopyCount > 0 ? 1 : 0) {
            if (hasFeed) {
                feed.writeBytes(new byte[100]);
                feed.getAsyncWriter().flush();
            }
            cluster.runFor(Duration.ofSeconds(1));
        }

        assertThat(maxActiveCopyCount).isBetween(expectedMinCount, expectedMaxCount);
        cluster.waitUntil(() -> cluster.isFullyReplicated("/file"));
    }
}
