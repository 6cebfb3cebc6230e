package io.leasefs.simulator;

import static io.leasefs.testkit.InvariantViolation.checkInvariant;

import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.Protocols;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Checks, once the faults have ended, that neither a stored chunk nor a live recording depends on one zone. */
final class ZoneChecker {
    static final String SPREAD_CHECK = "zone-spread";

    private static final String RESERVE_CHECK = "zone-reserve";

    /** Covers the expiry of a writer's suspects and its longest delay after a refused standby. */
    private static final Duration RESERVE_DELAY = Duration.ofSeconds(30);

    private static final Duration FLUSH_TIMEOUT = Duration.ofSeconds(10);

    private final SimulatedCluster cluster;

    ZoneChecker(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    /** Returns a sealed chunk that has all its replicas in one zone, although the cluster has several. */
    Optional<String> findChunkInOneZone() {
        if (countZones(listSurvivors()) < 2) {
            return Optional.empty();
        }
        for (FileInode file : cluster.listFiles()) {
            for (int chunkIndex = 0; chunkIndex < file.extents().getCount(); chunkIndex++) {
                var chunkId = new ChunkId(file.id(), chunkIndex);
                List<SimulatedChunkServer> holders = cluster.listSealedReplicaHolders(chunkId);
                if (!file.extents().isEmpty(chunkIndex) && countZones(holders) < 2) {
                    return Optional.of("chunk %s has its replicas on %s, in one zone".formatted(chunkId, holders));
                }
            }
        }
        return Optional.empty();
    }

    /** Returns a zone of racks without which three servers in two zones remain, if the cluster has one. */
    Optional<String> drawDispensableZone() {
        List<SimulatedChunkServer> servers = listSurvivors();
        String zone = cluster.getScheduler().drawElement(servers).getZone();
        List<SimulatedChunkServer> others = servers.stream()
                .filter(server -> !server.getZone().equals(zone))
                .toList();
        return Optional.of(zone)
                .filter(_ -> cluster.getOptions().zoneCount() > 0
                        && others.size() >= Protocols.REPLICA_COUNT
                        && countZones(others) >= 2);
    }

    /** Checks that a recording can flush while {@code zone} and all metadata servers are paused. */
    void checkFlushWithoutZone(String zone, Supplier<CompletableFuture<?>> flushStarter) {
        cluster.runFor(RESERVE_DELAY);
        List<SimulatedNode> pausedServers = new ArrayList<>(cluster.getMetadataServers());
        listSurvivors().stream().filter(server -> server.getZone().equals(zone)).forEach(pausedServers::add);
        pausedServers.forEach(SimulatedNode::pauseProcess);
        CompletableFuture<?> flush = flushStarter.get();
        long deadlineNanos = cluster.getScheduler().getNanoTime() + FLUSH_TIMEOUT.toNanos();
        cluster.waitUntil(() -> flush.isDone() || cluster.getScheduler().getNanoTime() >= deadlineNanos);
        checkInvariant(flush.isDone(), RESERVE_CHECK, "a flush needs %s or a leader", zone);
        pausedServers.forEach(SimulatedNode::resumeProcess);
    }

    private List<SimulatedChunkServer> listSurvivors() {
        return cluster.getChunkServers().stream()
                .filter(server -> !server.isDestroyed())
                .toList();
    }

    private static long countZones(List<SimulatedChunkServer> servers) {
        return servers.stream().map(SimulatedChunkServer::getZone).distinct().count();
    }
}
