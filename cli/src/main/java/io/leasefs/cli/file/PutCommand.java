package io.leasefs.cli.file;

import io.leasefs.cli.common.ClientCommand;
import io.leasefs.client.CreateOptions;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.client.LeaseFsOutputStream;
import io.leasefs.protocol.error.AlreadyExistsException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "put", description = "Copy a local file into LeaseFS. It appears whole or not at all.")
public final class PutCommand extends ClientCommand {
    @Parameters(index = "0", paramLabel = "LOCAL", description = "The local file, or - for stdin.")
    Path localPath;

    @Parameters(
            index = "1",
            paramLabel = "PATH",
            converter = TargetPath.Converter.class,
            description = "The new file, or its directory. Missing parent directories are created.")
    TargetPath target;

    @Option(
            names = {"-f", "--overwrite"},
            description = "Replace an existing file.")
    boolean shouldOverwrite;

    @Mixin
    StreamCopier copier;

    @Override
    protected void runWithClient(LeaseFsClient client) throws IOException {
        if (localPath.toString().equals("-")) {
            if (target.hasTrailingSlash()) {
                throw createUsageError("PATH must name a file when LOCAL is -");
            }
            publishFile(client, System.in, 0, target.path().toString());
            return;
        }
        if (Files.isDirectory(localPath)) {
            throw new IOException(localPath + ": Is a directory");
        }
        try (InputStream input = Files.newInputStream(localPath)) {
            publishFile(
                    client,
                    input,
                    Files.size(localPath),
                    target.resolveName(client, localPath.getFileName().toString()));
        }
    }

    private void publishFile(LeaseFsClient client, InputStream input, long totalBytes, String path) throws IOException {
        var options = CreateOptions.DEFAULT
                .withOverwrite(shouldOverwrite)
                .withCreateParents(true)
                .withPublishOnClose(true);
        try {
            // No try-with-resources: a close after a failed read would publish a partial file. Closing the client
            // aborts the stream instead.
            LeaseFsOutputStream output = client.createFile(path, options);
            copier.copyWithProgress(input, output, totalBytes);
            output.close();
        } catch (AlreadyExistsException error) {
            throw new IOException(error.getMessage() + "; --overwrite replaces a file", error);
        }
    }
}
