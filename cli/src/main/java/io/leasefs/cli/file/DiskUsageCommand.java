package io.leasefs.cli.file;

import io.leasefs.cli.common.ClientCommand;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.protocol.FilePath;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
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
        runOnEachPath(paths, path -> sumLengths(new Listings(client, false), path, true));
    }

    private long sumLengths(Listings listings, String path, boolean shouldPrint) throws IOException {
        var totalBytes = new AtomicLong();
        listings.visitEntries(
                path,
                entry -> totalBytes.addAndGet(
                        entry.isDirectory() ? sumLengths(listings, entry.path(), !isSummary) : entry.length()));
        if (shouldPrint) {
            stdout.printLine("%s\t%s", sizeOption.formatSize(totalBytes.get()), path);
        }
        return totalBytes.get();
    }
}
