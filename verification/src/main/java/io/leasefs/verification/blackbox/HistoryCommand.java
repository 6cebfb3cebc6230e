package io.leasefs.verification.blackbox;

import io.leasefs.cli.common.Subcommand;
import io.leasefs.verification.blackbox.checker.HistoryChecker;
import io.leasefs.verification.blackbox.checker.Violation;
import io.leasefs.verification.blackbox.history.History;
import io.leasefs.verification.blackbox.history.Operation;
import io.leasefs.verification.blackbox.history.OperationType;
import io.leasefs.verification.blackbox.history.Response.Outcome;
import io.leasefs.verification.blackbox.workload.ClientFactory;
import io.leasefs.verification.blackbox.workload.FinalVerifier;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Option;

/** A command that ends by checking a history. */
abstract class HistoryCommand extends Subcommand {
    private static final int MAX_PRINTED_VIOLATION_COUNT = 20;

    @Option(names = "--history", paramLabel = "FILE", required = true, description = "The history, as JSON lines.")
    Path historyFile;

    @Option(
            names = "--min-successes",
            paramLabel = "N",
            description = "How often each type of operation must succeed. Default: 1.")
    int minimumSuccessCount = 1;

    /** Appends the final state of every scope to the history. */
    final void recordFinalState(ClientFactory clientFactory, Duration timeout)
            throws IOException, InterruptedException {
        System.err.println("Waiting for every file to close and to have three replicas");
        List<Operation> operations = History.readOperations(historyFile);
        try (History history = new History(historyFile)) {
            FinalVerifier.recordFinalState(operations, history, clientFactory, timeout);
        }
    }

    /** Prints the counts and the violations, and throws if there is a violation. */
    final void checkHistory() throws IOException {
        List<Operation> history = History.readOperations(historyFile);
        List<List<String>> rows = new ArrayList<>(List.of(createRow("operation", Stream.of(Outcome.values()))));
        for (OperationType type : OperationType.values()) {
            rows.add(createRow(
                    type.name(),
                    Stream.of(Outcome.values())
                            .map(outcome -> HistoryChecker.countOperations(history, type, outcome))));
        }
        stdout.printTable(rows);
        Map<String, Long> successCounts = history.stream()
                .filter(operation -> operation.hasOutcome(Outcome.OK))
                .collect(Collectors.groupingBy(Operation::client, TreeMap::new, Collectors.counting()));
        stdout.printLine("Successes by client: %s", successCounts);
        List<Violation> violations = HistoryChecker.findViolations(history, minimumSuccessCount);
        for (Violation violation : violations.subList(0, Math.min(violations.size(), MAX_PRINTED_VIOLATION_COUNT))) {
            stdout.printLine("%s %s: %s", violation.kind(), violation.scope(), violation.message());
            for (Operation operation : violation.evidence()) {
                stdout.printLine("  %s", History.formatOperation(operation));
            }
        }
        if (!violations.isEmpty()) {
            throw new IOException("%d violations in %s".formatted(violations.size(), historyFile));
        }
        stdout.printLine("No violation in %d operations.", history.size());
    }

    private static List<String> createRow(String label, Stream<?> values) {
        return Stream.concat(Stream.of(label), values.map(String::valueOf)).toList();
    }
}
