package io.leasefs.chunkserver;

import io.leasefs.protocol.wire.ServerUsage;

/**
 * A chunk server's state at one moment, with counters since its start.
 *
 * @param fullReportCount the connected metadata servers to which a full report has been sent
 */
public record ChunkServerStatistics(
        ServerUsage usage, long fullReportCount, long writtenBytes, long readBytes, long failedStreamCount) {}
