package io.leasefs.cli.node;

import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** Runs a node that has data directories. */
abstract class StorageNodeCommand extends NodeCommand {
    @Option(
            names = "--format",
            description = "Format each empty or missing data directory before starting. Formatted ones are kept.")
    boolean shouldFormat;

    @Option(names = "--format-only", description = "Format as --format does, and exit.")
    boolean shouldOnlyFormat;

    abstract void formatStorage(Path configFile) throws IOException;

    @Override
    protected void runCommand() throws IOException, InterruptedException {
        if (shouldOnlyFormat) {
            formatStorage(getConfigFile());
        } else {
            super.runCommand();
        }
    }
}
