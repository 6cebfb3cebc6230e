package io.leasefs.cli.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.leasefs.cli.common.ClientCommand;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.protocol.FeedDefinitions;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.FeedDefinition;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "feed",
        description = "Let the ingest servers record cameras, and show their state.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {
            FeedCommand.AddCommand.class,
            FeedCommand.SetCommand.class,
            FeedImportCommand.class,
            FeedCommand.PauseCommand.class,
            FeedCommand.ResumeCommand.class,
            FeedCommand.RemoveCommand.class,
            FeedStatusCommands.ListCommand.class,
            FeedStatusCommands.ShowCommand.class
        })
public final class FeedCommand {
    abstract static class DefinitionCommand extends ClientCommand {
        @Parameters(paramLabel = "DIRECTORY", description = "The feed's directory, such as /cameras/7.")
        FilePath directory;

        @Option(
                names = "--source",
                paramLabel = "URL",
                description =
                        "The camera: an rtsp, rtsps, rtmp, rtmps, srt, http, https or udp URL. With -, it is the first"
                                + " line of stdin, which keeps its password out of this command's arguments.")
        Optional<String> source = Optional.empty();

        @Option(names = "--segment-time", paramLabel = "TIME", description = "The duration of each file (default: 1h).")
        Optional<Duration> segmentTime = Optional.empty();

        @Option(
                names = "--receivers",
                paramLabel = "N",
                description =
                        "1 (default) or 2 ingest servers receive the camera. With 2, the failure of one loses no frame.")
        Optional<Integer> receiverCount = Optional.empty();

        FeedDefinition createDefinition() throws IOException {
            FeedDefinition.Builder definition = FeedDefinition.newBuilder().setDirectory(directory.toString());
            if (source.isPresent()) {
                definition.setSource(ByteString.copyFromUtf8(source.get().equals("-") ? readLine() : source.get()));
            }
            segmentTime.map(Duration::toMillis).ifPresent(definition::setSegmentMillis);
            receiverCount.ifPresent(definition::setReceiverCount);
            try {
                return FeedDefinitions.validateDefinition(definition.build());
            } catch (LeaseFsException error) {
                throw createUsageError(String.valueOf(error.getMessage()));
            }
        }

        private static String readLine() throws IOException {
            return Objects.requireNonNullElse(
                            new BufferedReader(new InputStreamReader(System.in, UTF_8)).readLine(), "")
                    .strip();
        }
    }

    @Command(name = "add", description = "Record a camera into DIRECTORY, until 'feed rm'.")
    static final class AddCommand extends DefinitionCommand {
        @Override
        protected void validateOptions() {
            if (source.isEmpty()) {
                throw createUsageError("Missing required option: --source");
            }
        }

        @Override
        protected void runWithClient(LeaseFsClient client) throws IOException {
            client.getIngestClient().addFeed(createDefinition());
        }
    }

    @Command(name = "set", description = "Change a feed. The options that are omitted keep their values.")
    static final class SetCommand extends DefinitionCommand {
        @Override
        protected void validateOptions() {
            if (source.isEmpty() && segmentTime.isEmpty() && receiverCount.isEmpty()) {
                throw createUsageError("Give at least one of --source, --segment-time and --receivers");
            }
        }

        @Override
        protected void runWithClient(LeaseFsClient client) throws IOException {
            client.getIngestClient().updateFeed(createDefinition());
        }
    }

    abstract static class DirectoriesCommand extends ClientCommand {
        @Parameters(paramLabel = "DIRECTORY", arity = "1..*", description = "Directories of feeds.")
        List<FilePath> directories;

        void setPaused(LeaseFsClient client, boolean isPaused) throws IOException {
            runOnEachPath(
                    directories,
                    directory -> client.getIngestClient()
                            .updateFeed(FeedDefinition.newBuilder()
                                    .setDirectory(directory)
                                    .setIsPaused(isPaused)
                                    .build()));
        }
    }

    @Command(name = "pause", description = "Disconnect cameras, and keep their definitions.")
    static final class PauseCommand extends DirectoriesCommand {
        @Override
        protected void runWithClient(LeaseFsClient client) throws IOException {
            setPaused(client, true);
        }
    }

    @Command(name = "resume", description = "Record paused feeds again.")
    static final class ResumeCommand extends DirectoriesCommand {
        @Override
        protected void runWithClient(LeaseFsClient client) throws IOException {
            setPaused(client, false);
        }
    }

    @Command(name = "rm", description = "Stop recording cameras, and forget them. Their files stay.")
    static final class RemoveCommand extends DirectoriesCommand {
        @Override
        protected void runWithClient(LeaseFsClient client) throws IOException {
            runOnEachPath(directories, client.getIngestClient()::removeFeed);
        }
    }
}
