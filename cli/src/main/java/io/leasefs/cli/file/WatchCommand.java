package io.leasefs.cli.file;

import io.leasefs.cli.common.ClientCommand;
import io.leasefs.cli.common.StandardOutput;
import io.leasefs.client.ChangeFeed;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ErrorCode;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "watch", description = "Print a line for each file that is created, closed, renamed or deleted.")
public final class WatchCommand extends ClientCommand {
    @Parameters(paramLabel = "PATH", description = "A directory or file, which need not exist yet.")
    FilePath path;

    @Option(
            names = "--cursor",
            paramLabel = "CURSOR",
            description = "Continue after the event with this cursor, instead of now.")
    String cursor = "";

    @Option(names = "--json", description = "Print one JSON object per event.")
    boolean isJson;

    @Option(
            names = "--print-cursor",
            description = "Print the present cursor and exit, so that a script can store where it starts.")
    boolean printsCursor;

    @Override
    protected void validateOptions() {
        if (!ChangeFeed.isValidCursor(cursor)) {
            throw createUsageError("--cursor has the form 0-123-89abcdef-01234567, as in an event");
        }
        if (printsCursor && (isJson || !cursor.isEmpty())) {
            throw createUsageError("--print-cursor excludes --cursor and --json");
        }
    }

    @Override
    protected void runWithClient(LeaseFsClient client) throws IOException {
        var feed = new ChangeFeed(client.getAsyncClient(), path.toString(), cursor);
        if (cursor.isEmpty()) {
            printChanges(feed.waitForChanges());
            if (printsCursor) {
                stdout.printLine("%s", feed.getCursor());
                return;
            }
            System.err.println("leasefs: watching from cursor " + feed.getCursor());
        }
        while (true) {
            try {
                printChanges(feed.waitForChanges());
            } catch (LeaseFsException error) {
                if (error.getCode() != ErrorCode.TIMEOUT) {
                    throw error;
                }
                System.err.println("leasefs: " + error.getMessage() + "; still watching");
            }
        }
    }

    private void printChanges(List<ChangeFeed.Change> changes) throws IOException {
        for (ChangeFeed.Change change : changes) {
            Map<String, Object> fields = change.listFields();
            if (isJson) {
                stdout.printJson(json -> StandardOutput.writeFields(json, fields));
            } else {
                stdout.printLine(
                        "%s",
                        Stream.of("cursor", "event", "type", "length", "path", "from")
                                .map(name -> fields.getOrDefault(name, "-").toString())
                                .collect(Collectors.joining("\t")));
            }
        }
    }
}
