package io.leasefs.hadoop;

import com.google.common.net.HostAndPort;
import io.leasefs.client.ChunkLocation;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.wire.ChunkServerStatus;
import io.leasefs.protocol.wire.ClusterStatus;
import io.leasefs.protocol.wire.ServerEndpoint;
import java.net.URI;
import java.util.Arrays;
import org.apache.hadoop.fs.BlockLocation;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FsStatus;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.permission.FsPermission;

/**
 * Converts the client's status types to Hadoop's. LeaseFS stores no owners or permissions, so every path appears
 * to belong to {@code userName}, with the default permissions.
 */
record StatusConverter(URI fileSystemUri, String userName) {

    FileStatus convertFileStatus(io.leasefs.client.FileStatus status) {
        boolean isDirectory = status.isDirectory();
        return new FileStatus(
                status.length(),
                isDirectory,
                isDirectory ? 0 : Protocols.REPLICA_COUNT,
                isDirectory ? 0 : status.chunkSizeBytes(),
                status.modificationTimeMillis(),
                0,
                isDirectory ? FsPermission.getDirDefault() : FsPermission.getFileDefault(),
                userName,
                userName,
                new Path(fileSystemUri.getScheme(), fileSystemUri.getAuthority(), status.path()));
    }

    static BlockLocation convertLocation(ChunkLocation location) {
        String[] addresses = location.servers().stream()
                .map(ServerEndpoint::getAddress)
                .filter(address -> !address.isEmpty())
                .toArray(String[]::new);
        String[] hosts = Arrays.stream(addresses)
                .map(address -> HostAndPort.fromString(address).getHost())
                .toArray(String[]::new);
        return new BlockLocation(
                addresses, hosts, location.startOffset(), location.endOffset() - location.startOffset());
    }

    /** Sums the raw space, before replication, of the chunk servers that are not declared dead. */
    static FsStatus convertClusterStatus(ClusterStatus status) {
        long capacityBytes = 0;
        long usedBytes = 0;
        long availableBytes = 0;
        for (ChunkServerStatus server : status.getStorage().getServersList()) {
            if (server.getState() != ChunkServerStatus.State.DEAD) {
                capacityBytes += server.getCapacityBytes();
                usedBytes += server.getUsedBytes();
                availableBytes += server.getAvailableBytes();
            }
        }
        return new FsStatus(capacityBytes, usedBytes, availableBytes);
    }
}
