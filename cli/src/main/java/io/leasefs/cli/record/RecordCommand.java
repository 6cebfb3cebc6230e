package io.leasefs.cli.record;

import io.leasefs.cli.common.Subcommand;
import io.leasefs.client.ClientConfig;
import io.leasefs.client.CreateOptions;
import io.leasefs.client.FeedClient;
import io.leasefs.client.FeedMembership;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.client.LeaseFsOutputStream;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.error.AlreadyExistsException;
import io.leasefs.protocol.error.LeaseHeldException;
import io.leasefs.protocol.error.LeaseLostException;
import io.leasefs.protocol.error.NotFoundException;
import io.leasefs.protocol.wire.ClaimFeed.Mode;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Optional;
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

    /**
     * With a spool the stream buffer can be small, because the spool holds the backlog. Without a spool, only the
     * configured buffer holds the input during a stall.
     */
    private static final long SPOOLED_STREAM_BUFFER_BYTES = 2 << 20;

    /** The lease outlasts an outage of the whole cluster, so waiting keeps the recording in its file. */
    private static final Duration SPOOLED_TIMEOUT = Duration.ofMinutes(10);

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
            if ((shouldTakeOver && recoverExistingFile(client)) || shouldAppend) {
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

    /** Returns false if there is no file. */
    private boolean recoverExistingFile(LeaseFsClient client) throws IOException {
        try {
            client.recoverLease(path.toString());
            return true;
        } catch (NotFoundException _) {
            return false;
        }
    }

    private void recordWithSpool(ClientConfig config, FileNames names) throws IOException {
        try (SpoolDirectory directory = spoolDirectory.isPresent()
                ? SpoolDirectory.openDirectory(spoolDirectory.get())
                : SpoolDirectory.openDefaultDirectory(config.clusterId(), path.toString())) {
            var spool =
                    new Spool(directory, config.clusterId(), path.toString(), spoolBytes.orElse(DEFAULT_SPOOL_BYTES));
            var splitter = new StreamSplitter(
                    spool,
                    names,
                    new FlushSchedule.Settings(getFlushInterval(), mayFlushBetweenKeyFrames),
                    InstantSource.system(),
                    () -> System.nanoTime() / 1_000_000);
            if (shouldDrain) {
                splitter.endInput(false);
            }
            var recorder = new SpoolingRecorder(openStdin(), isStdinRegularFile(), spool, splitter);
            TerminationSignals.installHandlers(path.toString(), recorder::requestStop);
            recorder.runRecording(() -> {
                uploadSpool(config, names, spool, splitter, recorder);
                return true;
            });
        }
    }

    /** Runs beside the thread that reads the input, because the client takes most of the start-up time. */
    private void uploadSpool(
            ClientConfig config, FileNames names, Spool spool, StreamSplitter splitter, SpoolingRecorder recorder)
            throws IOException, InterruptedException {
        LeaseFsClient client = LeaseFsClient.connect(config.withStreamBufferBytes(SPOOLED_STREAM_BUFFER_BYTES)
                .withOperationTimeout(SPOOLED_TIMEOUT)
                .withFlushTimeout(SPOOLED_TIMEOUT));
        // Another recorder may own the feed, so the files of a drain form a feed of their own.
        String feedName = shouldDrain ? path + "/drain-" + Long.toHexString(spool.getRecorderId()) : path.toString();
        var uploader = new SegmentUploader(spool, new FeedClient(client.getAsyncClient()), feedName, names, length -> {
            recorder.recordAcknowledgement();
            Recorder.printAcknowledgement(stdout, length);
        });
        try {
            uploader.uploadSegments(shouldTakeOver ? Mode.TAKE_OVER : Mode.START, names.isSeries() && !shouldDrain);
        } catch (LeaseHeldException error) {
            throw new IOException(error.getMessage() + "; --take-over fences it", error);
        } catch (LeaseLostException error) {
            if (uploader.handOverFeed()) {
                // The successor has the rest of this stream, so no restart continues it.
                splitter.endInput(false);
            }
            throw error;
        }
        // Not after a failure: in an outage a close waits for seconds, which would delay a restart.
        client.close();
    }

    /** Closing a channel ends a blocked read without dropping bytes, which System.in cannot do. */
    private static FileChannel openStdin() {
        return new FileInputStream(FileDescriptor.in).getChannel();
    }

    private static boolean isStdinRegularFile() {
        return Files.isRegularFile(Path.of("/dev/stdin"));
    }
}
