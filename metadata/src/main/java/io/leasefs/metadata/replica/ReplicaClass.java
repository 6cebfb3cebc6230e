package io.leasefs.metadata.replica;

import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.report.TrackedReplica;
import io.leasefs.protocol.ChunkVersion;
import io.leasefs.protocol.wire.ReplicaState;

/** The relation of a tracked replica to the sealed chunk that has its id. */
public enum ReplicaClass {
    /** Sealed with the logged version. */
    CURRENT,
    /** Of the chunk's lease, and has not received the seal. */
    UNSEALED,
    /** Stale or corrupt, or a sealed replica of an empty chunk or from before a cut. Repair deletes it once three current replicas exist. */
    INVALID,
    /** A lost part of the log may have issued it. Repair neither seals nor deletes it. */
    OTHER_HISTORY;

    /** Classifies a replica whose chunk in {@code file} is sealed, in a log of {@code currentGeneration}. */
    public static ReplicaClass classifyReplica(int currentGeneration, FileInode file, TrackedReplica replica) {
        int chunkIndex = replica.report().getChunkIndex();
        boolean isChunkEmpty = file.extents().isEmpty(chunkIndex);
        if (isChunkEmpty
                ? isForeignToEmptyChunk(currentGeneration, file, replica)
                : file.extents()
                        .streamVersions(chunkIndex)
                        .allMatch(
                                version -> isForeignToVersion(currentGeneration, ChunkVersion.of(version), replica))) {
            return OTHER_HISTORY;
        }
        if (replica.getState() == ReplicaState.UNSEALED) {
            return UNSEALED;
        }
        return replica.getState() == ReplicaState.SEALED
                        && !isChunkEmpty
                        && replica.getVersion() == file.extents().getVersion(chunkIndex)
                ? CURRENT
                : INVALID;
    }

    /** The log has no version of an empty chunk, so any packets of an earlier generation may be those of a lost log. */
    private static boolean isForeignToEmptyChunk(int currentGeneration, FileInode file, TrackedReplica replica) {
        int generation = replica.getChunkVersion().getGeneration();
        return generation != ChunkVersion.of(file.epoch()).getGeneration()
                || (generation < currentGeneration && replica.hasData());
    }

    private static boolean isForeignToVersion(
            int currentGeneration, ChunkVersion loggedVersion, TrackedReplica replica) {
        ChunkVersion version = replica.getChunkVersion();
        if (version.getGeneration() != loggedVersion.getGeneration()) {
            return true;
        }
        if (replica.getState() == ReplicaState.SEALED) {
            return !version.equals(loggedVersion);
        }
        // An earlier lease of this log may have left an empty replica, which a lost batch of its disk marks as damaged.
        boolean mayHavePackets = version.getGeneration() < currentGeneration
                ? replica.hasData()
                : replica.report().getDurable().getEndOffset() > 0;
        return mayHavePackets && version.isOfOtherLease(loggedVersion);
    }
}
