package io.leasefs.simulator;

import static io.leasefs.testkit.Envelope.matchMessage;

import io.leasefs.protocol.Packets;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.PipelineRequest;
import io.leasefs.protocol.wire.PipelineResponse;
import io.leasefs.protocol.wire.ReadRequest;
import io.leasefs.protocol.wire.ReportCommand;
import io.leasefs.protocol.wire.ReportMessage;
import io.leasefs.testkit.Envelope;

/** The messages at which a fault is most likely to expose a mistake, and which a fault at a random time rarely hits. */
enum FaultTrigger {
    CREATE_REPLICA,
    REPLICA_CREATED,
    APPEND,
    EMPTY_FLUSH,
    ACKNOWLEDGEMENT,
    PIPELINE_FAILURE,
    REPLICA_VIEW,
    READ,
    ADD_CHUNK,
    SEAL_OR_CLOSE,
    EDIT_RESULT,
    CHUNK_LIST,
    FENCE,
    FENCE_RESULT,
    SEAL_REPLICA,
    COPY_OR_DELETE,
    TERM_ACCEPTED;

    boolean matchesMessage(Envelope envelope) {
        var predicate = switch (this) {
            case CREATE_REPLICA -> matchMessage(PipelineRequest.class, PipelineRequest::hasCreate);
            case REPLICA_CREATED -> matchMessage(PipelineResponse.class, PipelineResponse::hasCreated);
            case APPEND -> matchMessage(PipelineRequest.class, PipelineRequest::hasAppend);
            case EMPTY_FLUSH ->
                matchMessage(PipelineRequest.class, _ -> envelope.payloadLength() == Packets.HEADER_BYTES);
            case ACKNOWLEDGEMENT -> matchMessage(PipelineResponse.class, PipelineResponse::hasAcknowledged);
            case PIPELINE_FAILURE -> matchMessage(PipelineResponse.class, PipelineResponse::hasFailure);
            case REPLICA_VIEW -> matchMessage(PipelineResponse.class, PipelineResponse::hasReplicaView);
            case READ -> matchMessage(ReadRequest.class, _ -> true);
            case ADD_CHUNK ->
                matchMessage(MetadataRequest.class, request -> request.getEdit().hasAddChunks());
            case SEAL_OR_CLOSE ->
                matchMessage(
                        MetadataRequest.class,
                        request -> request.getEdit().hasSealChunks()
                                || request.getEdit().hasClose());
            case EDIT_RESULT -> matchMessage(MetadataResponse.class, MetadataResponse::hasEditResult);
            case CHUNK_LIST -> matchMessage(MetadataResponse.class, MetadataResponse::hasChunkList);
            case FENCE -> matchMessage(ReportCommand.class, command -> command.getFencesCount() > 0);
            case FENCE_RESULT -> matchMessage(ReportMessage.class, ReportMessage::hasFenceResults);
            case SEAL_REPLICA -> matchMessage(ReportCommand.class, command -> command.getSealsCount() > 0);
            case COPY_OR_DELETE ->
                matchMessage(ReportCommand.class, command -> command.getCopiesCount() + command.getDeletesCount() > 0);
            case TERM_ACCEPTED -> matchMessage(ReportMessage.class, ReportMessage::hasTermAccepted);
        };
        return predicate.test(envelope);
    }
}
