package io.leasefs.cli.file;

import io.leasefs.cli.common.PrivateFiles;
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
import java.util.regex.Pattern;

/** Writes a local file so that a failure leaves it as it was. */
final class LocalFiles {
    private static final Pattern STDOUT_PATH = Pattern.compile("/dev/stdout|(/dev|/proc/self)/fd/1");
    private static final Pattern DESCRIPTOR_PATH = Pattern.compile("/dev/stderr|(/dev|/proc/\\w+)/fd/\\d+");

    interface ContentWriter {
        void writeContent(OutputStream output) throws IOException;
    }

    private LocalFiles() {}

    static void writeFile(Path localFile, OutputStream stdout, ContentWriter writer) throws IOException {
        if (STDOUT_PATH.matcher(localFile.toString()).matches()) {
            // Opening the path would give another file offset than the caller's.
            writer.writeContent(stdout);
        } else if (!Files.exists(localFile)) {
            replaceFile(writer, PrivateFiles.resolveSymbolicLink(localFile).toAbsolutePath());
        } else if (DESCRIPTOR_PATH.matcher(localFile.toString()).matches()) {
            // The caller keeps writing to this descriptor, so its file must be neither replaced nor truncated.
            try (OutputStream output = Files.newOutputStream(localFile, StandardOpenOption.APPEND)) {
                writer.writeContent(output);
            }
        } else if (Files.isRegularFile(localFile)) {
            replaceFile(writer, localFile.toRealPath());
        } else {
            // A rename would replace the device or the pipe.
            try (OutputStream output = Files.newOutputStream(localFile)) {
                writer.writeContent(output);
            }
        }
    }

    private static void replaceFile(ContentWriter writer, Path localFile) throws IOException {
        Path parentDirectory = localFile.resolveSibling("");
        if (!Files.isDirectory(parentDirectory)) {
            throw new NoSuchFileException(parentDirectory.toString());
        }
        Path temporaryFile = localFile.resolveSibling(".leasefs-" + UUID.randomUUID() + ".tmp");
        // Deletes the temporary file also if SIGINT or SIGTERM ends the command.
        temporaryFile.toFile().deleteOnExit();
        try (var channel = FileChannel.open(temporaryFile, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
            if (Files.exists(localFile)) {
                Files.setPosixFilePermissions(temporaryFile, Files.getPosixFilePermissions(localFile));
            }
            writer.writeContent(Channels.newOutputStream(channel));
            channel.force(false);
            Files.move(temporaryFile, localFile, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
    }
}
