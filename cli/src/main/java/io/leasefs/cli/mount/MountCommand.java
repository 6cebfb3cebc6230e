package io.leasefs.cli.mount;

import io.leasefs.cli.common.ClientCommand;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.mount.ClusterFileSystem;
import io.leasefs.mount.fuse.FuseSession;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.error.ErrorMessages;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "mount", description = "Serve a read-only mount until it is unmounted, or until a signal.")
public final class MountCommand extends ClientCommand {
    @Parameters(paramLabel = "DIRECTORY", description = "An existing local directory.")
    Path directory;

    @Option(names = "--path", paramLabel = "PATH", description = "The directory to mount (default: /).")
    FilePath rootPath = FilePath.ROOT;

    @Option(names = "--allow-other", description = "Let every local user read with this command's token.")
    boolean allowsOtherUsers;

    // Bypassing the cache speeds up a first read in blocks of 1 MiB. It is off by default, because it slows reads of 32
    // KiB
    // and repeated reads. Set a limit for a program that reads each file once in large blocks. See journal/mount.md.
    @Option(
            names = "--cache-limit",
            paramLabel = "SIZE",
            description = "Larger files bypass the page cache (default: no limit).")
    Long cacheLimitBytes = Long.MAX_VALUE;

    @Option(names = "--prefix", description = "End a file whose recovery waits at its proven length.")
    boolean servesPrefixes;

    @Override
    protected void runWithClient(LeaseFsClient client) throws IOException {
        if (!Files.isDirectory(directory)) {
            throw new IOException(directory + " is not a local directory");
        }
        FuseSession session = FuseSession.mountDirectory(
                directory.toRealPath(),
                new ClusterFileSystem(client, rootPath, cacheLimitBytes, servesPrefixes),
                allowsOtherUsers,
                ErrorMessages::printError);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            try {
                session.unmountDirectory();
            } catch (IOException error) {
                ErrorMessages.printError(error);
            }
            Runtime.getRuntime().halt(0);
        }));
        System.err.printf("%s is mounted on %s%n", rootPath, directory);
        try {
            session.waitUntilUnmounted();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while serving " + directory);
        }
    }
}
