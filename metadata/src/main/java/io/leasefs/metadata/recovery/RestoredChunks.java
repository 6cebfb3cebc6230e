package io.leasefs.metadata.recovery;

import static io.leasefs.metadata.namespace.IdAllocator.getEpochGeneration;
import static io.leasefs.protocol.ChunkVersions.isLastEpoch;
import static java.util.Objects.requireNonNull;

import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.report.LeaderScope;
import io.leasefs.metadata.report.ReportStream;
import io.leasefs.metadata.report.ServerState;
import io.leasefs.metadata.report.TrackedReplica;
import io.leasefs.metadata.wire.ChunkServerRecord;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.ChunkVersions;
import io.leasefs.protocol.wire.AddChunk;
import io.leasefs.protocol.wire.ReplicaState;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The recovery of chunks that were open when the generation was raised. The lost part of the log may have sealed such
 * a chunk and moved its replicas to any server, or sealed it empty and deleted them.
 *
 * <p>Invariant: their replicas keep a version that the lost log issued. Those that the recovery cuts off therefore
 * count as unknown and are kept, and a later backup still matches them.
 */
final class RestoredChunks {
    private static final long FIRST_EPOCH = 1;

    private final LeaderScope scope;
    private List<String> unreportedNames = List.of();
    private long listedNanos = -1;

    RestoredChunks(LeaderScope scope) {
        this.scope = scope;
    }

    /**
     * Recovers from the sealed replicas once any is reported, and from the pipeline until then.
     *
     * @param current is returned if the reports still agree with it
     */
    ChunkRecovery updateRecovery(FileInode file, AddChunk chunk, @Nullable ChunkRecovery current) {
        var chunkId = new ChunkId(file.id(), chunk.getChunkIndex());
        List<TrackedReplica> replicas = scope.replicas().getReplicas(chunkId).trackedReplicas().stream()
                .filter(replica -> replica.getVersion() < file.epoch())
                .toList();
        long pipelineVersion = replicas.stream()
                .filter(replica -> replica.report().getPipelineId() == chunk.getPipelineId())
                .mapToLong(TrackedReplica::getVersion)
                .reduce(FIRST_EPOCH, Math::max);
        long interruptedEpoch = requireNonNull(file.lease()).interruptedEpoch();
        List<TrackedReplica> sealedReplicas = replicas.stream()
                .filter(replica -> !file.isOfOtherLease(replica.getVersion()))
                .filter(replica ->
                        replica.getState() == ReplicaState.SEALED || replica.getState() == ReplicaState.CORRUPT)
                .toList();
        OptionalLong sealedVersion = selectSealedVersion(sealedReplicas, pipelineVersion, interruptedEpoch);
        if (sealedVersion.isPresent()) {
            long version = sealedVersion.getAsLong();
            List<ReportStream> holders = sealedReplicas.stream()
                    .filter(replica -> replica.getVersion() == version)
                    .map(TrackedReplica::stream)
                    .distinct()
                    .toList();
            if (current == null || !current.isSealedQueryOf(version, holders)) {
                current = ChunkRecovery.createSealedQuery(scope, chunkId, version, holders);
            }
        } else if (current == null || (!current.hasSealedQuery() && current.getVersion() < pipelineVersion)) {
            return new ChunkRecovery(scope, file.id(), pipelineVersion, chunk);
        }
        if (current.needsNewSealedQuery()
                || (current.hasSealedQuery() && !current.isSealedQuery() && current.getVersion() < pipelineVersion)) {
            current = current.repeatSealedQuery();
        }
        if (sealedVersion.isEmpty()) {
            current.recordLossOfSealedReplicas();
        }
        return needsPipeline(current, chunk, replicas) ? current.extendToPipeline(pipelineVersion, chunk) : current;
    }

    /**
     * Returns whether the responsive holders of sealed replicas allow no decision, and a pipeline member has missed their seal.
     * The extended recovery still awaits the silent holders.
     */
    private static boolean needsPipeline(ChunkRecovery current, AddChunk chunk, List<TrackedReplica> replicas) {
        return current.isSealedQuery()
                && current.listUnansweredServers(true).isEmpty()
                && !current.getEvidence().isEndProven()
                && replicas.stream()
                        .anyMatch(replica -> replica.getState() == ReplicaState.UNSEALED
                                && replica.report().getPipelineId() == chunk.getPipelineId());
    }

    /**
     * Other restores may have given the same chunk index to other bytes. A writer of a later generation than the restored
     * log's did so, and one of an earlier generation than the pipeline's. Release 0.2.0 gave the chunks of a restored
     * recovery the last epoch of a generation, and cut them, so those come last.
     */
    private OptionalLong selectSealedVersion(
            List<TrackedReplica> sealedReplicas, long pipelineVersion, long interruptedEpoch) {
        int restoredGeneration = interruptedEpoch == 0
                ? scope.state().getIdAllocator().getPreviousGeneration()
                : getEpochGeneration(interruptedEpoch);
        OptionalLong writtenVersion = sealedReplicas.stream()
                .mapToLong(TrackedReplica::getVersion)
                .filter(version -> !isLastEpoch(version) && getEpochGeneration(version) <= restoredGeneration)
                .filter(version -> isLastEpoch(pipelineVersion)
                        || getEpochGeneration(version) >= getEpochGeneration(pipelineVersion))
                .max();
        return writtenVersion.isPresent()
                ? writtenVersion
                : sealedReplicas.stream()
                        .mapToLong(TrackedReplica::getVersion)
                        .filter(ChunkVersions::isLastEpoch)
                        .min();
    }

    /** Returns the names of the registered or connected servers that have not reported all their disks in this term. */
    List<String> listUnreportedServers() {
        if (listedNanos != scope.getNanos()) {
            listedNanos = scope.getNanos();
            unreportedNames = Stream.concat(
                            scope.state().getChunkServers().getServers().stream()
                                    .filter(record ->
                                            scope.directory().findResponsiveStream(record.getStorageId()) == null)
                                    .map(ChunkServerRecord::getName),
                            scope.directory().getServers().stream()
                                    .filter(server -> server.isResponsive() && !hasReportedAllDisks(server))
                                    .map(server -> server.getHello().getName()))
                    .distinct()
                    .toList();
        }
        return unreportedNames;
    }

    private boolean hasReportedAllDisks(ServerState server) {
        return server.getStream().isCaughtUp(scope.term()) && server.getUsage().getFailedDisksCount() == 0;
    }
}
