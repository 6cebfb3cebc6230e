package io.leasefs.cli.file;

import io.leasefs.cli.common.ClientCommand;
import io.leasefs.cli.common.CommandLines;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.client.RetentionPolicies;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.config.Units;
import io.leasefs.protocol.wire.RetentionPolicy;
import io.leasefs.protocol.wire.RetentionStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "retention",
        description = "Set or show the time after which closed files move to the trash.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {
            RetentionCommand.SetCommand.class,
            RetentionCommand.ClearCommand.class,
            RetentionCommand.ShowCommand.class
        })
public final class RetentionCommand {
    private static final String FOREVER = "forever";

    static final class PolicyConverter implements CommandLine.ITypeConverter<RetentionPolicy> {
        @Override
        public RetentionPolicy convert(String text) throws Exception {
            return text.equals(FOREVER)
                    ? RetentionPolicies.FOREVER
                    : RetentionPolicies.ofPeriod(CommandLines.convertValue(() -> Units.parseDuration(text)));
        }
    }

    @Command(name = "set", description = "Set the period for all files below a directory, existing ones included.")
    static final class SetCommand extends ClientCommand {
        @Parameters(
                index = "0",
                paramLabel = "DIRECTORY",
                description = "A subdirectory's own period takes precedence.")
        FilePath path;

        @Parameters(
                index = "1",
                paramLabel = "PERIOD",
                converter = PolicyConverter.class,
                description = "The time from a file's close, such as 30d, or 'forever'.")
        RetentionPolicy policy;

        @Override
        protected void runWithClient(LeaseFsClient client) throws IOException {
            client.setRetention(path.toString(), policy);
        }
    }

    @Command(name = "clear", description = "Remove a directory's own period, so that an ancestor's applies.")
    static final class ClearCommand extends ClientCommand {
        @Parameters(paramLabel = "DIRECTORY", description = "The directory.")
        FilePath path;

        @Override
        protected void runWithClient(LeaseFsClient client) throws IOException {
            client.setRetention(path.toString(), RetentionPolicies.INHERITED);
        }
    }

    @Command(name = "show", description = "Print the period that applies to a path, and the directory that sets it.")
    static final class ShowCommand extends ClientCommand {
        @Parameters(paramLabel = "PATH", description = "The file or directory.")
        FilePath path;

        @Mixin
        FieldsOption fieldsOption;

        @Override
        protected void runWithClient(LeaseFsClient client) throws IOException {
            RetentionStatus status = client.getRetention(path.toString());
            RetentionPolicy policy = status.getPolicy();
            var fields = new LinkedHashMap<String, Object>();
            fields.put(
                    "period",
                    policy.hasPeriodMillis()
                            ? Units.formatDuration(Duration.ofMillis(policy.getPeriodMillis()))
                            : FOREVER);
            if (!status.getDirectoryPath().isEmpty()) {
                fields.put("directory", status.getDirectoryPath());
            }
            if (status.getIsHeld()) {
                fields.put("legal_hold", true);
            }
            if (status.hasRemainingMillis()) {
                fields.put("expires_in", Durations.formatRounded(status.getRemainingMillis()));
            }
            fieldsOption.printFields(stdout, fields);
        }
    }
}
