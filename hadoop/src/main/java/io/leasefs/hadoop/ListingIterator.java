package io.leasefs.hadoop;

import io.leasefs.client.FileStatus;
import io.leasefs.client.ListingPage;
import java.io.IOException;
import java.util.Iterator;
import java.util.NoSuchElementException;
import org.apache.hadoop.fs.RemoteIterator;
import org.apache.hadoop.util.functional.FunctionRaisingIOE;

/** Iterates over a directory, and holds one page of it at a time. */
final class ListingIterator implements RemoteIterator<FileStatus> {
    private final FunctionRaisingIOE<String, ListingPage> pageFetcher;

    private ListingPage page;
    private Iterator<FileStatus> entries;

    /**
     * Fetches the first page, so that a missing directory fails here.
     *
     * @param pageFetcher returns the page that starts after the given name
     */
    ListingIterator(FunctionRaisingIOE<String, ListingPage> pageFetcher) throws IOException {
        this.pageFetcher = pageFetcher;
        this.page = pageFetcher.apply("");
        this.entries = page.entries().iterator();
    }

    @Override
    public boolean hasNext() throws IOException {
        if (!entries.hasNext() && page.hasMore()) {
            page = pageFetcher.apply(
                    page.entries().get(page.entries().size() - 1).getName());
            entries = page.entries().iterator();
        }
        return entries.hasNext();
    }

    @Override
    public FileStatus next() throws IOException {
        if (!hasNext()) {
            throw new NoSuchElementException("the listing has no more entries");
        }
        return entries.next();
    }
}
