package io.leasefs.metadata.namespace;

import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import com.google.common.base.Utf8;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Inodes by id, with copy-on-write snapshots.
 *
 * <p>Ids are issued in sequence, so the table keeps pages of 64 consecutive ids. A snapshot copies the page
 * references, and the first later write to a page copies that page. An empty page is dropped.
 *
 * <p>Confined to one thread, except for the snapshots.
 */
final class InodeTable {
    private static final int PAGE_SHIFT = 6;
    private static final int PAGE_SIZE = 1 << PAGE_SHIFT;
    private static final long PAGE_BYTES = 320;
    private static final long CHUNK_BYTES = 12;
    private static final long VERSION_RUN_BYTES = 16;
    private static final long BYTE_STRING_BYTES = 40;
    private static final long OPEN_CHUNK_BYTES = 160;
    private static final long OBJECT_RECORD_BYTES = 100;

    /** The record of a multipart upload and its index entries. */
    private static final long UPLOAD_BYTES = 400;

    /** A slot of 16 bytes, in a hash table that may be filled to less than a fifth. */
    private static final long PENDING_SUM_BYTES = 96;

    private final Long2ObjectOpenHashMap<Page> pages = new Long2ObjectOpenHashMap<>();
    private long snapshotCount;
    private long inodeBytes;
    private Observer observer = (_, _) -> {};

    interface Observer {
        /** Is called after the change. {@code before} is null for a new inode, and {@code after} for a removed one. */
        void onInodeChanged(@Nullable Inode before, @Nullable Inode after);
    }

    void setObserver(Observer observer) {
        this.observer = observer;
    }

    /** Estimates the heap of the inodes with their names, chunks and locations. */
    long getEstimatedHeapBytes() {
        return inodeBytes + PAGE_BYTES * pages.size();
    }

    private static long estimateHeapBytes(Inode inode) {
        long linkBytes = Namespace.estimateHeapBytes(1, Utf8.encodedLength(inode.name()));
        return switch (inode) {
            case FileInode file ->
                linkBytes + estimateContentBytes(file) + estimateLeaseBytes(file) + estimatePublicationBytes(file);
            case DirectoryInode directory ->
                linkBytes + (directory.attributes().hasMultipartUpload() ? estimateUploadBytes(directory) : 0);
            case TrashEntry _ -> TrashEntry.HEAP_BYTES;
        };
    }

    /** The first byte of a part adds a sum for each ancestor to {@link Quotas} and cannot be refused, so those count in advance. */
    private static long estimateUploadBytes(DirectoryInode upload) {
        return UPLOAD_BYTES
                + PENDING_SUM_BYTES * CharMatcher.is('/').countIn(upload.name())
                + ObjectEditor.estimateHeapBytes(
                        MultipartUploads.getRecord(upload).getAttributes());
    }

    /** {@link Namespace#estimateHeapBytes} covers the first version and a packed capture run. */
    private static long estimateContentBytes(FileInode file) {
        int captureBytes = file.encodedCaptureRuns().size();
        return CHUNK_BYTES * file.chunkCount()
                + VERSION_RUN_BYTES * Math.max(0, file.extents().getVersionRunCount() - 1)
                + (captureBytes == 0 ? 0 : BYTE_STRING_BYTES + captureBytes);
    }

    private static long estimateLeaseBytes(FileInode file) {
        return file.lease() == null
                ? 0
                : Lease.HEAP_BYTES
                        + OPEN_CHUNK_BYTES * file.lease().openChunks().size();
    }

    /** A close that publishes a file creates its missing parents and cannot be refused, so they count in advance. */
    private static long estimatePublicationBytes(FileInode file) {
        Lease lease = file.lease();
        if (lease != null && lease.publication() != null) {
            return Namespace.estimatePathBytes(lease.publication().getPath())
                    + ObjectEditor.estimateHeapBytes(
                            lease.publication().getObject().getAttributes());
        }
        if (file.upload() != null && file.upload().hasObjectAttributes()) {
            return OBJECT_RECORD_BYTES + file.upload().getObjectAttributes().size();
        }
        return file.upload() != null && file.parentId() == Inode.TRASH_PARENT_ID
                ? Namespace.estimatePathBytes(file.name())
                : 0;
    }

    @Nullable
    Inode findInode(long id) {
        Page page = pages.get(id >>> PAGE_SHIFT);
        return page == null ? null : page.inodes[getSlot(id)];
    }

    void putInode(Inode inode) {
        Page page = getWritablePage(inode.id());
        Inode previous = page.inodes[getSlot(inode.id())];
        if (previous == null) {
            page.inodeCount++;
        }
        inodeBytes += estimateHeapBytes(inode) - (previous == null ? 0 : estimateHeapBytes(previous));
        page.inodes[getSlot(inode.id())] = inode;
        observer.onInodeChanged(previous, inode);
    }

    /** Removes an inode that is present. */
    void removeInode(long id) {
        Page page = getWritablePage(id);
        Inode inode = requireNonNull(page.inodes[getSlot(id)]);
        inodeBytes -= estimateHeapBytes(inode);
        page.inodes[getSlot(id)] = null;
        if (--page.inodeCount == 0) {
            pages.remove(page.number);
        }
        observer.onInodeChanged(inode, null);
    }

    /** Iterates over the live table in id order. It must not change meanwhile. */
    Iterator<Inode> iterateInodes() {
        return streamInIdOrder(pages.values().stream()).iterator();
    }

    /** Returns a source of the present inodes in id order, which any thread may use while the table changes. */
    Supplier<Stream<Inode>> takeSnapshot() {
        snapshotCount++;
        // Unlike toArray, clone checks no element's type, which costs a cache miss per page.
        Long2ObjectOpenHashMap<Page> frozenPages = pages.clone();
        return () -> streamInIdOrder(frozenPages.values().stream());
    }

    private static Stream<Inode> streamInIdOrder(Stream<Page> pages) {
        // Without toList(), an iterator over the result would run all later stages at once and buffer their output.
        return pages.sorted(Comparator.comparingLong(page -> page.number)).toList().stream()
                .flatMap(Page::streamInodes);
    }

    private Page getWritablePage(long id) {
        long number = id >>> PAGE_SHIFT;
        Page page = pages.get(number);
        if (page != null && page.createdAtSnapshotCount == snapshotCount) {
            return page;
        }
        Page copy = new Page(number, snapshotCount);
        if (page != null) {
            System.arraycopy(page.inodes, 0, copy.inodes, 0, PAGE_SIZE);
            copy.inodeCount = page.inodeCount;
        }
        pages.put(number, copy);
        return copy;
    }

    private static int getSlot(long id) {
        return (int) id & (PAGE_SIZE - 1);
    }

    private static final class Page {
        final long number;
        final long createdAtSnapshotCount;
        final @Nullable Inode[] inodes = new Inode[PAGE_SIZE];
        int inodeCount;

        Page(long number, long createdAtSnapshotCount) {
            this.number = number;
            this.createdAtSnapshotCount = createdAtSnapshotCount;
        }

        Stream<Inode> streamInodes() {
            return Arrays.stream(inodes).filter(Objects::nonNull);
        }
    }
}
