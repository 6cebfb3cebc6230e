package io.leasefs.cli.file;

import io.leasefs.client.FileStatus;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.client.ListingPage;
import io.leasefs.protocol.error.NotFoundException;
import java.io.IOException;

/** Reads directories page by page, so that memory does not grow with their size. */
record Listings(LeaseFsClient client, boolean includeHealth) {
    interface EntryVisitor {
        void visitEntry(FileStatus entry) throws IOException;
    }

    /** Unlike {@link LeaseFsClient#getStatus}, it does not wait for the chunk servers of an open file. */
    static boolean isDirectory(LeaseFsClient client, String path) throws IOException {
        return client.listDirectoryPage(path, "", 1, false).isDirectory();
    }

    /** Visits the entries of the directory at {@code path}, or the file at {@code path}. */
    void visitEntries(String path, EntryVisitor visitor) throws IOException {
        String lastName = "";
        while (true) {
            ListingPage page = client.listDirectoryPage(path, lastName, 0, includeHealth);
            for (FileStatus entry : page.entries()) {
                try {
                    visitor.visitEntry(entry);
                } catch (NotFoundException _) {
                    // The visitor descended into a directory that was deleted or renamed after this page was read.
                }
                lastName = entry.getName();
            }
            if (!page.hasMore()) {
                return;
            }
        }
    }

    /** Visits everything below {@code path}, each directory before its entries. */
    void visitTree(String path, EntryVisitor visitor) throws IOException {
        visitEntries(path, entry -> {
            visitor.visitEntry(entry);
            if (entry.isDirectory()) {
                visitTree(entry.path(), visitor);
            }
        });
    }
}
