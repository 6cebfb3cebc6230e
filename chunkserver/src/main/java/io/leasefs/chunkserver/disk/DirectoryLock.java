package io.leasefs.chunkserver.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Keeps other processes out of a data directory. The operating system releases it when the process ends. */
public final class DirectoryLock implements Closeable {
    /** The directory is locked by another server. */
    public static final class HeldException extends IOException {
        HeldException(Path directory) {
            super("data directory " + directory + " is in use by another chunk server");
        }
    }

    private final Path path;
    private final FileChannel channel;
    private final @Nullable Object fileKey;

    public DirectoryLock(Path directory) throws IOException {
        path = directory.resolve("lock");
        channel = FileChannel.open(path, CREATE, WRITE);
        try {
            if (!tryLock()) {
                throw new HeldException(directory);
            }
            fileKey = readFileKey();
        } catch (IOException e) {
            channel.close();
            throw e;
        }
    }

    /** Fails if another file system was mounted over the directory, whose files must not mix with the old ones. */
    void checkFileIdentity() throws IOException {
        if (!Objects.equals(fileKey, readFileKey())) {
            throw new NoSuchFileException(path.toString(), null, "the locked file was replaced");
        }
    }

    @Override
    public void close() {
        try {
            channel.close();
        } catch (IOException _) {
            // The descriptor, and with it the lock, is released in any case.
        }
    }

    private @Nullable Object readFileKey() throws IOException {
        return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
    }

    private boolean tryLock() throws IOException {
        try {
            return channel.tryLock() != null;
        } catch (OverlappingFileLockException _) {
            return false;
        }
    }
}
