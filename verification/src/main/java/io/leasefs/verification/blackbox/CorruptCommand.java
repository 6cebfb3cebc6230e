package io.leasefs.verification.blackbox;

import io.leasefs.verification.blackbox.checker.Corruption;
import io.leasefs.verification.blackbox.checker.HistoryChecker;
import io.leasefs.verification.blackbox.history.History;
import io.leasefs.verification.blackbox.history.Operation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;

@Command(
        name = "corrupt",
        description = "Falsify single responses of a correct history in memory, and fail if the checker misses one.")
final class CorruptCommand extends HistoryCommand {
    private static final int MAX_CORRUPTIONS_PER_CLIENT = 20;

    @Override
    protected void runCommand() throws IOException {
        List<Operation> history = History.readOperations(historyFile);
        if (!HistoryChecker.findViolations(history, minimumSuccessCount).isEmpty()) {
            throw new IOException(historyFile + " has violations before any corruption");
        }
        Map<String, List<Operation>> operationsByScope = history.stream()
                .collect(Collectors.groupingBy(
                        operation -> operation.request().scope(), Collectors.toCollection(ArrayList::new)));
        HistoryChecker.findBackup(history)
                .ifPresent(backup -> operationsByScope.values().forEach(operations -> operations.add(backup)));
        List<Operation> candidates = new ArrayList<>(history);
        Collections.shuffle(candidates, new Random(1));
        int detectedCount = 0;
        for (Corruption corruption : Corruption.values()) {
            Map<String, Integer> countsByClient = new TreeMap<>();
            for (Operation operation : candidates) {
                if (countsByClient.getOrDefault(operation.client(), 0) == MAX_CORRUPTIONS_PER_CLIENT) {
                    continue;
                }
                var isDetected = corruption.checkDetection(
                        operation,
                        operationsByScope.getOrDefault(operation.request().scope(), List.of()));
                if (!isDetected.orElse(true)) {
                    throw new IOException(
                            "the checker missed %s of %s".formatted(corruption, History.formatOperation(operation)));
                }
                if (isDetected.isPresent()) {
                    countsByClient.merge(operation.client(), 1, Integer::sum);
                    detectedCount++;
                }
            }
            stdout.printLine("%s detected by client: %s", corruption, countsByClient);
        }
        stdout.printLine("All %d corruptions were detected.", detectedCount);
    }
}
