package io.leasefs.verification.blackbox.checker;

import io.leasefs.verification.blackbox.checker.Violation.Kind;
import io.leasefs.verification.blackbox.history.Operation;
import io.leasefs.verification.blackbox.history.Response.Outcome;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Decides whether the operations on one scope are linearizable, by a depth-first search over pairs of
 * (linearized operations, state) that visits each pair once. An edit with an unknown outcome may be linearized at
 * any time after its invocation, or never. The cost is exponential in the number of concurrent and unknown edits,
 * which the workload bounds per scope.
 */
final class LinearizabilityChecker {
    private static final int MAX_CONFIGURATION_COUNT = 2_000_000;

    private record Configuration(BitSet linearized, SequentialState state) {}

    /** The determinate operations in invocation order, followed by the unknown edits. */
    private final List<Operation> operations = new ArrayList<>();

    private final int determinateCount;
    private final SequentialState initialState;
    private final Kind kind;

    /** Reports a violation of {@code kind} if no order of {@code history} is valid from {@code initialState}. */
    LinearizabilityChecker(List<Operation> history, SequentialState initialState, Kind kind) {
        this.initialState = initialState;
        this.kind = kind;
        history.stream()
                .filter(operation -> !operation.hasOutcome(Outcome.UNKNOWN) && !operation.hasOutcome(Outcome.NO_EFFECT))
                .sorted(Comparator.comparingLong(Operation::invokeNanos))
                .forEach(operations::add);
        determinateCount = operations.size();
        history.stream()
                .filter(operation -> operation.hasOutcome(Outcome.UNKNOWN))
                .filter(operation -> !operation.request().type().isRead())
                .forEach(operations::add);
    }

    Optional<Violation> findViolation(String scope) {
        Configuration deepest = new Configuration(new BitSet(), initialState);
        Set<Configuration> visited = new HashSet<>();
        Deque<Configuration> stack = new ArrayDeque<>(List.of(deepest));
        while (!stack.isEmpty()) {
            Configuration current = stack.pop();
            if (countLinearized(current) == determinateCount) {
                return Optional.empty();
            }
            if (countLinearized(current) > countLinearized(deepest)) {
                deepest = current;
            }
            if (visited.size() > MAX_CONFIGURATION_COUNT) {
                String message = "no verdict after " + MAX_CONFIGURATION_COUNT + " configurations";
                return Optional.of(createViolation(Kind.SEARCH_LIMIT_EXCEEDED, scope, message, deepest));
            }
            // Pushed in reverse, so that determinate operations are tried first.
            for (int index : findCandidates(current).reversed()) {
                Operation operation = operations.get(index);
                SequentialState state = current.state().applyOperation(operation);
                if (state == null || (index >= determinateCount && state.equals(current.state()))) {
                    continue;
                }
                BitSet linearized = (BitSet) current.linearized().clone();
                linearized.set(index);
                Configuration next = new Configuration(linearized, state);
                if (visited.add(next)) {
                    stack.push(next);
                }
            }
        }
        String message = "no valid order exists; the longest one ends in the state " + deepest.state();
        return Optional.of(createViolation(kind, scope, message, deepest));
    }

    private int countLinearized(Configuration configuration) {
        return configuration.linearized().get(0, determinateCount).cardinality();
    }

    /** Returns the indexes of the remaining operations that no remaining determinate operation precedes. */
    private List<Integer> findCandidates(Configuration configuration) {
        BitSet linearized = configuration.linearized();
        List<Integer> candidates = new ArrayList<>();
        long deadlineNanos = Long.MAX_VALUE;
        int index = linearized.nextClearBit(0);
        while (index < determinateCount && operations.get(index).invokeNanos() <= deadlineNanos) {
            candidates.add(index);
            deadlineNanos = Math.min(deadlineNanos, operations.get(index).completeNanos());
            index = linearized.nextClearBit(index + 1);
        }
        for (index = determinateCount; index < operations.size(); index++) {
            if (!linearized.get(index) && operations.get(index).invokeNanos() <= deadlineNanos) {
                candidates.add(index);
            }
        }
        return candidates;
    }

    private Violation createViolation(Kind violationKind, String scope, String message, Configuration deepest) {
        return new Violation(
                violationKind,
                scope,
                message,
                findCandidates(deepest).stream().map(operations::get).toList());
    }
}
