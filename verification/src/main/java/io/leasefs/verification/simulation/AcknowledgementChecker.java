package io.leasefs.verification.simulation;

import static io.leasefs.verification.simulation.InvariantViolation.checkInvariant;

import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.wire.CreateReplica;
import io.leasefs.protocol.wire.PipelineRequest;
import io.leasefs.protocol.wire.PipelineResponse;
import io.leasefs.verification.simulation.FileModel.Segment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * P1, judged from the wire: a flush returns only after three servers have acknowledged its flush point. That finds an
 * early acknowledgement without the faults that would turn it into a loss.
 */
final class AcknowledgementChecker implements FileChecker {
    /** Streams of different connections may share a key. Crediting all of them can only make the check lenient. */
    private record StreamKey(SimulatedHost upstreamHost, SimulatedHost server, long streamId) {}

    private record LeaseKey(long fileId, long epoch) {}

    private final Map<StreamKey, List<LeaseKey>> leasesByStream = new HashMap<>();
    private final Map<LeaseKey, Map<SimulatedHost, Long>> flushPointsByLease = new HashMap<>();

    void observeSend(Envelope envelope) {
        if (envelope.message() instanceof PipelineRequest request && request.hasCreate()) {
            CreateReplica create = request.getCreate();
            leasesByStream
                    .computeIfAbsent(
                            new StreamKey(envelope.source(), envelope.destination(), request.getStreamId()),
                            _ -> new ArrayList<>())
                    .add(new LeaseKey(create.getFileId(), create.getVersion()));
        } else if (envelope.message() instanceof PipelineResponse response && response.hasAcknowledged()) {
            var stream = new StreamKey(envelope.destination(), envelope.source(), response.getStreamId());
            for (LeaseKey lease : leasesByStream.getOrDefault(stream, List.of())) {
                flushPointsByLease
                        .computeIfAbsent(lease, _ -> new HashMap<>())
                        .merge(envelope.source(), response.getAcknowledged().getFlushPoint(), Math::max);
            }
        }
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
