package io.leasefs.metadata.repair;

import io.leasefs.metadata.report.LeaderScope;
import io.leasefs.metadata.report.ReportStream;
import io.leasefs.metadata.report.TrackedReplica;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.PipelineIds;
import io.leasefs.protocol.wire.DeleteReplica;
import io.leasefs.protocol.wire.ReplicaReport;
import io.leasefs.protocol.wire.ReplicaState;
import io.leasefs.protocol.wire.ReportCommand;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Sends delete commands, a bounded window per server, and remembers the unanswered ones.
 *
 * <p>Invariant: a replica with an unanswered delete does not count among the three that allow another replica's deletion.
 * Otherwise a delayed delete and a second delete on another server would leave two of four replicas. A pending delete is
 * therefore remembered after its connection closes, until the server's next stream has been live for 5 s.
 */
public final class PendingDeletes {
    private static final int MAX_PENDING_PER_SERVER = 1024;
    private static final long RETRY_TIMEOUT_NANOS = 5_000_000_000L;

    private final LeaderScope scope;
    private final Long2ObjectLinkedOpenHashMap<ServerDeletes> deletesByStorageId = new Long2ObjectLinkedOpenHashMap<>();
    private long issuedCount;

    public PendingDeletes(LeaderScope scope) {
        this.scope = scope;
    }

    long getIssuedCount() {
        return issuedCount;
    }

    long countPendingDeletes() {
        return deletesByStorageId.values().stream()
                .filter(deletes -> deletes.stream.isOpen())
                .mapToLong(deletes -> deletes.commands.size())
                .sum();
    }

    boolean isPending(long storageId, ChunkId chunkId) {
        ServerDeletes deletes = deletesByStorageId.get(storageId);
        return deletes != null && deletes.commands.containsKey(chunkId);
    }

    /**
     * Sends a delete for the reported replica. If its server has another replica of the chunk by then, that one is
     * treated as a duplicate.
     */
    public void requestDelete(TrackedReplica replica) {
        ReplicaReport report = replica.report();
        var chunkId = new ChunkId(report.getFileId(), report.getChunkIndex());
        DeleteReplica.Builder command =
                createCommand(chunkId).setReported(report.toBuilder().clearDuplicates());
        if (!replica.isDuplicate()) {
            sendDelete(replica.stream(), chunkId, command);
        } else if (replica.stream().isResponsive()) {
            // A duplicate never counts as a holder, so its delete is not remembered.
            command.setPipelineId(report.getPipelineId());
            scope.commands().addCommand(replica.stream(), message -> message.addDeletes(command));
        }
    }

    /** Sends a delete for a current replica of a live chunk with {@code version}. */
    void requestSurplusDelete(ReportStream holder, ChunkId chunkId, long version) {
        sendDelete(
                holder,
                chunkId,
                createCommand(chunkId)
                        .setReported(ReplicaReport.newBuilder()
                                .setState(ReplicaState.SEALED)
                                .setVersion(version)));
    }

    /** @param pipelineId unless it is {@link PipelineIds#ANY_REPLICA}, only an unsealed replica with this pipeline id is deleted */
    void requestDelete(ReportStream stream, ChunkId chunkId, long pipelineId) {
        sendDelete(stream, chunkId, createCommand(chunkId).setPipelineId(pipelineId));
    }

    private static DeleteReplica.Builder createCommand(ChunkId chunkId) {
        return DeleteReplica.newBuilder().setFileId(chunkId.fileId()).setChunkIndex(chunkId.chunkIndex());
    }

    /** Sends a delete, unless the server is silent, its window is full or the same command was sent recently. */
    private void sendDelete(ReportStream stream, ChunkId chunkId, DeleteReplica.Builder command) {
        if (!stream.isResponsive()) {
            return;
        }
        ServerDeletes deletes =
                deletesByStorageId.computeIfAbsent(stream.getStorageId(), _ -> new ServerDeletes(stream));
        SentDelete previous = deletes.commands.get(chunkId);
        if (previous == null
                ? deletes.commands.size() >= MAX_PENDING_PER_SERVER
                : previous.stream() == stream
                        && scope.getNanos() - previous.sentNanos()
                                < RETRY_TIMEOUT_NANOS + 2 * scope.getAddedHeartbeatNanos()) {
            return;
        }
        int diskFailureCount = stream.getServer().getUsage().getDiskFailureCount();
        command.setDiskFailureCount(diskFailureCount);
        Consumer<ReportCommand.Builder> appender = message -> message.addDeletes(command);
        // A delete of a live file's bytes relies on three other replicas that exist now, so it is sent at once.
        // Only the delete of a creation attempt that was never logged names a pipeline.
        boolean isEmpty = command.getPipelineId() != PipelineIds.ANY_REPLICA
                || (command.getReported().getState() == ReplicaState.STALE
                        && !new TrackedReplica(stream, command.getReported()).hasData());
        boolean isDeferred = isEmpty || scope.replicas().isFileDeleted(chunkId.fileId());
        if (isDeferred
                ? scope.commands().addDeferredCommand(stream, appender)
                : scope.commands().addCommand(stream, appender)) {
            deletes.commands.put(
                    chunkId,
                    new SentDelete(
                            stream,
                            scope.getNanos(),
                            diskFailureCount,
                            command.getPipelineId() != PipelineIds.ANY_REPLICA));
            issuedCount++;
        }
    }

    /**
     * Ends a pending delete when the replica is reported as removed, or as stale on the stream that carried the delete. A
     * delayed create can replace the deleted replica before the removal is reported, and the new replica then turns stale.
     * Forgetting the delete is safe then: only a copy can make that replica current, and the server runs it after the delete.
     */
    void handleReport(ReportStream stream, ChunkId chunkId, ReplicaState state) {
        ServerDeletes deletes = deletesByStorageId.get(stream.getStorageId());
        if (deletes != null) {
            deletes.commands.computeIfPresent(
                    chunkId,
                    (_, sent) -> state == ReplicaState.REMOVED
                                    || sent.isConditional()
                                    || (state == ReplicaState.STALE && sent.stream() == stream)
                            ? null
                            : sent);
        }
    }

    /** Forgets the commands of closed connections whose effects have been reported, those of removed servers, and those that a disk failure has voided. */
    void expireDeletes() {
        deletesByStorageId.values().removeIf(deletes -> {
            long storageId = deletes.stream.getStorageId();
            ReportStream stream = scope.directory().findResponsiveStream(storageId);
            if (stream == null) {
                return deletes.commands.isEmpty()
                        || scope.state().getChunkServers().findServer(storageId) == null;
            }
            int diskFailureCount = stream.getServer().getUsage().getDiskFailureCount();
            if (diskFailureCount != deletes.diskFailureCount) {
                deletes.diskFailureCount = diskFailureCount;
                deletes.commands
                        .values()
                        .removeIf(sent -> sent.stream() == stream && sent.diskFailureCount() != diskFailureCount);
            }
            if (stream != deletes.stream || !scope.isLive(stream)) {
                deletes.stream = stream;
                deletes.expiryNanos = scope.getNanos() + RETRY_TIMEOUT_NANOS;
            } else if (scope.getNanos() >= deletes.expiryNanos) {
                deletes.commands.values().removeIf(sent -> !sent.stream().isOpen());
                deletes.expiryNanos = Long.MAX_VALUE;
            }
            return deletes.commands.isEmpty();
        });
    }

    private record SentDelete(ReportStream stream, long sentNanos, int diskFailureCount, boolean isConditional) {}

    private static final class ServerDeletes {
        final Map<ChunkId, SentDelete> commands = new HashMap<>();
        ReportStream stream;
        long expiryNanos = Long.MAX_VALUE;
        int diskFailureCount;

        ServerDeletes(ReportStream stream) {
            this.diskFailureCount = stream.getServer().getUsage().getDiskFailureCount();
            this.stream = stream;
        }
    }
}
