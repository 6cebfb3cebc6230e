package io.leasefs.cli.credentials;

import com.google.common.net.InetAddresses;
import io.leasefs.cli.common.Subcommand;
import io.leasefs.protocol.config.Units;
import io.leasefs.protocol.credentials.NodeCredentials;
import io.leasefs.protocol.security.NodeRole;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "credentials",
        description = "Create a cluster's certificates and first tokens, or renew the certificates.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {CredentialsCommand.CreateCommand.class, CredentialsCommand.RenewCommand.class})
public final class CredentialsCommand {
    abstract static class IssueCommand extends Subcommand {
        private static final Duration MAX_VALIDITY = Duration.ofDays(3650);
        private static final Pattern HOST_NAME_SYNTAX =
                Pattern.compile("(\\*\\.)?[a-z0-9_-]{1,63}(\\.[a-z0-9_-]{1,63}){0,16}");

        @Parameters(paramLabel = "DIRECTORY", description = "The directory of the cluster's credentials.")
        Path path;

        @Option(
                names = "--host",
                paramLabel = "HOST",
                split = ",",
                description =
                        "A name, wildcard or IP address by which HTTPS clients reach gateways and status pages. Nodes and LeaseFS clients need none.")
        List<String> hosts = new ArrayList<>();

        @Option(
                names = "--validity",
                paramLabel = "TIME",
                description = "How long the certificates last (default: 730d).")
        Duration validity = CredentialsDirectory.DEFAULT_VALIDITY;

        abstract void issueCredentials(CredentialsDirectory directory, List<String> validHosts) throws IOException;

        @Override
        protected final void runCommand() throws IOException {
            if (!validity.isPositive() || validity.compareTo(MAX_VALIDITY) > 0) {
                throw createUsageError("--validity must be positive and at most " + Units.formatDuration(MAX_VALIDITY));
            }
            issueCredentials(
                    new CredentialsDirectory(path),
                    hosts.stream().map(this::validateHost).toList());
            stdout.printLine(
                    "The certificates expire at %s.",
                    Instant.now().plus(validity).truncatedTo(ChronoUnit.SECONDS));
        }

        /** A host that matches a role's name would give that role to the gateways. */
        private String validateHost(String text) {
            String host = text.toLowerCase(Locale.ROOT);
            if (!InetAddresses.isInetAddress(host)
                    && (!HOST_NAME_SYNTAX.matcher(host).matches() || host.endsWith(".invalid"))) {
                throw createUsageError(
                        "--host \"%s\" must be an IP address or a host name outside .invalid, without a port"
                                .formatted(text));
            }
            return host;
        }
    }

    @Command(
            name = "create",
            description = "Generate all credentials of a new cluster in an empty or missing directory.")
    static final class CreateCommand extends IssueCommand {
        @Override
        void issueCredentials(CredentialsDirectory directory, List<String> validHosts) throws IOException {
            directory.createWithTls(validHosts, validity);
            var rows = new ArrayList<List<String>>();
            for (NodeRole role : NodeRole.values()) {
                rows.add(List.of(directory.getNodeDirectory(role) + "/", "credentials.directory of every " + role));
            }
            rows.add(List.of(directory.getAuthorityFile().toString(), "tls.ca.file of every client; not secret"));
            rows.add(List.of(directory.getRootTokenFile().toString(), "token.file of the first administrator"));
            rows.add(List.of(directory.getMonitoringTokenFile().toString(), "token for metrics and the status page"));
            rows.add(
                    List.of(directory.getAuthorityKeyFile().toString(), "needed only to renew; keep it off the nodes"));
            stdout.printTable(rows);
        }
    }

    @Command(
            name = "renew",
            description = "Issue new node certificates. Tokens stay valid. Without --host, the hosts are kept.")
    static final class RenewCommand extends IssueCommand {
        @Override
        void issueCredentials(CredentialsDirectory directory, List<String> validHosts) throws IOException {
            directory.issueCertificates(validHosts.isEmpty() ? directory.listHosts() : validHosts, validity);
            stdout.printLine(
                    "Copy each role's %s to its nodes, and restart them in turn.", NodeCredentials.IDENTITY_FILE_NAME);
        }
    }
}
