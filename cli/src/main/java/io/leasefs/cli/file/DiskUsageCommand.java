package io.leasefs.cli.file;

import java.util.List;
import io.leasefs.protocol.FilePath;
import picocli.CommandLine.Mixin;
import io.leasefs.client.LeaseFsClient;
import java.util.concurrent.atomic.AtomicLong;
import io.leasefs.cli.common.ClientCommand;
import java.io.IOException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
@Command(name = "du", description = "Print the bytes under each directory, not counting replicas.")
public final class DiskUsageCommand extends ClientCommand {
    @Parameters(paramLabel = "PATH", defaultValue = "/", description = "Directories or files (default: /).")
    List<FilePath> paths;

    @Option(names = {"-s", "--summarize"}, description = "Print only the total of each PATH.")
    boolean isSummary;

    @Mixin
    SizeOption sizeOption;

    @Override
    protected void runWithClient(LeaseFsClient client) throws IOException {
        runOnEachPath(paths, path -> sumLengths(new Listings(client, false), path, true));
    }

    private long sumLengths(Listings listings, String path, boolean shouldPrint) throws IOException {
        var totalBytes = new AtomicLong();
        listings.visitEntries(path, entry -> totalBytes.addAndGet(
                entry.isDirectory() ? sumLengths(listings, entry.path(), !isSummary) : entry.length()));
        if (shouldPrint) {
            stdout.printLine("%s\t%s", sizeOption.formatSize(totalBytes.get()), path);
        }
        return totalBytes.get();
    }
}
