package io.leasefs.metadata.raft;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * A large file that is kept open across its deletion, so that its blocks are freed in steps. A file system that is mounted
 * with {@code discard} otherwise delays the log's syncs for as long as the device takes to discard all of them.
 */
final class ObsoleteFile implements Closeable {
    private static final long STEP_BYTES = 8 << 20;
    private static final Duration STEP_INTERVAL = Duration.ofMillis(50);

    private final Path path;
    private final FileChannel channel;
    private final boolean hasOtherLinks;

    ObsoleteFile(Path path) throws IOException {
        this.path = path;
        hasOtherLinks = !Files.getAttribute(path, "unix:nlink").equals(1);
        channel = FileChannel.open(path, StandardOpenOption.WRITE);
    }

    /** Frees all blocks but those of the last step, if the file has been deleted. It blocks. */
    void freeBlocks(BooleanSupplier isCancelled) throws IOException {
        if (hasOtherLinks || !Files.notExists(path)) {
            return;
        }
        while (channel.size() > STEP_BYTES && !isCancelled.getAsBoolean()) {
            channel.truncate(channel.size() - STEP_BYTES);
            // A journaling file system discards at a commit.
            channel.force(false);
            Uninterruptibles.sleepUninterruptibly(STEP_INTERVAL);
        }
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
