package io.leasefs.cli.record;

import io.leasefs.client.ClientConfig;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.client.write.AsyncWriter;
import io.leasefs.protocol.error.ErrorMessages;
import io.leasefs.recorder.RecorderSettings;
import io.leasefs.recorder.RecorderSettings.Role;
import io.leasefs.recorder.upload.SingleFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.ReadableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Copies stdin to one file without parsing it, and flushes at exact multiples of a size. A printer thread waits for the flushes,
 * so that a slow one does not delay the input.
 */
final class SizedCopy {
    private static final int BUFFER_BYTES = 1 << 20;
    private static final int MAX_PENDING_FLUSH_COUNT = 4096;

    private final RecorderSettings settings;
    private final long flushBytes;
    private final LongConsumer lengthPrinter;
    private final ReadableByteChannel input = StandardInput.openChannel();
    private final ExecutorService printer = Executors.newSingleThreadExecutor();
    private final Semaphore flushPermits = new Semaphore(MAX_PENDING_FLUSH_COUNT);
    private final ByteBuffer buffer = ByteBuffer.allocateDirect(BUFFER_BYTES).limit(0);
    private long unflushedBytes;
    private long printedLength = -1;
    private boolean hasInputEnded;
    private @Nullable IOException inputError;

    SizedCopy(RecorderSettings settings, long flushBytes, LongConsumer lengthPrinter) {
        this.settings = settings;
        this.flushBytes = flushBytes;
        this.lengthPrinter = lengthPrinter;
    }

    /** Throws a {@link CompletionException} if the cluster fails. */
    void copyInput(ClientConfig config) throws IOException {
        String path = settings.names().pattern();
        TerminationSignals.installHandlers(path, this::closeInput);
        try (LeaseFsClient client = LeaseFsClient.connect(config);
                printer) {
            if (settings.role() == Role.STANDBY && !readInput()) {
                System.err.println("leasefs: stopped before the first byte of input, so no recorder was fenced");
            } else {
                boolean isLive = !Files.isRegularFile(Path.of("/dev/stdin"));
                copyToFile(new SingleFile(
                        client.getAsyncClient(),
                        path,
                        settings.getOpenMode(),
                        settings.feedName(),
                        settings.isFeedNamed(),
                        isLive,
                        _ -> {}));
            }
        }
        if (inputError != null) {
            throw new IOException("cannot read stdin: " + inputError.getMessage(), inputError);
        }
    }

    private void copyToFile(SingleFile file) {
        file.acquireAccess().join();
        AsyncWriter writer = file.getWriter().join();
        do {
            unflushedBytes += buffer.remaining();
            writer.write(buffer).join();
            if (unflushedBytes == flushBytes) {
                unflushedBytes = 0;
                printWhenAcknowledged(writer.flush());
            }
        } while (readInput());
        if (hasInputEnded) {
            // The leader may be down, and the last bytes must not wait for it.
            printWhenAcknowledged(writer.flush());
            var _ = file.markSourceEnded(false).handle((_, _) -> true).join();
        }
        long length = writer.close().join();
        printer.execute(() -> printLength(length));
    }

    /** Ends the copy before the end of input. Any thread may call it. */
    private void closeInput() {
        try {
            input.close();
        } catch (IOException error) {
            ErrorMessages.printError(error);
        }
    }

    /** Reads at least one byte into {@code buffer}, and returns false if the input has ended, was closed or has failed. */
    private boolean readInput() {
        try {
            buffer.clear().limit((int) Math.min(BUFFER_BYTES, flushBytes - unflushedBytes));
            hasInputEnded = StandardInput.readBlocking(input, buffer) < 0;
            buffer.flip();
            return !hasInputEnded;
        } catch (ClosedChannelException error) {
            return false;
        } catch (IOException error) {
            inputError = error;
            return false;
        }
    }

    private void printWhenAcknowledged(CompletableFuture<Long> flush) {
        flushPermits.acquireUninterruptibly();
        printer.execute(() -> {
            try {
                printLength(flush.join());
            } catch (CompletionException error) {
                // The stream has failed, and closing it reports the cause.
                closeInput();
            } finally {
                flushPermits.release();
            }
        });
    }

    private void printLength(long length) {
        if (length > printedLength) {
            printedLength = length;
            lengthPrinter.accept(length);
        }
    }
}
