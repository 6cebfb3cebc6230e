package io.leasefs.cli.file;

import io.leasefs.cli.common.ClientCommand;
import io.leasefs.client.CreateOptions;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.client.LeaseFsOutputStream;
import io.leasefs.protocol.error.AlreadyExistsException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "put", description = "Copy a local file or tree into LeaseFS. Each file appears whole or not at all.")
public final class PutCommand extends ClientCommand {
    /** Opening such a path would ignore the descriptor's offset, and read a closed stdin as empty. */
    private static final Pattern STDIN_PATH = Pattern.compile("/dev/stdin|(/dev|/proc/self)/fd/0");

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

    @Option(
            names = {"-r", "--recursive"},
            description = "Copy a directory to PATH, or into it if it exists.")
    boolean isRecursive;

    @Option(
            names = {"-L", "--dereference"},
            description =
                    "With --recursive, copy the targets of the symbolic links in the directory. Otherwise each link is reported as a failure.")
    boolean shouldDereference;

    @Mixin
    StreamCopier copier;

    @Override
    protected void validateOptions() {
        if (localPath.toString().isEmpty()) {
            throw createUsageError("LOCAL must not be empty");
        }
    }

    @Override
    protected void runWithClient(LeaseFsClient client) throws IOException {
        if (localPath.toString().equals("-")) {
            if (target.hasTrailingSlash()) {
                throw createUsageError("PATH must name a file when LOCAL is -");
            }
            copier.runWithProgress(
                    0, () -> publishFile(client, System.in, target.path().toString()));
            return;
        }
        boolean isDirectory = Files.isDirectory(localPath);
        if (isDirectory && !isRecursive) {
            throw new IOException(localPath + ": Is a directory; --recursive copies it");
        }
        // As with cp, DIRECTORY/. names the content of a directory.
        String name = Objects.toString(localPath.getFileName(), ".");
        String path =
                name.equals(".") || name.equals("..") ? target.path().toString() : target.resolveName(client, name);
        if (isDirectory) {
            copyTree(client, path);
        } else {
            copier.runWithProgress(Files.size(localPath), () -> publishFile(client, localPath, path));
        }
    }

    private void copyTree(LeaseFsClient client, String path) throws IOException {
        Path treeRoot = getTreeRoot();
        var totalBytes = new AtomicLong();
        if (!copier.isQuiet) {
            visitLocalTree(
                    (_, attributes) -> totalBytes.addAndGet(attributes.isRegularFile() ? attributes.size() : 0),
                    (_, _) -> {});
        }
        client.createDirectory(path, true);
        copier.runWithProgress(totalBytes.get(), () -> {
            try (var copies = new ParallelCopies(this::reportFailure)) {
                visitLocalTree(
                        (file, attributes) -> copies.startCopy(file.toString(), attributes.size(), () -> {
                            // Decoding replaces invalid bytes, so several names could become one.
                            if (!Path.of(file.toString()).equals(file)) {
                                throw new IOException("its name is not UTF-8");
                            }
                            String filePath = path + "/" + treeRoot.relativize(file);
                            if (attributes.isDirectory()) {
                                client.createDirectory(filePath, true);
                            } else if (attributes.isRegularFile()) {
                                publishFile(client, file, filePath);
                            } else if (attributes.isSymbolicLink()) {
                                throw new IOException("it is a symbolic link; --dereference copies its target");
                            } else {
                                throw new IOException("it is neither a regular file nor a directory");
                            }
                        }),
                        (file, error) -> copies.reportFailure(file.toString(), error));
            }
        });
    }

    /** LOCAL itself may be a symbolic link, which is always followed. */
    private Path getTreeRoot() throws IOException {
        return Files.isSymbolicLink(localPath) ? localPath.toRealPath() : localPath;
    }

    private void visitLocalTree(
            BiConsumer<Path, BasicFileAttributes> visitor, BiConsumer<Path, IOException> failureListener)
            throws IOException {
        Files.walkFileTree(
                getTreeRoot(),
                shouldDereference ? Set.of(FileVisitOption.FOLLOW_LINKS) : Set.of(),
                Integer.MAX_VALUE,
                new SimpleFileVisitor<>() {
                    @Override
                    public FileVisitResult preVisitDirectory(Path directory, BasicFileAttributes attributes) {
                        return visitFile(directory, attributes);
                    }

                    @Override
                    public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
                        visitor.accept(file, attributes);
                        return FileVisitResult.CONTINUE;
                    }

                    @Override
                    public FileVisitResult visitFileFailed(Path file, IOException error) {
                        failureListener.accept(file, error);
                        return FileVisitResult.CONTINUE;
                    }
                });
    }

    private void publishFile(LeaseFsClient client, Path localFile, String path) throws IOException {
        try (InputStream input =
                STDIN_PATH.matcher(localFile.toString()).matches() ? System.in : Files.newInputStream(localFile)) {
            publishFile(client, input, path);
        }
    }

    private void publishFile(LeaseFsClient client, InputStream input, String path) throws IOException {
        var options = CreateOptions.DEFAULT
                .withOverwrite(shouldOverwrite)
                .withCreateParents(true)
                .withPublishOnClose(true);
        try {
            // No try-with-resources: a close after a failed read would publish a partial file.
            LeaseFsOutputStream output = client.createFile(path, options);
            try {
                copier.copyBytes(input, output);
            } catch (IOException error) {
                output.abort();
                throw error;
            }
            output.close();
        } catch (AlreadyExistsException error) {
            throw new IOException(error.getMessage() + "; --overwrite replaces a file", error);
        }
    }
}
