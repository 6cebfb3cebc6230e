package io.leasefs.metadata.restore;

import com.google.common.collect.Range;
import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.repair.CopyAttempts;
import io.leasefs.metadata.repair.CopyPriority;
import io.leasefs.metadata.repair.CopyRequest;
import io.leasefs.metadata.replica.ChunkScan;
import io.leasefs.metadata.report.LeaderScope;
import io.leasefs.metadata.report.ServerState;
import io.leasefs.metadata.wire.FinishSalvage;
import io.leasefs.metadata.wire.ReserveSalvageChunks;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.PipelineIds;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.wire.ChunkSeal;
import io.leasefs.protocol.wire.CopyOrigin;
import io.leasefs.protocol.wire.CopyReplica;
import io.leasefs.protocol.wire.Progress;
import io.leasefs.protocol.wire.ReplicaState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Fills the reserved chunks of one file with copies of the bytes of a {@link SalvagePlan}. */
final class SalvageCopy {
    private static final int MAX_COPIED_CHUNK_COUNT = 16;
    private static final int MAX_SOURCE_COUNT = 2 * Protocols.REPLICA_COUNT;

    enum State {
        RUNNING,
        /** No further server can take a copy. */
        NO_TARGET,
        /** No scanned replica has the bytes of an unfinished chunk. */
        NO_SOURCE,
        FINISHED
    }

    private record Chunk(ChunkId id, Range<Long> sourceRange, CopyAttempts attempts) {}

    private final SalvageScope salvage;
    private final LeaderScope scope;
    private final long version;
    private final SalvagePlan plan;
    private final List<Chunk> chunks = new ArrayList<>();
    private final int firstChunkIndex;

    SalvageCopy(SalvageScope salvage, FileInode file, SalvagePlan plan, int firstChunkIndex) {
        this.salvage = salvage;
        this.scope = salvage.leader();
        this.version = file.epoch();
        this.plan = plan;
        this.firstChunkIndex = firstChunkIndex;
        for (Range<Long> range : plan.lease()
                .divideRange(plan.source().getStartOffset(), plan.source().getEndOffset())) {
            chunks.add(new Chunk(new ChunkId(file.id(), firstChunkIndex + chunks.size()), range, new CopyAttempts()));
        }
    }

    SalvagePlan getPlan() {
        return plan;
    }

    ReserveSalvageChunks.Builder createReservation(FileInode file) {
        return ReserveSalvageChunks.newBuilder()
                .setFileId(file.id())
                .setEpoch(version)
                .setFirstChunkIndex(firstChunkIndex)
                .setChunkCount(chunks.size());
    }

    FinishSalvage.Builder createFinish(FileInode file) {
        FinishSalvage.Builder finish = FinishSalvage.newBuilder()
                .setFileId(file.id())
                .setEpoch(version)
                .setKeptLength(plan.keptLength())
                .setSourceEpoch(plan.source().getEpoch());
        for (Chunk chunk : chunks) {
            Progress extent = getExtent(chunk);
            finish.addSeals(ChunkSeal.newBuilder()
                    .setChunkIndex(chunk.id().chunkIndex())
                    .setStartOffset(extent.getStartOffset())
                    .setEndOffset(extent.getEndOffset()));
        }
        return finish;
    }

    /**
     * Starts the copies that are due. The view must be complete.
     *
     * @param lease the current scans of the plan's lease
     * @param onFailure gets each source of a copy that has failed
     */
    State advanceCopies(FileInode file, LostLease lease, Consumer<ChunkScan.Source> onFailure) {
        boolean isLossAccepted = file.getSalvage().hasAcceptedLength();
        // A recorder may wait for the close of its own file. Other files cause no purge of the trash.
        CopyPriority priority =
                file.getSalvage().hasSource() && !isLossAccepted ? CopyPriority.BACKGROUND : CopyPriority.SALVAGE;
        State state = State.FINISHED;
        int copiedChunkCount = 0;
        for (Chunk chunk : chunks) {
            List<ServerState> holders = listHolders(chunk);
            if (holders.size() >= Protocols.REPLICA_COUNT) {
                continue;
            }
            long byteCount =
                    chunk.sourceRange().upperEndpoint() - chunk.sourceRange().lowerEndpoint();
            if (!salvage.copies().hasTarget(priority, holders, byteCount)) {
                if (isLossAccepted && !holders.isEmpty()) {
                    continue;
                }
                return State.NO_TARGET;
            }
            List<ChunkScan.Source> sources = listSources(lease, chunk);
            if (sources.isEmpty()) {
                return State.NO_SOURCE;
            }
            startCopy(
                    priority,
                    chunk,
                    holders,
                    sources.subList(0, Math.min(sources.size(), MAX_SOURCE_COUNT)),
                    onFailure);
            state = State.RUNNING;
            if (++copiedChunkCount == MAX_COPIED_CHUNK_COUNT) {
                break;
            }
        }
        return state;
    }

    /** A late scan can divide the plan's group of leases. Only a version that the plan had for the range is certain to have its bytes. */
    private List<ChunkScan.Source> listSources(LostLease lease, Chunk chunk) {
        List<Long> plannedVersions = plan.lease().listSources(chunk.sourceRange()).stream()
                .map(source -> source.replica().getVersion())
                .toList();
        return lease.listSources(chunk.sourceRange()).stream()
                .filter(source -> plannedVersions.contains(source.replica().getVersion()))
                .toList();
    }

    private List<ServerState> listHolders(Chunk chunk) {
        return scope.replicas().getReplicas(chunk.id()).trackedReplicas().stream()
                .filter(replica -> replica.getState() == ReplicaState.SEALED
                        && replica.getVersion() == version
                        && scope.isLive(replica.stream()))
                .map(replica -> replica.stream().getServer())
                .toList();
    }

    private void startCopy(
            CopyPriority priority,
            Chunk chunk,
            List<ServerState> holders,
            List<ChunkScan.Source> sources,
            Consumer<ChunkScan.Source> onFailure) {
        CopyReplica.Builder command = CopyReplica.newBuilder()
                .setFileId(chunk.id().fileId())
                .setChunkIndex(chunk.id().chunkIndex())
                .setVersion(version)
                .setPipelineId(PipelineIds.SEALED_COPY)
                .setExtent(getExtent(chunk));
        if (plan.source().getFileId() != chunk.id().fileId()) {
            command.setOrigin(
                    CopyOrigin.newBuilder().setFileId(plan.source().getFileId()).setOffset(plan.originOffset()));
        }
        List<CopyRequest.Source> copySources = sources.stream()
                .map(source -> new CopyRequest.Source(
                        source.stream().getServer(),
                        source.chunkIndex(),
                        source.replica().getVersion()))
                .toList();
        salvage.copies()
                .tryStartCopy(
                        priority,
                        new CopyRequest(command.build(), copySources, List.of(), holders, List.of()),
                        chunk.attempts(),
                        target -> {
                            if (target == null) {
                                sources.forEach(onFailure);
                            }
                        });
    }

    private Progress getExtent(Chunk chunk) {
        return Progress.newBuilder()
                .setStartOffset(chunk.sourceRange().lowerEndpoint() - plan.originOffset())
                .setEndOffset(chunk.sourceRange().upperEndpoint() - plan.originOffset())
                .build();
    }
}
