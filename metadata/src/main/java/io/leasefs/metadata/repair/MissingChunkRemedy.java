package io.leasefs.metadata.repair;

import io.leasefs.metadata.alert.Alerts;
import io.leasefs.metadata.report.LeaderScope;
import io.leasefs.metadata.report.ServerState;
import io.leasefs.protocol.wire.ServerUsage;
import java.util.List;

/** The advice for chunks without a current replica. It names no deletion while a device or a salvage may still deliver their bytes. */
final class MissingChunkRemedy {
    private static final String LISTING = "`leasefs fsck` lists the affected files";

    private MissingChunkRemedy() {}

    static String describeRemedy(LeaderScope scope, boolean isSalvagePending) {
        List<String> serverNames = scope.directory().getServers().stream()
                .filter(ServerState::isResponsive)
                .filter(server -> hasOfflineDevice(server.getUsage()))
                .map(server -> server.getHello().getName())
                .toList();
        if (!serverNames.isEmpty()) {
            return "Restore any dead chunk servers, and the offline disks or journal devices of %s, which may hold the bytes. %s."
                    .formatted(Alerts.joinNames(serverNames), LISTING);
        }
        return isSalvagePending
                ? "Restore any dead chunk servers, and wait for the salvage, which may restore the bytes. %s."
                        .formatted(LISTING)
                : "Restore the dead chunk servers. %s; `leasefs rm --permanent` or `leasefs trash empty` gives one up."
                        .formatted(LISTING);
    }

    private static boolean hasOfflineDevice(ServerUsage usage) {
        return usage.getFailedDisksCount() > 0
                || usage.getHungDisksCount() > 0
                || usage.getHasFailingDisk()
                || usage.getHasProvisionalInventory()
                || usage.getJournal().getFailedDisksCount() > 0;
    }
}
