package io.leasefs.cli.file;

import io.leasefs.cli.common.ClientCommand;
import io.leasefs.client.FileStatus;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.protocol.FilePath;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "ls", description = "List directories.")
public final class ListCommand extends ClientCommand {
    @Parameters(paramLabel = "PATH", defaultValue = "/", description = "Directories or files (default: /).")
    List<FilePath> paths;

    @Option(names = "-l", description = "Add the state, the length and the modification time.")
    boolean isLongFormat;

    @Option(
            names = {"-R", "--recursive"},
            description = "List the full path of everything below PATH.")
    boolean isRecursive;

    @Mixin
    SizeOption sizeOption;

    @Override
    protected void runWithClient(LeaseFsClient client) throws IOException {
        var listings = new Listings(client, false, this::reportFailure);
        runOnEachPath(paths, path -> {
            if (isRecursive) {
                listings.visitTree(path, entry -> printEntry(entry, true));
            } else {
                listings.visitEntries(
                        path,
                        entry -> printEntry(
                                entry, paths.size() > 1 || entry.path().equals(path)));
            }
        });
    }

    private void printEntry(FileStatus entry, boolean showsFullPath) throws IOException {
        String name = showsFullPath ? entry.path() : entry.getName();
        if (!isLongFormat) {
            stdout.printLine("%s", name);
            return;
        }
        stdout.printLine(
                "%-10s %14s %s %s",
                describeState(entry),
                (entry.isLengthLowerBound() ? ">=" : "") + sizeOption.formatSize(entry.length()),
                Instant.ofEpochMilli(entry.modificationTimeMillis()).truncatedTo(ChronoUnit.SECONDS),
                name);
    }

    private static String describeState(FileStatus entry) {
        if (entry.isDirectory()) {
            return "directory";
        }
        if (entry.isRecovering()) {
            return "recovering";
        }
        return entry.isOpen() ? "open" : "closed";
    }
}
