package io.leasefs.metadata.report;

import io.leasefs.metadata.config.MetadataSettings;
import io.leasefs.metadata.namespace.ChunkServerTable;
import io.leasefs.metadata.namespace.MetadataState;
import io.leasefs.metadata.placement.ReplicaPlacer;
import io.leasefs.metadata.placement.ReplicaSets;
import io.leasefs.metadata.placement.Topology;
import io.leasefs.protocol.FailureDomain;
import io.leasefs.protocol.runtime.Connection;
import io.leasefs.protocol.wire.ReportCommand;
import io.leasefs.protocol.wire.ServerHello;
import io.leasefs.protocol.wire.ServerUsage;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** The chunk servers that have reported to this metadata server, and the life cycle of their streams. */
public final class ServerDirectory {
    final SlotTable slots;

    private final Long2ObjectLinkedOpenHashMap<ServerState> servers = new Long2ObjectLinkedOpenHashMap<>();
    private final OfflineDisks offlineDisks;
    private final ReportTiming timing;
    private final ChunkServerTable registrations;
    private final IntSupplier clusterVersion;
    private final long chunkSizeBytes;

    /** Null after a change of any server's eligibility. */
    private @Nullable ReplicaPlacer<ServerState> placer;

    private @Nullable BitSet servingSlots;
    private @Nullable SlotZones slotZones;
    private @Nullable Topology topology;
    private @Nullable ReplicaSets replicaSets;
    private Set<Long> suspendedStorageIds = Set.of();

    public ServerDirectory(MetadataState state, MetadataSettings settings, LocationStore store) {
        this.offlineDisks = new OfflineDisks(settings.deadServerTimeout());
        this.timing = new ReportTiming(state, settings);
        this.slots = store.slots;
        this.registrations = state.getChunkServers();
        this.clusterVersion = state::getClusterVersion;
        this.chunkSizeBytes = settings.chunkSizeBytes();
    }

    public @Nullable ServerState findServer(long storageId) {
        return servers.get(storageId);
    }

    public @Nullable ReportStream findResponsiveStream(long storageId) {
        ServerState server = servers.get(storageId);
        return server != null && server.isResponsive ? server.getStream() : null;
    }

    public Collection<ServerState> getServers() {
        return Collections.unmodifiableCollection(servers.values());
    }

    /** Counts the connected servers whose full report is applied. */
    public int countReportedServers() {
        return (int) servers.values().stream()
                .map(ServerState::getStream)
                .filter(stream -> stream.isOpen && stream.isReportComplete)
                .count();
    }

    public long getChunkSizeBytes() {
        return chunkSizeBytes;
    }

    public ReportTiming getTiming() {
        return timing;
    }

    public OfflineDisks getOfflineDisks() {
        return offlineDisks;
    }

    public boolean hasSpace(ServerState server) {
        return server.usage.getAvailableBytes() >= chunkSizeBytes
                && (!server.usage.hasMaxDiskAvailableBytes()
                        || server.usage.getMaxDiskAvailableBytes() >= chunkSizeBytes);
    }

    /** Sets the servers that get no command and no chunk from the leader. */
    public void setSuspendedStorageIds(Set<Long> storageIds) {
        suspendedStorageIds = Set.copyOf(storageIds);
        invalidateCaches();
    }

    public boolean isSuspended(ServerState server) {
        return suspendedStorageIds.contains(server.getStorageId());
    }

    /** Returns the placement policy over the responsive members that have space for a chunk. */
    public ReplicaPlacer<ServerState> getPlacer() {
        if (placer == null) {
            placer = new ReplicaPlacer<>(
                    servers.values().stream()
                            .filter(server -> server.isResponsive
                                    && server.isInService()
                                    && !server.isInMaintenance()
                                    && !isSuspended(server)
                                    && hasSpace(server))
                            .toList(),
                    getTopology(),
                    replicaSets);
        }
        return placer;
    }

    public Topology getTopology() {
        if (topology == null) {
            topology = new Topology(registrations.getServers());
        }
        return topology;
    }

    void setReplicaSets(@Nullable ReplicaSets sets) {
        replicaSets = sets;
        placer = null;
    }

    /** Returns the slots of the responsive members that are not decommissioned. */
    BitSet getServingSlots() {
        if (servingSlots == null) {
            servingSlots =
                    slots.selectSlots(server -> server.isResponsive && server.isMember() && !server.isDecommissioned());
        }
        return servingSlots;
    }

    SlotZones getSlotZones() {
        if (slotZones == null) {
            slotZones = new SlotZones(slots, getTopology());
        }
        return slotZones;
    }

    private void invalidateCaches() {
        placer = null;
        servingSlots = null;
        slotZones = null;
    }

    /** Takes over the log's current record of a server. */
    public void updateRegistration(long storageId) {
        ServerState server = servers.get(storageId);
        if (server != null) {
            server.registration = registrations.findServer(storageId);
        }
        topology = null;
        invalidateCaches();
    }

    /** Starts a server's next stream, after the caller closed its previous one. Returns null if no slot is free. */
    @Nullable
    ReportStream openStream(Connection<ReportCommand> connection, ServerHello hello) {
        long storageId = hello.getEndpoint().getStorageId();
        ServerState server = servers.get(storageId);
        if (server == null) {
            server = new ServerState(hello, clusterVersion);
        }
        var stream = new ReportStream(connection, server);
        stream.slot = slots.allocateSlot(stream, storageId);
        if (stream.slot == SlotTable.NO_SLOT) {
            return null;
        }
        servers.put(storageId, server);
        server.streams.add(stream);
        server.hello = hello;
        server.failureDomain = FailureDomain.parse(hello.getFailureDomain());
        server.readEndpoint = hello.getEndpoint().toBuilder()
                .clearBootId()
                .setFailureDomain(hello.getFailureDomain())
                .build();
        updateUsage(server, hello.getUsage());
        server.registration = registrations.findServer(storageId);
        invalidateCaches();
        return stream;
    }

    void closeStream(ReportStream stream) {
        if (stream.isOpen) {
            stream.isOpen = false;
            stream.heldMessages.clear();
            stream.connection.close();
            setResponsive(stream.getServer(), false);
        }
    }

    void updateUsage(ServerState server, ServerUsage usage) {
        boolean hadSpace = hasSpace(server);
        if (usage.getHasFailingDisk() || usage.getDiskFailureCount() != server.usage.getDiskFailureCount()) {
            server.diskFaultCount++;
        }
        server.usage = usage;
        server.assignedReplicaCount = 0;
        offlineDisks.updateServer(server);

        if (hadSpace != hasSpace(server)) {
            invalidateCaches();
        }
    }

    void setResponsive(ServerState server, boolean isResponsive) {
        if (server.isResponsive != isResponsive) {
            server.isResponsive = isResponsive;
            invalidateCaches();
        }
    }

    /** Retires the streams that a full report supersedes, and the closed streams of servers that are not members. */
    void retireStreams() {
        var iterator = servers.values().iterator();
        while (iterator.hasNext()) {
            ServerState server = iterator.next();
            ReportStream lastStream = server.getStream();
            int retiredCount = 0;
            if (!lastStream.isOpen && !server.isMember()) {
                retiredCount = server.streams.size();
            } else if (lastStream.isReportComplete) {
                retiredCount = server.streams.size() - 1;
            }
            if (retiredCount == 0 || server.isSliceInFlight) {
                continue;
            }
            List<ReportStream> retiredStreams = server.streams.subList(0, retiredCount);
            for (ReportStream stream : retiredStreams) {
                stream.isRetired = true;
                slots.retireSlot(stream.slot);
            }
            retiredStreams.clear();
            servingSlots = null;
            if (server.streams.isEmpty()) {
                iterator.remove();
                offlineDisks.removeServer(server);
            }
        }
    }
}
