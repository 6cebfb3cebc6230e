package io.leasefs.cli.file;

import io.leasefs.cli.common.ClientCommand;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.protocol.FilePath;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "mv", description = "Rename a file or directory atomically.")
public final class MoveCommand extends ClientCommand {
    @Parameters(index = "0", paramLabel = "SOURCE", description = "The file or directory.")
    FilePath source;

    @Parameters(
            index = "1",
            paramLabel = "TARGET",
            converter = TargetPath.Converter.class,
            description = "The new path, or an existing directory to move into.")
    TargetPath target;

    @Option(
            names = {"-n", "--no-clobber"},
            description = "Fail rather than replace an existing file.")
    boolean shouldKeepTarget;

    @Override
    protected void runWithClient(LeaseFsClient client) throws IOException {
        client.renamePath(source.toString(), target.resolveName(client, source.getName()), !shouldKeepTarget);
    }
}
