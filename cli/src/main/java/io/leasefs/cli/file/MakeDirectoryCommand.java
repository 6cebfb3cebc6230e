package io.leasefs.cli.file;

import io.leasefs.cli.common.ClientCommand;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.protocol.FilePath;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "mkdir", description = "Create directories.")
public final class MakeDirectoryCommand extends ClientCommand {
    @Parameters(paramLabel = "PATH", arity = "1..*", description = "The new directories.")
    List<FilePath> paths;

    @Option(
            names = {"-p", "--parents"},
            description = "Create missing parents, and accept an existing directory.")
    boolean shouldCreateParents;

    @Override
    protected void runWithClient(LeaseFsClient client) throws IOException {
        runOnEachPath(paths, path -> client.createDirectory(path, shouldCreateParents));
    }
}
