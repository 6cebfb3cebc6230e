package io.leasefs.metadata.repair;

import io.leasefs.metadata.report.ServerState;
import io.leasefs.protocol.wire.CopyReplica;
import java.util.List;

/**
 * One more replica of a chunk, on a server that is yet to be chosen.
 *
 * @param command everything but the copy id and the sources. With a pipeline id, a lease recovery waits for the copy.
 * @param sources interchangeable sources, of which one must be free
 * @param fallbackSources sources for the packets that the others cannot deliver
 * @param holders the servers whose replicas count, and whose failure domains the copy avoids
 * @param excludedServers further servers whose replica of the chunk must not be replaced
 */
public record CopyRequest(
        CopyReplica command,
        List<Source> sources,
        List<Source> fallbackSources,
        List<ServerState> holders,
        List<ServerState> excludedServers) {

    /** A replica to read from, with the version that its server reported. It may belong to an overlapping chunk. */
    public record Source(ServerState server, int chunkIndex, long version) {}
}
