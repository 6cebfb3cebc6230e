package io.leasefs.verification.fuzz;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.leasefs.protocol.Packets;
import io.leasefs.protocol.Protocols;
import io.leasefs.testkit.MessageRewriter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Decodes an input as rules of equal length. A rule mutates some of the messages in which one field is set. */
final class MessageRewriteRules implements MessageRewriter {
    private static final int RULE_BYTES = 32;
    private static final int MAX_RULE_COUNT = 8;
    private static final List<FieldDescriptor> FIELDS = Stream.of(
                    Protocols.METADATA, Protocols.REPORT, Protocols.PIPELINE, Protocols.READ)
            .<Message>flatMap(protocol -> Stream.of(protocol.requestPrototype(), protocol.responsePrototype()))
            .flatMap(prototype -> prototype.getDescriptorForType().getFields().stream())
            .toList();

    private final List<Rule> rules = new ArrayList<>();
    private boolean hasMutatedExtent;

    MessageRewriteRules(FuzzInput input) {
        while (input.hasRemaining() && rules.size() < MAX_RULE_COUNT) {
            rules.add(new Rule(new FuzzInput(input.readBytes(RULE_BYTES))));
        }
    }

    @Override
    public List<Delivery> rewriteMessage(Delivery original) {
        List<Delivery> deliveries = List.of(original);
        for (Rule rule : rules) {
            if (rule.matchMessage(original.message()) && !deliveries.isEmpty()) {
                deliveries = rule.applyRule(deliveries.getLast());
            }
        }
        hasMutatedExtent |= deliveries.stream()
                .anyMatch(delivery ->
                        !listPacketOffsets(delivery.payload()).equals(listPacketOffsets(original.payload())));
        return deliveries;
    }

    /** Returns whether a mutation has changed the start offset or the end offset of a packet. */
    boolean hasMutatedExtent() {
        return hasMutatedExtent;
    }

    private static List<Long> listPacketOffsets(byte[] payload) {
        ByteBuf packets = Unpooled.wrappedBuffer(payload);
        return Checksums.listPacketPositions(payload, payload.length).stream()
                .flatMap(position ->
                        Stream.of(Packets.getStartOffset(packets, position), Packets.getEndOffset(packets, position)))
                .toList();
    }

    private static final class Rule {
        private final FieldDescriptor field;
        private final int firstMatchIndex;
        private final int maxMatchCount;
        private final byte[] mutation;
        private int matchIndex = -1;

        Rule(FuzzInput input) {
            field = input.readElement(FIELDS);
            firstMatchIndex = input.readIndex(1 << input.readIndex(7));
            maxMatchCount = input.readChance(2) ? 64 : 1;
            mutation = input.readBytes(RULE_BYTES);
        }

        boolean matchMessage(Message message) {
            return field.getContainingType().equals(message.getDescriptorForType())
                    && (field.isRepeated() ? message.getRepeatedFieldCount(field) > 0 : message.hasField(field))
                    && ++matchIndex >= firstMatchIndex
                    && matchIndex < firstMatchIndex + maxMatchCount;
        }

        List<Delivery> applyRule(Delivery original) {
            var input = new FuzzInput(mutation);
            int order = input.readIndex(8);
            if (matchIndex > firstMatchIndex) {
                // A cluster run is expensive, so each further match gets another mutation.
                var derivedMutation = new byte[RULE_BYTES];
                new SplittableRandom(31L * Arrays.hashCode(mutation) + matchIndex).nextBytes(derivedMutation);
                input = new FuzzInput(derivedMutation);
            }
            Delivery mutant = mutateDelivery(original, input);
            return switch (order) {
                case 4 -> List.of(original, mutant);
                case 5 -> List.of(mutant, original);
                case 6 -> List.of(original, original);
                case 7 -> List.of();
                default -> List.of(mutant);
            };
        }

        private static Delivery mutateDelivery(Delivery original, FuzzInput input) {
            if (original.payload().length > 0 && input.readChance(2)) {
                byte[] payload = original.payload().clone();
                Checksums.mutatePacket(payload, payload.length, input);
                return new Delivery(original.message(), payload);
            }
            Message message = MessageMutator.mutateMessage(original.message(), input);
            return message.getSerializedSize() > Protocols.MAX_MESSAGE_BYTES
                    ? original
                    : new Delivery(message, original.payload());
        }
    }
}
