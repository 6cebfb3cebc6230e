package io.leasefs.metadata.namespace;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.leasefs.metadata.wire.Edit;
import io.leasefs.metadata.wire.ImageHeader;
import java.util.List;

/**
 * The versions of a log entry. A member stops at an entry of a version above its own, and ignores the fields that it
 * does not know. So a leader writes the lowest version among the members, without the fields of later ones.
 */
public final class LogFormat {
    /** Release 0.1.0. Its stored messages have only field numbers below 100. */
    public static final int VERSION_3 = 3;

    /** Release 0.2.0. Its stored messages have only field numbers below 500. */
    public static final int VERSION_4 = 4;

    /** Release 0.3.0. Its stored messages have only field numbers below 800. */
    public static final int VERSION_7 = 7;

    /** Release 0.4.0. Its stored messages have only field numbers below 2,000. */
    public static final int VERSION_8 = 8;

    public static final int VERSION_9 = 9;
    public static final int CURRENT_VERSION = VERSION_9;

    /** A rolling upgrade starts from release 0.3.0 or later. Earlier versions are only replayed. */
    public static final int OLDEST_WRITTEN_VERSION = VERSION_7;

    /** Every version that a release has written. */
    public static final ImmutableList<Integer> READABLE_VERSIONS =
            ImmutableList.of(VERSION_3, VERSION_4, VERSION_7, VERSION_8, VERSION_9);

    private LogFormat() {}

    /** Returns whether an entry of {@code version} can hold every field of {@code edit}. */
    public static boolean isSupported(Edit edit, int version) {
        return version == CURRENT_VERSION || convertToVersion(edit, version).equals(edit);
    }

    /** Returns {@code edit} as a member of {@code version} reads it. */
    static Edit convertToVersion(Edit edit, int version) {
        return switch (version) {
            case VERSION_3 -> (Edit) removeFields(edit, 100);
            case VERSION_4 -> (Edit) removeFields(edit, 500);
            case VERSION_7 -> (Edit) removeFields(edit, 800);
            case VERSION_8 -> (Edit) removeFields(edit, 2000);
            default -> edit;
        };
    }

    private static Message removeFields(Message message, int firstFieldNumber) {
        Message.Builder result = message.toBuilder();
        message.getAllFields().forEach((field, value) -> {
            if (field.getNumber() >= firstFieldNumber) {
                result.clearField(field);
            } else if (value instanceof Message child) {
                result.setField(field, removeFields(child, firstFieldNumber));
            } else if (field.getType() == FieldDescriptor.Type.MESSAGE && !field.isMapField()) {
                List<?> children = (List<?>) value;
                result.setField(
                        field, Lists.transform(children, child -> removeFields((Message) child, firstFieldNumber)));
            }
        });
        return result.build();
    }

    /** Returns the highest version among the entries that an image covers. */
    public static int getVersion(ImageHeader header) {
        return Math.max(header.getLogFormatVersion(), header.getIsLogFormatCurrent() ? VERSION_4 : VERSION_3);
    }

    /** Stores {@code version} in those fields of {@code header} that a member of that version knows. */
    static ImageHeader.Builder setVersion(ImageHeader.Builder header, int version) {
        return header.setIsLogFormatCurrent(version >= VERSION_4)
                .setLogFormatVersion(version >= VERSION_7 ? version : 0);
    }
}
