package io.leasefs.testkit.servers;

import static io.leasefs.testkit.InvariantViolation.checkInvariant;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.wire.ChunkServerRecord;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.PipelineIds;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.wire.AddChunk;
import io.leasefs.protocol.wire.DeleteReplica;
import io.leasefs.protocol.wire.ReplicaState;
import io.leasefs.protocol.wire.ReportCommand;
import io.leasefs.protocol.wire.ReportMessage;
import io.leasefs.testkit.Envelope;
import io.leasefs.testkit.SimulatedHost;
import io.leasefs.testkit.SimulatedProcess;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * P6, judged from the wire: a leader orders no copy or deletion until every server that has been registered and live
 * throughout its term has accepted the term and finished a full report. It never orders the deletion of a replica of
 * an open chunk, nor of a sealed one unless three other servers have reported current replicas to its process.
 */
final class CompleteViewChecker {
    private static final String NAME = "P6-complete-view";

    /** What chunk servers, by host name, have delivered to one metadata server process. */
    private static final class DeliveredReports {
        final Map<String, Set<Long>> acceptedTermsByServer = new HashMap<>();
        final SetMultimap<Long, ChunkId> chunksByStorageId = HashMultimap.create();
        final Set<String> fullyReportedServers = new HashSet<>();
        final Map<ChunkId, Set<String>> holdersByChunk = new HashMap<>();

        Set<String> getHolders(long fileId, int chunkIndex) {
            return holdersByChunk.computeIfAbsent(new ChunkId(fileId, chunkIndex), _ -> new TreeSet<>());
        }

        Set<Long> getAcceptedTerms(String serverName) {
            return acceptedTermsByServer.computeIfAbsent(serverName, _ -> new HashSet<>());
        }
    }

    private final SimulatedServers cluster;
    private final Map<SimulatedProcess, DeliveredReports> reportsByProcess = new HashMap<>();
    private final Map<Long, Set<Long>> requiredStorageIdsByTerm = new HashMap<>();
    private final Map<Long, String> namesByStorageId = new HashMap<>();
    private final Map<Long, Long> storageIdsByConnection = new HashMap<>();
    private final Map<String, Long> latestStorageIdsByServer = new HashMap<>();
    private final Set<Long> loggedPipelineIds = new HashSet<>();

    CompleteViewChecker(SimulatedServers cluster) {
        this.cluster = cluster;
    }

    void startChecking() {
        SimulatedLogGroup logGroup = cluster.getLogGroup();
        logGroup.observeElections(_ -> requiredStorageIdsByTerm.put(logGroup.getTerm(), listLiveStorageIds()));
        cluster.observeEdits((edit, response) -> {
            if (edit.getClientEdit().hasAddChunks() && !response.hasFailure()) {
                edit.getClientEdit()
                        .getAddChunks()
                        .getChunksList()
                        .forEach(chunk -> loggedPipelineIds.add(chunk.getPipelineId()));
            }
            Set<Long> requiredIds = requiredStorageIdsByTerm.get(logGroup.getTerm());
            if (requiredIds != null && !edit.hasClientEdit()) {
                requiredIds.retainAll(listLiveStorageIds());
            }
        });
        cluster.getNetwork().observeDeliveries(envelope -> {
            if (envelope.message() instanceof ReportMessage message) {
                recordReport(envelope, message);
            }
        });
        cluster.getNetwork().observeSends(envelope -> {
            if (envelope.message() instanceof ReportMessage message && message.hasHello()) {
                long storageId = message.getHello().getEndpoint().getStorageId();
                storageIdsByConnection.put(envelope.connectionId(), storageId);
                latestStorageIdsByServer.put(envelope.source().getName(), storageId);
            }
            if (envelope.message() instanceof ReportCommand command
                    && command.getDeletesCount() + command.getCopiesCount() > 0) {
                checkCommand(envelope, command);
            }
        });
    }

    private Set<Long> listLiveStorageIds() {
        var storageIds = new TreeSet<Long>();
        for (ChunkServerRecord server :
                cluster.getCommittedState().getChunkServers().getServers()) {
            namesByStorageId.put(server.getStorageId(), server.getName());
            if (!server.getIsDead()) {
                storageIds.add(server.getStorageId());
            }
        }
        return storageIds;
    }

    private DeliveredReports getReports(SimulatedHost host) {
        return reportsByProcess.computeIfAbsent(host.getProcess(), _ -> new DeliveredReports());
    }

    private long getStorageId(Envelope envelope) {
        return storageIdsByConnection.getOrDefault(envelope.connectionId(), 0L);
    }

    private void recordReport(Envelope envelope, ReportMessage message) {
        DeliveredReports reports = getReports(envelope.destination());
        String serverName = envelope.source().getName();
        if (message.hasTermAccepted()) {
            reports.getAcceptedTerms(serverName).add(message.getTermAccepted().getTerm());
        }
        SimulatedChunkServer.visitReplicaReports(message, (chunkId, state) -> {
            if (state == ReplicaState.SEALED) {
                reports.getHolders(chunkId.fileId(), chunkId.chunkIndex()).add(serverName);
                reports.chunksByStorageId.put(getStorageId(envelope), chunkId);
            }
        });
        if (message.getSlice().getIsLast()) {
            reports.fullyReportedServers.add(serverName);
        }
    }

    private void checkCommand(Envelope envelope, ReportCommand command) {
        DeliveredReports reports = getReports(envelope.source());
        long term = command.getTerm().getTerm();
        for (long storageId : requiredStorageIdsByTerm.getOrDefault(term, Set.of())) {
            String name = namesByStorageId.getOrDefault(storageId, "");
            checkInvariant(
                    reports.getAcceptedTerms(name).contains(term) && reports.fullyReportedServers.contains(name),
                    NAME,
                    "%s has not accepted the term and reported in full before %s",
                    name,
                    envelope);
        }
        command.getDeletesList().forEach(deletion -> checkDeletion(reports, envelope, deletion));
    }

    private void checkDeletion(DeliveredReports reports, Envelope envelope, DeleteReplica deletion) {
        FileInode file = cluster.getCommittedState().getNamespace().findFile(deletion.getFileId());
        if (file == null) {
            return;
        }
        int chunkIndex = deletion.getChunkIndex();
        AddChunk openChunk = file.findOpenChunk(chunkIndex);
        if (openChunk != null) {
            checkInvariant(
                    deletion.getPipelineId() != PipelineIds.ANY_REPLICA
                            && deletion.getPipelineId() != openChunk.getPipelineId(),
                    NAME,
                    "chunk %d is open in %s",
                    chunkIndex,
                    envelope);
        } else if (chunkIndex < file.chunkCount()
                && !file.extents().isEmpty(chunkIndex)
                && (deletion.getPipelineId() == PipelineIds.ANY_REPLICA
                        || loggedPipelineIds.contains(deletion.getPipelineId()))) {
            var otherHolders = new TreeSet<>(reports.getHolders(file.id(), chunkIndex));
            // A command on the half-open connection of a wiped server does not reach the server that took its name.
            String name = envelope.destination().getName();
            long latestStorageId = latestStorageIdsByServer.getOrDefault(name, 0L);
            if (!deletion.getReported().getIsDuplicate()
                    && (latestStorageId == getStorageId(envelope)
                            || !reports.chunksByStorageId.containsEntry(
                                    latestStorageId, new ChunkId(file.id(), chunkIndex)))) {
                otherHolders.remove(name);
            }
            checkInvariant(
                    otherHolders.size() >= Protocols.REPLICA_COUNT,
                    NAME,
                    "only %s have reported another current replica of chunk %d in %s",
                    otherHolders,
                    chunkIndex,
                    envelope);
        }
    }
}
