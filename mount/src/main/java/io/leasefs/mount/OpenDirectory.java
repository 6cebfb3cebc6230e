package io.leasefs.mount;

import io.leasefs.client.FileStatus;
import io.leasefs.client.InodeClient;
import io.leasefs.client.ListingPage;
import io.leasefs.mount.fuse.FuseOperations.DirectoryEntry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One listing of a directory. It fetches pages on demand, and keeps their names so that an index stays valid. */
final class OpenDirectory {
    private final InodeClient client;
    private final long directoryId;
    private final List<DirectoryEntry> entries = new ArrayList<>();
    private final List<FileStatus> statuses = new ArrayList<>();
    private final Consumer<List<FileStatus>> listingListener;
    private String lastName = "";
    private boolean hasMore;

    /** {@code listingListener} gets the first entries of each listing that reaches its end. */
    OpenDirectory(InodeClient client, long directoryId, Consumer<List<FileStatus>> listingListener) {
        this.listingListener = listingListener;
        this.client = client;
        this.directoryId = directoryId;
    }

    /** Index 0 starts a new listing, as {@code rewinddir} requires. */
    synchronized @Nullable DirectoryEntry getEntry(long index) throws IOException {
        if (index == 0) {
            entries.clear();
            statuses.clear();
            entries.add(new DirectoryEntry(".", directoryId, true));
            entries.add(new DirectoryEntry("..", directoryId, true));
            lastName = "";
            hasMore = true;
        }
        while (index >= entries.size() && hasMore) {
            ListingPage page = client.listDirectoryPage(directoryId, lastName);
            hasMore = page.hasMore();
            for (FileStatus entry : page.entries()) {
                lastName = entry.getName();
                entries.add(new DirectoryEntry(lastName, entry.inodeId(), entry.isDirectory()));
                if (statuses.size() < Prefetcher.MAX_LISTED_ENTRY_COUNT) {
                    statuses.add(entry);
                }
            }
            if (!hasMore) {
                listingListener.accept(statuses);
            }
        }
        return index < entries.size() ? entries.get((int) index) : null;
    }
}
