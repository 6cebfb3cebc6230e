package io.leasefs.verification.simulation;

import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import io.leasefs.protocol.runtime.Protocol;
import java.util.function.Predicate;

/** A message in transit, as observers and rules of a {@link SimulatedNetwork} see it. */
public record Envelope(
        Protocol<?, ?> protocol, SimulatedHost source, SimulatedHost destination, Message message, int payloadLength) {

    /** Returns a predicate for the messages of class {@code type} that satisfy {@code condition}. */
    public static <M extends Message> Predicate<Envelope> matchMessage(Class<M> type, Predicate<M> condition) {
        return envelope -> type.isInstance(envelope.message) && condition.test(type.cast(envelope.message));
    }

    @Override
    public String toString() {
        return "%s -> %s %s {%s}%s"
                .formatted(
                        source,
                        destination,
                        protocol.name(),
                        TextFormat.printer().emittingSingleLine(true).printToString(message),
                        payloadLength == 0 ? "" : " + " + payloadLength + " bytes");
    }
}
