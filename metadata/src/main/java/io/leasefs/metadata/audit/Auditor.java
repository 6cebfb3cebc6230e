package io.leasefs.metadata.audit;

import com.google.common.base.Ascii;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.leasefs.metadata.namespace.EditObserver;
import io.leasefs.metadata.namespace.MetadataState;
import io.leasefs.metadata.namespace.TokenTable;
import io.leasefs.metadata.wire.LogEntry;
import io.leasefs.protocol.security.Token;
import io.leasefs.protocol.wire.AdminRequest;
import io.leasefs.protocol.wire.ClaimFeed;
import io.leasefs.protocol.wire.CreateFile;
import io.leasefs.protocol.wire.EditRequest;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Decides what the audit log gets. Every member records an edit when it applies it, so no failover loses one. Commands
 * and refusals are not in the replicated log with their token, and the member that answers them records them.
 */
public final class Auditor {
    /** A refused request is not validated. These limits keep its line within one part of a read of the log. */
    private static final int MAX_REFUSED_STRING_LENGTH = 4096;

    private static final int MAX_REFUSED_ELEMENT_COUNT = 64;

    private final AuditLog auditLog;
    private final LongSupplier wallClock;
    private final Executor loop;

    public Auditor(AuditLog auditLog, LongSupplier wallClock, Executor loop) {
        this.loop = loop;
        this.auditLog = auditLog;
        this.wallClock = wallClock;
    }

    /** Returns the observer for applying {@code entry} to {@code state}. */
    public EditObserver observeEntry(MetadataState state, LogEntry entry) {
        return (editIndex, request, response, replacedPath) -> {
            Failure failure = response.hasFailure() ? response.getFailure() : null;
            EditRequest auditedRequest = replacedPath != null && !request.hasRename()
                    ? EditRequest.newBuilder()
                            .setCreate(CreateFile.newBuilder()
                                    .setPath(replacedPath)
                                    .setOverwrite(true))
                            .build()
                    : request;
            if (failure == null
                    ? replacedPath != null || isAudited(request)
                    : failure.getCode() == ErrorCode.PERMISSION_DENIED) {
                String tokenName = state.getOwnerName(request.getSessionId());
                auditLog.recordEvent(new AuditEvent(
                        entry.getTimeMillis(),
                        state.getAppliedPosition(),
                        editIndex,
                        tokenName,
                        auditedRequest,
                        failure));
            }
        };
    }

    /** Records a request that its token does not permit, if it is an edit or a command. */
    public void recordRefusal(MetadataState state, String tokenName, MetadataRequest request, Failure failure) {
        if (failure.getCode() != ErrorCode.PERMISSION_DENIED) {
            return;
        }
        if (request.hasEdit()) {
            auditLog.recordEvent(new AuditEvent(
                    wallClock.getAsLong(), null, 0, tokenName, truncateFields(request.getEdit()), failure));
        } else if (isAudited(request.getAdmin())) {
            // It is not synced, because any token could then keep the disk busy.
            AdminRequest command = nameRevokedToken(state, (AdminRequest) truncateFields(request.getAdmin()));
            auditLog.recordEvent(new AuditEvent(
                    wallClock.getAsLong(), null, 0, tokenName, command, failure, request.getCommandId(), false));
        }
    }

    private static Message truncateFields(Message message) {
        Message.Builder result = message.newBuilderForType();
        message.getAllFields().forEach((field, value) -> result.setField(field, truncateValue(value)));
        return result.build();
    }

    private static Object truncateValue(Object value) {
        return switch (value) {
            case Message message -> truncateFields(message);
            case List<?> elements ->
                elements.stream()
                        .limit(MAX_REFUSED_ELEMENT_COUNT)
                        .map(Auditor::truncateValue)
                        .toList();
            case String text -> Ascii.truncate(text, MAX_REFUSED_STRING_LENGTH, "...");
            default -> value;
        };
    }

    /**
     * Returns what records the command in {@code request} with its response, and passes that response to {@code callback} once
     * the audit log is synced. Call it before the command runs.
     */
    public Consumer<MetadataResponse> observeCommand(
            MetadataState state, String tokenName, MetadataRequest request, Consumer<MetadataResponse> callback) {
        if (!isAudited(request.getAdmin())) {
            return callback;
        }
        AdminRequest command = nameRevokedToken(state, request.getAdmin());
        return response -> {
            // The caller repeats the command at the leader.
            if (response.getFailure().getCode() == ErrorCode.NOT_LEADER) {
                callback.accept(response);
                return;
            }
            auditLog.recordEvent(new AuditEvent(
                    wallClock.getAsLong(),
                    null,
                    0,
                    tokenName,
                    command,
                    response.hasFailure() ? response.getFailure() : null,
                    request.getCommandId(),
                    response.getIsRepeatedAnswer()));
            // A future would swallow an exception of the callback, which must reach the loop's handler.
            auditLog.flushEvents().thenRun(() -> loop.execute(() -> callback.accept(response)));
        };
    }

    private static boolean isAudited(AdminRequest command) {
        return command.getCommandCase() != AdminRequest.CommandCase.COMMAND_NOT_SET
                && !command.hasReadAudit()
                && command.getReadBackup().getOffset() == 0;
    }

    /** Without a token of that hash, takes the caller's name unless the event would claim that a valid token was revoked. */
    private static AdminRequest nameRevokedToken(MetadataState state, AdminRequest command) {
        if (!command.hasRevokeTokenHash()) {
            return command;
        }
        TokenTable.TokenEntry token = state.getTokens().findToken(command.getRevokeTokenHash());
        String name = "";
        if (token != null) {
            name = token.record().getName();
        } else if (state.getTokens().findTokenByName(command.getRevokedTokenName()) == null) {
            name = Ascii.truncate(Token.redactTokens(command.getRevokedTokenName()), MAX_REFUSED_STRING_LENGTH, "...");
        }
        return command.toBuilder()
                .setRevokeTokenHash(ByteString.copyFromUtf8(name))
                .build();
    }

    private static boolean isAudited(EditRequest request) {
        return switch (request.getOperationCase()) {
            case DELETE,
                    RENAME,
                    RESTORE,
                    EMPTY_TRASH,
                    RECOVER_PATH,
                    SET_RETENTION,
                    SET_QUOTA,
                    SET_HOLD,
                    SET_MODIFICATION_TIME,
                    CHANGE_FEEDS -> true;
            case OBJECT ->
                request.getObject().hasDeleteObject() || request.getObject().hasDeleteDirectory();
            case FEED ->
                request.getFeed().getDismiss() || request.getFeed().getClaim().getMode() == ClaimFeed.Mode.TAKE_OVER;
            case MAKE_DIRECTORY,
                    CREATE,
                    APPEND_PATH,
                    ADD_CHUNKS,
                    SEAL_CHUNKS,
                    CLOSE,
                    ABANDON,
                    FENCE_UPLOAD,
                    RESUME_UPLOAD,
                    DECLARE_UPLOAD_LENGTH,
                    OPERATION_NOT_SET -> false;
        };
    }
}
