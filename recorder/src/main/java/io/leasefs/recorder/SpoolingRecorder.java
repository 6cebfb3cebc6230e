package io.leasefs.recorder;

import com.google.common.util.concurrent.Uninterruptibles;
import io.leasefs.protocol.config.Units;
import io.leasefs.protocol.error.ErrorMessages;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ReadableByteChannel;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;

/**
 * Runs a spooled recording. One thread copies the input to the spool and another the spool to the cluster, so the input
 * waits only while the spool is full. The calling thread runs the timers and reports outages.
 */
public final class SpoolingRecorder {
    private static final Duration TICK = Duration.ofMillis(50);

    private static final long SYNC_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

    /**
     * Once an acknowledgement is this late, the recorder reports an outage, and a stop no longer waits for the cluster.
     */
    private static final Duration OUTAGE_DELAY = Duration.ofSeconds(10);

    private final ReadableByteChannel input;
    private final boolean isRegularFile;
    private final Spool spool;
    private final StreamSplitter splitter;
    private volatile long lastProgressNanoTime = System.nanoTime();
    private volatile boolean isStopRequested;
    private volatile boolean isAborted;
    private long lastSyncNanoTime = System.nanoTime();
    private boolean isOutageReported;
    private volatile String lastSpoolProblem = "";

    SpoolingRecorder(ReadableByteChannel input, boolean isRegularFile, Spool spool, StreamSplitter splitter) {
        this.input = input;
        this.isRegularFile = isRegularFile;
        this.spool = spool;
        this.splitter = splitter;
    }

    /** Any thread may call it. */
    void requestStop() {
        isStopRequested = true;
        splitter.requestStop();
    }

    boolean isStopRequested() {
        return isStopRequested;
    }

    /** Any thread may call it. */
    void recordAcknowledgement() {
        lastProgressNanoTime = System.nanoTime();
    }

    void runRecording(Callable<?> upload) throws IOException {
        Future<Long> reader = startThread("spool-reader", this::copyInput);
        Future<?> uploader = startThread("spool-uploader", upload);
        try {
            while (!uploader.isDone()) {
                Uninterruptibles.sleepUninterruptibly(TICK);
                runTimers(reader.isDone());
            }
            getResult(uploader);
        } catch (IOException error) {
            isAborted = true;
            throw describeRemainder(error);
        }
        spool.deleteIfEmpty();
        long discardedBytes = getResult(reader);
        if (discardedBytes > 0) {
            throw new IOException(
                    "stdin ended inside a packet, fragment or cluster; discarded %d bytes after the last container boundary"
                            .formatted(discardedBytes));
        }
    }

    /** Returns the number of bytes that a truncated input had after its last boundary. */
    private long copyInput() throws IOException, InterruptedException {
        ByteBuffer buffer = ByteBuffer.allocateDirect(SpoolLog.MAX_APPEND_BYTES);
        try {
            boolean hasEnded = false;
            while (!hasEnded && waitForSpace()) {
                if (isAborted) {
                    // The segment stays open, so that a restart can continue the stream.
                    return 0;
                }
                if (StdinSplicer.waitForInput(TICK) && !spliceBytes()) {
                    hasEnded = input.read(buffer.clear()) < 0;
                    storeBytes(buffer.flip());
                }
            }
        } catch (IOException error) {
            splitter.endInput(false);
            throw new IOException("cannot read stdin: " + error.getMessage(), error);
        }
        return splitter.endInput(isRegularFile);
    }

    private boolean waitForSpace() throws IOException, InterruptedException {
        while (!splitter.isStopped() && !splitter.mayReadInput()) {
            if (splitter.exceedsSpool()) {
                // A restart on the same pipe needs the header and the partial fragment.
                splitter.suspendInput();
                throw new IOException(
                        "it has no boundary within the --spool-size of " + Units.formatSize(spool.getCapacityBytes()));
            }
            if (getDelayNanos() > SYNC_INTERVAL_NANOS) {
                reportSpoolProblem(
                        "the spool is full, or its disk is; stdin is not read until the cluster takes data again");
            }
            Thread.sleep(TICK.dividedBy(10));
        }
        return !splitter.isStopped();
    }

    /** Returns false if stdin must be read. After a failure the timers repeat what remains to be done. */
    private boolean spliceBytes() throws InterruptedException {
        try {
            return splitter.addBytesFromStdin();
        } catch (IOException error) {
            reportWriteFailure(error);
            Thread.sleep(TICK);
            return true;
        }
    }

    private void storeBytes(ByteBuffer bytes) throws InterruptedException {
        while (bytes.hasRemaining()) {
            try {
                splitter.addBytes(bytes);
            } catch (IOException error) {
                reportWriteFailure(error);
                Thread.sleep(TICK);
            }
        }
    }

    private void runTimers(boolean hasInputEnded) throws IOException {
        if (!spool.hasFlushTarget() && !hasInputEnded) {
            lastProgressNanoTime = System.nanoTime();
            if (isOutageReported) {
                System.err.println("leasefs: the cluster has caught up with the input");
                isOutageReported = false;
                lastSpoolProblem = "";
            }
        }
        try {
            splitter.runTimers();
            if (System.nanoTime() - lastSyncNanoTime > SYNC_INTERVAL_NANOS) {
                spool.syncOldInput(getDelayNanos() > SYNC_INTERVAL_NANOS);
                lastSyncNanoTime = System.nanoTime();
            }
        } catch (IOException error) {
            reportWriteFailure(error);
        }
        if (getDelayNanos() > OUTAGE_DELAY.toNanos()) {
            String message = "the cluster has acknowledged nothing for " + Units.formatDuration(OUTAGE_DELAY);
            if (isStopRequested && splitter.isStopped()) {
                throw new IOException(message);
            }
            if (!isOutageReported) {
                System.err.printf("leasefs: %s; the input waits in %s%n", message, spool.getPath());
                isOutageReported = true;
            }
        }
    }

    private long getDelayNanos() {
        return System.nanoTime() - lastProgressNanoTime;
    }

    private void reportWriteFailure(IOException error) {
        reportSpoolProblem("cannot write to the spool, and will retry: " + ErrorMessages.describeError(error));
    }

    private void reportSpoolProblem(String message) {
        if (!message.equals(lastSpoolProblem)) {
            lastSpoolProblem = message;
            System.err.println("leasefs: " + message);
        }
    }

    private IOException describeRemainder(IOException error) throws IOException {
        long byteCount = spool.getUnacknowledgedBytes();
        if (byteCount == 0) {
            return error;
        }
        spool.getLog().syncBytes();
        return new IOException(
                "%s; %s keeps %d unacknowledged bytes, which a restart or --drain uploads"
                        .formatted(ErrorMessages.describeError(error), spool.getPath(), byteCount),
                error);
    }

    public static <T> Future<T> startThread(String name, Callable<T> action) {
        var task = new FutureTask<>(action);
        Thread.ofPlatform().daemon().name(name).start(task);
        return task;
    }

    public static <T> T getResult(Future<T> task) throws IOException {
        try {
            return Objects.requireNonNull(Uninterruptibles.getUninterruptibly(task));
        } catch (ExecutionException error) {
            throw error.getCause() instanceof IOException cause ? cause : new IOException(error.getCause());
        }
    }

    public static void reportUnconfirmedEnd() {
        System.err.println("leasefs: stdin ended between two packets of MPEG-TS without a sign of a frame's end;"
                + " every byte is stored, but the last frame may be partial");
    }
}
