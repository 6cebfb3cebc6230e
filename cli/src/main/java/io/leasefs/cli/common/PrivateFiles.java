package io.leasefs.cli.common;

import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import io.leasefs.metadata.raft.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;

/** Writes small files that may hold secrets. */
public final class PrivateFiles {
    private PrivateFiles() {}

    /** Replaces {@code file} atomically and durably. At no time can anyone but its owner read it. */
    public static void writeText(Path file, String text) throws IOException {
        Path directory = Files.createDirectories(file.toAbsolutePath().getParent());
        Path temporaryFile = Files.createTempFile(
                directory,
                file.getFileName().toString(),
                ".tmp",
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        try {
            Files.writeString(temporaryFile, text, WRITE, SYNC);
            DurableFiles.renamePath(temporaryFile, file);
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
    }
}
