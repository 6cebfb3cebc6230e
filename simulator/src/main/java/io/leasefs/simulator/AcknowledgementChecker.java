package io.leasefs.simulator;

import static io.leasefs.testkit.InvariantViolation.checkInvariant;
import static java.util.Objects.requireNonNull;

import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.wire.AddChunk;
import io.leasefs.protocol.wire.CreateReplica;
import io.leasefs.protocol.wire.PipelineRequest;
import io.leasefs.protocol.wire.PipelineResponse;
import io.leasefs.simulator.FileModel.Segment;
import io.leasefs.testkit.Envelope;
import io.leasefs.testkit.SimulatedHost;
import java.util.HashMap;
import java.util.Map;

/**
 * P1, judged from the wire: a flush returns only after three servers have acknowledged its flush point. That finds an
 * early acknowledgement without the faults that would turn it into a loss. It also passes each commit of a head to the history.
 */
final class AcknowledgementChecker implements FileChecker {
    private record LeaseKey(long fileId, long epoch) {}

    private final FileHistory files;
    private final Map<Envelope.StreamKey, CreateReplica> createsByStream = new HashMap<>();
    private final Map<LeaseKey, Map<SimulatedHost, Long>> flushPointsByLease = new HashMap<>();
    private final Map<Envelope.StreamKey, Long> pipelineIdsByQuery = new HashMap<>();
    private final Map<Long, Long> commitsByPipelineId = new HashMap<>();

    AcknowledgementChecker(FileHistory files) {
        this.files = files;
    }

    void observeSend(Envelope envelope) {
        if (envelope.message() instanceof PipelineRequest request && request.hasCreate()) {
            createsByStream.put(envelope.getStreamKey(request.getStreamId()), request.getCreate());
        } else if (envelope.message() instanceof PipelineRequest request && request.hasQuery()) {
            pipelineIdsByQuery.put(
                    envelope.getStreamKey(request.getStreamId()),
                    request.getQuery().getPipelineId());
        } else if (envelope.message() instanceof PipelineResponse response
                && response.getReplicaView().hasCommitted()) {
            // A head can lose power between a follower's view and the writer's acknowledgement.
            commitsByPipelineId.merge(
                    requireNonNull(pipelineIdsByQuery.get(envelope.getStreamKey(response.getStreamId()))),
                    response.getReplicaView().getCommitted().getFlushPoint(),
                    Math::max);
        } else if (envelope.message() instanceof PipelineResponse response && response.hasAcknowledged()) {
            CreateReplica create = requireNonNull(createsByStream.get(envelope.getStreamKey(response.getStreamId())));
            long flushPoint = response.getAcknowledged().getFlushPoint();
            flushPointsByLease
                    .computeIfAbsent(new LeaseKey(create.getFileId(), create.getVersion()), _ -> new HashMap<>())
                    .merge(envelope.source(), flushPoint, Math::max);
            if (create.getMemberIndex() == 0) {
                commitsByPipelineId.merge(create.getPipelineId(), flushPoint, Math::max);
                files.recordCommit(create.getFileId(), create.getVersion(), flushPoint);
            }
        }
    }

    /** P4: after a seal, the log or the head of a chunk that is still open must still show the visible length. */
    void checkSeal(FileInode file) {
        long shownLength = file.flushPoint();
        for (AddChunk chunk : file.getOpenChunks()) {
            shownLength = Math.max(shownLength, commitsByPipelineId.getOrDefault(chunk.getPipelineId(), 0L));
        }
        long visibleLength = files.getFile(file.id()).getVisibleLength();
        checkInvariant(
                shownLength >= visibleLength,
                VisiblePrefixChecker.NAME,
                "a seal lowers the visible length of file %d from %d to %d",
                file.id(),
                visibleLength,
                shownLength);
    }

    @Override
    public void checkAcknowledgement(Segment segment, long length) {
        long serverCount =
                flushPointsByLease
                        .getOrDefault(new LeaseKey(segment.getFile().getFileId(), segment.epoch), Map.of())
                        .values()
                        .stream()
                        .filter(flushPoint -> flushPoint >= length)
                        .count();
        checkInvariant(
                length == segment.startOffset || serverCount >= Protocols.REPLICA_COUNT,
                DurabilityChecker.NAME,
                "a flush of %s at %d returned, but only %d servers have acknowledged it",
                segment,
                length,
                serverCount);
    }
}
