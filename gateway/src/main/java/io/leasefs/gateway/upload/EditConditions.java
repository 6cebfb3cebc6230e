package io.leasefs.gateway.upload;

import io.leasefs.client.FileStatus;
import io.leasefs.client.InodeClient;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.client.read.PathTimes;
import io.leasefs.http.FileVersion;
import io.leasefs.http.HttpExchange;
import io.leasefs.http.HttpStatusException;
import io.leasefs.http.ModificationDate;
import io.leasefs.http.RequestConditions;
import io.leasefs.http.Validators;
import io.leasefs.protocol.error.AlreadyExistsException;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.error.NotFoundException;
import io.leasefs.protocol.error.PermissionDeniedException;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Precondition;
import java.io.IOException;
import org.eclipse.jetty.http.HttpStatus;
import org.jspecify.annotations.Nullable;

/**
 * Makes the HTTP preconditions of an edit atomic with it: they are evaluated on a status, and the edit carries a {@link
 * Precondition} that the leader checks, so that it applies only while that status holds.
 */
public final class EditConditions {
    private EditConditions() {}

    public static void deletePath(HttpExchange exchange, LeaseFsClient client, String path) throws IOException {
        var conditions = new RequestConditions(exchange);
        if (!conditions.hasEditConditions()) {
            client.deletePath(path, false);
            return;
        }
        while (true) {
            try {
                client.getUploadClient().deletePath(path, evaluatePath(conditions, client, path));
                return;
            } catch (LeaseFsException error) {
                // The path changed after its status was read. The HTTP conditions may hold for its new status too, so
                // they are evaluated again.
                if (error.getCode() != ErrorCode.PRECONDITION_FAILED) {
                    throw error;
                }
            }
        }
    }

    /** Evaluates the conditions of an upload, and returns null if they hold for a path that does not exist. */
    public static @Nullable Precondition evaluateUpload(HttpExchange exchange, LeaseFsClient client, String path)
            throws IOException {
        var conditions = new RequestConditions(exchange);
        try {
            Precondition precondition = evaluatePath(conditions, client, path);
            return conditions.requiresOnlyExistence()
                    ? Precondition.newBuilder().setAcceptsAnyInode(true).build()
                    : precondition;
        } catch (NotFoundException _) {
            conditions.checkEdit(null);
            return null;
        }
    }

    /** Returns the error for an upload whose path was taken after {@link #evaluateUpload}. */
    static IOException explainConflict(HttpExchange exchange, AlreadyExistsException error) {
        return exchange.getHeaderList("If-None-Match").equals("*")
                ? new HttpStatusException(
                        HttpStatus.PRECONDITION_FAILED_412, error.getFailure().getMessage())
                : error;
    }

    /**
     * If the token does not cover {@code path}, the result holds for no file. The leader then refuses the edit itself, and
     * records that in its audit log.
     */
    private static Precondition evaluatePath(RequestConditions conditions, LeaseFsClient client, String path)
            throws IOException {
        try {
            return evaluateConditions(conditions, client, client.getStatus(path));
        } catch (PermissionDeniedException _) {
            return Precondition.getDefaultInstance();
        }
    }

    private static Validators readValidators(RequestConditions conditions, LeaseFsClient client, FileStatus status)
            throws IOException {
        PathTimes times = conditions.hasDateCondition()
                ? new InodeClient(client).readPathTimes(status.path(), status.inodeId())
                : PathTimes.UNKNOWN;
        return Validators.forFile(
                new FileVersion(status.inodeId(), status.writerEpoch(), status.length()),
                ModificationDate.fromTimes(
                        status.path(),
                        status.isOpen(),
                        status.modificationTimeMillis(),
                        times.changeTimeMillis(),
                        times.leaderTimeMillis(),
                        conditions.exchange().getClocks().wallClock().instant()));
    }

    private static Precondition evaluateConditions(
            RequestConditions conditions, LeaseFsClient client, FileStatus status) throws IOException {
        Validators validators = status.isDirectory() ? Validators.NONE : readValidators(conditions, client, status);
        conditions.checkEdit(validators);
        // A flush changes the entity tag of an open file without involving the leader, so the leader cannot check that
        // tag.
        if (status.isOpen() && conditions.requiresEntityTag(validators.entityTag())) {
            throw new HttpStatusException(
                    HttpStatus.CONFLICT_409,
                    status.path() + " is open for writing, so its ETag can change at any time; use \"If-Match: *\"");
        }
        Precondition.Builder precondition = Precondition.newBuilder().setInodeId(status.inodeId());
        if (!status.isDirectory() && !status.isOpen()) {
            precondition.setLength(status.length()).setModificationTimeMillis(status.modificationTimeMillis());
            if (conditions.requiresEntityTag(validators.entityTag())) {
                precondition.setEpoch(status.writerEpoch());
            }
        }
        return precondition.build();
    }
}
