package io.leasefs.chunkserver.store.journal;

import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.wire.JournalDescriptor;
import io.leasefs.protocol.disk.AttachedDisk;
import io.leasefs.protocol.runtime.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The journals of one disk whose files remain to be deleted. The journal state stores the list, so a deletion outlasts an outage of the
 * device and a restart, and never depends on what a directory contains. Confined to the store's loop.
 */
final class UnusedJournals {
    private static final Logger LOG = LoggerFactory.getLogger(UnusedJournals.class);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(5);

    /** Bounds the journal state. Only files that cannot be deleted accumulate. */
    private static final int MAX_COUNT = 32;

    private final EventLoop loop;
    private final AttachedDisk dataDisk;
    private final @Nullable JournalDevice device;
    private final List<JournalDescriptor> descriptors = new ArrayList<>();
    private CompletableFuture<Void> lastAttempt = CompletableFuture.completedFuture(null);
    private long retryNanoTime;
    private String lastProblem = "";

    UnusedJournals(EventLoop loop, AttachedDisk dataDisk, @Nullable JournalDevice device) {
        this.loop = loop;
        this.dataDisk = dataDisk;
        this.device = device;
        this.retryNanoTime = loop.getNanoTime();
    }

    /** Returns the fields of {@code descriptor} that determine its path. */
    static JournalDescriptor describeFile(JournalDescriptor descriptor) {
        return JournalDescriptor.newBuilder()
                .setId(descriptor.getId())
                .setIsExternal(descriptor.getIsExternal())
                .build();
    }

    List<JournalDescriptor> listJournals() {
        return List.copyOf(descriptors);
    }

    /** Has no effect for an external journal while {@code journal.directory} is not set. */
    void addJournal(JournalDescriptor descriptor) {
        if (device != null || !descriptor.getIsExternal()) {
            descriptors.add(describeFile(descriptor));
        }
        if (descriptors.size() > MAX_COUNT) {
            descriptors.removeFirst();
        }
    }

    /** Runs periodically. It deletes the files once neither slot of the state needs them. */
    void deleteFilesIfDue(JournalStateWriter stateWriter) {
        if (lastAttempt.isDone() && !descriptors.isEmpty() && loop.getNanoTime() - retryNanoTime >= 0) {
            List<JournalDescriptor> dueDescriptors = listJournals();
            lastAttempt = stateWriter
                    .updateBothSlots(false)
                    .thenCompose(_ -> CompletableFuture.allOf(
                            dueDescriptors.stream().map(this::deleteFile).toArray(CompletableFuture[]::new)))
                    .exceptionally(error -> {
                        postponeAttempt(DiskTasks.unwrapIoException(error));
                        return null;
                    });
        }
    }

    private CompletableFuture<Void> deleteFile(JournalDescriptor descriptor) {
        AttachedDisk disk = device != null && descriptor.getIsExternal() ? device.getAttachedDisk() : dataDisk;
        return DiskTasks.submitAction(
                        disk.backgroundExecutor(), loop, () -> RingFile.deleteFile(disk.disk(), descriptor))
                .thenRun(() -> descriptors.remove(descriptor));
    }

    private void postponeAttempt(IOException error) {
        retryNanoTime = loop.getNanoTime() + RETRY_DELAY.toNanos();
        if (!lastProblem.equals(error.toString())) {
            lastProblem = error.toString();
            LOG.warn(
                    "Cannot delete a journal of disk {} yet: {}",
                    dataDisk.disk().getName(),
                    lastProblem);
        }
    }
}
