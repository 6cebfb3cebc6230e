package io.leasefs.verification.blackbox.checker;

import static io.leasefs.verification.blackbox.checker.FileChecker.hasEndMark;
import static io.leasefs.verification.blackbox.history.OperationType.FINAL_REPLICATION;
import static io.leasefs.verification.blackbox.history.OperationType.FINAL_TREE;
import static io.leasefs.verification.blackbox.history.OperationType.OPEN_APPEND;
import static io.leasefs.verification.blackbox.history.OperationType.OPEN_NEW;
import static io.leasefs.verification.blackbox.history.OperationType.RESTORED_READ;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.leasefs.verification.blackbox.checker.Violation.Kind;
import io.leasefs.verification.blackbox.history.Operation;
import io.leasefs.verification.blackbox.history.Response.EndMark;
import io.leasefs.verification.blackbox.history.Response.Outcome;
import io.leasefs.verification.blackbox.history.Response.Segment;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Checks one file of a history that ends with the loss of all metadata, a restore and its salvage. Every byte that was
 * acknowledged or read must be back: in the file itself if its lease began before the backup, and otherwise in any file.
 */
final class RestoreChecker {
    private final String scope;
    private final List<Operation> operations;
    private final List<Operation> loadOperations;
    private final List<Operation> readsAfterRestore;
    private final Operation backup;
    private final FileChecker load;
    private final List<Violation> violations = new ArrayList<>();

    RestoreChecker(String scope, List<Operation> operations, Operation backup) {
        this.scope = scope;
        this.operations = operations;
        this.backup = backup;
        readsAfterRestore = operations.stream()
                .filter(operation -> operation.request().type().isReadAfterRestore())
                .toList();
        loadOperations = operations.stream()
                .filter(operation -> !operation.request().type().isReadAfterRestore())
                .toList();
        load = new FileChecker(scope, loadOperations);
    }

    /** A restored tree must be what a listing at the time of {@code backup} could have returned. */
    static List<Operation> moveFinalTreeToBackup(List<Operation> treeOperations, Operation backup) {
        return treeOperations.stream()
                .map(operation -> operation.hasType(FINAL_TREE)
                        ? new Operation(
                                operation.id(),
                                operation.client(),
                                backup.invokeNanos(),
                                backup.completeNanos(),
                                operation.request(),
                                operation.response())
                        : operation)
                .toList();
    }

    List<Violation> findViolations() {
        violations.addAll(load.findViolationsUnderLoad());
        Optional<Operation> creation =
                load.selectOperations(OPEN_NEW).filter(FileChecker::isOk).findFirst();
        if (creation.isEmpty()) {
            return violations;
        }
        for (Operation read : readsAfterRestore) {
            if (read.hasOutcome(Outcome.CORRUPT)) {
                addViolation(Kind.CORRUPT_BYTES, read.response().error(), read);
            }
            for (Segment segment : read.response().segments()) {
                if (load.findFirstFlush(segment.writerId(), segment.end()).isEmpty()) {
                    addViolation(Kind.LENGTH_NOT_FLUSH_POINT, segment + " does not end at a flush point", read);
                }
            }
        }
        readsAfterRestore.stream()
                .filter(read -> read.hasType(RESTORED_READ))
                .filter(read -> read.hasOutcome(Outcome.OK) || read.response().isRejectedWith("NOT_FOUND"))
                .findFirst()
                .ifPresentOrElse(
                        read -> checkRestoredFile(creation.get(), read),
                        () -> addViolation(Kind.NOT_RECOVERED, "RESTORED_READ did not succeed"));
        return violations;
    }

    private void checkRestoredFile(Operation creation, Operation read) {
        if (!read.hasOutcome(Outcome.OK) && creation.precedes(backup)) {
            addViolation(Kind.FILE_LOST, "not found, although it was created before the backup", creation, read);
        }
        if (read.hasOutcome(Outcome.OK)
                && operations.stream()
                        .noneMatch(other -> other.hasType(FINAL_REPLICATION) && FileChecker.isOk(other))) {
            addViolation(Kind.NOT_RECOVERED, "FINAL_REPLICATION did not succeed");
        }
        if (hasEndMark(read, EndMark.PROVEN) && needsEndMark()) {
            addViolation(Kind.WRONG_END_MARK, "it was open or marked at the backup, and lacks end_unproven", read);
        }
        load.selectOperations(OPEN_NEW, OPEN_APPEND).filter(FileChecker::isOk).forEach(open -> checkLease(open, read));
    }

    private void checkLease(Operation open, Operation read) {
        long writerId = open.request().writerId();
        long endOffset = LongStream.concat(
                        selectAcknowledgedFlushes(open)
                                .mapToLong(flush -> flush.request().offset()),
                        selectSegments(loadOperations, writerId).mapToLong(Segment::end))
                .reduce(open.response().length(), Math::max);
        Range<Long> requiredRange = Range.closedOpen(open.response().length(), endOffset);
        RangeSet<Long> keptRanges = TreeRangeSet.create();
        selectSegments(open.precedes(backup) ? List.of(read) : readsAfterRestore, writerId)
                .forEach(segment -> keptRanges.add(Range.closedOpen(segment.start(), segment.end())));
        if (!requiredRange.isEmpty() && !keptRanges.encloses(requiredRange)) {
            addViolation(
                    Kind.ACKNOWLEDGED_BYTES_LOST,
                    "of %s, the restore keeps only %s".formatted(requiredRange, keptRanges),
                    open,
                    read);
        }
        long keptEndOffset = selectSegments(List.of(read), writerId)
                .mapToLong(Segment::end)
                .max()
                .orElse(0);
        load.selectLeaseEnds(open)
                .filter(end -> end.precedes(backup) && FileChecker.isLengthObservation(end))
                .filter(end -> end.response().length() < keptEndOffset)
                .findFirst()
                .ifPresent(end -> addViolation(
                        Kind.MULTIPLE_WRITERS, "a lease that ended before the backup has grown", open, end, read));
    }

    private boolean needsEndMark() {
        return loadOperations.stream()
                        .anyMatch(status -> status.precedes(backup) && hasEndMark(status, EndMark.UNPROVEN))
                || load.selectOperations(OPEN_NEW, OPEN_APPEND).anyMatch(this::isHeldThroughoutBackup);
    }

    /** A flush without new bytes can succeed after the end of its lease, so it proves nothing. */
    private boolean isHeldThroughoutBackup(Operation open) {
        long sentOffset = load.selectFlushes(open.request().writerId())
                .filter(flush -> !backup.precedes(flush))
                .mapToLong(flush -> flush.request().offset())
                .reduce(open.response().length(), Math::max);
        return open.precedes(backup)
                && selectAcknowledgedFlushes(open)
                        .anyMatch(flush -> flush.request().offset() > sentOffset);
    }

    private Stream<Operation> selectAcknowledgedFlushes(Operation open) {
        return load.selectFlushes(open.request().writerId()).filter(FileChecker::isOk);
    }

    private static Stream<Segment> selectSegments(List<Operation> reads, long writerId) {
        return reads.stream()
                .flatMap(read -> read.response().segments().stream())
                .filter(segment -> segment.writerId() == writerId);
    }

    private void addViolation(Kind kind, String message, Operation... evidence) {
        violations.add(new Violation(kind, scope, message, List.of(evidence)));
    }
}
