package io.leasefs.metadata.lifecycle;

import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.namespace.Namespace;
import io.leasefs.metadata.namespace.TrashUsage;
import java.util.HashMap;
import java.util.Map;

/**
 * Admits the expired files of one edit to the trash. Retention never evicts, so that a mistaken policy can be undone in
 * full. A directory may fill only as many entries as stay free, so it leaves room for every directory that has fewer.
 */
final class ExpiryBudget {
    /** All directories of one policy together may fill this many entries for each one that stays free. */
    private static final int POLICY_ENTRIES_PER_FREE_ENTRY = 8;

    private final Namespace namespace;
    private final TrashUsage usage;
    private final Map<Long, Long> countsByDirectoryId = new HashMap<>();
    private final Map<Long, Long> countsByPolicyDirectoryId = new HashMap<>();
    private long freeCount;

    ExpiryBudget(Namespace namespace, long maxFileCount) {
        this.namespace = namespace;
        usage = namespace.getTrash().getExpiredFiles();
        freeCount = maxFileCount - usage.getTotalWeight();
    }

    boolean tryAdmitFile(FileInode file, long policyDirectoryId) {
        long directoryCount =
                countsByDirectoryId.computeIfAbsent(file.parentId(), id -> usage.getDirectoryWeight(getPath(id)));
        long policyCount =
                countsByPolicyDirectoryId.computeIfAbsent(policyDirectoryId, id -> usage.getTreeWeight(getPath(id)));
        if (directoryCount >= freeCount || policyCount / POLICY_ENTRIES_PER_FREE_ENTRY >= freeCount) {
            return false;
        }
        countsByDirectoryId.put(file.parentId(), directoryCount + 1);
        countsByPolicyDirectoryId.put(policyDirectoryId, policyCount + 1);
        freeCount--;
        return true;
    }

    private String getPath(long directoryId) {
        return namespace.describeInode(namespace.getInode(directoryId));
    }
}
