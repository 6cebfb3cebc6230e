package io.leasefs.cli.file;

import io.leasefs.cli.common.ClientCommand;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.client.LeaseFsInputStream;
import io.leasefs.protocol.FilePath;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.UUID;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "get", description = "Copy a file out of LeaseFS. A failed copy leaves LOCAL as it was.")
public final class GetCommand extends ClientCommand {
    @Parameters(index = "0", paramLabel = "PATH", description = "The file. An open one ends at its last flush.")
    FilePath path;

    @Parameters(index = "1", paramLabel = "LOCAL", description = "The local file, its directory, or - for stdout.")
    Path localPath;

    @Mixin
    StreamCopier copier;

    @Override
    protected void runWithClient(LeaseFsClient client) throws IOException {
        try (LeaseFsInputStream input = client.openFile(path.toString())) {
            Path localFile = Files.isDirectory(localPath) ? localPath.resolve(path.getName()) : localPath;
            if (localPath.toString().equals("-")) {
                copier.copyWithProgress(input, stdout, input.getLength());
            } else if (!Files.exists(localFile)) {
                replaceFile(input, localFile.toAbsolutePath());
            } else if (Files.isRegularFile(localFile)) {
                replaceFile(input, localFile.toRealPath());
            } else {
                // A rename would replace the device or the pipe.
                try (OutputStream output = Files.newOutputStream(localFile)) {
                    copier.copyWithProgress(input, output, input.getLength());
                }
            }
        }
    }

    private void replaceFile(LeaseFsInputStream input, Path localFile) throws IOException {
        Path parentDirectory = localFile.resolveSibling("");
        if (!Files.isDirectory(parentDirectory)) {
            throw new NoSuchFileException(parentDirectory.toString());
        }
        Path temporaryFile = localFile.resolveSibling(".leasefs-" + UUID.randomUUID() + ".tmp");
        // Covers SIGINT and SIGTERM.
        temporaryFile.toFile().deleteOnExit();
        try (var channel = FileChannel.open(temporaryFile, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
            if (Files.exists(localFile)) {
                Files.setPosixFilePermissions(temporaryFile, Files.getPosixFilePermissions(localFile));
            }
            copier.copyWithProgress(input, Channels.newOutputStream(channel), input.getLength());
            channel.force(false);
            Files.move(temporaryFile, localFile, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
    }
}
