package io.leasefs.metadata.repair;

import static io.leasefs.metadata.namespace.IdAllocator.getEpochGeneration;
import static io.leasefs.protocol.ChunkVersions.areOfDifferentLeases;

import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.report.ChunkReplicas;
import io.leasefs.metadata.report.ReportStream;
import io.leasefs.metadata.report.TrackedReplica;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.PipelineIds;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.wire.CopyReplica;
import io.leasefs.protocol.wire.Progress;
import io.leasefs.protocol.wire.ReplicaState;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The reported replicas of one sealed chunk, classified against the log. */
final class SealedChunkState {
    final FileInode file;

    /** The logged version, or 0 for an empty chunk, which no replica matches. */
    final long version;

    final long startOffset;
    final long endOffset;
    final int requiredCount;

    /** Whether the file has an epoch of a later generation than the chunk, so that a restore may have shortened its extent. */
    final boolean mayBeShortened;

    /** The holders of an empty chunk in the location table, which does not keep their versions. */
    final List<ReportStream> unclassifiedHolders = new ArrayList<>();

    /** Current replicas on members in service, silent ones included. */
    final List<ReportStream> currentHolders = new ArrayList<>();

    /** Current replicas on decommissioned members. They are sources for copies, and do not count. */
    final List<ReportStream> drainingHolders = new ArrayList<>();

    /** Replicas that have not learned of the seal. */
    final List<TrackedReplica> unsealedReplicas = new ArrayList<>();

    /** Replicas on members that have the logged version and are not yet confirmed as current. */
    final List<TrackedReplica> expectedReplicas = new ArrayList<>();

    /** Stale and corrupt replicas, and sealed replicas of an empty chunk. */
    final List<TrackedReplica> invalidReplicas = new ArrayList<>();

    /** Replicas that a lost part of the log may have issued, or of whose bytes it may have listed more. Only an operator deletes them. */
    final List<TrackedReplica> unknownReplicas = new ArrayList<>();

    SealedChunkState(int currentGeneration, FileInode file, int chunkIndex, ChunkReplicas replicas) {
        this.file = file;
        startOffset = file.extents().getStartOffset(chunkIndex);
        endOffset = file.extents().getEndOffset(chunkIndex);
        boolean isEmpty = startOffset == endOffset;
        version = isEmpty ? 0 : file.extents().getVersion(chunkIndex);
        requiredCount = isEmpty ? 0 : Protocols.REPLICA_COUNT;
        for (ReportStream holder : replicas.sealedHolders()) {
            if (isEmpty) {
                unclassifiedHolders.add(holder);
            } else if (holder.getServer().isMember()) {
                (holder.getServer().isDecommissioned() ? drainingHolders : currentHolders).add(holder);
            }
        }
        int generation = getEpochGeneration(isEmpty ? file.epoch() : version);
        mayBeShortened = generation < getEpochGeneration(file.epoch());
        for (TrackedReplica replica : replicas.trackedReplicas()) {
            ReplicaState state = replica.getState();
            boolean mayBeCurrent = state == ReplicaState.UNSEALED || (state == ReplicaState.SEALED && !isEmpty);
            // The log has no version of an empty chunk, and a lost log may have given its id to another file's chunk.
            boolean mayBeOfLostFile = getEpochGeneration(replica.getVersion()) < currentGeneration
                    && replica.hasData()
                    && (isEmpty || areOfDifferentLeases(replica.getVersion(), version));
            if (mayBeOfLostFile
                    || getEpochGeneration(replica.getVersion()) != generation
                    || (state == ReplicaState.SEALED && !isEmpty && replica.getVersion() != version)
                    || (areOfDifferentLeases(replica.getVersion(), version)
                            && replica.report().getDurable().getEndOffset() > 0)
                    || (!mayBeCurrent && mayHoldUnlistedBytes(replica))) {
                unknownReplicas.add(replica);
            } else if (!mayBeCurrent) {
                invalidReplicas.add(replica);
            } else {
                if (state == ReplicaState.UNSEALED) {
                    unsealedReplicas.add(replica);
                }
                boolean isKnownShort = state == ReplicaState.UNSEALED
                        && !replica.report().getHasWriterVersion()
                        && replica.hasData()
                        && !isCoveredBy(replica);
                if (replica.getVersion() == version
                        && !isKnownShort
                        && replica.stream().getServer().isMember()) {
                    expectedReplicas.add(replica);
                }
            }
        }
    }

    /** Returns whether a replica has missed the chunk's last packets or its fence, as a recovery can leave one. */
    boolean hasLaggingReplica() {
        return invalidReplicas.stream()
                        .anyMatch(replica -> replica.getState() == ReplicaState.STALE && !replica.isDuplicate())
                || !expectedReplicas.containsAll(unsealedReplicas);
    }

    /**
     * Returns whether {@code replica} may hold bytes that a restore has cut off, and that the current replicas lack. A seal
     * and a copy keep such bytes, so a replica that was sealed with the logged version holds no others.
     */
    boolean mayHoldUnlistedBytes(TrackedReplica replica) {
        if (!mayBeShortened || !replica.hasData()) {
            return false;
        }
        if (replica.getState() == ReplicaState.CORRUPT) {
            return replica.getVersion() != version;
        }
        Progress extent = replica.getPossibleExtent();
        return extent.getStartOffset() < startOffset || extent.getEndOffset() > endOffset;
    }

    /** Returns the duplicates with the logged version that a replica of another generation or lease has displaced. */
    List<TrackedReplica> listDisplacedReplicas() {
        return Stream.concat(invalidReplicas.stream(), unknownReplicas.stream())
                .filter(replica -> replica.isDuplicate() && replica.getVersion() == version)
                .filter(replica -> unknownReplicas.stream()
                        .anyMatch(primary -> primary.stream() == replica.stream()
                                && !primary.isDuplicate()
                                && (getEpochGeneration(primary.getVersion()) != getEpochGeneration(version)
                                        || areOfDifferentLeases(primary.getVersion(), version))))
                .toList();
    }

    boolean isCoveredBy(TrackedReplica replica) {
        return replica.coversExtent(version, startOffset, endOffset);
    }

    CopyReplica createCopyCommand(ChunkId chunkId) {
        return CopyReplica.newBuilder()
                .setFileId(chunkId.fileId())
                .setChunkIndex(chunkId.chunkIndex())
                .setVersion(version)
                .setPipelineId(PipelineIds.SEALED_COPY)
                .setExtent(Progress.newBuilder().setStartOffset(startOffset).setEndOffset(endOffset))
                .build();
    }
}
