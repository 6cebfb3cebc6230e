package io.leasefs.client;

import io.leasefs.protocol.wire.ServerEndpoint;
import java.util.List;

/**
 * The servers that hold the visible bytes {@code [startOffset, endOffset)} of a file.
 *
 * @param servers empty if no server has reported the chunk yet
 */
public record ChunkLocation(
        int chunkIndex, long startOffset, long endOffset, boolean isOpen, List<ServerEndpoint> servers) {}
