package io.leasefs.cli.admin;

import static java.util.stream.Collectors.joining;

import io.leasefs.cli.common.ClientCommand;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.security.Permission;
import io.leasefs.protocol.security.Token;
import io.leasefs.protocol.wire.AdminRequest;
import io.leasefs.protocol.wire.Empty;
import io.leasefs.protocol.wire.TokenRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "token",
        description = "Create, list and revoke the tokens of clients.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {
            TokenCommand.CreateCommand.class,
            TokenCommand.ListCommand.class,
            TokenCommand.RevokeCommand.class,
            TokenCommand.ResumeCommand.class
        })
final class TokenCommand {
    @Command(name = "create", description = "Create a token and print it. The cluster keeps only its hash.")
    static final class CreateCommand extends ClientCommand {
        @Parameters(paramLabel = "NAME", description = "A unique name, such as camera-17.")
        String name;

        @Option(
                names = "--allow",
                paramLabel = "PERMISSION",
                split = ",",
                required = true,
                description =
                        "Any of read, record, write, ingest and admin. Record adds files but cannot delete, move or overwrite one. Write includes record, but not read. Ingest is for ingest servers: it includes record, and gets the cameras' passwords. Admin includes all.")
        Set<Permission> permissions;

        @Option(
                names = "--prefix",
                paramLabel = "PATH",
                required = true,
                description = "A path that the token covers, with everything below it. Repeatable.")
        List<FilePath> prefixes;

        @Override
        protected void validateOptions() {
            for (FilePath prefix : prefixes) {
                if (prefix.toString().endsWith("*")) {
                    throw createUsageError(
                            "--prefix %s ends in a wildcard. Name the directory, which covers everything below it"
                                    .formatted(prefix));
                }
            }
        }

        @Override
        protected void runWithClient(LeaseFsClient client) throws IOException {
            Token token = client.createToken(
                    name, permissions, prefixes.stream().map(FilePath::toString).toList());
            stdout.printLine("%s", token.revealText());
        }
    }

    @Command(name = "list", description = "Print the name, permissions and path prefixes of every token.")
    static final class ListCommand extends ClientCommand {
        @Override
        protected void runWithClient(LeaseFsClient client) throws IOException {
            var rows = new ArrayList<List<String>>();
            rows.add(List.of("NAME", "PERMISSIONS", "PREFIXES"));
            for (TokenRecord token : client.listTokens()) {
                String permissions = Stream.of(Permission.values())
                        .filter(permission -> permission.isHeldBy(token))
                        .filter(permission -> permission != Permission.RECORD || token.getCanRecord())
                        .filter(permission -> permission != Permission.INGEST || token.getCanIngest())
                        .map(Permission::toString)
                        .collect(joining(","));
                rows.add(List.of(token.getName(), permissions, String.join(" ", token.getPathPrefixesList())));
            }
            stdout.printTable(rows);
        }
    }

    @Command(name = "revoke", description = "Delete a token. Its open files are closed at their last flush.")
    static final class RevokeCommand extends ClientCommand {
        @Parameters(paramLabel = "NAME", description = "The token's name.")
        String name;

        @Override
        protected void runWithClient(LeaseFsClient client) throws IOException {
            client.revokeToken(name);
        }
    }

    @Command(name = "resume", description = "Accept the listed tokens again after a restore.")
    static final class ResumeCommand extends AdminCommand.DecisionCommand {
        @Override
        AdminRequest.Builder createRequest() {
            return AdminRequest.newBuilder().setResumeTokens(Empty.getDefaultInstance());
        }
    }
}
