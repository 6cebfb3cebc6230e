package io.leasefs.verification.blackbox;

import java.io.IOException;
import picocli.CommandLine.Command;

@Command(name = "check", description = "Check a history that has been verified. Needs no cluster.")
final class CheckCommand extends HistoryCommand {
    @Override
    protected void runCommand() throws IOException {
        checkHistory();
    }
}
