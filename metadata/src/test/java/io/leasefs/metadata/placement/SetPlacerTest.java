package io.leasefs.metadata.placement;

import static io.leasefs.metadata.placement.FakeServer.createServers;
import static io.leasefs.metadata.placement.FakeServer.createTopology;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.metadata.config.MetadataSettings;
import io.leasefs.protocol.wire.AllocatePipeline;
import io.leasefs.protocol.wire.Pipeline;
import io.leasefs.protocol.wire.ServerUsage;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Placement in a cluster with replica sets: by default 300 servers in 30 racks and three zones, with 20 sets each. */
class SetPlacerTest {
    private static final int SETS_PER_SERVER = 20;

    private final SplittableRandom random = new SplittableRandom(1);
    private List<FakeServer> servers = createServers(300, index -> "zone-" + index % 3 + "/rack-" + index % 30);
    private ReplicaPlacer<FakeServer> placer = createPlacer(_ -> true);

    @Test
    void usesNoSetsInSmallCluster() {
        int setsPerServer = MetadataSettings.DEFAULT_REPLICA_SETS_PER_SERVER;

        assertThat(createTopology(servers.subList(0, 124)).createSetLayout(setsPerServer))
                .isNull();
        assertThat(createTopology(servers).createSetLayout(setsPerServer)).isNotNull();
        assertThat(createTopology(servers).createSetLayout(0)).isNull();
    }

    @ParameterizedTest
    @CsvSource({"1, 1, 1, 1", "1, 2, 1, 2", "1, 6, 1, 3", "2, 2, 2, 2", "2, 30, 2, 3", "3, 3, 3, 3", "5, 30, 3, 3"})
    void staysInSetsAndSpreadsThem(int zoneCount, int rackCount, int expectedZoneCount, int expectedRackCount) {
        servers = createServers(300, index -> "zone-" + index % zoneCount + "/rack-" + index % rackCount);
        placer = createPlacer(_ -> true);
        List<FakeServer> previous = List.of();

        for (int attempt = 0; attempt < 1000; attempt++) {
            Pipeline.Builder pipeline = Pipeline.newBuilder();
            previous.forEach(member -> pipeline.addMembersBuilder().setStorageId(member.storageId));
            List<FakeServer> members =
                    placePipeline(AllocatePipeline.newBuilder().addOpenPipelines(pipeline));
            assertThat(placer.isMisplaced(members)).isFalse();
            assertThat(members.stream().map(FakeServer::getZone).distinct()).hasSize(expectedZoneCount);
            assertThat(members.stream().map(FakeServer::getFailureDomain).distinct())
                    .hasSize(expectedRackCount);
            assertThat(members).noneMatch(previous::contains);
            previous = members;
        }
    }

    @Test
    void avoidsSuspectSlowAndAbsentServersWithinSets() {
        servers.get(1).usage = ServerUsage.newBuilder().setIsSlow(true).build();
        placer = createPlacer(server -> server.storageId != 3);

        for (int attempt = 0; attempt < 3000; attempt++) {
            List<FakeServer> members =
                    placePipeline(AllocatePipeline.newBuilder().addSuspectStorageIds(1));
            assertThat(members).doesNotContainAnyElementsOf(servers.subList(0, 3));
            assertThat(placer.isMisplaced(members)).isFalse();
        }
    }

    @Test
    void reusesPreferredSetOnly() {
        List<FakeServer> members = placePipeline(AllocatePipeline.newBuilder());
        var request = AllocatePipeline.newBuilder();
        members.forEach(member -> request.addPreferredStorageIds(member.storageId));

        assertThat(placePipeline(request)).isEqualTo(members);
        request.setPreferredStorageIds(2, members.getFirst().storageId);
        assertThat(placer.isMisplaced(placePipeline(request))).isFalse();
    }

    @Test
    void leavesSetsWithoutZoneAndReturnsInOneMove() {
        Set<Set<FakeServer>> distinctSets = new HashSet<>();
        for (int attempt = 0; attempt < 20_000; attempt++) {
            List<FakeServer> members =
                    placePipeline(AllocatePipeline.newBuilder().setOmittedZone("zone-0"));
            assertThat(members).extracting(FakeServer::getZone).containsOnly("zone-1", "zone-2");
            if (distinctSets.add(Set.copyOf(members))) {
                assertThat(countMovesIntoSet(members)).isEqualTo(1);
            }
        }
        assertThat(distinctSets).hasSizeLessThanOrEqualTo(servers.size() * SETS_PER_SERVER / 3);
    }

    @Test
    void movesAnyChunkIntoSetInAtMostTwoMoves() {
        for (int attempt = 0; attempt < 1000; attempt++) {
            List<FakeServer> holders = random.ints(0, servers.size())
                    .distinct()
                    .limit(3)
                    .mapToObj(servers::get)
                    .toList();

            assertThat(countMovesIntoSet(holders)).isLessThanOrEqualTo(2);
        }
    }

    @Test
    void repairsOntoSuccessorThenOntoTwoSubstitutesThenWaits() {
        List<FakeServer> members = placePipeline(AllocatePipeline.newBuilder());
        List<FakeServer> holders = members.subList(1, 3);
        servers = servers.stream()
                .filter(server -> !server.equals(members.getFirst()))
                .toList();
        placer = createPlacer(_ -> true);
        List<FakeServer> targets = new ArrayList<>();

        for (int attempt = 0; attempt < 50; attempt++) {
            targets.add(requireNonNull(placer.placeCopy(holders, _ -> true, _ -> false, targets::contains, random)));
        }

        assertThat(placer.isMisplaced(List.of(holders.get(0), holders.get(1), targets.getFirst())))
                .isFalse();
        assertThat(Set.copyOf(targets))
                .hasSize(3)
                .allMatch(target -> target.getZone().equals(members.getFirst().getZone()));
        assertThat(placer.placeCopy(holders, server -> !targets.contains(server), _ -> false, _ -> false, random))
                .isNotNull();
    }

    @Test
    void copiesLastReplicaWithinSetUnlessAllPartnersAreBusy() {
        List<FakeServer> holders = servers.subList(0, 1);
        FakeServer second = requireNonNull(placer.placeCopy(holders, _ -> true, _ -> false, _ -> false, random));
        FakeServer third = requireNonNull(
                placer.placeCopy(List.of(holders.getFirst(), second), _ -> true, _ -> false, _ -> false, random));
        assertThat(placer.isMisplaced(List.of(holders.getFirst(), second, third)))
                .isFalse();

        Set<FakeServer> targets = new HashSet<>();
        for (int attempt = 0; attempt < 100; attempt++) {
            targets.add(placer.placeCopy(holders, _ -> true, _ -> false, targets::contains, random));
        }

        assertThat(targets).hasSize(100);
    }

    @Test
    void deletesSurplusReplicaOutsideSet() {
        List<FakeServer> holders = new ArrayList<>(placePipeline(AllocatePipeline.newBuilder()));
        holders.forEach(holder -> holder.availableFraction = 0.1);
        FakeServer outsider = servers.get((int) (holders.getFirst().storageId + 29) % servers.size());
        holders.add(outsider);

        assertThat(placer.selectSurplusHolder(holders, null)).isSameAs(outsider);
    }

    @ParameterizedTest
    @CsvSource({"30, false", "300, false", "300, true"})
    void loadsServersInProportionToTheirDisks(int serverCount, boolean usesSets) {
        servers = createServers(serverCount, index -> "rack-" + index % 30);
        servers.subList(0, serverCount / 3).forEach(server -> server.diskCount = 12);
        placer = usesSets ? createPlacer(_ -> true) : FakeServer.createPlacer(servers);

        for (int attempt = 0; attempt < 100 * serverCount; attempt++) {
            placePipeline(AllocatePipeline.newBuilder()).forEach(server -> server.writeLoad++);
        }

        double meanLoad = 300.0
                * serverCount
                / servers.stream().mapToInt(server -> server.diskCount).sum();
        assertThat(servers).allMatch(server -> server.getWriteLoad() < 1.5 * meanLoad);
    }

    private int countMovesIntoSet(List<FakeServer> initialHolders) {
        List<FakeServer> holders = new ArrayList<>(initialHolders);
        int moveCount = 0;
        for (int passCount = 0; placer.isMisplaced(holders); passCount++) {
            assertThat(passCount).isLessThan(10);
            ReplicaPlacer.Move<FakeServer> move = placer.planRelocation(holders, random);
            if (move != null) {
                holders.add(move.target());
                holders.remove(placer.selectSurplusHolder(holders, move.source()));
                moveCount++;
            }
        }
        return moveCount;
    }

    private List<FakeServer> placePipeline(AllocatePipeline.Builder request) {
        return placer.placePipeline(request.build(), 0, random);
    }

    private ReplicaPlacer<FakeServer> createPlacer(Predicate<FakeServer> isCandidate) {
        Topology topology = createTopology(servers);
        var sets = new ReplicaSets(requireNonNull(topology.createSetLayout(SETS_PER_SERVER)));
        return new ReplicaPlacer<>(servers.stream().filter(isCandidate).toList(), topology, sets);
    }
}
