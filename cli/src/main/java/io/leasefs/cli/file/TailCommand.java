package io.leasefs.cli.file;

import io.leasefs.cli.common.ClientCommand;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.client.LeaseFsInputStream;
import io.leasefs.client.playback.Footage;
import io.leasefs.protocol.FilePath;
import java.io.IOException;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "tail", description = "Follow a live file, or print the end of a file.")
public final class TailCommand extends ClientCommand {
    private static final long DEFAULT_TAIL_BYTES = 1024;

    @Parameters(
            paramLabel = "PATH",
            description =
                    "The file, or with -f a feed's directory, which is printed as one playable stream from its newest key frame on.")
    FilePath path;

    @Option(
            names = {"-f", "--follow"},
            description = "Print each flush until the file is closed.")
    boolean shouldFollow;

    @Option(
            names = {"-c", "--bytes"},
            paramLabel = "SIZE",
            description = "Start this far before the end (default: the whole file with -f, else 1KiB).")
    Optional<Long> tailBytes = Optional.empty();

    @Override
    protected void runWithClient(LeaseFsClient client) throws IOException {
        if (shouldFollow && Listings.isDirectory(client, path.toString())) {
            if (tailBytes.isPresent()) {
                throw createUsageError("--bytes needs a file, and " + path + " is a directory");
            }
            new Footage(client, path.toString()).followFeed(stdout);
            return;
        }
        try (LeaseFsInputStream input = client.openFile(path.toString())) {
            long byteCount = tailBytes.orElse(shouldFollow ? Long.MAX_VALUE : DEFAULT_TAIL_BYTES);
            if (byteCount < Long.MAX_VALUE) {
                input.seek(Math.max(0, input.resolveLength() - byteCount));
            }
            input.setFollowing(shouldFollow);
            StreamCopier.copyStream(input, stdout);
        }
    }
}
