package io.leasefs.cli.common;

import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import io.leasefs.protocol.io.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;

/** Writes small files that may hold secrets. */
public final class PrivateFiles {
    private PrivateFiles() {}

    /**
     * Returns the path that a rename must replace in order to write {@code file}. A link whose target is missing is refused,
     * because its disk may not be mounted.
     */
    public static Path resolveSymbolicLink(Path file) throws IOException {
        if (!Files.isSymbolicLink(file)) {
            return file;
        }
        if (!Files.exists(file)) {
            throw new IOException(file + " is a symbolic link whose target does not exist");
        }
        return file.toRealPath();
    }

    /** Replaces {@code file} atomically and durably. At no time can anyone but its owner read it. */
    public static void writeText(Path file, String text) throws IOException {
        Path targetFile = resolveSymbolicLink(file);
        Path directory = Files.createDirectories(targetFile.toAbsolutePath().getParent());
        Path temporaryFile = Files.createTempFile(
                directory,
                file.getFileName().toString(),
                ".tmp",
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        try {
            Files.writeString(temporaryFile, text, WRITE, SYNC);
            DurableFiles.renamePath(temporaryFile, targetFile);
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
    }
}
