package io.leasefs.testkit;

import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import io.leasefs.protocol.runtime.Protocol;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.PipelineRequest;
import io.leasefs.protocol.wire.PipelineResponse;
import io.leasefs.protocol.wire.ReportCommand;
import io.leasefs.protocol.wire.ReportMessage;
import java.util.function.Predicate;

/** A message in transit, as observers and rules of a {@link SimulatedNetwork} see it. */
public record Envelope(
        Protocol<?, ?> protocol,
        long connectionId,
        SimulatedHost source,
        SimulatedHost destination,
        Message message,
        int payloadLength) {

    /** Identifies a pipeline stream, in both directions. */
    public record StreamKey(long connectionId, long streamId) {}

    /** Returns a predicate for the messages of class {@code type} that satisfy {@code condition}. */
    public static <M extends Message> Predicate<Envelope> matchMessage(Class<M> type, Predicate<M> condition) {
        return envelope -> type.isInstance(envelope.message) && condition.test(type.cast(envelope.message));
    }

    public StreamKey getStreamKey(long streamId) {
        return new StreamKey(connectionId, streamId);
    }

    /** Returns whether the message is only a heartbeat or the answer to one. */
    boolean isHeartbeat() {
        return switch (message) {
            case PipelineRequest request -> request.hasHeartbeat();
            case PipelineResponse response -> response.hasHeartbeat();
            case MetadataRequest request -> request.hasPing();
            case MetadataResponse response -> response.getBodyCase() == MetadataResponse.BodyCase.BODY_NOT_SET;
            case ReportMessage report -> report.hasHeartbeat() && !report.hasChanges();
            case ReportCommand command ->
                command.toBuilder()
                                .clearTerm()
                                .clearPosition()
                                .clearIsDeferred()
                                .build()
                                .getSerializedSize()
                        == 0;
            default -> false;
        };
    }

    public static String formatMessage(Message message) {
        return "{"
                + TextFormat.printer()
                        .emittingSingleLine(true)
                        .printToString(message)
                        .strip() + "}";
    }

    @Override
    public String toString() {
        return "%s -> %s %s %s%s"
                .formatted(
                        source,
                        destination,
                        protocol.name(),
                        formatMessage(message),
                        payloadLength == 0 ? "" : " + " + payloadLength + " bytes");
    }
}
