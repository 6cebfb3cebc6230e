package io.leasefs.cli.file;

import io.leasefs.cli.common.ClientCommand;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.error.NotFoundException;
import io.leasefs.protocol.wire.ErrorCode;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "rm", description = "Move files or directories to the trash.")
public final class RemoveCommand extends ClientCommand {
    @Parameters(paramLabel = "PATH", arity = "1..*", description = "The files or directories.")
    List<FilePath> paths;

    @Option(
            names = {"-r", "-R", "--recursive"},
            description = "Delete directories with their contents.")
    boolean isRecursive;

    @Option(
            names = {"-f", "--force"},
            description = "Ignore missing paths.")
    boolean ignoresMissingPaths;

    @Option(names = "--permanent", description = "Bypass the trash, so that nothing can be restored.")
    boolean isPermanent;

    @Override
    protected void runWithClient(LeaseFsClient client) throws IOException {
        runOnEachPath(paths, path -> {
            try {
                if (!isRecursive && Listings.isDirectory(client, path)) {
                    throw LeaseFsException.create(ErrorCode.IS_DIRECTORY, "%s is a directory; -r deletes it", path);
                }
                if (isPermanent) {
                    client.deletePathPermanently(path, isRecursive);
                } else {
                    client.deletePath(path, isRecursive);
                }
            } catch (NotFoundException error) {
                if (!ignoresMissingPaths) {
                    throw error;
                }
            }
        });
    }
}
