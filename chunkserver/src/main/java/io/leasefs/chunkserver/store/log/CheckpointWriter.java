package io.leasefs.chunkserver.store.log;

import io.leasefs.chunkserver.wire.Checkpoint;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes one generation of both checkpoint files, which replaces the earlier one at its first commit. Each write and
 * each sync is a disk task of its own, so a flush waits for one at most. One operation runs at a time, and after a
 * failure only {@link #closeFiles} may follow.
 */
final class CheckpointWriter {
    private static final Logger LOG = LoggerFactory.getLogger(CheckpointWriter.class);

    private final OpenLog log;
    private final Disk disk;
    private final List<DiskFile> files = new ArrayList<>();
    private long sizeBytes;
    private long committedBytes;
    private long firstCommitBytes;

    CheckpointWriter(OpenLog log) {
        this.log = log;
        this.disk = log.attachedDisk().disk();
    }

    long getSizeBytes() {
        return sizeBytes;
    }

    long getFirstCommitBytes() {
        return firstCommitBytes;
    }

    /** Calls {@code encoder} on a disk thread. */
    CompletableFuture<Void> appendFrame(Supplier<Checkpoint> encoder) {
        return log.runInBackground(() -> writeFrame(0, CheckpointFiles.encodeFrame(encoder.get())))
                .thenCompose(frame -> log.runInBackground(() -> writeFrame(1, frame)))
                .thenAccept(frame -> sizeBytes += frame.capacity());
    }

    /** Makes the frames durable in both copies. */
    CompletableFuture<Void> commitFrames() {
        CompletableFuture<Void> synced = log.runActionInBackground(
                        () -> files.get(0).sync())
                .thenCompose(_ -> log.runActionInBackground(() -> files.get(1).sync()));
        if (committedBytes > 0) {
            return synced.thenRun(() -> committedBytes = sizeBytes);
        }
        return synced.thenRun(() -> {
                    committedBytes = sizeBytes;
                    firstCommitBytes = sizeBytes;
                })
                .thenCompose(_ -> log.runActionInBackground(() -> CheckpointFiles.installTemporaryFiles(disk)));
    }

    /** Removes the frames that are not committed: a restarted process could read them although their sync failed. */
    CompletableFuture<Void> closeFiles() {
        return log.runActionInBackground(() -> {
            for (DiskFile file : files) {
                try (file) {
                    if (committedBytes < file.getSize()) {
                        file.truncate(committedBytes);
                    }
                } catch (IOException error) {
                    LOG.warn("Cannot close a checkpoint file on disk {}: {}", disk.getName(), error.toString());
                }
            }
        });
    }

    private ByteBuffer writeFrame(int copyIndex, ByteBuffer frame) throws IOException {
        if (files.size() == copyIndex) {
            files.add(disk.createUncachedFile(CheckpointFiles.getTemporaryPath(copyIndex)));
        }
        files.get(copyIndex).writeBytes(sizeBytes, frame.duplicate());
        return frame;
    }
}
