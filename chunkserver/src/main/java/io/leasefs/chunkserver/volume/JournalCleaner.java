package io.leasefs.chunkserver.volume;

import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.store.JournalStatus;
import io.leasefs.chunkserver.store.journal.DirectoryMarker;
import io.leasefs.chunkserver.store.journal.JournalSet;
import io.leasefs.protocol.disk.AttachedDisk;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.disk.DiskFile;
import io.leasefs.protocol.runtime.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the journals in {@code journal.directory} whose disks were replaced. The list of such a disk's journals is gone, so the server
 * also records each journal as its own in the directory, with the empty file {@code NAME.owner-STORAGE_ID}. It deletes no journal without
 * that file. Confined to the server's loop.
 */
final class JournalCleaner {
    private static final Logger LOG = LoggerFactory.getLogger(JournalCleaner.class);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(10);

    /** @param isComplete false while a disk is out of service, or misses a journal that may return */
    private record Usage(Set<String> journalNames, boolean isComplete) {}

    private final EventLoop loop;
    private final VolumeSet volumes;
    private final AttachedDisk device;
    private @Nullable Usage appliedUsage;
    private boolean isBusy;

    JournalCleaner(EventLoop loop, VolumeSet volumes, AttachedDisk device) {
        this.loop = loop;
        this.volumes = volumes;
        this.device = device;
    }

    /** Runs periodically, and accesses the directory only if the disks' journals have changed. */
    void updateDirectory() {
        Usage usage = describeUsage();
        if (isBusy || usage.equals(appliedUsage)) {
            return;
        }
        isBusy = true;
        String suffix = ".owner-" + Long.toHexString(volumes.getState().storageId());
        CompletableFuture<Void> update = DiskTasks.submitTask(
                        device.readExecutor(), loop, () -> recordJournals(usage.journalNames(), suffix))
                .thenCompose(names -> {
                    // A disk may have failed or returned meanwhile.
                    List<String> unusedNames = usage.isComplete() && usage.equals(describeUsage())
                            ? names.stream()
                                    .filter(name -> name.endsWith(suffix))
                                    .map(name -> name.substring(0, name.length() - suffix.length()))
                                    .filter(name -> !usage.journalNames().contains(name))
                                    .toList()
                            : List.of();
                    return DiskTasks.submitAction(
                            device.readExecutor(), loop, () -> deleteJournals(unusedNames, suffix));
                });
        DiskTasks.handleResult(
                loop,
                update,
                _ -> {
                    appliedUsage = usage.equals(describeUsage()) ? usage : null;
                    isBusy = false;
                },
                // The disks' journals report a device that fails.
                _ -> loop.schedule(RETRY_DELAY.toNanos(), () -> isBusy = false));
    }

    private Usage describeUsage() {
        Set<String> journalNames = new TreeSet<>();
        boolean isComplete = !volumes.hasOfflineDisk();
        for (Volume volume : volumes.listWorkingVolumes()) {
            JournalStatus status = volume.getJournalStatus();
            journalNames.addAll(status.externalFileNames());
            isComplete &= !status.hasMissingJournal();
        }
        return new Usage(journalNames, isComplete);
    }

    /** Returns the directory's earlier listing. Blocks. */
    private List<String> recordJournals(Set<String> journalNames, String suffix) throws IOException {
        Disk disk = device.disk();
        DirectoryMarker.checkMarker(disk);
        List<String> names = disk.listDirectory("");
        for (String name : journalNames) {
            if (!names.contains(name + suffix)) {
                try (DiskFile file = disk.createFile(name + suffix)) {
                    file.sync();
                }
                disk.syncDirectory("");
            }
        }
        for (String name : names) {
            if (appliedUsage == null
                    && JournalSet.isJournalFile(name)
                    && !journalNames.contains(name)
                    && !names.contains(name + suffix)) {
                LOG.info("Keeping {} in {}: the server has not recorded it as its own", name, disk.getName());
            }
        }
        return names;
    }

    /** Blocks. */
    private void deleteJournals(List<String> journalNames, String suffix) throws IOException {
        Disk disk = device.disk();
        for (String name : journalNames) {
            LOG.info("Deleting the unused journal {} in {}", name, disk.getName());
            disk.deleteFile(name);
            disk.syncDirectory("");
            disk.deleteFile(name + suffix);
        }
    }
}
