package io.leasefs.metadata.restore;

import io.leasefs.metadata.report.LeaderScope;
import io.leasefs.metadata.report.ServerState;
import io.leasefs.metadata.wire.ChunkServerRecord;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The chunk servers that may hold replicas which this leader has not seen. A lost log may have put a chunk on any server. */
final class AbsentServers {
    private final LeaderScope scope;
    private List<String> names = List.of();
    private List<String> reportingNames = List.of();
    private long listedNanos = -1;

    AbsentServers(LeaderScope scope) {
        this.scope = scope;
    }

    /** Returns the registered or connected servers, dead ones included, that have not reported all their disks and journals in this term. */
    List<String> listNames() {
        if (listedNanos != scope.getNanos()) {
            listedNanos = scope.getNanos();
            names = listNames(_ -> true, server -> server.getUsage().getFailedDisksCount() > 0);
            reportingNames = scope.directory().getServers().stream()
                    .filter(server ->
                            server.isResponsive() && !server.getStream().isCaughtUp(scope.term()))
                    .map(server -> server.getHello().getName())
                    .toList();
        }
        return names;
    }

    /** Omits the servers that an operator has skipped, unless their reports are arriving. */
    List<String> listAwaitedNames() {
        return listNames().stream()
                .filter(name -> !isSkipped(name) || reportingNames.contains(name))
                .toList();
    }

    boolean isSkipped(String name) {
        return scope.state().getMaintenance().getSkippedServerNamesList().contains(name);
    }

    /** Omits the servers and offline disks that are declared dead. An offline journal counts until its own server gives it up. */
    List<String> listUndeclaredNames() {
        return listNames(record -> !record.getIsDead(), scope.directory().getOfflineDisks()::isDiskAwaited);
    }

    private List<String> listNames(Predicate<ChunkServerRecord> isAwaited, Predicate<ServerState> hasAwaitedDisk) {
        return Stream.concat(
                        scope.state().getChunkServers().getServers().stream()
                                .filter(record -> scope.directory().findResponsiveStream(record.getStorageId()) == null)
                                .filter(isAwaited)
                                .map(ChunkServerRecord::getName),
                        scope.directory().getServers().stream()
                                .filter(ServerState::isResponsive)
                                .filter(server -> !server.getStream().isCaughtUp(scope.term())
                                        || server.getUsage().getHasFailingDisk()
                                        || server.getUsage().getHasProvisionalInventory()
                                        || hasAwaitedDisk.test(server))
                                .map(server -> server.getHello().getName()))
                .distinct()
                .toList();
    }
}
