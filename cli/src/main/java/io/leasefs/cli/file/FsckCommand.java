package io.leasefs.cli.file;

import io.leasefs.cli.common.ClientCommand;
import io.leasefs.client.FileStatus;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.wire.FileHealth;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "fsck", description = "Check that every chunk has three current replicas. Exit status is 0 only if so.")
public final class FsckCommand extends ClientCommand {
    @Parameters(paramLabel = "PATH", defaultValue = "/", description = "A directory or file (default: /).")
    FilePath path;

    private long fileCount;
    private long chunkCount;
    private long underReplicatedCount;
    private long missingCount;
    private long unprovenCount;

    @Override
    protected void runWithClient(LeaseFsClient client) throws IOException {
        new Listings(client, true, this::reportFailure).visitTree(path.toString(), this::checkEntry);
        stdout.printLine(
                "%d files, %d chunks, %d under-replicated, %d missing",
                fileCount, chunkCount, underReplicatedCount, missingCount);
        if (unprovenCount > 0) {
            stdout.printLine(
                    "%d files have an unproven end: a recovery could not verify that no flush is missing",
                    unprovenCount);
        }
        if (underReplicatedCount + missingCount > 0) {
            throw new IOException(
                    "%d chunks under %s lack three current replicas or a second zone; see 'leasefs admin status'"
                            .formatted(underReplicatedCount + missingCount, path));
        }
    }

    private void checkEntry(FileStatus entry) throws IOException {
        if (entry.isDirectory()) {
            return;
        }
        FileHealth health = entry.health();
        fileCount++;
        if (entry.isEndUnproven()) {
            unprovenCount++;
            stdout.printLine("%s: end unproven", entry.path());
        }
        chunkCount += health.getChunkCount();
        underReplicatedCount += health.getUnderReplicatedChunkCount();
        missingCount += health.getMissingChunkCount();

        if (health.getUnderReplicatedChunkCount() + health.getMissingChunkCount() > 0) {
            stdout.printLine(
                    "%s: %d chunks, %d under-replicated, %d missing",
                    entry.path(),
                    health.getChunkCount(),
                    health.getUnderReplicatedChunkCount(),
                    health.getMissingChunkCount());
        }
    }
}
