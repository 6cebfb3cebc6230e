package io.leasefs.simulator;

import static io.leasefs.testkit.InvariantViolation.checkInvariant;

import io.leasefs.chunkserver.store.PacketSequence;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.ChunkVersion;
import io.leasefs.protocol.wire.DeleteReplica;
import io.leasefs.protocol.wire.FenceResult;
import io.leasefs.protocol.wire.PipelineRequest;
import io.leasefs.protocol.wire.PipelineResponse;
import io.leasefs.protocol.wire.Progress;
import io.leasefs.protocol.wire.ReplicaReport;
import io.leasefs.protocol.wire.ReplicaState;
import io.leasefs.protocol.wire.ReportCommand;
import io.leasefs.protocol.wire.ReportMessage;
import io.leasefs.protocol.wire.ServerUsage;
import io.leasefs.testkit.Envelope;
import io.leasefs.testkit.InvariantViolation;
import io.leasefs.testkit.SimulatedHost;
import io.leasefs.testkit.SimulatedNetwork;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * P1 for one server, judged from the wire. A flush must survive the loss of any two replicas, so each server whose
 * disks suffered no damage keeps every creation, packet and seal that it has confirmed, through any crash or power
 * loss. Only the command of a leader whose term the server has not seen superseded ends that obligation.
 */
final class ReplicaDurabilityChecker {
    private static final String NAME = "P1-replica-durability";
    private static final String FENCING_NAME = "P6-term-fencing";

    /** What one server was told and has confirmed about one chunk. */
    private static final class ReplicaHistory {
        @Nullable
        Progress acknowledged;

        /** The pipeline of {@link #acknowledged}. */
        long pipelineId;

        int createCount;
        boolean isSealed;
        boolean hasCopyCommand;
        boolean hasDeleteCommand;
        boolean hasSupersededDeleteCommand;

        /** A later attempt to create the chunk may replace an empty replica. */
        boolean isRequired() {
            return !hasDeleteCommand
                    && (isSealed
                            || (acknowledged != null
                                    && (createCount == 1 || !acknowledged.equals(Progress.getDefaultInstance()))));
        }
    }

    private final SimulatedChunkServer server;
    private final FaultBudget budget;
    private final Map<ChunkId, ReplicaHistory> historiesByChunk = new TreeMap<>();
    private final Map<Envelope.StreamKey, ReplicaHistory> historiesByStream = new HashMap<>();
    private final Map<Envelope.StreamKey, Long> pipelineIdsByStream = new HashMap<>();

    /** The metadata servers whose current report stream has not named an offline disk. */
    private final Set<SimulatedHost> hostsWithoutOutage = new HashSet<>();

    private long acceptedTerm;

    /** While a disk is offline, its replicas may be absent, and an older replica on another disk may be reported instead. */
    private boolean hasOfflineDisk;

    ReplicaDurabilityChecker(SimulatedChunkServer server, FaultBudget budget) {
        this.server = server;
        this.budget = budget;
    }

    void startChecking(SimulatedNetwork network) {
        network.observeDeliveries(envelope -> {
            if (envelope.destination().equals(server.getHost())) {
                recordDelivery(envelope);
            }
        });
        network.observeSends(envelope -> {
            if (envelope.source().equals(server.getHost()) && !budget.isDamaged(server)) {
                checkSend(envelope);
            }
        });
    }

    private void recordDelivery(Envelope envelope) {
        if (envelope.message() instanceof PipelineRequest request && request.hasCreate()) {
            ReplicaHistory history = getHistory(
                    request.getCreate().getFileId(), request.getCreate().getChunkIndex());
            history.createCount++;
            historiesByStream.put(envelope.getStreamKey(request.getStreamId()), history);
            pipelineIdsByStream.put(
                    envelope.getStreamKey(request.getStreamId()),
                    request.getCreate().getPipelineId());
        } else if (envelope.message() instanceof ReportCommand command) {
            command.getCopiesList()
                    .forEach(copy -> getHistory(copy.getFileId(), copy.getChunkIndex()).hasCopyCommand = true);
            for (DeleteReplica deletion : command.getDeletesList()) {
                if (deletion.getReported().getIsDuplicate()) {
                    continue;
                }
                ReplicaHistory history = getHistory(deletion.getFileId(), deletion.getChunkIndex());
                history.hasDeleteCommand |= command.getTerm().getTerm() >= acceptedTerm;
                history.hasSupersededDeleteCommand |= command.getTerm().getTerm() < acceptedTerm;
            }
        }
    }

    private void checkSend(Envelope envelope) {
        if (envelope.message() instanceof PipelineResponse response
                && (response.hasCreated() || response.hasAcknowledged())) {
            ReplicaHistory history = historiesByStream.get(envelope.getStreamKey(response.getStreamId()));
            if (history != null && (history.acknowledged == null || response.hasAcknowledged())) {
                history.acknowledged = response.getAcknowledged();
                history.pipelineId =
                        pipelineIdsByStream.getOrDefault(envelope.getStreamKey(response.getStreamId()), 0L);
            }
        } else if (envelope.message() instanceof ReportMessage message) {
            acceptedTerm = Math.max(acceptedTerm, message.getTermAccepted().getTerm());
            if (message.hasHello()) {
                hasOfflineDisk = hasOfflineDevice(message.getHello().getUsage());
            } else if (message.getHeartbeat().hasUsage()) {
                hasOfflineDisk = hasOfflineDevice(message.getHeartbeat().getUsage());
            }
            if (hasOfflineDisk) {
                hostsWithoutOutage.remove(envelope.destination());
            } else if (message.hasHello()) {
                hostsWithoutOutage.add(envelope.destination());
            }
            message.getChanges().getReplicasList().forEach(this::checkReport);
            message.getFenceResults().getResultsList().forEach(this::checkFenceResult);
            SimulatedChunkServer.visitReplicaReports(
                    message,
                    (chunkId, state) -> getHistory(chunkId.fileId(), chunkId.chunkIndex()).isSealed |=
                            state == ReplicaState.SEALED);
            // A disk that returns during a full report has its replicas in the changes that follow.
            if (message.getSlice().getIsLast() && hostsWithoutOutage.contains(envelope.destination())) {
                historiesByChunk.forEach((chunkId, history) -> checkPresence(
                        chunkId, history, server.getReportedReplicas().containsKey(chunkId)));
            }
        }
    }

    private boolean hasOfflineDevice(ServerUsage usage) {
        return usage.getFailedDisksCount() > 0
                || (budget.hadDiskOutage(server) && usage.getJournal().getFailedDisksCount() > 0);
    }

    private void checkReport(ReplicaReport report) {
        var chunkId = new ChunkId(report.getFileId(), report.getChunkIndex());
        ReplicaHistory history = getHistory(chunkId.fileId(), chunkId.chunkIndex());
        // A read during an outage fails, so the server takes the replica for damaged. It must still keep it.
        boolean hasOutageDamage =
                budget.hadDiskOutage(server) && (report.getIsDamaged() || report.getState() == ReplicaState.CORRUPT);
        // Another disk may still hold the empty replica of an earlier creation attempt.
        boolean isOtherReplica = history.isSealed
                || report.getState() == ReplicaState.REMOVED
                || report.getPipelineId() != history.pipelineId;
        if (hasOutageDamage || (hasOfflineDisk && isOtherReplica)) {
            return;
        }
        checkPresence(chunkId, history, report.getState() != ReplicaState.REMOVED);
        if (!history.isRequired() || report.getState() == ReplicaState.SEALED) {
            return;
        }
        checkInvariant(
                !history.isSealed && report.getState() != ReplicaState.CORRUPT,
                NAME,
                "%s has undamaged disks, but its sealed replica of chunk %s is now %s",
                server,
                chunkId,
                report.getState());
        Progress acknowledged = history.acknowledged;
        if (acknowledged != null
                && !history.hasCopyCommand
                && !report.getIsUnverified()
                && !PacketSequence.includesProgress(report.getDurable(), acknowledged)
                && !hasDuplicateOfDeletedFile(report, acknowledged)) {
            throw new InvariantViolation(
                    NAME,
                    "%s has undamaged disks and acknowledged %s of chunk %s, but holds %s"
                            .formatted(
                                    server,
                                    Envelope.formatMessage(acknowledged),
                                    chunkId,
                                    Envelope.formatMessage(report.getDurable())));
        }
    }

    private void checkFenceResult(FenceResult result) {
        ReplicaHistory history = getHistory(result.getFileId(), result.getChunkIndex());
        Progress acknowledged = history.acknowledged;
        if (acknowledged != null
                && result.getIsPresent()
                && result.getPipelineId() == history.pipelineId
                && history.isRequired()
                && !history.hasCopyCommand
                && !budget.hadDiskOutage(server)) {
            checkInvariant(
                    PacketSequence.includesProgress(result.getDurable(), acknowledged),
                    NAME,
                    "%s has undamaged disks and acknowledged %s, but answers a fence with %s",
                    server,
                    Envelope.formatMessage(acknowledged),
                    Envelope.formatMessage(result));
        }
    }

    /** After a load, a replica with the fence of a deleted file ranks below the empty one of an earlier creation attempt. */
    private static boolean hasDuplicateOfDeletedFile(ReplicaReport report, Progress acknowledged) {
        return report.getDuplicates().getReplicasList().stream()
                .anyMatch(duplicate -> duplicate.getVersion() == ChunkVersion.DELETED_FILE.value()
                        && PacketSequence.includesProgress(duplicate.getDurable(), acknowledged));
    }

    private void checkPresence(ChunkId chunkId, ReplicaHistory history, boolean isPresent) {
        checkInvariant(
                isPresent || !history.isRequired(),
                history.hasSupersededDeleteCommand ? FENCING_NAME : NAME,
                "%s has undamaged disks, but has lost its replica of chunk %s without a command of a current term",
                server,
                chunkId);
    }

    private ReplicaHistory getHistory(long fileId, int chunkIndex) {
        return historiesByChunk.computeIfAbsent(new ChunkId(fileId, chunkIndex), _ -> new ReplicaHistory());
    }
}
