package io.leasefs.metadata.audit;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.base.Ascii;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.leasefs.protocol.security.Token;
import io.leasefs.protocol.wire.EditRequest;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.LogPosition;
import java.io.IOException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One line of the audit log.
 *
 * @param position the log entry of an edit that every member records, or null for an event of this member alone
 * @param editIndex the edit's index in that entry
 * @param request an {@code EditRequest} or an {@code AdminRequest}, whose one operation is recorded
 * @param failure null for a success
 * @param commandId equal in all attempts of an administrative command, or 0
 * @param isDuplicate whether the leader only repeated its answer to an earlier attempt
 */
public record AuditEvent(
        long timeMillis,
        @Nullable LogPosition position,
        int editIndex,
        String tokenName,
        Message request,
        @Nullable Failure failure,
        long commandId,
        boolean isDuplicate) {
    private static final DateTimeFormatter TIME_FORMAT = DateTimeFormatter.ofPattern(
                    "uuuu-MM-dd'T'HH:mm:ss.SSSX", Locale.ROOT)
            .withZone(ZoneOffset.UTC);

    /** Keeps the line of a token with 64 long prefixes within one part of a read. */
    private static final int MAX_ELEMENT_LENGTH = 512;

    public AuditEvent(
            long timeMillis,
            @Nullable LogPosition position,
            int editIndex,
            String tokenName,
            Message request,
            @Nullable Failure failure) {
        this(timeMillis, position, editIndex, tokenName, request, failure, 0, false);
    }

    /** Returns {@code ok}, the error code, or {@code duplicate} for an attempt that had no effect of its own. */
    public String describeResult() {
        if (isDuplicate) {
            return "duplicate";
        }
        return failure == null ? "ok" : Ascii.toLowerCase(failure.getCode().name());
    }

    /** Returns whether only an administrator could have caused this event. */
    boolean isAdministrative() {
        return (failure == null || failure.getCode() != ErrorCode.PERMISSION_DENIED)
                && !(request instanceof EditRequest edit
                        && !edit.hasSetHold()
                        && !edit.hasSetRetention()
                        && !edit.hasSetQuota()
                        && !edit.hasChangeFeeds());
    }

    /** Every member writes the same bytes for an edit, so equal lines are one event. */
    void writeLine(JsonGenerator json) throws IOException {
        FieldDescriptor operation = request.getOneofFieldDescriptor(
                request.getDescriptorForType().getOneofs().getFirst());
        json.writeStartObject();
        json.writeStringField("time", TIME_FORMAT.format(Instant.ofEpochMilli(timeMillis)));
        json.writeStringField("token", tokenName);
        json.writeStringField("operation", operation.getName());
        json.writeFieldName("arguments");
        writeValue(json, request.getField(operation));
        json.writeStringField("result", describeResult());
        if (commandId != 0) {
            json.writeStringField("command_id", HexFormat.of().toHexDigits(commandId));
        }
        if (position != null) {
            json.writeStringField("position", position.getGeneration() + "." + position.getIndex() + "." + editIndex);
        }
        json.writeEndObject();
        json.writeRaw('\n');
    }

    private static void writeValue(JsonGenerator json, Object value) throws IOException {
        switch (value) {
            case Message message -> {
                json.writeStartObject();
                for (Map.Entry<FieldDescriptor, Object> field :
                        message.getAllFields().entrySet()) {
                    if (!(field.getValue() instanceof ByteString)) {
                        json.writeFieldName(field.getKey().getName());
                        writeValue(json, field.getValue());
                    }
                }
                json.writeEndObject();
            }
            case List<?> elements -> {
                json.writeStartArray();
                for (Object element : elements) {
                    writeValue(
                            json,
                            element instanceof String text ? Ascii.truncate(text, MAX_ELEMENT_LENGTH, "...") : element);
                }
                json.writeEndArray();
            }
            // For a revocation, Auditor has replaced the token's hash by its name.
            case ByteString tokenName -> json.writeString(tokenName.toStringUtf8());
            case EnumValueDescriptor constant -> json.writeString(Ascii.toLowerCase(constant.getName()));
            case String text -> json.writeString(Token.redactTokens(text));
            default -> json.writeObject(value);
        }
    }
}
