package io.leasefs.verification.formats;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import io.leasefs.chunkserver.wire.JournalState;
import io.leasefs.chunkserver.wire.SealRecord;
import io.leasefs.metadata.wire.ImageBlock;
import io.leasefs.metadata.wire.LogEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Pins the number and type of each protobuf field that reaches a disk, also of those that no stored sample sets. */
class StoredSchemaTest {
    @Test
    void keepsEveryStoredField() throws IOException {
        var lines = new LinkedHashSet<String>();
        describeMessage(LogEntry.getDescriptor(), lines);
        describeMessage(ImageBlock.getDescriptor(), lines);
        SealRecord.getDescriptor().getFile().getMessageTypes().forEach(message -> describeMessage(message, lines));
        JournalState.getDescriptor().getFile().getMessageTypes().forEach(message -> describeMessage(message, lines));
        Files.write(Path.of("target/stored-fields.txt"), lines);

        assertThat(lines)
                .as("stored fields: add a new one to the list, and never change or remove a released one")
                .containsExactlyInAnyOrderElementsOf(
                        Files.readAllLines(Path.of("src/test/resources/stored-fields.txt")));
    }

    private static void describeMessage(Descriptor message, Set<String> lines) {
        for (FieldDescriptor field : message.getFields()) {
            String typeName = switch (field.getType()) {
                case MESSAGE -> field.getMessageType().getName();
                case ENUM -> {
                    for (EnumValueDescriptor value : field.getEnumType().getValues()) {
                        lines.add(
                                "%s.%s = %d".formatted(value.getType().getName(), value.getName(), value.getNumber()));
                    }
                    yield field.getEnumType().getName();
                }
                default -> field.getType().name();
            };
            boolean isNew = lines.add("%s.%s = %d: %s%s"
                    .formatted(
                            message.getName(),
                            field.getName(),
                            field.getNumber(),
                            field.isRepeated() ? "repeated " : "",
                            typeName));
            if (isNew && field.getType() == FieldDescriptor.Type.MESSAGE) {
                describeMessage(field.getMessageType(), lines);
            }
        }
    }
}
