package io.leasefs.simulator.scenario;

import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.wire.EditRequest;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.PipelineRequest;
import io.leasefs.protocol.wire.PipelineResponse;
import io.leasefs.protocol.wire.ReplicaReport;
import io.leasefs.protocol.wire.ReportCommand;
import io.leasefs.protocol.wire.ReportMessage;
import io.leasefs.testkit.Envelope;
import io.leasefs.testkit.SimulatedNode;
import java.util.function.Predicate;

/** Predicates for the messages that scenarios hold, drop, corrupt and count. */
final class Messages {
    static final Predicate<Envelope> APPEND = Envelope.matchMessage(PipelineRequest.class, PipelineRequest::hasAppend);
    static final Predicate<Envelope> ACKNOWLEDGEMENT =
            Envelope.matchMessage(PipelineResponse.class, PipelineResponse::hasAcknowledged);
    static final Predicate<Envelope> STREAM_FAILURE =
            Envelope.matchMessage(PipelineResponse.class, PipelineResponse::hasFailure);
    static final Predicate<Envelope> EDIT_RESULT =
            Envelope.matchMessage(MetadataResponse.class, MetadataResponse::hasEditResult);

    static final Predicate<Envelope> REPORT = matchReport(_ -> true);
    static final Predicate<Envelope> HELLO = matchReport(ReportMessage::hasHello);
    static final Predicate<Envelope> SLICE = matchReport(ReportMessage::hasSlice);
    static final Predicate<Envelope> SCAN = matchCommand(command -> command.getScansCount() > 0);
    static final Predicate<Envelope> SCAN_RESULT = matchReport(ReportMessage::hasScanResult);
    static final Predicate<Envelope> FENCE_RESULT = matchReport(ReportMessage::hasFenceResults);

    static final Predicate<Envelope> FENCE = matchCommand(command -> command.getFencesCount() > 0);
    static final Predicate<Envelope> SEAL = matchCommand(command -> command.getSealsCount() > 0);
    static final Predicate<Envelope> DELETE = matchCommand(command -> command.getDeletesCount() > 0);
    static final Predicate<Envelope> COPY = matchCommand(command -> command.getCopiesCount() > 0);

    private Messages() {}

    static Predicate<Envelope> matchSource(SimulatedNode node) {
        return envelope -> envelope.source().equals(node.getHost());
    }

    static Predicate<Envelope> matchDestination(SimulatedNode node) {
        return envelope -> envelope.destination().equals(node.getHost());
    }

    static Predicate<Envelope> matchEdit(Predicate<EditRequest> condition) {
        return Envelope.matchMessage(
                MetadataRequest.class, request -> request.hasEdit() && condition.test(request.getEdit()));
    }

    static Predicate<Envelope> matchReport(Predicate<ReportMessage> condition) {
        return Envelope.matchMessage(ReportMessage.class, condition);
    }

    static Predicate<Envelope> matchCommand(Predicate<ReportCommand> condition) {
        return Envelope.matchMessage(ReportCommand.class, condition);
    }

    /** Matches a report of changes in which a replica of {@code chunkId} satisfies {@code condition}. */
    static Predicate<Envelope> matchReplica(ChunkId chunkId, Predicate<ReplicaReport> condition) {
        return matchReport(report -> report.getChanges().getReplicasList().stream()
                .anyMatch(replica -> chunkId.equals(new ChunkId(replica.getFileId(), replica.getChunkIndex()))
                        && condition.test(replica)));
    }

    static Predicate<Envelope> matchDelete(ChunkId chunkId) {
        return matchCommand(command -> command.getDeletesList().stream()
                .anyMatch(delete -> chunkId.equals(new ChunkId(delete.getFileId(), delete.getChunkIndex()))));
    }
}
