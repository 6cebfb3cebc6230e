package io.leasefs.verification.blackbox.checker;

import static io.leasefs.verification.blackbox.history.OperationType.CLOSE;
import static io.leasefs.verification.blackbox.history.OperationType.FINAL_READ;
import static io.leasefs.verification.blackbox.history.OperationType.FLUSH;

import io.leasefs.verification.blackbox.checker.Violation.Kind;
import io.leasefs.verification.blackbox.history.Operation;
import io.leasefs.verification.blackbox.history.OperationType;
import io.leasefs.verification.blackbox.history.Response;
import io.leasefs.verification.blackbox.history.Response.EndMark;
import io.leasefs.verification.blackbox.history.Response.Entry;
import io.leasefs.verification.blackbox.history.Response.Outcome;
import io.leasefs.verification.blackbox.history.Response.Segment;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** A change of one response that turns a correct history into one that breaks a promise. It tests the checker. */
public enum Corruption {
    /** The final content lacks the last byte of an acknowledged flush. */
    LOST_BYTE(Kind.ACKNOWLEDGED_BYTES_LOST),
    /** A length is below an earlier acknowledged flush. */
    STALE_LENGTH(Kind.LENGTH_NOT_LINEARIZABLE),
    /** A length is one byte short of a flush point. */
    TORN_LENGTH(Kind.LENGTH_NOT_FLUSH_POINT),
    /** A read has the bytes of another writer. */
    OTHER_BYTES(Kind.PREFIX_MISMATCH),
    /** A flush that a lease recovery has cut off is acknowledged. */
    FENCED_FLUSH(Kind.MULTIPLE_WRITERS),
    /** The final status lacks an {@code end_unproven} that a client has seen. */
    CLEARED_END_MARK(Kind.WRONG_END_MARK),
    /** A file that was never recovered has {@code end_unproven}. */
    FALSE_END_MARK(Kind.WRONG_END_MARK),
    /** No file has the last byte of an acknowledged flush after a restore. */
    UNSALVAGED_BYTE(Kind.ACKNOWLEDGED_BYTES_LOST),
    /** A restored or salvaged file ends one byte before a flush point. */
    TORN_RESTORED_FILE(Kind.LENGTH_NOT_FLUSH_POINT),
    /** A read fails while a zone is unavailable. */
    FAILED_OUTAGE_READ(Kind.UNREADABLE_DURING_OUTAGE),
    /** A closed file reads as empty while a zone is unavailable. */
    EMPTY_OUTAGE_READ(Kind.UNREADABLE_DURING_OUTAGE),
    /** A file never returns to three replicas. */
    UNREPAIRED_FILE(Kind.NOT_RECOVERED),
    /** A listing has an entry that nobody created. */
    PHANTOM_ENTRY(Kind.NAMESPACE_NOT_LINEARIZABLE),
    /** A write of an object is refused, although a later read has its version. */
    REFUSED_OBJECT(Kind.OBJECT_NOT_LINEARIZABLE),
    /** A write of an object is acknowledged, and has no event. */
    SKIPPED_EVENT(Kind.WRONG_EVENTS);

    private final Kind expectedKind;

    Corruption(Kind expectedKind) {
        this.expectedKind = expectedKind;
    }

    /**
     * Corrupts {@code scopeHistory}, the operations of one scope and any backup, with respect to its {@code operation}. Returns whether the
     * checker reports the expected violation, or nothing if the corruption does not apply to that operation.
     */
    public Optional<Boolean> checkDetection(Operation operation, List<Operation> scopeHistory) {
        return createReplacement(operation, scopeHistory).map(replacement -> {
            List<Operation> corruptedHistory = scopeHistory.stream()
                    .map(other -> other.id() == replacement.id() ? replacement : other)
                    .toList();
            return HistoryChecker.findViolations(corruptedHistory, 0).stream()
                    .anyMatch(violation -> violation.kind() == expectedKind);
        });
    }

    private Optional<Operation> createReplacement(Operation operation, List<Operation> scopeHistory) {
        Response response = operation.response();
        long offset = operation.request().offset();
        boolean isOk = operation.hasOutcome(Outcome.OK);
        boolean hasLength = isOk
                && response.length() > 0
                && !operation.hasType(OperationType.FOLLOW)
                && !operation.hasType(OperationType.OUTAGE_READ)
                && !operation.request().type().isReadAfterRestore();
        Optional<Operation> finalRead = scopeHistory.stream()
                .filter(other -> other.hasType(FINAL_READ) && other.hasOutcome(Outcome.OK))
                .findFirst();
        return switch (this) {
            case LOST_BYTE ->
                finalRead
                        .filter(read -> isAcknowledgedFlush(operation) && holdsLastByte(read, operation))
                        .map(read -> replaceResponse(read, truncateContent(read.response(), offset - 1)));
            case STALE_LENGTH ->
                scopeHistory.stream()
                        .filter(flush -> hasLength && isAcknowledgedFlush(flush) && flush.precedes(operation))
                        .findFirst()
                        .map(_ -> replaceResponse(operation, Response.OK));
            case TORN_LENGTH ->
                finalRead
                        .filter(_ -> hasLength)
                        .map(_ -> replaceResponse(operation, Response.ofLength(response.length() - 1, false)));
            case OTHER_BYTES ->
                finalRead
                        .filter(_ -> !response.segments().isEmpty() && !operation.hasType(FINAL_READ))
                        .map(_ -> replaceResponse(
                                operation, Response.ofSegments(List.of(new Segment(-1, 0, response.length())))));
            case FENCED_FLUSH ->
                finalRead
                        .filter(read -> operation.hasType(FLUSH)
                                && response.isRejectedWith("LEASE_LOST")
                                && offset > read.response().length())
                        .map(_ -> replaceResponse(operation, Response.OK));
            case CLEARED_END_MARK ->
                finalRead
                        .filter(read -> response.endMark() == EndMark.UNPROVEN && operation.precedes(read))
                        .map(read -> replaceResponse(read, read.response().withEndUnproven(false)));
            case FALSE_END_MARK ->
                Optional.of(operation)
                        .filter(_ -> response.endMark() == EndMark.PROVEN
                                && !operation.hasType(OperationType.RESTORED_READ)
                                && isEveryLeaseClosed(scopeHistory))
                        .map(_ -> replaceResponse(operation, response.withEndUnproven(true)));
            case UNSALVAGED_BYTE -> {
                List<Operation> holders = scopeHistory.stream()
                        .filter(read -> read.request().type().isReadAfterRestore() && holdsLastByte(read, operation))
                        .toList();
                yield isAcknowledgedFlush(operation) && holders.size() == 1
                        ? Optional.of(replaceResponse(
                                holders.getFirst(),
                                truncateContent(holders.getFirst().response(), offset - 1)))
                        : Optional.empty();
            }
            case TORN_RESTORED_FILE ->
                Optional.of(operation)
                        .filter(_ -> operation.request().type().isReadAfterRestore() && response.length() > 0)
                        .map(_ -> replaceResponse(operation, truncateContent(response, response.length() - 1)));
            case FAILED_OUTAGE_READ -> failOperation(operation, OperationType.OUTAGE_READ);
            case EMPTY_OUTAGE_READ ->
                scopeHistory.stream()
                        .filter(close -> operation.hasType(OperationType.OUTAGE_READ)
                                && close.hasType(CLOSE)
                                && isAcknowledgedFlush(close)
                                && close.precedes(operation))
                        .findFirst()
                        .map(_ -> replaceResponse(operation, Response.OK));
            case REFUSED_OBJECT ->
                findWriteOfVersion(operation, OperationType.GET_OBJECT, scopeHistory)
                        .map(write -> replaceResponse(write, Response.ofError(Outcome.REJECTED, "ALREADY_EXISTS")));
            case SKIPPED_EVENT ->
                findWriteOfVersion(operation, OperationType.OBJECT_EVENT, scopeHistory)
                        .filter(write -> write.hasOutcome(Outcome.OK))
                        .map(_ -> replaceResponse(operation, Response.OK));
            case UNREPAIRED_FILE -> failOperation(operation, OperationType.FINAL_REPLICATION);
            case PHANTOM_ENTRY ->
                Optional.of(operation)
                        .filter(_ -> isOk && operation.hasType(OperationType.LIST))
                        .map(_ -> replaceResponse(
                                operation,
                                Response.ofEntries(Stream.concat(
                                                response.entries().stream(),
                                                Stream.of(new Entry("/phantom", true, Entry.UNREPORTED_ID)))
                                        .toList())));
        };
    }

    /** Returns the write whose version {@code observation} has, if that is of {@code type}. */
    private static Optional<Operation> findWriteOfVersion(
            Operation observation, OperationType type, List<Operation> scopeHistory) {
        return scopeHistory.stream()
                .filter(write -> observation.hasType(type)
                        && write.hasType(OperationType.PUT_OBJECT)
                        && write.request().writerId() == observation.response().length())
                .findFirst();
    }

    private static Optional<Operation> failOperation(Operation operation, OperationType type) {
        return Optional.of(operation)
                .filter(_ -> operation.hasType(type))
                .map(_ -> replaceResponse(operation, Response.ofError(Outcome.UNKNOWN, "timeout")));
    }

    /** The close of a tus upload overlaps its open, and a recovery can lie inside both. */
    private static boolean isEveryLeaseClosed(List<Operation> scopeHistory) {
        return scopeHistory.stream()
                .filter(open -> open.hasType(OperationType.OPEN_NEW) || open.hasType(OperationType.OPEN_APPEND))
                .filter(open -> !open.hasOutcome(Outcome.REJECTED))
                .allMatch(open -> scopeHistory.stream()
                        .anyMatch(close -> close.hasType(CLOSE)
                                && close.hasOutcome(Outcome.OK)
                                && close.request().writerId() == open.request().writerId()
                                && open.precedes(close)));
    }

    private static boolean isAcknowledgedFlush(Operation operation) {
        return (operation.hasType(FLUSH) || operation.hasType(CLOSE))
                && operation.hasOutcome(Outcome.OK)
                && operation.request().offset() > 0;
    }

    /** Returns false for a flush without any byte of its own writer. */
    private static boolean holdsLastByte(Operation read, Operation flush) {
        return read.response().segments().stream()
                .anyMatch(segment -> segment.writerId() == flush.request().writerId()
                        && segment.start() < flush.request().offset());
    }

    private static Response truncateContent(Response read, long length) {
        return Response.ofSegments(read.segments().stream()
                .filter(segment -> segment.start() < length)
                .map(segment -> new Segment(segment.writerId(), segment.start(), Math.min(segment.end(), length)))
                .toList());
    }

    private static Operation replaceResponse(Operation operation, Response response) {
        return new Operation(
                operation.id(),
                operation.client(),
                operation.invokeNanos(),
                operation.completeNanos(),
                operation.request(),
                response);
    }
}
