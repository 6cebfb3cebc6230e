package io.leasefs.metadata.lifecycle;

import io.leasefs.metadata.namespace.DirectoryInode;
import io.leasefs.metadata.namespace.Namespace;
import io.leasefs.metadata.namespace.TrashEntry;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ListTrash;
import io.leasefs.protocol.wire.TrashEntryStatus;
import io.leasefs.protocol.wire.TrashPage;
import java.util.Iterator;

/** Builds the pages of a trash listing. */
final class TrashPages {
    /** Entries have full paths, so a page is limited by its size. */
    private static final int MAX_PAGE_BYTES = 64 << 10;

    private TrashPages() {}

    /** Entries that were deleted before the expiry clock {@code purgeClockMillis} have no time remaining. */
    static TrashPage buildPage(Namespace namespace, ListTrash request, long purgeClockMillis) throws LeaseFsException {
        Iterator<TrashEntry> entries = namespace
                .getTrash()
                .iterateEntries(
                        FilePath.parse(request.getPath()), request.getStartAfterPath(), request.getStartAfterEntryId());
        TrashPage.Builder page = TrashPage.newBuilder();
        int pageBytes = 0;
        while (entries.hasNext() && pageBytes < MAX_PAGE_BYTES) {
            TrashEntry entry = entries.next();
            TrashEntryStatus status = TrashEntryStatus.newBuilder()
                    .setEntryId(entry.id())
                    .setPath(entry.name())
                    .setIsDirectory(namespace.getInode(entry.contentId()) instanceof DirectoryInode)
                    .setCause(entry.cause())
                    .setDeletionTimeMillis(entry.modificationTimeMillis())
                    .setRemainingMillis(Math.max(0, entry.deletionClockMillis() - purgeClockMillis))
                    .setFileCount(entry.size().getFileCount())
                    .setByteCount(entry.size().getByteCount())
                    .setIsSizeLowerBound(entry.size().getIsLowerBound())
                    .build();
            page.addEntries(status);
            pageBytes += status.getSerializedSize();
        }
        return page.setHasMore(entries.hasNext()).build();
    }
}
