package io.leasefs.verification.blackbox;

import io.leasefs.verification.blackbox.workload.ClientFactory;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "verify",
        description = "After the faults: append the cluster's final state to a history, and check it.")
final class VerifyCommand extends HistoryCommand {
    @Option(
            names = "--recovery-timeout",
            paramLabel = "TIME",
            description = "How long all files may take to close and to have three replicas. Default: 10m.")
    Duration recoveryTimeout = Duration.ofMinutes(10);

    @Override
    protected void runCommand() throws IOException, InterruptedException {
        recordFinalState(new ClientFactory(loadClientConfig()), recoveryTimeout);
        checkHistory();
    }
}
