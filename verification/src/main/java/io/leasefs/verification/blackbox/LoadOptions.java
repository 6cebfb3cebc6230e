package io.leasefs.verification.blackbox;

import static com.google.common.base.Preconditions.checkArgument;

import io.leasefs.verification.blackbox.fault.Fault;
import io.leasefs.verification.blackbox.fault.FaultSchedule;
import io.leasefs.verification.blackbox.fault.OutageCheck;
import io.leasefs.verification.blackbox.fault.RestoreProcedure;
import io.leasefs.verification.blackbox.history.History;
import io.leasefs.verification.blackbox.history.OperationType;
import io.leasefs.verification.blackbox.history.Request;
import io.leasefs.verification.blackbox.history.Response;
import io.leasefs.verification.blackbox.workload.ClientFactory;
import io.leasefs.verification.blackbox.workload.ExtraLoad;
import io.leasefs.verification.blackbox.workload.Load;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import picocli.CommandLine.Option;

/** The options that {@code local} and {@code load} share, and the phase that they describe. */
final class LoadOptions {
    @Option(names = "--seed", paramLabel = "N", description = "Seeds the operations and the faults. Default: 1.")
    int seed = 1;

    @Option(names = "--duration", paramLabel = "TIME", description = "The least time under load. Default: 60s.")
    Duration duration = Duration.ofSeconds(60);

    @Option(names = "--clients", paramLabel = "N", description = "Independent clients. Default: 4.")
    int clientCount = 4;

    @Option(names = "--concurrent-faults", paramLabel = "N", description = "How many faults may overlap. Default: 1.")
    int faultConcurrency = 1;

    void checkOptions(Path historyFile) {
        checkArgument(clientCount > 0, "--clients must be positive, got %s", clientCount);
        checkArgument(faultConcurrency > 0, "--concurrent-faults must be positive, got %s", faultConcurrency);
        checkArgument(!Files.exists(historyFile), "--history %s exists already", historyFile);
    }

    /**
     * Runs the load until every fault has been undone.
     *
     * @param restore if present, a backup and a second period of faults follow, and the load ends without any metadata server
     */
    void recordHistory(
            Path historyFile,
            ClientFactory clientFactory,
            ExtraLoad extraLoad,
            Function<OutageCheck, List<Fault>> faultFactory,
            Optional<RestoreProcedure> restore)
            throws IOException, InterruptedException {
        try (History history = new History(historyFile);
                Load load = Load.startLoad(history, clientFactory, clientCount, seed, extraLoad)) {
            List<Fault> faults = faultFactory.apply(() -> {
                ProgressCheck.waitForEveryOperationType(history, "during the outage of a zone");
                load.recordOutageReads();
            });
            // Without faults of its own, the harness does not know when the cluster is healthy.
            if (!faults.isEmpty()) {
                ProgressCheck.waitForEveryOperationType(history, "before the first fault");
            }
            injectFaults(history, faults, seed);
            if (restore.isPresent()) {
                var backup = history.recordInvocation("operator", Request.forScope(OperationType.BACKUP, ""));
                restore.get().takeBackup();
                history.recordCompletion(backup, Response.OK);
                injectFaults(history, faults, seed + 1L);
                recordFault(history, "destroying every metadata server");
                restore.get().destroyMetadataServers();
            }
        }
    }

    private void injectFaults(History history, List<Fault> faults, long scheduleSeed)
            throws IOException, InterruptedException {
        new FaultSchedule(faults, scheduleSeed, duration)
                .injectFaults(faultConcurrency, step -> recordFault(history, step));
        if (!faults.isEmpty()) {
            ProgressCheck.waitForEveryOperationType(history, "after the last fault");
        }
    }

    private static void recordFault(History history, String step) {
        var invocation = history.recordInvocation("faults", Request.forScope(OperationType.FAULT, step));
        history.recordCompletion(invocation, Response.OK);
        System.err.printf("%8.3f s  %s%n", invocation.invokeNanos() / 1e9, step);
    }
}
