package io.leasefs.metadata.storage;

import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.repair.PartialReplicas;
import io.leasefs.metadata.report.ChunkHolders;
import io.leasefs.metadata.report.ChunkReplicas;
import io.leasefs.metadata.report.ReplicaIndex;
import io.leasefs.metadata.report.ReportStream;
import io.leasefs.metadata.report.ServerDirectory;
import io.leasefs.metadata.report.ServerState;
import io.leasefs.metadata.report.TrackedReplica;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.wire.AddChunk;
import io.leasefs.protocol.wire.FileHealth;
import io.leasefs.protocol.wire.PartialReplica;
import io.leasefs.protocol.wire.ReplicaState;
import io.leasefs.protocol.wire.ServerEndpoint;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Answers clients' questions about replicas from whatever has been reported, complete or not. */
public final class LocationReader {
    private final ReplicaIndex replicas;
    private final ServerDirectory directory;

    LocationReader(ReplicaIndex replicas, ServerDirectory directory) {
        this.directory = directory;
        this.replicas = replicas;
    }

    /** Returns the locations of a nonempty sealed chunk, in the order of {@code SealedChunk.locations}. */
    public List<ServerEndpoint> getLocations(FileInode file, int chunkIndex) {
        ChunkReplicas chunk = replicas.getReplicas(new ChunkId(file.id(), chunkIndex));
        List<ReportStream> holders = new ArrayList<>(chunk.sealedHolders());
        for (TrackedReplica replica : chunk.trackedReplicas()) {
            if (mayBeCurrent(replica, file, chunkIndex)) {
                holders.add(replica.stream());
            }
        }
        for (ReportStream holder : ChunkHolders.listUnreportedHolders(replicas, new ChunkId(file.id(), chunkIndex))) {
            if (holders.stream().noneMatch(other -> other.getServer() == holder.getServer())) {
                holders.add(holder);
            }
        }
        List<ServerEndpoint> locations = new ArrayList<>(holders.size());
        int responsiveCount = 0;
        for (ReportStream holder : holders) {
            int index = holder.getServer().isResponsive() ? responsiveCount++ : locations.size();
            locations.add(index, holder.getServer().getReadEndpoint());
        }
        return locations;
    }

    /** Returns the other replicas that hold bytes of a nonempty sealed chunk. */
    public List<PartialReplica> listPartialReplicas(FileInode file, int chunkIndex) {
        return PartialReplicas.listSources(replicas, file, chunkIndex).stream()
                .filter(replica -> !mayBeCurrent(replica, file, chunkIndex))
                .map(replica -> PartialReplica.newBuilder()
                        .setEndpoint(replica.stream().getServer().getReadEndpoint())
                        .setChunkIndex(replica.report().getChunkIndex())
                        .setVersion(replica.getVersion())
                        .setExtent(replica.getPossibleExtent())
                        .build())
                .toList();
    }

    public FileHealth computeHealth(FileInode file) {
        BitSet healthyChunks = replicas.findHealthyChunks(file.id());
        FileHealth.Builder health = FileHealth.newBuilder().setChunkCount(healthyChunks.cardinality());
        for (int chunkIndex = healthyChunks.nextClearBit(0);
                chunkIndex < file.extents().getCount();
                chunkIndex = healthyChunks.nextClearBit(chunkIndex + 1)) {
            if (!file.extents().isEmpty(chunkIndex)) {
                addChunk(health, ChunkHolders.listPresumedHolders(replicas, file, chunkIndex));
            }
        }
        for (AddChunk chunk : ChunkHolders.listRequiredOpenChunks(replicas, file)) {
            addChunk(health, ChunkHolders.listPresumedHolders(replicas, file, chunk.getChunkIndex()));
        }
        return health.build();
    }

    private static boolean mayBeCurrent(TrackedReplica replica, FileInode file, int chunkIndex) {
        return (replica.getState() == ReplicaState.UNSEALED || replica.getState() == ReplicaState.SEALED)
                && replica.report().getChunkIndex() == chunkIndex
                && replica.getVersion() == file.extents().getVersion(chunkIndex);
    }

    private void addChunk(FileHealth.Builder health, List<ReportStream> holders) {
        List<ServerState> servers = holders.stream()
                .filter(ReportStream::isResponsive)
                .map(ReportStream::getServer)
                .toList();
        List<ServerState> remainingServers =
                servers.stream().filter(server -> !server.isDecommissioned()).toList();
        health.setChunkCount(health.getChunkCount() + 1);
        if (servers.isEmpty()) {
            health.setMissingChunkCount(health.getMissingChunkCount() + 1);
        } else if (remainingServers.size() < Protocols.REPLICA_COUNT
                || directory.getTopology().isConcentrated(remainingServers)) {
            health.setUnderReplicatedChunkCount(health.getUnderReplicatedChunkCount() + 1);
        }
    }
}
