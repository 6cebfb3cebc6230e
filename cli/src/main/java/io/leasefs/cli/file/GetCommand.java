package io.leasefs.cli.file;

import io.leasefs.cli.common.ClientCommand;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.client.LeaseFsInputStream;
import io.leasefs.protocol.FilePath;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "get",
        description = "Copy a file or tree out of LeaseFS. A failed copy leaves the local file as it was.")
public final class GetCommand extends ClientCommand {

    @Parameters(index = "0", paramLabel = "PATH", description = "The file. An open one ends at its last flush.")
    FilePath path;

    @Parameters(index = "1", paramLabel = "LOCAL", description = "The local file, its directory, or - for stdout.")
    String localName;

    @Option(
            names = {"-r", "--recursive"},
            description = "Copy a directory to LOCAL, or into it if it exists.")
    boolean isRecursive;

    @Mixin
    StreamCopier copier;

    @Mixin
    PrefixOption prefixOption;

    @Override
    protected void validateOptions() {
        if (localName.isEmpty()) {
            throw createUsageError("LOCAL must not be empty");
        }
        if (isRecursive && localName.equals("-")) {
            throw createUsageError("--recursive cannot write to stdout");
        }
    }

    @Override
    protected void runWithClient(LeaseFsClient client) throws IOException {
        Path localPath = Path.of(localName);
        Path localFile = Files.isDirectory(localPath) ? localPath.resolve(path.getName()) : localPath;
        if (isRecursive && Listings.isDirectory(client, path.toString())) {
            copyTree(client, localFile);
            return;
        }
        if (localName.endsWith("/") && !Files.isDirectory(localPath)) {
            throw new IOException(localName + ": Not a directory");
        }
        try (LeaseFsInputStream input = prefixOption.openFile(client, path.toString())) {
            if (localName.equals("-")) {
                copier.copyWithProgress(input, stdout, input.getKnownLength());
            } else {
                copier.runWithProgress(input.getKnownLength(), () -> writeFile(input, localFile));
            }
        }
    }

    private void copyTree(LeaseFsClient client, Path localDirectory) throws IOException {
        var totalBytes = new AtomicLong();
        if (!copier.isQuiet) {
            new Listings(client, false, _ -> {})
                    .visitTree(path.toString(), _ -> {}, (_, treeBytes, _) -> totalBytes.set(treeBytes));
        }
        Files.createDirectories(localDirectory);
        int prefixLength = path.isRoot() ? 0 : path.toString().length();
        copier.runWithProgress(totalBytes.get(), () -> {
            try (var copies = new ParallelCopies(this::reportFailure)) {
                new Listings(client, false, this::reportFailure, true).visitTree(path.toString(), entry -> {
                    Path localFile = Path.of(localDirectory + entry.path().substring(prefixLength));
                    if (entry.isDirectory()) {
                        try {
                            Files.createDirectories(localFile);
                        } catch (IOException error) {
                            copies.reportFailure(entry.path(), error);
                        }
                    } else {
                        copies.startCopy(entry.path(), entry.length(), () -> {
                            try (LeaseFsInputStream input = prefixOption.openFile(client, entry.path())) {
                                writeFile(input, localFile);
                            }
                        });
                    }
                });
            }
        });
    }

    private void writeFile(LeaseFsInputStream input, Path localFile) throws IOException {
        LocalFiles.writeFile(localFile, stdout, output -> copier.copyBytes(input, output));
    }
}
