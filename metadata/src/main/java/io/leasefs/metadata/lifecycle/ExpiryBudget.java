package io.leasefs.metadata.lifecycle;

import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.namespace.Namespace;
import io.leasefs.metadata.namespace.TrashEntry;
import io.leasefs.metadata.namespace.TrashUsage;
import io.leasefs.metadata.wire.TreeSize;
import io.leasefs.protocol.wire.DeletionCause;
import java.util.ArrayList;
import java.util.List;

/**
 * Admits the expired files of one edit to the trash. Retention never evicts, so that a mistaken policy can be undone in
 * full. The expired files of one policy may occupy as many trash entries as remain free. Beyond that limit, each
 * directory below the policy's directory may still use an equal share of that number, so a busy directory does not
 * delay the expiry in the others. No file is admitted while the entries of expired files exceed their heap limit.
 */
final class ExpiryBudget implements AutoCloseable {
    private final Namespace namespace;
    private final TrashUsage usage;
    private final long maxFileCount;
    private final long maxHeapBytes;
    private final List<TrashEntry> admittedEntries = new ArrayList<>();

    ExpiryBudget(Namespace namespace, long maxFileCount, long maxHeapBytes) {
        this.maxHeapBytes = maxHeapBytes;
        this.namespace = namespace;
        this.usage = namespace.getTrash().getExpiredFiles();
        this.maxFileCount = maxFileCount;
    }

    /** An admitted file counts as if it were in the trash, until {@link #close}. */
    boolean tryAdmitFile(FileInode file, long policyDirectoryId) {
        if (usage.getEntryHeapBytes() > maxHeapBytes) {
            return false;
        }
        var entry = new TrashEntry(
                file.id(),
                namespace.describeInode(file),
                0,
                file.id(),
                0,
                DeletionCause.EXPIRED,
                TreeSize.getDefaultInstance());
        String policyPath = namespace.describeInode(namespace.getInode(policyDirectoryId));
        if (!usage.isBelowShare(entry, policyPath, maxFileCount - usage.getTotalWeight())) {
            return false;
        }
        usage.addEntry(entry);
        admittedEntries.add(entry);
        return true;
    }

    @Override
    public void close() {
        admittedEntries.forEach(usage::removeEntry);
    }
}
