package io.leasefs.verification.fuzz;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Mutates any protobuf message through its descriptor, so the result always parses. */
public final class MessageMutator {
    private static final List<String> STRINGS = List.of(
            "",
            "/",
            "/a",
            "/a/closed",
            "/a/open",
            "/a/..",
            "a\0",
            "%s%n%d",
            "chunk-1",
            "chunk-1:7000",
            "chunk-2:7000",
            "metadata-1:7000",
            "/x".repeat(2048),
            "/" + "\u00e9".repeat(128),
            "x".repeat(1 << 20));
    private static final int MAX_REPEATED_BYTES = 1 << 20;

    private MessageMutator() {}

    /** Changes one to four fields at any depth. */
    @SuppressWarnings("unchecked")
    public static <M extends Message> M mutateMessage(M message, FuzzInput input) {
        Message result = message;
        for (int count = input.readChance(2) ? input.readIndex(4) : 0; count >= 0; count--) {
            result = mutateField(result, input);
        }
        return (M) result;
    }

    private static Message mutateField(Message message, FuzzInput input) {
        List<FieldDescriptor> fields = List.copyOf(message.getAllFields().keySet());
        if (fields.isEmpty() || input.readChance(4)) {
            fields = message.getDescriptorForType().getFields();
        }
        if (fields.isEmpty()) {
            return message;
        }
        FieldDescriptor field = input.readElement(fields);
        Message.Builder builder = message.toBuilder();
        if (input.readChance(16) && !field.isRequired()) {
            return builder.clearField(field).buildPartial();
        }
        Object value = message.getField(field);
        return builder.setField(
                        field,
                        value instanceof List<?> list
                                ? mutateList(builder, field, list, input)
                                : mutateValue(value, input))
                .buildPartial();
    }

    private static List<Object> mutateList(
            Message.Builder owner, FieldDescriptor field, List<?> list, FuzzInput input) {
        List<Object> elements = new ArrayList<>(list);
        if (elements.isEmpty()) {
            return List.of(mutateValue(createDefaultElement(owner, field), input));
        }
        int index = input.readIndex(elements.size());
        Object element = elements.get(index);
        switch (input.readIndex(8)) {
            case 4 -> elements.remove(index);
            case 5 -> Collections.swap(elements, index, input.readIndex(elements.size()));
            case 6 -> elements.add(mutateValue(element, input));
            case 7 -> {
                int maxCopyCount = MAX_REPEATED_BYTES / (1 + estimateSize(element));
                elements.addAll(Collections.nCopies(Math.min(1 << input.readIndex(10), maxCopyCount), element));
            }
            default -> elements.set(index, mutateValue(element, input));
        }
        return elements;
    }

    private static int estimateSize(Object value) {
        return value instanceof Message message
                ? message.getSerializedSize()
                : value.toString().length();
    }

    private static Object createDefaultElement(Message.Builder owner, FieldDescriptor field) {
        return switch (field.getJavaType()) {
            case MESSAGE -> owner.newBuilderForField(field).buildPartial();
            case STRING -> "";
            case INT -> (Object) 0;
            case LONG -> (Object) 0L;
            case BYTE_STRING -> ByteString.EMPTY;
            default -> throw new IllegalArgumentException("unsupported repeated field " + field.getFullName());
        };
    }

    private static Object mutateValue(Object value, FuzzInput input) {
        return switch (value) {
            case Message message -> mutateField(message, input);
            case Long number -> (Object) input.mutateNumber(number);
            case Integer number -> (Object) (int) input.mutateNumber(number);
            case Boolean flag -> !flag;
            case String _ ->
                input.readChance(4)
                        ? new String(input.readBytes(6), StandardCharsets.UTF_8)
                        : input.readElement(STRINGS);
            case ByteString _ -> ByteString.copyFrom(input.readBytes(input.readIndex(8)));
            case EnumValueDescriptor constant ->
                constant.getType().isClosed()
                        ? input.readElement(constant.getType().getValues())
                        : constant.getType()
                                .findValueByNumberCreatingIfUnknown(input.readIndex(
                                        constant.getType().getValues().size() + 1));
            default -> throw new IllegalArgumentException("unsupported field type " + value.getClass());
        };
    }
}
