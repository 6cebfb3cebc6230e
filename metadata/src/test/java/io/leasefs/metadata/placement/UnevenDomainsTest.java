package io.leasefs.metadata.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.metadata.wire.ChunkServerRecord;
import io.leasefs.protocol.wire.AllocatePipeline;
import io.leasefs.testkit.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Correct values of {@code failure.domain} that look like mistakes. */
class UnevenDomainsTest {
    @Test
    void keepsReplicaInSecondSiteWithSameLevels() {
        assertPipelinesSpanSites("b/hall-1/rack-1", "b/hall-1/rack-2");
    }

    @Test
    void keepsReplicaInSecondSiteOfOneServer() {
        assertPipelinesSpanSites("b/hall-1/rack-1");
    }

    @Test
    @ExpectedFailure("a site of one server with under 1/32 of the disks is taken for a typing error")
    void keepsReplicaInSecondSiteOfOneServerBesideLargeSite() {
        List<String> domains = new ArrayList<>(List.of("b/hall-1/rack-1"));
        for (int index = 1; index < 40; index++) {
            domains.add("a/hall-%d/rack-%d".formatted(index % 2, index));
        }

        assertPipelinesSpanSites(domains);
    }

    @Test
    void requiresNoReplicaOnOneMistypedServerOfLargeCluster() {
        List<FakeServer> servers = FakeServer.createServers(
                40, index -> "%s/hall-%d/rack-%d".formatted(index == 0 ? "stie" : "site", index % 2, index));

        assertThat(createTopology(servers).isConcentrated(servers.subList(1, 4)))
                .isFalse();
    }

    @Test
    void keepsReplicaInSecondSiteWithoutHalls() {
        assertPipelinesSpanSites("b/rack-1", "b/rack-2");
    }

    @Test
    void movesNoChunkWhileServersGetTheirDomainsInTurn() {
        assertChunkStays(2);
    }

    @Test
    void movesNoChunkWhileLastServersLackTheirDomains() {
        assertChunkStays(4);
    }

    private static void assertChunkStays(int configuredCount) {
        List<FakeServer> servers =
                FakeServer.createServers(6, index -> (index < configuredCount ? "rack-" : "chunk-") + (index + 1));

        assertThat(createTopology(servers).isConcentrated(servers.subList(configuredCount - 1, configuredCount + 2)))
                .isFalse();
    }

    private static Topology createTopology(List<FakeServer> servers) {
        return new Topology(servers.stream()
                .map(server -> ChunkServerRecord.newBuilder()
                        .setStorageId(server.storageId)
                        .setName("chunk-" + server.storageId)
                        .setFailureDomain(server.domain)
                        .build())
                .toList());
    }

    private static void assertPipelinesSpanSites(String... secondSiteDomains) {
        List<String> domains =
                new ArrayList<>(List.of("a/hall-1/rack-1", "a/hall-1/rack-2", "a/hall-2/rack-3", "a/hall-2/rack-4"));
        domains.addAll(List.of(secondSiteDomains));
        assertPipelinesSpanSites(domains);
    }

    private static void assertPipelinesSpanSites(List<String> domains) {
        ReplicaPlacer<FakeServer> placer =
                FakeServer.createPlacer(FakeServer.createServers(domains.size(), domains::get));
        var random = new SplittableRandom(1);

        for (int attempt = 0; attempt < 100; attempt++) {
            assertThat(placer.placePipeline(AllocatePipeline.getDefaultInstance(), 0, random))
                    .extracting(FakeServer::getZone)
                    .contains("a", "b");
        }
    }
}
