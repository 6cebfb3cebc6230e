package io.leasefs.verification.blackbox;

import static com.google.common.base.Preconditions.checkArgument;

import io.leasefs.cli.common.ShellCommand;
import io.leasefs.cli.common.Subcommand;
import io.leasefs.client.ClientConfig;
import io.leasefs.verification.blackbox.fault.Fault;
import io.leasefs.verification.blackbox.workload.ClientFactory;
import io.leasefs.verification.blackbox.workload.ExtraLoad;
import io.leasefs.verification.blackbox.workload.GatewayClient;
import io.leasefs.verification.blackbox.workload.HadoopClient;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "load", description = "Run the load on the cluster of --config, and record its history.")
final class LoadCommand extends Subcommand {
    @Option(names = "--history", paramLabel = "FILE", required = true, description = "The history file to create.")
    Path historyFile;

    @Mixin
    LoadOptions loadOptions = new LoadOptions();

    @Option(
            names = "--fault-command",
            paramLabel = "COMMAND",
            description = "A shell command that injects a fault, and exits when it has undone it. Repeatable.")
    List<String> faultCommands = new ArrayList<>();

    @Option(names = "--hadoop", description = "Add a client of the Hadoop adapter. Needs --config.")
    boolean hasHadoop;

    @Option(names = "--gateway", paramLabel = "URL", description = "Add a client of this HTTP gateway.")
    @Nullable
    URI gatewayUrl;

    @Option(names = "--gateway-ca", paramLabel = "FILE", description = "The ca.crt of an HTTPS gateway.")
    @Nullable
    File gatewayAuthorityFile;

    @Option(
            names = "--tus-and-s3",
            description = "Add resumable uploads, S3 reads and writes, and a watcher. Needs --gateway.")
    boolean hasTusAndS3;

    @Option(names = "--mount", paramLabel = "DIRECTORY", description = "Add readers of this mount of the root.")
    @Nullable
    Path mountDirectory;

    @Option(
            names = "--tokens-and-trash",
            description = "Also revoke tokens and restore deleted files. Needs an admin token.")
    boolean hasTokensAndTrash;

    @Override
    protected void runCommand() throws IOException, InterruptedException {
        try {
            loadOptions.checkOptions(historyFile);
            checkArgument(!hasHadoop || findConfigFile().isPresent(), "--hadoop needs --config");
            checkArgument(!hasTusAndS3 || gatewayUrl != null, "--tus-and-s3 needs --gateway");
        } catch (IllegalArgumentException e) {
            throw createUsageError(String.valueOf(e.getMessage()));
        }
        ClientConfig config = loadClientConfig();
        ExtraLoad extraLoad = new ExtraLoad(
                hasHadoop
                        ? Optional.of(
                                new HadoopClient(findConfigFile().orElseThrow().toString()))
                        : Optional.empty(),
                gatewayUrl == null
                        ? Optional.empty()
                        : Optional.of(GatewayClient.createClient(gatewayUrl, gatewayAuthorityFile, config.token())),
                hasTusAndS3,
                Optional.ofNullable(mountDirectory),
                hasTokensAndTrash);
        loadOptions.recordHistory(
                historyFile,
                new ClientFactory(config),
                extraLoad,
                _ -> faultCommands.stream().map(LoadCommand::createFault).toList(),
                Optional.empty());
    }

    private static Fault createFault(String command) {
        return (random, log) -> {
            log.accept("running " + command);
            String output =
                    ShellCommand.runCommand("export FAULT_SEED=" + random.nextInt(Integer.MAX_VALUE) + "; " + command);
            log.accept("finished " + command + ": " + output.strip());
        };
    }
}
