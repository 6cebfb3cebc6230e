package io.leasefs.cli.file;

import com.google.common.collect.ImmutableMap;
import io.leasefs.cli.common.ClientCommand;
import io.leasefs.client.FileStatus;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.protocol.FilePath;
import java.io.IOException;
import java.time.Instant;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "stat", description = "Print the type, length and state of a path.")
public final class StatCommand extends ClientCommand {
    @Parameters(paramLabel = "PATH", description = "The file or directory.")
    FilePath path;

    @Mixin
    FieldsOption fieldsOption;

    @Override
    protected void runWithClient(LeaseFsClient client) throws IOException {
        FileStatus status = client.getStatus(path.toString());
        Map<String, Object> fields = ImmutableMap.of(
                "path",
                status.path(),
                "type",
                status.isDirectory() ? "directory" : "file",
                "length",
                status.length(),
                "open",
                status.isOpen(),
                "recovering",
                status.isRecovering(),
                "end_unproven",
                status.isEndUnproven(),
                "id",
                status.inodeId(),
                "modification_time",
                Instant.ofEpochMilli(status.modificationTimeMillis()).toString(),
                "chunk_count",
                status.chunkCount(),
                "chunk_size",
                status.chunkSizeBytes());
        fieldsOption.printFields(stdout, fields);
    }
}
