package io.leasefs.verification.blackbox.checker;

import io.leasefs.verification.blackbox.checker.Violation.Kind;
import io.leasefs.verification.blackbox.history.Operation;
import io.leasefs.verification.blackbox.history.OperationType;
import io.leasefs.verification.blackbox.history.OperationType.Category;
import io.leasefs.verification.blackbox.history.Response.Entry;
import io.leasefs.verification.blackbox.history.Response.Outcome;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Checks a whole history. Linearizability is compositional, so each scope is checked by itself. */
public final class HistoryChecker {
    private HistoryChecker() {}

    /**
     * Returns the violations in {@code history}.
     *
     * @param minimumSuccessCount how often each type of operation must have succeeded
     */
    public static List<Violation> findViolations(List<Operation> history, int minimumSuccessCount) {
        List<Violation> violations = new ArrayList<>();
        Optional<Operation> backup = findBackup(history);
        groupByScope(history, Category.NAMESPACE).forEach((scope, operations) -> {
            new LinearizabilityChecker(
                            backup.map(value -> RestoreChecker.moveFinalTreeToBackup(operations, value))
                                    .orElse(operations),
                            NamespaceState.EMPTY,
                            Kind.NAMESPACE_NOT_LINEARIZABLE)
                    .findViolation(scope)
                    .ifPresent(violations::add);
            if (countOperations(operations, OperationType.FINAL_TREE, Outcome.OK) == 0) {
                violations.add(new Violation(Kind.NOT_RECOVERED, scope, "FINAL_TREE did not succeed", List.of()));
            }
        });
        groupByScope(history, Category.FILE)
                .forEach((scope, operations) -> violations.addAll(
                        backup.isPresent()
                                ? new RestoreChecker(scope, operations, backup.get()).findViolations()
                                : new FileChecker(scope, operations).findViolations()));
        groupByScope(history, Category.OBJECT)
                .forEach((scope, operations) ->
                        ObjectChecker.findViolation(scope, operations).ifPresent(violations::add));
        checkFileIds(history, violations);
        history.stream()
                .filter(operation -> operation.hasType(OperationType.UNCHECKED_EXCEPTION))
                .forEach(operation -> violations.add(new Violation(
                        Kind.UNCHECKED_EXCEPTION, "", operation.request().scope(), List.of(operation))));
        for (OperationType type : OperationType.values()) {
            long successCount = countOperations(history, type, Outcome.OK);
            boolean isRequired = backup.isPresent()
                    ? type.isReadAfterRestore() || (!type.isOptional() && type != OperationType.FINAL_READ)
                    : !type.isOptional();
            if (isRequired && successCount < minimumSuccessCount) {
                String message = "%s succeeded %d times, expected at least %d"
                        .formatted(type, successCount, minimumSuccessCount);
                violations.add(new Violation(Kind.TOO_FEW_SUCCESSES, "", message, List.of()));
            }
        }
        return violations;
    }

    /** Returns the backup that was restored at the end of {@code history}, if any. */
    public static Optional<Operation> findBackup(List<Operation> history) {
        return history.stream()
                .filter(operation -> operation.hasType(OperationType.BACKUP))
                .findFirst();
    }

    public static long countOperations(List<Operation> history, OperationType type, Outcome outcome) {
        return history.stream()
                .filter(operation -> operation.hasType(type) && operation.hasOutcome(outcome))
                .count();
    }

    /** Groups the operations of {@code category} by scope, in ascending scope order. */
    public static Map<String, List<Operation>> groupByScope(List<Operation> history, Category category) {
        return history.stream()
                .filter(operation -> operation.request().type().getCategory() == category)
                .collect(Collectors.groupingBy(
                        operation -> operation.request().scope(), TreeMap::new, Collectors.toList()));
    }

    private static void checkFileIds(List<Operation> history, List<Violation> violations) {
        Map<Long, Operation> creationsByFileId = new HashMap<>();
        for (Operation operation : history) {
            if (!operation.hasType(OperationType.CREATE) && !operation.hasType(OperationType.CREATE_OVERWRITE)) {
                continue;
            }
            for (Entry entry : operation.response().entries()) {
                Operation earlier = creationsByFileId.put(entry.inodeId(), operation);
                if (earlier != null) {
                    violations.add(new Violation(
                            Kind.FILE_ID_REUSED,
                            operation.request().scope(),
                            "two creates returned file id " + entry.inodeId(),
                            List.of(earlier, operation)));
                }
            }
        }
    }
}
