package io.leasefs.metadata.namespace;

import io.leasefs.metadata.wire.ChunkServerRecord;
import io.leasefs.metadata.wire.SetDecommission;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ErrorCode;
import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The registered chunk servers. A name has one storage id at a time. */
public final class ChunkServerTable {
    private final Long2ObjectAVLTreeMap<ChunkServerRecord> serversByStorageId = new Long2ObjectAVLTreeMap<>();
    private final Map<String, ChunkServerRecord> serversByName = new HashMap<>();
    private final StateListener listener;

    ChunkServerTable(StateListener listener) {
        this.listener = listener;
    }

    public @Nullable ChunkServerRecord findServer(long storageId) {
        return serversByStorageId.get(storageId);
    }

    public @Nullable ChunkServerRecord findServerByName(String name) {
        return serversByName.get(name);
    }

    public ChunkServerRecord getServerByName(String name) throws LeaseFsException {
        ChunkServerRecord server = findServerByName(name);
        if (server == null) {
            throw LeaseFsException.create(ErrorCode.NOT_FOUND, "no chunk server is registered as %s", name);
        }
        return server;
    }

    /** Returns a live view in storage id order. */
    public Collection<ChunkServerRecord> getServers() {
        return Collections.unmodifiableCollection(serversByStorageId.values());
    }

    /** Returns whether {@code server} is neither declared dead nor decommissioned. */
    public static boolean isInService(ChunkServerRecord server) {
        return !server.getIsDead() && server.getDecommissionId() == 0;
    }

    void registerServer(ChunkServerRecord server) {
        ChunkServerRecord nameOwner = findServerByName(server.getName());
        putServer(server.toBuilder()
                .setDecommissionId(nameOwner == null ? 0 : nameOwner.getDecommissionId())
                .build());
    }

    void setDecommission(SetDecommission edit) throws LeaseFsException {
        ChunkServerRecord server = getServerByName(edit.getName());
        boolean isStart = edit.getDecommissionId() != 0;
        if (isStart == (server.getDecommissionId() != 0)) {
            return;
        }
        long remainingCount = getServers().stream()
                .filter(other -> !other.equals(server) && isInService(other))
                .count();
        if (isStart && remainingCount < Protocols.REPLICA_COUNT) {
            throw LeaseFsException.create(
                    ErrorCode.NOT_ENOUGH_SERVERS,
                    "decommissioning %s would leave %d chunk servers in service, and a chunk needs %d",
                    edit.getName(),
                    remainingCount,
                    Protocols.REPLICA_COUNT);
        }
        putServer(server.toBuilder().setDecommissionId(edit.getDecommissionId()).build());
    }

    void putServer(ChunkServerRecord server) {
        ChunkServerRecord nameOwner = serversByName.get(server.getName());
        if (nameOwner != null && nameOwner.getStorageId() != server.getStorageId()) {
            removeServer(nameOwner.getStorageId());
        }
        ChunkServerRecord before = serversByStorageId.put(server.getStorageId(), server);
        if (before != null) {
            serversByName.remove(before.getName());
        }
        serversByName.put(server.getName(), server);
        listener.onServerChanged(before, server);
    }

    void declareServerDead(long storageId) {
        ChunkServerRecord server = findServer(storageId);
        if (server != null) {
            putServer(server.toBuilder().setIsDead(true).build());
        }
    }

    void removeServer(long storageId) {
        ChunkServerRecord before = serversByStorageId.remove(storageId);
        if (before != null) {
            serversByName.remove(before.getName());
            listener.onServerChanged(before, null);
        }
    }
}
