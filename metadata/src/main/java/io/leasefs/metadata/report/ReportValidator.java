package io.leasefs.metadata.report;

import io.leasefs.protocol.wire.ReplicaReport;
import io.leasefs.protocol.wire.ReplicaState;
import io.leasefs.protocol.wire.ReportMessage;
import io.leasefs.protocol.wire.ServerHello;
import org.jspecify.annotations.Nullable;

/** Checks the form of a report message before any part of it is applied or logged. A worker checks a slice. */
final class ReportValidator {
    private static final int MAX_LABEL_LENGTH = 512;

    private ReportValidator() {}

    /** Returns what is wrong with {@code message}, or null. */
    static @Nullable String findViolation(ReportMessage message, boolean isFirstMessage) {
        if (message.hasHello() != isFirstMessage) {
            return "hello must be the first message, and only the first";
        }
        if (message.hasHeartbeat() && !message.hasChanges()) {
            return message.getBodyCase() == ReportMessage.BodyCase.BODY_NOT_SET
                    ? null
                    : "only changes may accompany a heartbeat";
        }
        return switch (message.getBodyCase()) {
            case HELLO -> findHelloViolation(message.getHello());
            case CHANGES -> findChangeViolation(message);
            case BODY_NOT_SET -> "the message has no known body";
            case SLICE, TERM_ACCEPTED, TERM_REJECTED, FENCE_RESULTS, COPY_RESULT, SCAN_RESULT -> null;
        };
    }

    private static @Nullable String findHelloViolation(ServerHello hello) {
        String address = hello.getEndpoint().getAddress();
        if (hello.getEndpoint().getStorageId() == 0 || hello.getName().isEmpty() || address.isEmpty()) {
            return "hello needs a nonzero storage_id, a name and an address";
        }
        if (hello.getName().length() > MAX_LABEL_LENGTH
                || address.length() > MAX_LABEL_LENGTH
                || hello.getFailureDomain().length() > MAX_LABEL_LENGTH) {
            return "name, address and failure_domain are limited to " + MAX_LABEL_LENGTH + " characters";
        }
        return null;
    }

    private static @Nullable String findChangeViolation(ReportMessage message) {
        for (ReplicaReport report : message.getChanges().getReplicasList()) {
            if (report.getChunkIndex() < 0
                    || report.getState() == ReplicaState.REPLICA_STATE_UNSPECIFIED
                    || report.getState() == ReplicaState.UNRECOGNIZED
                    || report.getIsDuplicate()
                    || !report.getDuplicates().getReplicasList().stream()
                            .allMatch(duplicate -> isValidDuplicate(duplicate, report))) {
                return "a replica of file " + report.getFileId() + " has an invalid chunk_index, state or duplicate";
            }
        }
        return null;
    }

    private static boolean isValidDuplicate(ReplicaReport duplicate, ReplicaReport primary) {
        return duplicate.getIsDuplicate()
                && duplicate.getFileId() == primary.getFileId()
                && duplicate.getChunkIndex() == primary.getChunkIndex()
                && (duplicate.getState() == ReplicaState.STALE || duplicate.getState() == ReplicaState.CORRUPT);
    }
}
