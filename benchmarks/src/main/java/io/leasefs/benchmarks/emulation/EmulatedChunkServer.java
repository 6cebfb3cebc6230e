package io.leasefs.benchmarks.emulation;

import io.leasefs.metadata.wire.ChunkServerRecord;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.ClusterVersions;
import io.leasefs.protocol.LogOrders;
import io.leasefs.protocol.PipelineIds;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.runtime.Network;
import io.leasefs.protocol.wire.AddChunk;
import io.leasefs.protocol.wire.CommittedFlushes;
import io.leasefs.protocol.wire.CopyReplica;
import io.leasefs.protocol.wire.CopyResult;
import io.leasefs.protocol.wire.DeleteReplica;
import io.leasefs.protocol.wire.FenceReplica;
import io.leasefs.protocol.wire.FenceResult;
import io.leasefs.protocol.wire.FenceResults;
import io.leasefs.protocol.wire.LeaderTerm;
import io.leasefs.protocol.wire.LeaseId;
import io.leasefs.protocol.wire.LogPosition;
import io.leasefs.protocol.wire.ReplicaChanges;
import io.leasefs.protocol.wire.ReplicaReport;
import io.leasefs.protocol.wire.ReplicaState;
import io.leasefs.protocol.wire.ReportCommand;
import io.leasefs.protocol.wire.ReportMessage;
import io.leasefs.protocol.wire.SealReplica;
import io.leasefs.protocol.wire.ServerEndpoint;
import io.leasefs.protocol.wire.ServerHeartbeat;
import io.leasefs.protocol.wire.ServerHello;
import io.leasefs.protocol.wire.ServerUsage;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A chunk server without disks or a data plane. It speaks the report protocol, and seals, fences, copies and deletes
 * take effect at once, except for copies. Confined to its loop.
 */
final class EmulatedChunkServer {
    static final long CHUNK_BYTES = 64L << 20;
    private static final long SPARE_CAPACITY_BYTES = 4L << 40;

    final int serverIndex;
    private static final long COPY_BYTES_PER_SECOND = 64 << 20;

    final EventLoop loop;
    private long copyBacklogEndNanos = Long.MIN_VALUE;
    final Network network;
    final EmulatedInventory inventory;
    final CommandObserver observer;
    final EmulatedPipelines pipelines = new EmulatedPipelines();
    private final ChunkServerRecord registration;
    private long capacityBytes;
    private final List<EmulatedReportConnection> connections;
    private final Set<LeaseId> activeLeases = new LinkedHashSet<>();
    private long reportedFlushPoint = SyntheticNamespace.OPEN_FILE_LENGTH;
    private LeaderTerm acceptedTerm = LeaderTerm.getDefaultInstance();
    private LogPosition seenPosition =
            LogPosition.newBuilder().setIndex(SyntheticImage.LOG_INDEX).build();
    private volatile EventLoop.@Nullable Timer heartbeatTimer;

    EmulatedChunkServer(
            SyntheticNamespace namespace,
            int serverIndex,
            EventLoop loop,
            Network network,
            List<String> metadataAddresses,
            CommandObserver observer) {
        this.serverIndex = serverIndex;
        this.loop = loop;
        this.network = network;
        this.observer = observer;
        inventory = new EmulatedInventory(namespace, serverIndex);
        registration = namespace.describeServer(serverIndex);
        capacityBytes = 2 * inventory.getReplicaCount() * CHUNK_BYTES + SPARE_CAPACITY_BYTES;
        connections = metadataAddresses.stream()
                .map(address -> new EmulatedReportConnection(this, address))
                .toList();
    }

    /** Adds a replica of an open chunk. The head of the chunk with data reports appends until it is fenced. */
    void addOpenReplica(long fileId, AddChunk chunk) {
        ReplicaReport.Builder replica = EmulatedInventory.createReport(
                        new ChunkId(fileId, chunk.getChunkIndex()), ReplicaState.UNSEALED)
                .setPipelineId(chunk.getPipelineId());
        if (chunk.getChunkIndex() == 0) {
            replica.getDurableBuilder()
                    .setEndOffset(SyntheticNamespace.OPEN_FILE_LENGTH)
                    .setFlushPoint(SyntheticNamespace.OPEN_FILE_LENGTH);
            if (chunk.getMemberStorageIds(0) == registration.getStorageId()) {
                activeLeases.add(LeaseId.newBuilder()
                        .setFileId(fileId)
                        .setEpoch(SyntheticNamespace.EPOCH)
                        .build());
            }
        }
        inventory.putReplica(replica.build());
    }

    /** Creates an empty replica for a writer. A stopped server stores it too, as if it had stopped directly afterwards. */
    void createReplica(EmulatedChunk chunk) {
        pipelines.addChunk(chunk, chunk.placement.memberIds().getFirst() == registration.getStorageId());
        changeReplica(EmulatedInventory.createReport(chunk.id, ReplicaState.UNSEALED)
                .setVersion(chunk.lease.getEpoch())
                .setPipelineId(chunk.pipelineId)
                .setHasWriterVersion(true));
    }

    List<ReplicaReport> listNonCurrentReplicas() {
        return inventory.listNonCurrentReplicas().stream()
                .map(pipelines::addFlushedBytes)
                .toList();
    }

    private ReplicaReport describeReplica(ChunkId chunkId) {
        return pipelines.addFlushedBytes(inventory.describeReplica(chunkId));
    }

    /** Makes the server report no space, so that the leader places no new replica on it. */
    void clearCapacity() {
        capacityBytes = 0;
    }

    void start() {
        if (heartbeatTimer == null) {
            heartbeatTimer = loop.schedule(
                    loop.getRandom().nextLong(Protocols.REPORT_HEARTBEAT_INTERVAL.toNanos()), this::runTick);
            connections.forEach(EmulatedReportConnection::connect);
        }
    }

    void stop() {
        EventLoop.Timer timer = heartbeatTimer;
        if (timer != null) {
            timer.cancel();
            heartbeatTimer = null;
            connections.forEach(EmulatedReportConnection::disconnect);
        }
    }

    /** Any thread may call it. */
    boolean isRunning() {
        return heartbeatTimer != null;
    }

    LogPosition getSeenPosition() {
        return seenPosition;
    }

    ServerHello describeServer() {
        return ServerHello.newBuilder()
                .setSupportedVersion(ClusterVersions.CURRENT_VERSION)
                .setEndpoint(ServerEndpoint.newBuilder()
                        .setStorageId(registration.getStorageId())
                        .setAddress(registration.getAddress())
                        .setBootId(1))
                .setName(registration.getName())
                .setFailureDomain(registration.getFailureDomain())
                .setUsage(describeUsage())
                .build();
    }

    /** Gains or loses a replica without a command, and reports that. */
    void setReplicaState(ChunkId chunkId, ReplicaState state) {
        changeReplica(EmulatedInventory.createReport(chunkId, state));
        connections.forEach(EmulatedReportConnection::expediteChanges);
    }

    void runCommand(EmulatedReportConnection connection, ReportCommand command) {
        observer.onCommand(command);
        if (LogOrders.TERM_ORDER.compare(command.getTerm(), acceptedTerm) < 0) {
            connection.sendMessage(ReportMessage.newBuilder().setTermRejected(acceptedTerm));
            return;
        }
        acceptedTerm = command.getTerm();
        seenPosition = Collections.max(List.of(seenPosition, command.getPosition()), LogOrders.POSITION_ORDER);
        connection.acknowledgeTerm(acceptedTerm);
        command.getSealsList().forEach(this::sealReplica);
        List<FenceResult> fenceResults =
                command.getFencesList().stream().map(this::fenceReplica).toList();
        command.getDeletesList().forEach(this::deleteReplica);
        if (!command.getIsDeferred()) {
            connection.expediteChanges();
        }
        if (!fenceResults.isEmpty()) {
            connection.sendMessage(ReportMessage.newBuilder()
                    .setFenceResults(FenceResults.newBuilder().addAllResults(fenceResults)));
        }
        command.getCopiesList().forEach(copy -> scheduleCopy(connection, copy));
    }

    /** A copy takes as long as at a chunk server's default {@code copy.rate}. A new term cancels it. */
    private void scheduleCopy(EmulatedReportConnection connection, CopyReplica copy) {
        LeaderTerm term = acceptedTerm;
        long byteCount = copy.getExtent().getEndOffset() - copy.getExtent().getStartOffset();
        long nowNanos = loop.getNanoTime();
        copyBacklogEndNanos =
                Math.max(copyBacklogEndNanos, nowNanos) + TimeUnit.SECONDS.toNanos(byteCount) / COPY_BYTES_PER_SECOND;
        loop.schedule(copyBacklogEndNanos - nowNanos, () -> {
            if (term.equals(acceptedTerm)) {
                copyReplica(copy);
                connection.sendMessage(ReportMessage.newBuilder()
                        .setCopyResult(CopyResult.newBuilder().setCopyId(copy.getCopyId())));
            }
        });
    }

    private void sealReplica(SealReplica seal) {
        var chunkId = new ChunkId(seal.getFileId(), seal.getChunkIndex());
        ReplicaReport replica = describeReplica(chunkId);
        if (replica.getState() != ReplicaState.UNSEALED) {
            queueChange(replica);
        } else if (replica.getVersion() == seal.getVersion()
                && replica.getDurable().getEndOffset() >= seal.getEndOffset()) {
            changeReplica(
                    EmulatedInventory.createReport(chunkId, ReplicaState.SEALED).setVersion(seal.getVersion()));
        } else {
            changeReplica(replica.toBuilder().setState(ReplicaState.STALE));
        }
    }

    private FenceResult fenceReplica(FenceReplica fence) {
        ReplicaReport replica = describeReplica(new ChunkId(fence.getFileId(), fence.getChunkIndex()));
        FenceResult.Builder result = FenceResult.newBuilder()
                .setFileId(fence.getFileId())
                .setChunkIndex(fence.getChunkIndex())
                .setPipelineId(fence.getPipelineId())
                .setVersion(fence.getVersion());
        if (replica.getState() == ReplicaState.UNSEALED && replica.getPipelineId() == fence.getPipelineId()) {
            activeLeases.removeIf(lease -> lease.getFileId() == fence.getFileId());
            changeReplica(replica.toBuilder()
                    .setVersion(Math.max(replica.getVersion(), fence.getVersion()))
                    .clearHasWriterVersion());
            result.setIsPresent(true)
                    .setIsContinuous(true)
                    .setIsVersionDurable(true)
                    .setDurable(replica.getDurable());
        }
        return result.build();
    }

    private void deleteReplica(DeleteReplica delete) {
        var chunkId = new ChunkId(delete.getFileId(), delete.getChunkIndex());
        if (delete.getPipelineId() == PipelineIds.ANY_REPLICA
                || delete.getPipelineId() == inventory.describeReplica(chunkId).getPipelineId()) {
            changeReplica(EmulatedInventory.createReport(chunkId, ReplicaState.REMOVED));
        } else {
            queueChange(inventory.describeReplica(chunkId));
        }
    }

    private void copyReplica(CopyReplica copy) {
        ReplicaReport.Builder replica = EmulatedInventory.createReport(
                        new ChunkId(copy.getFileId(), copy.getChunkIndex()), ReplicaState.SEALED)
                .setVersion(copy.getVersion());
        if (copy.getPipelineId() != PipelineIds.SEALED_COPY) {
            replica.setState(ReplicaState.UNSEALED)
                    .setPipelineId(copy.getPipelineId())
                    .setDurable(copy.getExtent());
        }
        changeReplica(replica);
    }

    private void changeReplica(ReplicaReport.Builder replica) {
        if (replica.getState() == ReplicaState.SEALED || replica.getState() == ReplicaState.REMOVED) {
            pipelines.removeChunk(new ChunkId(replica.getFileId(), replica.getChunkIndex()));
        }
        // A real server states in each change that it has no duplicates.
        ReplicaReport report =
                replica.setDuplicates(ReplicaChanges.getDefaultInstance()).build();
        inventory.putReplica(report);
        queueChange(report);
    }

    private void queueChange(ReplicaReport replica) {
        connections.forEach(connection -> connection.queueChange(replica));
    }

    private void runTick() {
        heartbeatTimer = loop.schedule(Protocols.REPORT_HEARTBEAT_INTERVAL.toNanos(), this::runTick);
        CommittedFlushes.Builder flushes = CommittedFlushes.newBuilder();
        reportedFlushPoint++;
        activeLeases.forEach(lease -> flushes.addFileIds(lease.getFileId())
                .addEpochs(lease.getEpoch())
                .addFlushPoints(reportedFlushPoint));
        ServerHeartbeat.Builder activity = ServerHeartbeat.newBuilder().addAllActiveLeases(activeLeases);
        pipelines.addActivity(activity, flushes);
        ServerHeartbeat heartbeat = activity.setFlushes(flushes).build();
        ServerUsage usage = describeUsage();
        connections.forEach(connection -> connection.addTick(heartbeat, usage));
    }

    private ServerUsage describeUsage() {
        long replicaCount = inventory.getReplicaCount();
        long usedBytes = Math.min(capacityBytes, replicaCount * CHUNK_BYTES);
        return ServerUsage.newBuilder()
                .setCapacityBytes(capacityBytes)
                .setUsedBytes(usedBytes)
                .setAvailableBytes(capacityBytes - usedBytes)
                .setReplicaCount(replicaCount)
                .setReceivingReplicaCount(pipelines.getReplicaCount())
                .build();
    }
}
