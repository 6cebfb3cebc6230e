package io.leasefs.metadata.raft.backup;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.google.common.base.Throwables;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.leasefs.metadata.config.MetadataNodeConfig;
import io.leasefs.metadata.log.LogStateMachine.FrozenImage;
import io.leasefs.metadata.raft.storage.MetadataDirectory;
import io.leasefs.metadata.raft.storage.StoredState;
import io.leasefs.metadata.raft.transport.PeerChannel;
import io.leasefs.metadata.raft.transport.PeerResponse;
import io.leasefs.metadata.raft.transport.RestartTracker;
import io.leasefs.metadata.wire.ProbeRequest;
import io.leasefs.metadata.wire.ProbeResponse;
import java.io.IOException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import javax.net.ssl.SSLException;

/** Creates a new group of one member from a backup. Further members join it by a membership change. */
public final class GroupRestore {
    private static final long PROBE_TIMEOUT_MILLIS = 10_000;

    private GroupRestore() {}

    /** Stores {@code image} in an empty data directory, unless another configured server is running with a log. */
    public static void restoreGroup(
            MetadataNodeConfig config, Function<String, ManagedChannel> channelFactory, FrozenImage image)
            throws IOException {
        for (String address : config.memberAddresses()) {
            if (hasLog(address, channelFactory)) {
                throw new IOException(("metadata server %s is running and holds metadata. A running group refills an"
                                + " empty server by itself. To replace its metadata, stop all of its servers first.")
                        .formatted(address));
            }
        }
        // The term is the wall clock in milliseconds, and the index the wall clock in microseconds. No group advances
        // that fast. A member of an earlier group that returns is therefore behind in both, and receives the image
        // instead of matching entries of its own log.
        long timeMillis = System.currentTimeMillis();
        SnapshotMeta position = SnapshotMeta.newBuilder()
                .setLastIncludedTerm(timeMillis)
                .setLastIncludedIndex(TimeUnit.MILLISECONDS.toMicros(timeMillis))
                .addPeers(config.address())
                .build();
        MetadataDirectory.formatDirectory(config.dataDirectory(), config.clusterId());
        try (var directory = MetadataDirectory.openDirectory(config.dataDirectory(), config.clusterId())) {
            StoredState.createStateFromImage(directory.getPath(), position, image);
        }
    }

    private static boolean hasLog(String address, Function<String, ManagedChannel> channelFactory) throws IOException {
        var peer = new PeerChannel(address, channelFactory, new RestartTracker());
        try {
            PeerResponse response = peer.sendRequest(ProbeRequest.getDefaultInstance(), PROBE_TIMEOUT_MILLIS)
                    .join();
            return !(response.body() instanceof ProbeResponse state) || state.getLastLogIndex() > 0;
        } catch (CompletionException error) {
            if (isUnreachable(error)) {
                return false;
            }
            throw new IOException(
                    "metadata server %s is running, and does not say whether it holds metadata: %s"
                            .formatted(address, Throwables.getRootCause(error).getMessage()),
                    error);
        } finally {
            peer.closeChannel();
        }
    }

    /** A server that rejects the credentials or is loading its image is reachable. */
    private static boolean isUnreachable(Throwable error) {
        return Status.fromThrowable(error).getCode() == Status.Code.DEADLINE_EXCEEDED
                || (Throwables.getRootCause(error) instanceof IOException
                        && Throwables.getCausalChain(error).stream().noneMatch(SSLException.class::isInstance));
    }
}
