package io.leasefs.metadata.overview;

import io.leasefs.metadata.raft.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The names of the known gateways on disk, so that one which is down stays listed when all metadata servers restart. They
 * serve only monitoring, so a failure is logged and ignored.
 */
public final class GatewayFile {
    private static final Logger LOG = LoggerFactory.getLogger(GatewayFile.class);

    private final Path file;
    private final Executor executor;
    private volatile List<String> latestNames = List.of();

    public GatewayFile(Path file, Executor executor) {
        this.file = file;
        this.executor = executor;
    }

    public List<String> readNames() {
        try {
            return Files.exists(file) ? Files.readAllLines(file) : List.of();
        } catch (IOException error) {
            LOG.warn("Cannot read {}: {}", file, error.toString());
            return List.of();
        }
    }

    public void startWrite(List<String> names) {
        latestNames = names;
        executor.execute(this::writeLatestNames);
    }

    private synchronized void writeLatestNames() {
        try {
            Path temporaryFile = Files.write(file.resolveSibling(file.getFileName() + ".tmp"), latestNames);
            DurableFiles.syncPath(temporaryFile);
            DurableFiles.renamePath(temporaryFile, file);
        } catch (IOException error) {
            LOG.warn("Cannot write {}: {}", file, error.toString());
        }
    }
}
