package io.leasefs.chunkserver.volume;

import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.store.journal.DirectoryMarker;
import io.leasefs.chunkserver.store.journal.JournalDevice;
import io.leasefs.chunkserver.store.journal.JournalOptions;
import io.leasefs.protocol.disk.AttachedDisk;
import io.leasefs.protocol.runtime.EventLoop;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The settings {@code journal.directory} and {@code journal.size}. Each disk has a journal of its own in that directory, so a disk that
 * hangs or fills holds up no other, and shares no state with them.
 *
 * @param journalDisks the directory with separate threads for each of {@code dataDisks}, or empty if there is none
 * @param totalBytes 0 for the default
 */
public record JournalDirectory(List<AttachedDisk> dataDisks, List<AttachedDisk> journalDisks, long totalBytes) {
    private static final Logger LOG = LoggerFactory.getLogger(JournalDirectory.class);

    JournalOptions createOptions(AttachedDisk dataDisk) {
        return new JournalOptions(
                journalDisks.isEmpty() ? null : new JournalDevice(journalDisks.get(dataDisks.indexOf(dataDisk))),
                totalBytes,
                dataDisks.size());
    }

    /** Formats the directory at its first use, when no disk can have a journal on a device that is not mounted. */
    void formatIfUnused(EventLoop loop, VolumeSet volumes) {
        if (journalDisks.isEmpty()
                || volumes.hasOfflineDisk()
                || volumes.listWorkingVolumes().stream()
                        .anyMatch(volume -> volume.getStore().describeJournal().hasUsedDirectory())) {
            return;
        }
        AttachedDisk device = journalDisks.getFirst();
        DiskTasks.handleResult(
                loop,
                DiskTasks.submitAction(device.readExecutor(), loop, () -> DirectoryMarker.createMarker(device.disk())),
                _ -> {},
                error -> LOG.warn(
                        "Cannot format journal directory {}: {}", device.disk().getName(), error.toString()));
    }
}
