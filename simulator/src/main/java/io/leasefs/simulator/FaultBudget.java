package io.leasefs.simulator;

import com.google.common.collect.Iterators;
import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.wire.CreateReplica;
import io.leasefs.protocol.wire.PipelineRequest;
import io.leasefs.protocol.wire.ServerEndpoint;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import io.leasefs.testkit.servers.SimulatedLogGroup;
import io.leasefs.testkit.servers.SimulatedLogMember;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Limits the faults that destroy synced data to what P1 allows: any two chunk servers at any moment, or one different
 * packet on each of three, and never a majority of the metadata servers. Wiped servers cease to count once repair has
 * replaced their replicas. Other faults are unlimited, offline disks and failed syncs included.
 */
final class FaultBudget {
    private final SimulatedCluster cluster;
    private final SimulatedLogGroup logGroup;

    /** The damaged servers that count against the budget. */
    private final Set<SimulatedChunkServer> chargedServers = new HashSet<>();

    /** The storage ids that the charged servers had when they were last damaged. */
    private final Set<Long> chargedStorageIds = new HashSet<>();

    private final Set<SimulatedChunkServer> damagedServers = new HashSet<>();
    private final Set<SimulatedChunkServer> serversWithOutage = new HashSet<>();

    /** The storage ids that any server had when it was damaged, whether or not it is still charged. */
    private final Set<Long> damagedStorageIds = new HashSet<>();

    private final Map<Long, CreateReplica> creationsByPipelineId = new HashMap<>();

    private boolean allowsRefunds = true;

    FaultBudget(SimulatedCluster cluster) {
        this.cluster = cluster;
        logGroup = cluster.getLogGroup();
        cluster.getNetwork().observeSends(envelope -> {
            if (envelope.message() instanceof PipelineRequest request && request.hasCreate()) {
                creationsByPipelineId.putIfAbsent(request.getCreate().getPipelineId(), request.getCreate());
            }
        });
    }

    /** Returns whether {@code server} may be damaged now, and if so counts it as damaged. */
    boolean tryDamageServer(SimulatedChunkServer server) {
        if (allowsRefunds && isDamageRepaired()) {
            chargedServers.clear();
            chargedStorageIds.clear();
        }
        boolean isAllowed = chargedServers.size() + (chargedServers.contains(server) ? 0 : 1) < Protocols.REPLICA_COUNT
                && !holdsLastReplica(server);
        if (isAllowed) {
            chargeServer(server);
        }
        return isAllowed;
    }

    /** Returns whether each of {@code servers} may lose a different packet now. That spends the whole budget. */
    boolean tryDamagePackets(List<SimulatedChunkServer> servers) {
        if (!chargedServers.isEmpty()) {
            return false;
        }
        servers.forEach(this::chargeServer);
        return true;
    }

    private void chargeServer(SimulatedChunkServer server) {
        chargedServers.add(server);
        chargedStorageIds.add(server.getStorageId());
        damagedServers.add(server);
        damagedStorageIds.add(server.getStorageId());
    }

    /**
     * Returns whether {@code server} is the only undamaged member of a chunk that is open or may still be logged. The
     * other members can have ceased to be charged before the log had that chunk, although no repair replaced their replicas.
     */
    private boolean holdsLastReplica(SimulatedChunkServer server) {
        return creationsByPipelineId.values().stream()
                .filter(creation -> creation.getMembersList().stream()
                        .map(ServerEndpoint::getStorageId)
                        .filter(storageId -> !damagedStorageIds.contains(storageId))
                        .toList()
                        .equals(List.of(server.getStorageId())))
                .anyMatch(this::isOpenOrPending);
    }

    private boolean isOpenOrPending(CreateReplica creation) {
        FileInode file = cluster.getCommittedState().getNamespace().findFile(creation.getFileId());
        if (file == null) {
            return false;
        }
        return creation.getChunkIndex() < file.chunkCount()
                ? file.getOpenChunks().stream().anyMatch(chunk -> chunk.getPipelineId() == creation.getPipelineId())
                : file.isOpen() && file.epoch() == creation.getVersion();
    }

    /** Only a new storage id proves that a server has no latent damage. */
    private boolean isDamageRepaired() {
        return !chargedServers.isEmpty()
                && chargedServers.stream()
                        .allMatch(server -> server.isAlive() && !chargedStorageIds.contains(server.getStorageId()))
                && Iterators.all(cluster.getCommittedState().getNamespace().iterateFiles(), this::isRepaired);
    }

    private boolean isRepaired(FileInode file) {
        return file.getOpenChunks().stream()
                        .flatMap(chunk -> chunk.getMemberStorageIdsList().stream())
                        .noneMatch(chargedStorageIds::contains)
                && IntStream.range(0, file.extents().getCount())
                        .filter(index -> !file.extents().isEmpty(index))
                        .allMatch(index -> cluster.listSealedReplicaHolders(new ChunkId(file.id(), index))
                                        .size()
                                == Protocols.REPLICA_COUNT);
    }

    /** Makes a damaged server count for the rest of the run. */
    void disableRefunds() {
        allowsRefunds = false;
    }

    void recordDiskOutage(SimulatedChunkServer server) {
        serversWithOutage.add(server);
    }

    boolean hadDiskOutage(SimulatedChunkServer server) {
        return serversWithOutage.contains(server);
    }

    int countDamagedServers() {
        return damagedServers.size();
    }

    /** Returns whether {@code server} still counts as damaged, so that a further loss on it is within the budget. */
    boolean isCharged(SimulatedChunkServer server) {
        return chargedServers.contains(server);
    }

    boolean isDamaged(SimulatedChunkServer server) {
        return damagedServers.contains(server);
    }

    /** Returns whether a majority holds every committed entry without {@code member}. */
    boolean canRollBackLog(SimulatedLogMember member) {
        long currentCount = logGroup.getMembers().stream()
                .filter(other -> !other.equals(member) && other.getStoredIndex() == logGroup.getCommitIndex())
                .count();
        return currentCount > logGroup.getMembers().size() / 2;
    }
}
