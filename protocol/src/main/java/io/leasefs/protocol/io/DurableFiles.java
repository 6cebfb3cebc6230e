package io.leasefs.protocol.io;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.READ;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;

/** File operations whose effect survives a power loss once they return. */
public final class DurableFiles {
    public static final String TEMPORARY_SUFFIX = ".tmp";

    private DurableFiles() {}

    /** Syncs a file or a directory. */
    public static void syncPath(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, READ)) {
            channel.force(true);
        }
    }

    public static void syncParent(Path path) throws IOException {
        syncPath(path.toAbsolutePath().resolveSibling("."));
    }

    public static void renamePath(Path source, Path target) throws IOException {
        Files.move(source, target, ATOMIC_MOVE);
        syncParent(target);
    }

    /** Deletes a file or a directory tree, if it exists. */
    public static void deletePath(Path path) throws IOException {
        if (checkExistence(path)) {
            MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
            syncParent(path);
        }
    }

    /** Unlike {@link Files#exists}, it throws if the file system gives no answer. */
    public static boolean checkExistence(Path path) throws IOException {
        try {
            Files.readAttributes(path, BasicFileAttributes.class);
            return true;
        } catch (NoSuchFileException e) {
            return false;
        }
    }

    /** Returns the entries of {@code directory}, sorted by name. Unlike {@link Files#list}, it throws no unchecked exception. */
    public static List<Path> listDirectory(Path directory) throws IOException {
        return MoreFiles.listFiles(directory).stream().sorted().toList();
    }

    /** Replaces the content of {@code file} atomically. */
    public static void replaceFile(Path file, byte[] content) throws IOException {
        Path temporaryFile = getTemporaryFile(file);
        Files.write(temporaryFile, content);
        syncPath(temporaryFile);
        renamePath(temporaryFile, file);
    }

    public static Path getTemporaryFile(Path file) {
        return file.resolveSibling(file.getFileName() + TEMPORARY_SUFFIX);
    }
}
