package io.leasefs.cli.common;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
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
            moveDurably(temporaryFile, file);
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
    }

    /** Renames {@code source} to {@code target}, which is in the same directory. */
    public static void moveDurably(Path source, Path target) throws IOException {
        Files.move(source, target, ATOMIC_MOVE);
        try (FileChannel channel = FileChannel.open(target.toAbsolutePath().getParent())) {
            channel.force(true);
        }
    }
}
