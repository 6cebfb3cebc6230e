package io.leasefs.metadata.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.protocol.wire.AllocatePipeline;
import io.leasefs.protocol.wire.Pipeline;
import io.leasefs.protocol.wire.ServerEndpoint;
import io.leasefs.protocol.wire.ServerUsage;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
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
        List<Server> servers = createServers(serverCount, index -> "rack-" + index % 3);

        for (int attempt = 0; attempt < 200; attempt++) {
            assertThat(placePipeline(servers, AllocatePipeline.newBuilder()))
                    .extracting(Server::getFailureDomain)
                    .doesNotHaveDuplicates();
        }
    }

    @Test
    void usesPreferredServersThatAreKnownAndNotSuspects() {
        List<Server> servers = createServers(60, index -> "rack-" + index % 10);
        var request = AllocatePipeline.newBuilder().addAllPreferredStorageIds(List.of(7L, 8L, 9L));

        assertThat(placePipeline(servers, request)).isEqualTo(servers.subList(6, 9));
        assertThat(placePipeline(servers, request.addSuspectStorageIds(8).setPreferredStorageIds(2, 999)))
                .startsWith(servers.get(6))
                .doesNotContain(servers.get(7))
                .hasSize(3);
    }

    /** With three domains, avoiding one puts two replicas into another. A single silent server does not justify that. */
    @ParameterizedTest
    @CsvSource({"6, 1, 0", "3, 1, 1", "3, 2, 0"})
    void avoidsDomainOfSilentServers(int domainCount, int silentCount, int expectedMemberCount) {
        List<Server> servers = createServers(24, index -> "rack-" + index % domainCount);
        List<Long> silentIds = List.of(1L, 1L + domainCount).subList(0, silentCount);

        for (int attempt = 0; attempt < 200; attempt++) {
            assertThat(placePipeline(servers, AllocatePipeline.newBuilder().addAllSilentStorageIds(silentIds)))
                    .filteredOn(server -> server.domain.equals("rack-0"))
                    .hasSize(expectedMemberCount);
        }
    }

    @Test
    void findsSmallDomainsBesideLargeOne() {
        List<Server> servers = createServers(2500, index -> index < 2 ? "small-" + index : "large");

        for (int attempt = 0; attempt < 200; attempt++) {
            assertThat(placePipeline(servers, AllocatePipeline.newBuilder()))
                    .extracting(Server::getFailureDomain)
                    .doesNotHaveDuplicates();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 6})
    void makesConsecutivePipelinesDisjoint(int domainCount) {
        List<Server> servers = createServers(6, index -> "rack-" + index % domainCount);
        List<Server> previous = placePipeline(servers, AllocatePipeline.newBuilder());

        for (int attempt = 0; attempt < 200; attempt++) {
            List<Server> next =
                    placePipeline(servers, AllocatePipeline.newBuilder().addOpenPipelines(encodePipeline(previous)));
            assertThat(next).doesNotContainAnyElementsOf(previous);
            previous = next;
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {60, 2500})
    void consecutivePipelinesShareNoDomain(int serverCount) {
        List<Server> servers = createServers(serverCount, index -> "rack-" + index % 10);
        List<Server> previous = placePipeline(servers, AllocatePipeline.newBuilder());

        for (int attempt = 0; attempt < 200; attempt++) {
            List<Server> next =
                    placePipeline(servers, AllocatePipeline.newBuilder().addOpenPipelines(encodePipeline(previous)));
            assertThat(next)
                    .extracting(Server::getFailureDomain)
                    .doesNotContainAnyElementsOf(
                            previous.stream().map(Server::getFailureDomain).toList());
            previous = next;
        }
    }

    @Test
    void leavesNoServerInAllPipelines() {
        List<Server> servers = createServers(5, index -> "rack-" + index);
        var request = AllocatePipeline.newBuilder()
                .addOpenPipelines(encodePipeline(servers.subList(0, 3)))
                .addOpenPipelines(encodePipeline(servers.subList(2, 5)));

        for (int attempt = 0; attempt < 200; attempt++) {
            assertThat(placePipeline(servers, request)).doesNotContain(servers.get(2));
        }
    }

    @Test
    void usesSuspectsOnlyIfOthersAreTooFew() {
        List<Server> servers = createServers(4, index -> "rack-" + index / 2);
        var request = AllocatePipeline.newBuilder().addSuspectStorageIds(1);

        assertThat(placePipeline(servers, request)).doesNotContain(servers.getFirst());
        assertThat(placePipeline(servers, request.addSuspectStorageIds(2)))
                .doesNotHaveDuplicates()
                .contains(servers.get(2), servers.get(3));
    }

    @Test
    void assignsLessToFullServerAndEvensOutTheRest() {
        List<Server> servers = createServers(200, index -> "rack-" + index % 20);
        servers.getFirst().availableFraction = 0.01;

        for (int attempt = 0; attempt < 4000; attempt++) {
            placePipeline(servers, AllocatePipeline.newBuilder()).forEach(server -> server.writeLoad++);
        }

        assertThat(servers.getFirst().writeLoad).isLessThan(5);
        assertThat(servers.subList(1, 200)).allMatch(server -> Math.abs(server.writeLoad - 60) <= 10);
    }

    @Test
    void avoidsSlowServerUnlessItsDomainIsNeededAndHungServerAlways() {
        List<Server> servers = createServers(4, index -> "rack-" + index % 3);
        ServerUsage slowUsage = ServerUsage.newBuilder().setIsSlow(true).build();
        servers.get(0).usage = slowUsage;
        servers.get(1).usage = slowUsage;
        assertThat(placePipeline(servers, AllocatePipeline.newBuilder()))
                .containsExactlyInAnyOrderElementsOf(servers.subList(1, 4));

        servers.get(1).usage = slowUsage.toBuilder().setIsHung(true).build();
        assertThat(placePipeline(servers, AllocatePipeline.newBuilder().addSuspectStorageIds(1)))
                .doesNotContain(servers.get(1));
        assertThat(new ReplicaPlacer<>(servers)
                        .placeCopy(List.of(), servers.get(1)::equals, _ -> false, _ -> false, random))
                .isNull();
    }

    @Test
    void assignsLessToServersWithMoreBytesMoreLatencyOrLessUptime() {
        List<Server> servers = createServers(200, index -> "rack-" + index % 20);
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
        List<Server> servers = createServers(200, index -> "rack-" + index % 20);
        Set<List<Server>> links = collectLinks(servers, 4000);
        assertThat(links).hasSizeLessThan(8 * servers.size());

        List<Server> survivors = servers.stream()
                .filter(server -> !server.domain.equals("rack-0"))
                .toList();
        Set<List<Server>> laterLinks = collectLinks(survivors, 300);

        laterLinks.removeAll(links);
        assertThat(laterLinks).hasSizeLessThan(100);
    }

    @Test
    void spreadsEachServersChunksOverTheClusterWithinADay() {
        List<Server> servers = createServers(200, index -> "rack-" + index % 20);
        Set<List<Server>> links = new HashSet<>();

        for (int minute = 0; minute < 24 * 60; minute++) {
            wallClockMillis = minute * 60_000L;
            links.addAll(collectLinks(servers, 50));
        }

        assertThat(links)
                .filteredOn(link -> link.getFirst().equals(servers.getFirst()))
                .hasSizeGreaterThan(150);
    }

    /** Places pipelines, and returns their pairs of consecutive members. */
    private Set<List<Server>> collectLinks(List<Server> servers, int pipelineCount) {
        var placer = new ReplicaPlacer<>(servers);
        Set<List<Server>> links = new HashSet<>();
        for (int attempt = 0; attempt < pipelineCount; attempt++) {
            List<Server> members =
                    placer.placePipeline(AllocatePipeline.getDefaultInstance(), _ -> "", wallClockMillis, random);
            members.forEach(server -> server.writeLoad++);
            links.addAll(List.of(members.subList(0, 2), members.subList(1, 3)));
        }
        return links;
    }

    @Test
    void copyPrefersNewDomainToFreeServerAndAvoidsSuspects() {
        List<Server> servers = createServers(6, index -> "rack-" + index % 3);
        var placer = new ReplicaPlacer<>(servers);
        List<Server> holders = servers.subList(0, 2);

        assertThat(placer.placeCopy(holders, _ -> true, servers.get(2)::equals, servers.get(5)::equals, random))
                .isSameAs(servers.get(5));
        assertThat(placer.placeCopy(holders, holders::contains, _ -> false, _ -> false, random))
                .isNull();
    }

    @Test
    void surplusLeavesCrowdedDomainFromFullestServer() {
        List<Server> servers = createServers(4, index -> "rack-" + index % 3);
        servers.get(1).availableFraction = 0.1;
        servers.get(3).availableFraction = 0.5;

        assertThat(ReplicaPlacer.selectSurplusHolder(servers, null)).isSameAs(servers.get(3));
    }

    private List<Server> placePipeline(List<Server> servers, AllocatePipeline.Builder request) {
        return new ReplicaPlacer<>(servers)
                .placePipeline(
                        request.build(), storageId -> servers.get((int) storageId - 1).domain, wallClockMillis, random);
    }

    private static Pipeline encodePipeline(List<Server> members) {
        Pipeline.Builder pipeline = Pipeline.newBuilder();
        members.forEach(
                member -> pipeline.addMembers(ServerEndpoint.newBuilder().setStorageId(member.storageId)));
        return pipeline.build();
    }

    private static List<Server> createServers(int serverCount, IntFunction<String> domainFunction) {
        return IntStream.range(0, serverCount)
                .mapToObj(index -> new Server(index + 1, domainFunction.apply(index)))
                .toList();
    }

    private static final class Server implements PlacementCandidate {
        final long storageId;
        final String domain;
        int writeLoad;
        ServerUsage usage = ServerUsage.getDefaultInstance();
        double availableFraction = 1;

        Server(long storageId, String domain) {
            this.storageId = storageId;
            this.domain = domain;
        }

        @Override
        public long getStorageId() {
            return storageId;
        }

        @Override
        public String getFailureDomain() {
            return domain;
        }

        @Override
        public double getWriteLoad() {
            return WriteLoads.computeLoad(usage, writeLoad);
        }

        @Override
        public ServerUsage getUsage() {
            return usage;
        }

        @Override
        public double getAvailableFraction() {
            return availableFraction;
        }
    }
}
