package io.leasefs.cli.file;

import com.google.common.base.CharMatcher;
import io.leasefs.cli.common.ClientCommand;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.gateway.SignedLinks;
import io.leasefs.protocol.FilePath;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "link",
        description =
                "Print a URL that reads a file or directory without a token, until it expires. With --from or --to, it reads only the footage of that time range.")
public final class LinkCommand extends ClientCommand {
    @Parameters(paramLabel = "PATH", arity = "1..*", description = "A link to a directory covers everything below it.")
    List<FilePath> paths;

    @Option(names = "--expires", paramLabel = "TIME", description = "How long the link works (default: 1h).")
    Duration validity = Duration.ofHours(1);

    @Option(
            names = "--gateway",
            paramLabel = "URL",
            description = "Such as https://gateway-1:7443. Without it, only the URL's path is printed.")
    String gatewayUrl = "";

    /** With a range, the link gives only the timeline, clips and playlists within it. */
    @Mixin
    TimeRangeOptions rangeOptions;

    @Override
    protected void validateOptions() {
        rangeOptions.parseRange();
    }

    @Override
    protected void runWithClient(LeaseFsClient client) throws IOException {
        String origin = CharMatcher.is('/').trimTrailingFrom(gatewayUrl);
        runOnEachPath(
                paths,
                path -> stdout.printLine(
                        "%s%s", origin, SignedLinks.createLink(client, path, validity, rangeOptions.parseRange())));
    }
}
