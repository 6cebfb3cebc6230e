package io.leasefs.metadata.lifecycle;

import io.leasefs.metadata.namespace.DirectoryInode;
import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.namespace.Namespace;
import io.leasefs.metadata.namespace.Retention;
import io.leasefs.metadata.namespace.TreeCursor;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds expired files by traversing the directories that have a retention period, a bounded number of steps per call.
 * It needs no index per file, so renaming a tree or changing its policy costs nothing.
 */
final class RetentionScanner {
    private static final int STEPS_PER_CALL = 2048;
    private static final int STEPS_PER_BATCH = 128;
    private static final int MAX_FILES_PER_CALL = 512;

    /** The expiry of a file walks to the root several times, on every member, and renames can nest millions of directories. */
    private static final int LEVELS_PER_STEP = 128;

    private static final long MIN_PASS_INTERVAL_MILLIS = 1000;

    private final Namespace namespace;
    private @Nullable TreeCursor cursor;
    private long directoryId;
    private long nextPassMillis;
    private int remainingStepCount;
    private @Nullable String delayedPath;
    private @Nullable String previousDelayedPath;

    RetentionScanner(Namespace namespace) {
        this.namespace = namespace;
    }

    /** Returns a directory whose expired files the budget refused in this pass or the previous one, or null. */
    @Nullable
    String findDelayedDirectory() {
        return delayedPath != null ? delayedPath : previousDelayedPath;
    }

    /** Continues the traversal, and returns the expired files that {@code budget} admits. */
    List<Long> findExpiredFiles(long clockMillis, ExpiryBudget budget) {
        var fileIds = new ArrayList<Long>();

        remainingStepCount = STEPS_PER_CALL;
        while (remainingStepCount-- > 0 && fileIds.size() < MAX_FILES_PER_CALL) {
            if (cursor == null) {
                cursor = openNextDirectory(clockMillis);
                if (cursor == null) {
                    break;
                }
            }
            long periodMillis = namespace.findInode(directoryId) instanceof DirectoryInode directory
                            && namespace.isLive(directory)
                            && !namespace.getHolds().isHeld(directory)
                    ? directory.retentionMillis()
                    : Retention.INHERITED;
            if (periodMillis == Retention.INHERITED || periodMillis == Retention.FOREVER || cursor.isFinished()) {
                cursor = null;
                continue;
            }
            int stepsPerExpiry = cursor.getDepth() / LEVELS_PER_STEP;
            int batchStepCount =
                    Math.min(Math.ceilDiv(STEPS_PER_BATCH, 1 + stepsPerExpiry), MAX_FILES_PER_CALL - fileIds.size());
            int stepCount = cursor.visitInodes(batchStepCount, inode -> {
                if (namespace.getHolds().hasOwnHold(inode)) {
                    return false;
                }
                if (inode instanceof FileInode file && Retention.hasExpired(file, periodMillis, clockMillis)) {
                    remainingStepCount -= stepsPerExpiry;
                    // The cursor may be in a directory that has been deleted since the last call.
                    if (!namespace.isLive(file)) {
                        return false;
                    }
                    if (budget.tryAdmitFile(file, directoryId)) {
                        fileIds.add(file.id());
                    } else if (delayedPath == null) {
                        delayedPath = namespace.describeInode(namespace.getInode(file.parentId()));
                    }
                }
                return inode instanceof DirectoryInode child && child.retentionMillis() == Retention.INHERITED;
            });
            remainingStepCount -= stepCount;
        }
        return fileIds;
    }

    /** Returns null between two passes. */
    private @Nullable TreeCursor openNextDirectory(long clockMillis) {
        if (directoryId == 0) {
            if (clockMillis < nextPassMillis) {
                return null;
            }
            nextPassMillis = clockMillis + MIN_PASS_INTERVAL_MILLIS;
            previousDelayedPath = delayedPath;
            delayedPath = null;
        }
        directoryId = namespace.findPolicyDirectoryIdAfter(directoryId);
        return directoryId == 0 ? null : new TreeCursor(namespace, directoryId);
    }
}
