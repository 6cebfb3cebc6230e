package io.leasefs.cli.record;

import com.google.common.util.concurrent.Uninterruptibles;
import io.leasefs.cli.common.ClientCommand;
import io.leasefs.client.CreateOptions;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.client.LeaseFsOutputStream;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.error.AlreadyExistsException;
import io.leasefs.protocol.error.LeaseHeldException;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "record",
        description = {
            "Record stdin, and print the acknowledged length after each flush.",
            "The end of input or SIGTERM closes the file with everything that was read, except that SIGTERM or a truncated pipe discards a partial frame or fragment of MPEG-TS, fragmented MP4 or Matroska."
        })
public final class RecordCommand extends ClientCommand {
    private static final Duration DEFAULT_FLUSH_INTERVAL = Duration.ofSeconds(1);

    @Parameters(paramLabel = "PATH", description = "The new file. Missing parent directories are created.")
    FilePath path;

    @Option(names = "--append", description = "Continue an existing, closed file.")
    boolean shouldAppend;

    @Option(
            names = "--flush-interval",
            paramLabel = "TIME",
            description = "Flush at this interval, up to the last container boundary (default: 1s).")
    Optional<Duration> flushInterval = Optional.empty();

    @Option(
            names = "--flush-bytes",
            paramLabel = "SIZE",
            description = "Flush at each exact multiple of SIZE bytes of input, and never by time.")
    Optional<Long> flushBytes = Optional.empty();

    @Override
    protected void validateOptions() {
        if (flushInterval.isPresent() && flushBytes.isPresent()) {
            throw createUsageError("--flush-interval and --flush-bytes are mutually exclusive");
        }
        if (flushInterval.filter(Duration::isZero).isPresent() || flushBytes.equals(Optional.of(0L))) {
            throw createUsageError(
                    (flushBytes.isPresent() ? "--flush-bytes" : "--flush-interval") + " must be positive");
        }
    }

    @Override
    protected void runWithClient(LeaseFsClient client) throws IOException {
        // Closing a channel ends a blocked read without dropping bytes, which System.in cannot do.
        FileChannel stdin = new FileInputStream(FileDescriptor.in).getChannel();
        var recorder = new Recorder(stdin, stdout);
        Thread commandThread = Thread.currentThread();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            System.err.println("leasefs: received a termination signal; closing " + path);
            recorder.closeInput();
            // That thread halts the JVM with the command's exit status.
            Uninterruptibles.joinUninterruptibly(commandThread);
        }));
        LeaseFsOutputStream output = openOutput(client);
        // Keeps the leader off the first flush's path too. If this fails, so does that flush.
        output.reserveChunksAsync();
        if (flushBytes.isPresent()) {
            recorder.recordBySize(output, flushBytes.get());
        } else {
            recorder.recordByTime(
                    output, flushInterval.orElse(DEFAULT_FLUSH_INTERVAL), Files.isRegularFile(Path.of("/dev/stdin")));
        }
    }

    private LeaseFsOutputStream openOutput(LeaseFsClient client) throws IOException {
        try {
            return shouldAppend
                    ? client.appendFile(path.toString())
                    : client.createFile(path.toString(), CreateOptions.DEFAULT.withCreateParents(true));
        } catch (AlreadyExistsException error) {
            throw new IOException(error.getMessage() + "; --append continues a file", error);
        } catch (LeaseHeldException error) {
            throw new IOException(error.getMessage() + "; 'leasefs recover-lease' fences its writer", error);
        }
    }
}
