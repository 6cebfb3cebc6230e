package io.leasefs.metadata.namespace;

import io.leasefs.metadata.wire.ChunkServerRecord;
import io.leasefs.metadata.wire.SetDecommission;
import io.leasefs.protocol.FailureDomain;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Maintenance;
import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The registered chunk servers. A name has one storage id at a time. */
public final class ChunkServerTable {
    private static final long MIN_MAINTENANCE_SECONDS = 60;
    private static final long MAX_MAINTENANCE_SECONDS = 24 * 3600;

    private final Long2ObjectAVLTreeMap<ChunkServerRecord> serversByStorageId = new Long2ObjectAVLTreeMap<>();
    private final Map<String, ChunkServerRecord> serversByName = new HashMap<>();

    /** The decommissioned servers that lost their registration because another storage id took their name. */
    private final Long2ObjectAVLTreeMap<ChunkServerRecord> replacedServersByStorageId = new Long2ObjectAVLTreeMap<>();

    private final StateListener listener;

    /** The maintenance of those server records that have one, cached. Null if it must be looked up again. */
    private @Nullable Maintenance maintenance;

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

    /** Returns the current maintenance, or the default instance. */
    public Maintenance getMaintenance() {
        if (maintenance == null) {
            maintenance = getServers().stream()
                    .filter(ChunkServerRecord::hasMaintenance)
                    .map(ChunkServerRecord::getMaintenance)
                    .findFirst()
                    .orElse(Maintenance.getDefaultInstance());
        }
        return maintenance;
    }

    /** If the domain is in maintenance already, changes only the duration, and that only from log version 7 on. */
    void startMaintenance(Maintenance request, int logFormatVersion) throws LeaseFsException {
        String domain = request.getFailureDomain();
        if (request.getId() == 0
                || request.getDurationSeconds() < MIN_MAINTENANCE_SECONDS
                || request.getDurationSeconds() > MAX_MAINTENANCE_SECONDS) {
            throw LeaseFsException.create(
                    ErrorCode.INVALID_ARGUMENT,
                    "the duration of a maintenance must be between 1m and 1d, got %d s",
                    request.getDurationSeconds());
        }
        if (getMaintenance().getId() != 0) {
            if (getMaintenance().getFailureDomain().equals(domain)) {
                if (logFormatVersion >= LogFormat.VERSION_7) {
                    Maintenance changed =
                            request.toBuilder().setId(getMaintenance().getId()).build();
                    getServers().stream()
                            .filter(ChunkServerRecord::hasMaintenance)
                            .toList()
                            .forEach(server -> putServer(
                                    server.toBuilder().setMaintenance(changed).build()));
                }
                return;
            }
            throw LeaseFsException.create(
                    ErrorCode.ALREADY_EXISTS,
                    "failure domain %s is in maintenance; end that first",
                    getMaintenance().getFailureDomain());
        }
        List<ChunkServerRecord> servers = getServers().stream()
                .filter(server -> isInDomain(server, domain, logFormatVersion))
                .toList();
        if (servers.isEmpty()) {
            throw LeaseFsException.create(
                    ErrorCode.NOT_FOUND,
                    "no chunk server is registered in failure domain %s%s",
                    domain,
                    logFormatVersion >= LogFormat.VERSION_8
                            ? ""
                            : "; until all metadata servers are upgraded, name a whole failure.domain");
        }
        checkRemainingServers("a maintenance of " + domain, server -> isInDomain(server, domain, logFormatVersion));
        servers.forEach(
                server -> putServer(server.toBuilder().setMaintenance(request).build()));
    }

    private static boolean isInDomain(ChunkServerRecord server, String domain, int logFormatVersion) {
        return logFormatVersion >= LogFormat.VERSION_8
                ? FailureDomain.containsPath(domain, server.getFailureDomain())
                : server.getFailureDomain().equals(domain);
    }

    /** Returns the server named {@code nameOrDomain}, or else those in that failure domain. */
    public List<ChunkServerRecord> resolveServers(String nameOrDomain) throws LeaseFsException {
        ChunkServerRecord namedServer = findServerByName(nameOrDomain);
        List<ChunkServerRecord> servers = namedServer != null
                ? List.of(namedServer)
                : getServers().stream()
                        .filter(server -> FailureDomain.containsPath(nameOrDomain, server.getFailureDomain()))
                        .toList();
        if (servers.isEmpty()) {
            throw LeaseFsException.create(
                    ErrorCode.NOT_FOUND, "no chunk server is registered as %s or in that failure domain", nameOrDomain);
        }
        return servers;
    }

    void endMaintenance(long maintenanceId) {
        getServers().stream()
                .filter(server ->
                        server.hasMaintenance() && server.getMaintenance().getId() == maintenanceId)
                .toList()
                .forEach(server ->
                        putServer(server.toBuilder().clearMaintenance().build()));
    }

    /** Refuses an {@code action} after which fewer than three servers would be in service. */
    public void checkRemainingServers(String action, Predicate<ChunkServerRecord> isLeaving) throws LeaseFsException {
        long remainingCount = getServers().stream()
                .filter(server -> !isLeaving.test(server) && isInService(server) && !server.hasMaintenance())
                .count();
        if (remainingCount < Protocols.REPLICA_COUNT) {
            throw LeaseFsException.create(
                    ErrorCode.NOT_ENOUGH_SERVERS,
                    "%s would leave %d chunk servers in service, and a chunk needs %d",
                    action,
                    remainingCount,
                    Protocols.REPLICA_COUNT);
        }
    }

    /** A decommission follows the storage id, and also the name, because a wiped server has a new storage id. */
    void registerServer(ChunkServerRecord server, int logFormatVersion) {
        ChunkServerRecord nameOwner = findServerByName(server.getName());
        ChunkServerRecord previous = replacedServersByStorageId.remove(server.getStorageId());
        if (previous != null && nameOwner != null && previous.getName().equals(server.getName())) {
            // The operator may have recommissioned that name meanwhile.
            previous = nameOwner;
        }
        if (previous == null && logFormatVersion >= LogFormat.VERSION_7) {
            previous = findServer(server.getStorageId());
        }
        if (previous == null || previous.getDecommissionId() == 0) {
            previous = nameOwner;
        }
        if (logFormatVersion >= LogFormat.VERSION_7
                && nameOwner != null
                && nameOwner.getStorageId() != server.getStorageId()
                && nameOwner.getDecommissionId() != 0) {
            putReplacedServer(ChunkServerRecord.newBuilder()
                    .setStorageId(nameOwner.getStorageId())
                    .setName(nameOwner.getName())
                    .setDecommissionId(nameOwner.getDecommissionId())
                    .build());
        }
        ChunkServerRecord.Builder record =
                server.toBuilder().setDecommissionId(previous == null ? 0 : previous.getDecommissionId());
        if (getMaintenance().getId() != 0
                && isInDomain(server, getMaintenance().getFailureDomain(), logFormatVersion)) {
            record.setMaintenance(getMaintenance());
        }
        putServer(record.build());
    }

    Collection<ChunkServerRecord> getReplacedServers() {
        return replacedServersByStorageId.values();
    }

    void putReplacedServer(ChunkServerRecord server) {
        replacedServersByStorageId.put(server.getStorageId(), server);
    }

    void setDecommission(SetDecommission edit) throws LeaseFsException {
        ChunkServerRecord server = getServerByName(edit.getName());
        boolean isStart = edit.getDecommissionId() != 0;
        if (isStart == (server.getDecommissionId() != 0)) {
            return;
        }
        if (isStart) {
            checkRemainingServers("decommissioning " + edit.getName(), server::equals);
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
        maintenance = null;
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
            maintenance = null;
            listener.onServerChanged(before, null);
        }
    }
}
