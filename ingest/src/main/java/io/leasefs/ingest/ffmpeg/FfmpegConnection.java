package io.leasefs.ingest.ffmpeg;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import io.leasefs.ingest.camera.CameraConnection;
import io.leasefs.ingest.camera.RemuxOptions;
import io.leasefs.media.matroska.MatroskaParameterSetFilter;
import io.leasefs.media.mpegts.ClampedTimeRepair;
import io.leasefs.protocol.FeedSource;
import io.leasefs.protocol.wire.IngestContainer;
import io.leasefs.protocol.wire.IngestState;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One ffmpeg child, with a thread for its stdout and one for its stderr. A full buffer blocks the child. */
final class FfmpegConnection implements CameraConnection {
    private static final int READ_BYTES = 64 << 10;
    private static final int BUFFER_BYTES = 4 * READ_BYTES;

    private final String executable;
    private final String knownAudio;
    private final FeedSource source;
    private final RemuxOptions options;
    private final Runnable wakeUp;

    /** Process.destroy would close the pipes, and so lose the last output. */
    private final CompletableFuture<ProcessHandle> child = new CompletableFuture<>();

    /** In write mode. Guarded by this object. */
    private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);

    private final KeyFrameSizes keyFrameSizes = new KeyFrameSizes();
    private final KeyFrameFilter filter = new KeyFrameFilter(keyFrameSizes);
    private final ClampedFrames clampedFrames = new ClampedFrames();
    private final ClampedTimeRepair timeRepair = new ClampedTimeRepair(clampedFrames);
    private final MatroskaParameterSetFilter matroskaFilter = new MatroskaParameterSetFilter();
    private boolean isAborted;
    private volatile @Nullable Defect loggedDefect;
    private volatile @Nullable Tracks tracks;
    private volatile long videoFrameCount;
    private volatile boolean isSegmented;
    private volatile @Nullable Outcome outcome;

    FfmpegConnection(String executable, String knownAudio, FeedSource source, RemuxOptions options, Runnable wakeUp) {
        this.executable = executable;
        this.knownAudio = knownAudio;
        this.source = source;
        this.options = options;
        this.wakeUp = wakeUp;
    }

    /** Runs the child, and returns after its exit. The kernel kills the child if this thread ends earlier. */
    void runChild() {
        try {
            outcome = copyOutput(FfmpegCommand.createProcessBuilder(
                            executable, FfmpegCommand.listArguments(source, options, knownAudio))
                    .start());
        } catch (IOException | InterruptedException | RuntimeException | OutOfMemoryError error) {
            failConnection(error);
        }
        wakeUp.run();
    }

    void failConnection(Throwable error) {
        abortConnection();
        outcome = new Outcome(IngestState.RECORDER_FAILED, "cannot run ffmpeg: " + error.getMessage(), null);
    }

    @Override
    public synchronized int readBytes(ByteBuffer target) {
        int byteCount = Math.min(buffer.position(), target.remaining());
        if (byteCount > 0) {
            target.put(buffer.array(), 0, byteCount);
            buffer.flip().position(byteCount).compact();
            notifyAll();
        }
        return byteCount;
    }

    @Override
    public synchronized boolean hasBufferedBytes() {
        return buffer.position() > 0;
    }

    @Override
    public @Nullable Defect findDefect() {
        String message = filter.findDefect();
        return loggedDefect != null || message == null ? loggedDefect : new Defect(message, options);
    }

    @Override
    public @Nullable Tracks findTracks() {
        return tracks;
    }

    @Override
    public boolean isSegmented() {
        return isSegmented;
    }

    @Override
    public long getVideoFrameCount() {
        return videoFrameCount;
    }

    @Override
    public @Nullable Outcome findOutcome() {
        return outcome;
    }

    @Override
    public void requestStop() {
        child.thenAccept(ProcessHandle::destroy);
    }

    @Override
    public synchronized void abortConnection() {
        isAborted = true;
        notifyAll();
        child.thenAccept(ProcessHandle::destroyForcibly);
    }

    private Outcome copyOutput(Process process) throws IOException, InterruptedException {
        child.complete(process.toHandle());
        Stopwatch stopwatch = Stopwatch.createStarted();
        var log = new FfmpegLog(source, options, keyFrameSizes, clampedFrames);
        var areOptionsSuitable = new CompletableFuture<Boolean>();
        Thread logReader =
                Thread.ofPlatform().daemon().name("ffmpeg-log").start(() -> readLog(process, log, areOptionsSuitable));
        try (OutputStream script = process.getOutputStream()) {
            script.write(FfmpegCommand.formatScript(source, options).getBytes(ISO_8859_1));
        } catch (IOException _) {
            // The child has exited, and its log has the cause.
        }
        boolean hasOutput = false;
        try (InputStream output = process.getInputStream()) {
            if (areOptionsSuitable.join()) {
                hasOutput = bufferOutput(output);
            } else {
                abortConnection();
            }
        }
        int exitStatus = process.waitFor();
        Uninterruptibles.joinUninterruptibly(logReader);
        return log.createOutcome(exitStatus, hasOutput, stopwatch.elapsed());
    }

    /** Returns whether the child has written a byte. */
    private boolean bufferOutput(InputStream output) throws IOException, InterruptedException {
        byte[] block = new byte[READ_BYTES];
        int length = 0;
        var results = new ArrayList<ByteBuffer>();
        boolean hasOutput = false;
        for (boolean isEnd = false; !isEnd; results.clear()) {
            int byteCount = output.read(block, length, block.length - length);
            isEnd = byteCount < 0;
            hasOutput |= !isEnd;
            length += Math.max(0, byteCount);
            int finalLength = filterBytes(block, length, isEnd, results::add);
            for (ByteBuffer result : results) {
                if (!addBytes(result)) {
                    return true;
                }
            }
            length -= finalLength;
            System.arraycopy(block, finalLength, block, 0, length);
            // A filter can hold a whole key frame or cluster.
            block = length == block.length ? Arrays.copyOf(block, 2 * length) : block;
        }
        return hasOutput;
    }

    /** Returns the number of consumed bytes. */
    private int filterBytes(byte[] block, int length, boolean isEnd, Consumer<ByteBuffer> output)
            throws InterruptedException {
        if (options.container() != IngestContainer.MATROSKA) {
            int finalLength = filter.filterBytes(block, length, isEnd, output);
            // The output has views of the block.
            timeRepair.repairPackets(ByteBuffer.wrap(block, 0, finalLength));
            return finalLength;
        }
        ByteBuffer input = ByteBuffer.wrap(block, 0, length);
        matroskaFilter.filterBytes(input, isEnd, output);
        return input.position();
    }

    private void readLog(Process process, FfmpegLog log, CompletableFuture<Boolean> areOptionsSuitable) {
        try (BufferedReader lines = process.errorReader(ISO_8859_1)) {
            for (String line; (line = lines.readLine()) != null; ) {
                log.addLine(line);
                videoFrameCount = log.getVideoFrameCount();
                isSegmented = log.isSegmented();
                loggedDefect = log.findDefect();
                if (log.isOutputOpen() && !areOptionsSuitable.isDone()) {
                    tracks = log.getTracks();
                    areOptionsSuitable.complete(log.getRequiredOptions().equals(options));
                }
            }
        } catch (IOException _) {
            // The outcome then has only the exit status.
        } finally {
            areOptionsSuitable.complete(false);
        }
    }

    /** Waits for space, and returns false if the connection is aborted meanwhile. */
    private synchronized boolean addBytes(ByteBuffer bytes) throws InterruptedException {
        while (bytes.hasRemaining()) {
            int byteCount = Math.min(bytes.remaining(), READ_BYTES);
            while (buffer.remaining() < byteCount) {
                if (isAborted) {
                    return false;
                }
                wait();
            }
            boolean wasBelowHalf = buffer.position() < BUFFER_BYTES / 2;
            buffer.put(bytes.slice(bytes.position(), byteCount));
            bytes.position(bytes.position() + byteCount);
            if (wasBelowHalf && buffer.position() >= BUFFER_BYTES / 2) {
                wakeUp.run();
            }
        }
        return true;
    }
}
