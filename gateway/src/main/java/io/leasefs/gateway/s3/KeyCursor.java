package io.leasefs.gateway.s3;

import static io.leasefs.protocol.Utf8Order.compareStrings;

import com.google.common.base.Splitter;
import io.leasefs.client.FileStatus;
import io.leasefs.client.InodeClient;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.client.ListingPage;
import io.leasefs.client.TreeLister;
import io.leasefs.client.TreeLister.KeyPage;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.Utf8Order;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ErrorCode;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over a bucket's keys in UTF-8 order. A directory's key ends with a slash, so it follows the siblings that extend
 * its name with a lower character: "a.ts" precedes "a/", although a listing has "a" first.
 */
final class KeyCursor {
    private final LeaseFsClient client;
    private final TreeLister treeLister;
    private final String bucketPath;
    private final String prefix;
    private final String startAfterKey;
    private final boolean isRecursive;
    private final int pageSize;
    private final ArrayDeque<Level> levels = new ArrayDeque<>();

    /** @param file null for a directory, whose key ends with a slash, unless the entry is that directory's stored key. The length of an open file is its logged one */
    record Entry(String key, @Nullable FileStatus file) {}

    KeyCursor(
            LeaseFsClient client, String bucket, String prefix, String startAfterKey, boolean isRecursive, int pageSize)
            throws IOException {
        this.client = client;
        this.treeLister = new TreeLister(client);
        this.bucketPath = "/" + bucket + "/";
        this.prefix = prefix;
        this.startAfterKey = startAfterKey;
        this.isRecursive = isRecursive;
        this.pageSize = pageSize;
        if (startAfterKey.startsWith(prefix) || compareStrings(startAfterKey, prefix) < 0) {
            levels.push(new Level(prefix.substring(0, prefix.lastIndexOf('/') + 1)));
        }
    }

    /** Returns null after the last key. A recursive cursor returns only files, and the stored keys of directories. */
    @Nullable
    Entry readEntry() throws IOException {
        while (!levels.isEmpty()) {
            Entry entry = levels.element().readEntry();
            if (entry == null) {
                levels.pop();
            } else if (entry.file() == null && isRecursive) {
                if (compareStrings(entry.key(), startAfterKey) > 0 || startAfterKey.startsWith(entry.key())) {
                    levels.push(new Level(entry.key()));
                }
            } else if (compareStrings(entry.key(), startAfterKey) > 0) {
                return entry;
            }
        }
        return null;
    }

    /** Returns null if the path does not exist or is not valid. */
    private @Nullable KeyPage findPage(String key, String startAfterName, int maxEntryCount) throws IOException {
        try {
            return isRecursive && maxEntryCount > 1
                    ? treeLister.listLoggedPageInUtf8Order(bucketPath + key, startAfterName, maxEntryCount)
                    : new KeyPage(
                            new InodeClient(client)
                                    .listLoggedPageInUtf8Order(bucketPath + key, startAfterName, maxEntryCount),
                            null);
        } catch (LeaseFsException error) {
            if (error.getCode() == ErrorCode.NOT_FOUND || error.getCode() == ErrorCode.INVALID_ARGUMENT) {
                return null;
            }
            throw error;
        }
    }

    /** The position in one directory. */
    private final class Level {
        private final String directoryKey;
        private final PriorityQueue<Entry> entries =
                new PriorityQueue<>(Comparator.comparing(Entry::key, Utf8Order::compareStrings));
        private String lastName = "";
        private boolean hasMorePages = true;

        Level(String directoryKey) throws IOException {
            this.directoryKey = directoryKey;
            String startKey = compareStrings(prefix, startAfterKey) > 0 ? prefix : startAfterKey;
            if (!startKey.startsWith(directoryKey)) {
                return;
            }
            lastName = Splitter.on('/')
                    .split(startKey.substring(directoryKey.length()))
                    .iterator()
                    .next();
            // The listing starts after lastName. Of the earlier names, only lastName itself and its prefixes can be
            // directories with keys after startKey.
            for (int length = 1; length <= Math.min(lastName.length(), FilePath.MAX_NAME_BYTES); length++) {
                if (length == lastName.length() || lastName.charAt(length) < '/') {
                    addPath(directoryKey + lastName.substring(0, length));
                }
            }
        }

        @Nullable
        Entry readEntry() throws IOException {
            // Every unread name, and so its key, follows lastName.
            while (hasMorePages
                    && (entries.isEmpty() || compareStrings(entries.element().key(), directoryKey + lastName) > 0)) {
                KeyPage keyPage = findPage(directoryKey, lastName, pageSize);
                if (keyPage == null || !keyPage.listing().isDirectory()) {
                    hasMorePages = false;
                    break;
                }
                if (keyPage.marker() != null && lastName.isEmpty()) {
                    addEntry(directoryKey, keyPage.marker());
                }
                ListingPage page = keyPage.listing();
                for (FileStatus status : page.entries()) {
                    lastName = status.getName();
                    addEntry(directoryKey + lastName, status.isDirectory() ? null : status);
                }
                hasMorePages = page.hasMore() && (directoryKey + lastName).startsWith(prefix);
            }
            return entries.poll();
        }

        private void addPath(String key) throws IOException {
            KeyPage page = key.startsWith(prefix) ? findPage(key, "", 1) : null;
            if (page != null) {
                addEntry(
                        key,
                        page.listing().isDirectory()
                                ? null
                                : page.listing().entries().getFirst());
            }
        }

        private void addEntry(String key, @Nullable FileStatus file) {
            if (key.startsWith(prefix)) {
                entries.add(new Entry(file == null ? key + "/" : key, file));
            }
        }
    }
}
