package io.leasefs.cli.file;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.collect.Lists;
import io.leasefs.cli.common.ClientCommand;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.client.QuotaClient;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.config.ByteCounts;
import io.leasefs.protocol.wire.Quota;
import io.leasefs.protocol.wire.QuotaStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "quota",
        description = "Limit the bytes and files below directories. A quota never stops a recording.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {QuotaCommand.SetCommand.class, QuotaCommand.RemoveCommand.class, QuotaCommand.ListCommand.class})
public final class QuotaCommand {
    @Command(name = "set", description = "Replace the limits of a directory.")
    static final class SetCommand extends ClientCommand {
        @Parameters(index = "0", paramLabel = "DIRECTORY", description = "The limits of its ancestors apply too.")
        FilePath path;

        @Parameters(
                index = "1",
                arity = "0..1",
                paramLabel = "SIZE",
                description = "The sum of the files' lengths, such as 500GiB.")
        @Nullable
        Long maxBytes;

        @Option(names = "--files", paramLabel = "COUNT", description = "The number of files.")
        @Nullable
        Integer maxFileCount;

        @Override
        protected void validateOptions() {
            if (maxFileCount == null ? maxBytes == null : maxFileCount < 0) {
                throw createUsageError("give a SIZE, --files with a COUNT of at least 0, or both");
            }
        }

        @Override
        protected void runWithClient(LeaseFsClient client) throws IOException {
            Quota.Builder quota = Quota.newBuilder();
            if (maxBytes != null) {
                quota.setMaxBytes(maxBytes);
            }
            if (maxFileCount != null) {
                quota.setMaxFiles(maxFileCount);
            }
            new QuotaClient(client.getAsyncClient()).setQuota(path.toString(), quota.build());
        }
    }

    @Command(name = "rm", description = "Remove the limits of directories.")
    static final class RemoveCommand extends ClientCommand {
        @Parameters(paramLabel = "DIRECTORY", arity = "1..*", description = "Paths as `quota ls` prints them.")
        List<FilePath> paths;

        @Override
        protected void runWithClient(LeaseFsClient client) throws IOException {
            var quotas = new QuotaClient(client.getAsyncClient());
            runOnEachPath(paths, path -> quotas.setQuota(path, Quota.getDefaultInstance()));
        }
    }

    @Command(name = "ls", description = "Print the limits and the usage of the directories that this token covers.")
    static final class ListCommand extends ClientCommand {
        @Option(names = "--json", description = "Print one JSON array.")
        boolean isJson;

        @Override
        protected void runWithClient(LeaseFsClient client) throws IOException {
            List<QuotaStatus> quotas = new QuotaClient(client.getAsyncClient())
                    .listQuotas().stream()
                            .sorted(Comparator.comparing(QuotaStatus::getPath))
                            .toList();
            if (isJson) {
                stdout.printJsonArray(Lists.transform(quotas, status -> json -> writeQuota(json, status)));
                return;
            }
            var rows =
                    new ArrayList<>(List.of(List.of("USED", "UPLOADING", "LIMIT", "FILES", "FILE LIMIT", "DIRECTORY")));
            for (QuotaStatus status : quotas) {
                Quota quota = status.getQuota();
                rows.add(List.of(
                        ByteCounts.formatRounded(status.getUsage().getByteCount()),
                        ByteCounts.formatRounded(status.getPendingBytes()),
                        quota.hasMaxBytes() ? ByteCounts.formatRounded(quota.getMaxBytes()) : "-",
                        Long.toString(status.getUsage().getFileCount()),
                        quota.hasMaxFiles() ? Long.toString(quota.getMaxFiles()) : "-",
                        status.getPath()));
            }
            stdout.printTable(rows);
        }

        private static void writeQuota(JsonGenerator json, QuotaStatus status) throws IOException {
            Quota quota = status.getQuota();
            json.writeStringField("directory", status.getPath());
            json.writeNumberField("used_bytes", status.getUsage().getByteCount());
            json.writeNumberField("uploading_bytes", status.getPendingBytes());
            json.writeObjectField("max_bytes", quota.hasMaxBytes() ? quota.getMaxBytes() : null);
            json.writeNumberField("files", status.getUsage().getFileCount());
            json.writeObjectField("max_files", quota.hasMaxFiles() ? quota.getMaxFiles() : null);
        }
    }
}
