package io.leasefs.benchmarks.video;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableList;
import io.leasefs.benchmarks.measurement.ProcessMonitor;
import io.leasefs.cli.cluster.Launcher;
import io.leasefs.cli.cluster.LocalCluster;
import io.leasefs.cli.cluster.ProcessSignals;
import io.leasefs.cli.common.Deadline;
import io.leasefs.cli.common.ShellCommand;
import io.leasefs.client.LeaseFsClient;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One ffmpeg that encodes {@link NumberedVideo} in real time, and the {@code leasefs record} that stores it. A named pipe
 * connects them, so that the stream outlives a recorder.
 */
public final class CameraFeed implements AutoCloseable {
    public enum Format {
        TS("-f mpegts"),
        MP4("-f mp4 -movflags frag_keyframe+empty_moov"),
        MKV("-f matroska");

        private final String options;

        Format(String options) {
            this.options = options;
        }
    }

    public record Settings(
            Format format, int frameCount, int keyFrameInterval, long bitsPerSecond, Duration segmentTime) {}

    private static final Duration TIMEOUT = Duration.ofMinutes(3);

    private final LocalCluster cluster;
    private final String name;
    private final Settings settings;
    private final Path directory;
    private final RandomAccessFile pipe;
    private final List<Process> processes = new ArrayList<>();
    private final FutureTask<Void> copier;
    private volatile Process recorder;
    private volatile @Nullable OutputStream standbyInput;
    private volatile long peakResidentBytes;
    private volatile long peakPrivateBytes;
    private volatile long longestWriteNanos;
    private volatile long longestPauseNanos;

    /** Starts the recorder, and the camera once the recorder has opened its first file in the directory {@code /name}. */
    public CameraFeed(LocalCluster cluster, LeaseFsClient client, String name, Settings settings)
            throws IOException, InterruptedException {
        this.cluster = cluster;
        this.name = name;
        this.settings = settings;
        directory = Files.createDirectory(cluster.getDirectory().resolve("feed-" + name));
        ShellCommand.runCommand(
                "mkfifo '%s'".formatted(directory.resolve("pipe").toString().replace("'", "'\\''")));
        pipe = new RandomAccessFile(directory.resolve("pipe").toFile(), "rw");
        client.createDirectory("/" + name, true);
        recorder = startPrimary();
        var deadline = new Deadline(TIMEOUT);
        while (client.listDirectory("/" + name).isEmpty()) {
            deadline.waitForNextPoll("the recorder has opened no file: " + readLog());
        }
        Process camera = startProcess(new ProcessBuilder(ImmutableList.<String>builder()
                .addAll(NumberedVideo.createEncoderCommand(
                        settings.frameCount(), settings.keyFrameInterval(), settings.bitsPerSecond()))
                .addAll(Splitter.on(' ').split(settings.format().options + " -"))
                .build()));
        copier = new FutureTask<>(() -> copyStream(camera.getInputStream()), null);
        Thread.ofPlatform().daemon().start(copier);
    }

    /** Ends the recorder with SIGKILL or SIGTERM, and starts it again with the same spool. */
    public void restartRecorder(String signalName) throws IOException {
        sendSignal(signalName);
        ProcessSignals.waitForExit(recorder);
        recorder = startPrimary();
    }

    public void sendSignal(String signalName) throws IOException {
        ProcessSignals.sendSignal(recorder.pid(), signalName);
    }

    /** Starts a standby that joins the stream, waits until it has fenced the recorder, and drains that one's spool. */
    public void takeOver() throws IOException {
        Process standby = startProcess(createRecordCommand("standby-spool", "--take-over"));
        standbyInput = standby.getOutputStream();
        expectExit(recorder, 1);
        // No recorder reads the pipe any more, and the camera must not block on it.
        startProcess(new ProcessBuilder("cat").redirectInput(getPipeInput()).redirectOutput(Redirect.DISCARD));
        expectExit(startProcess(createRecordCommand("spool", "--drain")), 0);
        recorder = standby;
    }

    public void waitForAcknowledgement() throws IOException {
        Path file = directory.resolve("lengths");
        long previousBytes = Files.size(file);
        var deadline = new Deadline(TIMEOUT);
        while (Files.size(file) == previousBytes) {
            deadline.waitForNextPoll("the recorder has printed no length: " + readLog());
        }
    }

    /** Waits for the end of the video and for the recorder's exit, and decodes the files. */
    public FrameCount countFrames(LeaseFsClient client) throws IOException, InterruptedException {
        while (!copier.isDone()) {
            if (recorder.waitFor(Duration.ofMillis(100))) {
                throw new IOException(
                        "the recorder of %s exited before the end of the video: %s".formatted(name, readLog()));
            }
        }
        try {
            copier.get();
        } catch (ExecutionException error) {
            throw new IOException("cannot copy the stream of " + name + ": " + readLog(), error);
        }
        pipe.close();
        if (standbyInput != null) {
            standbyInput.close();
        }
        expectExit(recorder, 0);
        return FrameCount.countFrames(client, "/" + name, settings.frameCount());
    }

    /** Returns the largest resident memory of a recorder, sampled while it got input. */
    public long getPeakResidentBytes() {
        return peakResidentBytes;
    }

    /** Like {@link #getPeakResidentBytes}, without the mapped files that all recorders of a machine share. */
    public long getPeakPrivateBytes() {
        return peakPrivateBytes;
    }

    /** Returns the longest time for which the recorder did not take the camera's output. */
    public Duration getLongestInputWait() {
        return Duration.ofNanos(longestWriteNanos);
    }

    /** Returns the longest time for which the camera sent nothing, as when its machine is overloaded. */
    public Duration getLongestSourcePause() {
        return Duration.ofNanos(longestPauseNanos);
    }

    public String readLog() throws IOException {
        return Files.readString(directory.resolve("log"));
    }

    @Override
    public void close() throws IOException {
        processes.forEach(Process::destroyForcibly);
        pipe.close();
    }

    private void copyStream(InputStream camera) {
        byte[] buffer = new byte[64 << 10];
        try {
            long lastWriteNanos = 0;
            for (int byteCount; (byteCount = camera.read(buffer)) > 0; ) {
                long startNanos = System.nanoTime();
                if (lastWriteNanos != 0) {
                    longestPauseNanos = Math.max(longestPauseNanos, startNanos - lastWriteNanos);
                }
                pipe.write(buffer, 0, byteCount);
                lastWriteNanos = System.nanoTime();
                longestWriteNanos = Math.max(longestWriteNanos, lastWriteNanos - startNanos);
                peakResidentBytes =
                        Math.max(peakResidentBytes, ProcessMonitor.readMemoryBytes(recorder.pid(), "VmRSS"));
                peakPrivateBytes =
                        Math.max(peakPrivateBytes, ProcessMonitor.readMemoryBytes(recorder.pid(), "RssAnon"));
                OutputStream standby = standbyInput;
                if (standby != null) {
                    standby.write(buffer, 0, byteCount);
                    standby.flush();
                }
            }
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    private Process startPrimary() throws IOException {
        return startProcess(createRecordCommand("spool").redirectInput(getPipeInput()));
    }

    private Redirect getPipeInput() {
        return Redirect.from(directory.resolve("pipe").toFile());
    }

    private ProcessBuilder createRecordCommand(String spoolName, String... options) {
        ProcessBuilder builder = Launcher.createProcessBuilder(
                "record",
                "/" + name + "/%Y%m%d-%H%M%S."
                        + Ascii.toLowerCase(settings.format().name()),
                "--config=" + cluster.getClientConfigFile(),
                "--segment-time=" + settings.segmentTime().toSeconds() + "s",
                "--spool-directory=" + directory.resolve(spoolName));
        return builder.command(Stream.concat(builder.command().stream(), Stream.of(options))
                        .toList())
                .redirectOutput(Redirect.appendTo(directory.resolve("lengths").toFile()));
    }

    private Process startProcess(ProcessBuilder builder) throws IOException {
        processes.add(
                builder.redirectError(Redirect.appendTo(directory.resolve("log").toFile()))
                        .start());
        return processes.getLast();
    }

    private void expectExit(Process process, int expectedExitCode) throws IOException {
        var deadline = new Deadline(TIMEOUT);
        while (process.isAlive()) {
            deadline.waitForNextPoll("the recorder of %s has not exited: %s".formatted(name, readLog()));
        }
        if (process.exitValue() != expectedExitCode) {
            throw new IOException("the recorder of %s exited with %d, expected %d: %s"
                    .formatted(name, process.exitValue(), expectedExitCode, readLog()));
        }
    }
}
