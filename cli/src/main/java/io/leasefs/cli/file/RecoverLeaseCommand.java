package io.leasefs.cli.file;

import io.leasefs.cli.common.ClientCommand;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.protocol.FilePath;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "recover-lease",
        description = "Fence a file's writer, wait until the file is closed, and print its length.")
public final class RecoverLeaseCommand extends ClientCommand {
    @Parameters(paramLabel = "PATH", description = "The file.")
    FilePath path;

    @Override
    protected void runWithClient(LeaseFsClient client) throws IOException {
        stdout.printLine("%d", client.recoverLease(path.toString()));
    }
}
