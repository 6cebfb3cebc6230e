package io.leasefs.metadata.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.metadata.wire.ChunkServerRecord;
import io.leasefs.protocol.wire.AllocatePipeline;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares placement with a model that knows each server's building, over random topologies whose buildings leave and return. */
class SpreadPropertyTest {
    private final List<FakeServer> servers = new ArrayList<>();

    /** Lacks the server with a mismatched domain, which may stand in any building. */
    private final Map<FakeServer, Integer> buildingsByServer = new HashMap<>();

    private SplittableRandom random;

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, 200);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void noPlacementMoveOrDeletionNarrowsSpread(long seed) {
        random = new SplittableRandom(seed);
        int buildingCount = random.nextInt(2, 5);
        createServers(buildingCount);
        for (int round = 0; round < 6; round++) {
            int absentBuilding = random.nextInt(-1, buildingCount);
            List<FakeServer> members = servers.stream()
                    .filter(server -> buildingsByServer.getOrDefault(server, -2) != absentBuilding)
                    .toList();
            Topology topology = createTopology(members);
            ReplicaSets.Layout layout = topology.createSetLayout(random.nextInt(2) * 4);
            var placer = new ReplicaPlacer<>(members, topology, layout == null ? null : new ReplicaSets(layout));
            for (int attempt = 0; attempt < 30; attempt++) {
                List<FakeServer> pipeline = placer.placePipeline(AllocatePipeline.getDefaultInstance(), 0, random);
                assertThat(countBuildings(pipeline))
                        .as("%s", pipeline)
                        .isGreaterThanOrEqualTo(Math.min(2, countBuildings(members)));
                assertThat(topology.isInOneZone(pipeline)).as("%s", pipeline).isEqualTo(countBuildings(pipeline) < 2);
                checkMoveAndDeletion(placer, members);
            }
        }
    }

    /** The last server is either in a second site, or mistyped and in any building of the first. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void spreadHoldsWhetherLoneOutermostNameIsSiteOrTypingError(long seed) {
        random = new SplittableRandom(seed);
        int buildingCount = random.nextInt(2, 5);
        for (int index = random.nextInt(2 * buildingCount, 30); index > 0; index--) {
            servers.add(new FakeServer(index, "site/b%d/r%d".formatted(index % buildingCount, random.nextInt(3))));
            buildingsByServer.put(servers.getLast(), index % buildingCount);
        }
        var loneServer =
                new FakeServer(100, List.of("other/b0/r0", "other/r0", "other").get(random.nextInt(3)));
        servers.add(loneServer);
        Topology topology = createTopology(servers);
        ReplicaSets.Layout layout = topology.createSetLayout(random.nextInt(2) * 4);
        var placer = new ReplicaPlacer<>(servers, topology, layout == null ? null : new ReplicaSets(layout));
        Predicate<List<FakeServer>> isSpread = holders -> holders.contains(loneServer) && countBuildings(holders) == 2;

        for (int attempt = 0; attempt < 30; attempt++) {
            List<FakeServer> pipeline = placer.placePipeline(AllocatePipeline.getDefaultInstance(), 0, random);
            assertThat(isSpread.test(pipeline) && !placer.isMisplaced(pipeline))
                    .as("%s", pipeline)
                    .isTrue();

            List<FakeServer> holders = new ArrayList<>(servers);
            Collections.shuffle(holders, random);
            holders.subList(3, holders.size()).clear();
            for (int copyCount = 0; !isSpread.test(holders); copyCount++) {
                // Replicas that share one rack may first get another rack.
                assertThat(copyCount).as("%s", holders).isLessThan(3);
                assertThat(topology.isConcentrated(holders)).as("%s", holders).isTrue();
                long oldBuildingCount = countBuildings(holders);
                holders.add(placer.placeCopy(holders, _ -> true, _ -> false, _ -> false, random));
                holders.remove(placer.selectSurplusHolder(holders, null));
                assertThat(countBuildings(holders)).isGreaterThanOrEqualTo(Math.min(2, oldBuildingCount));
            }
            assertThat(topology.isConcentrated(holders)).as("%s", holders).isFalse();
        }
    }

    private void checkMoveAndDeletion(ReplicaPlacer<FakeServer> placer, List<FakeServer> members) {
        List<FakeServer> drawnServers = new ArrayList<>(members);
        Collections.shuffle(drawnServers, random);
        List<FakeServer> holders = drawnServers.subList(0, 3);
        if (drawnServers.size() > 3) {
            List<FakeServer> allHolders = drawnServers.subList(0, 4);
            assertNotNarrower(
                    holders, ReplicaPlacer.listOtherHolders(allHolders, placer.selectSurplusHolder(allHolders, null)));
            if (placer.allowsMove(holders, holders.getFirst(), allHolders.getLast())) {
                assertNotNarrower(holders, allHolders.subList(1, 4));
            }
        }
        ReplicaPlacer.Move<FakeServer> move =
                placer.isMisplaced(holders) ? placer.planRelocation(holders, random) : null;
        if (move != null) {
            List<FakeServer> nextHolders = ReplicaPlacer.listOtherHolders(holders, move.source());
            nextHolders.add(move.target());
            assertNotNarrower(holders, nextHolders);
        }
    }

    private void assertNotNarrower(List<FakeServer> holders, List<FakeServer> nextHolders) {
        assertThat(countBuildings(nextHolders))
                .as("%s to %s", holders, nextHolders)
                .isGreaterThanOrEqualTo(countBuildings(holders));
        assertThat(countRacks(nextHolders))
                .as("%s to %s", holders, nextHolders)
                .isGreaterThanOrEqualTo(countRacks(holders));
    }

    private void createServers(int buildingCount) {
        String format = List.of("b%d", "b%d/r%d", "site/b%d/r%d").get(random.nextInt(3));
        for (int building = 0; building < buildingCount; building++) {
            for (int count = random.nextBoolean() ? 3 : random.nextInt(3, 13); count > 0; count--) {
                servers.add(new FakeServer(servers.size() + 1, format.formatted(building, random.nextInt(3))));
                buildingsByServer.put(servers.getLast(), building);
            }
        }
        if (random.nextBoolean()) {
            servers.add(new FakeServer(servers.size() + 1, "server-" + (servers.size() + 1)));
        }
        servers.forEach(server -> server.availableFraction = random.nextDouble(0.1, 1));
    }

    private Topology createTopology(List<FakeServer> members) {
        boolean isDead = random.nextBoolean();
        return new Topology(servers.stream()
                .map(server -> ChunkServerRecord.newBuilder()
                        .setStorageId(server.storageId)
                        .setName("server-" + server.storageId)
                        .setFailureDomain(server.domain)
                        .setIsDead(isDead && !members.contains(server))
                        .setDecommissionId(!isDead && !members.contains(server) ? 1 : 0)
                        .build())
                .toList());
    }

    private long countBuildings(List<FakeServer> holders) {
        return holders.stream()
                .filter(buildingsByServer::containsKey)
                .map(buildingsByServer::get)
                .distinct()
                .count();
    }

    private static long countRacks(List<FakeServer> holders) {
        return holders.stream().map(server -> server.domain).distinct().count();
    }
}
