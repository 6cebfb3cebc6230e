package io.leasefs.cli.record;

import com.google.common.io.Closer;
import io.leasefs.cli.common.DetachedOutputStream;
import io.leasefs.cli.common.Subcommand;
import io.leasefs.client.ClientConfig;
import io.leasefs.client.CreateOptions;
import io.leasefs.client.FeedMembership;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.client.LeaseFsOutputStream;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.error.AlreadyExistsException;
import io.leasefs.protocol.error.LeaseHeldException;
import io.leasefs.protocol.error.NotFoundException;
import io.leasefs.recorder.FileNames;
import io.leasefs.recorder.FlushSchedule;
import io.leasefs.recorder.SpoolDirectory;
import io.leasefs.recorder.SpooledFeed;
import io.leasefs.recorder.SpooledFeed.Role;
import io.leasefs.recorder.SpoolingRecorder;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "record",
        description = {
            "Record stdin, and print the acknowledged length after each flush.",
            "The end of input or SIGTERM closes the file with everything that was read, except that SIGTERM or a truncated pipe discards a partial frame or fragment of MPEG-TS, fragmented MP4 or Matroska. A second signal exits at once.",
            "With --segment-time or --spool-directory, the input passes through a spool on local disk, which carries the recording through an outage and through a restart."
        })
public final class RecordCommand extends Subcommand {
    private static final long DEFAULT_SPOOL_BYTES = 4L << 30;
    private static final long MIN_SPOOL_BYTES = 1 << 20;

    @Parameters(
            paramLabel = "PATH",
            description = "The new file, or with --segment-time a strftime pattern in UTC, such as"
                    + " /gate/%%F/%%H%%M.ts. Missing parent directories are created.")
    FilePath path;

    @Option(names = "--append", description = "Continue an existing, closed file.")
    boolean shouldAppend;

    @Option(names = "--take-over", description = "Fence the recorder that is writing PATH, and continue its recording.")
    boolean shouldTakeOver;

    @Option(
            names = "--flush-interval",
            paramLabel = "TIME",
            description = "Flush at this interval, up to the last container boundary (default: 1s). With a spool, a"
                    + " flush of video waits for a key frame.")
    Optional<Duration> flushInterval = Optional.empty();

    /**
     * Shortens the footage that only this machine has, and the delay of followers, to the flush interval. It is off
     * because the file after a lost lease then repeats frames. Turn it on for live viewers of a camera with few key
     * frames. See journal/recorder.md.
     */
    @Option(
            names = "--flush-between-key-frames",
            description = "With a spool, do not wait for a key frame. The file after a lost lease then repeats the"
                    + " frames since the last one.")
    boolean mayFlushBetweenKeyFrames;

    @Option(
            names = "--flush-bytes",
            paramLabel = "SIZE",
            description = "Flush at each exact multiple of SIZE bytes of input, and never by time.")
    Optional<Long> flushBytes = Optional.empty();

    @Option(
            names = "--segment-time",
            paramLabel = "TIME",
            description = "Start a new file at the first key frame after each multiple of TIME on the UTC clock.")
    Optional<Duration> segmentTime = Optional.empty();

    @Option(
            names = "--spool-directory",
            paramLabel = "DIRECTORY",
            description = "Holds what the cluster has not acknowledged (default with --segment-time: one per feed"
                    + " below ~/.leasefs/spool).")
    Optional<Path> spoolDirectory = Optional.empty();

    @Option(
            names = "--spool-size",
            paramLabel = "SIZE",
            description = "Stop reading stdin while the spool holds this much (default: 4GiB).")
    Optional<Long> spoolBytes = Optional.empty();

    @Option(
            names = "--drain",
            description = "Upload what the spool holds, and exit. It reads no input and fences no other recorder.")
    boolean shouldDrain;

    @Override
    protected void runCommand() throws IOException {
        validateOptions();
        DetachedOutputStream.detachStandardError();
        if (isSpooled()) {
            FileNames names = parseFileNames();
            recordWithSpool(loadClientConfig(), names);
        } else {
            try (LeaseFsClient client = LeaseFsClient.connect(loadClientConfig())) {
                recordDirectly(client);
            }
        }
    }

    private boolean isSpooled() {
        return segmentTime.isPresent() || spoolDirectory.isPresent();
    }

    private Duration getFlushInterval() {
        return flushInterval.orElse(FlushSchedule.DEFAULT_INTERVAL);
    }

    private void validateOptions() {
        checkUsage(
                flushInterval.isEmpty() || flushBytes.isEmpty(),
                "--flush-interval and --flush-bytes are mutually exclusive");
        checkUsage(flushInterval.filter(Duration::isZero).isEmpty(), "--flush-interval must be positive");
        checkUsage(!flushBytes.equals(Optional.of(0L)), "--flush-bytes must be positive");
        checkUsage(
                !isSpooled() || (flushBytes.isEmpty() && !shouldAppend),
                "--flush-bytes and --append cannot be combined with --segment-time or --spool-directory");
        checkUsage(
                isSpooled() || (spoolBytes.isEmpty() && !shouldDrain),
                "--spool-size and --drain need --segment-time or --spool-directory");
        checkUsage(spoolBytes.orElse(MIN_SPOOL_BYTES) >= MIN_SPOOL_BYTES, "--spool-size must be at least 1MiB");
        checkUsage(!(shouldDrain && shouldTakeOver), "--drain and --take-over are mutually exclusive");
    }

    private void checkUsage(boolean isValid, String message) {
        if (!isValid) {
            throw createUsageError(message);
        }
    }

    private FileNames parseFileNames() {
        try {
            return segmentTime
                    .map(time -> FileNames.createSeries(path.toString(), time))
                    .orElseGet(() -> new FileNames(path.toString(), 0));
        } catch (IllegalArgumentException error) {
            throw createUsageError(String.valueOf(error.getMessage()));
        }
    }

    private void recordDirectly(LeaseFsClient client) throws IOException {
        var recorder = new Recorder(openStdin(), stdout);
        TerminationSignals.installHandlers(path.toString(), recorder::closeInput);
        LeaseFsOutputStream output = openOutput(client);
        // Creates the first chunks now, so that the first flush needs no leader. If this fails, that flush fails too
        // and reports the error.
        output.reserveChunksAsync();
        var feed = new FeedMembership(client, path.toString(), output.getFileId());
        if (!isStdinRegularFile()) {
            feed.joinFeed();
        }
        if (flushBytes.isPresent()) {
            recorder.recordBySize(output, flushBytes.get());
        } else {
            recorder.recordByTime(output, getFlushInterval(), isStdinRegularFile(), feed);
        }
    }

    private LeaseFsOutputStream openOutput(LeaseFsClient client) throws IOException {
        try {
            LeaseFsOutputStream existingFile = shouldTakeOver ? takeOverExistingFile(client) : null;
            if (existingFile != null) {
                return existingFile;
            }
            if (shouldAppend) {
                return client.appendFile(path.toString());
            }
            return client.createFile(path.toString(), CreateOptions.DEFAULT.withCreateParents(true));
        } catch (AlreadyExistsException error) {
            throw new IOException(error.getMessage() + "; --append continues a file", error);
        } catch (LeaseHeldException error) {
            throw new IOException(
                    error.getMessage() + "; --take-over or 'leasefs recover-lease' fences its writer", error);
        }
    }

    /**
     * Returns null if there is no file. It tries to append before it fences the writer, so that a refusal for another
     * reason, such as a legal hold, leaves the writer alone.
     */
    private @Nullable LeaseFsOutputStream takeOverExistingFile(LeaseFsClient client) throws IOException {
        try {
            try {
                return client.appendFile(path.toString());
            } catch (LeaseHeldException _) {
                client.recoverLease(path.toString());
                return client.appendFile(path.toString());
            }
        } catch (NotFoundException _) {
            return null;
        }
    }

    private void recordWithSpool(ClientConfig config, FileNames names) throws IOException {
        var settings = new SpooledFeed.Settings(
                config,
                names,
                spoolBytes.orElse(DEFAULT_SPOOL_BYTES),
                new FlushSchedule.Settings(getFlushInterval(), mayFlushBetweenKeyFrames),
                openStdin(),
                isStdinRegularFile());
        List<SpoolDirectory> directories = spoolDirectory.isPresent()
                ? List.of(SpoolDirectory.openDirectory(spoolDirectory.get()))
                : SpoolDirectory.openDefaultDirectories(
                        Path.of(System.getProperty("user.home"), ".leasefs", "spool"),
                        config.clusterId(),
                        path.toString());
        try (Closer closer = Closer.create();
                var printer = new AcknowledgementPrinter(length -> Recorder.printAcknowledgement(stdout, length))) {
            directories.forEach(closer::register);
            var feed = new SpooledFeed(
                    directories.getFirst(),
                    settings,
                    shouldDrain ? Role.DRAIN : shouldTakeOver ? Role.TAKE_OVER : Role.RECORD);
            var stopRequest = new CompletableFuture<Boolean>();
            stopRequest.thenRun(feed::requestStop);
            TerminationSignals.installHandlers(path.toString(), () -> stopRequest.complete(true));
            // Two recorders of one feed on one machine, as during a takeover, leave two default spools.
            Future<Boolean> drains = SpoolingRecorder.startThread("spool-drain", () -> {
                for (SpoolDirectory directory : directories.subList(1, directories.size())) {
                    var drain = new SpooledFeed(directory, settings, Role.FINAL_DRAIN);
                    stopRequest.thenRun(drain::requestStop);
                    drain.runRecording(_ -> {});
                }
                return true;
            });
            feed.runRecording(printer::printLength);
            SpoolingRecorder.getResult(drains);
        }
    }

    /** Closing a channel ends a blocked read without dropping bytes, which System.in cannot do. */
    private static FileChannel openStdin() {
        return new FileInputStream(FileDescriptor.in).getChannel();
    }

    private static boolean isStdinRegularFile() {
        return Files.isRegularFile(Path.of("/dev/stdin"));
    }
}
