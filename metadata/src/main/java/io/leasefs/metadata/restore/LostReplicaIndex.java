package io.leasefs.metadata.restore;

import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.replica.ReplicaClass;
import io.leasefs.metadata.report.LeaderScope;
import io.leasefs.metadata.report.TrackedReplica;
import io.leasefs.protocol.ChunkId;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/** The reported replicas of earlier generations that this log does not list, by file. */
final class LostReplicaIndex {
    private final LeaderScope scope;

    /** Includes every chunk that had such a replica when it was last reported. */
    private final NavigableSet<ChunkId> chunkIds = new TreeSet<>();

    LostReplicaIndex(LeaderScope scope) {
        this.scope = scope;
    }

    /** Follows a report, and returns whether the chunk has a lost replica. */
    boolean updateChunk(ChunkId chunkId) {
        if (listLostReplicas(chunkId).isEmpty()) {
            chunkIds.remove(chunkId);
            return false;
        }
        chunkIds.add(chunkId);
        return true;
    }

    /** Takes amortized constant time. */
    boolean isEmpty() {
        while (!chunkIds.isEmpty()) {
            if (updateChunk(chunkIds.first())) {
                return false;
            }
        }
        return true;
    }

    NavigableSet<ChunkId> listChunkIds(long fileId) {
        return chunkIds.subSet(new ChunkId(fileId, 0), true, new ChunkId(fileId, Integer.MAX_VALUE), true);
    }

    /** Omits the replicas of a file that this log or the lost one has deleted permanently. */
    List<TrackedReplica> listLostReplicas(ChunkId chunkId) {
        int generation = scope.term().getGeneration();
        FileInode file = scope.state().getNamespace().findFile(chunkId.fileId());
        if (scope.replicas().isFileDeleted(chunkId.fileId())) {
            return List.of();
        }
        return scope.replicas().getReplicas(chunkId).trackedReplicas().stream()
                .filter(replica -> replica.getChunkVersion().getGeneration() < generation)
                .filter(replica -> file == null
                        || !file.isChunkSealed(chunkId.chunkIndex())
                        || ReplicaClass.classifyReplica(generation, file, replica) == ReplicaClass.OTHER_HISTORY)
                .toList();
    }
}
