package io.leasefs.chunkserver.report;

import io.leasefs.chunkserver.pipeline.PipelineService;
import io.leasefs.chunkserver.replica.ReplicaTable;
import io.leasefs.chunkserver.volume.VolumeSet;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.runtime.Network;
import io.leasefs.protocol.wire.LeaseId;
import io.leasefs.protocol.wire.ServerHello;
import io.leasefs.protocol.wire.ServerUsage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one report connection to every metadata server. Confined to the server's loop. */
public final class ReportService {
    private static final Logger LOG = LoggerFactory.getLogger(ReportService.class);
    private static final Duration MIN_RECONNECT_DELAY = Duration.ofMillis(50);
    private static final Duration MAX_RECONNECT_DELAY = Duration.ofMillis(500);

    final EventLoop loop;
    final Network network;
    final VolumeSet volumes;
    final ReplicaTable table;
    final CommandProcessor commandProcessor;
    final int sliceReplicaCount;

    private final PipelineService pipelineService;
    private final ServerHello identity;
    private final List<MetadataPeer> peers = new ArrayList<>();

    /** @param identity the hello message without its usage */
    public ReportService(
            EventLoop loop,
            Network network,
            ServerHello identity,
            VolumeSet volumes,
            ReplicaTable table,
            PipelineService pipelineService,
            CommandProcessor commandProcessor,
            int sliceReplicaCount) {
        this.loop = loop;
        this.network = network;
        this.identity = identity;
        this.volumes = volumes;
        this.table = table;
        this.pipelineService = pipelineService;
        this.commandProcessor = commandProcessor;
        this.sliceReplicaCount = sliceReplicaCount;
    }

    public void start(List<String> metadataAddresses) {
        metadataAddresses.forEach(address -> peers.add(new MetadataPeer(address)));
        peers.forEach(MetadataPeer::connect);
        table.addChangeListener(chunkId -> forEachConnection(connection -> connection.queueChange(chunkId)));
        sendHeartbeats();
    }

    ServerHello describeServer() {
        return identity.toBuilder().setUsage(describeUsage()).build();
    }

    ServerUsage describeUsage() {
        return volumes.describeUsage()
                .setReceivingReplicaCount(pipelineService.getWriteStreamCount())
                .setReplicaCount(table.getReplicaCount())
                .setDecommissionId(pipelineService.getDecommissionId())
                .build();
    }

    private void sendHeartbeats() {
        loop.schedule(Protocols.REPORT_HEARTBEAT_INTERVAL.toNanos(), this::sendHeartbeats);
        List<LeaseId> activeLeases = pipelineService.drainActiveLeases();
        forEachConnection(connection -> connection.queueHeartbeat(activeLeases));
    }

    private void forEachConnection(Consumer<ReportConnection> action) {
        for (MetadataPeer peer : peers) {
            if (peer.connection != null) {
                action.accept(peer.connection);
            }
        }
    }

    /** Reconnects to one metadata server, with exponential backoff and jitter. */
    private final class MetadataPeer {
        private final String address;
        private @Nullable ReportConnection connection;

        /** 0 until a connection has failed. */
        private long reconnectDelayNanos;

        MetadataPeer(String address) {
            this.address = address;
        }

        void connect() {
            connection = new ReportConnection(ReportService.this, address, this::scheduleReconnect);
        }

        private void scheduleReconnect(String reason) {
            if (reconnectDelayNanos == 0 || (connection != null && connection.hasReceived())) {
                LOG.warn("No report connection to metadata server {}: {}", address, reason);
                reconnectDelayNanos = MIN_RECONNECT_DELAY.toNanos();
            } else {
                reconnectDelayNanos = Math.min(2 * reconnectDelayNanos, MAX_RECONNECT_DELAY.toNanos());
            }
            connection = null;
            loop.schedule(loop.getRandom().nextLong(reconnectDelayNanos / 2, reconnectDelayNanos), this::connect);
        }
    }
}
