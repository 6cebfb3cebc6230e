package io.leasefs.metadata.raft.backup;

import com.google.protobuf.UnsafeByteOperations;
import io.leasefs.metadata.log.LogStateMachine.FrozenImage;
import io.leasefs.metadata.log.Responses;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.ReadBackup;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.Pipe;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Streams one image at a time to an operator, in parts that the operator pulls. A thread serializes the image into a
 * pipe, so a backup uses neither the disk nor more memory than one part. Confined to the metadata loop.
 */
public final class BackupService {
    private static final Logger LOG = LoggerFactory.getLogger(BackupService.class);
    private static final int PART_BYTES = 2 << 20;
    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(1);

    private final EventLoop loop;
    private @Nullable Transfer transfer;

    public BackupService(EventLoop loop) {
        this.loop = loop;
    }

    /** Ends any earlier backup, and answers {@code request} with the first part of {@code image}. */
    public void startBackup(ReadBackup request, FrozenImage image, Consumer<MetadataResponse> callback) {
        endTransfer();
        try {
            Pipe pipe = Pipe.open();
            transfer = new Transfer(request.getBackupId(), Channels.newInputStream(pipe.source()), scheduleTimeout());
            Thread.ofPlatform().daemon().name("backup").start(() -> writeImage(image, pipe));
            readPart(request, callback);
        } catch (IOException error) {
            callback.accept(createFailure(error.toString()));
        }
    }

    /** Answers with the bytes at {@code offset}, which must follow the previous part. An empty part is the last. */
    public void readPart(ReadBackup request, Consumer<MetadataResponse> callback) {
        Transfer current = transfer;
        if (current == null
                || current.isReading
                || current.backupId != request.getBackupId()
                || current.offset != request.getOffset()) {
            callback.accept(createFailure("another backup has started, it timed out, or the server has restarted"));
            return;
        }
        current.isReading = true;
        current.idleTimer.cancel();
        current.idleTimer = scheduleTimeout();
        Thread.startVirtualThread(() -> {
            MetadataResponse response = readBytes(current.input);
            loop.execute(() -> {
                current.isReading = false;
                current.offset += response.getBackupBytes().size();
                if (response.getBackupBytes().isEmpty() && current.equals(transfer)) {
                    endTransfer();
                }
                callback.accept(response);
            });
        });
    }

    private EventLoop.Timer scheduleTimeout() {
        return loop.schedule(IDLE_TIMEOUT.toNanos(), this::endTransfer);
    }

    /** Closing the pipe ends the thread, which releases the image. */
    private void endTransfer() {
        if (transfer != null) {
            transfer.idleTimer.cancel();
            try {
                transfer.input.close();
            } catch (IOException error) {
                throw new UncheckedIOException(error);
            }
            transfer = null;
        }
    }

    private static void writeImage(FrozenImage image, Pipe pipe) {
        try (OutputStream output = new BufferedOutputStream(Channels.newOutputStream(pipe.sink()))) {
            image.writeImage(output);
        } catch (IOException error) {
            LOG.warn("A backup was abandoned: {}", error.toString());
        }
    }

    private static MetadataResponse readBytes(InputStream input) {
        try {
            return MetadataResponse.newBuilder()
                    .setBackupBytes(UnsafeByteOperations.unsafeWrap(input.readNBytes(PART_BYTES)))
                    .build();
        } catch (IOException error) {
            return createFailure(error.toString());
        }
    }

    private static MetadataResponse createFailure(String reason) {
        return Responses.wrapFailure(
                LeaseFsException.createFailure(ErrorCode.IO_ERROR, "the backup cannot continue: %s", reason));
    }

    private static final class Transfer {
        final long backupId;
        final InputStream input;
        EventLoop.Timer idleTimer;
        long offset;
        boolean isReading;

        Transfer(long backupId, InputStream input, EventLoop.Timer idleTimer) {
            this.backupId = backupId;
            this.input = input;
            this.idleTimer = idleTimer;
        }
    }
}
