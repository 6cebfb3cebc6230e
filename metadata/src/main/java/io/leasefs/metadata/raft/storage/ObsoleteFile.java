package io.leasefs.metadata.raft.storage;

import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;

/**
 * A large file that is kept open across its deletion, so that its blocks are freed in steps. A file system that is mounted
 * with {@code discard} otherwise delays the log's syncs for as long as the device takes to discard all of them.
 */
public final class ObsoleteFile implements Closeable {
    private static final long STEP_BYTES = 8 << 20;
    private static final Duration STEP_INTERVAL = Duration.ofMillis(50);

    private final Path path;
    private final Object fileKey;
    private final FileChannel channel;

    public ObsoleteFile(Path path) throws IOException {
        this.path = path;
        fileKey = Files.getAttribute(path, "fileKey");
        channel = FileChannel.open(path, StandardOpenOption.WRITE);
    }

    /** Blocks while the file's path exists. */
    public void waitForDeletion(BooleanSupplier isCancelled) {
        while (Files.exists(path) && !isCancelled.getAsBoolean()) {
            Uninterruptibles.sleepUninterruptibly(STEP_INTERVAL);
        }
    }

    /** Frees all blocks but those of the last step, if the file has no name left and no reader. It blocks. */
    public void freeBlocks(BooleanSupplier isCancelled) throws IOException {
        if (!isUnreachable()) {
            return;
        }
        while (getSizeBytes() > STEP_BYTES && !isCancelled.getAsBoolean()) {
            channel.truncate(getSizeBytes() - STEP_BYTES);
            // A journaling file system discards at a commit.
            channel.force(false);
            Uninterruptibles.sleepUninterruptibly(STEP_INTERVAL);
        }
    }

    long getSizeBytes() throws IOException {
        return channel.size();
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    /** An operator may add a hard link at any time, and Java has no fstat, so the descriptor is inspected in /proc. */
    private boolean isUnreachable() throws IOException {
        for (Path descriptor : MoreFiles.listFiles(Path.of("/proc/self/fd"))) {
            try {
                Map<String, Object> attributes = Files.readAttributes(descriptor, "unix:fileKey,nlink");
                if (fileKey.equals(attributes.get("fileKey"))) {
                    return Objects.equals(attributes.get("nlink"), 0)
                            && FileLeases.isOnlyDescriptor(
                                    Integer.parseInt(descriptor.getFileName().toString()));
                }
            } catch (NoSuchFileException _) {
                // Another descriptor was closed after the listing.
            }
        }
        return false;
    }
}
