package io.leasefs.metadata.namespace;

import io.leasefs.metadata.wire.ChunkServerRecord;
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

    /** Returns a live view in storage id order. */
    public Collection<ChunkServerRecord> getServers() {
        return Collections.unmodifiableCollection(serversByStorageId.values());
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
