package io.leasefs.chunkserver.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;

/** Keeps other processes out of a data directory. The operating system releases it when the process ends. */
public final class DirectoryLock implements Closeable {
    /** The directory is locked by another server. */
    public static final class HeldException extends IOException {
        HeldException(Path directory) {
            super("data directory " + directory + " is in use by another chunk server");
        }
    }

    private final FileChannel channel;

    public DirectoryLock(Path directory) throws IOException {
        channel = FileChannel.open(directory.resolve("lock"), CREATE, WRITE);
        try {
            if (!tryLock()) {
                throw new HeldException(directory);
            }
        } catch (IOException e) {
            channel.close();
            throw e;
        }
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private boolean tryLock() throws IOException {
        try {
            return channel.tryLock() != null;
        } catch (OverlappingFileLockException _) {
            return false;
        }
    }
}
