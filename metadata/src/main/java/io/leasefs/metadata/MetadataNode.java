package io.leasefs.metadata;

import io.leasefs.metadata.raft.MetadataDirectory;
import java.io.IOException;

/** A running metadata server: the wiring of its threads, sockets and files. */
public final class MetadataNode implements AutoCloseable {
    private final MetadataDirectory directory;

    private MetadataNode(MetadataDirectory directory) {
        this.directory = directory;
    }

    /** Formats an empty or missing data directory. Has no effect on a formatted directory of this cluster. */
    public static void formatStorage(MetadataNodeConfig config) throws IOException {
        MetadataDirectory.formatDirectory(config.dataDirectory(), config.clusterId());
    }

    /** Starts the server. Refuses a data directory that is unformatted, in use, or belongs to another cluster. */
    public static MetadataNode start(MetadataNodeConfig config) throws IOException {
        return new MetadataNode(MetadataDirectory.openDirectory(config.dataDirectory(), config.clusterId()));
    }

    @Override
    public void close() throws IOException {
        directory.close();
    }
}
