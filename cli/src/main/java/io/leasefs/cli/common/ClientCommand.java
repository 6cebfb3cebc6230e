package io.leasefs.cli.common;

import io.leasefs.client.LeaseFsClient;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.error.LeaseFsException;
import java.io.IOException;
import java.util.List;

/** A command that works through a {@link LeaseFsClient}. */
public abstract class ClientCommand extends Subcommand {
    /** An operation on one of a command's paths. */
    protected interface PathAction {
        void runOnPath(String path) throws IOException;
    }

    protected abstract void runWithClient(LeaseFsClient client) throws IOException;

    /** Checks the combination of options, before the configuration is read. */
    protected void validateOptions() {}

    @Override
    protected final void runCommand() throws IOException {
        validateOptions();
        try (LeaseFsClient client = LeaseFsClient.connect(loadClientConfig())) {
            runWithClient(client);
        }
    }

    /** As in a shell, a failure of one path does not keep the later paths from being tried. */
    protected final void runOnEachPath(List<FilePath> paths, PathAction action) throws IOException {
        for (FilePath path : paths) {
            try {
                action.runOnPath(path.toString());
            } catch (LeaseFsException error) {
                reportFailure(error);
            }
        }
    }
}
