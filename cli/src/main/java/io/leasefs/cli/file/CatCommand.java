package io.leasefs.cli.file;

import io.leasefs.cli.common.ClientCommand;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.client.LeaseFsInputStream;
import io.leasefs.protocol.FilePath;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "cat", description = "Print files. An open file ends at its last flush.")
public final class CatCommand extends ClientCommand {
    @Parameters(paramLabel = "PATH", arity = "1..*", description = "The files.")
    List<FilePath> paths;

    @Mixin
    PrefixOption prefixOption;

    @Override
    protected void runWithClient(LeaseFsClient client) throws IOException {
        runOnEachPath(paths, path -> {
            try (LeaseFsInputStream input = prefixOption.openFile(client, path)) {
                StreamCopier.copyStream(input, stdout);
            }
        });
    }
}
