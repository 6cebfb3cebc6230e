package io.leasefs.chunkserver.report;

import io.leasefs.chunkserver.pipeline.PipelineService;
import io.leasefs.chunkserver.replica.ReplicaTable;
import io.leasefs.chunkserver.volume.VolumeSet;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.Memberships;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.report.HeartbeatSchedule;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.runtime.Network;
import io.leasefs.protocol.wire.Membership;
import io.leasefs.protocol.wire.ServerHeartbeat;
import io.leasefs.protocol.wire.ServerHello;
import io.leasefs.protocol.wire.ServerUsage;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one report connection to every metadata server. Confined to the server's loop. */
public final class ReportService {
    private static final Logger LOG = LoggerFactory.getLogger(ReportService.class);
    private static final Duration MIN_RECONNECT_DELAY = Duration.ofMillis(50);
    private static final Duration DUPLICATE_RECONNECT_DELAY = Duration.ofSeconds(30);

    final EventLoop loop;
    final Network network;
    final VolumeSet volumes;
    final ReplicaTable table;
    final CommandProcessor commandProcessor;

    final int sliceReplicaCount;

    private final PipelineService pipelineService;
    private final ServerHello identity;
    private final Map<String, MetadataPeer> peersByAddress = new LinkedHashMap<>();
    private List<String> configuredAddresses = List.of();
    private int diskFailureCountAtTick;
    private volatile Membership membership = Membership.getDefaultInstance();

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
        configuredAddresses = metadataAddresses;
        metadataAddresses.forEach(this::addPeer);
        table.addChangeListener(this::queueChange);
        volumes.addHealthListener(() -> forEachConnection(ReportConnection::sendUsageNow));
        runTick();
    }

    /** Returns the members of the latest membership, or none before the first. Any thread may call it. */
    public List<String> listMembers() {
        return Memberships.listAddresses(membership);
    }

    /** Follows the latest membership. The configured addresses are kept, because a restored group starts there. */
    void updateMembership(Membership announcedMembership) {
        if (Memberships.ORDER.compare(announcedMembership, membership) <= 0) {
            return;
        }
        membership = announcedMembership;
        List<String> members = Memberships.listAddresses(membership);
        members.forEach(this::addPeer);
        for (MetadataPeer peer : List.copyOf(peersByAddress.values())) {
            if (!members.contains(peer.address) && !configuredAddresses.contains(peer.address)) {
                peer.removePeer();
            }
        }
    }

    private void addPeer(String address) {
        var peer = new MetadataPeer(address);
        if (peersByAddress.putIfAbsent(address, peer) == null) {
            peer.connect();
        }
    }

    /** Omits {@code address}, so that a member's own address displaces another name of that member. */
    List<String> listConnectedMembers(String address) {
        return peersByAddress.values().stream()
                .map(peer -> peer.connection == null ? "" : peer.connection.getMemberAddress())
                .filter(memberAddress -> !memberAddress.isEmpty() && !memberAddress.equals(address))
                .toList();
    }

    ServerHello describeServer() {
        return identity.toBuilder()
                .setUsage(describeUsage())
                .setMaxFileId(table.getMaxFileId())
                .build();
    }

    /** Counts the connected metadata servers to which the last slice has been sent. */
    public long countFullReports() {
        return peersByAddress.values().stream()
                .filter(peer -> peer.connection != null && peer.connection.isLastSliceSent())
                .count();
    }

    public ServerUsage describeUsage() {
        return volumes.describeUsage(pipelineService.getStatistics().getBytesPerSecond())
                .setReceivingReplicaCount(pipelineService.getWriteStreamCount())
                .addAllRunningCopyIds(commandProcessor.listRunningCopyIds())
                .setCopyBytesPerSecond(commandProcessor.getCopyRateOverride())
                .setReplicaCount(table.getReplicaCount())
                .setDiskFailureCount(table.getDiskFailureCount())
                .setCommitNanos(pipelineService.getRecentCommitNanos())
                .setDecommissionId(pipelineService.getDecommissionId())
                .addAllUnreachablePeers(pipelineService.listUnreachablePeers())
                .build();
    }

    /** The replicas of a failed disk are removed as deleted ones are, but repair waits for that report. */
    private void queueChange(ChunkId chunkId) {
        boolean isRoutine = table.getDiskFailureCount() == diskFailureCountAtTick
                && HeartbeatSchedule.isRoutine(table.describeReplica(chunkId));
        forEachConnection(connection -> connection.queueChange(chunkId, isRoutine));
    }

    private void runTick() {
        loop.schedule(Protocols.REPORT_HEARTBEAT_INTERVAL.toNanos(), this::runTick);
        diskFailureCountAtTick = table.getDiskFailureCount();
        pipelineService.getStatistics().updateRate(Protocols.REPORT_HEARTBEAT_INTERVAL);
        pipelineService.endStreamsOfFailedReplicas();
        ServerHeartbeat activity = ServerHeartbeat.newBuilder()
                .addAllActiveLeases(pipelineService.drainActiveLeases())
                .setFlushes(pipelineService.getStatistics().drainFlushes())
                .build();
        ServerUsage usage = describeUsage();
        forEachConnection(connection -> connection.addTick(activity, usage));
    }

    private void forEachConnection(Consumer<ReportConnection> action) {
        for (MetadataPeer peer : peersByAddress.values()) {
            if (peer.connection != null) {
                action.accept(peer.connection);
            }
        }
    }

    /**
     * Reconnects to one metadata server, with jitter. Only the first retry is quick: each takes milliseconds of the
     * loop that carries the flushes, and a process that has refused one needs a second to restart.
     */
    private final class MetadataPeer {
        private final String address;
        private @Nullable ReportConnection connection;

        /** 0 until a connection has failed. */
        private long reconnectDelayNanos;

        /** It follows the heartbeat interval of the last connection that the peer answered. */
        private long maxReconnectDelayNanos;

        MetadataPeer(String address) {
            this.address = address;
        }

        void connect() {
            if (equals(peersByAddress.get(address))) {
                connection = new ReportConnection(ReportService.this, address, this::scheduleReconnect);
            }
        }

        void removePeer() {
            peersByAddress.remove(address);
            if (connection != null) {
                connection.close("it is no longer a member");
            }
        }

        private void scheduleReconnect(String reason) {
            if (connection != null && (connection.hasReceived() || maxReconnectDelayNanos == 0)) {
                maxReconnectDelayNanos = connection.getMaxReconnectDelayNanos();
            }
            if (connection != null && connection.isDuplicate()) {
                LOG.debug("No report connection to metadata server {}: {}", address, reason);
                reconnectDelayNanos = DUPLICATE_RECONNECT_DELAY.toNanos();
            } else if (reconnectDelayNanos == 0 || (connection != null && connection.hasReceived())) {
                LOG.warn("No report connection to metadata server {}: {}", address, reason);
                reconnectDelayNanos = MIN_RECONNECT_DELAY.toNanos();
            } else {
                reconnectDelayNanos = maxReconnectDelayNanos;
            }
            connection = null;
            loop.schedule(loop.getRandom().nextLong(reconnectDelayNanos / 2, reconnectDelayNanos), this::connect);
        }
    }
}
