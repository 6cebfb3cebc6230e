package io.leasefs.metadata.repair;

import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.replica.ReplicaClass;
import io.leasefs.metadata.report.ChunkReplicas;
import io.leasefs.metadata.report.ReportStream;
import io.leasefs.metadata.report.TrackedReplica;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.PipelineIds;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.wire.CopyReplica;
import io.leasefs.protocol.wire.Progress;
import io.leasefs.protocol.wire.ReplicaReport;
import io.leasefs.protocol.wire.ReplicaState;
import java.util.ArrayList;
import java.util.List;

/** The reported replicas of one sealed chunk, classified against the log. */
final class SealedChunkState {
    final FileInode file;

    /** The logged version, or 0 for an empty chunk, which no replica matches. */
    final long version;

    final long startOffset;
    final long endOffset;
    final int requiredCount;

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

    /** Replicas of {@link ReplicaClass#OTHER_HISTORY}. */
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
        for (TrackedReplica replica : replicas.trackedReplicas()) {
            switch (ReplicaClass.classifyReplica(currentGeneration, file, replica)) {
                case OTHER_HISTORY -> unknownReplicas.add(replica);
                case INVALID -> invalidReplicas.add(replica);
                case CURRENT -> addIfExpected(replica);
                case UNSEALED -> {
                    unsealedReplicas.add(replica);
                    if (replica.report().getHasWriterVersion() || !replica.hasData() || isCoveredBy(replica)) {
                        addIfExpected(replica);
                    }
                }
            }
        }
    }

    private void addIfExpected(TrackedReplica replica) {
        if (replica.getVersion() == version && replica.stream().getServer().isMember()) {
            expectedReplicas.add(replica);
        }
    }

    /** Returns whether a replica has missed the chunk's last packets or its fence, as a recovery can leave one. */
    boolean hasLaggingReplica() {
        return invalidReplicas.stream()
                        .anyMatch(replica -> replica.getState() == ReplicaState.STALE && !replica.isDuplicate())
                || !expectedReplicas.containsAll(unsealedReplicas);
    }

    /** Returns the duplicates with the logged version that a replica of another history has displaced. */
    List<TrackedReplica> listDisplacedReplicas() {
        return invalidReplicas.stream()
                .filter(replica -> replica.isDuplicate() && replica.getVersion() == version)
                .filter(replica -> unknownReplicas.stream()
                        .anyMatch(primary -> primary.stream() == replica.stream()
                                && !primary.isDuplicate()
                                && primary.getChunkVersion().isOfOtherHistory(replica.getChunkVersion())))
                .toList();
    }

    /** Returns whether an unsealed replica is intact and unfenced, and has reported no byte outside the sealed extent. */
    boolean isAsWriterLeftIt(TrackedReplica replica) {
        ReplicaReport report = replica.report();
        return report.getHasWriterVersion()
                && !report.getIsDamaged()
                && (!replica.hasData()
                        || (report.getDurable().getStartOffset() >= startOffset
                                && report.getDurable().getEndOffset() <= endOffset));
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
