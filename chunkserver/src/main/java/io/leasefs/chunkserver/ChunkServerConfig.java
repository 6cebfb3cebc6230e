package io.leasefs.chunkserver;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The identity and location of one chunk server.
 *
 * @param name the node name; a new storage id under a known name retires the old storage id
 * @param address the {@code host:port} at which peers reach the server
 * @param failureDomain servers that can fail together, such as those of one rack, share this value
 * @param dataDirectories one per disk; only {@link ChunkServerNode} uses them
 * @param journalDirectory null if each disk holds its own journal
 */
public record ChunkServerConfig(
        String clusterId,
        String name,
        String address,
        String failureDomain,
        List<String> metadataAddresses,
        List<Path> dataDirectories,
        @Nullable Path journalDirectory) {

    public ChunkServerConfig {
        metadataAddresses = List.copyOf(metadataAddresses);
        dataDirectories = List.copyOf(dataDirectories);
    }
}
