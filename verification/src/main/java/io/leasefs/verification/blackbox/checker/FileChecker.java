package io.leasefs.verification.blackbox.checker;

import static io.leasefs.verification.blackbox.history.OperationType.CLOSE;
import static io.leasefs.verification.blackbox.history.OperationType.FINAL_READ;
import static io.leasefs.verification.blackbox.history.OperationType.FINAL_REPLICATION;
import static io.leasefs.verification.blackbox.history.OperationType.FLUSH;
import static io.leasefs.verification.blackbox.history.OperationType.FOLLOW;
import static io.leasefs.verification.blackbox.history.OperationType.FOLLOW_TO_END;
import static io.leasefs.verification.blackbox.history.OperationType.OPEN_APPEND;
import static io.leasefs.verification.blackbox.history.OperationType.OPEN_NEW;
import static io.leasefs.verification.blackbox.history.OperationType.OUTAGE_READ;
import static io.leasefs.verification.blackbox.history.OperationType.READ;
import static io.leasefs.verification.blackbox.history.OperationType.STAT_FILE;

import io.leasefs.verification.blackbox.checker.Violation.Kind;
import io.leasefs.verification.blackbox.history.Operation;
import io.leasefs.verification.blackbox.history.OperationType;
import io.leasefs.verification.blackbox.history.Response.EndMark;
import io.leasefs.verification.blackbox.history.Response.Outcome;
import io.leasefs.verification.blackbox.history.Response.Segment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Checks the operations on one file that is never renamed, and is restored if it is deleted.
 *
 * <p>The visible length is a register that only grows, so it needs no search. It is linearizable exactly if no
 * observation is below a length that was established before the observation began, and every observed length is the
 * flush point of a flush that began before the observation ended. A failed flush or close may still take effect.
 */
final class FileChecker {
    private final String scope;
    private final List<Operation> operations;
    private final List<Violation> violations = new ArrayList<>();

    FileChecker(String scope, List<Operation> operations) {
        this.scope = scope;
        this.operations = operations;
    }

    /** Makes the checks that need no final content. */
    List<Violation> findViolationsUnderLoad() {
        checkErrors();
        checkLengthOrder();
        selectOperations(OPEN_NEW, OPEN_APPEND).filter(FileChecker::isOk).forEach(this::checkLease);
        checkOpenObservations();
        checkEndMarks();
        selectOperations(OUTAGE_READ).forEach(this::checkOutageRead);
        return violations;
    }

    List<Violation> findViolations() {
        findViolationsUnderLoad();
        if (selectOperations(OPEN_NEW).anyMatch(FileChecker::isOk)) {
            requireFinalOperation(FINAL_REPLICATION);
            requireFinalOperation(FINAL_READ);
        }
        selectOperations(FINAL_READ).filter(FileChecker::isOk).forEach(finalRead -> {
            checkDurability(finalRead);
            checkPrefixes(finalRead);
            checkFlushPoints(finalRead);
        });
        return violations;
    }

    private void checkErrors() {
        Optional<Operation> creation =
                selectOperations(OPEN_NEW).filter(FileChecker::isOk).findFirst();
        for (Operation operation : operations) {
            if (operation.hasOutcome(Outcome.CORRUPT)) {
                addViolation(Kind.CORRUPT_BYTES, operation.response().error(), operation);
            } else if (hasWrongAccessDecision(operation)) {
                addViolation(Kind.WRONG_ACCESS_DECISION, "the response contradicts the token's rights", operation);
            } else if (operation.hasType(OPEN_NEW) && isRejected(operation, "ALREADY_EXISTS")) {
                addViolation(Kind.NAMESPACE_NOT_LINEARIZABLE, "the only create of the path saw a file", operation);
            } else if (isRejected(operation, "NOT_FOUND")
                    && creation.isPresent()
                    && creation.get().precedes(operation)) {
                addViolation(Kind.FILE_LOST, "not found after an acknowledged create", creation.get(), operation);
            }
        }
    }

    private static boolean hasWrongAccessDecision(Operation operation) {
        boolean isDenied = isRejected(operation, "UNAUTHENTICATED") || isRejected(operation, "PERMISSION_DENIED");
        if (operation.hasType(OperationType.FORBIDDEN_CALL)) {
            return !isDenied && !operation.hasOutcome(Outcome.UNKNOWN);
        }
        // The token of a writer may be revoked before its flush.
        return isDenied && !operation.hasType(FLUSH);
    }

    private void requireFinalOperation(OperationType type) {
        if (selectOperations(type).noneMatch(FileChecker::isOk)) {
            addViolation(
                    Kind.NOT_RECOVERED,
                    type + " did not succeed",
                    selectOperations(type).toArray(Operation[]::new));
        }
    }

    private void checkLengthOrder() {
        for (Operation observation : selectLengthObservations().toList()) {
            operations.stream()
                    .filter(earlier -> earlier.precedes(observation))
                    .filter(earlier -> getEstablishedLength(earlier)
                            > observation.response().length())
                    .findFirst()
                    .ifPresent(earlier -> addViolation(
                            Kind.LENGTH_NOT_LINEARIZABLE,
                            "length %d was observed after length %d"
                                    .formatted(observation.response().length(), getEstablishedLength(earlier)),
                            earlier,
                            observation));
        }
    }

    /** The proven length is at least every length at which the file has been closed. */
    private void checkOutageRead(Operation read) {
        if (!isOk(read)) {
            addViolation(Kind.UNREADABLE_DURING_OUTAGE, read.response().error(), read);
            return;
        }
        selectOperations(OPEN_NEW)
                .filter(FileChecker::isOk)
                .flatMap(this::selectLeaseEnds)
                .filter(end -> end.precedes(read)
                        && getEstablishedLength(end) > read.response().length())
                .findFirst()
                .ifPresent(end -> addViolation(
                        Kind.UNREADABLE_DURING_OUTAGE,
                        "the read ends below a length at which the file was closed",
                        end,
                        read));
    }

    /** Checks that the writer of {@code open} is acknowledged nothing new once its lease is known to have ended. */
    private void checkLease(Operation open) {
        for (Operation end : selectLeaseEnds(open).toList()) {
            long sentOffset = open.response().length();
            for (Operation flush : selectFlushes(open.request().writerId()).toList()) {
                long offset = flush.request().offset();
                boolean isAfterEnd = end.precedes(flush) && (offset > sentOffset || flush.hasType(CLOSE));
                boolean isPastEnd =
                        isLengthObservation(end) && offset > end.response().length();
                if (isOk(flush) && (isAfterEnd || isPastEnd)) {
                    addViolation(Kind.MULTIPLE_WRITERS, "acknowledged after the lease ended", open, end, flush);
                    return;
                }
                sentOffset = offset;
            }
        }
    }

    /** Selects the operations whose response shows that the lease granted by {@code open} has ended. */
    Stream<Operation> selectLeaseEnds(Operation open) {
        return operations.stream()
                .filter(FileChecker::isOk)
                .filter(open::precedes)
                .filter(later -> switch (later.request().type()) {
                    case RECOVER_LEASE, OPEN_APPEND, FOLLOW_TO_END, FINAL_READ -> true;
                    case STAT_FILE -> !later.response().open();
                    case CLOSE -> later.request().writerId() == open.request().writerId();
                    default -> false;
                });
    }

    private void checkOpenObservations() {
        List<Operation> grants = selectOperations(OPEN_NEW, OPEN_APPEND)
                .filter(open -> !open.hasOutcome(Outcome.REJECTED))
                .toList();
        for (Operation observation : operations) {
            boolean isReportedOpen = observation.response().open() || isRejected(observation, "LEASE_HELD");
            if (isReportedOpen && grants.stream().noneMatch(open -> canHoldLease(open, observation))) {
                addViolation(Kind.ENDED_LEASE_REPORTED_OPEN, "every earlier lease had ended", observation);
            }
        }
    }

    private boolean canHoldLease(Operation open, Operation observation) {
        return !observation.precedes(open)
                && (!isOk(open) || selectLeaseEnds(open).noneMatch(end -> end.precedes(observation)));
    }

    /** Checks that only a lease recovery sets {@code end_unproven}, and that nothing clears it. */
    private void checkEndMarks() {
        Optional<Operation> firstMarked = operations.stream()
                .filter(operation -> hasEndMark(operation, EndMark.UNPROVEN))
                .min(Comparator.comparingLong(Operation::completeNanos));
        firstMarked.ifPresent(marked -> {
            if (selectOperations(OPEN_NEW, OPEN_APPEND).noneMatch(open -> canCauseEndMark(open, marked))) {
                addViolation(Kind.WRONG_END_MARK, "no lease recovery can have set end_unproven", marked);
            }
            operations.stream()
                    .filter(later -> marked.precedes(later) && hasEndMark(later, EndMark.PROVEN))
                    .findFirst()
                    .ifPresent(later -> addViolation(Kind.WRONG_END_MARK, "end_unproven was cleared", marked, later));
        });
    }

    private boolean canCauseEndMark(Operation open, Operation marked) {
        return !open.hasOutcome(Outcome.REJECTED)
                && !marked.precedes(open)
                && (!isOk(open)
                        || selectLeaseEnds(open)
                                .noneMatch(end -> end.hasType(CLOSE) || hasEndMark(end, EndMark.PROVEN)));
    }

    static boolean hasEndMark(Operation operation, EndMark endMark) {
        return operation.response().endMark() == endMark;
    }

    private void checkDurability(Operation finalRead) {
        for (Operation open : selectOperations(OPEN_NEW, OPEN_APPEND)
                .filter(FileChecker::isOk)
                .toList()) {
            long writerId = open.request().writerId();
            long startOffset = open.response().length();
            Segment kept = finalRead.response().segments().stream()
                    .filter(segment -> segment.writerId() == writerId)
                    .findFirst()
                    .orElse(new Segment(writerId, startOffset, startOffset));
            selectFlushes(writerId)
                    .filter(flush -> isOk(flush) && flush.request().offset() > kept.end())
                    .findFirst()
                    .ifPresent(flush -> addViolation(
                            Kind.ACKNOWLEDGED_BYTES_LOST, "the file keeps only " + kept, flush, finalRead));
            if (kept.start() != startOffset) {
                addViolation(Kind.PREFIX_MISMATCH, kept + " does not start at the granted length", open, finalRead);
            }
            if (kept.end() > kept.start()) {
                checkKeptBytesPrecedeLeaseEnd(open, kept, finalRead);
            }
        }
    }

    private void checkKeptBytesPrecedeLeaseEnd(Operation open, Segment kept, Operation finalRead) {
        findFirstFlush(kept.writerId(), kept.end())
                .ifPresent(flush -> selectLeaseEnds(open)
                        .filter(end -> end.precedes(flush)
                                || (isLengthObservation(end) && end.response().length() < kept.end()))
                        .findFirst()
                        .ifPresent(end -> addViolation(
                                Kind.MULTIPLE_WRITERS,
                                kept + " grew after the lease ended",
                                open,
                                end,
                                flush,
                                finalRead)));
    }

    private void checkPrefixes(Operation finalRead) {
        selectOperations(READ, OUTAGE_READ, FOLLOW, FOLLOW_TO_END, FINAL_READ)
                .filter(FileChecker::isOk)
                .forEach(read -> {
                    long length = read.response().length();
                    List<Segment> expected = finalRead.response().segments().stream()
                            .filter(segment -> segment.start() < length)
                            .map(segment ->
                                    new Segment(segment.writerId(), segment.start(), Math.min(segment.end(), length)))
                            .toList();
                    if (!expected.equals(read.response().segments())) {
                        addViolation(
                                Kind.PREFIX_MISMATCH, "the read is no prefix of the final content", read, finalRead);
                    }
                });
    }

    private void checkFlushPoints(Operation finalRead) {
        List<Segment> segments = finalRead.response().segments();
        for (Segment segment : segments) {
            if (findFirstFlush(segment.writerId(), segment.end()).isEmpty()) {
                addViolation(Kind.LENGTH_NOT_FLUSH_POINT, segment + " does not end at a flush point", finalRead);
            }
        }
        Stream<Operation> prefixReads = selectOperations(FOLLOW, OUTAGE_READ).filter(FileChecker::isOk);
        for (Operation observation :
                Stream.concat(selectLengthObservations(), prefixReads).toList()) {
            long length = observation.response().length();
            // A follower may be between flush points, but never past the last one that was requested.
            Optional<Operation> flush = segments.stream()
                    .filter(segment -> segment.start() < length && length <= segment.end())
                    .flatMap(segment -> selectFlushes(segment.writerId()))
                    .filter(candidate -> candidate.request().offset() >= length)
                    .findFirst()
                    .filter(candidate ->
                            observation.hasType(FOLLOW) || candidate.request().offset() == length);
            if (length > 0 && flush.isEmpty()) {
                addViolation(Kind.LENGTH_NOT_FLUSH_POINT, "no kept flush has offset " + length, observation, finalRead);
            } else if (flush.isPresent() && observation.precedes(flush.get())) {
                addViolation(Kind.LENGTH_NOT_FLUSH_POINT, "visible before its flush", observation, flush.get());
            }
        }
    }

    Optional<Operation> findFirstFlush(long writerId, long offset) {
        return selectFlushes(writerId)
                .filter(flush -> flush.request().offset() == offset)
                .findFirst();
    }

    /** Selects a writer's flushes and its close, in invocation order. */
    Stream<Operation> selectFlushes(long writerId) {
        return selectOperations(FLUSH, CLOSE)
                .filter(flush -> flush.request().writerId() == writerId)
                .sorted(Comparator.comparingLong(Operation::invokeNanos));
    }

    private Stream<Operation> selectLengthObservations() {
        return operations.stream().filter(FileChecker::isLengthObservation);
    }

    Stream<Operation> selectOperations(OperationType... types) {
        List<OperationType> selectedTypes = List.of(types);
        return operations.stream()
                .filter(operation -> selectedTypes.contains(operation.request().type()));
    }

    /** Returns whether the response holds the exact visible length at some instant during the operation. */
    static boolean isLengthObservation(Operation operation) {
        OperationType type = operation.request().type();
        return isOk(operation)
                && (type == STAT_FILE
                        || type == OperationType.STAT_LENGTH
                        || type == OperationType.RECOVER_LEASE
                        || type == READ
                        || type == OPEN_APPEND
                        || type == FOLLOW_TO_END
                        || type == FINAL_READ);
    }

    /** Returns a lower bound of the visible length from the completion of {@code operation} on. */
    private static long getEstablishedLength(Operation operation) {
        return isOk(operation)
                ? Math.max(operation.request().offset(), operation.response().length())
                : 0;
    }

    static boolean isOk(Operation operation) {
        return operation.hasOutcome(Outcome.OK);
    }

    private static boolean isRejected(Operation operation, String error) {
        return operation.response().isRejectedWith(error);
    }

    private void addViolation(Kind kind, String message, Operation... evidence) {
        violations.add(new Violation(kind, scope, message, List.of(evidence)));
    }
}
