package io.leasefs.mount;

import io.leasefs.client.FileStatus;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.client.ListingPage;
import io.leasefs.mount.fuse.FuseOperations.DirectoryEntry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One listing of a directory. It fetches pages on demand, and keeps their names so that an index stays valid. */
final class OpenDirectory {
    private final LeaseFsClient client;
    private final FileStatus directory;
    private final List<DirectoryEntry> entries = new ArrayList<>();
    private final List<FileStatus> statuses = new ArrayList<>();
    private final Consumer<List<FileStatus>> listingListener;
    private String lastName = "";
    private boolean hasMore;

    /** {@code listingListener} gets the entries of each listing that reaches its end. */
    OpenDirectory(LeaseFsClient client, FileStatus directory, Consumer<List<FileStatus>> listingListener) {
        this.listingListener = listingListener;
        this.client = client;
        this.directory = directory;
    }

    /** Index 0 starts a new listing, as {@code rewinddir} requires. */
    synchronized @Nullable DirectoryEntry getEntry(long index) throws IOException {
        if (index == 0) {
            entries.clear();
            statuses.clear();
            entries.add(new DirectoryEntry(".", directory.inodeId(), true));
            entries.add(new DirectoryEntry("..", directory.inodeId(), true));
            lastName = "";
            hasMore = true;
        }
        while (index >= entries.size() && hasMore) {
            ListingPage page = client.listDirectoryPage(directory.path(), lastName, 0, false);
            hasMore = page.hasMore();
            for (FileStatus entry : page.isDirectory() ? page.entries() : List.<FileStatus>of()) {
                lastName = entry.getName();
                entries.add(new DirectoryEntry(lastName, entry.inodeId(), entry.isDirectory()));
                statuses.add(entry);
            }
            if (!hasMore) {
                listingListener.accept(statuses);
            }
        }
        return index < entries.size() ? entries.get((int) index) : null;
    }
}
