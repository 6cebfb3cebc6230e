package io.leasefs.metadata.namespace;

import com.google.common.collect.Lists;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.leasefs.metadata.wire.Edit;
import java.util.List;

/**
 * The versions of a log entry. A member that knows only {@link #PREVIOUS_VERSION} stops at an entry of {@link
 * #CURRENT_VERSION}, and ignores the fields that it does not know. So a leader writes the previous version, without
 * such fields, until every member is upgraded.
 */
public final class LogFormat {
    public static final int PREVIOUS_VERSION = 3;
    public static final int CURRENT_VERSION = 4;

    /** In every stored message, the fields from this number on need {@link #CURRENT_VERSION}. */
    public static final int FIRST_CURRENT_FIELD_NUMBER = 100;

    private LogFormat() {}

    public static boolean needsCurrentVersion(Edit edit) {
        return !removeCurrentFields(edit).equals(edit);
    }

    /** Returns {@code edit} as a member of {@link #PREVIOUS_VERSION} reads it. */
    static Edit convertToPreviousVersion(Edit edit) {
        return (Edit) removeCurrentFields(edit);
    }

    private static Message removeCurrentFields(Message message) {
        Message.Builder result = message.toBuilder();
        message.getAllFields().forEach((field, value) -> {
            if (field.getNumber() >= FIRST_CURRENT_FIELD_NUMBER) {
                result.clearField(field);
            } else if (value instanceof Message child) {
                result.setField(field, removeCurrentFields(child));
            } else if (field.getType() == FieldDescriptor.Type.MESSAGE && !field.isMapField()) {
                List<?> children = (List<?>) value;
                result.setField(field, Lists.transform(children, child -> removeCurrentFields((Message) child)));
            }
        });
        return result.build();
    }
}
