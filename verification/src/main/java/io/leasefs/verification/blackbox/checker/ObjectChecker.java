package io.leasefs.verification.blackbox.checker;

import io.leasefs.verification.blackbox.checker.Violation.Kind;
import io.leasefs.verification.blackbox.history.Operation;
import io.leasefs.verification.blackbox.history.OperationType;
import io.leasefs.verification.blackbox.history.Response.Outcome;
import java.util.List;
import java.util.Optional;

/** Checks the S3 operations on one key, and that its events are exactly the changes of one valid order. */
final class ObjectChecker {
    private ObjectChecker() {}

    static Optional<Violation> findViolation(String scope, List<Operation> history) {
        List<Operation> corruptReads = history.stream()
                .filter(operation -> operation.hasOutcome(Outcome.CORRUPT))
                .toList();
        if (!corruptReads.isEmpty()) {
            return Optional.of(new Violation(Kind.CORRUPT_BYTES, scope, "the object is not whole", corruptReads));
        }
        if (HistoryChecker.countOperations(history, OperationType.FINAL_OBJECT, Outcome.OK) == 0) {
            return Optional.of(new Violation(Kind.NOT_RECOVERED, scope, "FINAL_OBJECT did not succeed", List.of()));
        }
        List<Operation> calls = history.stream()
                .filter(operation -> !operation.hasType(OperationType.OBJECT_EVENT))
                .toList();
        List<Long> events = history.stream()
                .filter(operation -> operation.hasType(OperationType.OBJECT_EVENT) && operation.hasOutcome(Outcome.OK))
                .map(event -> event.response().length())
                .toList();
        return searchOrder(scope, calls, Optional.empty(), Kind.OBJECT_NOT_LINEARIZABLE)
                .or(() -> searchOrder(scope, calls, Optional.of(events), Kind.WRONG_EVENTS));
    }

    private static Optional<Violation> searchOrder(
            String scope, List<Operation> calls, Optional<List<Long>> events, Kind kind) {
        return new LinearizabilityChecker(calls, ObjectState.createAbsent(events), kind).findViolation(scope);
    }
}
