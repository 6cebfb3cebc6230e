package io.leasefs.metadata.placement;

import static io.leasefs.metadata.placement.FakeServer.createPlacer;
import static io.leasefs.metadata.placement.FakeServer.createServers;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.leasefs.protocol.wire.AllocatePipeline;
import io.leasefs.protocol.wire.Pipeline;
import io.leasefs.protocol.wire.ServerEndpoint;
import io.leasefs.protocol.wire.ServerUsage;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicaPlacerTest {
    private final SplittableRandom random = new SplittableRandom(1);
    private long wallClockMillis;

    @ParameterizedTest
    @ValueSource(ints = {3, 6, 2500})
    void spreadsPipelineOverThreeDomains(int serverCount) {
        List<FakeServer> servers = createServers(serverCount, index -> "rack-" + index % 3);

        for (int attempt = 0; attempt < 200; attempt++) {
            assertThat(placePipeline(servers, AllocatePipeline.newBuilder()))
                    .extracting(FakeServer::getFailureDomain)
                    .doesNotHaveDuplicates();
        }
    }

    @Test
    void usesPreferredServersThatAreKnownAndNotSuspects() {
        List<FakeServer> servers = createServers(60, index -> "rack-" + index % 10);
        var request = AllocatePipeline.newBuilder().addAllPreferredStorageIds(List.of(7L, 8L, 9L));

        assertThat(placePipeline(servers, request)).isEqualTo(servers.subList(6, 9));
        assertThat(placePipeline(servers, request.addSuspectStorageIds(8).setPreferredStorageIds(2, 999)))
                .startsWith(servers.get(6))
                .doesNotContain(servers.get(7))
                .hasSize(3);
    }

    @Test
    void leavesPreferredServerThatIsClearlyFullerThanOthers() {
        List<FakeServer> servers = createServers(60, index -> "rack-" + index % 10);
        servers.get(6).availableFraction = 0.5;

        assertThat(placePipeline(servers, AllocatePipeline.newBuilder().addAllPreferredStorageIds(List.of(7L, 8L, 9L))))
                .doesNotContain(servers.get(6));
    }

    /** With three domains, avoiding one puts two replicas into another. A single silent server does not justify that. */
    @ParameterizedTest
    @CsvSource({"6, 1, 0", "3, 1, 1", "3, 2, 0"})
    void avoidsDomainOfSilentServers(int domainCount, int silentCount, int expectedMemberCount) {
        List<FakeServer> servers = createServers(24, index -> "rack-" + index % domainCount);
        List<Long> silentIds = List.of(1L, 1L + domainCount).subList(0, silentCount);

        for (int attempt = 0; attempt < 200; attempt++) {
            assertThat(placePipeline(servers, AllocatePipeline.newBuilder().addAllSilentStorageIds(silentIds)))
                    .filteredOn(server -> server.domain.equals("rack-0"))
                    .hasSize(expectedMemberCount);
        }
    }

    @Test
    void findsSmallDomainsBesideLargeOne() {
        List<FakeServer> servers = createServers(2500, index -> index < 2 ? "small-" + index : "large");

        for (int attempt = 0; attempt < 200; attempt++) {
            assertThat(placePipeline(servers, AllocatePipeline.newBuilder()))
                    .extracting(FakeServer::getFailureDomain)
                    .doesNotHaveDuplicates();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 6})
    void makesConsecutivePipelinesDisjoint(int domainCount) {
        List<FakeServer> servers = createServers(6, index -> "rack-" + index % domainCount);
        List<FakeServer> previous = placePipeline(servers, AllocatePipeline.newBuilder());

        for (int attempt = 0; attempt < 200; attempt++) {
            List<FakeServer> next =
                    placePipeline(servers, AllocatePipeline.newBuilder().addOpenPipelines(encodePipeline(previous)));
            assertThat(next).doesNotContainAnyElementsOf(previous);
            previous = next;
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {60, 2500})
    void consecutivePipelinesShareNoDomain(int serverCount) {
        List<FakeServer> servers = createServers(serverCount, index -> "rack-" + index % 10);
        List<FakeServer> previous = placePipeline(servers, AllocatePipeline.newBuilder());

        for (int attempt = 0; attempt < 200; attempt++) {
            List<FakeServer> next =
                    placePipeline(servers, AllocatePipeline.newBuilder().addOpenPipelines(encodePipeline(previous)));
            assertThat(next)
                    .extracting(FakeServer::getFailureDomain)
                    .doesNotContainAnyElementsOf(
                            previous.stream().map(FakeServer::getFailureDomain).toList());
            previous = next;
        }
    }

    @Test
    void leavesNoServerInAllPipelines() {
        List<FakeServer> servers = createServers(5, index -> "rack-" + index);
        var request = AllocatePipeline.newBuilder()
                .addOpenPipelines(encodePipeline(servers.subList(0, 3)))
                .addOpenPipelines(encodePipeline(servers.subList(2, 5)));

        for (int attempt = 0; attempt < 200; attempt++) {
            assertThat(placePipeline(servers, request)).doesNotContain(servers.get(2));
        }
    }

    @Test
    void usesSuspectsOnlyIfOthersAreTooFew() {
        List<FakeServer> servers = createServers(4, index -> "rack-" + index / 2);
        var request = AllocatePipeline.newBuilder().addSuspectStorageIds(1);

        assertThat(placePipeline(servers, request)).doesNotContain(servers.getFirst());
        assertThat(placePipeline(servers, request.addSuspectStorageIds(2)))
                .doesNotHaveDuplicates()
                .contains(servers.get(2), servers.get(3));
    }

    @Test
    void assignsLessToFullServerAndEvensOutTheRest() {
        List<FakeServer> servers = createServers(200, index -> "rack-" + index % 20);
        servers.getFirst().availableFraction = 0.01;

        for (int attempt = 0; attempt < 4000; attempt++) {
            placePipeline(servers, AllocatePipeline.newBuilder()).forEach(server -> server.writeLoad++);
        }

        assertThat(servers.getFirst().writeLoad).isLessThan(5);
        assertThat(servers.subList(1, 200)).allMatch(server -> Math.abs(server.writeLoad - 60) <= 10);
    }

    @Test
    void avoidsSlowServerUnlessItsDomainIsNeededAndHungServerAlways() {
        List<FakeServer> servers = createServers(4, index -> "rack-" + index % 3);
        ServerUsage slowUsage = ServerUsage.newBuilder().setIsSlow(true).build();
        servers.get(0).usage = slowUsage;
        servers.get(1).usage = slowUsage;
        assertThat(placePipeline(servers, AllocatePipeline.newBuilder()))
                .containsExactlyInAnyOrderElementsOf(servers.subList(1, 4));

        servers.get(1).usage = slowUsage.toBuilder().setIsHung(true).build();
        assertThat(placePipeline(servers, AllocatePipeline.newBuilder().addSuspectStorageIds(1)))
                .doesNotContain(servers.get(1));
        assertThat(createPlacer(servers).placeCopy(List.of(), servers.get(1)::equals, _ -> false, _ -> false, random))
                .isNull();
    }

    @Test
    void assignsLessToServersWithMoreBytesMoreLatencyOrLessUptime() {
        List<FakeServer> servers = createServers(200, index -> "rack-" + index % 20);
        servers.get(0).usage =
                ServerUsage.newBuilder().setWriteBytesPerSecond(40_000_000).build();
        servers.get(1).usage =
                ServerUsage.newBuilder().setWriteLatencyNanos(80_000_000).build();
        servers.get(2).usage =
                ServerUsage.newBuilder().setUptimeNanos(1_000_000_000).build();

        collectLinks(servers, 4000);

        assertThat(servers.get(0).writeLoad).isBetween(10, 30);
        assertThat(servers.get(1).writeLoad).isBetween(10, 20);
        assertThat(servers.get(2).writeLoad).isBetween(3, 9);
        assertThat(servers.subList(3, 200)).allMatch(server -> server.writeLoad > 45);
    }

    @Test
    void reusesFewConnectionsEvenAfterLossOfDomain() {
        List<FakeServer> servers = createServers(200, index -> "rack-" + index % 20);
        Set<List<FakeServer>> links = collectLinks(servers, 4000);
        assertThat(links).hasSizeLessThan(8 * servers.size());

        List<FakeServer> survivors = servers.stream()
                .filter(server -> !server.domain.equals("rack-0"))
                .toList();
        Set<List<FakeServer>> laterLinks = collectLinks(survivors, 300);

        laterLinks.removeAll(links);
        assertThat(laterLinks).hasSizeLessThan(100);
    }

    @Test
    void spreadsEachServersChunksOverTheClusterWithinADay() {
        List<FakeServer> servers = createServers(200, index -> "rack-" + index % 20);
        Set<List<FakeServer>> links = new HashSet<>();

        for (int minute = 0; minute < 24 * 60; minute++) {
            wallClockMillis = minute * 60_000L;
            links.addAll(collectLinks(servers, 50));
        }

        assertThat(links)
                .filteredOn(link -> link.getFirst().equals(servers.getFirst()))
                .hasSizeGreaterThan(150);
    }

    /** Places pipelines, and returns their pairs of consecutive members. */
    private Set<List<FakeServer>> collectLinks(List<FakeServer> servers, int pipelineCount) {
        var placer = createPlacer(servers);
        Set<List<FakeServer>> links = new HashSet<>();
        for (int attempt = 0; attempt < pipelineCount; attempt++) {
            List<FakeServer> members =
                    placer.placePipeline(AllocatePipeline.getDefaultInstance(), wallClockMillis, random);
            members.forEach(server -> server.writeLoad++);
            links.addAll(List.of(members.subList(0, 2), members.subList(1, 3)));
        }
        return links;
    }

    @Test
    void copyPrefersNewDomainToFreeServerAndAvoidsSuspects() {
        List<FakeServer> servers = createServers(6, index -> "rack-" + index % 3);
        var placer = createPlacer(servers);
        List<FakeServer> holders = servers.subList(0, 2);

        assertThat(placer.placeCopy(holders, _ -> true, servers.get(2)::equals, servers.get(5)::equals, random))
                .isSameAs(servers.get(5));
        assertThat(placer.placeCopy(holders, holders::contains, _ -> false, _ -> false, random))
                .isNull();
    }

    @Test
    void surplusLeavesCrowdedDomainFromFullestServer() {
        List<FakeServer> servers = createServers(4, index -> "rack-" + index % 3);
        servers.get(1).availableFraction = 0.1;
        servers.get(3).availableFraction = 0.5;

        assertThat(createPlacer(servers).selectSurplusHolder(servers, null)).isSameAs(servers.get(3));
    }

    @ParameterizedTest
    @CsvSource({"9, 3, 3", "60, 3, 3", "60, 5, 3", "8, 2, 2", "60, 2, 2"})
    void spreadsPipelineOverZonesAndRacks(int serverCount, int zoneCount, int expectedZoneCount) {
        List<FakeServer> servers = createServers(serverCount, index -> index % zoneCount + "/" + index / zoneCount % 4);

        for (int attempt = 0; attempt < 200; attempt++) {
            List<FakeServer> members = placePipeline(servers, AllocatePipeline.newBuilder());
            assertThat(members).extracting(FakeServer::getFailureDomain).doesNotHaveDuplicates();
            assertThat(members.stream().map(FakeServer::getZone).distinct()).hasSize(expectedZoneCount);
        }
    }

    @Test
    void omitsZoneUnlessOnlyOneWouldRemain() {
        List<FakeServer> threeZones = createServers(9, index -> index % 3 + "/rack");
        List<FakeServer> twoZones = createServers(8, index -> index % 2 + "/" + index);
        var request = AllocatePipeline.newBuilder().setOmittedZone("0");

        for (int attempt = 0; attempt < 200; attempt++) {
            assertThat(placePipeline(threeZones, request))
                    .extracting(FakeServer::getZone)
                    .containsOnly("1", "2");
            assertThat(placePipeline(twoZones, request))
                    .extracting(FakeServer::getZone)
                    .containsOnly("0", "1");
        }
    }

    @Test
    void leavesSecondZoneOnlyIfTwoOfItsRacksAreSilent() {
        List<FakeServer> servers = createServers(12, index -> index % 2 + "/" + index);
        var request = AllocatePipeline.newBuilder().addSilentStorageIds(1);

        assertThat(placePipeline(servers, request))
                .extracting(FakeServer::getZone)
                .containsOnly("0", "1");
        assertThat(placePipeline(servers, request.addSilentStorageIds(3)))
                .extracting(FakeServer::getZone)
                .containsOnly("1");
    }

    /** A writer whose own link is congested finds servers silent in every zone that it happens to use. */
    @ParameterizedTest
    @CsvSource({"21, '1 4 2 5'", "21, '1 4 7 2 5'", "3, '1 4 2 5'"})
    void silentServersOfTwoZonesDoNotConfineChunkToTheThird(int rackCount, String silentIds) {
        List<FakeServer> servers = createServers(252, index -> index % 3 + "/" + index % rackCount);
        var request = AllocatePipeline.newBuilder();
        Splitter.on(' ').split(silentIds).forEach(id -> request.addSilentStorageIds(Long.parseLong(id)));

        for (int attempt = 0; attempt < 200; attempt++) {
            assertThat(placePipeline(servers, request).stream()
                            .map(FakeServer::getZone)
                            .distinct())
                    .containsExactlyInAnyOrder("1", "2");
        }
    }

    @ParameterizedTest
    @CsvSource({"2, 12, '1 3 5 2'", "2, 12, '1 3 5 7 9 11 2'", "2, 1, '1 3 2'", "3, 1, '1 4 2 5'"})
    void congestedWriterGetsTwoZones(int zoneCount, int rackCount, String silentIds) {
        List<FakeServer> servers = createServers(12, index -> index % zoneCount + (rackCount > 1 ? "/" + index : ""));
        var request = AllocatePipeline.newBuilder();
        Splitter.on(' ')
                .splitToStream(silentIds)
                .map(Long::parseLong)
                .forEach(id -> request.addSilentStorageIds(id).addSuspectStorageIds(id));

        for (int attempt = 0; attempt < 200; attempt++) {
            assertThat(placePipeline(servers, request).stream()
                            .map(FakeServer::getZone)
                            .distinct())
                    .hasSize(2);
        }
    }

    @Test
    void givesSmallThirdZoneOnlyItsShare() {
        List<FakeServer> servers = createServers(62, index -> (index < 2 ? "small" : index % 2) + "/" + index);

        collectLinks(servers, 2000);

        assertThat(servers).allMatch(server -> server.writeLoad < 1.5 * 6000 / 62);
    }

    @Test
    void copiesToOtherZoneAndDeletesFromCrowdedOne() {
        List<FakeServer> servers = createServers(60, index -> (index < 58 ? "large/" : "small/") + index);
        ReplicaPlacer<FakeServer> placer = createPlacer(servers);
        servers.getLast().availableFraction = 0.1;

        for (int holderCount : List.of(2, 3)) {
            assertThat(placer.placeCopy(servers.subList(0, holderCount), _ -> true, _ -> false, _ -> true, random))
                    .isIn(servers.subList(58, 60));
        }
        assertThat(placer.placeCopy(
                        servers.subList(0, 3), servers.subList(0, 58)::contains, _ -> false, _ -> false, random))
                .isNull();
        List<FakeServer> holders = List.of(servers.get(0), servers.get(1), servers.getLast());
        assertThat(placer.allowsMove(holders, servers.getLast(), servers.get(2)))
                .isFalse();
        assertThat(placer.allowsMove(holders, servers.getLast(), servers.get(58)))
                .isTrue();
    }

    private List<FakeServer> placePipeline(List<FakeServer> servers, AllocatePipeline.Builder request) {
        return createPlacer(servers).placePipeline(request.build(), wallClockMillis, random);
    }

    private static Pipeline encodePipeline(List<FakeServer> members) {
        Pipeline.Builder pipeline = Pipeline.newBuilder();
        members.forEach(
                member -> pipeline.addMembers(ServerEndpoint.newBuilder().setStorageId(member.storageId)));
        return pipeline.build();
    }
}
