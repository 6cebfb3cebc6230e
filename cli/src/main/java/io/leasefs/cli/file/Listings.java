package io.leasefs.cli.file;

import io.leasefs.client.FileStatus;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.client.ListingPage;
import io.leasefs.protocol.error.NotFoundException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads directories page by page, so that memory does not grow with their size. */
record Listings(LeaseFsClient client, boolean includeHealth) {
    interface EntryVisitor {
        void visitEntry(FileStatus entry) throws IOException;
    }

    /** Gets the sum of the file lengths in a tree, after its last entry. */
    interface TotalVisitor {
        void visitTotal(String path, long totalBytes) throws IOException;
    }

    /** Unlike {@link LeaseFsClient#getStatus}, it does not wait for the chunk servers of an open file. */
    static boolean isDirectory(LeaseFsClient client, String path) throws IOException {
        return client.listDirectoryPage(path, "", 1, false).isDirectory();
    }

    /** Visits the entries of the directory at {@code path}, or the file at {@code path}. */
    void visitEntries(String path, EntryVisitor visitor) throws IOException {
        var level = new Level(path);
        for (FileStatus entry; (entry = level.readEntry()) != null; ) {
            visitor.visitEntry(entry);
        }
    }

    /** Visits everything below {@code path}, each directory before its entries. */
    void visitTree(String path, EntryVisitor visitor) throws IOException {
        visitTree(path, visitor, (_, _) -> {});
    }

    /** Does not recurse, because a path may have 2,048 components. */
    void visitTree(String path, EntryVisitor visitor, TotalVisitor totalVisitor) throws IOException {
        var levels = new ArrayDeque<>(List.of(new Level(path)));
        while (!levels.isEmpty()) {
            Level level = levels.element();
            FileStatus entry;
            try {
                entry = level.readEntry();
            } catch (NotFoundException error) {
                if (levels.size() == 1) {
                    throw error;
                }
                // The directory was deleted or renamed after its parent's page was read.
                levels.pop();
                continue;
            }
            if (entry == null) {
                levels.pop();
                totalVisitor.visitTotal(level.path, level.totalBytes);
                if (!levels.isEmpty()) {
                    levels.element().totalBytes += level.totalBytes;
                }
                continue;
            }
            visitor.visitEntry(entry);
            if (entry.isDirectory()) {
                levels.push(new Level(entry.path()));
            } else {
                level.totalBytes += entry.length();
            }
        }
    }

    /** The position in one directory. */
    private final class Level {
        final String path;
        long totalBytes;
        private Iterator<FileStatus> entries = Collections.emptyIterator();
        private String lastName = "";
        private boolean hasMorePages = true;

        Level(String path) {
            this.path = path;
        }

        /** Returns null after the last entry. */
        @Nullable
        FileStatus readEntry() throws IOException {
            if (!entries.hasNext() && hasMorePages) {
                ListingPage page = client.listDirectoryPage(path, lastName, 0, includeHealth);
                entries = page.entries().iterator();
                hasMorePages = page.hasMore();
            }
            if (!entries.hasNext()) {
                return null;
            }
            FileStatus entry = entries.next();
            lastName = entry.getName();
            return entry;
        }
    }
}
