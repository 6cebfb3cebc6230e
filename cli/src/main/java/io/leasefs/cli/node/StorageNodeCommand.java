package io.leasefs.cli.node;

import picocli.CommandLine.Option;

/** Runs a node that has data directories. */
abstract class StorageNodeCommand extends NodeCommand {
    @Option(
            names = "--format",
            description = "Format each empty or missing data directory before starting. Formatted ones are kept.")
    boolean shouldFormat;
}
