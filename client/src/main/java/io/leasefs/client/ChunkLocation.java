package io.leasefs.client;

import io.leasefs.protocol.wire.ServerEndpoint;
import java.util.List;

/**
 * The servers that hold the visible bytes {@code [startOffset, endOffset)} of a file.
 *
 * @param servers the servers as last reported: none before the first report, and more than three while a surplus or
 *     abandoned replica awaits its removal
 */
public record ChunkLocation(
        int chunkIndex, long startOffset, long endOffset, boolean isOpen, List<ServerEndpoint> servers) {}
