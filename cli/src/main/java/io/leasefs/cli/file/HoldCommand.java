package io.leasefs.cli.file;

import io.leasefs.cli.common.ClientCommand;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.wire.HoldPage;
import io.leasefs.protocol.wire.HoldRecord;
import io.leasefs.protocol.wire.HoldStatus;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "hold",
        description = "Place, lift and list legal holds, which keep files from being deleted, moved or expired.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {HoldCommand.PlaceCommand.class, HoldCommand.LiftCommand.class, HoldCommand.ListCommand.class})
public final class HoldCommand {
    @Command(name = "place", description = "Hold files, or everything that is or will be below directories.")
    static final class PlaceCommand extends ClientCommand {
        @Parameters(paramLabel = "PATH", arity = "1..*", description = "Files or directories.")
        List<FilePath> paths;

        @Option(names = "--reason", paramLabel = "TEXT", description = "A note for `hold ls`, such as a case number.")
        String reason = "";

        @Override
        protected void runWithClient(LeaseFsClient client) throws IOException {
            runOnEachPath(paths, path -> client.placeHold(path, reason));
        }
    }

    @Command(name = "lift", description = "Lift holds. Files that are past their retention period then expire.")
    static final class LiftCommand extends ClientCommand {
        @Parameters(paramLabel = "PATH", arity = "1..*", description = "Paths as `hold ls` prints them.")
        List<FilePath> paths;

        @Override
        protected void runWithClient(LeaseFsClient client) throws IOException {
            runOnEachPath(paths, client::liftHold);
        }
    }

    @Command(name = "ls", description = "Print the time, token, path and reason of every hold.")
    static final class ListCommand extends ClientCommand {
        @Override
        protected void runWithClient(LeaseFsClient client) throws IOException {
            var rows = new ArrayList<>(List.of(List.of("SINCE", "TOKEN", "PATH", "REASON")));
            long lastInodeId = 0;
            HoldPage page;
            do {
                page = client.listHoldPage(lastInodeId);
                for (HoldStatus status : page.getHoldsList()) {
                    HoldRecord hold = status.getHold();
                    Instant time = Instant.ofEpochMilli(hold.getTimeMillis()).truncatedTo(ChronoUnit.SECONDS);
                    rows.add(List.of(time.toString(), hold.getTokenName(), status.getPath(), hold.getReason()));
                    lastInodeId = hold.getInodeId();
                }
            } while (page.getHasMore());
            stdout.printTable(rows);
        }
    }
}
