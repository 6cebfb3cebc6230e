package io.leasefs.cli.cluster;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** Mutual exclusion between concurrent {@code cluster} commands. */
final class FileLocks {
    private FileLocks() {}

    interface Action {
        void runAction() throws IOException;
    }

    /** Synchronized, because a file lock does not exclude the threads of its own process. */
    static synchronized void runWithLock(Path lockFile, Action action) throws IOException {
        try (FileChannel channel = FileChannel.open(lockFile, CREATE, WRITE)) {
            channel.lock();
            action.runAction();
        }
    }
}
