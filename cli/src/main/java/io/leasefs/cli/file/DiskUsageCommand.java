package io.leasefs.cli.file;

import io.leasefs.cli.common.ClientCommand;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.client.TreeLister;
import io.leasefs.protocol.FilePath;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "du", description = "Print the bytes under each directory, not counting replicas.")
public final class DiskUsageCommand extends ClientCommand {
    @Parameters(paramLabel = "PATH", defaultValue = "/", description = "Directories or files (default: /).")
    List<FilePath> paths;

    @Option(
            names = {"-s", "--summarize"},
            description = "Print only the total of each PATH.")
    boolean isSummary;

    @Mixin
    SizeOption sizeOption;

    @Override
    protected void runWithClient(LeaseFsClient client) throws IOException {
        runOnEachPath(paths, path -> {
            if (isSummary) {
                TreeLister.TreeBytes total = new TreeLister(client).measureTree(path);
                printTotal(path, total.byteCount(), total.isLowerBound());
            } else {
                new Listings(client, false, this::reportFailure).visitTree(path, _ -> {}, this::printTotal);
            }
        });
    }

    private void printTotal(String path, long totalBytes, boolean isLowerBound) throws IOException {
        stdout.printLine("%s%s\t%s", isLowerBound ? ">=" : "", sizeOption.formatSize(totalBytes), path);
    }
}
