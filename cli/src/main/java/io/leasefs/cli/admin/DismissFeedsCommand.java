package io.leasefs.cli.admin;

import io.leasefs.cli.common.ClientCommand;
import io.leasefs.client.FeedClient;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.protocol.FilePath;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "dismiss-feeds",
        description =
                "Remove ended feeds from the status, and end the alerts that recorders have raised. No file changes.")
final class DismissFeedsCommand extends ClientCommand {
    @Parameters(paramLabel = "PATH", description = "A path that an alert shows, or a directory above feeds.")
    FilePath path;

    @Override
    protected void runWithClient(LeaseFsClient client) throws IOException {
        int feedCount = new FeedClient(client.getAsyncClient())
                .dismissFeeds(path.toString())
                .join();
        if (feedCount == 0) {
            throw new IOException("no feed that has ended or has an alert is at or below " + path);
        }
        stdout.printLine("Dismissed %d feeds.", feedCount);
    }
}
