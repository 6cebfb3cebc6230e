package io.leasefs.cli.record;

import com.google.common.base.Throwables;
import com.google.common.io.Closer;
import io.leasefs.cli.common.DetachedOutputStream;
import io.leasefs.cli.common.Subcommand;
import io.leasefs.client.AsyncClient;
import io.leasefs.client.ClientConfig;
import io.leasefs.client.FeedNames;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.media.scan.InputFormat;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.error.AlreadyExistsException;
import io.leasefs.protocol.error.ErrorMessages;
import io.leasefs.protocol.error.LeaseHeldException;
import io.leasefs.protocol.transport.EventLoopPool;
import io.leasefs.recorder.FeedRecorder;
import io.leasefs.recorder.RecorderListener;
import io.leasefs.recorder.RecorderSettings;
import io.leasefs.recorder.RecorderSettings.Role;
import io.leasefs.recorder.runtime.Notice;
import io.leasefs.recorder.split.FileNames;
import io.leasefs.recorder.spool.MemoryStorage;
import io.leasefs.recorder.spool.SpoolDirectory;
import io.leasefs.recorder.spool.SpoolStorage;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "record",
        description = {
            "Record stdin, and print the acknowledged length after each flush.",
            "The end of input or SIGTERM closes the file. Input that belongs in no playable file, such as a partial frame of MPEG-TS, fragmented MP4 or Matroska, goes to a .unparsed file beside it. A second signal exits at once.",
            "With --segment-time or --spool-directory, the input passes through a spool on local disk, which carries the recording through an outage and through a restart."
        })
public final class RecordCommand extends Subcommand {
    private static final long DEFAULT_SPOOL_BYTES = 4L << 30;
    private static final long MIN_SPOOL_BYTES = 1 << 20;
    private static final Duration DEFAULT_FLUSH_INTERVAL = Duration.ofSeconds(1);

    /** The spool holds the backlog, so the client's buffer can be small. */
    private static final long SPOOLED_STREAM_BUFFER_BYTES = 2 << 20;

    /** The lease outlasts an outage of the whole cluster, so waiting keeps a spooled recording in its file. */
    private static final Duration SPOOLED_TIMEOUT = Duration.ofMinutes(10);

    @Parameters(
            paramLabel = "PATH",
            description = "The new file, or with --segment-time a strftime pattern in UTC, such as"
                    + " /gate/%%F/%%H%%M.ts. Missing parent directories are created.")
    FilePath path;

    @Option(names = "--append", description = "Continue an existing, closed file.")
    boolean shouldAppend;

    @Option(
            names = "--take-over",
            description =
                    "Once the input has a key frame, fence the recorder that is writing PATH, and continue its recording.")
    boolean shouldTakeOver;

    @Option(
            names = "--format",
            paramLabel = "FORMAT",
            description =
                    "The format of the input: auto (default), mpegts, mp4, matroska, or raw for data that is stored"
                            + " unchanged and may be cut at any byte.")
    InputFormat format = InputFormat.AUTO;

    @Option(
            names = "--feed",
            paramLabel = "NAME",
            description = "The name under which the cluster monitors this recording (default: PATH).")
    Optional<String> feedName = Optional.empty();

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
        FileNames names = parseOption(() -> segmentTime
                .map(time -> FileNames.createSeries(path.toString(), time))
                .orElseGet(() -> new FileNames(path.toString(), 0)));
        String feed = parseOption(() -> feedName.map(FeedNames::parseName).orElse(path.toString()));
        ClientConfig config = loadClientConfig();
        var settings = new RecorderSettings(
                config.clusterId(),
                names,
                feed,
                feedName.isPresent(),
                shouldDrain ? Role.DRAIN : shouldTakeOver ? Role.STANDBY : Role.RECORD,
                format,
                isSpooled(),
                shouldAppend,
                isSpooled()
                        ? spoolBytes.orElse(DEFAULT_SPOOL_BYTES)
                        : Math.max(MIN_SPOOL_BYTES, config.streamBufferBytes()),
                flushInterval.orElse(DEFAULT_FLUSH_INTERVAL),
                mayFlushBetweenKeyFrames,
                "");
        try {
            if (flushBytes.isPresent()) {
                new SizedCopy(settings, flushBytes.get(), this::printLength).copyInput(config);
            } else {
                runRecorders(config, settings);
            }
        } catch (CompletionException error) {
            throw addRemedy(error);
        }
    }

    private boolean isSpooled() {
        return segmentTime.isPresent() || spoolDirectory.isPresent();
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
        checkUsage(
                flushBytes.isEmpty() || format == InputFormat.AUTO || format == InputFormat.RAW,
                "--flush-bytes does not parse the input, so it cannot be combined with a container in --format");
        checkUsage(!(shouldDrain && shouldTakeOver), "--drain and --take-over are mutually exclusive");
    }

    private void checkUsage(boolean isValid, String message) {
        if (!isValid) {
            throw createUsageError(message);
        }
    }

    private <T> T parseOption(Supplier<T> parser) {
        try {
            return parser.get();
        } catch (IllegalArgumentException error) {
            throw createUsageError(String.valueOf(error.getMessage()));
        }
    }

    private void runRecorders(ClientConfig config, RecorderSettings settings) throws IOException {
        var input = new StandardInput(isSpooled());
        var pendingClient = new CompletableFuture<AsyncClient>();
        var stopRequest = new CompletableFuture<Boolean>();
        var results = new ArrayList<CompletableFuture<?>>();
        Executor diskExecutor = Executors.newSingleThreadExecutor(
                Thread.ofPlatform().daemon().name("spool-sync").factory());
        try (Closer closer = Closer.create();
                var printer = new AcknowledgementPrinter(this::printLength);
                var loops = new EventLoopPool("recorder", 1)) {
            List<? extends SpoolStorage> storages = openStorages(config);
            storages.forEach(closer::register);
            TerminationSignals.installHandlers(path.toString(), () -> stopRequest.complete(true));
            for (SpoolStorage storage : storages) {
                // Two recorders of one feed on one machine, as during a takeover, leave two default spools.
                boolean isNewest = results.isEmpty();
                var recorder = new FeedRecorder(
                        loops.getLoops().getFirst(),
                        diskExecutor,
                        storage,
                        input,
                        isNewest ? settings : settings.withRole(Role.FINAL_DRAIN),
                        new SecureRandom().nextLong() | 1,
                        new ConsoleListener(isNewest ? printer::printLength : _ -> {}));
                results.add(recorder.startRecording(pendingClient));
                stopRequest.thenRun(recorder::requestStop);
            }
            // The client takes most of the start-up time, so the input is read meanwhile.
            LeaseFsClient client = LeaseFsClient.connect(
                    isSpooled()
                            ? config.withStreamBufferBytes(SPOOLED_STREAM_BUFFER_BYTES)
                                    .withOperationTimeout(SPOOLED_TIMEOUT)
                                    .withFlushTimeout(SPOOLED_TIMEOUT)
                            : config);
            pendingClient.complete(client.getAsyncClient());
            if (!isSpooled()) {
                closer.register(client);
            }
            results.forEach(CompletableFuture::join);
            // Not after a failure with a spool: in an outage a close waits for seconds, which would delay a restart.
            client.close();
        }
    }

    /** Returns the storage that gets the input, and then those that are only drained. */
    private List<? extends SpoolStorage> openStorages(ClientConfig config) throws IOException {
        if (!isSpooled()) {
            return List.of(new MemoryStorage());
        }
        return spoolDirectory.isPresent()
                ? List.of(SpoolDirectory.openDirectory(spoolDirectory.get()))
                : SpoolDirectory.openDefaultDirectories(
                        Path.of(System.getProperty("user.home"), ".leasefs", "spool"),
                        config.clusterId(),
                        path.toString());
    }

    private IOException addRemedy(CompletionException error) {
        String remedy = switch (Throwables.getRootCause(error)) {
            case AlreadyExistsException _ -> "; --append continues a file";
            case LeaseHeldException _ ->
                isSpooled() ? "; --take-over fences it" : "; --take-over or 'leasefs recover-lease' fences its writer";
            default -> "";
        };
        return remedy.isEmpty() && error.getCause() instanceof IOException cause
                ? cause
                : new IOException(ErrorMessages.describeError(error) + remedy, error);
    }

    private void printLength(long length) {
        try {
            stdout.printLine("%d", length);
        } catch (IOException _) {
            // The recording goes on without a reader of its acknowledgements.
        }
    }

    private record ConsoleListener(LongConsumer lengthPrinter) implements RecorderListener {
        @Override
        public void onFlush(long fileLength) {
            lengthPrinter.accept(fileLength);
        }

        @Override
        public void onNotice(Notice notice) {
            System.err.println("leasefs: " + notice.message());
        }
    }
}
