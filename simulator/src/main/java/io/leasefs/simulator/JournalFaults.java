package io.leasefs.simulator;

import io.leasefs.testkit.Scheduler;
import io.leasefs.testkit.SimulatedDisk;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;

/** The faults of a chunk server's journals. Each method returns the action that ends its fault. */
record JournalFaults(
        Scheduler scheduler,
        FaultBudget budget,
        RunStatistics statistics,
        Map<SimulatedDisk, SimulatedDisk.Snapshot> snapshots) {

    /** Destroys nothing, so it is outside the budget. A long stall is an outage. */
    Runnable degradeJournalDisk(SimulatedChunkServer server, Duration duration) {
        SimulatedDisk disk = server.findJournalDisk();
        if (disk == null) {
            return () -> {};
        }
        switch (scheduler.getRandom().nextInt(3)) {
            case 0 -> {
                budget.recordDiskOutage(server);
                disk.stallFor(duration);
            }
            case 1 -> disk.setFull(true);
            default -> disk.failNextSyncs(1 + scheduler.getRandom().nextInt(3));
        }
        return () -> disk.setFull(false);
    }

    Runnable loseJournal(SimulatedChunkServer server) {
        if (!budget.tryDamageServer(server)) {
            statistics.countEvent("faults refused by the budget");
            return () -> {};
        }
        SimulatedDisk disk = server.findJournalDisk();
        if (scheduler.drawChance(0.7)) {
            server.crashProcess();
        }
        if (disk == null) {
            deleteLocalJournals(scheduler.drawElement(server.getDisks()));
            return server::startProcess;
        }
        int faultIndex = scheduler.getRandom().nextInt(4);
        switch (faultIndex) {
            case 0 -> disk.wipeDisk();
            case 1 -> disk.setFailed(true);
            case 2 -> flipBits(disk);
            default -> {
                server.crashProcess();
                SimulatedDisk.Snapshot snapshot = snapshots.get(disk);
                if (snapshot != null) {
                    disk.restoreSnapshot(snapshot);
                }
            }
        }
        if (scheduler.drawChance(0.5)) {
            server.startProcess();
        }
        return () -> {
            if (faultIndex == 1) {
                disk.remountDisk();
            }
            disk.setFailed(false);
            disk.clearTransientFaults();
            server.formatJournalDisk();
            server.startProcess();
        };
    }

    /** Half of the bits are in the first bytes of a block, where the tables are. */
    private void flipBits(SimulatedDisk disk) {
        disk.listFileSizes().forEach((path, sizeBytes) -> {
            for (int count = 0; count < 8 && sizeBytes > 0; count++) {
                int position = scheduler.getRandom().nextInt(sizeBytes);
                disk.flipBit(path, count % 2 == 0 ? position : position & ~0xFE0);
            }
        });
    }

    private void deleteLocalJournals(SimulatedDisk disk) {
        scheduler.writeTrace("FAULT delete the journals of disk %s", disk.getName());
        try {
            for (String path : disk.listFileSizes().keySet()) {
                if (path.endsWith(".journal") || (path.equals("journal-state") && scheduler.drawChance(0.3))) {
                    disk.mountDisk().deleteFile(path);
                }
            }
        } catch (IOException _) {
            // The disk is offline, so nothing is deleted.
        }
    }
}
