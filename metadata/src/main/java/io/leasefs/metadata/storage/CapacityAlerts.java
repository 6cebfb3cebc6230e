package io.leasefs.metadata.storage;

import static io.leasefs.metadata.alert.Alerts.createAlert;
import static io.leasefs.metadata.alert.Alerts.joinNames;

import io.leasefs.metadata.alert.AlertKind;
import io.leasefs.metadata.report.ServerDirectory;
import io.leasefs.metadata.report.ServerState;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.wire.ChunkServerStatus;
import io.leasefs.protocol.wire.ClusterStatus;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;

/** Derives the alerts about disks and space from the chunk servers of a status. */
final class CapacityAlerts {
    private CapacityAlerts() {}

    static void addAlerts(ClusterStatus.Builder status, ServerDirectory directory) {
        List<String> failedDisks = listDisks(status, ChunkServerStatus::getFailedDisksList);
        if (!failedDisks.isEmpty()) {
            status.addAlerts(createAlert(
                    AlertKind.DISK_FAILED,
                    "These disks are out of service: " + joinNames(failedDisks) + ".",
                    "A disk that returns is taken back, and otherwise its replicas are replaced after the dead-server"
                            + " timeout or `leasefs admin declare-dead`. Mount each disk, or replace it and run"
                            + " `leasefs chunk-server --format-disk DIRECTORY` on its machine."));
        }
        List<String> hungDisks = listDisks(status, ChunkServerStatus::getHungDisksList);
        if (!hungDisks.isEmpty()) {
            status.addAlerts(createAlert(
                    AlertKind.DISK_HUNG,
                    "Writes do not complete on these disks: " + joinNames(hungDisks) + ".",
                    "They get no new chunks, and are taken out of service after 60 s. Check the kernel's log."));
        }
        List<String> failedJournalDisks =
                listDisks(status, server -> server.getJournal().getFailedDisksList());
        if (!failedJournalDisks.isEmpty()) {
            status.addAlerts(
                    createAlert(
                            AlertKind.JOURNAL_FAILED,
                            "These disks cannot use their configured journal, so their flushes are slower: "
                                    + joinNames(failedJournalDisks) + ".",
                            "Mount the device of journal.directory or free space on it, or replace it and restart the server with `--format`."));
        }
        List<String> fullJournalDisks =
                listDisks(status, server -> server.getJournal().getFullDisksList());
        if (!fullJournalDisks.isEmpty()) {
            status.addAlerts(createAlert(
                    AlertKind.JOURNAL_FULL,
                    "The journals of these disks are nearly full: " + joinNames(fullJournalDisks) + ".",
                    "Writers avoid these disks, which receive more than they can store. Check them, or add disks."));
        }
        List<String> migratingServers = status.getStorage().getServersList().stream()
                .filter(server -> server.getState() == ChunkServerStatus.State.LIVE && server.getUnmigratedBytes() > 0)
                .sorted(Comparator.comparingLong(ChunkServerStatus::getUnmigratedBytes)
                        .reversed())
                .map(server ->
                        server.getName() + " (" + Math.ceilDiv(server.getUnmigratedBytes(), 1_000_000) + " MB left)")
                .toList();
        if (!migratingServers.isEmpty()) {
            status.addAlerts(
                    createAlert(
                            AlertKind.MIGRATION_RUNNING,
                            "These servers are converting the shared log of an earlier release: "
                                    + joinNames(migratingServers) + ".",
                            "None, unless a figure stops falling. Then free space on that server, or end the recoveries that wait."));
        }
        List<ServerState> usableServers =
                directory.getServers().stream().filter(ServerState::isUsable).toList();
        long writableCount = usableServers.stream().filter(directory::hasSpace).count();
        if (usableServers.size() >= Protocols.REPLICA_COUNT && writableCount < Protocols.REPLICA_COUNT) {
            status.addAlerts(createAlert(
                    AlertKind.CLUSTER_FULL,
                    "%d chunk servers have space for a chunk, and a chunk needs %d."
                            .formatted(writableCount, Protocols.REPLICA_COUNT),
                    "Delete files with `leasefs rm`, or add chunk servers."));
        }
    }

    /** A server with a hung disk may be unable to accept a term, and so stay in the state REPORTING. */
    private static List<String> listDisks(
            ClusterStatus.Builder status, Function<ChunkServerStatus, List<String>> diskSelector) {
        return status.getStorage().getServersList().stream()
                .filter(server -> server.getState() == ChunkServerStatus.State.LIVE
                        || server.getState() == ChunkServerStatus.State.REPORTING)
                .flatMap(server -> diskSelector.apply(server).stream().map(disk -> disk + " of " + server.getName()))
                .toList();
    }
}
