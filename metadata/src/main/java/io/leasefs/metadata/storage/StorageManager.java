package io.leasefs.metadata.storage;

import io.leasefs.metadata.MetadataSettings;
import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.namespace.MetadataState;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.runtime.Connection;
import io.leasefs.protocol.runtime.ConnectionListener;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.AdminRequest;
import io.leasefs.protocol.wire.AllocatePipeline;
import io.leasefs.protocol.wire.ClusterStatus;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.FileHealth;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.Pipeline;
import io.leasefs.protocol.wire.ReportBadReplica;
import io.leasefs.protocol.wire.ReportCommand;
import io.leasefs.protocol.wire.ReportMessage;
import io.leasefs.protocol.wire.ServerEndpoint;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Everything on a metadata server that concerns chunk servers. Confined to the metadata loop. */
@SuppressWarnings({"DoNotCallSuggester", "UnusedVariable"})
public final class StorageManager {
    /** Takes over {@code state}, which may come from an image, and registers its own listener with it. */
    public StorageManager(EventLoop loop, Executor workerPool, MetadataSettings settings, MetadataState state) {}

    /** Closes all report connections and cancels all timers, because an image replaces the state. */
    public void close() {}

    public ConnectionListener<ReportMessage> acceptConnection(Connection<ReportCommand> connection) {
        throw new UnsupportedOperationException();
    }

    /** Runs on every member after each whole log entry. */
    public void onEntryApplied() {}

    public void onLeaderStart(LeaderContext context) {}

    public void onLeaderStop() {}

    /** Runs on the leader about every 100 ms of lease clock time, directly after a successful read barrier. */
    public void onLeaseClockTick() {}

    /** Returns why this leader must not serve clients, or null. Sessions do not expire meanwhile. */
    public @Nullable Failure findServiceRefusal() {
        return null;
    }

    /** Picks the members of a new chunk. The caller has checked the lease. */
    public Pipeline allocatePipeline(AllocatePipeline request) throws LeaseFsException {
        throw new UnsupportedOperationException();
    }

    /** Returns the locations of a nonempty sealed chunk, in the order of {@code SealedChunk.locations}. */
    public List<ServerEndpoint> getLocations(FileInode file, int chunkIndex) {
        throw new UnsupportedOperationException();
    }

    public FileHealth computeHealth(FileInode file) {
        throw new UnsupportedOperationException();
    }

    public void reportBadReplica(ReportBadReplica request) {}

    /** Runs any admin command but override_vote_gate, after a read barrier, and calls back once. */
    public void runAdminCommand(AdminRequest request, Consumer<MetadataResponse> callback) {}

    /** Sets {@code storage} and adds {@code alerts}. Only a leader calls it. */
    public void describeStorage(ClusterStatus.Builder status) {}
}
