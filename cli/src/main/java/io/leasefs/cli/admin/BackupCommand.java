package io.leasefs.cli.admin;

import com.google.protobuf.ByteString;
import io.leasefs.cli.common.PrivateFiles;
import io.leasefs.metadata.raft.backup.BackupFile;
import io.leasefs.protocol.wire.AdminRequest;
import io.leasefs.protocol.wire.ReadBackup;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "backup", description = "Save the metadata, with every edit acknowledged so far, to a local file.")
final class BackupCommand extends ConnectedCommand {
    @Parameters(paramLabel = "FILE", description = "It is replaced only by a complete, verified backup.")
    Path file;

    @Override
    void runWithConnection(AdminConnection connection) throws IOException {
        Path targetFile = PrivateFiles.resolveSymbolicLink(file);
        Path directory = targetFile.toAbsolutePath().resolveSibling("");
        if (!Files.isDirectory(directory) || (Files.exists(file) && !Files.isRegularFile(file))) {
            throw new IOException(file + " must be a regular file in an existing directory");
        }
        // Only its owner can read a temporary file, and the backup holds the cluster's keys.
        Path temporaryFile = Files.createTempFile(directory, ".backup-", ".tmp");
        temporaryFile.toFile().deleteOnExit();
        BackupFile.writeBackup(
                temporaryFile, targetFile, connection.getClusterId(), output -> downloadImage(connection, output));
    }

    private static void downloadImage(AdminConnection connection, OutputStream output) throws IOException {
        String address = connection.waitForLeaderAddress();
        ReadBackup.Builder request =
                ReadBackup.newBuilder().setBackupId(ThreadLocalRandom.current().nextLong());
        ByteString part;
        do {
            part = connection
                    .sendCommand(address, AdminRequest.newBuilder().setReadBackup(request))
                    .getBackupBytes();
            part.writeTo(output);
            request.setOffset(request.getOffset() + part.size());
        } while (!part.isEmpty());
    }
}
