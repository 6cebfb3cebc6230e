package io.leasefs.cli.admin;

import io.leasefs.cli.common.ClientCommand;
import io.leasefs.client.FeedClient;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.protocol.FilePath;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "dismiss-feeds", description = "End the alerts of feeds that were stopped on purpose. No file changes.")
final class DismissFeedsCommand extends ClientCommand {
    @Parameters(paramLabel = "PATH", description = "A path that an alert shows, or a directory above feeds.")
    FilePath path;

    @Override
    protected void runWithClient(LeaseFsClient client) throws IOException {
        int feedCount = new FeedClient(client.getAsyncClient())
                .dismissFeeds(path.toString())
                .join();
        if (feedCount == 0) {
            throw new IOException("no stopped feed is at or below " + path);
        }
        stdout.printLine("Dismissed %d feeds.", feedCount);
    }
}
