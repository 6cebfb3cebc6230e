package io.leasefs.cli.file;

import com.google.common.util.concurrent.Uninterruptibles;
import io.leasefs.protocol.config.ByteCounts;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import picocli.CommandLine.Option;

/** Copies streams, and reports the progress of a long copy on stderr. */
final class StreamCopier {
    private static final int INITIAL_BUFFER_BYTES = 64 << 10;
    private static final int BUFFER_BYTES = 1 << 20;
    private static final long FIRST_REPORT_MILLIS = 2000;
    private static final long TERMINAL_REPORT_MILLIS = 500;
    private static final long LOG_REPORT_MILLIS = 5000;

    @Option(
            names = {"-q", "--quiet"},
            description = "Print no progress.")
    boolean isQuiet;

    private final AtomicLong copiedBytes = new AtomicLong();

    interface CopyTask {
        void runCopy() throws IOException;
    }

    /** Copies without reporting progress. */
    static void copyStream(InputStream input, OutputStream output) throws IOException {
        new StreamCopier().copyBytes(input, output);
    }

    /** Copies with progress. {@code totalBytes} is 0 if it is unknown. */
    void copyWithProgress(InputStream input, OutputStream output, long totalBytes) throws IOException {
        runWithProgress(totalBytes, () -> copyBytes(input, output));
    }

    /** Runs {@code task}, and reports the sum of its calls of {@link #copyBytes}, which any thread may make. */
    void runWithProgress(long totalBytes, CopyTask task) throws IOException {
        if (isQuiet) {
            task.runCopy();
            return;
        }
        var completion = new CountDownLatch(1);
        // A thread of its own, so that a stalled copy is reported too.
        Thread reporter = Thread.ofPlatform().name("progress").start(() -> reportProgress(completion, totalBytes));
        try {
            task.runCopy();
        } finally {
            completion.countDown();
            Uninterruptibles.joinUninterruptibly(reporter);
        }
    }

    void copyBytes(InputStream input, OutputStream output) throws IOException {
        // Clearing a full-size buffer for each file of a tree would cost more than copying a small file.
        byte[] buffer = new byte[INITIAL_BUFFER_BYTES];
        for (int byteCount; (byteCount = input.read(buffer)) >= 0; ) {
            output.write(buffer, 0, byteCount);
            copiedBytes.addAndGet(byteCount);
            if (byteCount == buffer.length && buffer.length < BUFFER_BYTES) {
                buffer = new byte[BUFFER_BYTES];
            }
        }
    }

    private void reportProgress(CountDownLatch completion, long totalBytes) {
        long startNanos = System.nanoTime();
        if (Uninterruptibles.awaitUninterruptibly(completion, FIRST_REPORT_MILLIS, TimeUnit.MILLISECONDS)) {
            return;
        }
        boolean isTerminal = isStderrTerminal();
        do {
            String progress = describeProgress(startNanos, totalBytes);
            System.err.print(isTerminal ? progress + "\033[K\r" : progress + "\n");
        } while (!Uninterruptibles.awaitUninterruptibly(
                completion, isTerminal ? TERMINAL_REPORT_MILLIS : LOG_REPORT_MILLIS, TimeUnit.MILLISECONDS));
        System.err.println(describeProgress(startNanos, totalBytes) + (isTerminal ? "\033[K" : ""));
    }

    private String describeProgress(long startNanos, long totalBytes) {
        long byteCount = copiedBytes.get();
        String fraction = totalBytes == 0
                ? ""
                : " of " + ByteCounts.formatRounded(totalBytes) + " (" + 100 * byteCount / totalBytes + "%)";
        long bytesPerSecond = (long) (byteCount * 1e9 / (System.nanoTime() - startNanos));
        return "Copied %s%s, %s/s"
                .formatted(ByteCounts.formatRounded(byteCount), fraction, ByteCounts.formatRounded(bytesPerSecond));
    }

    /** {@link java.io.Console} describes only stdin and stdout. */
    private static boolean isStderrTerminal() {
        try {
            return Files.readSymbolicLink(Path.of("/proc/self/fd/2")).toString().matches("/dev/(pts/|tty).*");
        } catch (IOException error) {
            return false;
        }
    }
}
