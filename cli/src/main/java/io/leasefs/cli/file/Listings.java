package io.leasefs.cli.file;

import com.google.common.base.Utf8;
import io.leasefs.client.FileStatus;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.client.ListingPage;
import io.leasefs.client.TreeLister;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.error.NotFoundException;
import io.leasefs.protocol.error.PermissionDeniedException;
import io.leasefs.protocol.wire.ErrorCode;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads directories page by page, so that memory does not grow with their size.
 *
 * @param failureListener gets an error for each subdirectory that a traversal skips, because a rename has made its path
 *     longer than a request allows
 * @param isMissingDirectoryFailure whether it also gets one for each subdirectory that disappears during the traversal
 */
record Listings(
        LeaseFsClient client,
        boolean includeHealth,
        Consumer<IOException> failureListener,
        boolean isMissingDirectoryFailure) {
    Listings(LeaseFsClient client, boolean includeHealth, Consumer<IOException> failureListener) {
        this(client, includeHealth, failureListener, false);
    }

    interface EntryVisitor {
        void visitEntry(FileStatus entry) throws IOException;
    }

    /** Gets the sum of the file lengths in a tree, after its last entry. */
    interface TotalVisitor {
        void visitTotal(String path, long totalBytes, boolean isLowerBound) throws IOException;
    }

    /** Unlike {@link LeaseFsClient#getStatus}, it does not wait for the chunk servers of an open file. */
    static boolean isDirectory(LeaseFsClient client, String path) throws IOException {
        try {
            return client.listDirectoryPage(path, "", 1, false).isDirectory();
        } catch (PermissionDeniedException _) {
            // A listing needs the read permission, and a delete or a move does not.
            return client.getStatus(path).isDirectory();
        }
    }

    /** Visits the entries of the directory at {@code path}, or the file at {@code path}. */
    void visitEntries(String path, EntryVisitor visitor) throws IOException {
        var level = new Level(path, null);
        for (FileStatus entry; (entry = level.readEntry()) != null; ) {
            visitor.visitEntry(entry);
        }
    }

    /** Visits everything below {@code path}, each directory before its entries. */
    void visitTree(String path, EntryVisitor visitor) throws IOException {
        visitTree(path, visitor, (_, _, _) -> {});
    }

    /** Does not recurse, because a path may have 2,048 components. */
    void visitTree(String path, EntryVisitor visitor, TotalVisitor totalVisitor) throws IOException {
        // A copy may take long over the files of one page, and must then find the next directory as it is.
        TreeLister treeLister = isMissingDirectoryFailure ? null : new TreeLister(client);
        var levels = new ArrayDeque<>(List.of(new Level(path, treeLister)));
        while (!levels.isEmpty()) {
            Level level = levels.element();
            FileStatus entry;
            try {
                entry = level.readEntry();
            } catch (NotFoundException error) {
                if (levels.size() == 1) {
                    throw error;
                }
                if (isMissingDirectoryFailure) {
                    failureListener.accept(new IOException(
                            "skipped the rest of %s, which was moved or deleted meanwhile".formatted(level.path)));
                }
                levels.pop();
                continue;
            }
            if (entry == null) {
                levels.pop();
                totalVisitor.visitTotal(level.path, level.totalBytes, level.isTotalLowerBound);
                if (!levels.isEmpty()) {
                    levels.element().totalBytes += level.totalBytes;
                    levels.element().isTotalLowerBound |= level.isTotalLowerBound;
                }
                continue;
            }
            visitor.visitEntry(entry);
            if (!entry.isDirectory()) {
                level.totalBytes += entry.length();
                level.isTotalLowerBound |= entry.isLengthLowerBound();
            } else if (Utf8.encodedLength(entry.path()) <= FilePath.MAX_PATH_BYTES) {
                levels.push(new Level(entry.path(), treeLister));
            } else {
                level.isTotalLowerBound = true;
                failureListener.accept(new IOException(
                        "skipped %s: its path is longer than %d bytes; move one of its ancestors to a shorter path"
                                .formatted(entry.path(), FilePath.MAX_PATH_BYTES)));
            }
        }
    }

    /** The position in one directory. */
    private final class Level {
        final String path;
        long totalBytes;
        boolean isTotalLowerBound;
        private Iterator<FileStatus> entries = Collections.emptyIterator();
        private final @Nullable TreeLister treeLister;
        private String lastName = "";
        private boolean hasMorePages = true;

        Level(String path, @Nullable TreeLister treeLister) {
            this.treeLister = treeLister;
            this.path = path;
        }

        /** Returns null after the last entry. */
        @Nullable
        FileStatus readEntry() throws IOException {
            if (!entries.hasNext() && hasMorePages) {
                ListingPage page = treeLister == null
                        ? client.listDirectoryPage(path, lastName, 0, includeHealth)
                        : treeLister.listPage(path, lastName, includeHealth);
                if (!page.isDirectory() && !lastName.isEmpty()) {
                    throw LeaseFsException.create(ErrorCode.NOT_FOUND, "a file has replaced the directory %s", path);
                }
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
